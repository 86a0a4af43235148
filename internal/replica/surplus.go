package replica

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// surplus is the care of copies at rest. One that this node no longer has to hold stays until its space
// is needed, for it makes the next repair free (Chun et al., Carbonite).
//
// To delete a copy, a node first marks it as leaving, and then needs four others to hash theirs and say
// that it is not. Of any that delete at once, the last to mark was answered by four that had not marked,
// so no race, cut or stale view can take a blob below four copies.
type surplus struct {
	leaving map[blob.Key]bool
	futile  peer.Allowance
	asking  int
	next    blob.Key
	lookAt  peer.Time
	pressed bool // a repair found no room
	freed   bool // in this pass over the copies

	scrubNext blob.Key
	scrubAt   peer.Time
}

const (
	maxLeaving = 4
	vouchers   = placement.Copies + 2 // asked, of the front of the line
	vouchLimit = 10 * time.Second
	// These pace the asking for vouches that are not given.
	vouchRate, vouchBurst = 200, 30_000 // bytes a second, and bytes
	// surplusRest follows a pass in which nothing could be deleted.
	surplusRest = 15 * time.Second

	// The scrub hashes every copy once in scrubCycle, within these limits on its pace.
	scrubCycle                  = 14 * 24 * time.Hour
	shortestScrub, longestScrub = time.Second, 30 * time.Second
)

func (n *Node) shedSurplus(now peer.Time) {
	s := &n.surplus
	if now < s.lookAt || s.asking >= maxLeaving || n.held.Len() == 0 {
		return
	}
	if used, limit := n.Bodies.Space(); !n.duty.draining && !s.pressed && float64(used) <= placement.CrowdedAbove*float64(limit) {
		s.lookAt = now + time.Second
		return
	}
	if !n.duty.draining && !s.futile.Allows(now) {
		return
	}
	keys := n.held.Page(s.next, ring.Whole.Last, maxKeys)
	for _, key := range keys {
		s.next = names.After(key)
		if !n.shouldHold(key) && !s.leaving[key] {
			n.tryToDelete(now, key)
			n.alarms.Set(now, n.shedSurplus)
			return
		}
	}
	if len(keys) < maxKeys {
		if !s.freed {
			s.lookAt = now + surplusRest
		}
		s.next, s.freed, s.pressed = blob.Key{}, false, false
	}
}

func (n *Node) tryToDelete(now peer.Time, key blob.Key) {
	s := &n.surplus
	s.asking++
	s.leaving[key] = true
	stale := now + 2*vouchLimit // only a sleep takes so long, and those who vouched may be gone by then
	n.locate(now, placement.SliceOf(key), func(now peer.Time, found located) {
		line := placement.LineOf(found.window).For(key)
		needed := placement.Copies
		if n.duty.draining { // it is going anyway, even from a network with only three others
			needed = min(needed, max(len(line), placement.AckCopies))
		}
		n.gatherVouches(now, key, line[:min(len(line), vouchers)], func(now peer.Time, vouches int) {
			s.asking--
			if s.leaving[key] && now < stale && vouches >= needed && !n.shouldHold(key) && n.held.Remove(key) {
				n.Bodies.Delete(key)
				n.stats.DeletedCopies++
				s.freed, s.pressed = true, false
			} else {
				s.futile.Spend(now, vouchers*envelopes) // asking in vain must not go on at full speed
			}
			delete(s.leaving, key)
			n.alarms.Set(now, n.shedSurplus)
		})
	})
}

func (n *Node) gatherVouches(now peer.Time, key blob.Key, from []peer.Info, done func(now peer.Time, vouches int)) {
	if len(from) == 0 {
		done(now, 0)
	}
	vouched, waiting := map[ring.ID]bool{}, len(from)
	for _, keeper := range from {
		request(n, now, keeper.Contact, kindVouch, question{key: key}, vouchLimit, func(now peer.Time, r receipt, reply call.Reply) {
			if r == granted && !n.isSelf(reply.From.ID) {
				vouched[reply.From.ID] = true
			}
			if waiting--; waiting == 0 {
				done(now, len(vouched))
			}
		})
	}
}

func (n *Node) serveVouch(now peer.Time, _ peer.Identity, q question, reply replier) {
	if !n.held.Has(q.key) {
		reply(now, refusedNoBody)
		return
	}
	n.checkForPeer(now, q.key, func(now peer.Time, sound bool) {
		if sound && !n.surplus.leaving[q.key] && !n.duty.draining {
			reply(now, granted)
		} else {
			reply(now, refusedNoBody)
		}
	})
}

// scrub finds the copies that have rotted unread. Repair then refills them.
func (n *Node) scrub(now peer.Time) {
	s := &n.surplus
	if now < s.scrubAt {
		return
	}
	s.scrubAt = now + min(max(scrubCycle/time.Duration(n.held.Len()+1), shortestScrub), longestScrub)
	if s.scrubNext == (blob.Key{}) { // begin anywhere, or a laptop would only ever check its first keys
		s.scrubNext = names.FirstAt(ring.ID(n.Rand.Uint64()))
	}
	for _, from := range []blob.Key{s.scrubNext, {}} {
		if keys := n.held.Page(from, ring.Whole.Last, 1); len(keys) > 0 {
			s.scrubNext = names.After(keys[0])
			n.check(keys[0], func(peer.Time, bool) {})
			return
		}
	}
}
