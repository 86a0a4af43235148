package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/due"
	"driftwood/internal/ring"
)

// survey is what is known of a course before an edition is signed.
type survey struct {
	own     series
	claims  course.Listing
	tallies []tally // the owner's, and any second publisher's
	newest  record
	lead    lead
	// These are as in Target.
	isBehind, mayBeBehind bool
	// forgotten says why this node cannot tell what it has served of the course, or is nil.
	forgotten error
	// reopened is as in course.Need.
	reopened uint32
	// changesTerms denies a leader its shortcut. An edition from beyond a write-off could outrank its own, and must undo no withdrawal.
	changesTerms bool
}

// A tally is the first page of each of a series' labels.
type tally struct {
	of                series
	editions, numbers course.Listing
	unread            error // as series.newest returns it
}

// keys has those of the notes that are lost too.
func (t tally) keys() []blob.Key {
	return slices.Concat(t.editions.By(t.of.signer()), t.numbers.By(t.of.signer()))
}

func (g *Registry) tally(ctx context.Context, of series, isEnough func(course.Listing) bool) tally {
	list := func(label string) course.Listing {
		return patiently(ctx, isEnough, func() course.Listing { return g.listOf(ctx, of, label) })
	}
	t := tally{of: of}
	var beside sync.WaitGroup
	beside.Go(func() { t.editions = list(of.editions()) })
	t.numbers = list(of.numbers())
	beside.Wait()
	return t
}

// surveyToSign surveys the course that this member means by a name. A bare title means its own, unless another has the title.
func (g *Registry) surveyToSign(ctx context.Context, asked Name) (survey, error) {
	name := asked
	claims := course.Listing{Complete: true}
	var beside sync.WaitGroup
	if !asked.Qualified {
		name = asked.by(g.Self.ID)
		soon, cancel := context.WithTimeout(ctx, readLimit)
		defer cancel()
		beside.Go(func() { claims = g.listAuthors(soon, claimsLabel(asked.Title)) })
	}
	s, err := g.survey(ctx, name)
	beside.Wait()
	s.claims = claims
	if err == nil && !asked.Qualified {
		s, err = g.sharedInstead(ctx, s)
	}
	if err != nil || s.own.second == 0 {
		return s, err
	}
	switch owners, grant := s.tallies[0], s.newest.Grant; {
	case owners.unread != nil: // a record that is lost may have ended the grant
		return s, owners.unread
	case grant.To != g.Self.ID || grant.Ending || s.newest.IsWithdrawal():
		return s, fmt.Errorf("%w: only its owner's node can sign for %s, and one that the owner has shared it with", client.ErrForbidden, s.own.name)
	}
	return s, g.checkGrant(ctx, s.newest.owners())
}

// sharedInstead returns the survey of the title's owner's course if that is shared with this member, or own if no other has the title.
func (g *Registry) sharedInstead(ctx context.Context, own survey) (survey, error) {
	title := own.own.name.Title
	owners, err := g.claimants(ctx, ctx, title, own.claims)
	others := those(owners, func(id ring.ID) bool { return id != g.Self.ID })
	switch {
	case err != nil:
		return own, err
	case len(owners) == 0 && !own.claims.Final():
		return own, g.unsureIfFree(title, own.claims)
	case len(owners) == 0 && title == "s3": // a request for /s3/NAME/PATH could then mean either course
		return own, fmt.Errorf("%w: S3 clients could not tell a course named s3 from the gateway's own path: choose another name, or use s3@%s", client.ErrInvalid, g.Self.ID)
	case len(others) == 0:
		return own, nil
	case len(owners) > 1:
		return own, g.takenBy(others[0], title)
	}
	theirs, err := g.survey(ctx, own.own.name.by(owners[0]))
	if err == nil && theirs.newest.Grant.To != g.Self.ID {
		err = g.takenBy(owners[0], title)
	}
	return theirs, err
}

// survey fails unless enough keepers have listed the course's notes, and each record that may be its newest is read or proved lost.
// What this node remembers would not do, since another machine may have signed since.
func (g *Registry) survey(ctx context.Context, name Name) (survey, error) {
	s := survey{own: series{name: name}}
	if name.Publisher != g.Self.ID {
		s.own.second = g.Self.ID
	}
	online, cancel := context.WithTimeout(ctx, due.Step(ctx))
	defer cancel()
	add := func(of series, known record) {
		t := g.tally(online, of, s.isEnough)
		s.newest, t.unread = of.newest(t.editions, known, func(key blob.Key) (record, error) { return g.readEither(online, t, key) })
		s.newest, t.unread = g.finished(online, s.newest, t.unread)
		s.tallies = append(s.tallies, t)
	}
	served, err := g.recall(ctx, servedSlot(name))
	if err != nil && !errors.Is(err, errForgotten) {
		return s, err
	}
	s.forgotten = err
	if l, _ := g.leads.Get(name); l.number == served.Number {
		s.lead = l
	}
	add(series{name: name}, served.owners())
	if second := s.newest.Grant.To; second != 0 && s.doubt() == nil {
		add(series{name, second}, join(s.newest, served))
	}
	if doubt := s.doubt(); doubt != nil {
		return s, fmt.Errorf("%s cannot be changed while its newest edition may be out of reach: %w", name, doubt)
	}
	s.isBehind = g.hidesARecord(online, s)
	err = g.heedMark(online, &s)
	s.mayBeBehind = g.gapMayHideAccess(ctx, s)
	return s, err
}

func (s survey) listings() (all []course.Listing) {
	for _, t := range s.tallies {
		all = append(all, t.editions, t.numbers)
	}
	return all
}

// isEnough reports whether a listing can hide no record that another machine has had acknowledged, but in a gap.
func (s survey) isEnough(l course.Listing) bool {
	return l.Final() || l.Quorate && s.leads() && !s.changesTerms
}

// doubt says which listing no quorum has answered, or which record is out of reach, or is nil.
func (s survey) doubt() error {
	for _, listing := range s.listings() {
		if !s.isEnough(listing) {
			return listing.Err()
		}
	}
	for _, t := range s.tallies {
		if t.unread != nil && !errors.Is(t.unread, client.ErrLost) {
			return t.unread
		}
	}
	return nil
}

func (s survey) isComplete() bool { return s.incomplete() == nil }

// incomplete says why some listing proves nothing absent, or is nil.
func (s survey) incomplete() error {
	for _, listing := range s.listings() {
		if !listing.Complete {
			return listing.Err()
		}
	}
	return nil
}

// lost is for a survey that has no doubt. It says which record that may be the newest is lost, or is nil.
func (s survey) lost() (err error) {
	for _, t := range s.tallies {
		err = cmp.Or(err, t.unread)
	}
	return err
}

// draft makes a change to the newest edition.
func (s survey) draft(c change) (draft, error) {
	name, next := s.own.name, s.newest.draft()
	switch {
	case c.retires != nil && (!s.isComplete() || s.lost() != nil):
		return next, fmt.Errorf("nothing of %s is retired while its newest edition may be out of sight: %w", name, cmp.Or(s.lost(), s.incomplete()))
	case c.retires != nil && c.retires.All && (c.holds == nil || c.holds(s.newest.Edition)):
	case s.lost() != nil && (c.holds != nil || !c.setsKey && !(c.withdraws && s.newest.exists())):
		return next, s.lost()
	case !s.newest.exists() && !c.setsKey:
		return next, absent(name, s.isComplete() && s.claims.Complete, s.tallies[0].editions.Gap)
	case c.holds == nil || c.holds(s.newest.Edition):
	case s.newest.exists():
		return next, fmt.Errorf("%w: the newest edition of %s is %s", client.ErrPrecondition, name, s.newest.ID())
	default:
		return next, fmt.Errorf("%w: %s has no edition", client.ErrPrecondition, name)
	}
	err := c.edit(&next)
	if err == nil && c.retires != nil {
		err = c.retires.edit(&next, s.newest.Edition)
	}
	if err == nil && s.own.second != 0 && (next.Terms != s.newest.Terms || !c.setsKey) {
		err = fmt.Errorf("%w: this node may publish new files for %s, but only its owner can describe, share or withdraw it, or bring back what was withdrawn", client.ErrForbidden, name)
	}
	return next, err
}

// highestNumber is at least that of every edition that can ever turn up, whichever machine signed it.
func (s survey) highestNumber(now time.Time) int64 {
	// The time is the last resort against what nobody in reach can know of: the editions that restored keepers have lost,
	// or those of a second publisher whom only a lost record names.
	highest, byTime := int64(s.newest.Number), min(now.Unix(), firstRange-rangeSize)
	if s.tallies[0].unread != nil {
		highest = max(highest, byTime)
	}
	for _, t := range s.tallies {
		for _, key := range slices.Concat(t.keys(), s.lead.posted) {
			highest = max(highest, int64(key.Serial()))
		}
	}
	for _, listing := range s.listings() {
		switch {
		case listing.Gap != nil && listing.WriteOffs > 0:
			highest = max(highest, lastBefore(listing.WriteOffs))
		case listing.Gap != nil:
			highest = max(highest, byTime)
		}
	}
	return highest
}

// lastBefore is the highest number that so many write-offs can hide: it was given before the last, and so in an earlier range.
func lastBefore(writeOffs int) int64 { return firstRange + rangeSize*int64(writeOffs-1) }
