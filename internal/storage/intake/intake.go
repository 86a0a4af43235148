// Package intake is a keeper's side of a put or a repair: it decides whether to take a copy, fetches it,
// and learns who else holds it. A put's copy is fetched at once. Repairs come in batches, which wait in line by risk.
package intake

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/role"
	"driftwood/internal/tag"
	"driftwood/internal/traffic"
)

// Parts is what the intake works with.
type Parts struct {
	*env.Env
	Inventory *inventory.Inventory
	Index     *keyindex.Index
	Partners  *partners.Table
	Fetcher   *fetch.Fetcher
	Role      *role.Role
	Quotas    *tag.Quotas
	// MayRecord guesses whether a partition can record a key.
	MayRecord func(partition.ID) bool
}

// Intake is one node's.
type Intake struct {
	Parts
	// RepairedCopies and RepairedBytes count what has arrived other than for puts.
	RepairedCopies, RepairedBytes int64
	// Abandoned has the copies whose put was never recorded. Repair takes them out.
	Abandoned map[blob.Key]bool
	// These are to be kept up to date: the share of the store's placement.Exposure, its copies that have no record here,
	// and the records of blobs that were taken down.
	Exposed               float64
	Unrecorded, TakenDown int
	// Yielding is for repair to set. It is the room that could be freed for blobs at risk.
	Yielding func() int64

	arriving map[blob.Key][]*arrival
	putBy    map[blob.Key]ring.ID  // of the copies whose put has yet to end
	incoming map[ring.ID]int64     // the room of each publisher's puts that are on their way
	loads    [traffic.Classes]load // what is under way
	line     []*batch
	claims   claims
	ended    int64 // the progress of the arrivals that are over
}

// An arrival is one copy on its way from one sender. Senders share none, or one could drip a false body in the way of all.
type arrival struct {
	sender  ring.ID
	purpose env.Purpose
	ousted  bool         // its place has gone to another sender
	fetch   *fetch.Fetch // nil until there is one, and while a copy that was here already is hashed
	waiters []func(peer.Time, Receipt)
}

// willDoFor reports whether a later arrival of the same blob loses nothing by waiting for this one. A lesser repair may crawl.
func (a *arrival) willDoFor(later *arrival) bool {
	return a.purpose == env.ForPut || later.purpose.IsRepair() && a.purpose.Class() >= later.purpose.Class()
}

func (a *arrival) progress() int64 {
	if a.fetch == nil {
		return 0
	}
	return a.fetch.Received()
}

// batch is one call's repairs.
type batch struct {
	Requests
	from    peer.Identity
	started int
	ended   func(now peer.Time, place int, receipt Receipt)
}

// load is some requests, counted by their senders.
type load struct {
	senders map[ring.ID]int
	count   int
	bytes   int64
}

func (l *load) add(sender ring.ID, size int64, change int) {
	if l.senders[sender] += change; l.senders[sender] == 0 {
		delete(l.senders, sender)
	}
	l.count, l.bytes = l.count+change, l.bytes+int64(change)*placement.Footprint(size)
}

// admits lets a sender that has under an even share go beyond the bound, since those that fill it may send nothing on purpose.
func (l *load) admits(sender ring.ID) bool {
	own := l.senders[sender]
	return own < maxPerSender && (l.count < maxOfAKind || l.count < 2*maxOfAKind && own < maxOfAKind/(len(l.senders)+1))
}

const (
	// These bound the disk work of each class that others can have this node do at once. Spare copies get half.
	maxOfAKind, maxRepairBytes = 64, 32 << 20
	// A copy takes the places of so many of the next class, which therefore begins few until the riskier ones are done.
	precedence = 4
	// No one sender may take all the places.
	maxPerSender = 48
	// maxLine is the batches that a hundred honest holders may have waiting, and maxLineEach the most that one could.
	maxLine, maxLineEach = 4096, 512
	// headStart is how long a repair waits for another holder's of the same blob, which nearly always makes it needless.
	headStart = budget.Refresh / 2
	// leastFlow earns another head start. It is about 64 KB/s.
	leastFlow = 2 << 20
	// maxAbandoned is three minutes of puts at ninety a second. Those beyond it are repaired like acknowledged blobs.
	maxAbandoned = 1 << 14
	// putsHeadStart is headStart for a put's, which any publisher can make crawl.
	putsHeadStart = budget.Call
)

var (
	errNoSource = errors.New("no holder could send it")
	errOusted   = errors.New("another sender needed its place")
)

// New begins to serve.
func New(parts Parts) *Intake {
	n := &Intake{Parts: parts, Abandoned: map[blob.Key]bool{}, arriving: map[blob.Key][]*arrival{}, putBy: map[blob.Key]ring.ID{}, incoming: map[ring.ID]int64{}}
	for class := range n.loads {
		n.loads[class].senders = map[ring.ID]int{}
	}
	rpc.Handle(n.Calls, rpc.Store, n.servePut)
	rpc.Handle(n.Calls, rpc.Confirm, n.serveConfirm)
	rpc.Handle(n.Calls, rpc.Copy, n.serveRepairs)
	return n
}

func (n *Intake) servePut(now peer.Time, from peer.Identity, put Put, respond rpc.Respond) {
	r := put.Request
	r.Tags = tag.Of(from.ID, put.Claim)
	switch refusal := n.refusal(r); {
	case r.Reason != placement.Put || !from.MayPublish || !n.Index.MayFile(r.Key, from.ID):
		respond(now, NoRight)
	case (refusal == Stored || refusal == NoRoom) && !n.isWithinQuota(from, r.Key) && !n.isAllowed(now, from.ID, put):
		respond(now, OverQuota)
	case refusal != Stored:
		respond(now, refusal)
	case r.IfRecordable && !n.MayRecord(partition.Of(r.Key)):
		respond(now, Doubtful)
	case !n.loads[traffic.Client].admits(from.ID) && !n.displace(now, from.ID):
		respond(now, Busy)
	default:
		n.Peers.Processor.Serve(now, traffic.Body(r.Size))
		ended := n.expect(from.ID, r)
		a := n.take(now, from, r, func(now peer.Time, receipt Receipt) {
			ended()
			respond(now, receipt)
		})
		respond(now, rpc.Progress(a.progress))
	}
}

// isWithinQuota counts the publisher's puts that are on their way. A copy that is here already takes no room, so no tag is refused.
func (n *Intake) isWithinQuota(from peer.Identity, key blob.Key) bool {
	charged := n.Inventory.Charged(from.ID, key.IsNote())
	if !key.IsNote() {
		charged += n.incoming[from.ID]
	}
	_, limit := n.Bodies.Space()
	isRepeat := slices.ContainsFunc(n.arriving[key], func(a *arrival) bool { return a.sender == from.ID })
	return n.Inventory.Has(key) || isRepeat || n.Quotas.Of(from.ID, from.MayStore).Admits(limit, charged, key.IsNote())
}

// isAllowed charges the allowance for a put that says it is no new data. Nobody can check that, so the allowance bounds a cheat.
func (n *Intake) isAllowed(now peer.Time, publisher ring.ID, put Put) bool {
	return put.BeyondQuota && n.Budget.Grant(now, publisher, budget.Allowance, int(placement.Footprint(put.Size)))
}

// expect notes the room of a publisher's new copy, until the result is called.
func (n *Intake) expect(publisher ring.ID, r Request) (ended func()) {
	room := placement.Footprint(r.Size)
	if n.Inventory.Has(r.Key) {
		room = 0
	}
	n.incoming[publisher] += room
	return func() {
		if n.incoming[publisher] -= room; n.incoming[publisher] == 0 {
			delete(n.incoming, publisher)
		}
	}
}

// displace makes room for a sender that has next to none. It stops the put that has brought least, of the sender that has most.
func (n *Intake) displace(now peer.Time, sender ring.ID) bool {
	const few = 4
	places := n.loads[traffic.Client].senders
	if places[sender] >= few || n.loads[traffic.Client].count >= 3*maxOfAKind { // a put counts until its transfer has stopped
		return false
	}
	var victim *arrival
	for _, key := range slices.SortedFunc(maps.Keys(n.arriving), blob.Key.Compare) {
		for _, a := range n.arriving[key] {
			if a.purpose == env.ForPut && !a.ousted && a.fetch != nil && places[a.sender] > places[sender]+1 &&
				(victim == nil || cmp.Or(places[victim.sender]-places[a.sender], cmp.Compare(a.progress(), victim.progress())) < 0) {
				victim = a
			}
		}
	}
	if victim != nil {
		victim.ousted = true
		victim.fetch.Stop(now, errOusted)
	}
	return victim != nil
}

// serveConfirm asks the disk, for the inventory is the last to hear that a volume hangs or has been emptied.
func (n *Intake) serveConfirm(_ peer.Time, from peer.Identity, m Confirmation, respond rpc.Respond) {
	n.Bodies.Touch(m.Key, func(now peer.Time, there bool) {
		if there {
			n.keep(now, Request{Key: m.Key, Reason: placement.Put, Tags: tag.Of(from.ID, m.Claim)}, func(now peer.Time, receipt Receipt) { respond(now, receipt) })
		} else {
			respond(now, NoBody)
		}
	})
}

// keep is the only source of a Stored that leaves this node, whether the copy is new or was here already.
func (n *Intake) keep(now peer.Time, r Request, done func(peer.Time, Receipt)) {
	answer := func(now peer.Time, kept keyset.Bits) {
		switch {
		case kept.Has(0):
			done(now, Stored)
		case n.Inventory.Has(r.Key):
			done(now, Busy)
		default:
			done(now, NoBody)
		}
	}
	if r.Reason == placement.Put {
		n.Partners.TellOthers(n.Inventory.Claim(now, keyset.Keys{r.Key}, r.Tags, answer))
	} else {
		n.Partners.TellOthers(n.Inventory.Keep(now, keyset.Keys{r.Key}, tag.Sets{r.Tags}.At, answer))
	}
}

func (n *Intake) serveRepairs(now peer.Time, from peer.Identity, requests Requests, respond rpc.Respond) {
	behind, own := 0, 0
	for _, b := range n.line {
		if b.Requests[0].Reason >= requests[0].Reason {
			behind++
		}
		if b.from.ID == from.ID {
			own++
		}
	}
	if len(n.line) >= maxLine || own >= maxLineEach {
		respond(now, Outcome{})
		return
	}
	respond(now, rpc.Progress(n.progress))
	m, waiting := Outcome{Stored: make(keyset.Bits, (len(requests)+7)/8)}, len(requests)
	n.line = slices.Insert(n.line, behind, &batch{Requests: requests, from: from, ended: func(now peer.Time, i int, receipt Receipt) {
		if receipt == Stored {
			m.Stored[i/8] |= 1 << (i % 8)
			n.Partners.Note(requests[i].Key, from.ID, true)
		}
		if waiting--; waiting == 0 {
			m.Used, m.Limit = n.Bodies.Space()
			m.Reserve, m.Yielding = n.Reserve(), n.Yielding()
			if requests[0].Reason == placement.Stranded {
				m.ForStranded = n.roomForStranded()
			}
			respond(now, m)
			n.Calls.Wasted(now, m.Waste(rpc.Size(requests)+rpc.Size(m), requests))
		}
	}})
	n.advance(now)
}

// progress grows while any body arrives, so a batch that waits its turn is not given up.
func (n *Intake) progress() int64 {
	sum := n.ended
	for _, arrivals := range n.arriving {
		for _, a := range arrivals {
			sum += a.progress()
		}
	}
	return sum
}

// advance starts the repairs that there is room for.
func (n *Intake) advance(now peer.Time) {
	n.line = slices.DeleteFunc(n.line, func(b *batch) bool {
		for ; b.started < len(b.Requests) && n.hasPlace(now, b.from.ID, b.Requests[b.started]); b.started++ {
			i, r := b.started, b.Requests[b.started]
			if refusal := n.refusal(r); refusal != Stored {
				b.ended(now, i, refusal)
				continue
			}
			n.take(now, b.from, r, func(now peer.Time, receipt Receipt) {
				b.ended(now, i, receipt)
				n.Alarms.Set(now, n.advance)
			})
		}
		return b.started == len(b.Requests)
	})
}

// hasPlace counts the copies of a repair's own class and of those that go first. So it never waits for a lesser one to end.
func (n *Intake) hasPlace(now peer.Time, sender ring.ID, r Request) bool {
	class := r.Purpose().Class()
	var count, own, senders int
	var bytes int64
	for _, l := range slices.Backward(n.loads[class:]) {
		count, bytes = precedence*count+l.count, bytes+l.bytes
		own, senders = own+l.senders[sender], max(senders, len(l.senders))
	}
	if senders == 1 && own == 0 { // the one that has all the places may be sending slowly on purpose
		return true
	}
	places, room, wanted := maxOfAKind/2, int64(maxRepairBytes/2), maxOfAKind
	if class.AtRisk() { // their holders give way first, which keeps the batches whole
		places, room, wanted = maxOfAKind, maxRepairBytes, 4*maxOfAKind
	}
	return count < min(places, n.Peers.Leeway(now, class, wanted)) && bytes < room && own < maxPerSender
}

// Reserve is the room that only blobs with under three live copies may take. The blobs that the store lacks
// are those that it has only a record of, and are taken to be as large as its own.
func (n *Intake) Reserve() int64 {
	used, limit := n.Bodies.Space()
	held := n.Inventory.Len()
	lacking := used / int64(max(held, 1)) * int64(max(n.Index.Len()-n.Index.Freed-n.TakenDown-(held-n.Unrecorded), 0))
	others, limits := n.Partners.NotClosed()
	keepers := max(len(n.Overlay.Keepers().List), 1+others) // those that have crashed still count
	reserve := placement.Reserve(limit, int64(n.Exposed*float64(used)), lacking, keepers)
	if used == 0 || !placement.Filling(used, limit) {
		return reserve
	}
	// Keepers that are too small to mend a third of this store do not stop its puts, or to add one would leave a network with less room.
	if room, bounded := placement.Mendable(append(limits, limit), keepers); bounded && placement.Filling(room, limit) {
		share := float64(used) / float64(used+lacking)
		return max(reserve, limit-int64(share*float64(room)))
	}
	return reserve
}

// roomForStranded leaves the cache alone, since behind a cut that is much of what a campus can still read.
func (n *Intake) roomForStranded() int64 {
	used, limit := n.Bodies.Space()
	for _, l := range n.loads {
		used += l.bytes
	}
	return placement.StrandedRoom(n.Inventory.ExtraRoom()+n.loads[traffic.Stranded].bytes, used, limit, max(n.Reserve(), n.Bodies.Cached()))
}

// refusal is Stored if there is none.
func (n *Intake) refusal(r Request) Receipt {
	used, limit := n.Bodies.Space()
	switch {
	case r.Displaces:
		limit += n.Yielding()
	case r.Purpose().Class().AtRisk():
		used += n.claims.waiting
	default: // those that are on their way could fill the room that it must leave
		for _, l := range n.loads {
			used += l.bytes
		}
	}
	reserve := n.Reserve()
	if r.Key.IsNote() && r.Reason == placement.Put { // or no course could be retired to make room
		reserve /= 2
	}
	fits := placement.Takes(r.Reason, r.Size, used, limit, reserve)
	if r.Reason == placement.Stranded {
		fits = placement.Footprint(r.Size) <= n.roomForStranded()
	}
	switch {
	case n.Inventory.Banned(r.Key):
		return Banned
	case !n.Role.TakesCopies():
		return NotKeeper
	case !n.Inventory.Has(r.Key) && !(n.Bodies.Writable() && fits):
		return NoRoom
	}
	return Stored
}

// take sees to it that there is a sound copy, and calls done later.
func (n *Intake) take(now peer.Time, from peer.Identity, r Request, done func(peer.Time, Receipt)) *arrival {
	others, a := n.arriving[r.Key], &arrival{sender: from.ID, purpose: r.Purpose()}
	if i := slices.IndexFunc(others, func(o *arrival) bool { return o.sender == from.ID && o.willDoFor(a) }); i >= 0 {
		a = others[i]
	} else {
		n.arriving[r.Key] = append(others, a)
		n.begin(now, from, r, a, others)
	}
	l := &n.loads[r.Purpose().Class()]
	l.add(from.ID, r.Size, 1)
	a.waiters = append(a.waiters, func(now peer.Time, receipt Receipt) {
		if l.add(from.ID, r.Size, -1); receipt == Stored {
			n.keep(now, r, done)
		} else {
			done(now, receipt)
		}
	})
	return a
}

// begin stores a copy. A repair lets an earlier arrival of the same blob try first, so that a slow link carries it once.
func (n *Intake) begin(now peer.Time, from peer.Identity, r Request, a *arrival, earlier []*arrival) {
	begun := false
	store := func(now peer.Time) {
		if !begun {
			begun = true
			n.store(now, from, r, a)
		}
	}
	i, wait := slices.IndexFunc(earlier, func(o *arrival) bool { return o.purpose.IsRepair() && o.willDoFor(a) }), headStart
	if i < 0 {
		i, wait = len(earlier)-1, putsHeadStart
	}
	if a.purpose.IsRepair() && i >= 0 {
		earlier[i].waiters = append(earlier[i].waiters, func(now peer.Time, _ Receipt) { n.Alarms.Set(now, store) })
		n.outwait(now, earlier[i], r.Size, wait, store)
	} else {
		store(now)
	}
}

// outwait calls then once an arrival has had its head start, and has stopped flowing. A large body may need minutes on a slow link.
// A false one gains no more time than a true one of that size would take.
func (n *Intake) outwait(now peer.Time, earlier *arrival, size int64, wait time.Duration, then func(peer.Time)) {
	had := earlier.progress()
	n.Alarms.Set(now+wait, func(now peer.Time) {
		if has := earlier.progress(); has-had >= leastFlow && has < size && earlier.purpose.IsRepair() {
			n.outwait(now, earlier, size, wait, then)
		} else {
			then(now)
		}
	})
}

func (n *Intake) finish(now peer.Time, key blob.Key, a *arrival, receipt Receipt) {
	if n.arriving[key] = slices.DeleteFunc(n.arriving[key], func(o *arrival) bool { return o == a }); len(n.arriving[key]) == 0 {
		delete(n.arriving, key)
	}
	n.ended += a.progress() + 1
	for _, done := range a.waiters {
		done(now, receipt)
	}
}

// store hashes the copy that the node has, or else fetches one.
func (n *Intake) store(now peer.Time, from peer.Identity, r Request, a *arrival) {
	if has := n.Inventory.Has(r.Key); !has && r.Displaces {
		n.awaitRoom(now, from, r, a)
		return
	} else if !has {
		n.pull(now, from, r, a)
		return
	}
	n.Inventory.SetLeaving(r.Key, false)
	const leastCost = 16 << 10 // of opening a file
	if wait := n.Budget.Reserve(now, from.ID, budget.Rehashes, int(max(n.Bodies.Size(r.Key), leastCost))); wait > 0 {
		n.Alarms.Set(now+wait, func(peer.Time) { n.check(from, r, a) })
	} else {
		n.check(from, r, a)
	}
}

func (n *Intake) check(from peer.Identity, r Request, a *arrival) {
	n.Inventory.Check(r.Key, func(now peer.Time, sound bool) {
		switch {
		case sound:
			n.confirm(now, from, r, a)
		case n.Inventory.Has(r.Key): // it cannot be read just now
			n.finish(now, r.Key, a, Busy)
		default:
			n.pull(now, from, r, a)
		}
	})
}

// confirm ends an arrival whose copy was here already, and is sound.
func (n *Intake) confirm(now peer.Time, from peer.Identity, r Request, a *arrival) {
	n.Inventory.SetLeaving(r.Key, false)
	for _, holder := range r.Holders {
		n.Partners.Inquire(now, from.ID, r.Key, holder.Contact)
	}
	n.finish(now, r.Key, a, Stored)
}

// pull uses the ticket or the body that the sender has sent, if any. Otherwise, or if that fails, it asks every holder.
func (n *Intake) pull(now peer.Time, from peer.Identity, r Request, a *arrival) {
	if n.Index.Orders.Revoked[from.ID] { // while its request waited
		n.finish(now, r.Key, a, NoRight)
		return
	}
	f := n.Fetcher.New(r.Key, r.Purpose())
	a.fetch = f
	f.Dry = func(now peer.Time) {
		f.Dry = func(now peer.Time) { f.Finish(now, errNoSource) }
		for _, source := range append(r.Holders, fetch.Referral{Contact: from.Contact, Pass: r.Pass}) {
			if source.Addr.IsValid() {
				f.Ask(now, source)
			}
		}
		f.Advance(now)
	}
	f.Done = func(now peer.Time, err error) {
		switch {
		case errors.Is(err, env.ErrNoRoom):
			n.finish(now, r.Key, a, NoRoom)
		case err != nil:
			n.finish(now, r.Key, a, NoBody)
		case n.Inventory.Banned(r.Key):
			n.Inventory.Delete(r.Key)
			n.finish(now, r.Key, a, Banned)
		case n.Inventory.Has(r.Key): // another sender was quicker
			n.confirm(now, from, r, a)
		default:
			n.arrived(now, from.ID, r, f.Size)
			n.finish(now, r.Key, a, Stored)
		}
	}
	if len(r.Ticket)+len(r.Body) > 0 {
		f.Consider(now, fetch.Answer{Has: true, Offer: env.Offer{Size: r.Size, Ticket: r.Ticket, Body: r.Body}}, rpc.Reply{OK: true, From: from})
	}
	f.Advance(now)
}

// arrived takes the sender's word for who else holds a new copy. Heartbeats will show if that is wrong.
func (n *Intake) arrived(now peer.Time, sender ring.ID, r Request, size int64) {
	if n.Inventory.Arrive(r.Key, r.Tags); r.Reason == placement.Put {
		n.Inventory.SetPutting(r.Key, true) // but not for ever: its publisher may go
		n.putBy[r.Key] = sender
		ended := func() bool { return n.putBy[r.Key] != sender }
		n.Alarms.SetUnless(now+2*budget.Settle, ended, func(peer.Time) {
			if n.endPut(r.Key); len(n.Abandoned) < maxAbandoned && n.Inventory.Has(r.Key) {
				n.Abandoned[r.Key] = true
			}
		})
		return
	}
	n.RepairedCopies++
	n.RepairedBytes += size
	if n.Inventory.SetExtra(r.Key, r.Reason == placement.Stranded); r.Reason == placement.Stranded {
		n.Partners.Note(r.Key, sender, true) // an extra copy's first other holder is its source
	}
	for i, holder := range r.Holders {
		if n.Partners.Believe(now, sender, r.Key, holder.Contact, true); !holder.Addr.IsValid() {
			n.Partners.Await(now, holder.ID, r.absenceOf(i))
		}
	}
}

// Written is told of each record that a publisher brings. It ends that publisher's put, and names the holders to each other.
func (n *Intake) Written(now peer.Time, publisher ring.ID, record keyindex.Record) {
	putting := n.Inventory.Putting(record.Key) && n.putBy[record.Key] == publisher
	ends := putting && slices.Contains(record.Holders(), n.Self.ID)
	for _, id := range record.Holders() {
		if putting {
			n.Partners.Believe(now, publisher, record.Key, peer.Contact{ID: id}, !ends)
		} else { // any publisher can send a record of any key, as often as it likes
			n.Partners.Inquire(now, publisher, record.Key, peer.Contact{ID: id})
		}
	}
	if ends {
		n.endPut(record.Key)
	}
}

func (n *Intake) endPut(key blob.Key) {
	delete(n.putBy, key)
	n.Inventory.SetPutting(key, false)
}
