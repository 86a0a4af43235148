package rpc

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
)

// Peers is all that a node's calls have taught it about others: who is silent, how far away each campus is, whether
// there is an overload, and how much extra work it can afford. A node has one. The zero Peers is ready.
type Peers struct {
	// Processor is told of this node's work, and decides its Share.
	Processor traffic.Processor
	// Sessions, if set, is link.Link.Met.
	Sessions func(now peer.Time, with peer.Contact) bool

	// Keeps, if set, reports whether this node is a keeper. No other tells its lag, or idle laptops would hide the keepers'.
	Keeps func() bool

	trouble  map[ring.ID]trouble
	campuses []roundTrip
	gauge    gauge
	lag      lag
	outage   outage
	// Extra work for other nodes has a budget of its own, or a member could use up the one that this node's clients need.
	own, forOthers extra
	hastened       float64 // early repeats that answers have yet to pay for
}

// trouble is why a peer should be left alone for now. Most peers have none.
type trouble struct {
	silentUntil peer.Time
	misses      uint8
}

const (
	// A silent peer is passed over for firstSilence, and twice as long after each further miss.
	firstSilence, longestSilence = 2 * time.Second, time.Minute
	// maxTroubled is far more peers than a node calls in a minute.
	maxTroubled = 1024
)

// Silent reports whether a peer has not answered its last call, and it is too soon to expect better.
// That is a reason to ask others first. It is no proof that the peer is gone.
func (p *Peers) Silent(now peer.Time, id ring.ID) bool { return now < p.trouble[id].silentUntil }

// Met reports whether a call to a peer would need no handshake, which takes a round trip.
func (p *Peers) Met(now peer.Time, with peer.Contact) bool {
	return p.Sessions != nil && p.Sessions(now, with)
}

// Misses counts the calls in a row that a peer has left unanswered. Any word from it, even a request, ends the row.
func (p *Peers) Misses(id ring.ID) int { return int(p.trouble[id].misses) }

// SilentLast reorders a ranked list, and returns it.
func (p *Peers) SilentLast(now peer.Time, ranked []peer.Info) []peer.Info {
	silence := func(k peer.Info) peer.Time { return max(now, p.trouble[k.ID].silentUntil) }
	slices.SortStableFunc(ranked, func(a, b peer.Info) int { return cmp.Compare(silence(a), silence(b)) })
	return ranked
}

func (p *Peers) noteSilence(now peer.Time, id ring.ID) {
	if t := p.trouble[id]; now >= t.silentUntil { // calls that miss together count once
		t.silentUntil, t.misses = now+min(firstSilence<<t.misses, longestSilence), min(t.misses+1, 8)
		p.note(now, id, t)
	}
}

func (p *Peers) noteHeard(id ring.ID) { delete(p.trouble, id) }

func (p *Peers) note(now peer.Time, id ring.ID, t trouble) {
	if p.trouble == nil {
		p.trouble = map[ring.ID]trouble{}
	}
	if len(p.trouble) >= maxTroubled {
		maps.DeleteFunc(p.trouble, func(_ ring.ID, t trouble) bool { return now >= t.silentUntil })
	}
	if len(p.trouble) < maxTroubled {
		p.trouble[id] = t
	}
}

// The budget for extra work is counted in calls, as in gRPC's retry throttling. Extra work is whatever a client's
// request does because a peer was silent: repeats, hedges, searches and quorum reads. Answered calls pay for it,
// so it stays a small share of the useful work however much fails.
const (
	extraBurst = 60
	// earnedByAnswer lets a fifth of all calls be repeated, which is a loss of 5% each way with a handshake.
	earnedByAnswer = 0.2
	// earnedBySecond lets a node at which nothing succeeds go on trying.
	earnedBySecond = 0.25
	// extraReserve is kept for single calls, which are likelier to rescue a request than dear work is.
	extraReserve = 24
	// darkBurst is all that may be spent while the node is Dark: enough for a blob's other holders.
	darkBurst = 3
)

// LookupCalls is about what a lookup costs the network.
const LookupCalls = 6

// Afford takes the cost of some extra work from the budget, if there is as much, and reports whether it did.
func (p *Peers) Afford(now peer.Time, calls int) bool { return p.AffordFor(now, false, calls) }

// AffordFor is Afford for a request that may be another node's.
func (p *Peers) AffordFor(now peer.Time, other bool, calls int) bool {
	if other {
		return p.forOthers.afford(now, calls, extraBurst)
	}
	if p.Dark(now) {
		return p.own.afford(now, calls, darkBurst)
	}
	return p.own.afford(now, calls, extraBurst)
}

type extra struct {
	spent   float64
	spentAt peer.Time
}

func (e *extra) afford(now peer.Time, calls, limit int) bool {
	e.spent, e.spentAt = max(0, e.spent-earnedBySecond*(now-e.spentAt).Seconds()), now
	if calls > 1 {
		limit -= extraReserve
	}
	if e.spent+float64(calls) > float64(limit) {
		return false
	}
	e.spent += float64(calls)
	return true
}

// Refund gives back what Afford took, for work that proved to be useful.
func (p *Peers) Refund(calls int) { p.own.spent = max(0, p.own.spent-float64(calls)) }

func (p *Peers) earn() {
	p.hastened = max(0, p.hastened-hasteByAnswer)
	p.own.spent, p.forOthers.spent = max(0, p.own.spent-earnedByAnswer), max(0, p.forOthers.spent-earnedByAnswer)
}

// roundTrip is estimated as TCP does it. Keeping it by campus gives a good time-out for a peer never met.
type roundTrip struct {
	campus       peer.Campus
	mean, spread float32 // in seconds
	raisedBy     ring.ID // the last reader whose sample was above the mean
	raisedAt     peer.Time
	least        lowWater
}

const (
	// maxCampuses bounds the table of round trips. The consortium has 40.
	maxCampuses = 128
	// maxRoundTrip caps a sample, so that a stall or a lie cannot make the node wait for long.
	maxRoundTrip = time.Second
	// unknownTimeout serves for a campus never heard from: a slow path across the country, and half again.
	unknownTimeout = 100 * time.Millisecond
	// timeoutSlack covers scheduling at both ends.
	timeoutSlack = 10 * time.Millisecond
	// raiseGap is how often one reader may raise an estimate by itself. It can draw any number of calls, and answer them late.
	raiseGap = 10 * time.Second
)

// Timeout is how long to wait before thinking a message to that campus lost.
func (p *Peers) Timeout(campus peer.Campus) time.Duration {
	i, known := p.find(campus)
	if !known {
		return unknownTimeout
	}
	c := p.campuses[i]
	return min(time.Duration((c.mean+max(c.mean/4, 4*c.spread))*float32(time.Second)), maxRoundTrip) + timeoutSlack
}

// OneWay is how long a message to that campus usually takes, or zero if that is not known.
func (p *Peers) OneWay(campus peer.Campus) time.Duration {
	if i, known := p.find(campus); known {
		return time.Duration(p.campuses[i].mean / 2 * float32(time.Second))
	}
	return 0
}

// LeastRoundTrip is the distance to a campus with no queue on the way, or zero until that is known.
func (p *Peers) LeastRoundTrip(campus peer.Campus) time.Duration {
	if i, known := p.find(campus); known && p.campuses[i].least.samples >= leastSamples {
		l := p.campuses[i].least
		return time.Duration(min(l.present, l.former) * float32(time.Second))
	}
	return 0
}

// A lowWater is the least of the samples in two spans of time, in seconds. A queue may stand for minutes, so the spans are longer.
type lowWater struct {
	present, former float32
	since           peer.Time
	samples         uint8
}

const lowWaterSpan, leastSamples = 5 * time.Minute, 3

func (l *lowWater) note(now peer.Time, seconds float32) {
	if l.samples == 0 {
		*l = lowWater{present: seconds, former: seconds, since: now}
	} else if now-l.since > lowWaterSpan {
		l.present, l.former, l.since = seconds, l.present, now
	}
	l.present, l.samples = min(l.present, seconds), min(l.samples+1, leastSamples)
}

func (p *Peers) find(campus peer.Campus) (int, bool) {
	return slices.BinarySearchFunc(p.campuses, campus, func(c roundTrip, campus peer.Campus) int { return cmp.Compare(c.campus, campus) })
}

// NoteRoundTrip takes the time of one exchange that the peer answered at once. Gossip brings these too.
// A member that may only read cannot make the node think that there is an overload.
func (p *Peers) NoteRoundTrip(now peer.Time, from peer.Identity, took time.Duration) {
	if from.MayStore {
		p.gauge.note(now, took)
	}
	campus, seconds := from.Campus, float32(min(took, maxRoundTrip).Seconds())
	if i, known := p.find(campus); known {
		c := &p.campuses[i]
		c.least.note(now, seconds)
		if !from.MayStore && seconds > c.mean {
			if from.ID == c.raisedBy && now-c.raisedAt < raiseGap {
				return
			}
			c.raisedBy, c.raisedAt = from.ID, now
		}
		// One stalled peer says little about its campus, so a sample counts as twice the mean at most.
		seconds = min(seconds, 2*c.mean+float32(timeoutSlack.Seconds()))
		c.spread += (max(seconds-c.mean, c.mean-seconds) - c.spread) / 4
		c.mean += (seconds - c.mean) / 8
	} else if len(p.campuses) < maxCampuses {
		p.campuses = slices.Insert(p.campuses, i, roundTrip{campus: campus, mean: seconds})
	}
}

// Congested reports whether there is an overload: many recent replies were unusually slow, or this machine or the keepers lag.
// Crashes and cuts silence some peers and leave the rest as quick as ever. Slow replies tell of queues, which asking
// again or asking others only lengthens.
func (p *Peers) Congested(now peer.Time) bool {
	return p.gauge.slowShare(now) > congestedAbove || p.onsetLag(now) > congestedLag
}

// gauge is the share of recent replies that were slow, for this node: being far from everybody is not congestion.
type gauge struct {
	slow    float64
	usual   time.Duration // over minutes
	samples int
	at      peer.Time
}

const (
	// sampleWeight makes the share follow the last twenty replies or so, and halfLife lets it forget when there are none.
	sampleWeight, halfLife = 1.0 / 16, 10 * time.Second
	// congestedAbove is more than a tenth of all packets lost explains, or a few slow peers.
	congestedAbove = 0.4
	// quick is a reply that is never slow: a round trip between campuses, with full queues at both ends.
	quick = 200 * time.Millisecond
	// usualMemory is longer than a burst of load, and no overload, however long, makes over slowestUsual usual.
	usualMemory, slowestUsual = 2 * time.Minute, 500 * time.Millisecond
)

func (g *gauge) slowShare(now peer.Time) float64 {
	return g.slow * math.Exp2(-float64(now-g.at)/float64(halfLife))
}

func (g *gauge) note(now peer.Time, took time.Duration) {
	weight := min(float64(now-g.at)/float64(usualMemory), sampleWeight)
	if g.samples < 1/sampleWeight {
		g.samples++
		weight = 1 / float64(g.samples)
	}
	g.usual += time.Duration(weight * float64(min(took, slowestUsual)-g.usual))
	g.slow, g.at = g.slowShare(now)*(1-sampleWeight), now
	if took > max(quick, 2*g.usual) {
		g.slow += sampleWeight
	}
}
