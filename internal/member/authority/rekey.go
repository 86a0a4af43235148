package authority

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"driftwood/internal/host/textfile"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// An Entry is a member's last line on the list of members.
type Entry struct {
	member.Terms
	Renews bool // it came by a token
}

// Entries has the members on the list. A line that cannot be read is left out, as are the later members of a folder that was restored.
func (a *Authority) Entries() (map[ring.ID]Entry, error) {
	text, err := textfile.Read(filepath.Join(a.dir, logFile))
	if err != nil {
		return nil, fmt.Errorf("cannot read the list of members: %w", err)
	}
	entries := map[ring.ID]Entry{}
	for line := range strings.Lines(string(text)) {
		var date, node, expires, how string
		var e Entry
		_, lineErr := fmt.Sscanf(line, logFormat+"%s %s", &date, &node, &e.Campus, &e.MayPublish, &e.MayStore, &expires, &how)
		if id, err := ring.ParseID(node); err == nil && lineErr == nil {
			if end, err := time.Parse(time.RFC3339, expires); err == nil {
				e.Expires = member.ExpiryAt(end)
			}
			e.Renews = how == "joined" || how == "renewed"
			entries[id] = e
		}
	}
	return entries, nil
}

// EndOf is when a member's membership ends, which for one that renews is not when its certificate does.
func (a *Authority) EndOf(id ring.ID, e Entry) (member.Expiry, error) {
	if !e.Renews {
		return e.Expires, nil
	}
	invitation, err := readInvitation(a.memberPath(id), "the authority has no record of this member")
	if err != nil || invitation.Until.IsZero() {
		return member.NeverExpires, err
	}
	return member.ExpiryAt(invitation.Until), nil
}

// AwaitingRoot returns the members that no door can renew, and whose credentials will end within a year though their membership goes on.
func (a *Authority) AwaitingRoot(now time.Time) (ids []ring.ID, first member.Expiry, _ error) {
	entries, listErr := a.Entries()
	revoked, err := a.Revoked()
	for id, e := range entries {
		if !e.Renews || e.IsReader() || revoked[id] || !e.Expires.Passed(now.Add(year)) {
			continue
		}
		if end, _ := a.EndOf(id, e); end.IsBy(e.Expires) { // in doubt it goes on
			continue
		}
		if ids = append(ids, id); !first.IsBy(e.Expires) {
			first = e.Expires
		}
	}
	slices.Sort(ids)
	return ids, first, cmp.Or(listErr, err)
}

// Rekey makes a credential with a new key for a publisher, and the order, not yet signed, that ends its other keys.
// heard is the highest number that the network has for them. The credential may not store, since the id's copies and votes went with the old machine.
func (a *Authority) Rekey(id ring.ID, campus string, ends member.Expiry, heard uint32) (member.Credential, member.Order, error) {
	earlier, err := a.signed("rekey")
	if err != nil {
		return member.Credential{}, member.Order{}, err
	}
	for _, order := range earlier {
		if number, _ := order.NewKey(); order.Node() == id {
			heard = max(heard, number)
		}
	}
	if err := a.registerCampus(campus); err != nil {
		return member.Credential{}, member.Order{}, err
	}
	c := member.Credential{Network: a.Network(), Secret: a.signer.Secret, PrivateKey: member.NewKey(), Doors: a.signer.Doors}
	c.Certificate = a.issuer.Certify(id, member.PublicKeyOf(c.PrivateKey), member.Terms{Campus: campus, MayPublish: true, Expires: ends})
	return c, member.RekeyOf(id, heard+1, c.Key), a.log(c.Certificate, "replaced")
}
