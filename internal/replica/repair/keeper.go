// Package repair decides which copies a node fetches, which it passes on, and which it deletes. It sends
// nothing itself: its Host is package replica in a node, and a model of one in the capacity simulator.
//
// A sweep finds the copies that the node lacks (sweep.go), a census counts them elsewhere, and they are
// fetched rarest first (refill.go). Those that do not fit are given to others (standin.go), and watched
// there (watch.go). Those that it no longer needs go when space is short (surplus.go).
package repair

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// Host is a Keeper's store, and its way to other nodes. Each done is called once, perhaps before the method returns.
type Host interface {
	// Census asks a window, and the strays that it names, who holds each of the keys. It says what that cost.
	Census(now peer.Time, keys []blob.Key, window []peer.Info, done func(now peer.Time, holders [][]peer.Contact, bytes int))
	// Fetch brings a body into the store, and its key into Held. With NoRoom it tells the size.
	Fetch(now peer.Time, key blob.Key, sources []peer.Contact, done func(now peer.Time, outcome Outcome, size int64))
	// AskToStandIn asks a keeper to fetch and keep a body that it is no holder of.
	AskToStandIn(now peer.Time, keeper peer.Contact, key blob.Key, size int64, sources []peer.Contact, done func(now peer.Time, stored bool))
	// AskForStock asks one keeper which of the keys it holds, if any are given, and when it last lost a copy.
	AskForStock(now peer.Time, keeper peer.Contact, keys []blob.Key, done func(peer.Time, Stock))
	// AskToVouch asks a keeper whether its copy is sound, and Staying.
	AskToVouch(now peer.Time, keeper peer.Contact, key blob.Key, done func(now peer.Time, vouched bool))
	// Locate finds a slice's window, or none.
	Locate(now peer.Time, slice placement.Slice, done func(now peer.Time, window []peer.Info))

	// Keepers are those in this node's view.
	Keepers() []peer.Info
	// Delete removes from the store a body that has just left Held.
	Delete(key blob.Key)
	// Space is how many bytes the store holds, and how many it could.
	Space() (used, limit int64)
	// Banned reports whether the blob has been taken down.
	Banned(key blob.Key) bool
	// Soon calls do once the call that is running has returned.
	Soon(now peer.Time, do func(peer.Time))
}

// Stock is what a keeper says of its store.
type Stock struct {
	Heard  bool      // if not, only Bytes is known
	Held   []bool    // for each key
	LostAt peer.Time // it has lost no copy since; a restart may have lost any
	Bytes  int       // what asking cost
}

// Outcome is how a Fetch ended.
type Outcome uint8

const (
	Stored Outcome = iota
	NoRoom
	NoSource
)

// Pace is the limits that count blobs, or bytes for each blob. A simulation in which one key stands for
// many blobs scales them.
type Pace struct {
	Fetches, Deletions int           // at once
	Census             int           // keys in one
	Lookahead          int           // counted keys that wait: the rarest is picked from so many
	Rest               time.Duration // after a fetch that found no room
	// Asking in vain is maintenance, and may go on for as long as a cut lasts.
	Retries, Vouches peer.Allowance
}

// NodePace is a real node's.
func NodePace() Pace {
	return Pace{
		Fetches:   8, // small blobs wait on round trips; the transport holds large ones below clients' traffic
		Deletions: 4, // as many copies as a peer will hash at once
		Census:    128,
		Lookahead: 1024,
		Rest:      firstRetry,
		Retries:   peer.Allowance{Rate: 300, Burst: 100_000},
		Vouches:   peer.Allowance{Rate: 200, Burst: 30_000},
	}
}

// Config joins a Keeper to its node.
type Config struct {
	Self  ring.ID
	Host  Host
	Names *names.Set // only read
	Held  *names.Set // the copies in the store
	Pace  Pace
}

// Keeper looks after one node's copies, for as long as its process runs.
type Keeper struct {
	Config
	stretches placement.Stretches
	draining  bool
	yielding  bool
	shed      uint8
	shedAt    peer.Time // it stays as it is until then

	sweeper
	refill
	watch
	surplus
	stats Stats
}

// Stats is a Keeper's figures.
type Stats struct {
	Missing   int // copies that it should hold and lacked, when it last looked
	Deleted   int64
	VainBytes int64 // spent on asking about copies that could not be had or kept
}

// New returns a Keeper that has no stretches yet.
func New(config Config) *Keeper {
	k := &Keeper{Config: config}
	k.underway, k.leaving = map[blob.Key]bool{}, map[blob.Key]bool{}
	k.wards, k.checking = map[blob.Key]*ward{}, map[ring.ID]bool{}
	return k
}

// Beat does what is due. It is to be called every few seconds, or more often.
func (k *Keeper) Beat(now peer.Time) {
	k.fetchMissing(now)
	k.watchWards(now)
	k.deleteSurplus(now)
}

// Assign gives it the stretches whose window has this node, whenever they change.
func (k *Keeper) Assign(now peer.Time, stretches placement.Stretches) {
	k.stretches = stretches
	k.missKeepers(now)
	k.sweepSoon(now)
}

// Drain has it delete its surplus however much room there is, and vouch for no copy.
func (k *Keeper) Drain() { k.draining = true }

// Yield has it fetch one copy at a time, or as many as its Pace again.
func (k *Keeper) Yield(yielding bool) { k.yielding = yielding }

// Shed is the share of its keys that the node should tell the others that it passes on.
func (k *Keeper) Shed() uint8 { return k.shed }

// Stats takes a snapshot.
func (k *Keeper) Stats() Stats { return k.stats }

// shouldHold reports whether this node is one of a key's holders.
func (k *Keeper) shouldHold(key blob.Key) bool {
	s := k.stretches.At(placement.SliceOf(key))
	return s != nil && placement.Includes(s.Line.Holders(key), k.Self) && !k.Host.Banned(key) && !placement.IsAlias(key)
}

func (k *Keeper) lacks(key blob.Key) bool { return !k.Held.Has(key) && k.shouldHold(key) }
