package authority

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/ring"
)

// Secret is what redeems an invitation. The folder keeps only its hash.
type Secret [16]byte

// Invitation lets people make members of their own machines.
type Invitation struct {
	Campus     string    `json:"campus"`
	MayPublish bool      `json:"may_publish"`
	MayStore   bool      `json:"may_store"`
	Uses       int       `json:"uses"`
	RedeemBy   time.Time `json:"redeem_by"`
	// Lease is the life of each certificate. Members renew after a third of it, so the authority may
	// be down for two thirds.
	Lease time.Duration `json:"lease_ns"`
	// Until, if set, is when renewing stops.
	Until time.Time `json:"until,omitzero"`
	// Login is set in the receipt of a machine on which a person has signed in.
	Login member.Login `json:"login,omitzero"`
}

func (i Invitation) isForReaders() bool { return !i.MayPublish && !i.MayStore }

// Once a door is out, the root is seldom served. So it certifies those whom no door can for longLease, and they ask again a year before that ends.
const longLease, year = 10 * year, 365 * 24 * time.Hour

// IsShortLived reports whether a credential that only the root can renew is still to get its long lease.
func IsShortLived(c member.Credential, now time.Time) bool {
	return !c.IsReader() && c.RenewAfter.Passed(now.Add(year))
}

// Refusal is an answer that asking again will not change. Its text is for the member.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refuse(why string, args ...any) error {
	return Refusal(fmt.Sprintf(why, args...) + ": ask the network's operator for a new invitation")
}

// Grant is a certificate, and when to come back for the next.
type Grant struct {
	member.Certificate
	RenewAfter member.Expiry
	Receipt    []byte
	ReaderKey  ed25519.PrivateKey // only of a login, and then perhaps
}

// Invite records an invitation.
func (a *Authority) Invite(invitation Invitation) (secret Secret, err error) {
	if invitation.Uses < 1 || invitation.Lease < time.Second {
		return Secret{}, errors.New("an invitation needs at least one use, and a lease of at least a second")
	}
	if a.IsDoor() && !invitation.isForReaders() {
		return Secret{}, fmt.Errorf("%s is a door, which only admits readers: invite lecturers and lab machines from the root's folder, or issue their credentials there", a.dir)
	}
	if err := a.registerCampus(invitation.Campus); err != nil {
		return Secret{}, err
	}
	rand.Read(secret[:])
	dir := a.InvitationDir(secret)
	if err := writeJSON(filepath.Join(dir, "terms"), invitation); err != nil {
		return Secret{}, err
	}
	return secret, a.seal(dir)
}

// Redeem spends one use of an invitation, to make a member of whoever has proved to hold key.
func (a *Authority) Redeem(secret Secret, key member.PublicKey, now time.Time) (Grant, error) {
	dir := a.InvitationDir(secret)
	invitation, err := readInvitation(filepath.Join(dir, "terms"), "this token is unknown here, or was withdrawn")
	if err != nil {
		return Grant{}, err
	}
	if now.After(invitation.RedeemBy) {
		return Grant{}, refuse("this token expired at %s", invitation.RedeemBy.UTC().Format(time.RFC3339))
	}
	id := a.idFor(member.NewID())
	grant, err := a.grant(id, key, invitation, now)
	if err != nil {
		return Grant{}, err
	}
	if err := a.spend(dir, invitation.Uses, id); err != nil {
		return Grant{}, err
	}
	if err := writeJSON(a.memberPath(id), invitation); err != nil {
		return Grant{}, err
	}
	return grant, a.log(grant.Certificate, "joined invitation="+filepath.Base(dir))
}

// Renew extends the certificate of a member that has proved to hold its key. The old one may have
// expired, as it will on a laptop that spent the summer in a drawer.
// A door gives a reader that the root has admitted the nearest id that it may certify.
// The receipt stands in for a record that the folder lacks.
func (a *Authority) Renew(old member.Certificate, receipt []byte, now time.Time) (Grant, error) {
	if err := a.checkRenewable(old); err != nil {
		return Grant{}, err
	}
	id := a.idFor(old.ID)
	if revoked, err := a.Revoked(); revoked[old.ID] || revoked[id] {
		return Grant{}, refuse("this credential was revoked")
	} else if err != nil {
		return Grant{}, err
	}
	if signed, isGenuine := a.readReceipt(old, receipt); isGenuine && signed.Login.Exists() {
		return a.renewLogin(old, signed, now)
	} else if isGenuine {
		if err := a.recall(old.ID, signed); err != nil {
			return Grant{}, err
		}
	}
	invitation, err := readInvitation(a.memberPath(old.ID), "the authority has no record of this member")
	if err != nil {
		return Grant{}, err
	}
	grant, err := a.grant(id, old.Key, invitation, now)
	if err != nil {
		return Grant{}, err
	}
	if id != old.ID { // its next renewal recalls the record from the new receipt
		return grant, a.log(grant.Certificate, "renewed formerly="+old.ID.String())
	}
	return grant, a.log(grant.Certificate, "renewed")
}

// idFor returns the nearest id that this folder's key may certify.
func (a *Authority) idFor(id ring.ID) ring.ID {
	if a.IsDoor() {
		return member.DoorID(id)
	}
	return id
}

// checkRenewable sees to it that no key launders what another has signed. What a door has certified goes only to the same door or
// a later one, and ending a door ends all before it. So nothing that a thief has made outlasts the order that ends its key.
func (a *Authority) checkRenewable(old member.Certificate) error {
	keys, err := a.keyring("rekey-" + old.ID.String())
	switch {
	case err != nil:
		return err
	case !a.Admitted(old):
		return refuse("this credential belongs to another network")
	case keys.Doors.HasEnded(old.Door):
		return refuse("the key that admitted this member was stolen, and has been ended")
	case !keys.IsCurrent(old):
		return Refusal("this member has been given a new key: use the credential that the network's operator made for it")
	case old.Door > a.signer.Number:
		return Refusal(fmt.Sprintf("this credential is renewed by door %d or a later one, and the server has an earlier key: try again later, or tell the network's operator", old.Door))
	case a.IsDoor() && !old.IsReader():
		return Refusal("a credential that may publish or store is renewed by the root, and the server has only a door key: ask the network's operator to serve the root's folder for an afternoon")
	}
	return nil
}

// Admitted reports whether the root or a door key of this network has signed a certificate.
func (a *Authority) Admitted(c member.Certificate) bool {
	return a.Network().Admitted(c, a.signer.Doors.Doors())
}

func (a *Authority) grant(id ring.ID, key member.PublicKey, invitation Invitation, now time.Time) (Grant, error) {
	end, renewAfter := now.Add(invitation.Lease), now.Add(invitation.Lease/3)
	if !invitation.isForReaders() {
		doors, err := a.Doors()
		if err != nil {
			return Grant{}, err
		}
		if doors.Latest > 0 && invitation.Lease < longLease {
			end, renewAfter = now.Add(longLease), now.Add(longLease-year)
		}
	}
	if until := invitation.Until; !until.IsZero() && until.Before(end) {
		if !now.Before(until) {
			return Grant{}, refuse("this membership ended at %s", until.UTC().Format(time.RFC3339))
		}
		end = until
	}
	terms := member.Terms{Campus: invitation.Campus, MayPublish: invitation.MayPublish, MayStore: invitation.MayStore, Expires: member.ExpiryAt(end)}
	receipt, err := a.receipt(id, invitation)
	return Grant{Certificate: a.signer.Certify(id, key, terms), RenewAfter: member.ExpiryAt(renewAfter), Receipt: receipt}, err
}

// InvitationDir is the folder to delete to withdraw an invitation. Those who joined by it stay.
func (a *Authority) InvitationDir(secret Secret) string {
	sum := sha256.Sum256(secret[:])
	return filepath.Join(a.dir, "invitations", hex.EncodeToString(sum[:len(secret)]))
}

func (a *Authority) memberPath(id ring.ID) string {
	return filepath.Join(a.dir, "members", id.String())
}

func readInvitation(path, ifAbsent string) (invitation Invitation, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Invitation{}, refuse("%s", ifAbsent)
	}
	if err == nil {
		err = json.Unmarshal(text, &invitation)
	}
	return invitation, err
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return keyfile.Create(path, append(text, '\n'))
}

// Issuer is the root key. A door has none.
func (a *Authority) Issuer() member.Issuer { return a.issuer }

// Signer is the key that admits members from this folder, with which its server proves who it is.
func (a *Authority) Signer() member.Signer { return a.signer }
