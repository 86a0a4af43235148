package ledger

import (
	"math"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// MaxRosters bounds the unsettled rosters of a slice. A cut forty ways makes a few.
const MaxRosters = 32

// Known is the rosters whose seats the reader of a message has, so that they need not be sent.
type Known map[RosterID]bool

// Filled returns the ledger with the seats that a message left out, as far as others has them.
func (l Ledger) Filled(others []Roster) Ledger {
	l.Rosters = slices.Clone(l.Rosters)
	for i, r := range l.Rosters {
		if seats := seatsOf(r.RosterID, others); seats != nil {
			l.Rosters[i].Seats = seats
		}
	}
	return l
}

func seatsOf(id RosterID, rosters []Roster) []Seat {
	if i := slices.IndexFunc(rosters, func(r Roster) bool { return r.RosterID == id && r.Seats != nil }); i >= 0 {
		return rosters[i].Seats
	}
	return nil
}

// Write appends the ledger, without the seats of known rosters.
func (l Ledger) Write(w *wire.Writer, known Known) {
	w.Uvarint(uint64(l.Floor))
	w.Uvarint(uint64(len(l.Rosters)))
	for _, r := range l.Rosters {
		r.RosterID.write(w)
		w.Flags(r.Open)
		w.Uvarint(uint64(r.SignedOff))
		w.Uvarint(uint64(r.Waited))
		if known[r.RosterID] {
			r.Seats = nil
		}
		w.Uvarint(uint64(len(r.Seats)))
		for _, seat := range r.Seats {
			seat.write(w)
		}
	}
	w.Uvarint(uint64(len(l.Settled)))
	for _, id := range l.Settled {
		id.write(w)
	}
}

func (id RosterID) write(w *wire.Writer) {
	w.Uvarint(uint64(id.Generation))
	w.U64(id.Lot)
}

func readID(r *wire.Reader) RosterID { return RosterID{readNumber(r), r.U64()} }

func (s Seat) write(w *wire.Writer) { w.U64(uint64(s.ID)); w.U32(s.Tag) }
func readSeat(r *wire.Reader) Seat  { return Seat{ring.ID(r.U64()), r.U32()} }

// Read takes what Write wrote, if an honest node could have. The result may not be Complete.
func Read(r *wire.Reader) Ledger {
	l := Ledger{Floor: readNumber(r)}
	for range r.Count(MaxRosters) {
		roster := Roster{RosterID: readID(r)}
		r.Flags(&roster.Open)
		roster.SignedOff, roster.Waited = readNumber(r), readNumber(r)
		for range r.Count(peer.WindowSize) {
			roster.Seats = append(roster.Seats, readSeat(r))
		}
		l.Rosters = append(l.Rosters, roster)
	}
	for range r.Count(maxSettled) {
		l.Settled = append(l.Settled, readID(r))
	}
	if l = l.Merge(Ledger{}); !l.possible() { // merging puts it in order, whatever the sender did
		r.Fail()
	}
	return l
}

func readNumber(r *wire.Reader) uint32 {
	n := r.Uvarint()
	if n > math.MaxUint32 {
		r.Fail()
	}
	return uint32(n)
}
