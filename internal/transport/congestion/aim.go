package congestion

import (
	"time"

	"driftwood/internal/traffic"
)

// Nodes that share an uplink cannot agree on turns, but they all meet its queue. So each aims at a queue by how urgent it is,
// and gives way while the queue is longer than that: spare copies first, then other repair, and the get that will be latest last.
const (
	// allowedQueue is a long download's aim. Below it a loss is taken for noise on the line, which is how 1% of it comes to cost 1%.
	allowedQueue = 8 * time.Millisecond
	// repairQueue is above the queue that a source's Gauge keeps, so that its classes and not the readers' aims decide there.
	spareQueue, repairQueue = 6 * time.Millisecond, 10 * time.Millisecond
	// A get grows urgent as the age at which it will end goes from calmAge to urgentAge. That is reckoned at busyShare of the peak.
	calmAge, urgentAge, busyShare = 400 * time.Millisecond, 1300 * time.Millisecond, 2.0 / 3
	// Its aim grows by agedQueue meanwhile. From afar it starts at a queue that keeps the link busy for most of
	// a round trip, which is how long others take to notice that a transfer has ended. It ends within a usual buffer of 50 ms.
	nearQueue, farQueue, agedQueue = 12 * time.Millisecond, 25 * time.Millisecond, 20 * time.Millisecond
	// Under clearShare of its aim, a window grows faster than it would to reach that.
	clearShare = 0.4
	// A get is due from leastDue of the peak to mostDue at urgentAge, whatever the queue, and until lateAge.
	// It is due no more than mostOverUsual times what it has been getting, and nothing at a loss of dueLoss.
	leastDue, mostDue, lateAge = 0.1, 0.9, 3 * time.Second
	mostOverUsual, dueLoss     = 3, 0.1
	// It is also due the share that its campus's usher has given it, for the other labs keep out of that. Nothing is due of it at shareLoss.
	shareLoss = 0.3
	// A wary window is due waryShare of that. With none some homes of a bell are left behind, and with all forty flood their uplink.
	waryShare = 0.5
)

// gain is what each datagram that arrives adds to a window. It brings the queue to its aim in a round trip,
// and doubles the window in one that meets no queue at all.
func gain(base, queue, aim time.Duration) float64 {
	gain := float64(aim-queue) / float64(base+max(queue, aim))
	return min(max(gain, 1-float64(queue)/(clearShare*float64(aim)), -0.5), 1)
}

// AddGet adds one that has so many datagrams to go, after all those that are served before it.
func (w *Window) AddGet(d *Demand, age time.Duration, datagrams int) {
	d.Oldest, d.forGets = max(d.Oldest, age, 1), d.forGets+datagrams
	d.latest = max(d.latest, age+time.Duration(float64(d.forGets)/(busyShare*w.capacity.peak)*float64(time.Second)))
}

// urgency is from zero to one. A node with several gets in line presses on before any of them is old.
func (d Demand) urgency() float64 {
	return min(float64(max(d.latest-calmAge, 0))/float64(urgentAge-calmAge), 1)
}

// aim is the queue that the window builds for a class. Repair that shares it with clients has theirs.
func (w *Window) aim(class traffic.Class) time.Duration {
	switch {
	case w.demand.Defers:
		return allowedQueue
	case w.demand.Oldest > 0:
		aim := farQueue
		if w.near || w.wary() {
			aim = nearQueue
		}
		return min(aim+time.Duration(w.demand.urgency()*float64(agedQueue)), w.ceiling())
	case w.demand.clients() && w.heardAt < w.rivalUntil: // a queue that is harmless alone is a larger share beside TCP
		return allowedQueue / 2
	case w.demand.clients():
		return allowedQueue
	case class == traffic.Background:
		return spareQueue
	}
	return repairQueue
}

// ceiling keeps an aim within a buffer that has overflowed, and leaves TCP half of it beside a long download.
func (w *Window) ceiling() time.Duration {
	if w.long {
		return max(w.depth/2, allowedQueue)
	}
	return max(w.depth*2/3, allowedQueue)
}

// wary reports that a buffer has overflowed whose queue the window may be unable to see.
func (w *Window) wary() bool { return w.blind && w.cutAt > w.wokeAt }

// due is the least size for the oldest get, which would else be left with a sliver if it gave way at the wrong moment.
// A queue that has outlasted any get is TCP's or an overload's, and then nobody is due more than CUBIC gives.
func (w *Window) due() float64 {
	endless := w.stood > headStart && (!w.blind || w.long)
	if w.demand.Oldest == 0 || w.demand.Oldest > lateAge || endless || w.demand.Defers {
		return 0
	}
	due := min((leastDue+(mostDue-leastDue)*w.demand.urgency())*w.capacity.peak, mostOverUsual*w.usual)
	if w.wary() {
		due *= waryShare
	}
	share := min(w.Share.Rate(w.heardAt), w.capacity.peak)
	return max(due*(1-w.loss/dueLoss), share*(1-w.loss/shareLoss), 0)
}
