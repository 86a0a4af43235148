package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// To delete a copy, a holder first marks it as leaving, and then asks the others. Each hashes its own copy, and
// vouches only if that is not leaving. Whoever marked last was answered by enough that had not, so no race,
// cut or stale belief leaves too few. Hashing may take a minute, in which those who answered first may die.
// So if it was not quick, all who vouched are asked once more.

// liveOthers are the copies that could vouch for this node's.
func liveOthers(copies []placement.Copy) []placement.Copy {
	return slices.DeleteFunc(slices.Clone(copies[1:]), func(c placement.Copy) bool { return c.State != placement.Live })
}

// needWithout is what a blob would lack with only the others' copies, once the deletions that are under way have ended too.
func (r *Repairer) needWithout(key blob.Key, others []placement.Copy) placement.Need {
	if r.Role.Draining {
		return placement.NeedOf(others, r.choice)
	}
	used, limit := r.Bodies.Space()
	if used -= r.freeing; !r.Inventory.Leaving(key) {
		used -= r.roomOf(key)
	}
	return placement.NeedOf(others, r.choice.After(r.Overlay.Self(), placement.Fill(used, limit)))
}

func (r *Repairer) roomOf(key blob.Key) int64 { return placement.Footprint(r.Bodies.Size(key)) }

// wouldShed says why this node wants to be rid of its copy, if it does.
func (r *Repairer) wouldShed(key blob.Key, copies []placement.Copy) placement.Reason {
	if r.Role.Draining {
		return placement.Drain
	}
	used, limit := r.Bodies.Space()
	switch fill := placement.Fill(used, limit); {
	case fill < placement.Crowded && (len(copies) <= placement.Copies || !r.isSpent(key, copies) && !r.isPressed()):
	case r.returns.keeping && used <= limit: // nothing comes back to a store that is beyond its limit
	case len(copies) > placement.Copies && r.needWithout(key, liveOthers(copies)).Reason == placement.None,
		fill >= placement.Overfull && r.choice.HasRoom():
		return placement.MakeRoom
	}
	return placement.None
}

// isPressed reports whether the store needs the room of any surplus copy: it is crowded, or has eaten into its reserve.
func (r *Repairer) isPressed() bool {
	used, limit := r.Bodies.Space()
	return placement.Fill(used, limit) >= placement.Crowded || used > limit-r.Intake.Reserve()
}

// level is how full the store is, from 1 to topLevel. Of pressed stores the fullest deletes first,
// or each outage would leave the survivors fuller, and the machines that return with room for puts.
func (r *Repairer) level() uint8 {
	return uint8(min(max(placement.Fill(r.Bodies.Space())*topLevel, 1), topLevel))
}

// topLevel fits beside a request's two flags.
const topLevel = 1<<6 - 1

// hasSlack reports whether the store still takes every kind of copy, so that its deletions can wait.
func (r *Repairer) hasSlack() bool {
	role := r.Role.Current()
	if role.Keeper {
		return role.Weight > 0
	}
	return !r.Role.Draining && placement.Fill(r.Bodies.Space()) < placement.Full
}

// A deletion waits for the other holders' word.
type deletion struct {
	key             blob.Key
	room            int64
	began, asked    peer.Time // the first round of calls, and the latest
	enough, waiting int
	vouched         []placement.Copy
}

// giveUp deletes the copy if so many others vouch for theirs.
func (b *batch) giveUp(now peer.Time, key blob.Key, others []placement.Copy, enough int) {
	if len(others) < enough {
		b.postpone(now, key)
		return
	}
	b.Inventory.SetLeaving(key, true)
	d := &deletion{key: key, room: b.roomOf(key), began: now, enough: enough}
	b.freeing += d.room
	b.ask(now, d, others)
}

func (b *batch) ask(now peer.Time, d *deletion, others []placement.Copy) {
	d.asked, d.waiting, d.vouched = now, len(others), nil
	for _, c := range others {
		b.vouches.add(c.Info, d, keyset.MaxKeys)
	}
}

// A vouchRequest is about copies that the caller would like to do without.
type vouchRequest struct {
	keys  keyset.Keys
	again bool  // the callee has just vouched for them, and need not hash them
	trims bool  // the call is upkeep
	level uint8 // of the caller's store, or zero if no other holder can delete in its place
	// holders is an optional last field. Unless the caller drains, it has for each copy the others that the caller knows of,
	// or just the live ones, if the copy makes way.
	holders [][]ring.ID
	// tags follow those. Whoever vouches has them first, since the caller's copy may be the last that does.
	tags tag.Sets
}

func (m vouchRequest) Write(w *wire.Writer) {
	m.keys.Write(w)
	w.Flags(m.again, m.trims)
	(*w)[len(*w)-1] |= m.level << 2
	for _, ids := range m.holders {
		w.Uvarint(uint64(len(ids)))
		for _, id := range ids {
			w.U64(uint64(id))
		}
	}
	if tags := m.encodedTags(); len(tags) > 0 {
		w.Raw(make([]byte, len(m.keys)-len(m.holders))) // empty lists, which say no more than none
		w.Raw(tags)
	}
}

func (m vouchRequest) encodedTags() (w wire.Writer) {
	m.tags.Write(&w)
	return w
}

func (m *vouchRequest) Read(r *wire.Reader) {
	m.keys.Read(r)
	bits := r.U8()
	m.again, m.trims, m.level = bits&1 != 0, bits&2 != 0, bits>>2
	for m.holders = nil; len(m.holders) < len(m.keys) && r.More(); {
		ids := make([]ring.ID, r.Count(inventory.MaxOthers))
		for i := range ids {
			ids[i] = ring.ID(r.U64())
		}
		m.holders = append(m.holders, ids)
	}
	m.tags.Read(r)
}

// callToVouch is the only way in which this node asks for that, so its tags always go along.
func (r *Repairer) callToVouch(now peer.Time, holder peer.Contact, m vouchRequest, done func(peer.Time, keyset.Bits)) {
	m.tags = r.Inventory.TagsOf(m.keys)
	rpc.Call(r.Calls, now, holder, rpc.Vouch, m, func(now peer.Time, staying keyset.Bits, _ rpc.Reply) { done(now, staying) })
}

func (r *Repairer) askToVouch(now peer.Time, holder peer.Info, deletions []*deletion) {
	m := vouchRequest{again: deletions[0].asked > deletions[0].began, trims: r.hasSlack()}
	if !r.Role.Draining {
		m.level = r.level()
	}
	for _, d := range deletions {
		if m.keys = append(m.keys, d.key); !r.Role.Draining && !m.again {
			m.holders = append(m.holders, r.holdersFor(d))
		}
	}
	r.callToVouch(now, holder.Contact, m, func(now peer.Time, staying keyset.Bits) {
		next := &batch{Repairer: r}
		defer next.flush(now)
		for i, d := range deletions {
			if staying.Has(i) {
				d.vouched = append(d.vouched, placement.Copy{Info: holder, State: placement.Live})
			} else {
				r.Partners.Tell(d.key, holder.ID)
			}
			if d.waiting--; d.waiting == 0 {
				next.conclude(now, d)
			}
		}
	})
}

func (r *Repairer) holdersFor(d *deletion) (ids []ring.ID) {
	if d.enough >= placement.Copies {
		return slices.Clone(r.Inventory.Others(d.key))
	}
	for _, c := range liveOthers(r.assess(d.key).copies) {
		ids = append(ids, c.ID)
	}
	return ids
}

// isStillWanted is false for a deletion that would leave only three copies, if its cause has passed while the others vouched.
func (r *Repairer) isStillWanted(d *deletion) bool {
	return d.enough >= placement.Copies || r.Role.Draining || r.Intake.Shortfall() > 0
}

func (b *batch) conclude(now peer.Time, d *deletion) {
	safe := len(d.vouched) >= d.enough && (d.enough < placement.Copies || b.needWithout(d.key, d.vouched).Reason == placement.None)
	switch {
	case !safe || !b.isStillWanted(d) || !b.Inventory.Leaving(d.key) || now-d.began >= budget.Refresh:
		b.Inventory.SetLeaving(d.key, false)
		b.freeing -= d.room
		b.postpone(now, d.key)
	case now-d.asked > budget.Call:
		b.ask(now, d, d.vouched)
	default:
		b.Inventory.Delete(d.key)
		b.returns.deleted(now, d.key)
		b.Alarms.Set(now+budget.Call, func(peer.Time) { b.freeing -= d.room }) // the disk takes a moment
		b.stats.Deleted, b.retryGap = b.stats.Deleted+1, 0
		b.release(now, d.key)
	}
}

// AskHolder has a holder hash some copies, and tells which are sound and staying. None is, if it does not answer.
func (r *Repairer) AskHolder(now peer.Time, holder peer.Contact, keys keyset.Keys, done func(peer.Time, keyset.Bits)) {
	r.callToVouch(now, holder, vouchRequest{keys: keys}, done)
}

// Vouched reports whether three of some holders have a sound copy of a blob that is staying.
func (r *Repairer) Vouched(now peer.Time, key blob.Key, holders []peer.Contact, done func(peer.Time, bool)) {
	waiting, sound := len(holders), 0
	if waiting < placement.SafeCopies {
		done(now, false)
		return
	}
	for _, holder := range holders {
		r.AskHolder(now, holder, keyset.Keys{key}, func(now peer.Time, staying keyset.Bits) {
			if staying.Has(0) {
				sound++
			}
			if waiting--; waiting == 0 {
				done(now, sound >= placement.SafeCopies)
			}
		})
	}
}

// pledge has a copy stay for the sake of another holder's deletion, if it can. Stores fill together, so two may mark theirs
// at the same instant, sweep after sweep. One of them, by lot, then takes its mark back, which ends its own deletion.
func (r *Repairer) pledge(key blob.Key, to ring.ID) (stays bool) {
	if !r.Inventory.Has(key) || !r.Role.CopiesStay() {
		return false
	}
	if placement.Hash(key, to) < placement.Hash(key, r.Self.ID) {
		r.Inventory.SetLeaving(key, false)
	}
	return !r.Inventory.Leaving(key)
}

func (r *Repairer) serveVouch(now peer.Time, from peer.Identity, m vouchRequest, respond rpc.Respond) {
	if m.trims {
		r.Calls.Wasted(now, trimCallBytes+len(m.keys)*trimKeyBytes+len(m.encodedTags()))
	}
	vouch := func(now peer.Time, stays func(blob.Key) bool) {
		staying := m.keys.Where(stays)
		r.Inventory.Keep(now, m.keys, m.tags.At, func(now peer.Time, kept keyset.Bits) { respond(now, kept.And(staying)) })
	}
	if m.again {
		vouch(now, func(key blob.Key) bool { return r.pledge(key, from.ID) })
		return
	}
	var spared keyset.Keys
	first := m.level > 0 && r.isPressed() && r.level() > m.level+1
	for i, key := range m.keys {
		if first && r.wouldShed(key, r.assess(key).copies) != placement.None {
			continue
		}
		if i >= len(m.holders) || len(m.holders[i]) == 0 || r.agreesOnSurplus(now, from.ID, key, m.holders[i]) {
			spared = append(spared, key)
		}
	}
	if len(spared) == 0 {
		respond(now, keyset.Bits{})
	}
	checked, waiting := map[blob.Key]bool{}, len(spared)
	for _, key := range spared {
		r.Inventory.CheckForPeer(now, key, func(now peer.Time, sound bool) {
			checked[key] = sound && r.pledge(key, from.ID)
			if waiting--; waiting == 0 {
				vouch(now, func(key blob.Key) bool { return checked[key] })
			}
		})
	}
}
