package replica

import (
	"errors"
	"slices"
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

// Census asks the other holders first, which is enough for the fourth copy of every put. A store that may have
// to find a stand-in needs the whole count.
func (h repairHost) Census(now peer.Time, keys []blob.Key, window []peer.Info, done func(peer.Time, [][]peer.Contact, int)) {
	c := &count{n: h.n, keys: keys, holders: make([][]peer.Contact, len(keys)), asked: map[peer.Contact]bool{}, done: done}
	c.reserve = append(contactsOf(window), h.n.straysFor(now, maxContacts, keys...)...)
	if !h.n.crowded() {
		c.ask(now, contactsOf(placement.LineOf(window).Holders(keys[0])))
	}
	c.step(now)
}

func (n *Node) crowded() bool {
	used, limit := n.Bodies.Space()
	return float64(used) >= placement.CrowdedAbove*float64(limit)
}

// A count is a census under way.
type count struct {
	n       *Node
	keys    []blob.Key
	holders [][]peer.Contact
	done    func(peer.Time, [][]peer.Contact, int)
	asked   map[peer.Contact]bool
	reserve contacts // to be asked if some key is still short of copies
	waiting int
	bytes   int
}

func (c *count) ask(now peer.Time, list contacts) {
	for _, to := range list {
		if c.asked[to] || c.n.isSelf(to.ID) || len(c.asked) == peer.WindowSize+maxContacts {
			continue
		}
		c.asked[to] = true
		c.waiting++
		c.n.askHolder(now, to, c.keys, func(now peer.Time, theirs census, bytes int) {
			for i := range c.keys {
				if theirs.has(i) {
					c.holders[i] = append(c.holders[i], to)
				}
			}
			c.reserve = append(c.reserve, theirs.strays...)
			c.waiting, c.bytes = c.waiting-1, c.bytes+bytes
			c.step(now)
		})
	}
}

func (c *count) step(now peer.Time) {
	short := func(holders []peer.Contact) bool { return len(holders) < placement.AckCopies }
	whole := len(c.asked) > placement.Copies // once the window is asked, so is every stray
	if whole || c.waiting == 0 && slices.ContainsFunc(c.holders, short) {
		c.ask(now, c.reserve)
		c.reserve = nil
	}
	if c.waiting == 0 {
		c.done(now, c.holders, c.bytes)
	}
}

// askHolder asks one node which of the keys it holds, and says what that cost. Most of a window hold none,
// so a long list goes only to those that have something between its ends.
func (n *Node) askHolder(now peer.Time, to peer.Contact, keys keyList, done func(now peer.Time, c census, bytes int)) {
	const shortList = 12 // keys, which cost as much as two calls' envelopes
	askAll := func(now peer.Time, spent int) {
		request(n, now, to, kindCensus, keys, promptly, func(now peer.Time, c census, _ call.Reply) { done(now, c, spent+keys.cost()) })
	}
	if len(keys) <= shortList {
		askAll(now, 0)
		return
	}
	ends := keys.ends()
	request(n, now, to, kindCensus, ends, promptly, func(now peer.Time, c census, reply call.Reply) {
		if reply.OK && !c.barren {
			askAll(now, ends.cost())
		} else {
			done(now, census{strays: c.strays}, ends.cost())
		}
	})
}

// cost is the bytes of a census of some keys, with one node.
func (m keyList) cost() int { return len(m)*len(blob.Key{}) + envelopes }

// ends are the least and the greatest of some keys.
func (m keyList) ends() keyList {
	return keyList{slices.MinFunc(m, blob.Key.Compare), slices.MaxFunc(m, blob.Key.Compare)}
}

func (h repairHost) Fetch(now peer.Time, key blob.Key, sources []peer.Contact, done func(peer.Time, repair.Outcome, int64)) {
	h.n.fetchCopy(now, key, ForRepair, sources, func(now peer.Time, size int64, err error) {
		switch {
		case err == nil:
			done(now, repair.Stored, size)
		case errors.Is(err, ErrNoRoom):
			done(now, repair.NoRoom, size)
		default:
			done(now, repair.NoSource, size)
		}
	})
}

func (h repairHost) AskToStandIn(now peer.Time, keeper peer.Contact, key blob.Key, size int64, sources []peer.Contact, done func(peer.Time, bool)) {
	o := order{key: key, size: size, sources: sources, standIn: true}
	request(h.n, now, keeper, kindStore, o, standInLimit, func(now peer.Time, r receipt, _ call.Reply) { done(now, r == granted) })
}

func (h repairHost) AskForStock(now peer.Time, keeper peer.Contact, keys []blob.Key, done func(peer.Time, repair.Stock)) {
	request(h.n, now, keeper, kindCensus, keyList(keys), promptly, func(now peer.Time, c census, reply call.Reply) {
		stock := repair.Stock{Heard: reply.OK, LostAt: now - time.Duration(c.intact)*time.Second, Bytes: keyList(keys).cost()}
		for i := range keys {
			stock.Held = append(stock.Held, c.has(i))
		}
		done(now, stock)
	})
}

func (h repairHost) AskToVouch(now peer.Time, keeper peer.Contact, key blob.Key, done func(peer.Time, bool)) {
	q := question{key: key}
	request(h.n, now, keeper, kindVouch, q, repair.VouchLimit, func(now peer.Time, r receipt, _ call.Reply) { done(now, r == granted) })
}

func (h repairHost) Locate(now peer.Time, slice placement.Slice, done func(peer.Time, []peer.Info)) {
	h.n.locate(now, slice, func(now peer.Time, found located) { done(now, found.window) })
}

func (h repairHost) Keepers() []peer.Info                   { return h.n.Overlay.Keepers().List }
func (h repairHost) Delete(key blob.Key)                    { h.n.Bodies.Delete(key) }
func (h repairHost) Space() (used, limit int64)             { return h.n.Bodies.Space() }
func (h repairHost) Banned(key blob.Key) bool               { return h.n.banned[key] }
func (h repairHost) Soon(now peer.Time, do func(peer.Time)) { h.n.alarms.Set(now, do) }

func (n *Node) serveCensus(now peer.Time, _ peer.Identity, keys keyList, reply replier) {
	c := census{held: make([]byte, (len(keys)+7)/8), strays: n.straysFor(now, maxContacts, keys...)}
	c.intact = uint32((now - n.lostAt) / time.Second)
	for i, key := range keys {
		if n.held.Has(key) {
			c.held[i/8] |= 1 << (i % 8)
		}
	}
	if len(keys) > 0 {
		ends := keys.ends()
		c.barren = len(n.held.Page(ends[0], ends[1].Position(), 1)) == 0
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
