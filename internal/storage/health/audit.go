package health

import (
	"iter"
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
)

const (
	// An audit begins no more than maxRounds of calls, and one more for every fewRecords that it is about, which is enough to compare them all.
	// It begins none after auditTime. What is left is estimated, and counts as not audited.
	maxRounds, auditTime = 64, 2 * budget.Call
	// An arc of over wideArc records is narrowed down in lanes parts at once, or the round trips would use up that time.
	// One of over vastArc is divided from the start, since each weighing of it would take seconds.
	wideArc, vastArc, lanes = 32 * fewRecords, 256 * fewRecords, 4
	// fewRecords are cheaper to compare one by one than to narrow down.
	fewRecords = 1024
	// manyRecords are compared at once where much differs, as under puts. That leaves a holder's reply room for as many new copies.
	manyRecords = maxTags / 2
	// maxSearches bounds an audit's lookups of holders that only the records name.
	maxSearches = 16
)

// An audit compares the records on some arcs with the copies that there are. While they agree, that takes one small call to each holder,
// however many blobs there are. Otherwise it looks for more holders, and then narrows the difference down to its keys.
type audit struct {
	*Service
	seats  ring.Arc
	until  peer.Time
	rounds int

	asked  []peer.Contact
	silent []ring.ID
	holds  map[ring.ID]bool // has all who have answered
	named  map[ring.ID]bool // by a record

	blobs      Blobs
	freed      int64
	isStale    bool    // some of this node's records have turned out to be of freed blobs
	naming     *Losses // if set, it names those that it finds, and ends where it would have to estimate
	halted     bool
	divided    bool                      // see inLanes
	unaudited  int64                     // partitions
	missed     []presence.Missed         // on its seats
	awaited    map[ring.ID]bool          // all the labs that anybody misses
	spoken     map[ring.ID]statement     // what each lab has said of itself
	words      map[ring.ID]presence.Word // the latest on each lab
	hiddenDisk bool                      // of a machine that answers, which may have a copy of anything
	refused    bool                      // by a holder, so the counts mean nothing
}

// auditOfOwnWord has heard this node's account of the labs that are missed, and will ask nobody.
func (s *Service) auditOfOwnWord(now peer.Time, seats ring.Arc) *audit {
	a := &audit{Service: s, seats: seats, until: now + auditTime, rounds: maxRounds, holds: map[ring.ID]bool{}, named: map[ring.ID]bool{}}
	a.awaited, a.spoken, a.words = map[ring.ID]bool{}, map[ring.ID]statement{}, map[ring.ID]presence.Word{}
	a.noteMissed(s.missedOn(now, ring.Whole))
	return a
}

func (s *Service) newAudit(now peer.Time, seats ring.Arc) *audit {
	a, view := s.auditOfOwnWord(now, seats), s.Overlay.Keepers()
	for _, k := range view.From(s.Self.ID, peer.WindowSize) {
		a.invite(k.Contact)
	}
	for _, span := range placement.Audited(view, s.Self.ID) {
		list, _ := placement.PreferenceList(view, span.First)
		for _, k := range list {
			a.invite(k.Contact)
		}
	}
	for _, holder := range s.holders {
		a.invite(holder)
	}
	return a
}

// invite has a machine asked from now on. One that was silent is tried again only at another address.
func (a *audit) invite(holder peer.Contact) (isNews bool) {
	if k, inView := a.Directory.InView(holder.ID); inView {
		holder = k.Contact
	}
	i := slices.IndexFunc(a.asked, func(c peer.Contact) bool { return c.ID == holder.ID })
	switch {
	case i < 0 && len(a.asked) < maxHolders:
		a.asked = append(a.asked, holder)
	case i >= 0 && holder.Addr.IsValid() && a.asked[i] != holder && (a.isSilent(holder.ID) || !a.asked[i].Addr.IsValid()):
		a.asked[i], a.silent = holder, slices.DeleteFunc(a.silent, func(id ring.ID) bool { return id == holder.ID })
	default:
		return false
	}
	return true
}

func (a *audit) isSilent(id ring.ID) bool { return slices.Contains(a.silent, id) }

func (a *audit) answers(id ring.ID) bool {
	_, heard := a.holds[id]
	return heard && !a.isSilent(id)
}

// mayReturn reports whether a silent machine or a missing disk could still bring a copy of a blob whose record names some holders.
// A record need not name them all, and a holder may have run on after its write-off. So any lab that is missed could.
func (a *audit) mayReturn(named []ring.ID) bool {
	for id := range a.awaited {
		if !a.answers(id) && !a.words[id].Empty {
			return true
		}
	}
	inView := func(id ring.ID) bool { _, is := a.Directory.InView(id); return is }
	isAwaited := func(id ring.ID) bool { return !a.answers(id) && !a.Index.IsGivenUp(id) }
	return a.hiddenDisk || slices.ContainsFunc(a.silent, inView) || slices.ContainsFunc(named, isAwaited)
}

func (a *audit) holding() []peer.Contact {
	return slices.DeleteFunc(slices.Clone(a.asked), func(c peer.Contact) bool { return !a.holds[c.ID] })
}

func (a *audit) mayGoOn(now peer.Time) bool {
	switch {
	case a.rounds <= 0 || a.refused:
		return false
	case a.naming == nil:
		return now < a.until
	}
	return !a.naming.OK || now < a.until && len(a.naming.Losses) < maxLosses/2
}

// reach notes that all losses up to the end of an arc are named.
func (a *audit) reach(arc ring.Arc) {
	if a.naming != nil {
		a.naming.OK, a.naming.Last = true, arc.Last
	}
}

// run audits the arcs in turn, and then calls the machines that are missed, for they may only be resting.
func (a *audit) run(now peer.Time, arcs []ring.Arc, done func(peer.Time, *audit)) {
	if len(arcs) > 0 {
		parts, records := arcs[:1], int(a.Index.Count(arcs[0]))
		if a.naming == nil {
			a.rounds += records / fewRecords
		}
		if a.naming == nil && records > vastArc {
			parts = keyset.Arc(arcs[0]).Split()
		}
		inLanes(a, now, len(parts) > 1, parts, a.examineEach, func(now peer.Time) { a.run(now, arcs[1:], done) })
		return
	}
	var labs []peer.Contact
	for _, m := range a.missed {
		if !a.answers(m.ID) && !(m.Laptop && a.words[m.ID].Empty) {
			labs = append(labs, m.Contact)
		}
	}
	a.ask(now, labs, inquiry{}, func(statement) {}, func(now peer.Time) { done(now, a) })
}

func (a *audit) noteMissed(labs []presence.Missed, words []presence.Lab) {
	for _, lab := range words {
		if lab.Overrules(a.words[lab.ID]) {
			a.words[lab.ID] = lab.Word
		}
	}
	for _, lab := range labs {
		i := slices.IndexFunc(a.missed, func(m presence.Missed) bool { return m.ID == lab.ID })
		switch {
		case i < 0 && len(a.missed) < maxMissed && a.seats.Contains(lab.ID):
			a.missed = append(a.missed, lab)
		case i >= 0 && lab.Overrules(a.missed[i]):
			a.missed[i] = lab
		}
		if len(a.awaited) < maxHolders+maxMissed { // so that not all of them can have answered
			a.awaited[lab.ID] = true
		}
	}
}

// ask is one round of calls.
func (a *audit) ask(now peer.Time, holders []peer.Contact, q inquiry, heard func(statement), done func(peer.Time)) {
	a.rounds--
	for _, to := range holders {
		if !to.Addr.IsValid() && to.ID != a.Self.ID && !a.isSilent(to.ID) {
			a.silent = append(a.silent, to.ID)
		}
	}
	holders = slices.DeleteFunc(slices.Clone(holders), func(c peer.Contact) bool { return a.isSilent(c.ID) })
	q.seats, q.silent = a.seats, slices.Clone(a.silent[:min(len(a.silent), maxHolders)])
	if q.detail == withFellows || q.detail == byKey { // a copy may be missing
		q.seats = ring.Whole
	}
	one := rpc.Countdown(now, len(holders), done)
	for _, to := range holders {
		rpc.Call(a.Calls, now, to, rpc.Tally, q, func(now peer.Time, m statement, reply rpc.Reply) {
			if reply.OK {
				a.spoken[to.ID] = statement{unreadable: m.unreadable, isLab: m.isLab, handedOver: m.handedOver, hasResigned: m.hasResigned, troubles: m.troubles}
			}
			if reply.OK && !m.unreadable {
				a.holds[to.ID], a.refused = a.holds[to.ID] || m.holds, a.refused || m.refused
				a.hiddenDisk = a.hiddenDisk || m.hasHiddenDisk
				a.noteMissed(m.missed, m.words)
				heard(m)
			} else {
				a.silent = append(a.silent, to.ID)
			}
			one(now)
		})
	}
}

// records leaves out those that promise no copy: of blobs that were taken down, tentative ones, and aliases.
func (s *Service) records(first blob.Key, last ring.ID) iter.Seq2[blob.Key, keyindex.Location] {
	return func(yield func(blob.Key, keyindex.Location) bool) {
		for r := range s.Index.From(first, last) {
			if !partition.IsAlias(r.Key) && !r.IsTentative() && !s.Inventory.Banned(r.Key) && !yield(r.Key, r.Location) {
				return
			}
		}
	}
}

// A balance sets the records on an arc against what all its holders have said.
type balance struct {
	tally
	arc      ring.Arc
	records  int64
	recorded uint64 // the sum of their tags
}

func (b balance) even() bool { return b.discord == 0 && b.keys == b.recorded && b.Held() == b.records }

// weigh reads the records first, since a blob has its copies before it has a record. It tells whether it has learnt more of who holds them.
func (a *audit) weigh(now peer.Time, q inquiry, done func(now peer.Time, parts []balance, isNews bool)) {
	var parts []balance
	for _, arc := range q.parts() {
		parts = append(parts, balance{arc: arc})
	}
	part := 0
	visit := func(key blob.Key, at keyindex.Location) {
		if at.IsFreed() {
			if q.detail == inAll { // which each arc is weighed in once
				a.freed++
			}
			return
		}
		for key.Position() > parts[part].arc.Last {
			part++
		}
		parts[part].records++
		parts[part].recorded += tagOf(key)
		if q.detail == withFellows {
			for _, id := range at.Holders() {
				a.named[id] = true
			}
		}
	}
	var fellows []peer.Contact
	heard := func(m statement) {
		for i := range min(len(parts), len(m.tallies)) {
			parts[i].add(m.tallies[i])
		}
		fellows = append(fellows, m.fellows...)
	}
	env.Scan(a.Env, now, a.records, q.arc, visit, func(now peer.Time) {
		wereSilent := len(a.silent)
		a.ask(now, a.asked, q, heard, func(now peer.Time) {
			isNews := len(a.silent) > wereSilent
			for _, fellow := range fellows {
				isNews = a.invite(fellow) || isNews
			}
			done(now, parts, isNews)
		})
	})
}

func (a *audit) examineEach(now peer.Time, arcs []ring.Arc, done func(peer.Time)) {
	if len(arcs) == 0 {
		done(now)
		return
	}
	a.examine(now, arcs[0], inAll, func(now peer.Time) { a.examineEach(now, arcs[1:], done) })
}

// examine weighs a whole arc, until it is even or no more holders turn up.
func (a *audit) examine(now peer.Time, arc ring.Arc, how detail, done func(peer.Time)) {
	a.weigh(now, inquiry{detail: how, arc: arc}, func(now peer.Time, whole []balance, isNews bool) {
		switch {
		case whole[0].even() || !a.mayGoOn(now):
			a.settle(now, whole, done)
		case how == inAll || isNews:
			a.examine(now, arc, withFellows, done)
		default:
			a.seekNamed(now, func(now peer.Time, found bool) {
				if found {
					a.examine(now, arc, withFellows, done)
				} else {
					a.settle(now, whole, done)
				}
			})
		}
	})
}

// seekNamed looks up the holders that the records name, and nobody else has.
func (a *audit) seekNamed(now peer.Time, done func(now peer.Time, found bool)) {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(a.named)), func(id ring.ID) bool { return a.isSilent(id) || a.answers(id) })
	a.Rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] }) // or the dead could hide the others for good
	ids = ids[:min(len(ids), maxSearches)]
	isNews := false
	one := rpc.Countdown(now, len(ids), func(now peer.Time) { done(now, isNews) })
	for _, id := range ids {
		a.Directory.Seek(now, id, func(now peer.Time, at peer.Contact) {
			isNews = a.invite(at) && at.Addr.IsValid() || isNews
			one(now)
		})
	}
}

// settle counts the blobs of some arcs in turn, and first narrows down those that are not even.
func (a *audit) settle(now peer.Time, parts []balance, done func(peer.Time)) {
	if len(parts) == 0 || a.halted {
		done(now)
		return
	}
	b, count := parts[0], a.comparable(parts)
	next := func(now peer.Time) { a.settle(now, parts[1:], done) }
	switch {
	case b.even():
		a.believe(b)
		a.reach(b.arc)
		next(now)
	case !a.mayGoOn(now):
		a.believe(b)
		a.halted = a.naming != nil
		a.unaudited += int64(partition.At(b.arc.Last)-partition.At(b.arc.First)) + 1
		next(now)
	case count > 0:
		a.compare(now, ring.Arc{First: b.arc.First, Last: parts[count-1].arc.Last}, func(now peer.Time) { a.settle(now, parts[count:], done) })
	default:
		a.weigh(now, inquiry{detail: byPart, arc: b.arc}, func(now peer.Time, parts []balance, _ bool) {
			inLanes(a, now, b.records > wideArc, parts, a.settle, next)
		})
	}
}

// inLanes does some work on the parts of an arc, in shares side by side if that is wide. It divides an audit only once,
// and not one that names losses, which must come in the order of their keys.
func inLanes[T any](a *audit, now peer.Time, isWide bool, parts []T, work func(peer.Time, []T, func(peer.Time)), done func(peer.Time)) {
	if a.divided || a.naming != nil || !isWide {
		work(now, parts, done)
		return
	}
	a.divided = true
	shares := slices.Collect(slices.Chunk(parts, (len(parts)+lanes-1)/lanes))
	one := rpc.Countdown(now, len(shares), func(now peer.Time) {
		a.divided = false
		done(now)
	})
	for _, share := range shares {
		work(now, share, one)
	}
}

// comparable is how many of some arcs in a row to compare key by key, in one round. With none, the first is to be narrowed down.
func (a *audit) comparable(parts []balance) (count int) {
	room := int64(fewRecords)
	if a.naming == nil && slices.ContainsFunc(parts[1:], func(b balance) bool { return !b.even() }) {
		room = manyRecords
	}
	for _, b := range parts {
		room -= max(b.records, b.Held())
		if b.even() || room < 0 && (count > 0 || b.arc.First != b.arc.Last) {
			break
		}
		count++
	}
	return count
}

// believe takes the holders' counts as they are.
func (a *audit) believe(b balance) {
	lacking := max(0, b.records-b.Held()-b.Unsure)
	b.Unsure = 0
	switch {
	case b.discord != 0, a.isStale:
		b.Unsure = lacking
	case lacking > 0 && a.mayReturn(slices.Sorted(maps.Keys(a.named))):
		b.None, b.Awaited = lacking, lacking
	default:
		b.None = lacking
	}
	addNumbers(a.blobs.numbers(), b.numbers())
}

// compare counts the copies of each key on an arc. No holder's word on another comes into it.
func (a *audit) compare(now peer.Time, arc ring.Arc, done func(peer.Time)) {
	var records []keyindex.Record
	copies, away := map[uint64]int{}, map[uint64]bool{}
	note := func(key blob.Key, at keyindex.Location) {
		if !at.IsFreed() {
			records = append(records, keyindex.Record{Key: key, Location: at})
		}
	}
	heard := func(m statement) {
		for _, tag := range m.tags {
			copies[tag]++
		}
		for _, tag := range m.away {
			away[tag] = true
		}
	}
	count := func(now peer.Time) {
		var bare []keyindex.Record
		for _, r := range records {
			if n := copies[tagOf(r.Key)]; n > 0 {
				a.blobs.count(n)
			} else {
				bare = append(bare, r)
			}
			delete(copies, tagOf(r.Key))
		}
		for _, n := range copies {
			if n >= placement.SafeCopies { // or else it cannot have been acknowledged
				a.blobs.count(n)
			}
		}
		a.excuseFreed(now, bare, func(now peer.Time, lost []keyindex.Record) {
			for _, r := range lost {
				a.noteLoss(Loss{r.Key, away[tagOf(r.Key)] || a.mayReturn(r.Holders())})
			}
			a.reach(arc)
			done(now)
		})
	}
	env.Scan(a.Env, now, a.records, arc, note, func(now peer.Time) { a.ask(now, a.asked, inquiry{detail: byKey, arc: arc}, heard, count) })
}

func (a *audit) noteLoss(loss Loss) {
	a.blobs.None++
	if loss.Awaited {
		a.blobs.Awaited++
	}
	if a.naming != nil && len(a.naming.Losses) < maxLosses {
		a.naming.Losses = append(a.naming.Losses, loss)
	}
}
