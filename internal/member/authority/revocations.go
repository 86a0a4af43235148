package authority

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"driftwood/internal/host/textfile"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

const (
	// endedDir, in the folder of orders, has those that a Lapse has ended. Nodes no longer need them, but an expired credential
	// may ask to be renewed at any time.
	endedDir = "ended"
	// renewalSlack covers a renewal that was under way while its member was revoked.
	renewalSlack = time.Hour
)

// Standing is what the list of members says of one.
type Standing struct {
	MayStore, MayPublish bool
	// Ends is when a reader's last credential expires, at the latest. It is NeverExpires for other members, and in any doubt.
	Ends member.Expiry
}

// Standings has an entry for each of some members that is on the list. A folder that was restored lacks the later ones.
func (a *Authority) Standings(ids []ring.ID, now time.Time) (map[ring.ID]Standing, error) {
	text, err := textfile.Read(filepath.Join(a.dir, logFile))
	wanted, found := map[string]ring.ID{}, map[ring.ID]Standing{}
	for _, id := range ids {
		wanted[id.String()] = id
	}
	for line := range strings.Lines(string(text)) {
		_, rest, _ := strings.Cut(line, " node=")
		node, _, _ := strings.Cut(rest, " ")
		if id, isWanted := wanted[node]; isWanted {
			standing := a.standingOn(line, id, now)
			if earlier, isListed := found[id]; isListed && standing.Ends != member.NeverExpires && !earlier.Ends.IsBy(standing.Ends) {
				standing.Ends = earlier.Ends
			}
			found[id] = standing
		}
	}
	return found, err
}

// standingOn reads one line of the list. A backup lacks the later renewals, so a credential that renews itself
// is also taken to have done so just now. That and the line each make up for the other if the clock is wrong, or was.
func (a *Authority) standingOn(line string, id ring.ID, now time.Time) Standing {
	var date, node, expires, how string
	var terms member.Terms
	if _, err := fmt.Sscanf(line, logFormat+"%s %s", &date, &node, &terms.Campus, &terms.MayPublish, &terms.MayStore, &expires, &how); err != nil {
		return Standing{MayStore: true}
	}
	end, err := time.Parse(time.RFC3339, expires)
	if err != nil || !terms.IsReader() {
		return Standing{MayStore: terms.MayStore, MayPublish: terms.MayPublish}
	}
	if how == "issued" {
		return Standing{Ends: member.ExpiryAt(end)}
	}
	invitation, err := readInvitation(a.memberPath(id), "")
	if err != nil {
		return Standing{}
	}
	renewed := now.Add(invitation.Lease + renewalSlack)
	if until := invitation.Until; !until.IsZero() && until.Before(renewed) {
		renewed = until
	}
	return Standing{Ends: max(member.ExpiryAt(end), member.ExpiryAt(renewed))}
}

// WithAliases adds the other id of each reader that the root has admitted by token: a door may have renewed it under an id of the door's.
// A member that is not on the list may be such a reader too.
func (a *Authority) WithAliases(ids []ring.ID) []ring.ID {
	entries, _ := a.Entries() // if the list cannot be read, nobody is on it
	all, isNamed := slices.Clone(ids), map[ring.ID]bool{}
	for _, id := range ids {
		if e, isListed := entries[id]; !isListed || e.Renews && e.IsReader() {
			all = append(all, member.DoorID(id))
		}
		isNamed[id] = true
	}
	for id, e := range entries {
		if e.Renews && e.IsReader() && isNamed[member.DoorID(id)] {
			all = append(all, id)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// RevocationsOf returns few orders, not yet signed, that expel all these members. Those that end together share one.
func RevocationsOf(ids []ring.ID, standings map[ring.ID]Standing) (orders []member.Order) {
	var forGood, ending []ring.ID
	for _, id := range ids {
		if standings[id].Ends == member.NeverExpires {
			forGood = append(forGood, id)
		} else {
			ending = append(ending, id)
		}
	}
	slices.SortStableFunc(ending, func(a, b ring.ID) int { return cmp.Compare(standings[a].Ends, standings[b].Ends) })
	for some := range slices.Chunk(ending, member.MaxNamed) {
		orders = append(orders, member.RevocationsOf(some, standings[some[len(some)-1]].Ends)...)
	}
	return append(orders, member.RevocationsOf(forGood, member.NeverExpires)...) // the newest spread first
}

// HasRevoked reports whether it has ever signed an order that expels a member.
func (a *Authority) HasRevoked(id ring.ID) (bool, error) {
	revoked, err := a.Revoked()
	return revoked[id], err
}

// Revoked returns all the members that it has ever expelled.
func (a *Authority) Revoked() (map[ring.ID]bool, error) {
	revoked := map[ring.ID]bool{}
	for _, dir := range []string{"", endedDir} { // in the order in which files move
		names, err := a.namesIn(dir, "revoke", "revocations")
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if id, err := ring.ParseID(strings.TrimPrefix(name, "revoke-")); err == nil {
				revoked[id] = true
				continue
			}
			writ, err := a.Kept(filepath.Join(dir, name))
			if err != nil {
				return nil, err
			}
			for _, id := range writ.Nodes() {
				revoked[id] = true
			}
		}
	}
	return revoked, nil
}

// Revocations returns those that it has signed, and no Lapse has ended.
func (a *Authority) Revocations() ([]member.Order, error) { return a.signed("revoke", "revocations") }

// Lapse signs the order that ends the revocations which last until some time, and sets those aside.
func (a *Authority) Lapse(end member.Expiry, now time.Time) (member.Order, error) {
	earlier, err := a.signed("revoke", "revocations", "lapse")
	if err != nil {
		return member.Order{}, err
	}
	lapse, err := a.Order(member.LapseAt(end), now)
	if err != nil {
		return member.Order{}, err
	}
	ended := filepath.Join(a.dir, "orders", endedDir)
	err = os.MkdirAll(ended, 0o700)
	for _, order := range earlier {
		if err == nil && order.IsEndedBy(end) {
			if err = os.Rename(a.orderPath(order), filepath.Join(ended, order.Name())); errors.Is(err, os.ErrNotExist) { // another command was first
				err = nil
			}
		}
	}
	return lapse, err
}
