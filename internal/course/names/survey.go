package names

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/course"
)

// survey is what is known of a course before an edition is signed.
type survey struct {
	own     series
	claims  course.Listing
	tallies []tally // the owner's, and any second publisher's
	newest  record
	signed  uint32 // the last number that this process has signed, or 0
	allRead bool   // no listed record that might be newer is out of reach
}

// A tally is the first page of each of a series' labels.
type tally struct {
	of                series
	editions, numbers course.Listing
}

// highest counts the notes that are lost too.
func (t tally) highest() (number uint32) {
	for _, key := range slices.Concat(t.editions.By(t.of.signer()), t.numbers.By(t.of.signer())) {
		number = max(number, key.Serial())
	}
	return number
}

func (g *Registry) tally(ctx context.Context, of series) tally {
	ctx, cancel := context.WithTimeout(ctx, readLimit) // it may do without a quorum
	defer cancel()
	list := func(label string) course.Listing {
		return patiently(ctx, func() course.Listing { return g.listOf(ctx, of, label) })
	}
	t := tally{of: of}
	var beside sync.WaitGroup
	beside.Go(func() { t.editions = list(of.editions()) })
	t.numbers = list(of.numbers())
	beside.Wait()
	return t
}

// surveyToSign surveys the course that this member means by a name, which is its own unless another has the title.
// It fails unless a quorum has listed the course's numbers, or this process is its only publisher and has signed the last.
// A disk's word would not do for that, since it may be an old copy.
func (g *Registry) surveyToSign(ctx context.Context, asked Name) (survey, error) {
	name := asked
	var claims course.Listing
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
		s = g.sharedInstead(ctx, s)
	}
	doubt := s.doubt()
	switch {
	case err != nil:
		return s, err
	case doubt != nil && (s.signed == 0 || s.newest.Grant.To != 0):
		return s, fmt.Errorf("the next edition of %s cannot be numbered while earlier ones may be out of reach: %w", s.own.name, doubt)
	case !s.allRead && s.own.second != 0:
		return s, s.errUnread()
	case !s.maySign():
		return s, fmt.Errorf("%w: only its owner's node can sign for %s, and one that the owner has shared it with", client.ErrForbidden, s.own.name)
	}
	return s, nil
}

// sharedInstead returns the survey of the title's owner's course if that is shared with this member, and else own.
func (g *Registry) sharedInstead(ctx context.Context, own survey) survey {
	owners, _ := g.claimants(ctx, ctx, own.own.name.Title, own.claims) // ownTitle will report it
	if len(owners) != 1 || owners[0] == g.Self.ID {
		return own
	}
	theirs, err := g.survey(ctx, own.own.name.by(owners[0]))
	if err != nil || theirs.newest.Grant.To != g.Self.ID {
		return own
	}
	return theirs
}

func (g *Registry) survey(ctx context.Context, name Name) (survey, error) {
	s := survey{own: series{name: name}, allRead: true}
	if name.Publisher != g.Self.ID {
		s.own.second = g.Self.ID
	}
	s.signed, _ = g.signed.Get(s.own.subject())
	add := func(of series, known record) {
		t := g.tally(ctx, of)
		online, cancel := context.WithTimeout(ctx, readLimit)
		defer cancel()
		newest, allRead := g.newest(online, of, t.editions, known)
		s.tallies, s.newest, s.allRead = append(s.tallies, t), newest, s.allRead && allRead
	}
	served, err := g.recall(ctx, servedSlot(name))
	add(series{name: name}, served.owners())
	if second := s.newest.Grant.To; second != 0 {
		add(series{name, second}, join(s.newest, served))
	}
	return s, err
}

func (s survey) maySign() bool {
	grant := s.newest.Grant
	return s.own.second == 0 || grant.To == s.own.second && !grant.Ending && !s.newest.IsWithdrawal()
}

// othersHighest is the highest number of the course's other publisher, or 0.
func (s survey) othersHighest() (number uint32) {
	for _, t := range s.tallies {
		if t.of != s.own {
			number = t.highest()
		}
	}
	return number
}

func (s survey) listings() (all []course.Listing) {
	for _, t := range s.tallies {
		all = append(all, t.editions, t.numbers)
	}
	return all
}

// doubt says which listing no quorum has answered, or is nil.
func (s survey) doubt() error {
	for _, listing := range s.listings() {
		if !listing.Final() {
			return listing.Err()
		}
	}
	return nil
}

func (s survey) isComplete() bool {
	return !slices.ContainsFunc(s.listings(), func(l course.Listing) bool { return !l.Complete })
}

func (s survey) errUnread() error {
	return fmt.Errorf("%w: the newest edition of %s is out of reach, and this change depends on it", client.ErrRetryLater, s.own.name)
}

// draft makes a change to the newest edition.
func (s survey) draft(c change) (draft, error) {
	name, next := s.own.name, draft{s.newest.Key, s.newest.Terms}
	switch {
	case !s.allRead && c.holds != nil, !c.setsKey && (!s.allRead || s.doubt() != nil):
		return next, s.errUnread()
	case !s.newest.exists() && !c.setsKey:
		return next, absent(name, s.isComplete(), s.tallies[0].editions.Gap)
	case c.holds == nil || c.holds(s.newest.Edition):
	case s.newest.exists():
		return next, fmt.Errorf("%w: the newest edition of %s is %s", client.ErrPrecondition, name, s.newest.ID())
	default:
		return next, fmt.Errorf("%w: %s has no edition", client.ErrPrecondition, name)
	}
	err := c.edit(&next)
	if err == nil && s.own.second != 0 && (next.Terms != s.newest.Terms || !c.setsKey) {
		err = fmt.Errorf("%w: this node may publish new files for %s, but only its owner can describe, share or withdraw it, or bring back what was withdrawn", client.ErrForbidden, name)
	}
	return next, err
}

// highestNumber is at least that of every edition that can ever turn up, whichever machine signed it.
func (s survey) highestNumber(now time.Time) int64 {
	highest := int64(max(s.newest.Number, s.signed))
	for _, t := range s.tallies {
		highest = max(highest, int64(t.highest()))
	}
	for _, listing := range s.listings() {
		switch {
		case listing.Gap != nil && listing.WriteOffs > 0:
			// What a write-off hides was numbered before it, and so in an earlier range.
			highest = max(highest, firstRange+rangeSize*int64(listing.WriteOffs-1))
		case !listing.Complete:
			// The last resort against what nobody in reach can know of: a clone's editions, or those that restored keepers have lost.
			highest = max(highest, min(now.Unix(), firstRange-rangeSize))
		}
	}
	return highest
}
