// Package env is all that storage asks of the world, and what its packages have in common.
package env

import (
	"errors"
	"math/rand/v2"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/upkeep"
)

// Env is one node's surroundings.
type Env struct {
	Self    peer.Identity // as others see it in its messages
	Overlay Overlay
	Bodies  Bodies
	Notary  Notary
	RunNote RunNote // nil on a machine with no run folder
	Rand    *rand.Rand
	// Wall is the calendar clock, which may be wrong. No answer depends on it alone.
	Wall func(peer.Time) time.Time
	// InformedOf, if set, reports whether the node would know of a key's takedown. If not, it may soon.
	InformedOf func(peer.Time, blob.Key) bool
	// Briefed, if set, reports whether the node has all the other orders that those in reach have.
	Briefed func(peer.Time) bool

	Peers   *rpc.Peers
	Calls   *rpc.Endpoint
	Alarms  *rpc.Alarms
	Budget  *budget.Budget
	Ceiling *upkeep.Ceiling
}

// Believable reports whether a counter that only grows could have got so far. It allows one step for each second
// since 1970: a fixed limit could be claimed by a liar, leaving no number with which to overrule the claim.
func (e *Env) Believable(now peer.Time, counter uint32) bool {
	const always = 1 << 30 // beyond any honest count, even by a clock that has been reset
	return counter <= always || int64(counter) <= e.Wall(now).Unix()
}

// AwayFromCampus reports whether the node is far from its own campus, as at home. No round trip within one takes so long, unless it has waited in a queue.
func (e *Env) AwayFromCampus() bool {
	return e.Peers.LeastRoundTrip(e.Self.Campus) >= 20*time.Millisecond
}

// Assert states an invariant. A node that has broken one stops, for it could otherwise give a wrong answer.
func Assert(holds bool, invariant string) {
	if !holds {
		panic("storage: broken invariant: " + invariant)
	}
}

// Overlay is what storage needs of the ring. None of it has to be right for storage to be safe.
type Overlay interface {
	Self() peer.Info
	Ready() bool
	Guest() bool
	SetAside() bool
	SetRole(now peer.Time, role peer.Role)
	SetCard(now peer.Time, card peer.Card, urgent bool)
	Keepers() peer.Keepers
	KeepersVersion() uint64
	Homes(position ring.ID) []peer.Info
	Labs() []peer.Info
	Population() float64
	Boom(now peer.Time) peer.Boom
	Lookup(now peer.Time, target ring.ID, withWindow bool, done func(peer.Time, peer.Found))
	Search(now peer.Time, id ring.ID, done func(peer.Time, peer.Found))
	Doubt(now peer.Time, id ring.ID)
	Neighbours() []peer.Info
}

// Notary signs the keys of notes. They are listed, so made-up ones could crowd out a course's true ones.
type Notary interface {
	// Sign returns this node's signature, as the author or as a witness.
	Sign(note blob.Key) (signature string)
	// Witness returns who made a signature, if that member can be a witness of the note.
	Witness(note blob.Key, signature string) (id ring.ID, ok bool)
	// Verify reports whether a proof is the signatures of the author and then of blob.NoteWitnesses witnesses.
	Verify(note blob.Key, proof string) bool
}

// Journal is an append-only log. After a crash, Restore must be given a prefix of it that has at least
// all that was synced. No method may block.
type Journal interface {
	// Append keeps record, which the caller does not use again.
	Append(record []byte)
	// Rewrite atomically replaces all that was appended so far. It also clears an earlier failure.
	Rewrite(records [][]byte)
	// Sync calls done later, once all that was appended or rewritten before is on disk.
	// Once anything has failed to be written, it fails until a Rewrite succeeds.
	Sync(done func(peer.Time, error))
}

// Drafter is a Journal that can take the first records of a Rewrite ahead of it, and need not keep those in memory.
type Drafter interface {
	// Draft adds to those records. It keeps them, and they count for nothing until the Rewrite.
	Draft(records [][]byte)
	// DropDraft forgets them.
	DropDraft()
}

// RunNote holds a few bytes that outlive the process, but not the machine's boot, and that no copy of the disk has.
type RunNote interface {
	// Write replaces them, or else erases them, without waiting for a disk. It fails only if the old ones may still be there.
	Write(note []byte) error
}

// Errors of Get, Put and Notes. Any other means "retry later", and says why.
var (
	ErrNotFound = errors.New("no such blob was ever acknowledged")
	ErrGone     = errors.New("the blob was taken down by the network's authority")
)

// ErrOverQuota is a put's, if only its publisher's quota keeps it from three copies.
var ErrOverQuota = errors.New("the publisher has reached its quota")

// ErrFreed is for a blob whose holders have deleted it on purpose. It is no 404 and no 410, since somebody may put it again.
var ErrFreed = errors.New("the blob was freed, since every edition that had it was retired: only a new put brings it back")

// NeedsNoCopy reports whether err says that a blob was taken down, was freed, or was never acknowledged.
func NeedsNoCopy(err error) bool {
	return errors.Is(err, ErrGone) || errors.Is(err, ErrFreed) || errors.Is(err, ErrNotFound)
}

// ErrLost is the "retry later" for a blob whose recorded holders have all answered, and without it. It proves nothing: a cache may yet have one.
var ErrLost = errors.New("every machine that was known to hold this blob has lost it: ask its publisher to publish or put it again, which mends it")

// The two kinds of "retry later" that take the place of ErrNotFound in a gap: see quorum.Gap.
var (
	ErrGapAfterWriteOff = errors.New("no machine in reach knows this key, and it lies in a gap: machines that were written off may have known it, " +
		"or those of a second founding of this network, " +
		"so it will never be called absent; check the key, or put the blob again")
	ErrGapAfterReboots = errors.New("no machine in reach knows this key, and it lies in a gap: its keepers have rebooted, and cannot tell that from a restore of old disks; " +
		"check the key, and " + VouchAdvice)
)

// InGap reports whether err is one of the two.
func InGap(err error) bool {
	return errors.Is(err, ErrGapAfterWriteOff) || errors.Is(err, ErrGapAfterReboots)
}

// VouchAdvice tells a person how to give rebooted keepers their votes back.
const VouchAdvice = "if no disk was restored, the network's operator must run `driftwood authority vouch DIR --no-disk-was-restored --api IP:PORT`"

// WriteOffAdvice tells a person how to end a doubt that time does not end.
const WriteOffAdvice = "if machines are gone for good, the network's operator must run " +
	"`driftwood authority write-off DIR --they-are-gone --api IP:PORT`, with the authority's folder and a lab machine's API, after reading its price in --help"
