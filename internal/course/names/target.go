package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/due"
	"driftwood/internal/tag"
)

// A Target is the course that this member changes when it gives some name. It is found as signing finds it, so a guard
// that goes by it judges the course that the change will reach.
type Target struct {
	// Resolved is the record that the next edition would follow. It may be a withdrawal, or have only its full Name.
	Resolved
	// IsNew says that the course is proved to have no record.
	IsNew bool
	// IsBehind says that a later record is lost, or was taken down. It may have had other readers, or a seal.
	IsBehind bool
	// MayBeBehind says that a gap may hide such a record of a restricted course, which another machine has signed.
	MayBeBehind bool
	// Claim is the tag that the next edition's blobs will need, unless another record comes first.
	Claim tag.Claim
}

// ErrRestricted refuses files in the clear for a course that has once been restricted.
var ErrRestricted = fmt.Errorf("%w: this course is restricted, and stays so: publish its files with `driftwood publish`, or choose another name for an open course", client.ErrForbidden)

var errMayNotPublish = fmt.Errorf("%w: this node's credential has no right to publish", client.ErrForbidden)

// Target fails unless a quorum has answered for the title and the course, and the newest record is read or proved lost.
// So a Target that is not Restricted lets files be sent in the clear.
func (g *Registry) Target(ctx context.Context, asked Name) (Target, error) {
	if !g.Self.MayPublish {
		return Target{}, errMayNotPublish
	}
	ctx, cancel := context.WithTimeout(ctx, due.Step(ctx)+diskLimit)
	defer cancel()
	s, err := g.surveyToSign(ctx, asked)
	if err == nil && !asked.Qualified && s.own.second == 0 && !s.newest.exists() {
		err = g.checkNoneShared(ctx, asked.Title)
	}
	if err == nil && !s.newest.Restricted && (s.isBehind || !s.isComplete()) { // only this node's memory could say more
		err = s.forgotten
	}
	if err != nil {
		return Target{}, err
	}
	return s.target(), nil
}

func (s survey) target() Target {
	t := Target{
		Resolved: s.newest.resolved(s.isComplete()), IsBehind: s.isBehind, MayBeBehind: s.mayBeBehind, Claim: s.claim(),
		IsNew: !s.newest.exists() && !s.isBehind && s.isComplete(),
	}
	t.Name = s.own.name
	return t
}

// meant returns the full name of a Target.
func (g *Registry) meant(ctx context.Context, asked Name) (Name, error) {
	if asked.Qualified {
		return asked, nil
	}
	s, err := g.surveyToSign(ctx, asked)
	return s.own.name, err
}

// checkNoneShared keeps a second publisher, or a former one, from beginning an open course by the title of a restricted one that has only its full name.
func (g *Registry) checkNoneShared(ctx context.Context, title string) error {
	editions := g.listAuthors(ctx, editionsLabel(title))
	if !editions.Final() {
		return g.unsureIfFree(title, editions)
	}
	var others []Resolved
	if editions.Gap != nil {
		remembered, err := g.Own(ctx)
		if err != nil {
			return err
		}
		others = slices.DeleteFunc(remembered, func(r Resolved) bool { return r.Name.Title != title })
	}
	for _, key := range g.standing(ctx, editions) {
		theirs := series{name: Name{Title: title}.by(key.Author())}
		newest, unread := theirs.newest(editions, record{}, func(key blob.Key) (record, error) { return g.readEither(ctx, tally{of: theirs}, key) })
		if unread != nil && !errors.Is(unread, client.ErrLost) {
			return unread
		}
		others = append(others, newest.resolved(false))
	}
	for _, other := range others {
		if err := g.checkNotShared(ctx, other); err != nil {
			return err
		}
	}
	return nil
}

func (g *Registry) checkNotShared(ctx context.Context, other Resolved) error {
	if !other.Restricted || other.Grant.Since == 0 {
		return nil
	}
	if own := (series{other.Name, g.Self.ID}); other.Grant.To != g.Self.ID {
		signed := patiently(ctx, course.Listing.Final, func() course.Listing { return g.listOf(ctx, own, own.editions()) })
		switch {
		case len(signed.By(g.Self.ID)) > 0:
		case signed.Final():
			return nil
		default:
			return signed.Err()
		}
	}
	return fmt.Errorf("%w: the restricted course %s has been shared with this node, and has only that full name: give it, or %s@%s for a course of your own",
		client.ErrConflict, other.Name, other.Name.Title, g.Self.ID)
}

// A restricted course has an empty note under a label of its own, which is stored before its first restricted record.
// Keepers list a note's key even when every copy is lost, and the label has other keepers than the records.
// So the course stays restricted though no record that says so is left.
func markLabel(title string) string { return "restricted/" + title }

// needsMark reports whether a draft must have that note stored. A record of the owner's that has a Seal has seen to it.
func (s survey) needsMark(next draft) bool {
	return next.Restricted && s.own.second == 0 && s.newest.owners().access.Seal == Unrecorded
}

// heedMark restricts the newest record of a survey, if one that is out of sight may have done so and the course is marked.
func (g *Registry) heedMark(ctx context.Context, s *survey) error {
	isInGap := slices.ContainsFunc(s.listings(), func(l course.Listing) bool { return l.Gap != nil })
	if s.newest.Restricted || !s.isBehind && !isInGap {
		return nil
	}
	name := s.own.name
	marks := patiently(ctx, s.isEnough, func() course.Listing { return g.list(ctx, markLabel(name.Title), name.Publisher) })
	switch {
	case len(marks.By(name.Publisher)) > 0:
		s.newest.Restricted, s.isBehind = true, true
	case !s.isEnough(marks):
		return fmt.Errorf("nobody can say whether %s is restricted: %w", name, marks.Err())
	}
	return nil
}

// hidesARecord reports whether one that is listed above the newest is lost, or was taken down.
func (g *Registry) hidesARecord(ctx context.Context, s survey) bool {
	return s.lost() != nil || slices.ContainsFunc(s.tallies, func(t tally) bool {
		return slices.ContainsFunc(t.editions.By(t.of.signer()), func(key blob.Key) bool { return key.Serial() > s.newest.Number && g.isTakenDown(ctx, key) })
	})
}

// gapMayHideAccess is Target.MayBeBehind. A node goes by a record that it has signed itself, if the course has no second publisher.
func (g *Registry) gapMayHideAccess(ctx context.Context, s survey) bool {
	var seen sighting
	for _, t := range s.tallies {
		seen.weigh(t.editions, nil)
	}
	switch {
	case !s.newest.Restricted || seen.hidden == 0:
		return false
	case s.newest.access.IsUnsure:
		return true
	case int64(s.newest.Number) > seen.hidden:
		return false
	}
	signed, _ := g.memory.get(ctx, signedSlot(s.own.name)) // or else it is in doubt
	return s.newest.Grant.To != 0 || string(signed) != s.newest.noteKey().String()
}

// rememberSigning notes a restricted course's record for gapMayHideAccess.
func (g *Registry) rememberSigning(ctx context.Context, r record) {
	if r.Restricted {
		_, _ = g.memory.update(ctx, signedSlot(r.Name), func([]byte) []byte { return []byte(r.noteKey().String()) }) // or else it will be in doubt
	}
}

// signedSlot holds no record, but the key of the last that this node has signed.
func signedSlot(name Name) string { return "signed " + name.String() }

// OwnUnlessFull takes a bare title for that of this member's own course.
func (g *Registry) OwnUnlessFull(asked Name) Name {
	return asked.by(cmp.Or(asked.Publisher, g.Self.ID))
}
