package budget

import (
	"time"

	"driftwood/internal/lru"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Quota is one thing that each other member may have this node do only so often.
type Quota uint8

const (
	// Writes is the new key records that a publisher brings, and Hearsay those that a keeper does.
	Writes Quota = iota
	Hearsay
	// Cuts is the runs that a keeper's reports add to this node's histories.
	Cuts
	// Rumours is a keeper's reports that were not believed. An honest one's are, a moment later.
	Rumours
	// Returns is the times that a follower has its leader stop and wait for it.
	Returns
	// Searches is the bytes that this node spends on finding the records that it lacks, room or not, because a keeper says that a vote waits for them.
	Searches
	// Reports is those that this node itself sends to leaders unasked, room or not.
	Reports
	// CallUps is the times that a member has this node ask the ring for old records, or asks whether that is done.
	CallUps
	// Introductions is the holders that a member is the first to name. They may be dead or made up, and nothing tells which.
	Introductions
	// Suspicions is the copies that a member has had hashed in vain.
	Suspicions
	// Rehashes is the bytes of copies that a member has asked this node to store although it had them.
	Rehashes
	// Checks is the copies that are opened for a publisher that verifies a course. It may have as many checked at once
	// as it may put, which costs far more. Their bytes count as Rehashes.
	Checks
	// Readings is the bytes that are hashed for a member that counts copies, as where, check, Git LFS and ok-to-stop do.
	Readings
	// Lookups is those made in a member's stead.
	Lookups
	// Referrals is the times that a home names a laptop to a member, as another reader of a blob.
	Referrals
	// Errands is the bytes that a home gets for a member, and Holdings the bodies that it notes the member to have.
	Errands
	Holdings
	// Meetings is the keepers that this node itself meets ahead of need: a home's at its start, and again as their sessions lapse.
	Meetings
	// Claims is the labels that are listed for a publisher, to see whether they are free.
	Claims
	// Scans is the copies that are gone through for a member that asks how they are doing.
	Scans
	// Releases is the new ones of an owner, and Signatures those of releases that are checked for a sender.
	Releases
	Signatures
	// Comparisons is the bytes that this node itself spends on finding the releases that it lacks.
	Comparisons
	// Allowance is the bytes that a publisher at its quota still has stored, for an undo, a retirement or a catalogue's entry.
	Allowance
	// Complaints and Remarks are the times that a member is named in the log.
	Complaints
	Remarks

	quotas
)

// A quota with an excess is beyond any ordinary need, and the log says who has used it up. That accuses nobody:
// keepers pass on each other's word, and one false source of a body puts all under suspicion.
var quotaRules = [quotas]struct {
	peer.Allowance
	excess string
}{
	Writes:        {peer.Allowance{Rate: 100, Burst: 1_000_000}, "it puts too many blobs"},
	Hearsay:       {peer.Allowance{Rate: 100, Burst: 400_000}, "it passes on too many key records"},
	Cuts:          {peer.Allowance{Rate: 0.2, Burst: 256}, "it passes on too many runs of partitions"},
	Rumours:       {peer.Allowance{Rate: 0.1, Burst: 32}, "it reports configurations that nobody confirms"},
	Returns:       {peer.Allowance{Rate: 0.05, Burst: 16}, ""},
	Searches:      {peer.Allowance{Rate: 500, Burst: 1 << 20}, ""},
	Reports:       {peer.Allowance{Rate: 0.5, Burst: 24}, ""},
	CallUps:       {peer.Allowance{Rate: 0.5, Burst: 32}, ""},
	Introductions: {peer.Allowance{Rate: 0.05, Burst: 256}, ""},
	Suspicions:    {peer.Allowance{Rate: 0.1, Burst: 16}, "it says that sound copies are bad"},
	Rehashes:      {peer.Allowance{Rate: 64 << 20, Burst: 256 << 20}, ""},
	Checks:        {peer.Allowance{Rate: 4096, Burst: 1_000_000}, ""},
	Readings:      {peer.Allowance{Rate: 256 << 20, Burst: 1 << 30}, ""},
	Lookups:       {peer.Allowance{Rate: 10, Burst: 100}, ""},
	Referrals:     {peer.Allowance{Rate: 2, Burst: 256}, ""},
	Errands:       {peer.Allowance{Rate: 32 << 20, Burst: 1 << 30}, ""},
	Holdings:      {peer.Allowance{Rate: 64, Burst: 8192}, ""},
	Meetings:      {peer.Allowance{Rate: 0.2, Burst: 256}, ""},
	Claims:        {peer.Allowance{Rate: 0.2, Burst: 64}, ""},
	Scans:         {peer.Allowance{Rate: 100_000, Burst: 4_000_000}, ""},
	Complaints:    {peer.Allowance{Rate: 1.0 / 60, Burst: 4}, ""},
	Releases:      {peer.Allowance{Rate: 0.05, Burst: 2048}, "it signs too many releases"},
	Signatures:    {peer.Allowance{Rate: 4, Burst: 2048}, ""},
	Comparisons:   {peer.Allowance{Rate: 300, Burst: 30_000}, ""},
	Allowance:     {peer.Allowance{Rate: (64 << 20) / 86400.0, Burst: 64 << 20}, "it stores too much beyond its quota"},
	Remarks:       {peer.Allowance{Rate: 1.0 / 60, Burst: 4}, ""},
}

// maxQuotas is so many that only a quota that has long been idle is forgotten.
const maxQuotas = 16384

type quotaOf struct {
	ring.ID
	Quota
}

// Quotas is what each member has used. Its zero value is ready.
type Quotas struct {
	// Offence, if set, is told what a member has done, a few times a minute at most.
	Offence func(id ring.ID, what string)
	// Excess, if set, is told likewise what a member has brought too much of. That may be another's doing.
	Excess func(id ring.ID, what string)

	buckets lru.Cache[quotaOf, *peer.Allowance]
}

func (q *Quotas) bucket(of quotaOf) *peer.Allowance {
	b, known := q.buckets.Get(of)
	if !known {
		b = new(quotaRules[of.Quota].Allowance)
		q.buckets.Put(of, b, maxQuotas)
	}
	return b
}

// Grant takes an amount from a member's quota if anything is left, and reports whether it did.
func (q *Quotas) Grant(now peer.Time, id ring.ID, quota Quota, amount int) bool {
	b := q.bucket(quotaOf{id, quota})
	if b.Allows(now) {
		b.Spend(now, amount)
		return true
	}
	if what := quotaRules[quota].excess; what != "" {
		q.Remark(now, id, what)
	}
	return false
}

// Reserve takes an amount from a member's quota even into debt, and returns how long the work must wait for that.
func (q *Quotas) Reserve(now peer.Time, id ring.ID, quota Quota, amount int) time.Duration {
	b := q.bucket(quotaOf{id, quota})
	wait := b.Wait(now)
	b.Spend(now, amount)
	return wait
}

// Left is what remains of a member's quota.
func (q *Quotas) Left(now peer.Time, id ring.ID, quota Quota) int {
	return q.bucket(quotaOf{id, quota}).Left(now)
}

// Charge takes an amount that was not known beforehand, or gives one back.
func (q *Quotas) Charge(now peer.Time, id ring.ID, quota Quota, amount int) {
	q.bucket(quotaOf{id, quota}).Spend(now, amount)
}

// Complain names a member in the log, for something that no honest one does.
func (q *Quotas) Complain(now peer.Time, id ring.ID, what string) {
	if q.Offence != nil && q.Grant(now, id, Complaints, 1) {
		q.Offence(id, what)
	}
}

// Remark names a member in the log, for something that an honest one can be made to do.
func (q *Quotas) Remark(now peer.Time, id ring.ID, what string) {
	if q.Excess != nil && q.Grant(now, id, Remarks, 1) {
		q.Excess(id, what)
	}
}
