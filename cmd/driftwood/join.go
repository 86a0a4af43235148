package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"

	"driftwood/internal/host/folders"
	"driftwood/internal/member"
	"driftwood/internal/member/enrol"
	"driftwood/internal/member/keyfile"
)

type joinCommand struct {
	Token string `arg:"" help:"The token from the network's operator, or a credential file that the operator has sent."`
	// NoStart leaves the node to a service; there is no gain to measure. It is off so that one command has a student's node running.
	// Turn it on in scripts, and where a service runs the node (journal/bugs/h5-debian-service.md).
	NoStart bool `help:"Only get the credential, and do not run the node."`
	// Replace lets a member join again, as with more rights; there is no gain to measure. It is off because the names of its courses stay with
	// the old key. Turn it on for a new invitation, and restart the node (journal/bugs/renewal-overwrites-a-credential.md).
	Replace bool `help:"Give up this machine's present membership for the new one."`
	browserFlag
}

func (joinCommand) Help() string {
	return `Makes this machine a member, and runs its node. Its private key is made here and never leaves.
With your university's public token, a browser opens for you to sign in.
From then on "driftwood node" needs no flags, and "driftwood service install" starts it at every login.

Example:

	driftwood join dw1_cbyhmlUjXX...`
}

func (c joinCommand) Run(ctx context.Context) error {
	path := folders.Default().Credential()
	obtain, keepsMember, err := c.source(ctx, path)
	if err != nil {
		return usageError{err}
	}
	c.Replace = c.Replace || keepsMember
	if err := c.checkPlace(path); err != nil {
		return err
	}
	if err := obtain(); err != nil {
		return err
	}
	if c.NoStart {
		return nil
	}
	if folders.IsAnothers(folders.Default().Data) {
		fmt.Println("The node runs under an account of its own. To start it: systemctl start driftwood")
		return nil
	}
	fmt.Println("Running the node until Ctrl-C. To keep it running in the background: driftwood service install")
	return run(ctx, []string{"node"})
}

// source returns the way to put the credential that the argument stands for at path, and whether that gives nothing up.
func (c joinCommand) source(ctx context.Context, path string) (obtain func() error, keepsMember bool, _ error) {
	if info, err := os.Stat(c.Token); err == nil && info.Mode().IsRegular() {
		credential, err := keyfile.Load(c.Token)
		return func() error { return install(path, credential) }, isSameMember(c.Token, path), err
	}
	token, err := enrol.ParseToken(c.Token)
	if err != nil && !strings.HasPrefix(c.Token, "dw1_") {
		err = fmt.Errorf("%w; nor is it a file", err)
	}
	if token.Secret.IsPublic() {
		old, _ := keyfile.Load(path) // checkPlace refuses one that cannot be read
		isRepeat := !c.Replace && old.Network == token.Network && old.Login().Exists()
		return func() error { return c.signIn(ctx, token, path, old, isRepeat) }, isRepeat, nil
	}
	return func() error {
		credential, err := enrol.Join(ctx, token)
		if err != nil {
			return err
		}
		return install(path, credential)
	}, false, err
}

// signIn lets a machine that has signed in before keep its key, so that it counts as the same one.
func (c joinCommand) signIn(ctx context.Context, token enrol.Token, path string, old member.Credential, isRepeat bool) (err error) {
	var login *enrol.Login
	if isRepeat {
		login, err = enrol.JoinAgain(ctx, token, old)
	} else {
		login, err = enrol.JoinByLogin(ctx, token, member.NewKey())
	}
	if err != nil {
		return err
	}
	return c.await(ctx, login, func(credential member.Credential) error { return install(path, credential) })
}

func install(path string, credential member.Credential) error {
	there, _ := keyfile.Load(path) // what cannot be read is kept too
	isRepeat := there.Key == credential.Key && credential.Login().Exists()
	if old, err := os.ReadFile(path); err == nil && !isRepeat && !bytes.Equal(old, credential.Marshal()) { // it may be the only key to some courses
		kept := fmt.Sprintf("%s.before-%v-%x", path, credential.ID, credential.Key[:4]) // an id may have several keys
		if err := keyfile.Create(kept, old); err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, "The old credential is kept in", kept)
	}
	if err := keyfile.Save(path, credential); err != nil {
		return err
	}
	_, err := fmt.Printf("Joined network %s as node %s on campus %s. It may %s.\n", credential.Network, credential.ID, credential.Campus, credential.Rights())
	return err
}

func isSameMember(file, other string) bool {
	a, aErr := keyfile.Load(file)
	b, bErr := keyfile.Load(other)
	return aErr == nil && bErr == nil && a.Network == b.Network && a.ID == b.ID
}

// checkPlace finds out, before the token is spent, whether the credential could be kept.
func (c joinCommand) checkPlace(path string) error {
	if _, err := os.Stat(path); err == nil && !c.Replace {
		return fmt.Errorf("this machine has joined already (%s): run `driftwood node`, which also renews a credential that has expired, or add --replace to become a new member, who cannot publish the courses of this one", path)
	}
	if err := keyfile.Replace(path+".trial", nil); err != nil {
		return fmt.Errorf("cannot keep a credential: %w (put that right, or name another folder in %s)", err, folders.HomeVariable)
	}
	return os.Remove(path + ".trial")
}
