package blobs

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
)

// uplink lets as many large puts send at once as this node's link can feed. More would each get so little that
// their keepers gave them up, and all would fail together. The rest wait in line for as long as bytes move.
//
// Only bytes that are seen to flow slowly narrow it. Round trips, syncs and keepers that hang say nothing of the link.
type uplink struct {
	waiting, sending []*put
	carried          int64 // bytes a second, as of the last put that was sent; zero before the first
	movedAt          peer.Time
	delivered        meter
}

const (
	// fairShare is the bytes a second that a put should have. A link is taken to have two such until it shows otherwise.
	fairShare, firstGuess = 256 << 10, crawlRate
	// A put that is overtakes times smaller than all that are being sent waits for none of them.
	overtakes = 4
	// ampleBytes in an ampleSpan is more than a gigabit carries, and as much as one command can publish.
	ampleBytes, ampleSpan = 48 << 20, 250 * time.Millisecond
)

// taken leaves out the puts that have had time to show that they use the link, and do not. Beside one that crawls, they may be waiting for it.
func (u *uplink) taken(now peer.Time) (shares int64) {
	crawls := u.crawls(now)
	for _, p := range u.sending {
		if crawls || now-p.began < quickBody {
			shares += fairShare
		}
	}
	return shares
}

// crawls reports whether some body has been on its way for seconds. Keepers tell of their progress only piece by piece,
// so on a link that has shown itself slow it is enough that one has asked for the body.
func (u *uplink) crawls(now peer.Time) bool {
	slow := u.carried > 0 && u.carried < firstGuess
	return slices.ContainsFunc(u.sending, func(p *put) bool {
		return now-p.began >= budget.Call && (p.partway(now) > 0 || slow && p.fetching() > 0)
	})
}

// fetching counts the other keepers that have asked this node for the body, and have yet to answer.
func (p *put) fetching() (count int) {
	for _, keeper := range p.stores.Waiting() {
		if _, lent := p.lentAt[keeper.ID]; lent && keeper.ID != p.Self.ID {
			count++
		}
	}
	return count
}

func (p *put) partway(now peer.Time) int { return p.stores.Partway(now, uint64(p.size)) }

func (u *uplink) guess() int64 {
	if u.carried == 0 {
		return firstGuess
	}
	return u.carried
}

// full judges by what the link has carried, or by what it is seen to carry now if that is more. The first guess holds only until a body crawls.
func (u *uplink) full(now peer.Time) bool {
	var seen int64
	for _, p := range u.sending {
		seen += p.stores.Rate(now)
	}
	if u.carried > 0 || !u.crawls(now) {
		seen = max(seen, u.guess())
	}
	taken := u.taken(now)
	return taken > 0 && taken+fairShare > seen
}

// isAmple reports whether the link need not be spared. To send all three copies from here then saves a step, and the holders' processors.
// If that slows the puts down too far, it is no longer so.
func (u *uplink) isAmple(now peer.Time) bool { return u.delivered.lately(now, ampleSpan) >= ampleBytes }

// sharing is rpc.Canvass.Sharing. It has a keeper count as slow at a quarter of its share of the link, or less on a fast one.
func (u *uplink) sharing() int { return int(4 * int64(max(len(u.sending), 1)) * fairShare / u.guess()) }

// crowded reports whether a put whose bytes are flowing had better not ask one more keeper.
// A put that is alone may ask a second, to find out which end is slow.
func (u *uplink) crowded(now peer.Time, p *put) bool {
	if !slices.Contains(u.sending, p) { // the others can have it from a holder
		return false
	}
	fetching := p.fetching()
	return (p.partway(now) > 0 || u.crawls(now)) && (fetching > 1 || fetching == 1 && len(u.sending) > 1) && u.full(now)
}

// advance starts the puts that there is room for.
func (u *uplink) advance(now peer.Time) {
	if len(u.sending) == 0 && now-u.movedAt > budget.Refresh { // it may be another link by now
		u.carried = 0
	}
	for len(u.waiting) > 0 {
		i := 0
		if u.full(now) {
			i = slices.IndexFunc(u.waiting, func(p *put) bool {
				return !slices.ContainsFunc(u.sending, func(other *put) bool { return other.size < overtakes*p.size })
			})
		}
		if i < 0 {
			return
		}
		p := u.waiting[i]
		u.waiting, u.sending = slices.Delete(u.waiting, i, i+1), append(u.sending, p)
		p.start(now)
	}
}

// sent frees a put's place. One that was slow tells the link's rate, and any other makes room for one more.
func (u *uplink) sent(now peer.Time, p *put) {
	if slices.Contains(u.sending, p) {
		least := u.guess() + fairShare
		if p.slow {
			least = max(u.carried/2, slowestRate)
		}
		alone := p.size * int64(time.Second) / int64(max(now-p.began, time.Millisecond))
		u.carried, u.movedAt = max(alone*int64(len(u.sending)), least), now
		u.delivered.add(now, ampleSpan, p.size*int64(ampleSpan)/int64(max(now-p.began, ampleSpan)))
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
