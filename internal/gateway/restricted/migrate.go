package restricted

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// A record of data format 7 says only that its course is restricted. The rest is worked out here from the envelopes,
// until the next new envelope has it recorded.

var errTwoLists = fmt.Errorf("%w: it has gone back to an edition with other readers than the last that were given", client.ErrConflict)

// migrate gives a standing the seal and the readers of the course's last edition. If that is gone, the course is sealed.
func (g *Gateway) migrate(ctx context.Context, s *standing) error {
	made, last, err := g.courses.Names().Makings(ctx, s.Name)
	if !s.IsWithdrawal() {
		last = s.Key
	}
	if err != nil {
		return fmt.Errorf("cannot tell who reads %s: %w", s.Name, err)
	}
	s.Access.Seal, s.unread = names.Resealed, errBehind
	if len(made) == 0 {
		return nil
	}
	envelope, err := g.envelope(ctx, last)
	if err == errOpenEdition { // it has gone back to before its restriction
		last = made[0].Key
		envelope, err = g.envelope(ctx, last)
	}
	if !names.IsForGood(err) {
		return fmt.Errorf("cannot tell whether %s is sealed: %w", s.Name, err)
	}
	if s.unread = err; err == nil {
		s.roster, s.unread = g.formerRoster(ctx, s.Name, last, made)
		if s.Access.Seal, err = g.formerSeal(ctx, envelope, made); err != nil {
			return fmt.Errorf("cannot tell whether %s is sealed: %w", s.Name, err)
		}
	}
	if s.Access.Owner == (names.Publisher{}) {
		s.Access.Owner = g.formerPublisher(ctx, s.Name.Publisher, made)
	}
	if s.Access.Second == (names.Publisher{}) {
		s.Access.Second = g.formerPublisher(ctx, s.Grant.To, made)
	}
	return nil
}

// formerRoster fails unless the envelope that was made last lists the same readers as the last edition. Format 7 printed the one list, and used the other.
func (g *Gateway) formerRoster(ctx context.Context, name names.Name, last blob.Key, made []names.Made) (restrict.Roster, error) {
	read := func(edition blob.Key) (restrict.Roster, error) {
		envelope, err := g.envelope(ctx, edition)
		if err != nil {
			return restrict.Roster{}, err
		}
		return envelope.Roster(ctx, g.reader.Load().Credential, name.String())
	}
	roster, err := read(last)
	if err != nil {
		return restrict.Roster{About: g.about(ctx, last)}, err
	}
	for _, m := range made { // the keys may be older than the last envelope, if the door was down
		roster.MayBeOf = append(roster.MayBeOf, m.By.Campus)
	}
	slices.Sort(roster.MayBeOf)
	if roster.MayBeOf = slices.Compact(roster.MayBeOf); len(roster.MayBeOf) == 1 {
		roster.ListedAt, roster.MayBeOf = roster.MayBeOf[0], nil
	}
	if made[0].Key == last {
		return roster, nil
	}
	other, err := read(made[0].Key)
	if err == nil && !maps.EqualFunc(roster.Readers, other.Readers, func(_, _ member.ReaderKey) bool { return true }) {
		err = errTwoLists
	}
	return roster, err
}

// formerSeal is Opened only if the envelope that was made last is open too: a sealed edition that was withdrawn leaves its course sealed.
// It is Sealed only if no envelope that shares its salt can have been open.
func (g *Gateway) formerSeal(ctx context.Context, last restrict.Envelope, made []names.Made) (names.Seal, error) {
	if !last.IsSealed() {
		switch latest, err := g.envelope(ctx, made[0].Key); {
		case !names.IsForGood(err):
			return names.Unrecorded, err
		case err != nil || latest.IsSealed():
			return names.Resealed, nil
		}
		return names.Opened, nil
	}
	about, _ := last.About(ctx) // without its salt, a new one is drawn
	for _, m := range made {
		envelope, err := g.envelope(ctx, m.Key)
		if err == errOpenEdition || err == nil && envelope.IsSealed() {
			continue
		}
		var other restrict.About
		if err == nil {
			other, err = envelope.About(ctx)
		}
		if err != nil || bytes.Equal(other.Salt, about.Salt) {
			return names.Resealed, nil
		}
	}
	return names.Sealed, nil
}

// formerPublisher takes a member's keys from an envelope that it has made itself. They are zero if none is in reach.
func (g *Gateway) formerPublisher(ctx context.Context, id ring.ID, made []names.Made) names.Publisher {
	for _, m := range made {
		if m.By.ID != id {
			continue
		}
		if key, ok := g.about(ctx, m.Key).Publishers[id]; ok {
			return names.Publisher{Signs: m.By.Key, Reads: key}
		}
	}
	return names.Publisher{}
}

// Inspect implements names.Envelopes.
func (g *Gateway) Inspect(ctx context.Context, edition blob.Key) (names.Access, error) {
	envelope, err := g.envelope(ctx, edition)
	if err != nil {
		return names.Access{}, err
	}
	return accessOf(names.Target{}, envelope, restrict.Roster{}), nil
}
