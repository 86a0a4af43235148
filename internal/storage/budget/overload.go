package budget

import (
	"math"
	"time"

	"driftwood/internal/peer"
)

const (
	// shareWeight makes a share follow the last twenty calls or so, and shareHalfLife lets it forget
	// when there are none.
	shareWeight   = 1.0 / 16
	shareHalfLife = 20 * time.Second
	// timingOutAbove is more than the loss of half of all nodes explains.
	timingOutAbove = 0.65
	// congestedAbove is more than a tenth of all packets lost explains, or a few slow peers.
	congestedAbove = 0.4
	// quick is a reply that is never slow: a round trip between campuses, with full queues at both ends.
	quick = 200 * time.Millisecond
)

// share is the part of recent calls of which something was true.
type share struct {
	value float64
	at    peer.Time
}

func (s *share) level(now peer.Time) float64 {
	return s.value * math.Exp2(-float64(now-s.at)/float64(shareHalfLife))
}

func (s *share) note(now peer.Time, yes bool) {
	s.value, s.at = s.level(now)*(1-shareWeight), now
	if yes {
		s.value += shareWeight
	}
}

// usual is how long replies take at this node over minutes, so that being far from everybody is not congestion.
type usual struct {
	mean    time.Duration
	samples int
	at      peer.Time
}

// note reports whether a reply was slow.
func (u *usual) note(now peer.Time, took time.Duration) (slow bool) {
	const (
		memory  = 2 * time.Minute
		ceiling = 500 * time.Millisecond // no overload, however long, becomes usual
		factor  = 2
	)
	weight := min(float64(now-u.at)/float64(memory), shareWeight)
	if u.samples < 1/shareWeight {
		u.samples++
		weight = 1 / float64(u.samples)
	}
	u.mean += time.Duration(weight * float64(min(took, ceiling)-u.mean))
	u.at = now
	return took > max(quick, factor*u.mean)
}

// Overload watches a node's recent calls. Crashes and cuts silence some peers and leave the rest as quick as
// ever, while an overload slows them all.
type Overload struct {
	late  share // of all calls
	slow  share // of the replies
	usual usual
}

// NoteCall counts a call as answered in time, or not.
func (o *Overload) NoteCall(now peer.Time, late bool) { o.late.note(now, late) }

// NoteReply counts the time that a reply took.
func (o *Overload) NoteReply(now peer.Time, took time.Duration) {
	o.slow.note(now, o.usual.note(now, took))
}

// TimingOut reports whether most recent calls were late or got no answer. Then it is hardly the peers that have
// failed: this node is cut off from them, or there is an overload. Work that can wait should.
func (o *Overload) TimingOut(now peer.Time) bool { return o.late.level(now) > timingOutAbove }

// Congested reports whether many of the replies that did come were unusually slow. That tells of queues,
// which asking again or asking others only lengthens.
func (o *Overload) Congested(now peer.Time) bool { return o.slow.level(now) > congestedAbove }

// Troubled is TimingOut or Congested: either way, a reply that is overdue says little about its sender.
func (o *Overload) Troubled(now peer.Time) bool { return o.TimingOut(now) || o.Congested(now) }

// Patience stretches a wait while the node is troubled.
func (o *Overload) Patience(now peer.Time, wait time.Duration) time.Duration {
	if o.Troubled(now) {
		return 3 * wait
	}
	return wait
}
