// Package antientropy spreads key records among their keepers. New ones are relayed at once, unreliably.
// A pull makes sure: it takes over all that another keeper has of a span, by range-based set reconciliation.
//
// Records that a keeper lacked come as fast as the link allows. Only the search for them is upkeep, and waits a while for room, unless a vote hangs on it.
// A pull compares keys alone, for a 404 waits for it. Locations are hints, of which a repair can change a whole
// store's at once, so a second pull brings them up to date at its leisure.
package antientropy

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

// Source is a keeper's records of a span, as it described them at some instant.
type Source struct {
	peer.Contact
	Span          partition.Span
	Keys, Located keyset.Digest   // without and with the locations
	Serial        uint32          // see keyindex.Index
	Priority      upkeep.Priority // of the search for keys
	Shared        bool            // a whole list may be about to pull from it
	Refused       func()          // may be nil. It is called before a pull fails because the source takes this node for a stranger
	// Fellows may be nil. It lists other keepers that probably have the same records, the best first.
	Fellows func() []peer.Contact
}

// Puller runs one node's pulls, and serves those of others.
type Puller struct {
	*env.Env
	index    *keyindex.Index
	pulls    []*pull   // the first in line first
	window   int       // see maxWindow
	locateAt peer.Time // when the search for locations may go on

	// MayList, if set, reports whether a member may be told the keys of a partition.
	MayList func(now peer.Time, id ring.ID, p partition.ID) bool
}

type pull struct {
	Source
	depth   keyset.Depth
	done    func(now peer.Time, ok bool)
	todo    []difference  // the next last
	calls   int           // under way, each about differences that are not in todo meanwhile
	failed  bool          // it ends with its last call
	turn    time.Duration // spent in calls since it came to the front
	wasted  int           // bytes that delivered nothing
	unspent int           // see maxUnspent
	flowing bool          // its last call wasted none
	freshAt peer.Time     // when the source last described the whole span
	aheadOf *pull         // see spread.go
	seconds int           // how many of the preference list have been asked to second the source

	startAt peer.Time // when it began, or when a search for locations may
}

type difference struct {
	extent
	theirs    keyset.Digest // zero if unknown
	whole     bool          // fingerprints have misled, so all of it is to be listed
	sketches  int           // that have failed
	pageWidth uint64        // how much of the ring the page before it covered, if there was one
}

const (
	// maxCalling also bounds the pulls from any one node.
	maxPulls, maxCalling = 128, 4
	// listBelow is the count of fingerprints that cost as much as one more split.
	listBelow = 96
	// stepBytes is about what one call of a search takes.
	stepBytes = 1000
	// freeWaste finds a few records, such as those of puts in flight, so that they never hold up a leader's round.
	freeWaste = 3 * stepBytes
	// longestWait leaves most of the 40 rounds in which 404s must be back.
	longestWait = budget.Settle
	// locateRate is the bytes a second at which locations are searched for. A repair may leave hours of that to do.
	locateRate = 150
	// longestTurn is for how long one source is asked about a span before another is. That one must first search
	// for where to go on, so a pull that flows has several turns in a row.
	longestTurn, flowingTurns = 2 * budget.Call, 8
	// lowQuota is the records of a few pages of notes.
	lowQuota = 16 * keyset.MaxKeys
)

// NewPuller begins to serve.
func NewPuller(e *env.Env, index *keyindex.Index) *Puller {
	p := &Puller{Env: e, index: index}
	rpc.Handle(e.Calls, rpc.Split, p.serveSplit)
	rpc.Handle(e.Calls, rpc.List, p.serveList)
	return p
}

// Pull reports success once this node has every key that the source had. An urgent one goes to the front of
// the line. It may call done before it returns.
func (p *Puller) Pull(now peer.Time, from Source, urgent bool, done func(now peer.Time, ok bool)) {
	if from.Keys.Count < p.index.Count(from.Span.Arc()) {
		from.Located = keyset.Digest{} // a search for locations would only find the keys that it lacks
	}
	next := newPull(from, keyset.KeysAlone, from.Keys, done)
	if next.freshAt, next.startAt = now, now; from.Keys.Count == 0 || p.isAhead(next) {
		p.pullLocations(now, from)
		done(now, true)
		return
	}
	queued := p.count(func(other *pull) bool { return other.isAwaited(from.Contact, partition.Everything) })
	switch {
	case queued >= maxCalling || len(p.pulls) >= maxPulls:
		done(now, false)
		return
	case urgent && !p.has(next.overlaps):
		p.pulls = slices.Concat(p.fetchesFor(next), []*pull{next}, p.pulls)
	default:
		p.pulls = append(append(p.pulls, p.fetchesFor(next)...), next)
	}
	p.Alarms.Set(now, p.Advance)
}

func newPull(from Source, depth keyset.Depth, theirs keyset.Digest, done func(peer.Time, bool)) *pull {
	return &pull{Source: from, depth: depth, done: done, todo: []difference{{extent: extentOf(from.Span.Arc()), theirs: theirs}}}
}

// pullLocations starts the second pull, unless one is under way on the span, or the keys are more pressing.
func (p *Puller) pullLocations(now peer.Time, from Source) {
	from.Refused, from.Priority = nil, upkeep.Routine
	next := newPull(from, keyset.WithValues, from.Located, func(peer.Time, bool) {})
	if from.Shared { // its locations may be the older ones, and it should first have the time to pull them itself
		next.startAt = now + budget.Call + time.Duration(p.Rand.Int64N(int64(2*budget.Settle)))
	}
	if from.Located.Count > 0 && len(p.pulls) < maxPulls/2 && !p.has(next.overlaps) && !p.isAhead(next) {
		p.pulls = append(p.pulls, next)
		p.Alarms.Set(now, p.Advance)
	}
}

// Pulling reports whether a pull of the keys of some of a span from a node is under way.
func (p *Puller) Pulling(from peer.Contact, span partition.Span) bool {
	return p.has(func(other *pull) bool { return other.isAwaited(from, span) })
}

// Hasten gives the pulls that Pulling finds the priority of a later call from their source, which waits for them.
func (p *Puller) Hasten(from Source) {
	for _, other := range p.pulls {
		if other.isAwaited(from.Contact, from.Span) && from.Priority < other.Priority {
			other.Priority, other.wasted = from.Priority, 0
		}
	}
}

func (next *pull) overlaps(other *pull) bool { return next.Span.Overlaps(other.Span) }

func (p *Puller) has(test func(*pull) bool) bool { return slices.ContainsFunc(p.pulls, test) }

func (p *Puller) count(test func(*pull) bool) int {
	return len(p.pulls) - len(slices.DeleteFunc(slices.Clone(p.pulls), test))
}

// Advance lets each pull go on that may. One at a time asks about any partition, or a newcomer would fetch
// each record from everybody.
func (p *Puller) Advance(now peer.Time) {
	calling := p.count(func(other *pull) bool { return other.calls > 0 })
	for _, next := range slices.Clone(p.pulls) {
		switch {
		case next.calls > 0:
			p.widen(now, next)
		case p.has(func(other *pull) bool { return other.calls > 0 && other.Span.Overlaps(next.Span) }):
		case next.depth == keyset.WithValues && !p.mayCall(now, next): // nobody waits for it, and to look is dear
		case p.complete(next):
			p.end(now, next, true)
		case calling >= maxCalling || !p.mayCall(now, next):
		case p.isAhead(next):
			p.end(now, next, true)
		default:
			calling++
			p.step(now, next)
		}
	}
}

// isOverdue reports whether a search for keys has lasted so long that it goes before other changes of configuration.
func (next *pull) isOverdue(now peer.Time) bool {
	return next.depth == keyset.KeysAlone && now-next.startAt >= longestWait
}

// priority is that of a pull that needs room: the one that the source has named, or the highest that it could have.
func (next *pull) priority(now peer.Time) upkeep.Priority {
	if next.isOverdue(now) {
		return min(max(next.Priority, upkeep.Holders), upkeep.Puts)
	}
	return max(next.Priority, upkeep.Holders)
}

// isVital reports whether a vote waits for a pull, which then needs no room. The source says so, and is believed within a quota.
func (p *Puller) isVital(now peer.Time, next *pull) bool {
	return next.Priority == upkeep.Vital && p.Budget.Left(now, next.ID, budget.Searches) > 0
}

// mayCall reports whether both ends have room for a pull's next call. One that is flowing needs none.
func (p *Puller) mayCall(now peer.Time, next *pull) bool {
	room := next.flowing || p.isVital(now, next) || p.Calls.MayMaintain(now, next.Contact, next.priority(now), stepBytes)
	if next.depth == keyset.KeysAlone {
		return room || next.wasted < freeWaste ||
			next.isOverdue(now) && p.Ceiling.MayOverdraw(now, stepBytes) && p.Ceiling.Welcomes(now, next.ID, upkeep.Puts)
	}
	return room && now >= max(p.locateAt, next.startAt) && !p.has(func(other *pull) bool { return other.depth == keyset.KeysAlone })
}

// complete drops the differences that are gone by now, and reports whether none is left.
func (p *Puller) complete(next *pull) bool {
	for len(next.todo) > 0 {
		d := next.todo[len(next.todo)-1]
		if d.theirs.Count == 0 || d.theirs.Count != p.index.Count(d.arc()) || d.theirs != p.index.Digest(d.arc(), next.depth) {
			return false
		}
		next.todo = next.todo[:len(next.todo)-1]
	}
	return true
}

// isAhead is complete, but also drops the differences in which this node has only heard of more. It is dearer.
func (p *Puller) isAhead(next *pull) bool {
	for !p.complete(next) {
		d := next.todo[len(next.todo)-1]
		if d.theirs.Count == 0 || !p.index.Latest.IsAheadOf(d.arc(), next.depth, d.theirs) {
			return false
		}
		next.todo = next.todo[:len(next.todo)-1]
	}
	return true
}

// step makes a pull's next call.
func (p *Puller) step(now peer.Time, next *pull) {
	calling := p.seekSecond(now, next) || p.lookAgain(now, next)
	if !calling {
		p.ask(now, next)
	}
}

// ask makes one call about the next difference, in the cheapest way: by a sketch, by a split, or by fingerprints.
func (p *Puller) ask(began peer.Time, next *pull) {
	next.calls++
	if count, expected := p.scattered(next); count > 0 {
		p.sendSketch(began, next, next.take(count), expected)
		return
	}
	d := next.take(1)[0]
	if arc := d.arc(); !d.whole && arc.First != arc.Last && !cheaperToList(p.index.Count(arc), d.theirs.Count) {
		p.split(began, next, next.Contact, split{keyset.Arc(arc), next.depth}, func(_ peer.Time, m parts, reply rpc.Reply) bool {
			return reply.OK && next.isOfSource(m.serial) && next.takeDigests(d, m.digests)
		})
		return
	}
	l, have := listing{extent: d.extent, depth: next.depth}, keyindex.Records(nil)
	for record := range p.index.From(d.first, d.last) {
		if d.whole || len(have) == maxFingerprints || !d.mayReach(record.Key.Position()) {
			break
		}
		have, l.have = append(have, record), append(l.have, fingerprint(record, next.depth))
	}
	p.list(began, next, l, func(m page, _ int) bool { return next.takePage(d, have, m) })
}

// take removes the next differences from those to do.
func (next *pull) take(count int) []difference {
	rest := len(next.todo) - count
	taken := slices.Clone(next.todo[rest:])
	next.todo = next.todo[:rest]
	return taken
}

// split asks for digests, and leaves to judge whether the pull goes on.
func (p *Puller) split(began peer.Time, next *pull, to peer.Contact, s split, judge func(peer.Time, parts, rpc.Reply) bool) {
	rpc.Call(p.Calls, began, to, rpc.Split, s, func(now peer.Time, m parts, reply rpc.Reply) {
		ok := judge(now, m, reply)
		p.stepped(now, next, now-began, max(1, reply.Cost), ok)
	})
}

// list asks for a page, learns its records, and leaves to judge what is still to do, and whether the pull goes on.
func (p *Puller) list(began peer.Time, next *pull, l listing, judge func(m page, news int) bool) {
	rpc.Call(p.Calls, began, next.Contact, rpc.List, l, func(now peer.Time, m page, reply rpc.Reply) {
		if m.refused && next.Refused != nil {
			next.Refused()
		}
		// Another serial is another process, which may have another disk, or one that has forgotten the span.
		ok := reply.OK && !m.refused && next.isOfSource(m.serial) && !slices.ContainsFunc(m.records, func(r keyindex.Record) bool { return !l.contains(r.Key) })
		var news keyindex.Records
		if ok {
			news, ok = p.index.Learn(now, next.ID, budget.Hearsay, m.records...)
		}
		wasted := next.settle(l, reply.Cost, news)
		p.Calls.Wasted(now, wasted)
		p.noteDelay(m, reply)
		p.stepped(now, next, now-began, wasted, ok && judge(m, len(news)))
	})
}

// lookAgain spares a long search those parts of the span on which both agree by now. Most such searches are of a
// source that was itself catching up, and find nothing, while a leader waits for them.
func (p *Puller) lookAgain(began peer.Time, next *pull) (calling bool) {
	if next.depth != keyset.KeysAlone || next.flowing || began-next.freshAt < budget.Refresh/2 {
		return false
	}
	whole := keyset.Arc(next.Span.Arc())
	next.calls, next.freshAt = next.calls+1, began
	p.split(began, next, next.Contact, split{whole, next.depth}, func(_ peer.Time, m parts, reply rpc.Reply) bool {
		arcs := whole.Split()
		ok := reply.OK && next.isOfSource(m.serial) && len(m.digests) == len(arcs)
		for i, arc := range arcs {
			if ok && m.digests[i] == p.index.Digest(arc, next.depth) {
				next.todo = slices.DeleteFunc(next.todo, func(d difference) bool { return arc.First <= d.arc().First && d.last <= arc.Last })
			}
		}
		return ok
	})
	return true
}

// seekSecond keeps the quota on made-up keys from slowing a true catch-up. When the source's runs low, another
// keeper is asked how many keys the span has, and those that this node still lacks are allowed for.
func (p *Puller) seekSecond(began peer.Time, next *pull) (calling bool) {
	if p.Budget.Left(began, next.ID, budget.Hearsay) > lowQuota {
		return false
	}
	list, _ := placement.BlockList(p.Overlay.Keepers(), next.Span.First)
	list = slices.DeleteFunc(slices.Clone(list), func(k peer.Info) bool { return k.ID == p.Self.ID || k.ID == next.ID })
	if next.seconds >= len(list) {
		return false
	}
	arc := next.Span.Arc()
	next.calls++
	p.split(began, next, list[next.seconds].Contact, split{keyset.Arc(arc), keyset.KeysAlone}, func(now peer.Time, m parts, reply rpc.Reply) bool {
		lacking := int(m.count()) - int(p.index.Count(arc))
		p.Budget.Charge(now, next.ID, budget.Hearsay, -max(0, lacking))
		if lacking < lowQuota {
			next.seconds++
		}
		return true
	})
	return true
}

func cheaperToList(mine, theirs uint32) bool {
	const scattered = 3 // differences, for which a split would end in as many calls as fingerprints save
	gap := max(mine, theirs) - min(mine, theirs)
	return mine <= listBelow || mine <= maxFingerprints && gap >= scattered
}

func (next *pull) takeDigests(d difference, digests keyset.Digests) bool {
	arcs := keyset.Arc(d.arc()).Split()
	if len(digests) != len(arcs) {
		return false
	}
	for i, arc := range arcs {
		if digests[i].Count > 0 {
			next.todo = append(next.todo, difference{extent: extentOf(arc), theirs: digests[i]})
		}
	}
	return true
}

func (next *pull) takePage(d difference, have keyindex.Records, m page) bool {
	if !m.withheldOnly(have, next.depth) {
		next.todo = append(next.todo, difference{extent: d.extent, whole: true})
		return !d.whole // else it withheld what nobody claimed to have
	}
	if m.records.Full() {
		next.goOn(d, m.records)
	}
	return true
}

func (p *Puller) stepped(now peer.Time, next *pull, took time.Duration, wasted int, ok bool) {
	next.flowing, next.failed = wasted == 0, next.failed || !ok
	if next.flowing {
		took /= flowingTurns * time.Duration(next.calls)
	}
	next.calls, next.turn = next.calls-1, next.turn+took
	next.wasted += wasted
	p.Ceiling.Grant(now, next.priority(now), wasted) // only now is the price known
	if p.isVital(now, next) {
		p.Budget.Charge(now, next.ID, budget.Searches, wasted)
	}
	if next.depth == keyset.WithValues {
		p.locateAt = max(p.locateAt, now) + time.Duration(wasted)*time.Second/locateRate
	}
	yields := next.turn > longestTurn && next.calls == 0 || !p.mayCall(now, next) // no source may keep others from a span, or from the room
	if next.failed = next.failed || yields && next.isFetch(); next.failed && next.calls == 0 {
		p.end(now, next, false)
	} else if yields {
		next.turn = 0
		p.pulls = append(slices.DeleteFunc(p.pulls, func(other *pull) bool { return other == next }), next)
	}
	p.Advance(now)
}

func (p *Puller) end(now peer.Time, ended *pull, ok bool) {
	p.pulls = slices.DeleteFunc(p.pulls, func(other *pull) bool { return other == ended })
	for _, other := range p.pulls {
		if other.aheadOf == ended {
			other.todo = nil
		}
	}
	if ok = ok && p.index.MayInclude(ended.Span, ended.Keys); ok && ended.depth == keyset.KeysAlone { // else its digest was a lie
		p.pullLocations(now, ended.Source)
	}
	ended.done(now, ok)
}

func (p *Puller) serveSplit(now peer.Time, _ peer.Identity, s split, respond rpc.Respond) {
	m := parts{serial: p.index.Serial}
	for _, part := range s.arc.Split() {
		m.digests = append(m.digests, p.index.Digest(part, s.depth))
	}
	respond(now, m)
}

func (p *Puller) serveList(now peer.Time, from peer.Identity, l listing, respond rpc.Respond) {
	var m page
	if l.sketch != nil {
		m = p.answerSketch(l)
	} else {
		m = p.answerFingerprints(l)
	}
	m.serial = p.index.Serial
	if p.MayList != nil && slices.ContainsFunc(m.records, func(r keyindex.Record) bool { return !p.MayList(now, from.ID, partition.Of(r.Key)) }) {
		m = page{refused: true}
	}
	p.Calls.Wasted(now, max(l.sketchBytes(), rpc.Size(l)+rpc.Size(m)-worth(m.records)))
	respond(now, m)
}

func (p *Puller) answerFingerprints(l listing) page {
	unmatched := make(map[uint32]int, len(l.have))
	for i, f := range l.have {
		unmatched[f] = i
	}
	m := page{matched: make([]byte, (len(l.have)+7)/8)}
	var withheld keyset.Sum
	for record := range p.index.From(l.first, l.last) {
		if l.depth == keyset.WithValues { // the asker has pulled the keys, and with them the proofs
			record.Proof = ""
		}
		f := fingerprint(record, l.depth)
		if i, has := unmatched[f]; has {
			delete(unmatched, f)
			m.matched[i/8] |= 1 << (i % 8)
			withheld.Add(record.Key, keyset.HashAt(l.depth, record.Location))
		} else if m.records = append(m.records, record); m.records.Full() {
			break
		}
	}
	m.withheld = withheld.Digest()
	return m
}
