package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
)

// A second publisher's edition has the terms of the owner's newest record. An owner's record that was refused may turn
// up at any time, and must not change them then. So the second publisher finishes that change first:
//
//  1. Between reserving and posting, the owner stores a note that clears its reservation, and lists once more.
//     So whoever reserves a higher number sees that note, or else the record is never posted.
//  2. A second publisher that sees a cleared reservation, and no proof that its record was acknowledged, names it in its own record.
//  3. Readers count the record in that reservation as if it had turned up.

// clearanceOf is the key of the note that clears a reservation.
func (s series) clearanceOf(reservation blob.Key) blob.Key {
	return s.numberKey(reservation.Serial(), reservation[:])
}

// unfinished returns the reservation that a second publisher's next record must name, or the zero key.
func (g *Registry) unfinished(ctx context.Context, s survey) (reservation blob.Key, _ error) {
	if s.own.second == 0 {
		return blob.Key{}, nil
	}
	owners, grantor := s.tallies[0], s.newest.owners()
	reserved, err := owners.of.keysDownTo(grantor.Number, owners.numbers, g.numbersBelow(ctx, owners.of, s.isEnough))
	if err != nil {
		return blob.Key{}, err
	}
	named := append(slices.DeleteFunc(slices.Clone(reserved), func(key blob.Key) bool {
		return !slices.Contains(reserved, owners.of.clearanceOf(key))
	}), s.newest.finishes)
	// A clearance that was refused can be out of sight, and so can a refused edition that readers have taken it from.
	for _, key := range s.tallies[1].numbers.By(s.own.second) {
		if key.Serial() > s.newest.Number && len(reserved) > 0 && reserved[0].Serial() > grantor.Number {
			r, err := g.readReservation(ctx, s.own, key)
			if err != nil && !errors.Is(err, client.ErrLost) {
				return blob.Key{}, err
			}
			named = append(named, r.finishes)
		}
	}
	for _, key := range named {
		isOpen := key.IsNote() && key.Serial() >= grantor.Number && !slices.Contains(reserved, owners.of.numberKey(key.Serial(), nil))
		if isOpen && (!reservation.IsNote() || key.Serial() > reservation.Serial()) {
			reservation = key
		}
	}
	return reservation, nil
}

// finish returns r with the terms of the owner's record in a reservation, if there is one and it is newer than those that r has.
func (g *Registry) finish(ctx context.Context, r record, reservation blob.Key) (record, error) {
	if !reservation.IsNote() || reservation.Serial() <= r.owners().Number || reservation.Serial() >= r.Number {
		return r, nil
	}
	grantor, err := g.readReservation(ctx, series{name: r.Name}, reservation)
	if !grantor.admits(r) {
		return r, err
	}
	return join(r, grantor), nil
}

// readReservation returns the record in a reservation, or none. It fails with client.ErrLost if no wait would help.
func (g *Registry) readReservation(ctx context.Context, of series, key blob.Key) (record, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*readLimit) // as in readEither
	defer cancel()
	text, err := g.Store.ReadNote(ctx, key)
	switch r := parseRecord(g.Self.Network, text); {
	case r.series() == of && of.numberKey(r.Number, text) == key && !g.isTakenDown(ctx, r.noteKey()):
		return r, nil
	case hidesNothing(err):
		return record{}, nil
	case errors.Is(err, client.ErrLost), errors.Is(err, client.ErrGap):
		return record{}, fmt.Errorf("%w: it is the reservation of edition %d of %s, whose owner must publish the course again", client.ErrLost, key.Serial(), of.name)
	}
	return record{}, fmt.Errorf("%w: no machine that holds the reservation of edition %d of %s answers (its key is %s)", client.ErrRetryLater, key.Serial(), of.name, key)
}

// finished is finish for a record that series.newest has returned.
func (g *Registry) finished(ctx context.Context, r record, unread error) (record, error) {
	r, err := g.finish(ctx, r, r.finishes)
	if errors.Is(unread, client.ErrLost) { // what may yet be read counts for more
		return r, cmp.Or(err, unread)
	}
	return r, cmp.Or(unread, err)
}
