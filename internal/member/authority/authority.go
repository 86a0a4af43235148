// Package authority keeps a network's private key and its records in a folder:
//
//	authority.key    the root key: whoever has it owns the network
//	door.key         in a door's folder, in place of that: a key that admits only readers, and signs no order
//	campuses/XXXX    the name that each abbreviation stands for
//	members.log      a line for each certificate
//	invitations/X/   the terms of an invitation, and a file for each time that it was used
//	moved/X/         an invitation that a door has taken over
//	seals/X          what shows that the invitation's folder, or the whole, is no older copy
//	unfounded        there until the network is founded
//	members/ID       the invitation that a member came by
//	logins/X         in a door: how the people of a campus sign in
//	people/X         in a door: somebody who has signed in, and their machines
//	names/X          in a door: who has the reader key of a login name
//	barred/X         a person who was revoked
//	last-door        where the last door key was put
//	orders/          every order that was signed, the founding among them
//	orders/ended/    the revocations that nodes no longer need, which still forbid renewals
//
// Any number of processes may use one folder at once, but only one to redeem invitations and take logins. They need no lock,
// since a file is either created whole by exactly one of them, or appended to a line at a time.
package authority

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/peer"
)

const (
	keyFile = "authority.key"
	keyType = "DRIFTWOOD AUTHORITY KEY 1"
)

// Authority admits members to one network.
type Authority struct {
	dir    string
	issuer member.Issuer // nil in a door
	signer member.Signer

	spending sync.Mutex      // from the check of an invitation's seal to its next
	spent    map[string]int  // the uses that this process has seen of each invitation
	people   [256]sync.Mutex // each guards the records of some, from reading to saving
	names    [256]sync.Mutex // likewise
}

// Init makes a network's key in dir. It never replaces one.
func Init(dir string) (*Authority, error) {
	if isDoor(dir) {
		return nil, fmt.Errorf("%s is a door of a network: name another folder", dir)
	}
	issuer := member.NewIssuer()
	text := pem.EncodeToMemory(&pem.Block{Type: keyType, Bytes: ed25519.PrivateKey(issuer).Seed()})
	err := keyfile.Create(filepath.Join(dir, keyFile), text)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s already holds a network: issue credentials from it, or name another folder", dir)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot make a network's key in %s: %w", dir, err)
	}
	a := &Authority{dir: dir, spent: map[string]int{}, issuer: issuer, signer: issuer.Root()}
	if err := a.sealOriginal(); err != nil {
		return nil, fmt.Errorf("cannot mark %s as the original, so delete it and try again: %w", dir, err)
	}
	return a, nil
}

// Open takes up the network that Init made in dir. It refuses a door.
func Open(dir string) (*Authority, error) {
	path := filepath.Join(dir, keyFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && isDoor(dir) {
		return nil, fmt.Errorf("%s is a door, which only admits readers: this command needs the root, the folder that `driftwood authority init` made", dir)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no network: make one with `driftwood authority init %s`", dir, dir)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the authority's key: %w", err)
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != keyType || len(block.Bytes) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is damaged, or from a newer Driftwood: restore it from a backup, or upgrade", path)
	}
	issuer := member.Issuer(ed25519.NewKeyFromSeed(block.Bytes))
	return &Authority{dir: dir, spent: map[string]int{}, issuer: issuer, signer: issuer.Root()}, nil
}

// Network is what members know the authority by.
func (a *Authority) Network() member.Network { return a.signer.Network }

// Issue makes a new member.
func (a *Authority) Issue(terms member.Terms) (member.Credential, error) {
	if err := a.registerCampus(terms.Campus); err != nil {
		return member.Credential{}, err
	}
	credential := a.issuer.Issue(terms)
	credential.Doors = a.signer.Doors
	return credential, a.log(credential.Certificate, "issued")
}

// registerCampus makes sure that the name's abbreviation stands for this name alone.
func (a *Authority) registerCampus(name string) error {
	if err := member.CheckCampus(name); err != nil {
		return err
	}
	path := filepath.Join(a.dir, "campuses", fmt.Sprintf("%04x", peer.CampusOf(name)))
	first, err := createOrRead(path, []byte(name))
	if err != nil {
		return fmt.Errorf("cannot record the campus: %w", err)
	}
	if string(first) != name {
		return fmt.Errorf("nodes could not tell campus %q from campus %q, as the names hash alike: spell it differently", name, first)
	}
	return nil
}
