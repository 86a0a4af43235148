package repair

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// surplus is the copies that this node no longer has to hold. One stays until its space is needed, for it
// makes the next repair free (Chun et al., Carbonite).
//
// To delete a copy, a node first marks it as leaving, and then needs four others to hash theirs and say
// that it is not. Of any that delete at once, the last to mark was answered by four that had not marked,
// so no race, cut or stale view can take a blob below four copies.
type surplus struct {
	leaving  map[blob.Key]bool // deletions under way; false once called off
	deleting int
	lookFrom blob.Key
	lookAt   peer.Time
	pressed  bool // a fetch found no room
	freed    bool // in this pass over the copies
}

const (
	// VouchLimit is how long a Host may wait for a vouch.
	VouchLimit = 10 * time.Second
	vouchers   = placement.Copies + 2 // asked, of the front of the line
	vouchCost  = 180                  // bytes
	// surplusStep is how many copies are looked at in one beat.
	surplusStep = 256
	// surplusRest follows a pass in which nothing could be deleted.
	surplusRest = 15 * time.Second
)

// Staying reports whether others may count on this node's copy when they delete theirs.
func (k *Keeper) Staying(key blob.Key) bool { return !k.leaving[key] && !k.draining }

// Keep calls off the deletion of a copy that another node has just been promised.
func (k *Keeper) Keep(key blob.Key) {
	if k.leaving[key] {
		k.leaving[key] = false
	}
}

func (k *Keeper) deleteSurplus(now peer.Time) {
	if now < k.lookAt || k.deleting >= k.Pace.Deletions || k.Held.Len() == 0 {
		return
	}
	if used, limit := k.Host.Space(); !k.draining && !k.pressed && float64(used) <= placement.CrowdedAbove*float64(limit) {
		k.lookAt = now + time.Second
		return
	}
	if !k.draining && !k.Pace.Vouches.Allows(now) {
		return
	}
	keys := k.Held.Page(k.lookFrom, ring.Whole.Last, surplusStep)
	for _, key := range keys {
		k.lookFrom = names.After(key)
		if _, underway := k.leaving[key]; !underway && !k.shouldHold(key) {
			k.tryToDelete(now, key)
			k.Host.Soon(now, k.deleteSurplus)
			return
		}
	}
	if len(keys) < surplusStep {
		if !k.freed {
			k.lookAt = now + surplusRest
		}
		k.lookFrom, k.freed, k.pressed = blob.Key{}, false, false
	}
}

func (k *Keeper) tryToDelete(now peer.Time, key blob.Key) {
	k.deleting++
	k.leaving[key] = true
	stale := now + 2*VouchLimit // only a sleep takes so long, and those who vouched may be gone by then
	k.Host.Locate(now, placement.SliceOf(key), func(now peer.Time, window []peer.Info) {
		line := placement.LineOf(window).For(key)
		needed := placement.Copies
		if k.draining { // it is going anyway, even from a network with only three others
			needed = min(needed, max(len(line), placement.AckCopies))
		}
		k.gatherVouches(now, key, line[:min(len(line), vouchers)], func(now peer.Time, vouches int) {
			k.deleting--
			if k.leaving[key] && now < stale && vouches >= needed && !k.shouldHold(key) && k.Held.Remove(key) {
				k.Host.Delete(key)
				k.stats.Deleted++
				k.freed, k.pressed = true, false
			} else {
				k.Pace.Vouches.Spend(now, vouchers*vouchCost)
			}
			delete(k.leaving, key)
			k.Host.Soon(now, k.deleteSurplus)
		})
	})
}

func (k *Keeper) gatherVouches(now peer.Time, key blob.Key, from []peer.Info, done func(now peer.Time, vouches int)) {
	if len(from) == 0 {
		done(now, 0)
	}
	vouched, waiting := map[ring.ID]bool{}, len(from)
	for _, keeper := range from {
		k.Host.AskToVouch(now, keeper.Contact, key, func(now peer.Time, yes bool) {
			if yes && keeper.ID != k.Self {
				vouched[keeper.ID] = true
			}
			if waiting--; waiting == 0 {
				done(now, len(vouched))
			}
		})
	}
}
