package authority

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"driftwood/internal/member"
)

// A reader key belongs to a login name, so that a lecturer can list somebody who has yet to sign in. Its private half leaves
// the door only in the answer to a login: a door's thief can certify any reader's id, so an id or a renewal earns nothing.

const namesDir = "names"

// A holder is the person who has a name's key. The key changes when the name passes to another, and when its holder takes another or is barred.
type holder struct {
	Name    string `json:"name"` // the file's, which is a hash
	Person  string `json:"person"`
	Changes uint32 `json:"changes"`
}

// nameAt tells a login name from the same one at another provider, or in another claim.
func nameAt(logins Logins, name string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", logins.Issuer, logins.NameClaim, member.FoldName(name)))
	return hex.EncodeToString(sum[:])
}

func (a *Authority) holderPath(name string) string { return filepath.Join(a.dir, namesDir, name) }

func (a *Authority) holderOf(name string) (holder, error) {
	h := holder{Name: name}
	if err := readJSON(a.holderPath(name), &h); !errors.Is(err, fs.ErrNotExist) {
		return h, err
	}
	return h, nil
}

func (a *Authority) readerKey(h holder) ed25519.PrivateKey {
	return member.DeriveKey(a.signer.Readers[:], nil, fmt.Sprintf("driftwood reader key 1 %s %d", h.Name, h.Changes))
}

// changeHolder saves what edit makes of a name's record, before any key of it leaves.
func (a *Authority) changeHolder(name string, edit func(*holder)) (holder, error) {
	lock := &a.names[sha256.Sum256([]byte(name))[0]]
	lock.Lock()
	defer lock.Unlock()
	before, err := a.holderOf(name)
	if err != nil {
		return holder{}, err
	}
	after := before
	if edit(&after); after == before {
		return after, nil
	}
	return after, replaceJSON(a.holderPath(name), after)
}

// keyAtLogin returns nil unless the operator has named the claim. At many providers people can edit the usual ones, and could take another's name.
func (a *Authority) keyAtLogin(logins Logins, name, person string) (ed25519.PrivateKey, error) {
	if logins.NameClaim == "" {
		return nil, nil
	}
	h, err := a.changeHolder(nameAt(logins, name), func(h *holder) {
		if h.Person != "" && h.Person != person {
			h.Changes++
		}
		h.Person = person
	})
	if err == nil {
		err = a.checkUnbarred(person) // or one who is barred at this moment could get the key that is meant to shut them out
	}
	if err != nil {
		return nil, err
	}
	return a.readerKey(h), nil
}

// release ends a person's hold on a name, if they have it, and so leaves them out of the editions to come.
func (a *Authority) release(name, person string) (holder, error) {
	return a.changeHolder(name, func(h *holder) {
		if h.Person == person {
			h.Person, h.Changes = "", h.Changes+1
		}
	})
}

// holderNow goes by the bars too, since the root keeps those, and a door that was restored may lack what followed from them.
func (a *Authority) holderNow(name string) (holder, error) {
	h, err := a.holderOf(name)
	if err != nil || h.Person == "" {
		return h, err
	}
	if isBarred, err := a.IsBarred(h.Person); !isBarred {
		return h, err
	}
	return a.release(name, h.Person)
}

// changeKeysOf releases every name that a barred person has had.
func (a *Authority) changeKeysOf(person string) error {
	holders, err := readAll[holder](filepath.Join(a.dir, namesDir))
	for _, h := range holders {
		if err == nil && h.Person == person {
			_, err = a.release(h.Name, person)
		}
	}
	return err
}

// A Reader is what a publisher learns of a login name.
type Reader struct {
	Key         member.ReaderKey `json:"key"`
	HasSignedIn bool             `json:"signed_in,omitempty"`
	// Campus is where the name signs in. A publisher keeps it with the name, which might else come to mean a namesake.
	Campus string `json:"campus,omitempty"`
}

// Readers returns the public keys of some names, each NAME or CAMPUS/NAME, for a publisher who has proved to hold its certificate's key.
func (a *Authority) Readers(publisher member.Certificate, names []string, now time.Time) ([]Reader, error) {
	revoked, revokedErr := a.Revoked()
	all, err := a.AllLogins()
	if err := errors.Join(revokedErr, err); err != nil {
		return nil, err
	}
	if !a.Network().Certified(publisher) || !publisher.MayPublish || publisher.Expires.Passed(now) || revoked[publisher.ID] {
		return nil, Refusal("only a member that may publish can ask for readers' keys")
	}
	readers := make([]Reader, len(names))
	for i, text := range names {
		logins, name, err := loginsOf(all, publisher.Campus, text)
		if err != nil {
			return nil, err
		}
		h, err := a.holderNow(nameAt(logins, name))
		if err != nil {
			return nil, err
		}
		readers[i] = Reader{member.ReaderKeyOf(a.readerKey(h)), h.Person != "", logins.Campus}
	}
	return readers, nil
}

// loginsOf finds whose name a text is. A bare one is of the publisher's campus, or else of the network's only provider.
func loginsOf(all []Logins, campus, text string) (_ Logins, name string, _ error) {
	name, isQualified := text, false
	indexOf := func(campus string) int {
		return slices.IndexFunc(all, func(l Logins) bool { return member.FoldName(l.Campus) == member.FoldName(campus) })
	}
	for slash, r := range text { // both a campus and a name may have slashes, and the longest campus counts
		if r == '/' && (!isQualified || indexOf(text[:slash]) >= 0) {
			campus, name, isQualified = text[:slash], text[slash+1:], true
		}
	}
	at := indexOf(campus)
	differs := func(l Logins) bool { return l.Issuer != all[0].Issuer || l.NameClaim != all[0].NameClaim }
	if at < 0 && !isQualified && len(all) > 0 && !slices.ContainsFunc(all, differs) {
		at = 0
	}
	switch {
	case len(all) == 0:
		return Logins{}, "", Refusal("nobody signs in at this server, so it knows no login names: list machines' reader keys, or ask the network's operator")
	case at < 0:
		return Logins{}, "", Refusal(fmt.Sprintf("%.300q: nobody signs in on campus %.80q: write the name as CAMPUS/NAME, with a campus such as %s", text, campus, all[0].Campus))
	case all[at].NameClaim == "":
		return Logins{}, "", Refusal(fmt.Sprintf("people of campus %s may be able to choose their login names, so those open no course: ask the network's operator to give `authority logins` a --name-claim", all[at].Campus))
	}
	return all[at], name, nil
}
