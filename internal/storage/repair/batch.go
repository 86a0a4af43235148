package repair

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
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
	// A holder that has been silent for under briefAbsence is probably rebooting, and is no reason for a new record.
	briefAbsence = 10 * time.Minute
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
			if a.need = b.needWithout(counted); a.need.Reason != placement.None {
				a.need.Reason = b.wouldShed(a.copies)
			}
		} else if b.Role.Draining && a.need.Reason != placement.None {
			a.need.Reason = max(a.need.Reason, placement.Drain)
		}
		switch {
		case a.priority == nothing:
			b.release(now, key)
		case a.need.Reason == placement.None && a.priority == shedding:
			b.giveUp(now, key, counted, placement.Copies)
		case a.need.Reason == placement.None:
			b.relocate(key)
			b.release(now, key)
		case !b.mayBegin(now, a.priority):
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
		b.send(now, c.to, c.items)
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
	vain, lookedUp := b.retryGap > 0, false
	if vain && !b.Ceiling.Fits(now, upkeep.AntiEntropy, budget.LookupBytes) {
		list, _ := placement.PreferenceList(b.Overlay.Keepers(), p)
		found(now, list)
		return
	}
	b.Directory.Candidates(now, p, func(now peer.Time, list []peer.Info) {
		if vain && lookedUp {
			b.Calls.Wasted(now, budget.LookupBytes*max(1, len(list)/peer.WindowSize))
		}
		found(now, list)
	})
	lookedUp = true
}

// copy chooses the keeper for one more copy. If there is none, a drain makes do with three, and any other step has failed for now.
func (b *batch) copy(now peer.Time, key blob.Key, a assessment, counted []placement.Copy) {
	r := intake.Request{Key: key, Size: b.Bodies.Size(key), Reason: a.need.Reason, Hurry: b.hurries(now, a.priority)}
	unfit := func(k peer.Info) bool {
		return b.Peers.Silent(now, k.ID) || !b.stores.mayTake(now, k, r) || b.stores[k.ID].awaits(key) ||
			slices.ContainsFunc(a.copies, func(c placement.Copy) bool { return c.ID == k.ID })
	}
	var targets []peer.Info
	view := b.Overlay.Keepers().List
	for _, keepers := range [][]peer.Info{placement.Widen(b.list, view, counted), view} {
		if len(targets) == 0 {
			targets = placement.Targets(key, a.need, counted, slices.DeleteFunc(slices.Clone(keepers), unfit), choices)
		}
	}
	if len(targets) == 0 {
		if b.relocate(key); b.Role.Draining {
			b.giveUp(now, key, liveOthers(a.copies), placement.SafeCopies)
		} else {
			b.postpone(now, key)
		}
		return
	}
	to := b.stores.choose(now, targets, r.Reason)
	if b.sendsTicket(now, r) {
		offer, _ := b.Bodies.Offer(key, peer.Identity{Contact: to.Contact})
		r.Ticket = offer.Ticket
	}
	for _, c := range a.copies[1:] {
		if absent, _ := b.Partners.Absent(c.ID); absent {
			c.Contact = peer.Contact{ID: c.ID}
		}
		r.Holders, r.Runs = append(r.Holders, fetch.Referral{Contact: c.Contact}), append(r.Runs, b.Partners.Run(c.ID))
	}
	if b.stores.promise(to, r); b.stores[to.ID].load == loadOf(r.Size) {
		b.stores[to.ID].awaitedFrom = now
	}
	if b.pace.begin(now, trip{key, to.ID}, r.Size); r.Reason >= placement.Urgent {
		b.pressing++
	}
	if r.Reason == placement.Critical {
		b.criticals, b.criticalAt = b.criticals+1, now
	}
	b.stores[to.ID].pace.begin(now, trip{key: key}, r.Size)
	b.copies.add(to, r, intake.MaxRequests)
}

// sendsTicket reports whether the keeper is to fetch a body from this node without asking. Another holder may be dripping it,
// or drop the question as stale. But a holder that may lack the blob's takedown answers only once it knows.
func (r *Repairer) sendsTicket(now peer.Time, m intake.Request) bool {
	return !r.mayBeDown(now, m.Key, m.Reason) && (m.Size < ticketBelow || r.late[m.Key] > 0 || r.Peers.Lagging(now))
}

// send tries a keeper that has not answered lately with one blob first, for a long request to a dead one is dear.
func (r *Repairer) send(now peer.Time, to peer.Info, requests intake.Requests) {
	first, sentAt := requests, now
	if s := r.stores[to.ID]; len(requests) > fewRequests && (!s.known || now-s.heardAt > budget.Call) {
		first = requests[:1]
	}
	// The keeper or its source may drip for ever. The blobs of a late call get in line again, and it goes on beside them.
	ended, late, lateAt := false, false, now+budget.Refresh
	for _, request := range first {
		lateAt += time.Duration(request.Size) * time.Second / lateRate
	}
	r.Alarms.SetUnless(lateAt, func() bool { return ended }, func(now peer.Time) {
		late = true
		for _, request := range requests {
			r.taken += loadOf(request.Size)
			r.late[request.Key]++
			r.release(now, request.Key)
		}
		r.sweepAt = now
	})
	rpc.Call(r.Calls, now, to.Contact, rpc.Copy, first, func(now peer.Time, m intake.Outcome, reply rpc.Reply) {
		rest := requests[len(first):]
		if ended = true; m.Stored.Has(0) && len(rest) > 0 && !late {
			requests = first
			defer r.send(now, to, rest)
		}
		if r.Calls.InVain(now, m.Waste(reply.Cost, first)); !reply.OK {
			r.Overlay.Doubt(now, to.ID)
		}
		if r.stores.learn(now, to, requests, m) {
			r.sweepAt = now
		}
		r.stores[to.ID].took = now - sentAt
		for i, request := range requests {
			stored := m.Stored.Has(i) && i < len(first)
			if r.stores[to.ID].pace.end(now, trip{key: request.Key}, stored); request.Reason >= placement.Urgent {
				r.pressing--
			}
			if request.Reason == placement.Critical {
				r.criticals--
			}
			if r.pace.end(now, trip{request.Key, to.ID}, stored); stored {
				r.Partners.Add(now, request.Key, to)
				r.relocate(request.Key)
				r.retryGap = 0
			}
			if late {
				r.releaseLate(now, request)
			} else {
				r.release(now, request.Key)
			}
			r.review(now, request.Key) // after a refusal, for the next keeper
		}
	})
}

func (r *Repairer) releaseLate(now peer.Time, request intake.Request) {
	if r.late[request.Key]--; r.late[request.Key] == 0 {
		delete(r.late, request.Key)
	}
	r.taken -= loadOf(request.Size)
	r.wake(now)
}

// misplaced reports whether the key's record would mislead a get: it names a holder that is gone, or too few
// that are live, or none that stays on at night although there is one.
func (r *Repairer) misplaced(key blob.Key, copies []placement.Copy) bool {
	record, _ := r.Index.Get(key)
	named := record.Holders()
	var live, liveNamed, backSoon, known int
	var stayOn, stayOnNamed bool
	for _, c := range copies {
		isLive := c.State >= placement.Asleep
		if isLive {
			live, stayOn = live+1, stayOn || placement.StaysOn(c.Role)
		}
		if !slices.Contains(named, c.ID) {
			continue
		}
		if known++; isLive {
			liveNamed, stayOnNamed = liveNamed+1, stayOnNamed || placement.StaysOn(c.Role)
		} else if absent, since := r.Partners.Absent(c.ID); absent && since < briefAbsence {
			backSoon++
		}
	}
	return known == 0 || known < len(named) || liveNamed < min(live, 1) || liveNamed+backSoon < min(live, placement.SafeCopies-1) || stayOn && !stayOnNamed
}

// relocate sends the key's keepers a new record, if the old one would mislead.
func (r *Repairer) relocate(key blob.Key) {
	copies := r.assess(key).copies
	if !r.Inventory.Has(key) || !r.misplaced(key, copies) {
		return
	}
	worth := func(c placement.Copy) int {
		if c.State == placement.Live && placement.StaysOn(c.Role) {
			return int(c.State) + 1
		}
		return int(c.State)
	}
	slices.SortFunc(copies, func(a, b placement.Copy) int {
		return cmp.Or(worth(b)-worth(a), cmp.Compare(placement.Hash(key, a.ID), placement.Hash(key, b.ID)))
	})
	var ids []ring.ID
	for _, c := range copies {
		ids = append(ids, c.ID)
	}
	old, _ := r.Index.Get(key)
	r.Relay.Send(keyindex.Record{Key: key, Location: keyindex.NewLocation(old.Version+1, ids)})
}
