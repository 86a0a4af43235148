package whole

import (
	"testing"

	"driftwood/internal/replica/ledger"
	"driftwood/internal/ring"
)

func TestOnlyASeatThatVotedBothWaysHasForked(t *testing.T) {
	var seats []ledger.Seat
	for id := range ring.ID(9) {
		seats = append(seats, ledger.Seat{ID: id})
	}
	seat, first := seats[0], ledger.Found(ledger.RosterID{Generation: 1}, seats)
	renew := func(l ledger.Ledger, generation uint32, lot uint64) ledger.Ledger {
		return l.With(ledger.Roster{RosterID: ledger.RosterID{Generation: generation, Lot: lot}, Seats: seats, Open: true}).SignOff(seat)
	}
	settle := func(l ledger.Ledger) ledger.Ledger {
		for _, s := range seats {
			l = l.SignOff(s)
		}
		return l
	}
	island, mainland := renew(first, 2, 2), renew(first, 2, 1)
	ahead := renew(mainland, 3, 0)
	ahead = ahead.Merge(ledger.Ledger{Settled: []ledger.RosterID{mainland.NewestOpen().RosterID}})
	for why, c := range map[string]struct {
		own, clones ledger.Ledger
		want        bool
	}{
		"each voted on its side":         {island, mainland, true},
		"and the clone saw it settled":   {island, settle(mainland), true},
		"the clone never voted":          {island, first, false},
		"the seat never voted":           {first, mainland, false},
		"both voted alike":               {mainland, mainland, false},
		"the sides have met":             {island.Merge(mainland), mainland, false},
		"the seat has gone on since":     {renew(settle(renew(settle(mainland), 3, 0)), 4, 0), mainland, false},
		"gone on, with the first stuck":  {ahead, mainland, false},
		"the clone never had any ledger": {island, ledger.Ledger{}, false},
	} {
		if got := forked(seat.ID, c.own, c.clones); got != c.want {
			t.Errorf("%s: forked is %t", why, got)
		}
	}
}
