package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Share lets a second member publish a course, in the place of any other. With a zero id it lets nobody.
//
// A grant ends in two editions. After the first, none of that member's is acknowledged any more, though readers
// still count them. So the second is numbered above all that ever were, and readers can stop looking.
func (g *Registry) Share(ctx context.Context, asked Name, second ring.ID, holds Condition) (Resolved, error) {
	if second == g.Self.ID {
		return Resolved{}, fmt.Errorf("%w: %s is this node itself: give the id that `driftwood status` shows on the other machine", client.ErrInvalid, second)
	}
	var ended ending
	return g.apply(ctx, asked, change{holds: holds, then: ended.note, edit: func(d *draft) error {
		switch {
		case d.Grant.To == second && !d.Grant.Ending:
		case ended.isDue(*d):
			d.Grant.Ending = true
		default:
			d.Grant = Grant{To: second, Since: thisEdition}
		}
		return nil
	}})
}

// thisEdition stands in a draft's Terms for the number that the draft will get.
const thisEdition = math.MaxUint32

// An ending is the Grant whose Ending one call has had acknowledged. Only that is sure to be seen by the second publisher.
type ending struct{ Grant }

// isDue reports whether the second publisher must be stopped before readers may stop counting its editions.
func (e *ending) isDue(d draft) bool { return d.countsSecond() && d.Grant != e.Grant }

func (e *ending) note(acknowledged Resolved) (isEnding bool) {
	e.Grant = acknowledged.Grant
	return e.Ending
}

// owners is the owner's record that r is, or rests on.
func (r record) owners() record {
	switch {
	case r.Second == 0:
		return r
	case r.grantor != nil:
		return *r.grantor
	}
	return record{}
}

// admits reports whether an owner's record lets a second publisher's count.
func (r record) admits(second record) bool {
	isGranted := second.Second != 0 && second.Second == r.Grant.To && second.Grant.Since == r.Grant.Since
	return isGranted && r.draft().countsSecond() && !second.IsWithdrawal()
}

// disowns reports whether r says that the name may no longer lead to an older record.
func (r record) disowns(older record) bool {
	return older.exists() && (r.IsWithdrawal() || r.Withdraws(older.Edition))
}

// join is what two records of a course say together: the owner's newest, or a newer one that this admits.
func join(a, b record) record {
	grantor := a.owners()
	if b.owners().newerThan(grantor) {
		grantor = b.owners()
	}
	newest := grantor
	for _, r := range []record{a, b} {
		if grantor.admits(r) && r.newerThan(newest) {
			newest = r
			newest.grantor, newest.Terms, newest.saysMore = &grantor, grantor.Terms, r.saysMore || grantor.saysMore
			newest.access.Owner = cmp.Or(grantor.access.Owner, r.access.Owner)
			if grantor.IsWithdrawal() { // which was refused, or the second publisher would have seen it
				newest.Grant.Ending = false
			}
		}
	}
	return newest
}

// proof is how a record is kept: its note, or else an empty field, its grantor's note and its own.
func (r record) proof() []byte {
	if r.grantor == nil {
		return r.note
	}
	var w wire.Writer
	w.Bytes(nil)
	w.Bytes(r.grantor.note)
	w.Raw(r.note)
	return w
}

func parseProof(network member.Network, proof []byte) record {
	fields := wire.NewReader(proof)
	if len(fields.Bytes()) > 0 {
		return parseRecord(network, proof).owners()
	}
	return join(parseRecord(network, fields.Bytes()), parseRecord(network, fields.Rest()))
}

// readGrantor is for a reader that cannot reach a record of the owner's which is newer than known. It tries their reservations.
// A second publisher's edition has the terms of the owner's record before it, so none counts above one that is still unread.
func (g *Registry) readGrantor(ctx context.Context, editions course.Listing, known record) (newest record, countsBelow uint32, unread error) {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	t := tally{of: known.series()}
	t.numbers, countsBelow = g.listOf(ctx, t.of, t.of.numbers()), math.MaxUint32
	var missing []uint32
	newest, unread = t.of.newest(editions, known, func(key blob.Key) (record, error) {
		r, err := g.readEither(ctx, t, key)
		if !hidesNothing(err) && !errors.Is(err, client.ErrLost) {
			missing = append(missing, key.Serial())
		}
		return r, err
	})
	if len(missing) > 0 {
		countsBelow = slices.Min(missing)
	}
	return newest, countsBelow, unread
}

// skipsANumber reports whether one between r's and its grantor's is missing in the listing of r's series.
func (r record) skipsANumber(listing course.Listing) bool {
	below := r.Number
	for _, key := range listing.By(r.Second) { // highest number first
		if key.Serial() == below-1 {
			below--
		}
	}
	return below-1 > r.owners().Number
}
