package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/due"
	"driftwood/internal/ring"
)

const (
	// Of the API's ten seconds, the network may take most (due.Step). These are for the disk, and for a node that has just woken to fetch its orders.
	diskLimit, ordersLimit = 1500 * time.Millisecond, 250 * time.Millisecond
	// readLimit is how long one record is waited for, before an older one is tried.
	readLimit = 3 * time.Second
	// recentLifetime spares a burst of range requests, or the listing of a tree, a slow lookup apiece while the name is in doubt.
	recentLifetime = 2 * time.Second
	recentNames    = 1024
	// LatelyLifetime is the longest that Lately goes by an earlier lookup.
	LatelyLifetime = 5 * time.Minute
)

// Resolved is the newest edition in reach, and never older than one that this node has served.
type Resolved struct {
	Edition
	Terms
	Access    Access
	Record    blob.Key // the key of the edition's signed note
	Confirmed bool     // no newer edition had been acknowledged when the lookup began
	// InDoubt says that the name's quorum, or a newer record that it lists, is out of reach. The edition then proves
	// what it contains, but not what the course lacks. In a gap whose quorum answers it is neither Confirmed nor InDoubt.
	InDoubt bool
	// GapMayHideNewer says that the name lies in a gap, and that the edition is not known to have been published since.
	GapMayHideNewer bool
	// FullNameOnly says that Publish could not claim the title.
	FullNameOnly bool
}

// Resolve looks a name up.
func (g *Registry) Resolve(ctx context.Context, asked Name) (Resolved, error) {
	return g.resolve(ctx, asked, g.patienceFor(ctx, asked, due.Limit))
}

func (g *Registry) resolve(ctx context.Context, asked Name, patience time.Duration) (Resolved, error) {
	ctx, online, cancel := lookupLimits(ctx, patience)
	defer cancel()
	online, stop := g.untilCutOff(ctx, online, asked)
	defer stop()
	found, err := g.look(ctx, online, asked)
	if err != nil {
		return Resolved{}, err
	}
	if err := g.checkReadable(ctx, found.newest.Name); err != nil {
		return Resolved{}, err
	}
	g.Follower.Heard(found.newest.Edition)
	answer := found.newest
	if !found.final && found.kept.exists() && !answer.disowns(found.kept) { // a newer record is in reach, perhaps, but its files need not be
		answer = found.kept
	}
	answer, err = g.serve(ctx, asked, answer)
	switch {
	case err != nil:
		return Resolved{}, err
	case answer.IsWithdrawal():
		return Resolved{}, found.withdrawn()
	case !found.final:
		g.recent.Put(asked, answer.Name, 1)
	}
	g.lately.Put(asked, dated{found.resolved(answer), time.Now()}, 1)
	return found.resolved(answer), nil
}

// lookupLimits returns the context of a whole lookup, and that of its calls to other nodes.
func lookupLimits(ctx context.Context, patience time.Duration) (whole, online context.Context, cancel func()) {
	whole, cancelWhole := context.WithTimeout(ctx, due.Step(ctx)+diskLimit)
	online, cancelOnline := context.WithTimeout(whole, min(due.Step(ctx), patience))
	return whole, online, func() {
		cancelOnline()
		cancelWhole()
	}
}

// A sighting is what a lookup has found, before anything is served.
type sighting struct {
	newest    record
	served    record // the newest that this node had before
	kept      record // the edition that is whole on this machine, unless a newer one has been served
	confirmed bool
	inDoubt   bool
	final     bool // no more answers could add to the listings of editions
	gap       error
	hidden    int64 // the highest number that a gap may hide
}

// weigh takes account of one series' listing, and of any newer record in it that could not be read.
func (s *sighting) weigh(listing course.Listing, unread error) {
	s.confirmed = s.confirmed && listing.Complete && unread == nil
	s.inDoubt = s.inDoubt || !listing.Final() || unread != nil
	s.final = s.final && listing.Final()
	switch {
	case errors.Is(listing.Gap, client.ErrGapAfterWriteOff) && listing.WriteOffs > 0:
		s.hidden = max(s.hidden, lastBefore(listing.WriteOffs))
	case listing.Gap != nil:
		s.hidden = math.MaxUint32
	}
}

func (s sighting) resolved(r record) Resolved {
	answer := r.resolved(s.confirmed)
	answer.InDoubt, answer.GapMayHideNewer = s.inDoubt, int64(r.Number) <= s.hidden
	return answer
}

// withdrawn is the answer for a course whose newest record in reach withdraws it.
func (s sighting) withdrawn() error {
	if s.confirmed {
		return fmt.Errorf("%s %w", s.newest.Name, s.newest.whyGone(s.newest.Edition))
	}
	return fmt.Errorf("%s was withdrawn, and nobody can say whether it has been published again: %w", s.newest.Name, cmp.Or(s.gap, client.ErrRetryLater))
}

func (g *Registry) look(ctx, online context.Context, asked Name) (sighting, error) {
	// The editions are listed while the owner is looked for. They are usually all the owner's.
	listed := make(chan course.Listing, 1)
	go func() { listed <- g.list(g.guess(online, asked), editionsLabel(asked.Title), asked.Publisher) }()
	listSeconds := g.listAhead(ctx, online, asked)
	name, claims := asked, course.Listing{Complete: true}
	if !asked.Qualified {
		claims = course.ListAuthors(online, g.Store, claimsLabel(asked.Title))
		owner, err := g.owner(ctx, online, asked.Title, claims)
		if err != nil {
			return sighting{}, err
		}
		name = asked.by(owner)
	}
	listing := <-listed
	if !asked.Qualified && len(listing.Keys) == blob.NotesPerPage && listing.Keys[0].Author() != name.Publisher {
		listing = g.list(online, editionsLabel(name.Title), name.Publisher)
	}

	served, forgotten := g.recall(ctx, servedSlot(name))
	if forgotten != nil && !errors.Is(forgotten, errForgotten) {
		return sighting{}, forgotten
	}
	kept := g.kept(ctx, name)
	served = join(served, kept)
	if served.Edition != kept.Edition {
		kept = record{}
	}
	read := func(key blob.Key) (record, error) {
		patience, cancel := context.WithTimeout(online, readLimit)
		defer cancel()
		return readRecord(patience, g.Store, g.Self.Network, name, key)
	}
	newest, unread := series{name: name}.newest(listing, served.owners(), read)
	countsBelow := uint32(math.MaxUint32)
	if !IsForGood(unread) && newest.draft().countsSecond() {
		newest, countsBelow, unread = g.readGrantor(online, listing, newest)
	}
	found := sighting{
		newest: join(newest, served), served: served, kept: kept,
		confirmed: claims.Complete, inDoubt: !claims.Final(), final: true, gap: listing.Gap,
	}
	found.weigh(listing, unread)
	if !newest.exists() {
		if len(listing.By(name.Publisher)) > 0 { // it is known, and may come into reach
			found.gap = nil
		}
		return sighting{}, absent(name, found.confirmed, found.gap)
	}
	if seconds := (series{name, newest.Grant.To}); newest.draft().countsSecond() {
		listing = listSeconds(seconds)
		listing.Keys = slices.DeleteFunc(slices.Clone(listing.Keys), func(key blob.Key) bool { return key.Serial() > countsBelow })
		found.newest, unread = seconds.newest(listing, found.newest, read)
		found.newest, unread = g.finished(online, found.newest, unread)
		found.weigh(listing, unread)
		if found.confirmed && found.newest.Edition != served.Edition && found.newest.skipsANumber(listing) {
			// That may be of a record of the owner's, made since the first listing.
			listing = g.list(online, editionsLabel(name.Title), name.Publisher)
			newest, unread = series{name: name}.newest(listing, found.newest.owners(), read)
			found.newest = join(found.newest, newest)
			found.weigh(listing, unread)
		}
	}
	g.Follower.Sighted(found.resolved(found.newest))
	if found.inDoubt && forgotten != nil || !found.confirmed && errors.Is(forgotten, errUnread) {
		return sighting{}, forgotten
	}
	return found, nil
}

// listAhead begins to list the editions of the second publisher that this node remembers for a name, so that a
// reader need not wait for one listing after another. The result lists those of any second publisher.
func (g *Registry) listAhead(ctx, online context.Context, asked Name) func(series) course.Listing {
	name := g.lastMeant(ctx, asked)
	ctx, cancel := context.WithTimeout(ctx, ordersLimit)
	defer cancel()
	proof, _ := g.memory.get(ctx, servedSlot(name)) // the lookup will report a bad disk
	likely, listed := series{name, parseProof(g.Self.Network, proof).Grant.To}, make(chan course.Listing, 1)
	if likely.second != 0 {
		go func() { listed <- g.listOf(online, likely, likely.editions()) }()
	}
	return func(seconds series) course.Listing {
		if seconds == likely {
			return <-listed
		}
		return g.listOf(online, seconds, seconds.editions())
	}
}

// Recent is Resolve for bursts of calls, which share their lookups. Only one that began after a call can confirm it.
// One that was not confirmed stands for two seconds.
func (g *Registry) Recent(ctx context.Context, asked Name) (Resolved, error) {
	if name, ok := g.recent.Get(asked); ok {
		ctx, cancel := context.WithTimeout(ctx, diskLimit)
		defer cancel()
		served, err := g.recall(ctx, servedSlot(name))
		if err != nil || served.exists() && !served.IsWithdrawal() {
			return sighting{inDoubt: true}.resolved(served), err
		}
	}
	for waited := false; ; waited = true {
		own := false
		result, err, _ := g.lookups.Do(asked.String(), func() (any, error) {
			own = true
			ctx := context.WithoutCancel(ctx)
			return g.resolve(ctx, asked, g.patienceFor(ctx, asked, keptPatience))
		})
		found := result.(Resolved)
		isSure := found.Confirmed || errors.Is(err, client.ErrNotFound) || errors.Is(err, ErrWithdrawn)
		if own || waited || !isSure {
			return found, err
		}
	}
}

type dated struct {
	Resolved
	at time.Time
}

// Lately is Recent for a caller that has its edition's ID already, and needs only to know that it still stands. It returns what a lookup
// has found within some time, unless this node has since heard of a later record or a takedown. So Confirmed may be out of date.
func (g *Registry) Lately(ctx context.Context, asked Name, id string, within time.Duration) (Resolved, error) {
	if found, ok := g.lately.Get(asked); ok && time.Since(found.at) < within && !found.precedes(id) {
		ctx, cancel := context.WithTimeout(ctx, diskLimit)
		defer cancel()
		if g.Remembered(ctx, found.Name).Record == found.Record {
			return found.Resolved, nil
		}
	}
	return g.Recent(ctx, asked)
}

func absent(name Name, sure bool, gap error) error {
	switch {
	case sure:
		return fmt.Errorf("%w: no course is named %s", client.ErrNotFound, name)
	case gap != nil:
		return fmt.Errorf("no edition of %s is known: %w", name, gap)
	}
	return fmt.Errorf("%w: no edition of %s is in reach, and too few machines answer to say that there is none", client.ErrRetryLater, name)
}

// serve remembers that asked has led to r. It returns a newer record if another call got there first.
func (g *Registry) serve(ctx context.Context, asked Name, r record) (record, error) {
	if err := g.rememberOwner(ctx, asked, r); err != nil {
		return record{}, err
	}
	r, err := g.advance(ctx, r)
	if !r.IsWithdrawal() { // the name now leads there even with no network
		g.Follower.Heard(r.Edition)
	}
	return r, err
}

// rememberOwner remembers whose course a bare title has led to.
func (g *Registry) rememberOwner(ctx context.Context, asked Name, r record) error {
	if asked.Qualified {
		return nil
	}
	g.Follower.Titled(r.Name)
	_, err := g.memory.update(ctx, ownerSlot(asked.Title), func(held []byte) []byte {
		if parseRecord(g.Self.Network, held).Name == r.Name {
			return held
		}
		return r.owners().note
	})
	return err
}

// list takes a listing that failed for one that shows nothing and proves nothing.
func (g *Registry) list(ctx context.Context, label string, from ring.ID) course.Listing {
	listing, _ := g.Store.Notes(ctx, label, from)
	return listing
}

// listOf lists one of the labels of a series.
func (g *Registry) listOf(ctx context.Context, s series, label string) course.Listing {
	if s.second == 0 {
		return g.list(ctx, label, s.signer())
	}
	listing, _ := g.Store.NotesBelow(ctx, label, s.second, s.lastNumber())
	return listing
}

// newest returns the newest of known and the listed editions that can be read, and why a listed record that might be
// newer could not. That is client.ErrLost only if all such records are lost.
func (s series) newest(listing course.Listing, known record, read func(blob.Key) (record, error)) (newest record, unread error) {
	newest = known
	var lost error
	for _, key := range listing.By(s.signer()) { // highest number first
		if key.Serial() < newest.Number {
			return newest, cmp.Or(unread, lost)
		}
		if key == newest.noteKey() {
			continue
		}
		r, err := read(key)
		switch {
		case hidesNothing(err):
		case errors.Is(err, client.ErrLost):
			lost = cmp.Or(lost, fmt.Errorf("%w: it is the record of edition %d of %s, whose publisher must publish the course again", client.ErrLost, key.Serial(), s.name))
		default:
			unread = cmp.Or(unread, fmt.Errorf("%w: no machine that holds the record of edition %d of %s answers (its key is %s)", client.ErrRetryLater, key.Serial(), s.name, key))
		}
		newest = join(newest, r)
	}
	if unread = cmp.Or(unread, lost); unread == nil && listing.EndsAmid(s.signer()) {
		unread = fmt.Errorf("%w: none of the last %d records of %s is left, so its publisher must publish it again", client.ErrLost, blob.NotesPerPage, s.name)
	}
	return newest, unread
}

// hidesNothing reports whether a read hides no record that counts: it has succeeded, or the note was taken down, or never acknowledged.
func hidesNothing(err error) bool {
	return err == nil || errors.Is(err, client.ErrGone) || errors.Is(err, client.ErrNotFound)
}
