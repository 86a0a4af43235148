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
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A job takes one step for one blob: a new copy, a deletion, or a new record. The blob then gets in line again.
type job struct {
	*Repairer
	key     blob.Key
	need    placement.Need
	copies  []placement.Copy // that count toward the need
	targets []peer.Info      // not yet asked
	tried   []peer.Info
	waited  int // for the first of them
	widened bool
}

const (
	// copyLimit lets the largest blob arrive at a repair's pace, beside others.
	copyLimit = 2 * time.Minute
	// maxTargets is how many of the preferred keepers are tried, and then how many of those in view.
	maxTargets = 6
	// A keeper that is busy is worth waiting for, so many times and twice as long each.
	busyWaits = 4
)

// start first asks any holders that the key's record names and this node has not heard of. They may have
// made copies on the other side of a cut.
func (r *Repairer) start(now peer.Time, key blob.Key) {
	if r.working[key] = largeJob; r.Bodies.Size(key) <= smallBlob {
		r.working[key] = 1
	}
	r.taken += r.working[key]
	j, asking := &job{Repairer: r, key: key}, 1
	asked := func(now peer.Time) {
		if asking--; asking == 0 {
			j.decide(now)
		}
	}
	record, _ := r.Index.Get(key)
	for _, id := range record.Holders() {
		if id != r.Self.ID && !slices.Contains(r.Inventory.Others(key), id) && !r.Partners.Absent(id) {
			asking++
			r.Partners.Ask(now, key, id, asked)
		}
	}
	asked(now)
}

func (j *job) decide(now peer.Time) {
	switch a := j.assess(j.key); {
	case a.priority == nothing:
		j.end(now, true)
	case a.priority == shedding:
		j.shed(now, a.copies)
	case a.need.Reason != placement.None:
		if j.need, j.copies = a.need, a.copies; j.Role.Draining {
			j.need.Reason = max(j.need.Reason, placement.Drain)
		}
		j.copy(now)
	default:
		j.relocate()
		j.release()
	}
}

func (j *job) release() {
	j.taken -= j.working[j.key]
	delete(j.working, j.key)
}

// end puts the blob in line for its next step, or leaves it to a later sweep: ever later, while no job succeeds.
func (j *job) end(now peer.Time, progress bool) {
	j.release()
	if progress {
		j.retryGap = 0
		if a := j.assess(j.key); a.priority > relocating {
			j.queues[a.priority].Put(j.key, keyset.None{})
		}
	} else if j.sweepAt > now+j.retryGap {
		j.retryGap = min(max(2*j.retryGap, budget.Call), budget.Refresh)
		j.sweepAt = min(j.sweepAt, now+j.retryGap)
	}
	j.Alarms.Set(now, j.work)
}

// copy has one more keeper fetch the blob.
func (j *job) copy(now peer.Time) {
	j.Directory.Candidates(now, partition.Of(j.key), func(now peer.Time, keepers []peer.Info) {
		j.aimAt(placement.Widen(keepers, j.Overlay.Keepers().List, j.copies))
		j.askNext(now)
	})
}

func (j *job) aimAt(keepers []peer.Info) {
	keepers = slices.DeleteFunc(slices.Clone(keepers), func(k peer.Info) bool {
		return k.ID == j.Self.ID || placement.Includes(j.tried, k.ID) || j.Partners.Absent(k.ID)
	})
	// Full stores refuse at once, and differ in how much room is left, so all of them are worth a try.
	j.targets = placement.Targets(j.key, j.need, j.copies, keepers, maxTargets)
	if len(j.targets) > 0 && j.targets[len(j.targets)-1].Weight == 0 {
		j.targets = placement.Targets(j.key, j.need, j.copies, keepers, len(keepers))
	}
}

func (j *job) askNext(now peer.Time) {
	if len(j.targets) == 0 && !j.widened {
		j.widened = true
		j.aimAt(j.Overlay.Keepers().List)
	}
	if len(j.targets) == 0 || !j.Inventory.Has(j.key) {
		j.noTarget(now)
		return
	}
	target := j.targets[0]
	rpc.Call(j.Calls, now, target.Contact, rpc.Store, j.request(), func(now peer.Time, receipt intake.Receipt, _ rpc.Reply) {
		switch {
		case receipt == intake.Stored:
			j.Partners.Add(now, j.key, target)
			j.relocate()
			j.end(now, true)
		case receipt == intake.Busy && j.waited < busyWaits:
			wait := budget.Beat << j.waited
			j.waited++
			j.Alarms.Set(now+wait/2+time.Duration(j.Rand.Int64N(int64(wait))), j.askNext)
		default:
			if receipt == intake.Silent {
				j.Overlay.Doubt(now, target.ID)
			}
			j.targets, j.tried, j.waited = j.targets[1:], append(j.tried, target), 0
			j.askNext(now)
		}
	})
}

// noTarget lets a drain end where nobody has room for a fourth copy. Any other job has failed for now.
func (j *job) noTarget(now peer.Time) {
	if j.relocate(); j.Role.Draining && j.waited == 0 {
		j.giveUp(now, placement.SafeCopies)
	} else {
		j.end(now, false)
	}
}

func (j *job) request() intake.Request {
	r := intake.Request{Key: j.key, Size: j.Bodies.Size(j.key), Reason: j.need.Reason}
	others, _ := j.Partners.Others(j.key, nil)
	for _, c := range others {
		holder := fetch.Referral{Contact: c.Contact}
		if j.Partners.Absent(c.ID) {
			holder.Contact = peer.Contact{ID: c.ID}
		}
		r.Holders = append(r.Holders, holder)
	}
	return r
}

// misplaced reports whether the key's record would mislead a get: it names a holder that is gone, or too few
// that are live, or none that stays on at night although there is one.
func (r *Repairer) misplaced(key blob.Key, copies []placement.Copy) bool {
	record, _ := r.Index.Get(key)
	named := record.Holders()
	var live, liveNamed, known int
	var stayOn, stayOnNamed bool
	for _, c := range copies {
		isNamed := slices.Contains(named, c.ID)
		if isNamed {
			known++
		}
		if c.State >= placement.Asleep {
			live, stayOn = live+1, stayOn || placement.StaysOn(c.Role)
		}
		if c.State >= placement.Asleep && isNamed {
			liveNamed, stayOnNamed = liveNamed+1, stayOnNamed || placement.StaysOn(c.Role)
		}
	}
	return known == 0 || known < len(named) || liveNamed < min(live, placement.SafeCopies-1) || stayOn && !stayOnNamed
}

// relocate sends the key's keepers a new record, if the old one would mislead.
func (j *job) relocate() {
	copies := j.assess(j.key).copies
	if !j.Inventory.Has(j.key) || !j.misplaced(j.key, copies) {
		return
	}
	stayOn := func(c placement.Copy) int {
		if c.State == placement.Live && placement.StaysOn(c.Role) {
			return 1
		}
		return 0
	}
	slices.SortFunc(copies, func(a, b placement.Copy) int {
		return cmp.Or(stayOn(b)-stayOn(a), int(b.State)-int(a.State), cmp.Compare(placement.Hash(j.key, a.ID), placement.Hash(j.key, b.ID)))
	})
	var ids []ring.ID
	for _, c := range copies {
		ids = append(ids, c.ID)
	}
	old, _ := j.Index.Get(j.key)
	j.Relay.Send(keyindex.Record{Key: j.key, Location: keyindex.NewLocation(old.Version+1, ids)})
}
