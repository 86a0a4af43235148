package congestion

import (
	"time"

	"driftwood/internal/peer"
)

// After a split, all of a campus's labs copy blobs through its uplink for hours, and at any moment a few have a student waiting.
// So a trunk that carries only copies is patient: it takes what is idle, and leaves a queue to those who are not.
const (
	// patientQueue is the datagrams that it keeps in a queue even so, beyond the allowed one.
	patientQueue = 4
	// A queue that stands for patientTime is no get's, so the trunk then competes as TCP does. After patienceCycle it is patient again,
	// at the same time as all others that meet the queue, in case that is their own.
	patientTime, patienceCycle = 5 * time.Second, 25 * time.Second
	// Each moment without the queue takes back forgiveness times as much of that time. TCP's own dips are too short to matter.
	forgiveness = 3
	// Last copies compete as lastFlows TCP flows, which is their weight beside clients, and gain at least lastGrowth of their rate in a second.
	lastFlows, lastGrowth = 4, 1.5
	// A client that finds copies there starts at hastenedStart of the peak, and keeps pressingShare of it during its head start.
	hastenedStart, pressingShare = 0.4, 0.25
	// copyShare is what copies keep of such a window, half of it during a head start, and twice when it is swamped.
	copyShare = 0.25
)

// Demand sums up a trunk's transfers.
type Demand struct {
	Load     float64
	CopyLoad float64 // the part of that for blobs at risk
	Wanted   int     // the datagrams that have yet to come
	Clients  bool    // some are for a get or a put
	Copies   bool    // some are for blobs at risk
	Last     bool    // some of those have one copy left
	Defers   bool    // a get from afar is due sooner, and meets a queue, in which short round trips would starve it
	Squeezed bool    // see Usage.Low
	Swamped  bool    // clients have long wanted more than there is, so that to give way to them gains nothing
	Ahead    bool    // see traffic.Queue.ClientsFirst
}

func (d Demand) patient() bool { return d.Copies && !d.Clients }

// pressing reports whether the trunk puts up with some loss, since those that it meets are probably patient, and about to give way.
func (d Demand) pressing() bool { return d.Copies && d.Clients && d.Ahead }

// SetDemand must be called whenever that has changed.
func (t *Trunk) SetDemand(d Demand) {
	t.load, t.demand = d.Load, d
	if d.patient() && t.unhastened > 0 {
		t.rate = min(t.rate, t.unhastened)
		t.fair = min(t.fair, t.rate)
	}
	if !d.Clients {
		t.unhastened = 0
	}
}

// Hasten opens a trunk that carries copies for a client's new transfer.
func (t *Trunk) Hasten(now peer.Time) {
	onlySpares := t.demand.Wanted > 0 && !t.demand.Clients
	if !t.demand.Copies && !onlySpares {
		return
	}
	if !t.demand.Clients {
		t.unhastened, t.demand.Clients, t.busySince = t.carried, true, now
	}
	share := hastenedStart * float64(t.span+t.queue) / float64(t.span)
	t.rate = max(t.rate, min(share, 1)*t.peak)
	t.fair, t.cubic, t.cutAt = t.rate, cubic{0, now}, now
	t.beginRound(now)
}

// Patient reports whether copies should still leave a queue to others.
func (t *Trunk) Patient() bool { return !t.demand.Swamped && t.stood < patientTime }

// insists reports whether last copies are taking their share from whatever keeps the queue full.
func (t *Trunk) insists() bool { return t.demand.Last && t.stood >= patientTime }

// AdmitsCopy keeps copies out of a window that was opened for clients, for they would take it from other nodes' clients.
func (t *Trunk) AdmitsCopy() bool {
	d := t.demand
	switch {
	case !d.Clients || !t.Congested():
		return true
	case d.Swamped:
		return !d.Squeezed || d.CopyLoad <= 2*copyShare*d.Load
	case d.Ahead:
		return d.CopyLoad <= copyShare/2*d.Load
	}
	return !d.Squeezed || d.CopyLoad <= copyShare*d.Load
}

// TakeForCopy follows Take.
func (t *Trunk) TakeForCopy(n int, base time.Duration) { t.demand.CopyLoad += Load(float64(n), base) }

// giveWay ends a round, in which a queue stood or did not.
func (t *Trunk) giveWay(now peer.Time, queued bool) {
	if took := now - t.round.began; t.blind || t.queue+t.trough > 2*allowedQueue {
		t.stood = (t.stood + took) % patienceCycle
	} else {
		t.stood = max(t.stood-forgiveness*took, 0)
	}
	if queued && t.demand.patient() && t.Patient() {
		t.fair = min(t.fair, t.carried+patientQueue/t.span.Seconds())
	}
}

func (t *Trunk) pressingRate() float64 {
	if t.demand.pressing() {
		return pressingShare * t.peak
	}
	return 0
}
