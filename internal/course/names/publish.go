package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/due"
	"driftwood/internal/tag"
)

const (
	// quorumPatience rides out a passing lack of quorum.
	quorumPatience = 2 * time.Second
	// Each write-off opens a range of edition numbers, for the courses that lie in a gap. Below the first are the
	// Unix seconds until 2065.
	firstRange, rangeSize = 3_000_000_000, 100_000
	// Two machines that have reserved one number each wait up to rivalPause, so that one goes first, and try so many times.
	rivalPause, rivalTries = time.Second, 3
	// finishLimit is enough for two editions over round trips of a second.
	finishLimit = time.Minute
)

var errPublishLate = fmt.Errorf("%w: the edition could not be stored in time, though it may yet be seen: publish it again", client.ErrRetryLater)

// Publish makes key the newest edition of a course that this member may publish. A bare name also claims the title,
// unless a gap may hide another's claim: the edition then has its full name only.
// The claim and the edition are put even if they are there already, so that each has three copies now.
func (g *Registry) Publish(ctx context.Context, asked Name, key blob.Key) (Resolved, error) {
	return g.PublishIf(ctx, asked, key, nil)
}

// A Condition says whether the newest edition may be superseded. Its Number is 0 if there is none.
type Condition func(newest Edition) bool

// PublishIf is Publish, but changes nothing unless the condition holds. A nil one always does.
func (g *Registry) PublishIf(ctx context.Context, asked Name, key blob.Key, holds Condition) (Resolved, error) {
	return g.Revise(ctx, asked, Revision{Key: &key, If: holds})
}

// A draft is what the next edition is to say. It begins as the newest.
type draft struct {
	key blob.Key
	Terms
	access Access
}

func (r record) draft() draft { return draft{r.Key, r.Terms, r.access} }

// countsSecond reports whether readers would look for a second publisher's editions after this one.
func (d draft) countsSecond() bool { return d.Grant.To != 0 && (d.key != NoFiles || d.Grant.Ending) }

// A change makes the next edition of a course.
type change struct {
	// prepare, if it is set, comes before edit, and may ask other nodes.
	prepare    func(context.Context, Target) error
	edit       func(*draft) error
	setsKey    bool // so it can begin a course, and does without the newest edition if that is lost
	isUploaded bool // as in Revision
	withdraws  bool // so it does without that too
	// retires is applied after edit. It does without nothing, but needs no edition if it retires all.
	retires *Which
	holds   Condition
	course  Name // the full name that the caller has judged by, or zero
	// then is for a change that takes two editions. It is told the first once that is acknowledged, and says whether to edit again.
	then func(Resolved) bool
}

// apply signs and stores the edition that a change makes, and answers within the time of one call.
func (g *Registry) apply(ctx context.Context, asked Name, c change) (Resolved, error) {
	if !g.Self.MayPublish {
		return Resolved{}, errMayNotPublish
	}
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx)+diskLimit, errPublishLate)
	defer cancel()
	turn := g.signing[blob.KeyOf([]byte(asked.Title))[0]]
	if turn.Acquire(ctx, 1) != nil {
		return Resolved{}, context.Cause(ctx)
	}
	var edition Resolved
	done := make(chan error, 1)
	go func() { // a put cannot be called off, and the next edition waits for it
		defer turn.Release(1)
		var err error
		edition, err = g.publishSteps(ctx, asked, c)
		done <- err
	}()
	select {
	case err := <-done:
		return edition, err
	case <-ctx.Done():
		return Resolved{}, context.Cause(ctx)
	}
}

// publishSteps makes the editions of a change. It begins again if another machine got in before the first was posted.
//
// On a slow link they take longer than the call. What was drafted in time is finished all the same, so that the
// caller's next try has little left to do. Nothing else is begun, for that could undo a later call's edition.
func (g *Registry) publishSteps(ctx context.Context, asked Name, c change) (Resolved, error) {
	finishing, cancel := context.WithTimeoutCause(due.Without(context.WithoutCancel(ctx)), finishLimit, errPublishLate)
	defer cancel()
	edition, err := g.publish(ctx, finishing, asked, c)
	for tries := 1; err == errOutnumbered && tries < rivalTries; tries++ { // commit wraps it
		time.Sleep(rand.N(rivalPause))
		edition, err = g.publish(ctx, finishing, asked, c)
	}
	if err != nil || c.then == nil || !c.then(edition) {
		return edition, err
	}
	c.holds = func(newest Edition) bool { return newest.ID() == edition.ID() }
	second, err := g.publish(finishing, finishing, asked, c)
	if errors.Is(err, client.ErrPrecondition) {
		err = errOutnumbered
	}
	return second, err
}

// publish drafts one edition within ctx, and stores it within finishing. commit.go says why no other machine's can undo it.
func (g *Registry) publish(ctx, finishing context.Context, asked Name, c change) (Resolved, error) {
	s, err := g.surveyToSign(ctx, asked)
	if err == nil && c.course.Qualified && c.course != s.own.name {
		err = fmt.Errorf("%w: %s now means %s, and no longer %s", client.ErrPrecondition, asked, s.own.name, c.course)
	}
	if err == nil {
		s.reopened, err = g.checkNotClosed(ctx, s.own.name)
	}
	if err == nil && c.prepare != nil {
		err = c.prepare(ctx, s.target())
	}
	if err != nil {
		return Resolved{}, err
	}
	next, err := s.draft(c)
	next.access = s.accessOf(next, g.Self)
	s.changesTerms = next.Terms != s.newest.Terms || next.key == NoFiles
	err = cmp.Or(err, s.doubt())
	claims := !asked.Qualified && s.own.second == 0
	fullNameOnly := false
	if err == nil && claims {
		err = g.ownTitle(ctx, asked.Title, s.claims)
		fullNameOnly = errors.Is(err, client.ErrGap)
	}
	if fullNameOnly {
		asked, claims, err = s.own.name, false, nil
	}
	if err != nil {
		return Resolved{}, err
	}
	r, err := g.nextRecord(ctx, next, s)
	if err == nil {
		err = g.tagFor(ctx, next, s, c)
	}
	if err != nil {
		return Resolved{}, err
	}
	finishing = client.WithTag(finishing, tag.Claim{Course: r.Name.Course(), Stamp: tag.ForEver}.String()) // by which the operator finds the smallest course
	var posts errgroup.Group
	if claims {
		posts.Go(func() error { return g.post(finishing, claimsLabel(asked.Title), 0, nil) })
	}
	if s.needsMark(next) {
		posts.Go(func() error { return g.post(finishing, markLabel(r.Name.Title), 0, nil) })
	}
	if r.Number != s.newest.Number {
		err = cmp.Or(g.reserve(finishing, r, &s), posts.Wait())
	} else if own := r.series(); c.isUploaded { // a publication mends all of its edition
		err = g.post(finishing, own.numbers(), r.Number, r.note)
	}
	if err == nil {
		err = cmp.Or(g.commit(finishing, r, s), posts.Wait())
	}
	if err != nil {
		return Resolved{}, err
	}
	if r.Number != s.newest.Number || s.leads() {
		g.leads.Put(r.Name, lead{number: r.Number}, 1)
	}
	if r.Number != s.newest.Number {
		g.rememberSigning(finishing, r)
	}
	_, err = g.serve(finishing, asked, r)
	edition := r.resolved(s.isComplete())
	edition.FullNameOnly = fullNameOnly
	edition.InDoubt = slices.ContainsFunc(s.listings(), func(l course.Listing) bool { return !l.Final() })
	return edition, err
}

// nextRecord returns a record of a draft that outranks every other of the course. That may be the newest itself.
func (g *Registry) nextRecord(ctx context.Context, next draft, s survey) (record, error) {
	now, name := g.Node.NetworkTime(), s.own.name
	highest := s.highestNumber(now)
	isNewest := s.lost() == nil && s.newest.exists() && int64(s.newest.Number) == highest
	switch {
	case isNewest && s.newest.series() == s.own && next == s.newest.draft():
		return s.newest, nil
	case s.newest.saysMore:
		return record{}, fmt.Errorf("%w: a later version of Driftwood signed the newest edition of %s: upgrade this node", client.ErrForbidden, name)
	case highest >= int64(s.own.lastNumber()):
		return record{}, fmt.Errorf("%w: %s has run out of edition numbers: choose another name", client.ErrConflict, name)
	}
	number := uint32(highest + 1)
	if next.Grant.Since == thisEdition {
		next.Grant.Since = number
	}
	if next.retirement == thisEdition {
		next.retirement = number
	}
	if s.newest.IsWithdrawal() { // the course begins afresh
		next.first, next.withdrawn = s.newest.Number, ""
	}
	// Dates order nothing here. But clients that sync go by them, to the second.
	date := slices.MaxFunc([]time.Time{now, s.newest.Time.Add(time.Second)}, time.Time.Compare)
	finishes, err := g.unfinished(ctx, s)
	if err != nil {
		return record{}, err
	}
	return g.finish(ctx, join(s.newest, newRecord(g.Self, Edition{name, number, next.key, date, s.own.second}, next.Terms, next.access, finishes)), finishes)
}

func (g *Registry) post(ctx context.Context, label string, serial uint32, text []byte) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := g.Store.PostNote(ctx, label, serial, text); err != nil {
		return fmt.Errorf("store the note %s: %w", label, err)
	}
	return nil
}

// patiently lists until enough keepers have answered, or quorumPatience has passed. It then returns the try that told the most.
func patiently(ctx context.Context, isEnough func(course.Listing) bool, list func() course.Listing) (best course.Listing) {
	_, _ = client.Retry(ctx, quorumPatience, func() (struct{}, error) {
		again := list()
		if isEnough(again) {
			best = again
			return struct{}{}, nil
		}
		if len(again.Keys) >= len(best.Keys) {
			best = again
		}
		return struct{}{}, again.Err()
	})
	return best
}

func (g *Registry) listAuthors(ctx context.Context, label string) course.Listing {
	return patiently(ctx, course.Listing.Final, func() course.Listing { return course.ListAuthors(ctx, g.Store, label) })
}
