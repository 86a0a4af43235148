package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// A surplus copy is kept until its room is needed, for it makes the next repair free (as in Carbonite).
//
// To delete one, a holder first marks it as leaving, and then asks the others. Each hashes its own copy, and
// vouches only if that is not leaving. Whoever marked last was answered by enough that had not, so no race,
// cut or stale belief leaves too few. Hashing may take a minute, in which those who answered first may die.
// So if it was not quick, all who vouched are asked once more.

// liveOthers are the copies that could vouch for this node's.
func liveOthers(copies []placement.Copy) []placement.Copy {
	return slices.DeleteFunc(slices.Clone(copies[1:]), func(c placement.Copy) bool { return c.State != placement.Live })
}

// needWithout is what a blob would lack with only the others' copies. Unless this node is draining, its campus is
// one to be had, however full: or it would delete that campus's only copy, have room again, and be sent it back.
func (r *Repairer) needWithout(others []placement.Copy) placement.Need {
	if r.Role.Draining {
		return placement.NeedOf(others, r.choice)
	}
	return placement.NeedOf(others, r.choice.With(r.Self.Campus))
}

// wouldShed says why this node wants to be rid of its copy, if it does.
func (r *Repairer) wouldShed(copies []placement.Copy) placement.Reason {
	if r.Role.Draining {
		return placement.Drain
	}
	switch fill := placement.Fill(r.Bodies.Space()); {
	case fill < placement.Crowded:
	case len(copies) > placement.Copies && r.needWithout(liveOthers(copies)).Reason == placement.None,
		fill >= placement.Overfull && r.choice.HasRoom():
		return placement.MakeRoom
	}
	return placement.None
}

// A deletion waits for the other holders' word.
type deletion struct {
	key             blob.Key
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
	b.ask(now, &deletion{key: key, began: now, enough: enough}, others)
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
	again bool // the callee has just vouched for them, and need not hash them
}

func (m vouchRequest) Write(w *wire.Writer) { m.keys.Write(w); w.Flags(m.again) }
func (m *vouchRequest) Read(r *wire.Reader) { m.keys.Read(r); r.Flags(&m.again) }

func (r *Repairer) askToVouch(now peer.Time, holder peer.Info, deletions []*deletion) {
	m := vouchRequest{again: deletions[0].asked > deletions[0].began}
	for _, d := range deletions {
		m.keys = append(m.keys, d.key)
	}
	rpc.Call(r.Calls, now, holder.Contact, rpc.Vouch, m, func(now peer.Time, staying keyset.Bits, _ rpc.Reply) {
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

func (b *batch) conclude(now peer.Time, d *deletion) {
	safe := len(d.vouched) >= d.enough && (d.enough < placement.Copies || b.needWithout(d.vouched).Reason == placement.None)
	switch {
	case !safe || !b.Inventory.Leaving(d.key) || now-d.began >= budget.Refresh:
		b.Inventory.SetLeaving(d.key, false)
		b.postpone(now, d.key)
	case now-d.asked > budget.Call:
		b.ask(now, d, d.vouched)
	default:
		b.Inventory.Delete(d.key)
		b.stats.Deleted, b.retryGap = b.stats.Deleted+1, 0
		b.release(now, d.key)
	}
}

// Vouched reports whether three of some holders have a sound copy of a blob that is staying.
func (r *Repairer) Vouched(now peer.Time, key blob.Key, holders []peer.Contact, done func(peer.Time, bool)) {
	waiting, sound := len(holders), 0
	if waiting < placement.SafeCopies {
		done(now, false)
		return
	}
	for _, holder := range holders {
		rpc.Call(r.Calls, now, holder, rpc.Vouch, vouchRequest{keys: keyset.Keys{key}}, func(now peer.Time, staying keyset.Bits, _ rpc.Reply) {
			if staying.Has(0) {
				sound++
			}
			if waiting--; waiting == 0 {
				done(now, sound >= placement.SafeCopies)
			}
		})
	}
}

func (r *Repairer) serveVouch(now peer.Time, _ peer.Identity, m vouchRequest, respond rpc.Respond) {
	staying := func(key blob.Key) bool { return r.Inventory.Has(key) && !r.Inventory.Leaving(key) && !r.Role.Draining }
	if m.again {
		respond(now, m.keys.Where(func(key blob.Key) bool { return staying(key) && !r.Role.Resting }))
		return
	}
	checked, waiting := map[blob.Key]bool{}, len(m.keys)
	for _, key := range m.keys {
		r.Inventory.CheckForPeer(now, key, func(now peer.Time, sound bool) {
			checked[key] = sound && staying(key)
			if waiting--; waiting == 0 {
				respond(now, m.keys.Where(func(key blob.Key) bool { return checked[key] && r.Inventory.Has(key) }))
			}
		})
	}
}
