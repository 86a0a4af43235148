package repair

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/traffic"
	"driftwood/internal/upkeep"
)

// A batch takes one step for each of some blobs: a new copy, a deletion, or a new record. Each then gets in line
// again. The blobs share their lookups, and each other node gets one call for all that concerns it.
type batch struct {
	*Repairer
	keys []blob.Key // yet to be decided on, in order

	span    partition.Span // that has these candidates
	list    []peer.Info
	located bool

	copies  calls[intake.Request]
	vouches calls[*deletion]
}

const (
	// A body under ticketBelow is fetched from the sender alone, which saves asking the holders. A larger one is worth their help.
	ticketBelow = 1 << 20
	// choices is how many keepers may be passed over for being slow, and one more.
	choices = 4
	// fewRequests cost little more than one.
	fewRequests = 4
	// trialBytes is about what one request costs, with its refusal.
	trialBytes = 400
	// A call is late after a minute and its bytes' time at lateRate, whatever progress the keeper tells of.
	lateRate = 256 << 10
)

func (b *batch) decide(now peer.Time) {
	for ; len(b.keys) > 0; b.keys = b.keys[1:] {
		key := b.keys[0]
		a := b.assess(key)
		counted := a.copies
		if a.priority == shedding { // the others must be enough without this node
			counted = liveOthers(a.copies)
			if a.need = b.needWithout(key, counted); a.need.Reason != placement.None {
				a.need.Reason = b.wouldShed(key, a.copies)
			}
		} else if b.Role.Draining && a.need.Reason != placement.None {
			a.need.Reason = max(a.need.Reason, placement.Drain)
		}
		switch {
		case a.priority == nothing:
			b.release(now, key)
		case a.priority == trimming:
			b.trim(now, key, liveOthers(a.copies))
		case a.need.Reason == placement.None && a.priority == shedding:
			b.giveUp(now, key, counted, placement.Copies)
		case a.need.Reason == placement.None:
			b.relocate(key)
			b.release(now, key)
		case !b.keepsPace(now, a.priority.class()):
			b.putBack(key, a.priority)
		case !b.located || !b.span.Contains(partition.Of(key)):
			b.locate(now, partition.Of(key))
			b.flush(now) // what is decided need not wait for a lookup
			return
		default:
			b.copy(now, key, a, counted)
		}
	}
	b.flush(now)
}

func (b *batch) flush(now peer.Time) {
	for _, c := range b.copies {
		claims := make([]*claim, len(c.items))
		for i, request := range c.items {
			claims[i] = b.working[request.Key]
			claims[i].sent = true
		}
		b.send(now, c.to, c.items, claims)
	}
	for _, c := range b.vouches {
		b.askToVouch(now, c.to, c.items)
	}
	b.copies, b.vouches = nil, nil
}

// calls is what a batch has for each other node.
type calls[T any] []call[T]

type call[T any] struct {
	to    peer.Info
	items []T
}

func (all *calls[T]) add(to peer.Info, item T, most int) {
	i := slices.IndexFunc(*all, func(c call[T]) bool { return c.to.ID == to.ID && len(c.items) < most })
	if i < 0 {
		i, *all = len(*all), append(*all, call[T]{to: to})
	}
	(*all)[i].items = append((*all)[i].items, item)
}

// locate finds the candidates for a run of keys, and goes on deciding. While nothing comes of this node's repairs,
// their lookups are maintenance, and the keepers in view must do if there is no room for that.
func (b *batch) locate(now peer.Time, p partition.ID) {
	found := func(now peer.Time, list []peer.Info) {
		if b.located, b.list, b.span = true, list, partition.Everything; len(list) > 0 {
			b.span = partition.LedFrom(p, list[0].ID)
		}
		b.decide(now)
	}
	if b.retryGap == 0 {
		b.Directory.Candidates(now, p, found)
		return
	}
	if !b.Ceiling.Fits(now, upkeep.Routine, budget.LookupBytes) {
		list, _ := placement.PreferenceList(b.Overlay.Keepers(), p)
		found(now, list)
		return
	}
	b.Ceiling.Bill(func() { b.Directory.Candidates(now, p, found) })
}

// copy chooses the keeper for one more copy. If there is none, a drain makes do with three, and any other step has failed for now.
func (b *batch) copy(now peer.Time, key blob.Key, a assessment, counted []placement.Copy) {
	size, class := b.Bodies.Size(key), b.working[key].class
	// However urgent, a copy for the night may not take the room that a store keeps for puts and for certain losses.
	forNight := a.need.Reason >= placement.Urgent && placement.SafeUnlessLostAsleep(counted) && !b.Role.Draining
	// A drain may take that room only for a blob that it would leave with under three copies.
	forThird := a.need.Reason < placement.Urgent && b.Role.Draining && len(liveOthers(a.copies)) < placement.SafeCopies
	refused := !b.Role.Draining && b.seemsRefused(key)
	displaces := false
	requestTo := func(k peer.Info) intake.Request {
		r := intake.Request{Key: key, Size: size, Reason: a.need.Reason, Displaces: displaces, Tags: b.Inventory.Tags(key)}
		switch s := b.stores[k.ID]; {
		case forThird && !s.hasRoom(k, r):
			r.Reason = placement.Urgent
		case s.isRoomy(k, size):
		case forNight:
			r.Reason = placement.Night
		case refused:
			r.Reason = placement.Routine
		}
		return r
	}
	unfit := func(k peer.Info) bool {
		if s := b.stores[k.ID]; refused && s != nil && s.limit > 0 && !s.hasRoom(k, intake.Request{Size: size, Reason: placement.Put}) {
			return true // it gets no room that its put could not have
		}
		return b.Peers.Silent(now, k.ID) || !b.mayAsk(now, k, requestTo(k)) || b.stores[k.ID].awaits(key, class) ||
			slices.ContainsFunc(a.copies, func(c placement.Copy) bool { return c.ID == k.ID })
	}
	var targets []peer.Info
	view := b.Overlay.Keepers().List
	// A view that lags still has the dead, and a blob at risk cannot spend its tries on them.
	near := placement.Widen(b.list, view, counted)
	answering := slices.DeleteFunc(slices.Clone(near), func(k peer.Info) bool { return a.need.Reason >= placement.Urgent && b.Peers.Misses(k.ID) > 1 })
	for _, keepers := range [][]peer.Info{answering, near, view} {
		if len(targets) == 0 {
			targets = placement.Targets(key, a.need, counted, slices.DeleteFunc(slices.Clone(keepers), unfit), choices)
		}
	}
	// Where all are known to be full, other copies make way for a blob that is certainly short. One that is only being moved is not.
	isShort := a.need.Reason >= placement.Urgent && !refused && !placement.SafeUnlessLostAsleep(a.copies)
	// Nor does one whose primary is at work, or two stores would each delete a copy for it.
	isShort = isShort && (a.priority != backingUp || now-b.savedAt[backingUp] >= budget.Settle)
	if len(targets) == 0 && isShort && !slices.ContainsFunc(view, func(k peer.Info) bool { return b.stores[k.ID].isUnheard(now) }) {
		displaces = true
		cannotYield := func(k peer.Info) bool {
			return b.stores[k.ID] == nil || !b.stores[k.ID].hasRoom(k, requestTo(k)) || unfit(k)
		}
		targets = placement.Targets(key, a.need, counted, slices.DeleteFunc(slices.Clone(view), cannotYield), choices)
	}
	if len(targets) == 0 {
		if b.relocate(key); b.Role.Draining {
			b.giveUp(now, key, liveOthers(a.copies), placement.SafeCopies)
		} else {
			b.postpone(now, key)
		}
		return
	}
	// A keeper that is getting the blob in a slower lane would fetch it twice.
	fetching := func(k peer.Info) bool { return b.stores[k.ID].awaits(key, traffic.Background) }
	if others := slices.DeleteFunc(slices.Clone(targets), fetching); len(others) > 0 {
		targets = others
	}
	if a.need.Reason >= placement.Urgent && !forNight {
		b.stores.tightestLast(targets, size)
	}
	to := b.stores.choose(now, targets, a.need.Reason)
	r := requestTo(to)
	if b.sendsTicket(now, r) {
		offer, _ := b.Bodies.Offer(key, peer.Identity{Contact: to.Contact, MayStore: true})
		r.Ticket = offer.Ticket
	}
	others := a.copies[1:]
	if len(others) > fetch.MaxListed {
		others = slices.SortedStableFunc(slices.Values(others), func(a, b placement.Copy) int { return int(b.State) - int(a.State) })[:fetch.MaxListed]
	}
	for _, c := range others {
		if absent, _ := b.Partners.Absent(c.ID); absent {
			c.Contact = peer.Contact{ID: c.ID}
		}
		r.Holders, r.Away = append(r.Holders, fetch.Referral{Contact: c.Contact}), append(r.Away, b.Partners.AbsenceOf(now, c.ID))
	}
	if b.stores.promise(to, r); b.stores[to.ID].load == loadOf(r.Size) {
		b.stores[to.ID].awaitedFrom = now
	}
	b.lanes[class].pace.begin(now, trip{key, to.ID, class}, r.Size)
	b.stores[to.ID].pace.begin(now, trip{key: key, class: class}, r.Size)
	b.copies.add(to, r, intake.MaxRequests)
}

// mayAsk reports whether a keeper may be asked for a copy. To try one that seems to have no room is upkeep,
// and only a third copy does not wait for that.
func (r *Repairer) mayAsk(now peer.Time, k peer.Info, m intake.Request) bool {
	switch {
	case !r.stores.mayTake(now, k, m):
		return false
	case m.Reason >= placement.Urgent, r.stores[k.ID].hasRoom(k, m):
		return true
	case m.Reason > placement.Stranded:
		return r.Calls.MayMaintain(now, k.Contact, upkeep.Absence, trialBytes)
	}
	return r.Calls.MayMaintain(now, k.Contact, upkeep.Routine, trialBytes)
}

// sendsTicket reports whether the keeper is to fetch a body from this node without asking. Another holder may be dripping it,
// or drop the question as stale. But a holder that may lack the blob's takedown answers only once it knows.
// And one that rests is asked with the other holders, so that it sends only what none of them can.
func (r *Repairer) sendsTicket(now peer.Time, m intake.Request) bool {
	return !r.Role.Resting && !r.mayBeDown(now, m.Key, m.Reason) && (m.Size < ticketBelow || r.late[m.Key] > 0 || r.Peers.Lagging(now))
}

// send tries a keeper that has not answered lately with one blob first, for a long request to a dead one is dear.
// Last copies are worth that price.
func (r *Repairer) send(now peer.Time, to peer.Info, requests intake.Requests, claims []*claim) {
	first, sentAt := requests, now
	s := r.stores[to.ID]
	doubtful := !s.known || now-s.heardAt > budget.Call
	if doubtful && len(requests) > fewRequests && claims[0].class != traffic.LastCopy {
		first = requests[:1]
	}
	// The keeper or its source may drip for ever. The blobs of a late call get in line again, and it goes on beside them.
	ended, late, lateAt := false, false, now+budget.Refresh
	for _, request := range first {
		lateAt += time.Duration(request.Size) * time.Second / lateRate
	}
	r.Alarms.SetUnless(lateAt, func() bool { return ended }, func(now peer.Time) {
		late = true
		for i, request := range requests {
			r.late[request.Key]++
			r.detach(request.Key, claims[i])
		}
		r.sweepAt = now
	})
	rpc.Call(r.Calls, now, to.Contact, rpc.Copy, first, func(now peer.Time, m intake.Outcome, reply rpc.Reply) {
		rest := requests[len(first):]
		if ended = true; m.Stored.Has(0) && len(rest) > 0 && !late {
			requests = first
			defer r.send(now, to, rest, claims[len(first):])
		}
		r.Calls.Wasted(now, m.Waste(reply.Cost, first))
		if !reply.OK {
			r.Overlay.Doubt(now, to.ID)
		}
		if r.stores.learn(now, to, requests, m) {
			r.sweepAt = now
		}
		r.stores[to.ID].took = now - sentAt
		for i, request := range requests {
			stored, class := m.Stored.Has(i) && i < len(first), claims[i].class
			r.stores[to.ID].pace.end(now, trip{key: request.Key, class: class}, stored)
			r.lanes[class].pace.end(now, trip{request.Key, to.ID, class}, stored)
			if stored {
				r.Partners.Add(now, request.Key, to)
				r.reviewRecord(request.Key, r.assess(request.Key).copies)
				r.retryGap = 0
			}
			if late {
				r.endLate(request.Key)
			}
			r.free(now, request.Key, claims[i])
			r.review(now, request.Key) // after a refusal, for the next keeper
		}
	})
}

func (r *Repairer) endLate(key blob.Key) {
	if r.late[key]--; r.late[key] == 0 {
		delete(r.late, key)
	}
}
