package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
)

// A surplus copy is kept until its room is needed, for it makes the next repair free (as in Carbonite).
//
// To delete one, a holder first marks it as leaving, and then asks the others. Each hashes its own copy, and
// vouches only if that is not leaving. Whoever marked last was answered by enough that had not, so no race,
// cut or stale belief leaves too few.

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
	asked           peer.Time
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
	d := &deletion{key: key, asked: now, enough: enough, waiting: len(others)}
	for _, c := range others {
		b.vouches.add(c.Info, d, keyset.MaxKeys)
	}
}

func (r *Repairer) askToVouch(now peer.Time, holder peer.Info, deletions []*deletion) {
	var keys keyset.Keys
	for _, d := range deletions {
		keys = append(keys, d.key)
	}
	rpc.Call(r.Calls, now, holder.Contact, rpc.Vouch, keys, func(now peer.Time, staying keyset.Bits, _ rpc.Reply) {
		for i, d := range deletions {
			if staying.Has(i) {
				d.vouched = append(d.vouched, placement.Copy{Info: holder, State: placement.Live})
			} else {
				r.Partners.Tell(d.key, holder.ID)
			}
			if d.waiting--; d.waiting == 0 {
				r.conclude(now, d)
			}
		}
	})
}

func (r *Repairer) conclude(now peer.Time, d *deletion) {
	safe := len(d.vouched) >= d.enough && (d.enough < placement.Copies || r.needWithout(d.vouched).Reason == placement.None)
	if safe && r.Inventory.Leaving(d.key) && now-d.asked < budget.Refresh { // and this node has not slept on their word
		r.Inventory.Delete(d.key)
		r.stats.Deleted, r.retryGap = r.stats.Deleted+1, 0
		r.release(now, d.key)
	} else {
		r.Inventory.SetLeaving(d.key, false)
		r.postpone(now, d.key)
	}
}

func (r *Repairer) serveVouch(now peer.Time, _ peer.Identity, keys keyset.Keys, respond rpc.Respond) {
	checked, waiting := map[blob.Key]bool{}, len(keys)
	for _, key := range keys {
		r.Inventory.CheckForPeer(now, key, func(now peer.Time, sound bool) {
			checked[key] = sound && !r.Inventory.Leaving(key) && !r.Role.Draining
			if waiting--; waiting == 0 {
				respond(now, keys.Where(func(key blob.Key) bool { return checked[key] && r.Inventory.Has(key) }))
			}
		})
	}
}
