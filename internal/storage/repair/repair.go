// Package repair keeps every blob at the copies that package placement asks for. It starts from the machines
// that have them: one holder of each blob acts, the riskiest blobs first, and waits for no index and no ceiling.
//
// A sweep compares what is with what should be, so no lost message or odd order of events can leave work undone.
// What it finds is done in batches (batch.go), copies are given up in shed.go, surplus.go and yield.go, and records.go keeps the keys' records true.
package repair

import (
	"slices"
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
	"driftwood/internal/storage/wal"
	"driftwood/internal/traffic"
)

// Parts is what repair works with.
type Parts struct {
	*env.Env
	Log       *wal.Log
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
	// Stranded are those that lack a copy only while others are away. Each is counted by just one holder in Answered.
	Stranded, Answered int
	Deleted            int64
}

// Repairer is one node's.
type Repairer struct {
	Parts
	stats  Stats
	choice placement.Choice // among the keepers in view

	queues   [priorities]keyset.Table[keyset.None]
	next     [priorities]blob.Key  // each queue is served round and round, so that no key waits for ever behind lower ones
	emptyAt  [priorities]peer.Time // when each last was
	savedAt  [priorities]peer.Time // when a blob that was being backed up last got its copy from another holder
	working  map[blob.Key]*claim
	late     map[blob.Key]int // its copies that are not waited for any longer. They keep their claims
	lanes    [traffic.Classes]lane
	frail    keyset.Table[keyset.None] // the blobs whose records wait to be replaced
	waking   bool
	stores   stores
	returns  returns
	yielding yielding
	freeing  int64 // the room of the deletions that are under way

	startAt     peer.Time
	changedAt   peer.Time // the last change among the partners that it has taken up
	sweep       *sweep    // nil between sweeps
	sweepAt     peer.Time
	sweptWith   int64 // the room that was in use when the last began
	retryGap    time.Duration
	trimAt      peer.Time // when the next pass may begin
	trimmed     int       // the bytes of upkeep that the last has taken
	spentExtras int       // the extra copies that the last sweep found to be surplus
	mistrusts   bool      // the next sweep is to
	resets      int       // of the index, that it has seen
	scrubber    scrubber
}

// priority is a blob's place in line. The greater comes first.
type priority uint8

const (
	nothing priority = iota
	// trimming deletes a surplus copy from a store that still takes new ones.
	trimming
	// standingIn is for another holder to do. This one does it if that has had its time.
	standingIn
	// relocating only brings the key's record up to date.
	relocating
	shedding
	routine
	spreading
	// nightly is urgent if the holders that seem asleep have been lost.
	nightly
	// Stranded blobs have a lane of their own, and hold up no other. strandedBackingUp is for those that another holder acts for.
	strandedBackingUp
	stranded
	strandedLast
	// backingUp is standingIn for a blob with too few live copies. Its primary may be swamped, or reach more holders.
	backingUp
	urgent
	critical

	priorities
)

var priorityOf = [...]priority{
	placement.Routine: routine, placement.Spread: spreading, placement.Night: nightly, placement.Urgent: urgent, placement.Critical: critical,
}

// class is the lane in which a blob's next step is taken.
func (p priority) class() traffic.Class {
	switch p {
	case critical:
		return traffic.LastCopy
	case urgent, backingUp:
		return traffic.ThirdCopy
	case strandedLast, stranded, strandedBackingUp:
		return traffic.Stranded
	}
	return traffic.Background
}

func (p priority) backsUp() bool { return p == backingUp || p == strandedBackingUp }

// A lane is what one class of copies has under way. Each has its own window and pace, so none waits for a lesser one to end.
type lane struct {
	taken int64 // of the window
	pace  pace
}

// A claim is the part of a lane's window that one blob takes.
type claim struct {
	class traffic.Class
	load  int64
	sent  bool // a keeper has been asked for the copy
}

type sweep struct {
	next        blob.Key
	mistrusts   bool // see RecordAnew
	stats       Stats
	spentExtras int
	unrecorded  int
	exposure    placement.Exposure
	candidates  candidates
}

const (
	// sweepStep is the blobs that are looked at in one go: a millisecond or two of work, and a full store in three seconds.
	sweepStep = 1024
	// However fast a store fills, so many sweeps keep its reserve true meanwhile.
	sweepsToFill = 32
	// window is the most bytes that may be under way in a lane, which keep a fast link full. A small blob spends its time
	// on round trips, so it counts as leastLoad. Four of the largest can go together, so one that is stuck does little harm.
	window, leastLoad, mostLoad = 32 << 20, 64 << 10, window / 4
	// rest is the pause between rounds of work, each of which holds the node for a few milliseconds.
	rest = 20 * time.Millisecond
)

func loadOf(size int64) int64 { return min(max(size, leastLoad), mostLoad) }

// New begins to serve.
func New(parts Parts) *Repairer {
	r := &Repairer{Parts: parts, working: map[blob.Key]*claim{}, late: map[blob.Key]int{}, stores: stores{}}
	r.Log.Attach(&r.scrubber)
	r.Intake.Yielding = r.roomThatYields
	rpc.Handle(r.Calls, rpc.Vouch, r.serveVouch)
	return r
}

// Follow takes up a change of the role or of the view, which may have brought room, or another campus.
func (r *Repairer) Follow(now peer.Time) {
	r.choice = placement.ChoiceAmong(r.Overlay.Keepers().List)
	r.sweepAt = min(r.sweepAt, now+budget.Call)
}

// review looks at one blob whose holders have changed. Unless it is short of live copies, only a sweep stands in for another holder.
func (r *Repairer) review(now peer.Time, key blob.Key) {
	a := r.assess(key)
	for _, p := range [...]priority{backingUp, strandedBackingUp} {
		if _, waits := r.queues[p].Get(key); waits && a.priority < p {
			r.queues[p].Remove(key)
			r.savedAt[p] = now
		}
	}
	if (a.priority > relocating || a.priority == trimming) && r.mayClaim(key, a.priority) {
		r.queues[a.priority].Put(key, keyset.None{})
	}
	r.mayBeDown(now, key, a.need.Reason) // every holder asks, or the last to hear of a takedown would find the blob at risk
}

// mayBeDown reports whether a copy that can wait may have been erased by a takedown that this node lacks. It then asks about that key.
func (r *Repairer) mayBeDown(now peer.Time, key blob.Key, reason placement.Reason) bool {
	return (reason == placement.Routine || reason == placement.Spread) && r.InformedOf != nil && !r.InformedOf(now, key)
}

// Beat goes on with the sweep, the work and the scrub.
func (r *Repairer) Beat(now peer.Time) {
	if r.startAt == 0 {
		r.startAt = now
		if r.Inventory.Len() > 0 {
			r.startAt = r.Partners.SettleAt
		}
	}
	if r.changedAt != r.Partners.ChangedAt { // machines fail together, so it is worth a moment to hear of the rest
		r.changedAt, r.sweepAt, r.retryGap = r.Partners.ChangedAt, min(r.sweepAt, now+budget.Call), 0
		r.returns.gone, r.returns.until = nil, min(r.returns.until, now) // what came back may have had this cause, or have lost its own
	}
	r.returns.beat(now)
	r.Inventory.TakeChanged(2*sweepStep, func(key blob.Key, left []ring.ID) {
		tell := func(peer.Time) {
			for _, id := range left {
				r.Partners.Tell(key, id)
			}
		}
		if r.Inventory.Banned(key) { // the order should reach them first, or they would replace the copy
			r.Alarms.Set(now+budget.Settle, tell)
		} else {
			tell(now)
		}
		if r.Inventory.Has(key) {
			r.returns.stored(now, key)
		} else {
			delete(r.Intake.Abandoned, key)
		}
		r.review(now, key)
	})
	for p := range r.queues {
		if r.queues[p].Len() == 0 {
			r.emptyAt[p] = now
		}
	}
	used, limit := r.Bodies.Space()
	if limit > 0 && max(used-r.sweptWith, r.sweptWith-used) > limit/sweepsToFill {
		r.sweepAt = now
	}
	if r.sweep == nil && now >= max(r.sweepAt, r.startAt) {
		r.sweep, r.sweepAt = &sweep{mistrusts: r.mistrusts || r.resets != r.Index.Resets}, now+budget.Refresh
		r.mistrusts, r.resets, r.sweptWith = false, r.Index.Resets, used
		r.stores.forgetIdle(now)
		r.advanceSweep(now)
	}
	r.makeWay(now)
	r.work(now)
	r.mendRecords()
	r.scrub(now)
}

func (r *Repairer) advanceSweep(now peer.Time) {
	s := r.sweep
	keys := r.Inventory.Keys(s.next, sweepStep)
	var takers []peer.Info
	needsCandidates := s.candidates.keys[fourthCopy].Len() < maxCandidates && r.isTight()
	if needsCandidates {
		takers = r.mayHaveRoom()
	}
	for _, key := range keys {
		if s.mistrusts && r.Role.Ranges().At(partition.Of(key)) == nil {
			r.Index.Mistrust(key)
		}
		r.heed(now, key)
		a := r.assess(key)
		if s.exposure.Add(a.copies, r.roomOf(key)); needsCandidates {
			s.candidates.add(key, r.sacrificeOf(key, a.copies, takers), r.roomOf(key))
		}
		if _, recorded := r.Index.Get(key); !recorded {
			s.unrecorded++
		}
		if a.priority != nothing && r.mayClaim(key, a.priority) {
			r.queues[a.priority].Put(key, keyset.None{})
		}
		if r.Intake.Abandoned[key] && !r.seemsRefused(key) {
			delete(r.Intake.Abandoned, key)
		}
		if a.priority >= routine && !a.priority.backsUp() { // its copy may be long in coming
			r.reviewRecord(key, a.copies)
		}
		s.stats.count(a)
		if r.reviewExtra(key, a) {
			s.spentExtras++
		}
	}
	if len(keys) == sweepStep {
		s.next = keyset.After(keys[sweepStep-1])
	}
	if len(keys) < sweepStep || s.next == (blob.Key{}) {
		s.stats.Deleted = r.stats.Deleted
		r.sweep, r.stats, r.spentExtras = nil, s.stats, s.spentExtras
		r.yielding.candidates = s.candidates
		r.Intake.Exposed, r.Intake.Unrecorded, r.Intake.TakenDown = s.exposure.Share(), s.unrecorded, 0
		for key := range r.Inventory.Bans() {
			if _, recorded := r.Index.Get(key); recorded {
				r.Intake.TakenDown++
			}
		}
	} else {
		r.Alarms.Set(now+rest, r.advanceSweep)
	}
}

// An assessment is a blob as one of its holders sees it.
type assessment struct {
	copies   []placement.Copy // this node's first
	need     placement.Need
	priority priority
	sure     bool // or else it has no need and no priority, for now
}

func (s *Stats) count(a assessment) {
	switch reason := a.need.Reason; {
	case reason >= placement.Night:
		s.AtRisk++
	case reason == placement.Stranded && !a.need.WantsCampus():
		if s.Stranded++; a.priority != strandedBackingUp {
			s.Answered++
		}
	case reason != placement.None:
		s.Short++
	}
}

func (r *Repairer) assess(key blob.Key) (a assessment) {
	self := placement.Copy{Info: r.Overlay.Self(), State: placement.Live}
	if self.Role = r.Role.Current(); !self.Keeper && !self.Stable {
		self.State = placement.Leaving
	}
	var sure bool
	a.copies, sure = r.Partners.Others(key, append(make([]placement.Copy, 0, placement.Copies+1), self))
	if !sure || r.Inventory.Putting(key) || !r.Inventory.Has(key) {
		return a
	}
	a.need, a.sure = placement.NeedOf(a.copies, r.choice), true
	if a.need.Reason >= placement.Urgent && r.Intake.Abandoned[key] && r.seemsRefused(key) { // it takes neither the turn nor the room of acknowledged blobs
		a.need.Reason = placement.Routine
	}
	primary := r.isPrimary(key, a) && r.late[key] == 0 // or it stands in for itself, after all other work
	unwanted := r.wouldShed(key, a.copies) != placement.None
	switch reason := a.need.Reason; {
	case reason == placement.Stranded:
		a.priority = r.strandedPriority(a.need, primary)
	case primary && reason != placement.None:
		a.priority = priorityOf[reason]
	case reason >= placement.Urgent:
		a.priority = backingUp
	case unwanted && !r.hasSlack():
		a.priority = shedding
	case reason == placement.None && (unwanted && !primary || r.guidanceOf(key, a.copies) == sound):
		if unwanted && (r.spentExtras == 0 || r.Inventory.IsExtra(key)) {
			a.priority = trimming
		}
	case primary:
		a.priority = relocating
	default:
		a.priority = standingIn
	}
	return a
}

// isPrimary reports whether this node acts for a blob. One that is short of live copies is not left to a holder that is starting.
func (r *Repairer) isPrimary(key blob.Key, a assessment) bool {
	able := a.copies
	if a.need.Reason >= placement.Urgent || a.need.Reason == placement.Stranded {
		able = slices.DeleteFunc(slices.Clone(able), func(c placement.Copy) bool { return r.Partners.Starting(c.ID) })
	}
	return placement.Primary(key, able) == 0
}

// work fills the lanes, the riskiest blobs first. Nothing begins while a riskier blob waits for room.
func (r *Repairer) work(now peer.Time) {
	looks := 2 * window / leastLoad
	var keys []blob.Key
	for p := critical; p > nothing && now >= r.startAt; p-- {
		isHeld := !r.keepsPace(now, p.class())
		if !isHeld && r.isDue(now, p) {
			keys = append(keys, r.claimFrom(now, p, &looks)...)
			isHeld = r.queues[p].Len() > 0
		}
		if isHeld && p.class() != traffic.Stranded {
			break
		} else if isHeld {
			p = strandedBackingUp
		}
	}
	if looks == 0 {
		r.wake(now)
	}
	(&batch{Repairer: r, keys: keys}).decide(now)
}

// isDue reports whether it is time for the blobs of a priority.
func (r *Repairer) isDue(now peer.Time, p priority) bool {
	switch {
	case p == standingIn: // The primary has a head start, but cannot renew it for ever by coming and going.
		return now >= min(r.changedAt+2*budget.Settle, r.emptyAt[p]+budget.Refresh)
	case p == trimming:
		return r.beginPass(now)
	case r.queues[p].Len() == 0, p.backsUp() && now < r.backUpAt(p):
		return false
	case (p == stranded || p == strandedBackingUp) && now < r.emptyAt[p]+lastsHeadStart && r.Partners.SeesDarkness():
		return false
	}
	return p.class() != traffic.Stranded || r.mayPlaceStranded(now)
}

// claimFrom begins the steps of the blobs that are next in one queue, as far as the processor and so many looks allow.
func (r *Repairer) claimFrom(now peer.Time, p priority, looks *int) (keys []blob.Key) {
	for queue := &r.queues[p]; queue.Len() > 0 && r.hasTurn(now, p.class()) && *looks > 0; *looks-- {
		key := nextIn(queue, r.next[p])
		r.next[p] = key
		queue.Remove(key)
		r.heed(now, key)
		if a := r.assess(key); a.priority >= p && r.mayClaim(key, a.priority) {
			r.claim(key, a.priority)
			keys = append(keys, key)
		} else if a.priority != nothing && a.priority < p {
			r.queues[a.priority].Put(key, keyset.None{})
		}
	}
	return keys
}

// nextIn is the first key from some place on, round and round. The table must have one.
func nextIn[V keyset.Value](t *keyset.Table[V], from blob.Key) blob.Key {
	return append(t.Keys(from, ring.Whole.Last, 1), t.Keys(blob.Key{}, ring.Whole.Last, 1)...)[0]
}

// backUpAt is when this node stops leaving blobs that are short of live copies to their primaries. Those may not have heard of a death, or may count
// other holders. So once their copies stop coming, they get only as long as the rest would take on a slow link.
func (r *Repairer) backUpAt(p priority) peer.Time {
	const longest = 2 * budget.Settle
	since := r.emptyAt[p]
	at := max(since, r.savedAt[p]) + budget.Call
	for key := range r.queues[p].On(ring.Whole) {
		at += time.Duration(loadOf(r.Bodies.Size(key))) * time.Second / lateRate
		if at >= since+longest {
			return since + longest
		}
	}
	return at
}

// hasTurn reports whether the processor has time for one more step in a lane.
func (r *Repairer) hasTurn(now peer.Time, class traffic.Class) bool {
	if class == traffic.Stranded && !r.Peers.Processor.Spares(now) {
		return false
	}
	return r.lanes[class].taken < leastLoad*int64(r.Peers.Share(now, class, window/leastLoad))
}

// keepsPace reports whether the link has room for one more copy in a lane, and in those of blobs at risk that go first.
// Where processors lag, a pace measures them and not the link. The keepers then decide how fast third copies go.
func (r *Repairer) keepsPace(now peer.Time, class traffic.Class) bool {
	if class != traffic.Background && r.Peers.Lagging(now) {
		return true
	}
	for other := class; other < traffic.Classes; other++ {
		if (other == class || other.AtRisk()) && !r.lanes[other].pace.hasRoom(now) {
			return false
		}
	}
	return true
}

// mayClaim reports whether a blob can take a step. It takes one at a time, but does not wait for a copy that set out in a slower lane.
func (r *Repairer) mayClaim(key blob.Key, p priority) bool {
	c := r.working[key]
	return c == nil || c.sent && c.class < p.class()
}

// claim begins a blob's step.
func (r *Repairer) claim(key blob.Key, p priority) {
	c := &claim{class: p.class(), load: loadOf(r.Bodies.Size(key))}
	if p == shedding { // which has four others hash it
		c.load = max(c.load, placement.Copies*leastLoad)
	}
	r.working[key] = c
	r.lanes[c.class].taken += c.load
	if p == relocating { // which moves no body
		r.Peers.Processor.Copy(c.class, 0)
	} else {
		r.Peers.Processor.Copy(c.class, r.Bodies.Size(key))
	}
}

// heed takes the word of the key's record for holders that this node has not heard of. They may have made copies
// on the other side of a cut. It does so once for each record, or a holder that has said no would be believed again.
// Each is asked at once, for the record may be old.
func (r *Repairer) heed(now peer.Time, key blob.Key) {
	if record, _ := r.Index.Get(key); r.Inventory.Heed(key, record.Location.Hash()) {
		for _, id := range record.Holders() {
			r.Partners.Believe(now, r.Self.ID, key, peer.Contact{ID: id}, true)
		}
	}
}

// wake has the lanes filled again before the next beat.
func (r *Repairer) wake(now peer.Time) {
	if !r.waking {
		r.waking = true
		r.Alarms.Set(now+rest, func(now peer.Time) {
			r.waking = false
			r.work(now)
		})
	}
}

// putBack has a blob wait in line again, until a copy that is under way has ended.
func (r *Repairer) putBack(key blob.Key, p priority) {
	c := r.working[key]
	r.lanes[c.class].taken -= c.load
	delete(r.working, key)
	r.queues[p].Put(key, keyset.None{})
}

// release ends a blob's step.
func (r *Repairer) release(now peer.Time, key blob.Key) { r.free(now, key, r.working[key]) }

// free gives a claim back. More work waits until half of the window is free, so that the batches are large.
func (r *Repairer) free(now peer.Time, key blob.Key, c *claim) {
	r.detach(key, c)
	lane := &r.lanes[c.class]
	lane.taken -= c.load
	if lane.taken <= window/2 {
		r.wake(now)
	}
}

// detach lets a blob take other steps, though its claim may go on.
func (r *Repairer) detach(key blob.Key, c *claim) {
	if r.working[key] == c {
		delete(r.working, key)
	}
}

// postpone leaves a blob to a later sweep: ever later, while no step succeeds. A keeper that makes room may say nothing of it,
// so blobs at risk are not left for long.
func (r *Repairer) postpone(now peer.Time, key blob.Key) {
	if r.release(now, key); r.sweepAt > now+r.retryGap {
		if r.retryGap = min(max(2*r.retryGap, budget.Call), budget.Refresh); r.stats.AtRisk > 0 {
			r.retryGap = min(r.retryGap, 2*budget.Settle)
		}
		r.sweepAt = min(r.sweepAt, now+r.retryGap)
	}
}

// RecordAnew is for when keepers may have lost their records: after a write-off, of others or of this node, or a forgery.
// The next sweep sends them again, for the copies whose keepers this node does not compare records with.
func (r *Repairer) RecordAnew() { r.mistrusts, r.sweepAt = true, 0 }

// Stats takes a snapshot.
func (r *Repairer) Stats() Stats { return r.stats }
