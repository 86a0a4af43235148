package blobs

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
)

// uplink lets as many puts send at once as this node's link can feed. More would each get so little that
// their keepers gave them up, and all would fail together. The rest wait in line for as long as bytes move.
type uplink struct {
	waiting, sending []*put
	carried          int64 // bytes a second, as of the last put that was sent; zero before the first
	movedAt          peer.Time
}

const (
	// fairShare is the bytes a second that a put should have. A link is taken to have two such until it shows otherwise.
	fairShare, firstGuess = 256 << 10, crawlRate
	// A body of tinySize costs about as much as the calls around it, so it waits for nothing.
	tinySize = 2 << 10
)

// streams is how many keepers fetch the body from this node at once.
func (p *put) streams() int64 {
	if p.size > chainAbove {
		return 1
	}
	return placement.SafeCopies
}

func (p *put) share() int64 { return min(p.size*p.streams(), fairShare) }

// taken leaves out the puts that are slow to find any keeper.
func (u *uplink) taken(now peer.Time) (shares int64) {
	for _, p := range u.sending {
		if now-p.began < slowStep || len(p.stores.Waiting()) > 0 {
			shares += p.share()
		}
	}
	return shares
}

func (u *uplink) guess() int64 {
	if u.carried == 0 {
		return firstGuess
	}
	return u.carried
}

// rate is what the link has carried, or what it is seen to carry now if that is more.
func (u *uplink) rate(now peer.Time) int64 {
	var seen int64
	for _, p := range u.sending {
		seen += p.stores.Rate(now)
	}
	return max(u.guess(), seen)
}

// sharing is rpc.Canvass.Sharing. It has a keeper count as slow at a quarter of its share of the link, or less on a fast one.
func (u *uplink) sharing() int {
	var streams int64
	for _, p := range u.sending {
		streams += p.streams()
	}
	return int(4 * max(streams, 1) * fairShare / u.guess())
}

// crowded reports whether a put whose bytes are flowing had better not ask one more keeper.
// A put that is alone may ask a second, to find out which end is slow.
func (u *uplink) crowded(now peer.Time, p *put) bool {
	flowing := int64(p.stores.Moving(now))
	return flowing >= p.streams() && (flowing > p.streams() || len(u.sending) > 1) && u.taken(now)+fairShare > u.rate(now)
}

// advance starts the puts that there is room for.
func (u *uplink) advance(now peer.Time) {
	if len(u.sending) == 0 && now-u.movedAt > budget.Refresh { // it may be another link by now
		u.carried = 0
	}
	for len(u.waiting) > 0 {
		p := u.waiting[0]
		if taken := u.taken(now); taken > 0 && taken+p.share() > u.rate(now) {
			return
		}
		u.waiting, u.sending = u.waiting[1:], append(u.sending, p)
		p.start(now)
	}
}

// sent frees a put's place, and learns from the time that it took.
func (u *uplink) sent(now peer.Time, p *put) {
	if slices.Contains(u.sending, p) {
		took := max(now-p.began, time.Millisecond)
		alone := p.size * p.streams() * int64(time.Second) / int64(took)
		least := u.carried / 2
		if took < slowStep { // which were mostly round trips
			least = u.guess()
		}
		u.carried, u.movedAt = max(alone*max(u.taken(now), p.share())/p.share(), least, slowestRate), now
		u.leave(now, p)
	}
}

// failed takes a put that ran out of time while it was sent as a sign that the link has become slower.
func (u *uplink) failed(p *put) {
	if slices.Contains(u.sending, p) {
		u.carried = min(u.carried, firstGuess)
	}
}

func (u *uplink) leave(now peer.Time, p *put) {
	same := func(other *put) bool { return other == p }
	u.waiting, u.sending = slices.DeleteFunc(u.waiting, same), slices.DeleteFunc(u.sending, same)
	u.advance(now)
}
