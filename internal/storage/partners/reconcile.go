package partners

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// reconciler keeps two holders agreed on which blobs they share. Each tells the other of copies that come and go.
// If their digests differ all the same, the one that lists more narrows that down to short arcs, and checks its blobs there.
//
// That is maintenance unless it finds copies missing. News that waits out a partner's silence is checked at leisure too.
// After a restart, surplus copies could hide those that an old disk has lost, so both sides then compare, once.
// Only the checks on which a third copy may hang do not wait for room.
type reconciler struct{ *Table }

// books is what is still to be settled with one partner.
type books struct {
	news      keyset.Table[keyset.None]
	checks    keyset.Table[keyset.None]
	unlike    keyset.Table[keyset.None] // the blobs whose tags may differ
	arcs      []ring.Arc                // to compare, the next one last
	wholesale bool                      // they differ so much that the arcs are checked without comparing
	thorough  bool                      // it is the first comparison since a restart
	yield     yield
	waiting   bool      // for a reply
	compareAt peer.Time // no new comparison begins before
	overdueAt peer.Time // when a thorough comparison stops waiting for room, since third copies may hang on it
	newsAt    peer.Time // nor does a page of news go that is not full
	safeAt    peer.Time // when none of the checks was found to be of a blob at risk; or zero
}

// yield is whether the last checks found copies missing.
type yield uint8

const (
	untold yield = iota
	rich         // the next do not wait for the ceiling
	barren       // the next wait for all else, as do those that a silence has held up
)

const (
	// fewKeys cost as much as one more comparison.
	fewKeys = 16
	// handful is as many keys as cost less to check than to sift first.
	handful = 6
	// newsGap gathers the news of a repair into full datagrams.
	newsGap = time.Second
	// extrasGap spaces the routine checks of a store that has extra copies. Those could take all its room for an hour, and leave none to delete them.
	extrasGap = 2 * budget.Call
	// digestsSize is the reply to a comparison, and callSize about the other IP bytes of any call.
	digestsSize, callSize = 300, 250
	// creditPerFind is the bytes of searching that count as repair for each copy that is found missing.
	creditPerFind = 1000
	// sumAtOnce is as many blobs as can be summed up without holding the node up.
	sumAtOnce = 10_000
)

func (b *books) comparing() bool { return len(b.arcs) > 0 || b.checks.Len() > 0 || b.unlike.Len() > 0 }

// mostlyMissing reports whether comparing would cost more than it saves.
func mostlyMissing(mine, theirs keyset.Digest) bool { return 2*theirs.Count <= mine.Count }

func (p *partner) beginComparing(now peer.Time, mine, theirs keyset.Digest) {
	wholesale := mostlyMissing(mine, theirs) || p.restarted && mine.Count <= handful
	if wholesale { // they are all to be entered anew
		p.checks = keyset.Table[keyset.None]{}
	}
	p.books = books{
		news: p.news, checks: p.checks, unlike: p.unlike, waiting: p.waiting,
		arcs: []ring.Arc{ring.Whole}, wholesale: wholesale, thorough: p.restarted, compareAt: now + leastGap,
	}
	p.overdueAt = now + budget.Settle
	if mine.Count > sumAtOnce {
		p.arcs = keyset.Arc(ring.Whole).Split()
	}
}

// priority is that of narrowing the differences down.
func (b *books) priority(now peer.Time) upkeep.Priority {
	switch {
	case b.thorough && now >= b.overdueAt:
		return upkeep.Vital
	case b.yield == barren && !b.thorough:
		return upkeep.Routine
	}
	return upkeep.Holders
}

// Tell has a node told, with the next batch, whether this one holds a blob, and asked whether it does.
func (t *Table) Tell(key blob.Key, id ring.ID) {
	if p := t.meet(id); p != nil && p.Silent {
		p.enter(key)
	} else if p != nil {
		p.news.Put(key, keyset.None{})
		if !t.Inventory.Has(key) { // or a check of the copies that this node has deleted would seem to have found losses, and hurry the rest
			p.checks.Remove(key)
		}
	}
}

// advance makes the next call to a partner, if one is due. They go one at a time.
func (r reconciler) advance(now peer.Time, p *partner) {
	if p.waiting || p.calling || !p.Judged || p.Silent {
		return
	}
	if last := len(p.arcs) - 1; p.wholesale && last >= 0 && (p.checks.Len() == 0 || p.thorough) {
		r.checkAll(p, p.arcs[last])
		p.arcs = p.arcs[:last]
	}
	if p.thorough && len(p.arcs) == 0 { // what is left in doubt is among the checks
		p.thorough, p.restarted = false, false
	}
	switch news := p.news.Len(); {
	case news >= keyset.MaxKeys || news > 0 && now >= p.newsAt:
		p.newsAt = now + newsGap
		r.share(now, p, &p.news, first(&p.news, keyset.MaxKeys), rpc.Share, upkeep.Vital)
	case p.checks.Len() > 0 && p.yield == rich:
		r.share(now, p, &p.checks, first(&p.checks, keyset.MaxKeys), rpc.Share, upkeep.Vital)
	case p.checks.Len() > 0:
		r.check(now, p)
	}
	if !p.waiting && p.unlike.Len() > 0 {
		r.swapTags(now, p)
	}
	if !p.waiting && len(p.arcs) > 0 && !p.wholesale && (p.checks.Len() == 0 || p.thorough) {
		r.compare(now, p)
	}
}

func first(keys *keyset.Table[keyset.None], most int) keyset.Keys {
	return keys.Keys(blob.Key{}, ring.Whole.Last, most)
}

// check sends a page of the checks. Only those on which a third copy may hang do not wait for room.
func (r reconciler) check(now peer.Time, p *partner) {
	keys, priority := r.atRisk(now, p), upkeep.Vital
	switch {
	case len(keys) > 0:
	case p.yield == untold: // it may find many copies missing
		keys, priority = first(&p.checks, fewKeys), upkeep.Holders
	case now < r.checkAt && r.Inventory.ExtraRoom() > 0:
		return
	default:
		keys, priority = first(&p.checks, 4*fewKeys), upkeep.Routine
	}
	if r.share(now, p, &p.checks, keys, rpc.Check, priority); p.waiting && priority == upkeep.Routine {
		r.checkAt = now + extrasGap
	}
}

// atRisk picks a page of the checks on which a third copy may hang.
func (r reconciler) atRisk(now peer.Time, p *partner) (keys keyset.Keys) {
	if p.safeAt > r.ChangedAt && now-p.safeAt < budget.Settle {
		return nil
	}
	for key := range p.checks.On(ring.Whole) {
		if r.sureCopies(key) >= placement.SafeCopies || r.isLeftToSource(key) {
			continue
		}
		if keys = append(keys, key); len(keys) == 4*fewKeys {
			break
		}
	}
	if len(keys) == 0 {
		p.safeAt = now
	}
	return keys
}

// sureCopies counts the live copies of a blob that are in no doubt. If this node has lost its own, it knows of none.
func (t *Table) sureCopies(key blob.Key) (sure int) {
	if !t.Inventory.Has(key) {
		return 0
	}
	for _, id := range t.Inventory.Others(key) {
		if t.isSure(key, id) {
			sure++
		}
	}
	return 1 + sure
}

func (t *Table) isSure(key blob.Key, id ring.ID) bool {
	p := t.find(id)
	if p == nil || p.Worth < placement.Leaving || p.restarted {
		return false
	}
	_, unchecked := p.checks.Get(key)
	return !unchecked
}

// isLeftToSource reports whether a copy is an extra one, and the holder that it came from is there to watch the blob's other holders.
// A cut or a slow start leaves thousands of those to tell of.
func (t *Table) isLeftToSource(key blob.Key) bool {
	others := t.Inventory.Others(key)
	return t.Inventory.IsExtra(key) && len(others) > 0 && t.isSure(key, others[0])
}

// enter has a blob checked.
func (b *books) enter(key blob.Key) {
	b.checks.Put(key, keyset.None{})
	b.safeAt = 0
}

// ended goes on after a call. After silence a heartbeat must show what is left to do.
func (r reconciler) ended(now peer.Time, p *partner, reply rpc.Reply) {
	if p.waiting = false; reply.OK {
		r.advance(now, p)
	} else if !reply.Later && !p.Silent {
		p.suspect()
	}
}

func (r reconciler) checkAll(p *partner, arc ring.Arc) {
	for key := range r.Inventory.SharedOn(p.ID, arc) {
		p.enter(key)
	}
}

func (r reconciler) compare(now peer.Time, p *partner) {
	last := len(p.arcs) - 1
	arc := keyset.Arc(p.arcs[last])
	if mine, few := r.fewShared(p.ID, arc); few {
		r.sift(now, p, arc, mine)
		return
	}
	p.waiting = rpc.Maintain(r.Calls, now, p.Contact, rpc.Compare, p.priority(now), arc, digestsSize, func(now peer.Time, theirs keyset.Digests, reply rpc.Reply) {
		defer r.ended(now, p, reply)
		if len(p.arcs) != last+1 || !reply.OK {
			return
		}
		p.arcs, p.compareAt, r.searched = p.arcs[:last], now+leastGap, r.searched+reply.Cost
		r.narrow(p, arc, theirs)
	})
}

// narrow notes the parts of an arc that differ. Neighbours are joined while one sift can cover them.
func (r reconciler) narrow(p *partner, arc keyset.Arc, theirs keyset.Digests) {
	parts := arc.Split()
	settled, all := r.digests(p.ID, arc)
	joined := uint32(siftable) // the blobs on the last of p.arcs, if this part may join that
	for i, mine := range settled[:min(len(parts), len(theirs))] {
		part, count, before := parts[i], max(all[i].Count, theirs[i].Count), joined
		switch joined = siftable; {
		case mine == theirs[i] || all[i] == theirs[i] || mine.Count < theirs[i].Count && !p.thorough:
		case mine.Count <= handful || mostlyMissing(mine, theirs[i]) || part.First == part.Last:
			r.checkAll(p, part)
		case before+count < siftable*3/4: // copies may come meanwhile, and the arc would then be compared again
			p.arcs[len(p.arcs)-1].Last, joined = part.Last, before+count
		default:
			p.arcs, joined = append(p.arcs, part), count
		}
	}
}

// digests sums up the blobs that are shared with a node on each part of an arc: all of them, and those that are settled.
// The rest are among the news or the checks, so it would be no use to search for them, though they may be thousands.
func (r reconciler) digests(id ring.ID, arc keyset.Arc) (settled, all keyset.Digests) {
	parts, p := arc.Split(), r.find(id)
	settled, all = make(keyset.Digests, len(parts)), make(keyset.Digests, len(parts))
	if r.Inventory.Shared(id).Count == 0 {
		return settled, all
	}
	for i, part := range parts {
		var sum, pending keyset.Sum
		for key, tags := range r.Inventory.SharedOn(id, part) {
			if sum.Add(key, tags.Hash()); p != nil && p.isPending(key) {
				pending.Add(key, tags.Hash())
			}
		}
		all[i] = sum.Digest()
		sum.Subtract(&pending)
		settled[i] = sum.Digest()
	}
	return settled, all
}

func (b *books) isPending(key blob.Key) bool {
	_, isNews := b.news.Get(key)
	_, isCheck := b.checks.Get(key)
	return isNews || isCheck
}

func (r reconciler) serveCompare(now peer.Time, from peer.Identity, arc keyset.Arc, respond rpc.Respond) {
	r.searched += digestsSize + callSize
	settled, _ := r.digests(from.ID, arc)
	respond(now, settled)
}

// holdings is what two nodes tell each other first hand: some keys, and which of them the sender holds.
// The reply is an answer.
type holdings struct {
	keys keyset.Keys
	held keyset.Bits
}

func (m holdings) Write(w *wire.Writer) { m.keys.Write(w); m.held.Write(w) }
func (m *holdings) Read(r *wire.Reader) { m.keys.Read(r); m.held.Read(r) }

// share sends some keys of the news or of the checks. A Share is repair, and waits for nothing.
func (r reconciler) share(now peer.Time, p *partner, from *keyset.Table[keyset.None], keys keyset.Keys, kind rpc.Kind, priority upkeep.Priority) {
	mine := holdings{keys, keys.Where(r.Inventory.Has)}
	done := func(now peer.Time, theirs answer, reply rpc.Reply) {
		defer r.ended(now, p, reply)
		if !reply.OK {
			for _, key := range keys {
				p.enter(key)
			}
			return
		}
		r.compareTags(now, p, mine, theirs)
		if kind == rpc.Check {
			r.searched += reply.Cost
		}
		if missing := r.take(now, p.ID, holdings{keys, theirs.held}); from == &p.checks && missing*fewKeys >= len(keys) {
			p.yield = rich
		} else if from == &p.checks {
			p.yield = barren
		}
	}
	if p.waiting = kind == rpc.Share; p.waiting {
		rpc.Call(r.Calls, now, p.Contact, kind, mine, done)
	} else if p.waiting = rpc.Maintain(r.Calls, now, p.Contact, kind, priority, mine, len(mine.held), done); !p.waiting {
		return
	}
	for _, key := range keys {
		from.Remove(key)
	}
}

func (r reconciler) serveCheck(now peer.Time, from peer.Identity, theirs holdings, respond rpc.Respond) {
	r.searched += callSize + len(theirs.keys)*len(blob.Key{})
	r.serveShare(now, from, theirs, respond)
}

func (r reconciler) serveShare(now peer.Time, from peer.Identity, theirs holdings, respond rpc.Respond) {
	r.take(now, from.ID, theirs)
	held := theirs.keys.Where(r.Inventory.Has)
	respond(now, answer{held, r.sumOfTags(theirs.alsoIn(held))})
}

// take notes what a node holds, and counts the copies that one of the two lacks. The search for those was repair after all.
func (r reconciler) take(now peer.Time, id ring.ID, theirs holdings) (missing int) {
	for i, key := range theirs.keys {
		if r.Note(key, id, theirs.held.Has(i)); theirs.held.Has(i) != r.Inventory.Has(key) {
			missing++
		}
	}
	r.searched = min(r.searched, upkeep.MaxExchange) // what was spent long ago was for something else
	credit := min(r.searched, missing*creditPerFind)
	r.searched -= credit
	r.Calls.Delivered(now, credit)
	return missing
}
