package authority

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/signin"
	"driftwood/internal/ring"
)

// A door cannot revoke. So a login gives a machine short certificates, which renew themselves until the login ends, and a machine
// is signed out by renewing it no more. journal/decisions/logins.md has the alternatives.

const (
	peopleDir = "people"
	// MaxMachines is how many a person may have. One more signs out the one that was heard from least lately.
	MaxMachines = 5
	// maxCertified also counts those that are signed out and have yet to expire, or else a person could admit any number.
	maxCertified = 2 * MaxMachines
)

// leaseFor is 45 days of 120. It is renewed after 15, so the door may be down for 30.
func leaseFor(membership time.Duration) time.Duration { return membership / 8 * 3 }

// A Person is the door's record of somebody who has signed in.
type Person struct {
	ID string `json:"id"`
	signin.Person
	Campus   string    `json:"campus"` // of the last login
	Machines []Machine `json:"machines"`
}

// A Machine stays in its person's record until its login would have ended, since its receipt is good for as long.
type Machine struct {
	ID        ring.ID       `json:"id"`
	Key       string        `json:"key"`
	At        time.Time     `json:"at"` // of its last login
	Until     time.Time     `json:"until"`
	Seen      time.Time     `json:"seen"`    // at a login or a renewal
	Expires   member.Expiry `json:"expires"` // its last certificate
	SignedOut bool          `json:"signed_out,omitempty"`
	// Issued and Digest are those of its last login's proof. No proof counts twice, nor after a later one.
	Issued time.Time `json:"issued"`
	Digest string    `json:"digest"`
}

// Ends is when the machine ceases to be a member, unless somebody signs in on it.
func (m Machine) Ends() time.Time {
	if m.SignedOut {
		return m.Expires.Time()
	}
	return m.Until
}

// PersonID is 32 hex digits.
func PersonID(p signin.Person) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", p.Issuer, p.Subject))
	return hex.EncodeToString(sum[:16])
}

// SignIn makes a member of the machine that has a key, or keeps it one under the id that it has.
func (a *Authority) SignIn(logins Logins, proof signin.Proof, key member.PublicKey, now time.Time) (Grant, error) {
	now = now.UTC()
	grant, err := a.change(PersonID(proof.Person), "signed-in", func(p *Person) (Grant, error) {
		if member.FoldName(p.Name) != member.FoldName(proof.Name) {
			if _, err := a.release(nameAt(logins, p.Name), p.ID); err != nil {
				return Grant{}, err
			}
		}
		p.Person, p.Campus = proof.Person, logins.Campus
		m, err := a.takeOut(p, key)
		if err != nil {
			return Grant{}, err
		}
		if proof.Digest == m.Digest || proof.Issued.Before(m.Issued) {
			return Grant{}, Refusal("this login was used already: sign in again")
		}
		displaced, err := p.makeRoom(now)
		if err != nil {
			return Grant{}, err
		}
		m.At, m.Until, m.SignedOut, m.Issued, m.Digest = now, now.Add(logins.Membership).Truncate(time.Second), false, proof.Issued, proof.Digest
		return a.certify(p, m, key, Invitation{Campus: logins.Campus, Lease: leaseFor(logins.Membership), Login: member.Login{Displaced: displaced}}, now)
	})
	if err == nil {
		grant.ReaderKey, err = a.keyAtLogin(logins, proof.Name, PersonID(proof.Person))
	}
	return grant, err
}

// takeOut removes a key's machine from the record, and returns it. If it has none that is of use, it gets a new id.
func (a *Authority) takeOut(p *Person, key member.PublicKey) (Machine, error) {
	fresh := Machine{ID: a.idFor(member.NewID())}
	for at, m := range slices.Backward(p.Machines) {
		if m.Key != hex.EncodeToString(key[:]) {
			continue
		}
		revoked, err := a.Revoked()
		if p.Machines = slices.Delete(p.Machines, at, at+1); revoked[m.ID] {
			return fresh, err
		}
		return m, err
	}
	return fresh, nil
}

// makeRoom leaves room for one more machine, and returns when the last that it has signed out was heard from.
func (p *Person) makeRoom(now time.Time) (displaced time.Time, _ error) {
	p.Machines = slices.DeleteFunc(p.Machines, func(m Machine) bool { return !now.Before(m.Until) && m.Expires.Passed(now) })
	slices.SortStableFunc(p.Machines, func(a, b Machine) int { return b.Seen.Compare(a.Seen) })
	var ends []time.Time
	kept := 0
	for i := range p.Machines {
		m := &p.Machines[i]
		if !m.SignedOut {
			if kept++; kept >= MaxMachines {
				m.SignedOut, displaced = true, m.Seen
			}
		}
		if m.Ends().After(now) {
			ends = append(ends, m.Ends())
		}
	}
	if len(ends) >= maxCertified {
		return displaced, Refusal(fmt.Sprintf("%s has signed in on %d machines lately, which is the most that anybody may: use one of those, or try again after %s",
			p.Name, len(ends), slices.MinFunc(ends, time.Time.Compare).Format(time.DateOnly)))
	}
	return displaced, nil
}

// renewLogin goes by the door's record, unless the receipt has a later login, as it may after the folder was restored.
func (a *Authority) renewLogin(old member.Certificate, receipt Invitation, now time.Time) (Grant, error) {
	login := receipt.Login
	return a.change(login.Person, "renewed", func(p *Person) (Grant, error) {
		p.Name, p.Campus = cmp.Or(p.Name, login.Name), cmp.Or(p.Campus, receipt.Campus)
		m := Machine{ID: old.ID}
		if at := slices.IndexFunc(p.Machines, func(m Machine) bool { return m.ID == old.ID }); at >= 0 {
			m = p.Machines[at]
			p.Machines = slices.Delete(p.Machines, at, at+1)
		}
		if login.At.After(m.At) {
			m.At, m.Until, m.SignedOut = login.At, login.Until, login.SignedOut
		}
		m.Expires = max(m.Expires, old.Expires)
		return a.certify(p, m, old.Key, Invitation{Campus: receipt.Campus, Lease: receipt.Lease}, now.UTC())
	})
}

// certify puts a machine in its person's record, with its next certificate. One whose login has ended gets one that has too, and so learns of that.
func (a *Authority) certify(p *Person, m Machine, key member.PublicKey, terms Invitation, now time.Time) (Grant, error) {
	end, renewAfter := now.Add(terms.Lease), member.ExpiryAt(now.Add(terms.Lease/3))
	if !end.Before(m.Ends()) {
		end, renewAfter = m.Ends(), math.MaxUint32
	}
	certificate := a.signer.Certify(m.ID, key, member.Terms{Campus: terms.Campus, Expires: member.ExpiryAt(end)})
	m.Key, m.Seen, m.Expires = hex.EncodeToString(key[:]), now, max(m.Expires, certificate.Expires)
	p.Machines = append(p.Machines, m)
	terms.Login = member.Login{Person: p.ID, Name: p.Name, At: m.At, Until: m.Ends(), SignedOut: m.SignedOut, Displaced: terms.Login.Displaced}
	receipt, err := a.receipt(m.ID, terms)
	return Grant{Certificate: certificate, RenewAfter: renewAfter, Receipt: receipt}, err
}

// change lets decide alter a person's record, and saves that before the grant leaves.
// Bar writes its mark and then reads the record, and this does the reverse, so one of the two sees the other.
func (a *Authority) change(id, how string, decide func(*Person) (Grant, error)) (Grant, error) {
	lock := &a.people[crc32.ChecksumIEEE([]byte(id))%uint32(len(a.people))]
	lock.Lock()
	defer lock.Unlock()
	if err := a.checkUnbarred(id); err != nil {
		return Grant{}, err
	}
	p := Person{ID: id}
	if err := readJSON(a.personPath(id), &p); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Grant{}, err
	}
	grant, err := decide(&p)
	if err != nil {
		return Grant{}, err
	}
	if err := replaceJSON(a.personPath(id), p); err != nil {
		return Grant{}, err
	}
	if err := a.checkUnbarred(id); err != nil {
		return Grant{}, err
	}
	return grant, a.log(grant.Certificate, how+" person="+id)
}

func (a *Authority) personPath(id string) string { return filepath.Join(a.dir, peopleDir, id) }

// People returns all who have signed in at this door, by name.
func (a *Authority) People() ([]Person, error) {
	people, err := readAll[Person](filepath.Join(a.dir, peopleDir))
	slices.SortFunc(people, func(a, b Person) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return people, err
}
