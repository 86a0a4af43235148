// Package uplink has the labs of a campus share its uplink while that is full. It does no I/O. docs/design/overload.md has the model.
//
// Labs that each send at the link's rate overflow it together, and learn of that only a round trip later, when a get is half over.
// But they are two milliseconds from each other. So each tells one of them, the Usher, what it moves (a Claim), and hears what it may (a Share).
// Bodies then wait in their sources and not in the link's buffer, and those that come in do so oldest first.
//
// A share only ever holds a lab back, and lapses soon. Without an usher, each lab is left to its own congestion control.
//
// Amounts are full datagrams, and rates are datagrams a second, as in package congestion.
package uplink

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// The directions of an uplink.
const (
	In = iota
	Out
	directions
)

// Use is what a lab has moved in one direction since its last claim.
type Use struct {
	Moved, Arrived int  // asked for or sent; and known to have reached their readers
	Held           bool // it has used about all of its share
	// Age is that of the oldest get which has more to move, or zero. The greater goes first.
	Age time.Duration
	// Queue is the shortest that its bodies have met, on their way to or from the Witnesses. Of those, two different ones are enough.
	Queue     time.Duration
	Witnesses Witnesses
}

// Witnesses are up to two campuses.
type Witnesses struct {
	count    int
	campuses [2]peer.Campus
}

func (w *Witnesses) add(campuses ...peer.Campus) {
	for _, campus := range campuses {
		if w.count == 0 || w.count == 1 && w.campuses[0] != campus {
			w.campuses[w.count] = campus
			w.count++
		}
	}
}

func (w *Witnesses) agree() bool { return w.count == len(w.campuses) }

func (w *Witnesses) list() []peer.Campus { return w.campuses[:w.count] }

// Meet notes the queue that a body has met on its way to or from some campuses.
func (u *Use) Meet(queue time.Duration, campuses ...peer.Campus) {
	if len(campuses) > 0 && (u.Witnesses.count == 0 || queue < u.Queue) {
		u.Queue = queue
	}
	u.Witnesses.add(campuses...)
}

func (u *Use) add(moved, arrived int) { u.Moved, u.Arrived = u.Moved+moved, u.Arrived+arrived }

func (u *Use) isActive() bool { return u.Witnesses.count > 0 || u.Age > 0 }

// queues reports whether all its bodies have met a queue that no lone transfer builds.
func (u *Use) queues() bool { return u.Witnesses.count > 0 && u.Queue >= fullQueue }

// Claim is a lab's message to the usher.
type Claim struct {
	Span time.Duration // that it tells of
	Uses [directions]Use
}

// Share is the answer: the rate that the lab may move in each direction, or zero for any.
type Share [directions]float64

// unit is that of times in a message, and most bounds every number there.
const unit, most = 100 * time.Microsecond, 1 << 30

func (m Claim) Write(w *wire.Writer) {
	w.Uvarint(uint64(m.Span / unit))
	for _, u := range m.Uses {
		w.Flags(u.Held)
		for _, n := range []int{u.Moved, u.Arrived, int(u.Age / unit), int(u.Queue / unit), u.Witnesses.count} {
			w.Uvarint(uint64(min(max(n, 0), most)))
		}
		for _, campus := range u.Witnesses.list() {
			w.U16(uint16(campus))
		}
	}
}

func (m *Claim) Read(r *wire.Reader) {
	m.Span = time.Duration(readNumber(r)) * unit
	for i := range m.Uses {
		u := &m.Uses[i]
		r.Flags(&u.Held)
		u.Moved, u.Arrived = readNumber(r), readNumber(r)
		u.Age, u.Queue = time.Duration(readNumber(r))*unit, time.Duration(readNumber(r))*unit
		for range r.Count(len(u.Witnesses.campuses)) {
			u.Witnesses.add(peer.Campus(r.U16()))
		}
	}
}

func (m Share) Write(w *wire.Writer) {
	for _, rate := range m {
		w.Uvarint(uint64(min(rate, most)))
	}
}

func (m *Share) Read(r *wire.Reader) {
	for i := range m {
		m[i] = float64(readNumber(r))
	}
}

func readNumber(r *wire.Reader) int { return int(min(r.Uvarint(), most)) }
