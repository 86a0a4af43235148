// Package replica is the storage protocol, without I/O: who holds a blob, how it is put, found and
// repaired, and when a node may say that it does not exist.
//
// Bodies go to four keepers after the key, and names (bare keys) to twenty-four. A body needs no
// quorum, for its hash is its proof; "not found" does, and package ledger has that rule. There is no
// consensus: all shared state only grows. In doubt a node takes the put and withholds the not-found.
//
// A client's request starts in get.go or put.go, and is answered in serve.go. The upkeep is in
// clerk.go, report.go, exchange.go and merge.go for names and ledgers, and in package repair for bodies.
package replica

import (
	"math/rand/v2"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/repair"
	"driftwood/internal/ring"
)

// Config joins a Node to its surroundings.
type Config struct {
	Overlay Overlay
	Sender  peer.Sender
	Bodies  Bodies
	Journal Journal
	Rand    *rand.Rand
	// Wall is the calendar clock. It only bounds the generations that others may claim.
	Wall func(peer.Time) time.Time
	// Self is this node as others see it in its messages.
	Self peer.Identity
	// WriteOffAfter is how long seats may be missing before they are given up for lost. Zero is a day.
	WriteOffAfter time.Duration
}

// Node is one machine's part in storage. It is a peer.Layer. Make it with New, give it what the disk
// holds with Restore and Stored, and then call Start.
type Node struct {
	Config
	calls  *call.Endpoint
	alarms *call.Alarms

	// What the journal keeps.
	book
	held   names.Set // the copies in the store
	banned map[blob.Key]bool

	// What this node believes of the keepers, and its place among them.
	duty      duty
	directory directory
	seeker    seeker
	repolls   peer.Allowance
	hedges    peer.Allowance
	vainSeeks peer.Allowance

	clerks        []*clerk
	writeOffUntil peer.Time // the operator's order is in force until then
	merges        []*merge
	pace          pace
	reporter      reporter
	relay         relay
	repair        *repair.Keeper
	lostAt        peer.Time // when it last lost a copy, or started
	scrubber      scrubber
	forgetter     forgetter
	strays        []stray
	readers       readers
	strikes       map[ring.ID]strike
	storing       int // puts that this node is fetching as a holder
	checking      int // copies that it is hashing because another node asked
	stats         Stats
}

// New returns a node with nothing on its disk.
func New(config Config) *Node {
	if config.WriteOffAfter == 0 {
		config.WriteOffAfter = 24 * time.Hour
	}
	n := &Node{
		Config:    config,
		alarms:    new(call.Alarms),
		banned:    map[blob.Key]bool{},
		strikes:   map[ring.ID]strike{},
		readers:   readers{},
		repolls:   peer.Allowance{Rate: repollRate, Burst: repollBurst},
		hedges:    peer.Allowance{Rate: hedgeRate, Burst: hedgeBurst},
		vainSeeks: peer.Allowance{Rate: vainSeekRate, Burst: vainSeekBurst},
		seeker:    seeker{overlay: config.Overlay},
	}
	n.repair = repair.New(repair.Config{Self: config.Self.ID, Host: repairHost{n}, Names: &n.names, Held: &n.held, Pace: repair.NodePace()})
	n.pace.left = peer.Allowance{Rate: paceRate, Burst: paceBurst}
	n.reporter.budget = peer.Allowance{Rate: reportRate, Burst: reportBurst}
	n.calls = call.NewEndpoint(config.Self, config.Sender, n.alarms, config.Rand.Uint32(), n.serve)
	return n
}

// Stored tells the node, before Start, of a copy in its store.
func (n *Node) Stored(key blob.Key) { n.held.Add(key) }

// Lost tells the node that the host has dropped a copy from the store, because it was bad.
func (n *Node) Lost(now peer.Time, key blob.Key) {
	if n.held.Remove(key) {
		n.lostAt = now
		n.stats.BadCopies++
		n.repair.Want(now, key)
	}
}

// Boot is what the host knows at the start.
type Boot struct {
	Founder bool // the authority has named it the network's first node, and its disk is blank
	Damaged bool // the journal was damaged, so Restore may have missed synced records
	Stable  bool // see SetStable
}

// Start ends the loading and begins the upkeep.
func (n *Node) Start(now peer.Time, boot Boot) {
	n.openBook(boot)
	n.lostAt = now
	n.duty.stable, n.duty.needed = boot.Stable, boot.Founder
	n.beat(now)
}

// beatPeriod paces the upkeep. Each beat only compares what is with what should be, so that no lost
// message or odd order of events can leave work undone.
const beatPeriod = 250 * time.Millisecond

// idleBeatPeriod spares the battery of a node that keeps nothing, as most do.
const idleBeatPeriod = time.Second

func (n *Node) beat(now peer.Time) {
	n.reviewDuty(now)
	if n.duty.judged && !n.duty.role.Keeper && n.duty.scarceFrom == 0 && n.held.Len() == 0 {
		n.alarms.Set(now+idleBeatPeriod, n.beat)
	} else {
		n.alarms.Set(now+beatPeriod, n.beat)
	}
	n.tendJournal(now)
	n.relayNames(now)
	if !n.Overlay.Ready() || n.Overlay.Guest() || n.calls.Strained(now) {
		return
	}
	n.debt(now, 0)
	n.advanceMerges(now)
	for _, c := range n.clerks {
		c.work(now)
	}
	n.reportToClerks(now)
	n.repair.Yield(n.calls.Congested(now))
	n.repair.Beat(now)
	n.scrub(now)
	n.forgetIdleSlices(now)
}

// Overloaded reports whether most calls are late, and not just because their peers are gone or cut off.
func (n *Node) Overloaded(now peer.Time) bool { return n.calls.Strained(now) && n.calls.Congested(now) }

// Receive implements peer.Layer.
func (n *Node) Receive(now peer.Time, from peer.Identity, message []byte) {
	n.calls.Receive(now, from, message)
}

// Tick implements peer.Layer.
func (n *Node) Tick(now peer.Time) { n.alarms.Ring(now) }

// Deadline implements peer.Layer.
func (n *Node) Deadline() peer.Time { return n.alarms.Next() }

// Ban erases a blob from the store for good, on the authority's order. The host empties its cache.
// The name stays, so that keepers agree on their names whether or not they have the order yet.
func (n *Node) Ban(key blob.Key) {
	n.banned[key] = true
	if n.held.Remove(key) {
		n.Bodies.Delete(key)
	}
}

// Stats is a snapshot for status pages and metrics.
type Stats struct {
	Role         peer.Role
	StableScarce bool // laptops have to store, for want of stable machines
	Names        int
	Copies       int
	Missing      int // copies that this node should hold and lacked, when it last looked

	// Slices are those that this node is clerk of. Some of them may refuse puts, or withhold not-found.
	Slices, SlicesRefusingPuts, SlicesInDoubt int

	// Counters.
	UpkeepBytes    int64 // IP bytes sent and received, other than for clients' requests and repairs
	NameBytes      int64 // the part of UpkeepBytes that copied names
	RepairedCopies int64
	RepairedBytes  int64
	BadCopies      int64
	DeletedCopies  int64
	Renewals       int64 // rosters opened
	WriteOffs      int64
}

// Stats takes a snapshot.
func (n *Node) Stats() Stats {
	s, repairs := n.stats, n.repair.Stats()
	s.Missing, s.DeletedCopies = repairs.Missing, repairs.Deleted
	s.Role, s.StableScarce, s.Names, s.Copies = n.duty.role, n.duty.needed, n.names.Len(), n.held.Len()
	s.NameBytes = n.calls.Bytes(kindSplit) + n.calls.Bytes(kindList)
	s.UpkeepBytes = n.upkeepBytes()
	for _, c := range n.clerks {
		s.Slices += c.span.Len()
		s.SlicesRefusingPuts += c.refusing
		s.SlicesInDoubt += c.doubting
	}
	return s
}

func (n *Node) upkeepBytes() int64 {
	total := n.stats.UpkeepBytes + n.repair.Stats().VainBytes
	for _, kind := range []call.Kind{kindReport, kindSplit, kindList, kindVouch} {
		total += n.calls.Bytes(kind)
	}
	return total
}

// Holds reports whether the node counts a copy of key as its own.
func (n *Node) Holds(key blob.Key) bool { return n.held.Has(key) }

func (n *Node) isSelf(id ring.ID) bool { return id == n.Self.ID }
