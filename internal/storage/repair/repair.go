// Package repair keeps every blob at the copies that package placement asks for. It starts from the machines
// that have them: one holder of each blob acts, the riskiest blobs first, and waits for no index and no budget.
//
// A sweep compares what is with what should be, so no lost message or odd order of events can leave work undone.
// What it finds is done in job.go, and copies are given up in shed.go.
package repair

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/role"
)

// Parts is what repair works with.
type Parts struct {
	*env.Env
	Inventory *inventory.Inventory
	Partners  *partners.Table
	Intake    *intake.Intake
	Index     *keyindex.Index
	Relay     *antientropy.Relay
	Role      *role.Role
	Directory *directory.Directory
}

// Stats is a snapshot for status pages and metrics.
type Stats struct {
	// AtRisk and Short are this node's blobs that need a copy now, and in time, as of the last sweep.
	AtRisk, Short int
	Deleted       int64
}

// Repairer is one node's.
type Repairer struct {
	Parts
	stats  Stats
	choice placement.Choice // among the keepers in view

	queues  [priorities]keyset.Table[keyset.None]
	next    [priorities]blob.Key // each queue is served round and round, so that no key waits for ever behind lower ones
	working map[blob.Key]int     // the places that each job takes
	taken   int

	startAt    peer.Time
	changedAt  peer.Time // when a partner's state last did
	standingAt peer.Time // when no blob last waited for its primary
	backingAt  peer.Time // the same for blobs that are short of live copies
	sweep      *sweep    // nil between sweeps
	sweepAt    peer.Time
	retryGap   time.Duration
	mistrusts  bool // the next sweep is to
	resets     int  // of the index, that it has seen
	scrubber   scrubber
}

// priority is a blob's place in line. The greater comes first.
type priority uint8

const (
	nothing priority = iota
	// standingIn is for another holder to do. This one does it if that has had its time.
	standingIn
	// relocating only brings the key's record up to date.
	relocating
	shedding
	routine
	spreading
	// backingUp is standingIn for a blob with too few live copies. Its primary may be swamped, or reach more holders.
	backingUp
	urgent
	critical

	priorities
)

type sweep struct {
	next          blob.Key
	mistrusts     bool // see RecordAnew
	atRisk, short int
}

const (
	// sweepStep is the blobs that one beat looks at: a few milliseconds' work, and a full store in ten seconds.
	sweepStep = 3072
	// A job for a small blob spends its time on round trips, so it takes one place, and any other largeJob.
	// So many keep a fast link full. The keepers that take the copies say when they are busy.
	places, largeJob, smallBlob = 64, 4, 64 << 10
)

// New begins to serve.
func New(parts Parts) *Repairer {
	r := &Repairer{Parts: parts, working: map[blob.Key]int{}}
	r.Partners.Changed, r.Partners.Review = r.partnersChanged, r.review
	rpc.Handle(r.Calls, rpc.Vouch, r.serveVouch)
	return r
}

// Follow takes up a change of the role or of the view, which may have brought room, or another campus.
func (r *Repairer) Follow(now peer.Time) {
	r.choice = placement.ChoiceAmong(r.Overlay.Keepers().List)
	r.sweepAt = min(r.sweepAt, now+budget.Call)
}

func (r *Repairer) partnersChanged(now peer.Time) { r.changedAt, r.sweepAt, r.retryGap = now, now, 0 }

// review looks at one blob whose holders have changed. Unless it is short of live copies, only a sweep stands in for another holder.
func (r *Repairer) review(now peer.Time, key blob.Key) {
	if r.startAt == 0 || r.working[key] > 0 {
		return
	}
	if a := r.assess(key); a.priority > relocating {
		r.queues[a.priority].Put(key, keyset.None{})
		r.Alarms.Set(now, r.work)
	}
}

// Beat goes on with the sweep, the jobs and the scrub.
func (r *Repairer) Beat(now peer.Time) {
	if r.startAt == 0 {
		r.startAt = now
		if r.Inventory.Len() > 0 { // let the machines that were switched on together with this one come up
			r.startAt += budget.Settle
		}
	}
	if r.queues[standingIn].Len() == 0 {
		r.standingAt = now
	}
	if r.queues[backingUp].Len() == 0 {
		r.backingAt = now
	}
	if r.sweep == nil && now >= max(r.sweepAt, r.startAt) {
		r.sweep, r.sweepAt = &sweep{mistrusts: r.mistrusts || r.resets != r.Index.Resets}, now+budget.Refresh
		r.mistrusts, r.resets = false, r.Index.Resets
	}
	if r.sweep != nil {
		r.advanceSweep()
	}
	r.work(now)
	r.scrubber.beat(now, r.Env, r.Inventory)
}

func (r *Repairer) advanceSweep() {
	s := r.sweep
	keys := r.Inventory.Keys(s.next, sweepStep)
	for _, key := range keys {
		if s.mistrusts && r.Role.Ranges().At(partition.Of(key)) == nil {
			r.Index.Mistrust(key)
		}
		a := r.assess(key)
		if a.priority != nothing && r.working[key] == 0 {
			r.queues[a.priority].Put(key, keyset.None{})
		}
		if a.need.Reason >= placement.Spread {
			s.atRisk++
		} else if a.need.Reason != placement.None {
			s.short++
		}
	}
	if len(keys) == sweepStep {
		s.next = keyset.After(keys[sweepStep-1])
	}
	if len(keys) < sweepStep || s.next == (blob.Key{}) {
		r.sweep, r.stats.AtRisk, r.stats.Short = nil, s.atRisk, s.short
	}
}

// An assessment is a blob as one of its holders sees it.
type assessment struct {
	copies   []placement.Copy // this node's first
	need     placement.Need
	priority priority
}

func (r *Repairer) assess(key blob.Key) (a assessment) {
	self := placement.Copy{Info: r.Overlay.Self(), State: placement.Live}
	if self.Role = r.Role.Current(); !self.Keeper && !self.Stable {
		self.State = placement.Leaving
	}
	var sure bool
	a.copies, sure = r.Partners.Others(key, append(make([]placement.Copy, 0, placement.Copies+1), self))
	if !sure || r.Intake.Putting(key) || !r.Inventory.Has(key) {
		return a
	}
	a.need = placement.NeedOf(a.copies, r.choice)
	primary := placement.Primary(key, a.copies) == 0
	switch reason := a.need.Reason; {
	case primary && reason == placement.Critical:
		a.priority = critical
	case primary && reason == placement.Urgent:
		a.priority = urgent
	case primary && reason == placement.Spread:
		a.priority = spreading
	case primary && reason != placement.None:
		a.priority = routine
	case reason >= placement.Urgent:
		a.priority = backingUp
	case r.wouldShed(a.copies) != placement.None:
		a.priority = shedding
	case reason == placement.None && !r.misplaced(key, a.copies):
	case primary:
		a.priority = relocating
	default:
		a.priority = standingIn
	}
	return a
}

// work starts jobs for as long as there is room, the riskiest blobs first.
func (r *Repairer) work(now peer.Time) {
	limit := places
	if r.Peers.Congested(now) {
		limit = 2 * largeJob
	}
	for p := critical; p > nothing && now >= r.startAt; p-- {
		// The primary has a head start, but cannot renew it for ever by coming and going.
		if p == standingIn && now < min(r.changedAt+2*budget.Settle, r.standingAt+budget.Refresh) {
			return
		}
		if p == backingUp && now < r.backingAt+2*budget.Settle {
			continue
		}
		if p < urgent {
			limit = min(limit, places*3/4) // the rest is kept for what may come
		}
		for queue := &r.queues[p]; queue.Len() > 0 && r.taken < limit; {
			keys := queue.Keys(r.next[p], ring.Whole.Last, 1)
			if len(keys) == 0 {
				keys = queue.Keys(blob.Key{}, ring.Whole.Last, 1)
			}
			key := keys[0]
			r.next[p] = key
			queue.Remove(key)
			if a := r.assess(key); a.priority >= p && r.working[key] == 0 {
				r.start(now, key)
			} else if a.priority != nothing && a.priority < p {
				r.queues[a.priority].Put(key, keyset.None{})
			}
		}
	}
}

// RecordAnew is for when keepers may have lost their records: after a write-off, of others or of this node, or a forgery.
// The next sweep sends them again, for the copies whose keepers this node does not compare records with.
func (r *Repairer) RecordAnew() { r.mistrusts, r.sweepAt = true, 0 }

// Stats takes a snapshot.
func (r *Repairer) Stats() Stats { return r.stats }
