package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/member"
)

// Several machines may sign for one course: the owner's, and a second publisher's. They agree as in single-decree Paxos,
// with an edition's number for the ballot and the course's labels for the acceptors.
//
//  1. reserve stores the record where readers do not look, and then lists. So at most one is ever posted under a number.
//  2. commit stores the record, and then lists. If it sees no higher number, whoever reserves one will see the record.
//
// So every record that outranks an acknowledged one was made from it, be it a refused one that turns up later.

var errOutnumbered = fmt.Errorf("%w: another machine is changing this course too: try again", client.ErrRetryLater)

// reserve returns errOutnumbered unless r's number is its alone, and no record has appeared since the survey that it was made from.
func (g *Registry) reserve(ctx context.Context, r record, before *survey) error {
	own := r.series()
	reservation, leads := own.numberKey(r.Number, r.note), before.leads()
	clearance, clears := own.clearanceOf(reservation), own.second == 0 && before.newest.Grant.To != 0 // see unfinished.go
	if clears {
		before.lead.posted = append(before.lead.posted, clearance)
	}
	if before.lead.posted = append(before.lead.posted, reservation, r.noteKey()); !leads {
		before.lead = lead{}
	}
	g.leads.Put(r.Name, before.lead, 1)
	err := g.post(ctx, own.numbers(), r.Number, r.note)
	if err == nil && !leads {
		err = g.oust(ctx, own, own.numbers(), reservation)
	}
	if err != nil {
		return err
	}
	isRival := func(was tally, key blob.Key) bool {
		if key.Label() == blob.LabelFor(was.of.numbers()) && (own.second == 0 || was.of == own) {
			return key.Serial() >= r.Number && key != reservation && key != clearance
		}
		return key.Serial() >= before.newest.owners().Number && !slices.Contains(was.keys(), key)
	}
	if err := g.checkAlone(ctx, *before, isRival); err != nil || !clears {
		return err
	}
	if err := g.post(ctx, own.numbers(), r.Number, reservation[:]); err != nil {
		return err
	}
	return g.checkAlone(ctx, *before, isRival)
}

// commit stores a record whose number has been reserved. If it fails, the record may still turn up.
func (g *Registry) commit(ctx context.Context, r record, before survey) error {
	own := r.series()
	if err := g.post(ctx, own.editions(), r.Number, r.note); err != nil {
		return err
	}
	if isRepeat := r.Number == before.newest.Number; isRepeat && !before.leads() { // the leader may have been refused it
		if err := g.oust(ctx, own, own.editions(), r.noteKey()); err != nil {
			return err
		}
	}
	if err := g.checkAlone(ctx, before, func(_ tally, key blob.Key) bool { return key.Serial() > r.Number }); err != nil {
		return fmt.Errorf("edition %d is stored, but may not be the last word: %w", r.Number, err)
	}
	if own.second == 0 && r.Grant.To != 0 && !r.Grant.Ending && !r.IsWithdrawal() { // see checkGrant
		return g.post(ctx, own.numbers(), r.Number, nil)
	}
	return nil
}

// readEither reads a listed record, or its reservation, which other machines hold. The record is lost only if both are.
func (g *Registry) readEither(ctx context.Context, t tally, key blob.Key) (record, error) {
	if g.isTakenDown(ctx, key) {
		return record{}, client.ErrGone
	}
	ctx, cancel := context.WithTimeout(ctx, 2*readLimit) // to prove a loss takes longer than to read
	defer cancel()
	copies := append([]blob.Key{key}, slices.DeleteFunc(t.numbers.By(t.of.signer()), func(other blob.Key) bool { return other.Serial() != key.Serial() })...)
	type result struct {
		record
		err error
	}
	results := make(chan result, len(copies))
	for _, from := range copies {
		go func() {
			note, err := g.Store.ReadNote(ctx, from)
			results <- result{parseRecord(g.Self.Network, note), err}
		}()
	}
	var worst error
	for range copies {
		switch got := <-results; {
		case got.Name == t.of.name && got.noteKey() == key:
			return got.record, nil
		case !hidesNothing(got.err) && (worst == nil || errors.Is(worst, client.ErrLost)):
			worst = got.err
		}
	}
	return record{}, worst
}

// checkAlone lists a survey's labels again, and fails unless a quorum shows that they have no rival's note.
func (g *Registry) checkAlone(ctx context.Context, before survey, isRival func(was tally, key blob.Key) bool) error {
	now := before
	now.tallies = make([]tally, len(before.tallies))
	var beside sync.WaitGroup
	for i, was := range before.tallies {
		beside.Go(func() { now.tallies[i] = g.tally(ctx, was.of, before.isEnough) })
	}
	beside.Wait()
	for i, was := range before.tallies {
		if slices.ContainsFunc(now.tallies[i].keys(), func(key blob.Key) bool { return isRival(was, key) }) {
			return errOutnumbered
		}
	}
	return now.doubt()
}

// checkGrant fails unless the grant that a second publisher sees was acknowledged to the owner. One that was refused
// may be hidden from readers and from the owner's next edition, and so would all that rests on it.
//
// The proof is an empty note under the number of an owner's record that has the grant, which only commit posts.
func (g *Registry) checkGrant(ctx context.Context, grantor record) error {
	owners := grantor.series()
	below := g.numbersBelow(ctx, owners, course.Listing.Final)
	isProof := func(key blob.Key) bool {
		return key.Serial() >= grantor.Grant.Since && key.Serial() > grantor.first && key == owners.numberKey(key.Serial(), nil)
	}
	page, doubt := below(grantor.Number)
	keys := page.Keys
	if doubt == nil && !slices.ContainsFunc(keys, isProof) {
		keys, doubt = owners.keysDownTo(grantor.Grant.Since, page, below)
	}
	switch {
	case slices.ContainsFunc(keys, isProof):
		return nil
	case doubt != nil:
		return doubt
	}
	return fmt.Errorf("%w: the owner of %s has not finished sharing it with this node: if that lasts, ask the owner to run `driftwood course share` again",
		client.ErrRetryLater, grantor.Name)
}

// ReservationOf returns the key of the other note that has the text of a record. For any other note it has none.
func ReservationOf(network member.Network, key blob.Key, text []byte) []blob.Key {
	if r := parseRecord(network, text); r.exists() && r.noteKey() == key {
		return []blob.Key{r.series().numberKey(r.Number, text)}
	}
	return nil
}

func (s series) numberKey(number uint32, text []byte) blob.Key {
	return blob.NoteKey(blob.NewNote(blob.LabelFor(s.numbers()), s.signer(), number, text))
}
