package whole

import "time"

const (
	// uplinkBuffer is how long a queue of datagrams may grow before the newest are dropped.
	uplinkBuffer = 200 * time.Millisecond
	// bodyQueue is as long a queue as bodies make others wait in. Beyond it their transport holds them back.
	bodyQueue = 50 * time.Millisecond
)

// An Uplink is one direction of a campus's link to all the others, with one queue.
type Uplink struct {
	Rate    int64 // bytes a second; zero is as many as it takes
	Bytes   int64 // so far, dropped ones too
	Dropped int

	freeAt, freeOfDatagramsAt time.Duration
}

// Uplinks are a campus's two.
type Uplinks struct{ Out, In Uplink }

// BodyBytesInto counts the bytes of bodies that a campus has fetched from others, but for those that came enclosed in an offer.
func (w *World) BodyBytesInto(campus int) int64 { return w.crossed[campus] }

// between lists the uplinks that lie on the way.
func (w *World) between(from, to *Machine) []*Uplink {
	if from.Campus == to.Campus || max(from.Campus, to.Campus) >= len(w.Uplinks) {
		return nil
	}
	w.way = [2]*Uplink{&w.Uplinks[from.Campus].Out, &w.Uplinks[to.Campus].In}
	return w.way[:]
}

// queue books a datagram on its way, and returns how long it waits there. Both queues are judged as they are now.
func (w *World) queue(from, to *Machine, size int64) (wait time.Duration, passes bool) {
	for _, u := range w.between(from, to) {
		if u.Bytes += size; u.Rate == 0 {
			continue
		}
		if u.freeOfDatagramsAt-w.now > uplinkBuffer {
			u.Dropped++
			return 0, false
		}
		u.freeOfDatagramsAt = max(u.freeOfDatagramsAt, w.now) + timeFor(size, u.Rate)
		u.freeAt = max(u.freeAt, w.now) + timeFor(size, u.Rate)
		wait += min(u.freeAt, u.freeOfDatagramsAt+bodyQueue) - w.now
	}
	return wait, true
}

// haul books a piece of a body on the processors and the uplinks, and returns when those will have passed it.
func (w *World) haul(from, to *Machine, size int64, cause label) (passed time.Duration) {
	from.chargeFor(cause, time.Duration(size))
	to.chargeFor(cause, time.Duration(size))
	if from.Campus == to.Campus {
		from.BodyBytesNear += size
	} else {
		w.crossed[to.Campus] += size
	}
	for _, u := range w.between(from, to) {
		if u.Bytes += size; u.Rate > 0 {
			u.freeAt = max(u.freeAt, w.now) + timeFor(size, u.Rate)
			passed = max(passed, u.freeAt)
		}
	}
	return passed
}
