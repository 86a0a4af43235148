package restricted

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// A standing is what the next edition of a course begins from. Its Access always has a Seal.
type standing struct {
	names.Target
	roster restrict.Roster
	unread error // why the present readers are not known
	// isRecorded says that the newest record has all this, so that its envelope may be repeated.
	isRecorded bool
}

var errBehind = fmt.Errorf("%w: one of its records is gone, and may have had other readers", client.ErrConflict)

// standingOf goes by the course's record. In doubt a course is sealed, and its readers are unknown.
func (g *Gateway) standingOf(ctx context.Context, target names.Target) (s standing, err error) {
	switch s.Target = target; {
	case !s.Restricted:
		s.Access.Seal = names.Opened
	case s.IsBehind:
		s.Access.Seal, s.unread = names.Resealed, errBehind
	case s.Access.Seal == names.Unrecorded:
		err = g.migrate(ctx, &s)
	case s.Access.Roster == blob.Key{}:
		s.unread = errBehind
	default:
		s.roster, s.unread = restrict.ReadRoster(ctx, g.courses.Store, s.Access.Roster, g.reader.Load().Credential, s.Name.String())
		if s.isRecorded = s.unread == nil; !s.isRecorded {
			s.roster = restrict.Roster{About: g.about(ctx, s.Key)} // to keep the salt spares the other publisher an upload
		}
	}
	return s, err
}

// about is empty if it cannot be read.
func (g *Gateway) about(ctx context.Context, edition blob.Key) (about restrict.About) {
	if envelope, err := g.envelope(ctx, edition); err == nil {
		about, _ = envelope.About(ctx)
	}
	return about
}

var errInGap = fmt.Errorf("%w: it lies in a gap, which may hide a change of its readers or its seal by another machine", client.ErrConflict)

// forNewFiles heeds a gap. Files that the course has had go by the record in reach, so that an exam opens. New ones might be meant for fewer.
func (s standing) forNewFiles() standing {
	if s.MayBeBehind {
		if s.unread = cmp.Or(s.unread, errInGap); s.Access.Seal == names.Opened {
			s.Access.Seal = names.Resealed
		}
	}
	return s
}

// checkReaders fails unless the present readers are known.
func (s standing) checkReaders() error {
	switch {
	case s.unread == nil:
		return nil
	case !names.IsForGood(s.unread):
		return fmt.Errorf("cannot tell who reads %s, so try again, or give its readers again: %w", s.Name, s.unread)
	}
	return api.Errorf(client.ErrConflict, "cannot tell who reads %s, so give its readers again: %v", s.Name, s.unread)
}

// nextRoster has the present readers, as far as they are known, and the seal that an act leaves.
// It also returns the other publisher if that must be left out, since its present key is not known.
func (g *Gateway) nextRoster(s standing, what act) (roster restrict.Roster, leftOut ring.ID) {
	self, seal := g.reader.Load().Credential, sealAfter[what][s.Access.Seal]
	roster = s.roster
	roster.Course, roster.Edition = s.Name.String(), s.Number+1
	roster.Sealed, roster.WasOpened = seal.IsShut(), seal == names.Resealed
	roster.IsUnsure = s.MayBeBehind && what != publishing && what != sealing
	if seal == names.Sealed && (s.Access.Seal != names.Sealed || roster.Salt == nil) {
		roster.Salt = []byte(rand.Text())
	}
	roster.Publishers, roster.Signers = map[ring.ID]member.ReaderKey{}, map[ring.ID]member.PublicKey{}
	add := func(id ring.ID, p names.Publisher) { roster.Publishers[id], roster.Signers[id] = p.Reads, p.Signs }
	add(self.ID, names.PublisherOf(self))
	other, keys := s.Grant.To, s.Access.Second
	if self.ID != s.Name.Publisher {
		other, keys = s.Name.Publisher, s.Access.Owner
	}
	switch isKnown := keys != (names.Publisher{}); {
	case other == 0, !isKnown && other == s.Grant.To: // which has yet to publish
	case isKnown && g.node.HasKey(other, keys.Signs):
		add(other, keys)
	default:
		leftOut = other
	}
	return roster, leftOut
}

// accessOf is what a record says of an envelope that has some roster.
func accessOf(target names.Target, envelope restrict.Envelope, roster restrict.Roster) names.Access {
	publisher := func(id ring.ID) names.Publisher {
		return names.Publisher{Signs: roster.Signers[id], Reads: roster.Publishers[id]}
	}
	access := names.Access{Seal: names.Opened, IsUnsure: roster.IsUnsure, Roster: envelope.RosterKey(), Files: envelope.Top().Key}
	access.Owner, access.Second = publisher(target.Name.Publisher), publisher(target.Grant.To)
	switch {
	case envelope.IsSealed() && roster.WasOpened:
		access.Seal = names.Resealed
	case envelope.IsSealed():
		access.Seal = names.Sealed
	}
	return access
}

var errOpenEdition = api.Errorf(client.ErrInvalid, "that edition is not encrypted: publish its files again, with --readers")

func (g *Gateway) envelope(ctx context.Context, key blob.Key) (restrict.Envelope, error) {
	if key == names.NoFiles {
		return restrict.Envelope{}, names.ErrWithdrawn
	}
	library := g.courses.Library
	root, err := library.Root(ctx, key)
	if err != nil {
		return restrict.Envelope{}, err
	}
	if isRestricted, err := library.IsRestricted(ctx, root); err != nil || !isRestricted {
		return restrict.Envelope{}, cmp.Or(err, errOpenEdition)
	}
	return restrict.Read(ctx, library, root)
}
