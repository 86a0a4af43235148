package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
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

// shed deletes the copy if the others are enough, and else adds to them.
func (j *job) shed(now peer.Time, copies []placement.Copy) {
	others := liveOthers(copies)
	if j.need = j.needWithout(others); j.need.Reason == placement.None {
		j.giveUp(now, placement.Copies)
		return
	}
	// Those that are not live are no targets, for they have a copy, but they do not count either.
	for _, c := range copies[1:] {
		if c.State != placement.Live {
			j.tried = append(j.tried, c.Info)
		}
	}
	j.need.Reason, j.copies = j.wouldShed(copies), others
	j.copy(now)
}

// giveUp deletes the copy if so many others vouch for theirs.
func (j *job) giveUp(now peer.Time, enough int) {
	others := liveOthers(j.assess(j.key).copies)
	if len(others) < enough {
		j.end(now, false)
		return
	}
	j.Inventory.SetLeaving(j.key, true)
	var vouched []placement.Copy
	waiting, asked := len(others), now
	for _, c := range others {
		rpc.Call(j.Calls, now, c.Contact, rpc.Vouch, rpc.Key(j.key), func(now peer.Time, yes rpc.Yes, _ rpc.Reply) {
			if yes {
				vouched = append(vouched, c)
			} else {
				j.Partners.Tell(j.key, c.ID)
			}
			if waiting--; waiting > 0 {
				return
			}
			safe := len(vouched) >= enough && (enough < placement.Copies || j.needWithout(vouched).Reason == placement.None)
			if safe = safe && j.Inventory.Leaving(j.key) && now-asked < budget.Refresh; safe { // and this node has not slept on their word
				j.Inventory.Delete(now, j.key)
				j.stats.Deleted++
			}
			j.Inventory.SetLeaving(j.key, false)
			j.end(now, safe)
		})
	}
}

func (r *Repairer) serveVouch(now peer.Time, _ peer.Identity, m rpc.Key, respond rpc.Respond) {
	key := blob.Key(m)
	if !r.Inventory.Has(key) {
		respond(now, rpc.Yes(false))
		return
	}
	r.Inventory.CheckForPeer(now, key, func(now peer.Time, sound bool) {
		respond(now, rpc.Yes(sound && !r.Inventory.Leaving(key) && !r.Role.Draining))
	})
}
