// Package antientropy spreads key records among their keepers. New ones are relayed at once, unreliably.
// A pull makes sure: it takes over all that another keeper has of a span, by range-based set reconciliation.
//
// Records that a keeper lacked come as fast as the link allows. Only the search for them waits for the ceiling.
// A pull compares keys alone, for a 404 waits for it. Locations are hints, of which a repair can change a whole
// store's at once, so they are compared only where the keys agree, and at leisure.
package antientropy

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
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
	Keys, Located keyset.Digest // without and with the locations
	Serial        uint32        // see keyindex.Index
}

// Puller runs one node's pulls, and serves those of others.
type Puller struct {
	*env.Env
	index *keyindex.Index
	pulls []*pull // the most urgent first
	// locatingAt is when locations may next be asked about.
	locatingAt peer.Time
}

type pull struct {
	Source
	depth    keyset.Depth
	priority upkeep.Priority
	done     func(now peer.Time, ok bool)
	todo     []difference // the next last
	calling  bool
	turn     time.Duration // spent in calls since it came to the front
	flowing  bool          // its last page was worth its bytes
	seconds  int           // how many of the preference list have been asked to second the source
}

type difference struct {
	extent
	theirs keyset.Digest // zero if unknown
	whole  bool          // fingerprints have misled, so all of it is to be listed
}

const (
	// maxCalling also bounds the pulls from any one node.
	maxPulls, maxCalling = 128, 4
	// listBelow is the count of fingerprints that cost as much as one more split.
	listBelow = 96
	// lowQuota is the records of a few pages of notes.
	lowQuota = 16 * keyset.MaxKeys
	// recordBytes is what the promise on maintenance allows for a key that is delivered: its bytes and a quarter.
	recordBytes = 40
	// About the bytes of a record, of a call for a page besides its records and fingerprints, and of the answer to a split.
	recordSize, pageOverhead, partsBytes = 36, 250, 300
)

// NewPuller begins to serve.
func NewPuller(e *env.Env, index *keyindex.Index) *Puller {
	p := &Puller{Env: e, index: index}
	rpc.Handle(e.Calls, rpc.Split, p.serveSplit)
	rpc.Handle(e.Calls, rpc.List, func(now peer.Time, _ peer.Identity, l listing, respond rpc.Respond) {
		p.servePage(now, true, l, respond)
	})
	rpc.Handle(e.Calls, rpc.Seek, func(now peer.Time, _ peer.Identity, l listing, respond rpc.Respond) {
		p.servePage(now, false, l, respond)
	})
	return p
}

// Pull reports success once this node has every key that the source had. Its search goes ahead of the reports that
// wait for it. It may call done before it returns.
func (p *Puller) Pull(now peer.Time, from Source, done func(now peer.Time, ok bool)) {
	next := &pull{Source: from, priority: upkeep.Puts, done: done, todo: []difference{{extent: extentOf(from.Span.Arc()), theirs: from.Keys}}}
	queued := 0
	for _, other := range p.pulls {
		if other.ID == from.ID && other.priority == next.priority {
			queued++
		}
	}
	switch {
	case from.Keys.Count == 0 || p.complete(next):
		done(now, true)
	case queued >= maxCalling || len(p.pulls) >= maxPulls:
		done(now, false)
	default:
		p.enqueue(next)
		p.Alarms.Set(now, p.Advance)
	}
}

// Compare pulls what nothing waits for: the keys if they differ, and else the locations.
func (p *Puller) Compare(now peer.Time, from Source) {
	next := &pull{Source: from, priority: upkeep.AntiEntropy, done: func(peer.Time, bool) {}}
	theirs := from.Keys
	if theirs == p.index.Digest(from.Span.Arc(), keyset.KeysAlone) {
		next.depth, theirs = keyset.WithValues, from.Located
	}
	next.todo = []difference{{extent: extentOf(from.Span.Arc()), theirs: theirs}}
	rival := func(other *pull) bool {
		return other.Span.Overlaps(from.Span) && (next.depth == keyset.WithValues || other.depth == keyset.KeysAlone && (other.ID == from.ID || other.Keys == from.Keys))
	}
	if theirs.Count > 0 && len(p.pulls) < maxPulls/2 && !slices.ContainsFunc(p.pulls, rival) && !p.complete(next) {
		p.enqueue(next)
	}
}

// enqueue puts a pull behind all that are as urgent. Locations come last of all.
func (p *Puller) enqueue(next *pull) {
	p.pulls = append(slices.DeleteFunc(p.pulls, func(other *pull) bool { return other == next }), next)
	slices.SortStableFunc(p.pulls, func(a, b *pull) int {
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.depth, b.depth))
	})
}

// Pulling reports whether something waits for a pull of some of a span from a node.
func (p *Puller) Pulling(from peer.Contact, span partition.Span) bool {
	return slices.ContainsFunc(p.pulls, func(other *pull) bool {
		return other.priority != upkeep.AntiEntropy && other.ID == from.ID && other.Span.Overlaps(span)
	})
}

// Advance lets each pull go on that may. One at a time asks about any partition, or a newcomer would fetch
// each record from everybody.
func (p *Puller) Advance(now peer.Time) {
	for _, next := range slices.Clone(p.pulls) {
		calling, blocked := 0, !slices.Contains(p.pulls, next)
		for _, other := range p.pulls {
			if other.calling {
				calling, blocked = calling+1, blocked || other.Span.Overlaps(next.Span)
			}
		}
		switch {
		case blocked:
		case p.complete(next):
			p.end(now, next, true)
		case calling < maxCalling && (next.depth == keyset.KeysAlone || now >= p.locatingAt):
			if next.calling = p.step(now, next); next.calling && next.depth == keyset.WithValues {
				p.locatingAt = now + budget.Call
			}
		}
	}
}

// complete drops the differences that are gone by now, and reports whether none is left.
func (p *Puller) complete(next *pull) bool {
	for len(next.todo) > 0 {
		d := next.todo[len(next.todo)-1]
		if d.theirs.Count == 0 || d.theirs != p.index.Digest(d.arc(), next.depth) {
			return false
		}
		next.pop()
	}
	return true
}

// step makes one call about the next difference, if there is room.
func (p *Puller) step(began peer.Time, next *pull) (calling bool) {
	if needed, calling := p.seekSecond(began, next); needed {
		return calling
	}
	d := next.todo[len(next.todo)-1]
	mine := p.index.Digest(d.arc(), next.depth)
	if arc := d.arc(); !d.whole && arc.First != arc.Last && !cheaperToList(mine, d.theirs) {
		return rpc.Maintain(p.Calls, began, next.Contact, rpc.Split, next.priority, split{keyset.Arc(arc), next.depth}, partsBytes, func(now peer.Time, m parts, reply rpc.Reply) {
			p.stepped(now, next, now-began, reply.Later || reply.OK && m.serial == next.Serial && next.takeDigests(m.digests))
		})
	}
	// A page that is likely to be worth its bytes is repair, and waits for nothing.
	likely := min(int(d.theirs.Count)-int(mine.Count), keyset.MaxKeys) * (recordBytes - recordSize)
	isRepair := next.depth == keyset.KeysAlone && (next.flowing || likely > pageOverhead+4*int(mine.Count))
	if !isRepair && !p.Calls.MayMaintain(began, next.Contact, next.priority, pageOverhead) {
		return false
	}
	l, have := listing{extent: d.extent, depth: next.depth}, keyindex.Records(nil)
	for record := range p.index.From(d.first, d.last) {
		if d.whole || len(have) == maxFingerprints {
			break
		}
		have, l.have = append(have, record), append(l.have, fingerprint(record, next.depth))
	}
	hear := func(now peer.Time, m page, reply rpc.Reply) {
		// Another serial is another process, which may have another disk, or one that has forgotten the span.
		ok := reply.OK && m.serial == next.Serial && !slices.ContainsFunc(m.records, func(r keyindex.Record) bool { return !d.contains(r.Key) })
		var news keyindex.Records
		if ok {
			news, ok = p.index.Learn(now, next.ID, budget.Hearsay, m.records...)
		}
		worth := worth(news, next.depth)
		p.account(now, isRepair, reply.Cost, worth)
		next.flowing = worth >= reply.Cost
		p.stepped(now, next, now-began, reply.Later || ok && next.takePage(have, m))
	}
	if isRepair {
		rpc.Call(p.Calls, began, next.Contact, rpc.List, l, hear)
		return true
	}
	return rpc.Maintain(p.Calls, began, next.Contact, rpc.Seek, next.priority, l, len(have)*recordSize/4, hear)
}

// account sets right what a page was charged as, now that its worth is known.
func (p *Puller) account(now peer.Time, asRepair bool, cost, worth int) {
	if asRepair {
		p.Calls.Wasted(now, max(0, cost-worth))
	} else {
		p.Calls.Delivered(now, min(cost, worth))
	}
}

// seekSecond keeps the quota on made-up keys from slowing a true catch-up. When the source's runs low, another
// keeper is asked how many keys the span has, and those that this node still lacks are allowed for.
func (p *Puller) seekSecond(began peer.Time, next *pull) (needed, calling bool) {
	if p.Budget.Left(began, next.ID, budget.Hearsay) > lowQuota {
		return false, false
	}
	list, _ := placement.PreferenceList(p.Overlay.Keepers(), next.Span.First)
	list = slices.DeleteFunc(slices.Clone(list), func(k peer.Info) bool { return k.ID == p.Self.ID || k.ID == next.ID })
	if next.seconds >= len(list) {
		return false, false
	}
	arc := next.Span.Arc()
	return true, rpc.Maintain(p.Calls, began, list[next.seconds].Contact, rpc.Split, next.priority, split{keyset.Arc(arc), keyset.KeysAlone}, partsBytes, func(now peer.Time, m parts, reply rpc.Reply) {
		lacking := -int(p.index.Digest(arc, keyset.KeysAlone).Count)
		for _, d := range m.digests {
			lacking += int(d.Count)
		}
		if p.Budget.Charge(now, next.ID, budget.Hearsay, -max(0, lacking)); lacking < lowQuota && !reply.Later {
			next.seconds++
		}
		p.stepped(now, next, now-began, true)
	})
}

// worth is the bytes that count as repair when records are delivered. A note's proof is part of its key.
func worth(records keyindex.Records, depth keyset.Depth) (bytes int) {
	if depth == keyset.WithValues {
		return 0
	}
	for _, record := range records {
		bytes += recordBytes + len(record.Proof)*5/4
	}
	return bytes
}

func cheaperToList(mine, theirs keyset.Digest) bool {
	const scattered = 3 // differences, for which a split would end in as many calls as fingerprints save
	gap := max(mine.Count, theirs.Count) - min(mine.Count, theirs.Count)
	return mine.Count <= listBelow || mine.Count <= maxFingerprints && gap >= scattered
}

func (next *pull) pop() difference {
	d := next.todo[len(next.todo)-1]
	next.todo = next.todo[:len(next.todo)-1]
	return d
}

func (next *pull) takeDigests(digests keyset.Digests) bool {
	d := next.pop()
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

func (next *pull) takePage(have keyindex.Records, m page) bool {
	d := next.pop()
	if !m.withheldOnly(have, next.depth) {
		next.todo = append(next.todo, difference{extent: d.extent, whole: true})
		return !d.whole // else it withheld what nobody claimed to have
	}
	if m.records.Full() {
		if after := keyset.After(m.records[len(m.records)-1].Key); d.contains(after) && after != d.first {
			next.todo = append(next.todo, difference{extent: extent{after, d.last}, whole: d.whole})
		}
	}
	return true
}

func (p *Puller) stepped(now peer.Time, next *pull, took time.Duration, ok bool) {
	next.calling, next.turn = false, next.turn+took
	if !ok {
		p.end(now, next, false)
	} else if next.turn > 2*budget.Call { // no source may keep others from a span
		next.turn = 0
		p.enqueue(next)
	}
	p.Advance(now)
}

func (p *Puller) end(now peer.Time, ended *pull, ok bool) {
	p.pulls = slices.DeleteFunc(p.pulls, func(other *pull) bool { return other == ended })
	ended.done(now, ok && p.index.MayInclude(ended.Span, ended.Keys)) // else its digest was a lie
}

func (p *Puller) serveSplit(now peer.Time, _ peer.Identity, s split, respond rpc.Respond) {
	m := parts{serial: p.index.Serial}
	for _, part := range s.arc.Split() {
		m.digests = append(m.digests, p.index.Digest(part, s.depth))
	}
	respond(now, m)
}

// servePage answers a listing of either kind.
func (p *Puller) servePage(now peer.Time, asRepair bool, l listing, respond rpc.Respond) {
	unmatched := make(map[uint32]int, len(l.have))
	for i, f := range l.have {
		unmatched[f] = i
	}
	m := page{serial: p.index.Serial, matched: make([]byte, (len(l.have)+7)/8)}
	var withheld keyset.Sum
	for record := range p.index.From(l.first, l.last) {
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
	respond(now, m)
	p.account(now, asRepair, rpc.Size(l)+rpc.Size(m), worth(m.records, l.depth))
}
