package congestion

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// After a split, all of a campus's labs copy blobs through its uplink for hours, and at any moment a few have a student waiting.
// Repair then takes what is idle, by its aim. This file is about what it keeps when the queue does not go away.
const (
	// A queue stands if it is over standingQueue, which repair does not build. Each moment without it takes back forgiveness times as much of that time.
	standingQueue, forgiveness = 22 * time.Millisecond, 12
	// Gets have it all for headStart. Then stranded copies keep strandedShare of what they carried alone, and blobs at risk ever more.
	headStart, strandedShare = 3 * time.Second, 0.1
	// After patientTime those have their whole share, and compete as TCP does. Without a rate of their own to go by they wait only for briefPatience.
	patientTime, briefPatience = 20 * time.Second, 5 * time.Second
	// After patienceCycle they are patient again, at the same time as all others that meet the queue, in case that is their own.
	patienceCycle = 40 * time.Second
	// Last copies compete as lastFlows TCP flows, which is their weight beside clients, and gain at least lastGrowth of their rate in a second.
	lastFlows, lastGrowth = 4, 0.75
	// It is a busy hour for busyMemory after a queue that is not the window's own has stood for busyAfter, or has held up a get of slowGet.
	busyAfter, slowGet, busyMemory = 150 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second
	// leastAtRisk is 2 Mbit/s. A source learns that it must make room for a blob at risk only from the losses that it reports.
	leastAtRisk = 200
)

// Demand sums up a window's transfers.
type Demand struct {
	Load            float64
	Flying, Repairs int // datagrams, and those of them that are for repair
	Wanted          int // the datagrams that have yet to come
	Classes         traffic.Set
	Defers          bool          // a get from afar is due sooner and meets a queue, in which short round trips would starve it
	Oldest          time.Duration // the age of the oldest get, or zero if there is none

	forGets int           // the part of Wanted that those need
	latest  time.Duration // the greatest age at which one of them will end
}

func (d Demand) clients() bool { return d.Classes[traffic.Client] }
func (d Demand) atRisk() bool  { return d.Classes[traffic.ThirdCopy] || d.Classes[traffic.LastCopy] }

// patience is for how long repair has given way.
type patience struct {
	stood      time.Duration // in this patienceCycle
	idleRate   float64       // what repair carries while nobody else waits. Those of all nodes behind an uplink add up to its rate
	repairSize float64       // the window's, before clients came
}

// Crowded reports whether clients wait behind a queue, so that repair may have only its share, and not what they leave.
func (w *Window) Crowded(now peer.Time) bool {
	return w.demand.clients() && w.Queue(now) > allowedQueue/2
}

// Squeezed reports whether repair has a quarter of a window that other nodes press on. More would be taken from their clients.
func (w *Window) Squeezed() bool {
	return w.usual < cubicBeta*w.best && 4*w.demand.Repairs > w.demand.Flying
}

// Spared is the rate of copies that can wait, or zero if they may have all that is idle. The gaps of a busy hour are too short for that:
// a get would find each one taken, and spend its first round trips on winning it back. They then have strandedShare of the link, among so many labs.
func (w *Window) Spared(now peer.Time, labs int) float64 {
	if now >= w.busyUntil {
		return 0
	}
	return strandedShare * max(w.idleRate, w.capacity.peak/float64(labs))
}

func (w *Window) noteBusyHour() {
	if w.queue > standingQueue && (w.stood > busyAfter && w.carried < w.capacity.peak/2 || w.demand.Oldest > slowGet) {
		w.busyUntil = w.heardAt + busyMemory
	}
}

// wait ends a sample.
func (w *Window) wait(took time.Duration, filled bool) {
	w.noteBusyHour()
	if w.queue > standingQueue || w.blind {
		w.stood = (w.stood + took) % patienceCycle
	} else {
		w.stood = max(w.stood-forgiveness*took, 0)
	}
	if !w.demand.clients() && w.stood == 0 && w.heardAt >= w.busyUntil && filled {
		w.idleRate += (w.carried - w.idleRate) * min(took.Seconds(), 1)
	}
	if w.demand.atRisk() && w.rtt < bloatedQueue {
		w.capacity.peak = max(w.capacity.peak, leastAtRisk)
	}
	if flows := w.flows(); flows == 0 {
		w.fair = newCubic(w.heardAt, w.kept()*w.idleRate*w.rtt.Seconds())
	} else if flows == lastFlows && filled {
		w.fair.size *= 1 + lastGrowth*took.Seconds()
	}
}

// kept is the part of idleRate that repair keeps while others wait.
func (w *Window) kept() float64 {
	for _, class := range []traffic.Class{traffic.LastCopy, traffic.ThirdCopy, traffic.Stranded} {
		if w.demand.Classes[class] && w.stood >= headStart {
			return max(class.Share()*min(float64(w.stood)/float64(patientTime), 1), strandedShare)
		}
	}
	return 0
}

// flows is how many TCP flows the window stands for.
func (w *Window) flows() float64 {
	insists := w.stood >= patientTime || w.stood >= briefPatience && w.idleRate == 0
	switch {
	case w.demand.Defers:
		return 0
	case insists && w.demand.Classes[traffic.LastCopy]:
		return lastFlows
	case insists && w.demand.atRisk(), w.demand.clients():
		return 1
	}
	return 0
}
