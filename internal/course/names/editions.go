package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/due"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

const (
	// The editions before a given one do not change, so they are kept for the ranges that follow a first.
	historyLifetime, historyRoom = time.Minute, 1 << 14
	recordsAtOnce                = 16
)

// ErrNoSuchEdition says that a course is there, but no edition of it has some ID.
var ErrNoSuchEdition = fmt.Errorf("%w among the editions of this course", client.ErrNotFound)

// ErrWithdrawn is a client.ErrGone that a course's owner has caused, and not the authority.
var ErrWithdrawn error = &goneError{"was withdrawn by its publisher", client.ErrGone}

var (
	errRetired      = &goneError{"was retired by its publisher", ErrWithdrawn}
	errMayBeRetired = &goneError{"was withdrawn or retired by its publisher", ErrWithdrawn}
)

type goneError struct {
	text string
	kind error
}

func (e *goneError) Error() string { return e.text }
func (e *goneError) Unwrap() error { return e.kind }

// whyGone is the ErrWithdrawn for a record that these terms withdraw, or that withdraws the course.
func (t Terms) whyGone(e Edition) error {
	switch {
	case e.Number == t.retirement:
		return errRetired
	case e.Number < t.retirement:
		return errMayBeRetired
	}
	return ErrWithdrawn
}

// An unreadRecord is one that is listed, and cannot be read.
type unreadRecord struct {
	number uint32
	error
}

func (e *unreadRecord) Unwrap() error { return e.error }

var errRecordGone = errors.New("was taken down")

// History returns every edition that asked can have led to, given the one that it leads to now. See Editions.
func (g *Registry) History(ctx context.Context, asked Name, newest Edition) ([]Edition, error) {
	kept := g.Follower.Kept(newest.Name).Histories[asked.String()]
	if slices.ContainsFunc(kept, func(e Edition) bool { return e.ID() == newest.ID() }) {
		return kept, nil
	}
	slot := asked.String() + " " + newest.Name.String() + " " + newest.ID()
	if editions, ok := g.histories.Get(slot); ok {
		return editions, nil
	}
	editions, err := Editions(ctx, g.Store, g.Self.Network, asked, newest.Name.Publisher)
	if err == nil {
		g.histories.Put(slot, editions, 1+len(editions))
	}
	return editions, err
}

// Edition returns the edition that has this ID, of the course that has led to newest.
func (g *Registry) Edition(ctx context.Context, newest Resolved, id string) (Edition, error) {
	edition, err := g.editionBy(ctx, series{name: newest.Name}, id)
	if err != nil && newest.Grant.Since > 0 && IsID(id) { // it may be a second publisher's
		var all []Edition
		if errors.Is(err, ErrNoSuchEdition) {
			var unread error
			all, unread = g.History(ctx, newest.Name, newest.Edition)
			err = cmp.Or(unread, err)
		}
		if errors.Is(err, client.ErrRetryLater) { // only its absence takes every record
			all, _ = g.inReach(ctx, newest.Name)
		}
		if at := slices.IndexFunc(all, func(e Edition) bool { return e.ID() == id }); at >= 0 {
			edition, err = all[at], nil
		}
	}
	if errors.Is(err, ErrNoSuchEdition) && !newest.Confirmed && newest.precedes(id) { // it may be by an assistant that newest knows nothing of
		return Edition{}, fmt.Errorf("%w: edition %d of %s is the newest in reach, but there may be a newer one", client.ErrRetryLater, newest.Number, newest.Name)
	}
	if err == nil && (edition.IsWithdrawal() || newest.Withdraws(edition)) {
		return Edition{}, fmt.Errorf("edition %d of %s %w", edition.Number, edition.Name, newest.whyGone(edition))
	}
	return edition, err
}

// precedes reports whether an ID would be of a later edition.
func (e Edition) precedes(id string) bool {
	number, _ := numberOf(id)
	return number > e.Number
}

func (g *Registry) editionBy(ctx context.Context, s series, id string) (Edition, error) {
	errNone := fmt.Errorf("%.40q: %w", id, ErrNoSuchEdition)
	number, ok := numberOf(id)
	if !ok {
		return Edition{}, errNone
	}
	if kept := g.kept(ctx, s.name); kept.ID() == id {
		return kept.Edition, nil
	}
	if earlier, ok := g.keptEarlier(ctx, s.name, id); ok {
		return earlier, nil
	}
	listing, err := g.Store.NotesBelow(ctx, s.editions(), s.signer(), number)
	if err != nil {
		return Edition{}, err
	}
	for _, key := range listing.By(s.signer()) {
		if key.Serial() != number {
			break
		}
		r, err := readRecord(ctx, g.Store, g.Self.Network, s.name, key)
		if err != nil || r.ID() == id {
			return r.Edition, err
		}
	}
	if !listing.Complete {
		return Edition{}, fmt.Errorf("edition %d of %s is not in reach: %w", number, s.name, listing.Err())
	}
	return Edition{}, errNone
}

// Listed returns the editions of a course that are in reach and not withdrawn, newest first, and whether they are all.
func (g *Registry) Listed(ctx context.Context, newest Resolved) (editions []Edition, complete bool) {
	editions, doubts := g.inReach(ctx, newest.Name)
	editions = slices.DeleteFunc(editions, func(e Edition) bool { return e.Number >= newest.Number || newest.Withdraws(e) })
	return slices.Insert(editions, 0, newest.Edition), len(doubts) == 0 && newest.Confirmed
}

// Past is an edition, and what has become of it.
type Past struct {
	Edition
	Withdrawn bool
	Retired   time.Time // or zero
}

// Ever is Listed with the withdrawn editions too, and for a withdrawn course as well.
func (g *Registry) Ever(ctx context.Context, asked Name) (editions []Past, newest Resolved, complete bool, _ error) {
	h, err := g.history(ctx, asked)
	if errors.Is(err, client.ErrNotFound) && !asked.Qualified { // a course of this member's may have only its full name
		if own, ownErr := g.history(ctx, g.OwnUnlessFull(asked)); !errors.Is(ownErr, client.ErrNotFound) {
			h, err = own, ownErr
		}
	}
	return h.past(), h.newest, err == nil && len(h.doubts) == 0 && h.newest.Confirmed, err
}

// A history is a course's newest record, and those of its records that are in reach.
type history struct {
	newest  Resolved
	records []record // newest first
	doubts  []error
}

func (g *Registry) history(ctx context.Context, asked Name) (h history, _ error) {
	whole, online, cancel := lookupLimits(ctx, due.Limit)
	defer cancel()
	found, err := g.look(whole, online, asked)
	if err != nil {
		return h, err
	}
	h.newest = found.resolved(found.newest)
	h.records, h.doubts = g.recordsInReach(ctx, h.newest.Name)
	return h, nil
}

func (h history) past() (editions []Past) {
	for _, e := range editionsOf(h.records) {
		editions = append(editions, h.fateOf(e))
	}
	return editions
}

func (h history) fateOf(e Edition) Past {
	past := Past{Edition: e, Withdrawn: h.newest.IsWithdrawal() || h.newest.Withdraws(e)}
	if past.Withdrawn {
		if retirements := retirementsOf(e, h.records); len(retirements) > 0 {
			past.Retired = retirements[len(retirements)-1].Time
		}
	}
	return past
}

func (g *Registry) inReach(ctx context.Context, name Name) ([]Edition, []error) {
	records, doubts := g.recordsInReach(ctx, name)
	return editionsOf(records), doubts
}

// recordsInReach takes the time of one call. It returns only the doubts that may hide an edition which still stands.
func (g *Registry) recordsInReach(ctx context.Context, name Name) ([]record, []error) {
	ctx, cancel := context.WithTimeout(ctx, due.Step(ctx))
	defer cancel()
	records, doubts := recordsInReach(ctx, g.Store, g.Self.Network, name)
	return records, slices.DeleteFunc(doubts, func(err error) bool { return err == nil || errors.Is(err, errRecordGone) })
}

// Editions returns every edition that asked can ever have led to, newest first. It fails unless all can be read, and are this publisher's.
func Editions(ctx context.Context, store course.Store, network member.Network, asked Name, publisher ring.ID) ([]Edition, error) {
	if !asked.Qualified {
		switch claims := course.ListAuthors(ctx, store, claimsLabel(asked.Title)); {
		case !claims.Complete:
			return nil, fmt.Errorf("nobody can say who has claimed %s: %w", asked, claims.Err())
		case len(claims.By(publisher)) < len(claims.Keys):
			return nil, fmt.Errorf("another publisher has claimed %s too", asked)
		}
	}
	records, doubts := recordsInReach(ctx, store, network, asked.by(publisher))
	if err := cmp.Or(doubts...); err != nil {
		return nil, err
	}
	return editionsOf(records), nil
}

func editionsOf(records []record) (editions []Edition) {
	for _, r := range records {
		if !r.IsWithdrawal() {
			editions = append(editions, r.Edition)
		}
	}
	return editions
}

// recordsInReach returns those that count, newest first, and the result of each listing and read, which is nil if it left nothing out.
func recordsInReach(ctx context.Context, store course.Store, network member.Network, name Name) (_ []record, doubts []error) {
	owners, doubts := readSeries(ctx, store, network, series{name: name})
	all, read := slices.Clone(owners), map[ring.ID]bool{0: true}
	for _, grantor := range owners {
		if read[grantor.Grant.To] {
			continue
		}
		read[grantor.Grant.To] = true
		seconds, more := readSeries(ctx, store, network, series{name, grantor.Grant.To})
		doubts = append(doubts, more...)
		for _, r := range seconds {
			before := slices.IndexFunc(owners, r.newerThan)
			if before >= 0 && owners[before].admits(r) {
				all = append(all, r)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b record) int { return cmp.Compare(b.Number, a.Number) })
	return all, doubts
}

// readSeries returns the records of a series that can be read, newest first.
func readSeries(ctx context.Context, store course.Store, network member.Network, s series) (records []record, doubts []error) {
	keys, unlisted := recordKeys(ctx, store, s)
	records, doubts = make([]record, len(keys)), make([]error, len(keys))
	var reads errgroup.Group
	reads.SetLimit(recordsAtOnce)
	for i, key := range keys {
		reads.Go(func() error {
			records[i], doubts[i] = readRecord(ctx, store, network, s.name, key)
			if errors.Is(doubts[i], client.ErrGone) {
				doubts[i] = fmt.Errorf("the record of edition %d %w", key.Serial(), errRecordGone)
			} else if doubts[i] != nil {
				doubts[i] = &unreadRecord{key.Serial(), doubts[i]}
			}
			return nil
		})
	}
	_ = reads.Wait() // each keeps its own error
	return slices.DeleteFunc(records, func(r record) bool { return !r.exists() }), slices.Insert(doubts, 0, unlisted)
}

// readRecord takes a note that is no record of this name, under its own number, for none.
func readRecord(ctx context.Context, store course.Store, network member.Network, name Name, key blob.Key) (record, error) {
	note, err := store.ReadNote(ctx, key)
	r := parseRecord(network, note)
	if r.Name != name || r.noteKey() != key {
		return record{}, err
	}
	return r, nil
}
