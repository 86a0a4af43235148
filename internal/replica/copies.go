package replica

import (
	"errors"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/replica/repair"
	"driftwood/internal/ring"
)

// repairHost carries out what package repair decides.
type repairHost struct{ n *Node }

// standInLimit lets the largest blob arrive at a repair's pace.
const standInLimit = time.Minute

func (h repairHost) Census(now peer.Time, keys []blob.Key, window []peer.Info, done func(peer.Time, [][]peer.Contact, int)) {
	n, holders := h.n, make([][]peer.Contact, len(keys))
	asked, waiting := map[peer.Contact]bool{}, 0
	var ask func(now peer.Time, list contacts)
	ask = func(now peer.Time, list contacts) {
		for _, to := range list {
			if asked[to] || n.isSelf(to.ID) || len(asked) == peer.WindowSize+maxContacts {
				continue
			}
			asked[to] = true
			waiting++
			request(n, now, to, kindCensus, keyList(keys), promptly, func(now peer.Time, c census, _ call.Reply) {
				for i := range keys {
					if c.has(i) {
						holders[i] = append(holders[i], to)
					}
				}
				ask(now, c.strays)
				if waiting--; waiting == 0 {
					done(now, holders, len(asked)*(len(blob.Key{})*len(keys)+envelopes))
				}
			})
		}
	}
	ask(now, append(contactsOf(window), n.straysFor(now, maxContacts, keys...)...))
	if waiting == 0 {
		done(now, holders, 0)
	}
}

func (h repairHost) Fetch(now peer.Time, key blob.Key, sources []peer.Contact, done func(peer.Time, repair.Outcome)) {
	h.n.fetchCopy(now, key, ForRepair, sources, func(now peer.Time, err error) {
		switch {
		case err == nil:
			done(now, repair.Stored)
		case errors.Is(err, ErrNoRoom):
			done(now, repair.NoRoom)
		default:
			done(now, repair.NoSource)
		}
	})
}

func (h repairHost) AskToStandIn(now peer.Time, keeper peer.Contact, key blob.Key, sources []peer.Contact, done func(peer.Time, bool)) {
	o := order{key: key, sources: sources, standIn: true}
	request(h.n, now, keeper, kindStore, o, standInLimit, func(now peer.Time, r receipt, _ call.Reply) { done(now, r == granted) })
}

func (h repairHost) AskToVouch(now peer.Time, keeper peer.Contact, key blob.Key, done func(peer.Time, bool)) {
	q := question{key: key}
	request(h.n, now, keeper, kindVouch, q, repair.VouchLimit, func(now peer.Time, r receipt, _ call.Reply) { done(now, r == granted) })
}

func (h repairHost) Locate(now peer.Time, slice placement.Slice, done func(peer.Time, []peer.Info)) {
	h.n.locate(now, slice, func(now peer.Time, found located) { done(now, found.window) })
}

func (h repairHost) Delete(key blob.Key)                    { h.n.Bodies.Delete(key) }
func (h repairHost) Space() (used, limit int64)             { return h.n.Bodies.Space() }
func (h repairHost) Banned(key blob.Key) bool               { return h.n.banned[key] }
func (h repairHost) Soon(now peer.Time, do func(peer.Time)) { h.n.alarms.Set(now, do) }

func (n *Node) serveCensus(now peer.Time, _ peer.Identity, keys keyList, reply replier) {
	c := census{held: make([]byte, (len(keys)+7)/8), strays: n.straysFor(now, maxContacts, keys...)}
	for i, key := range keys {
		if n.held.Has(key) {
			c.held[i/8] |= 1 << (i % 8)
		}
	}
	reply(now, c)
}

func (n *Node) serveVouch(now peer.Time, _ peer.Identity, q question, reply replier) {
	if !n.held.Has(q.key) {
		reply(now, refusedNoBody)
		return
	}
	n.checkForPeer(now, q.key, func(now peer.Time, sound bool) {
		if sound && n.repair.Staying(q.key) {
			reply(now, granted)
		} else {
			reply(now, refusedNoBody)
		}
	})
}

// scrubber finds the copies that have rotted unread. Repair then refills them.
type scrubber struct {
	next blob.Key
	at   peer.Time
}

// The scrub hashes every copy once in scrubCycle, within these limits on its pace.
const (
	scrubCycle                  = 14 * 24 * time.Hour
	shortestScrub, longestScrub = time.Second, 30 * time.Second
)

func (n *Node) scrub(now peer.Time) {
	s := &n.scrubber
	if now < s.at {
		return
	}
	s.at = now + min(max(scrubCycle/time.Duration(n.held.Len()+1), shortestScrub), longestScrub)
	if s.next == (blob.Key{}) { // begin anywhere, or a laptop would only ever check its first keys
		s.next = names.FirstAt(ring.ID(n.Rand.Uint64()))
	}
	for _, from := range []blob.Key{s.next, {}} {
		if keys := n.held.Page(from, ring.Whole.Last, 1); len(keys) > 0 {
			s.next = names.After(keys[0])
			n.check(keys[0], func(peer.Time, bool) {})
			return
		}
	}
}
