package rpc

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
)

// lag is how long messages wait for a processor: in this machine, and in the keepers that it calls, by their own word.
// Unlike a round trip, it does not grow with distance or with a full link.
type lag struct {
	here, keepers samples
	lastKeepers   [3]ring.ID       // whose samples were taken
	peakGoneAt    peer.Time        // when the longest two waits in a row here will have faded
	theirsGoneAt  peer.Time        // and the longest that two keepers in a row have told of
	longest       [2]time.Duration // of the waits here in the span that began at spanAt, and in the one before
	spanAt        peer.Time
	staleAt       peer.Time // when the message in hand was read, if it is stale
}

// samples is the last few waits. Their median is not moved by one pause, or by one slow or lying peer.
// Each fades as it ages, since a node that turns all its clients away would otherwise never hear that the lag has gone.
type samples struct {
	goneAt [7]peer.Time // when each will have faded to nothing, the latest first
	middle peer.Time    // their median
	at     peer.Time
}

const (
	// sampleGap keeps this machine's samples apart, so that the backlog of one pause gives only one.
	sampleGap = 100 * time.Millisecond
	// A sample fades by 1 ms in fade ms. A keeper's is capped at what a frame can tell, and so is forgotten within 16 s.
	// The node's own are not: the further it is behind, the fewer it gets, and the older they are.
	fade, maxLag = 32, 500 * time.Millisecond
	// freshFor is how long a keeper's word may have a get refused. So a node may always make a calm's few, and hear the news.
	freshFor = time.Second
	// congestedLag is below the lag that begins an overload, so background work yields before clients are turned away.
	congestedLag = 100 * time.Millisecond
	// lagStep has background work all but stopped at the lag from which an overloaded node refuses gets.
	lagStep = 10 * time.Millisecond
	// thirdCopyStep has third copies down to their share before any get is refused.
	thirdCopyStep = 50 * time.Millisecond
	// Beyond swampedStep no client is served, and more copies at once would only have live machines taken for dead.
	// leastAtRisk still go together, since a machine that keeps being frozen has few turns.
	swampedStep, leastAtRisk = staleRequest, 4
	// staleRequest is how long a new request may have waited. By then its caller has asked again, or asked another.
	staleRequest = 500 * time.Millisecond
)

// standingLag is the delay that a message meets here, or at most of the keepers that have lately answered.
// It is next to nothing unless the processors are too few.
func (p *Peers) standingLag(now peer.Time) time.Duration {
	return max(p.lag.here.median(now), p.lag.keepers.median(now))
}

// onsetLag is standingLag, but the last two keepers raise it at once. It is for holding back repeats and hedges, which would
// multiply a sudden lag before any median had moved. A wrong guess costs a second, and no call.
func (p *Peers) onsetLag(now peer.Time) time.Duration {
	if now-p.lag.keepers.at > freshFor {
		return p.standingLag(now)
	}
	return max(p.standingLag(now), p.lag.keepers.lately(now))
}

// Slack is how much later than usual an answer may come, for its waits at both ends, and a handshake's at one.
func (p *Peers) Slack(now peer.Time) time.Duration { return 3 * min(p.onsetLag(now), staleRequest) }

// Lagging reports whether the node is congested for want of processors, and not only of links.
func (p *Peers) Lagging(now peer.Time) bool { return p.standingLag(now) > congestedLag }

// Lag is standingLag, but two long waits in a row raise it at once. A node that is far behind takes few samples,
// and would let calls in for many seconds before their median moved.
func (p *Peers) Lag(now peer.Time) time.Duration { return max(p.standingLag(now), p.lag.surge(now)) }

// PeakLag is Lag, but rises at once with two short waits in a row too, and falls only as they fade.
// It is for work whose price comes a second after it has begun, when each lull would have let in a burst.
func (p *Peers) PeakLag(now peer.Time) time.Duration {
	return max(p.Lag(now), (max(p.lag.peakGoneAt, p.lag.theirsGoneAt)-now)/fade)
}

// LagNow is what a get would meet, by the latest waits alone. A median is seconds old, for a laptop hears from few keepers,
// and from none while it turns its gets away. It would go on doing that long after they had caught up.
func (p *Peers) LagNow(now peer.Time) time.Duration {
	lag, keepers := p.lag.here.lately(now), &p.lag.keepers
	if now-keepers.at > freshFor {
		return lag
	}
	return max(lag, min(keepers.median(now), keepers.lately(now)))
}

// Leeway is how much of a window of work a class may have under way, given the lag. It is never nothing.
//
// Clients have no window: package admission turns them away, which holds the lag under half a second. Background work has all but
// stopped before that begins. Third copies give way to an eighth and no further, and last copies not at all.
func (p *Peers) Leeway(now peer.Time, class traffic.Class, window int) int {
	if class == traffic.Stranded && !p.Processor.HasClients(now) { // then the lag holds up nobody
		class = traffic.ThirdCopy
	}
	lag := p.Lag(now)
	halvings := lag / swampedStep
	switch class {
	case traffic.ThirdCopy:
		halvings += min(lag/thirdCopyStep, 3)
	case traffic.Background, traffic.Stranded: // It shrinks at once and grows as the lag fades, or each lull would let in a burst.
		halvings = max(0, p.lag.peakGoneAt-now) / fade / lagStep
		if p.Congested(now) {
			halvings = max(halvings, 4)
		}
	}
	if class.AtRisk() {
		return max(leastAtRisk, window>>halvings)
	}
	return max(1, window>>halvings)
}

// Share is Leeway for the node that starts the work. The lag does not tell whose doing it is, and a long repair could by itself
// have all clients turned away. So once blobs at risk have had as much as clients, they take only the time that is left over.
func (p *Peers) Share(now peer.Time, class traffic.Class, window int) int {
	leeway := p.Leeway(now, class, window)
	if !class.AtRisk() || p.Processor.OwesCopy(now) {
		return leeway
	}
	leftOver := p.Leeway(now, traffic.Background, window>>(p.standingLag(now)/lagStep))
	return min(leeway, max(leftOver, leastAtRisk))
}

// NoteLag takes how long the message that is about to be delivered has waited in this machine.
func (p *Peers) NoteLag(now peer.Time, waited time.Duration) {
	p.Processor.Waited(waited)
	l := &p.lag
	if l.staleAt = 0; waited > staleRequest {
		l.staleAt = now
	}
	l.pass(now)
	l.longest[0] = max(l.longest[0], waited)
	if now-l.here.at >= sampleGap {
		l.here.add(now, waited)
		l.peakGoneAt = max(l.peakGoneAt, min(l.here.goneAt[0], l.here.goneAt[1], now+fade*congestedLag))
	}
}

// Backlog is the longest that a message has waited in this machine within the last sampleGap or two.
// Unlike the lag it rises with one message, so it is only for decisions that a pause may spoil.
func (p *Peers) Backlog(now peer.Time) time.Duration {
	p.lag.pass(now)
	return max(p.lag.longest[0], p.lag.longest[1])
}

func (l *lag) pass(now peer.Time) {
	switch age := now - l.spanAt; {
	case age >= 2*sampleGap:
		l.longest, l.spanAt = [2]time.Duration{}, now
	case age >= sampleGap:
		l.longest, l.spanAt = [2]time.Duration{0, l.longest[0]}, l.spanAt+sampleGap
	}
}

// told is the lag that the node tells its callers. Two long waits in a row raise it at once, so that they hear of a flood
// before their requests go stale and get no answer. One pause still does not.
// Zero tells nothing.
func (p *Peers) told(now peer.Time) time.Duration {
	if p.Keeps != nil && !p.Keeps() {
		return 0
	}
	return min(max(lagUnit, cmp.Or(p.lag.surge(now), p.lag.here.median(now))), maxLag)
}

// surge is the shorter of the last two waits here if both were long, and else zero.
func (l *lag) surge(now peer.Time) time.Duration {
	if lately := l.here.lately(now); lately > staleRequest/2 {
		return lately
	}
	return 0
}

func (l *lag) isStale(now peer.Time) bool { return l.staleAt != 0 && l.staleAt == now }

// noteKeeper lets no keeper raise more than two of the samples.
func (l *lag) noteKeeper(now peer.Time, id ring.ID, told time.Duration) {
	if told == lagUnit || told > 0 && !slices.Contains(l.lastKeepers[:], id) {
		copy(l.lastKeepers[1:], l.lastKeepers[:])
		l.lastKeepers[0] = id
		l.keepers.add(now, min(told, maxLag))
		l.theirsGoneAt = max(l.theirsGoneAt, min(l.keepers.goneAt[0], l.keepers.goneAt[1], now+fade*congestedLag))
	}
}

// Swamped reports whether so many keepers are behind, or this machine is, that gets are being turned away.
func (p *Peers) Swamped(now peer.Time) bool { return p.Lag(now) > staleRequest/2 }

// KeepersBehind is Swamped, by the word of the keepers that have lately answered, and whatever this machine's own lag.
func (p *Peers) KeepersBehind(now peer.Time) bool { return p.lag.keepers.median(now) > staleRequest/2 }

func (s *samples) add(now peer.Time, wait time.Duration) {
	copy(s.goneAt[1:], s.goneAt[:])
	s.goneAt[0] = now + fade*wait
	sorted := s.goneAt
	slices.Sort(sorted[:])
	s.middle, s.at = sorted[len(sorted)/2], now
}

func (s *samples) median(now peer.Time) time.Duration { return max(0, s.middle-now) / fade }

// lately is the shorter of the last two.
func (s *samples) lately(now peer.Time) time.Duration {
	return max(0, min(s.goneAt[0], s.goneAt[1])-now) / fade
}
