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
}

func (joinCommand) Help() string {
	return `Makes this machine a member, and runs its node. Its private key is made here and never leaves.
From then on "driftwood node" needs no flags, and "driftwood service install" starts it at every login.

Example:

	driftwood join dw1_cbyhmlUjXX...`
}

func (c joinCommand) Run(ctx context.Context) error {
	obtain, err := c.source(ctx)
	if err != nil {
		return usageError{err}
	}
	path := folders.Default().Credential()
	c.Replace = c.Replace || isSameMember(c.Token, path) // a new key gives nothing up
	if err := c.checkPlace(path); err != nil {
		return err
	}
	credential, err := obtain()
	if err != nil {
		return err
	}
	if old, err := os.ReadFile(path); err == nil && !bytes.Equal(old, credential.Marshal()) { // it may be the only key to some courses
		kept := fmt.Sprintf("%s.before-%v-%x", path, credential.ID, credential.Key[:4]) // an id may have several keys
		if err := keyfile.Create(kept, old); err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, "The old credential is kept in", kept)
	}
	if err := keyfile.Save(path, credential); err != nil {
		return err
	}
	fmt.Printf("Joined network %s as node %s on campus %s. It may %s.\n", credential.Network, credential.ID, credential.Campus, credential.Rights())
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

// source returns the way to the credential that the argument stands for.
func (c joinCommand) source(ctx context.Context) (func() (member.Credential, error), error) {
	if info, err := os.Stat(c.Token); err == nil && info.Mode().IsRegular() {
		credential, err := keyfile.Load(c.Token)
		return func() (member.Credential, error) { return credential, nil }, err
	}
	token, err := enrol.ParseToken(c.Token)
	if err != nil && !strings.HasPrefix(c.Token, "dw1_") {
		err = fmt.Errorf("%w; nor is it a file", err)
	}
	return func() (member.Credential, error) { return enrol.Join(ctx, token) }, err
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
