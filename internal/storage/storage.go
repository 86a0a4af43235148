// Package storage is the storage protocol, without I/O: who holds a blob, how it is put, found and repaired,
// and when a node may say that it does not exist. This package only joins the parts, each of which owns its
// state and imports only those on the lines below it (internal/rules holds them to this table):
//
//	outage                            tells whether machines can be stopped
//	health       usage                sums up the fleet for its operator; and who pays for its copies
//	freeing                           knows which tags have ended
//	blobs        repair     reconfig  a get, a put, a 404; keeps the copies; keeps the configurations
//	exchange                          swaps and merges reports: key records first, then histories
//	belief                            judges which reports may be merged
//	operator                          carries out write-offs and vouches
//	neighbours   report               what a keeper knows of those around it; its votes as a message
//	campus       intake               shares a get with this campus; takes a copy
//	antientropy  fetch      partners  spreads key records; moves a body; watches the other holders
//	rollcall                          judges whether a write-off may replace a lost quorum
//	inventory    keyindex             this node's copies; its records and histories
//	role                              its place among the keepers
//	directory    wal                  finding others; its log
//	presence                          whether a peer is alive, late, away, resting or gone
//	env                               the host's interfaces
//	placement    quorum               the pure rules on where copies go, and when a key is recorded or absent
//	budget       partition  keyset    the quotas of members; ranges of the ring; sets of keys
package storage

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/campus"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/freeing"
	"driftwood/internal/storage/health"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/operator"
	"driftwood/internal/storage/outage"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/reconfig"
	"driftwood/internal/storage/repair"
	"driftwood/internal/storage/role"
	"driftwood/internal/storage/usage"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/traffic"
)

// Config joins a Node to its surroundings.
type Config struct {
	env.Env // but for the calls, the alarms and the budget, which New makes
	Sender  peer.Sender
	Journal env.Journal
	// OutAfter is how long a silent lab machine is waited for. Zero is placement.OutAfter.
	OutAfter time.Duration
	// Waits is zero but in simulations.
	Waits reconfig.Waits
	// Private keeps the node from being named to other readers of what it has read.
	Private bool
	// Offence, if set, is told what a member has done that no honest one does.
	Offence func(id ring.ID, what string)
	// Excess, if set, is told what a member has brought too much of. That may be another's doing.
	Excess func(id ring.ID, what string)
}

// Node is one machine's part in storage. It is a peer.Layer. Make it with New, give it what the disk
// holds with Restore and then Inventory.Stored, and call Start.
type Node struct {
	// Blobs takes clients' requests.
	Blobs *blobs.Service
	// Health and Outage take the operator's questions.
	Health *health.Service
	Outage *outage.Service
	Usage  *usage.Service
	// Freeing is to be given its Authority, and told of the orders that concern it.
	Freeing *freeing.Service
	// Quotas is to be told of every such order, however old.
	Quotas tag.Quotas
	// Campus is to be given the way to get a blob for others.
	Campus *campus.Campus
	// Role is told by the host what kind of machine this is.
	Role *role.Role
	// Labs is for the host to save and recall.
	Labs *presence.Labs
	// Waits is for simulations to change.
	Waits *reconfig.Waits
	// Index is for the host to read. Inventory is also told of the copies that are stored, lost and banned.
	Index     *keyindex.Index
	Inventory *inventory.Inventory

	env       *env.Env
	log       *wal.Log
	directory *directory.Directory
	puller    *antientropy.Puller
	relay     *antientropy.Relay
	reconfig  *reconfig.Reconfigurer
	operator  *operator.Operator
	partners  *partners.Table
	intake    *intake.Intake
	repair    *repair.Repairer
	leeway    int       // gathered since reconfig last had a beat
	beatAt    peer.Time // the last
	beatFrom  peer.Time // when the next beat may come; zero before the start
}

// New returns a node with nothing on its disk.
func New(c Config) *Node {
	e := &c.Env
	e.Alarms, e.Budget = new(rpc.Alarms), budget.New()
	e.Budget.Offence, e.Budget.Excess = c.Offence, c.Excess
	e.Calls = rpc.NewEndpoint(rpc.Config{
		Self: c.Self, Sender: c.Sender, Alarms: e.Alarms, Peers: c.Peers, Ceiling: c.Ceiling, Offence: e.Budget.Complain, First: c.Rand.Uint32(),
	})
	n := &Node{env: e, log: wal.New(c.Journal), Role: role.New(e), directory: directory.New(e)}
	dir := n.directory
	n.Labs = &dir.Labs
	n.Role.Open(n.log)
	n.Index, n.Inventory = keyindex.New(e, n.log), inventory.New(c.Bodies, n.log)
	n.Index.Banned = n.Inventory.Banned
	n.puller, n.relay = antientropy.NewPuller(e, n.Index), antientropy.NewRelay(e, n.Index, n.Role, dir)
	around := neighbours.New(e, n.Index, n.Role, dir)
	n.operator = operator.New(around, n.log, n.puller)
	n.reconfig = reconfig.New(reconfig.Parts{Neighbours: around, Operator: n.operator, Log: n.log, Puller: n.puller, Waits: c.Waits})
	n.Waits = &n.reconfig.Waits
	n.partners = partners.New(partners.Parts{
		Env: e, Log: n.log, Inventory: n.Inventory, Role: n.Role, Directory: dir, OutAfter: cmp.Or(c.OutAfter, placement.OutAfter),
	})
	fetcher := fetch.New(fetch.Parts{Env: e, Inventory: n.Inventory, Index: n.Index, Directory: dir})
	n.intake = intake.New(intake.Parts{Env: e, Inventory: n.Inventory, Index: n.Index, Partners: n.partners, Fetcher: fetcher, Role: n.Role, MayRecord: n.reconfig.MayRecord, Quotas: &n.Quotas})
	n.Freeing = freeing.New(freeing.Parts{Env: e, Log: n.log, Inventory: n.Inventory, Role: n.Role, Directory: dir})
	n.repair = repair.New(repair.Parts{
		Env: e, Log: n.log, Inventory: n.Inventory, Partners: n.partners, Intake: n.intake, Index: n.Index, Relay: n.relay, Role: n.Role, Directory: dir,
	})
	n.Campus = campus.New(campus.Parts{Env: e, Inventory: n.Inventory, Fetcher: fetcher, Directory: dir, Role: n.Role, Private: c.Private})
	n.Blobs = blobs.New(blobs.Parts{
		Env: e, Log: n.log, Index: n.Index, Relay: n.relay, Inventory: n.Inventory, Intake: n.intake, Fetcher: fetcher, Directory: dir,
		Campus: n.Campus, Settling: n.reconfig.Settling, Outlook: n.reconfig.Outlook, IsDead: n.Freeing.IsDead,
	})
	n.Health = health.New(health.Parts{
		Env: e, Index: n.Index, Inventory: n.Inventory, Partners: n.partners, Directory: dir, Reconfig: n.reconfig, Role: n.Role,
		MayHaveFreed: n.Freeing.MayHaveFreed, Reserve: n.intake.Reserve, Stranded: func() int { return n.repair.Stats().Answered },
	})
	n.Usage = usage.New(usage.Parts{
		Env: e, Inventory: n.Inventory, Partners: n.partners, Directory: dir, IsDead: n.Freeing.IsDead,
		Warranted: func(now peer.Time, id ring.ID, warrant []byte) bool { return n.Health.Warranted(now, id, warrant) },
	})
	n.Blobs.IsFinal = n.Health.IsFinal
	n.Outage = outage.New(outage.Parts{
		Env: e, Index: n.Index, Inventory: n.Inventory, Partners: n.partners, Directory: dir, Role: n.Role, Health: n.Health, Reconfig: n.reconfig,
		Blobs: n.Blobs, Intake: n.intake, Repair: n.repair,
	})
	rpc.Handle(e.Calls, rpc.Witness, n.Role.ServeWitness)
	process := max(1, c.Rand.Uint32())
	e.Calls.Process = func() uint32 {
		if n.Index.Empty() && n.Inventory.Len() == 0 {
			return 0
		}
		return process
	}
	e.Calls.Restarted = func(now peer.Time, id ring.ID) {
		n.partners.Restarted(id)
		n.reconfig.Restarted(now, id)
	}
	return n
}

// Restore takes back one of the journal's records.
func (n *Node) Restore(record []byte) { n.log.Restore(record) }

// Boot is what the host knows at the start.
type Boot struct {
	Founding keyindex.Founding // if the authority has prepared its folder, and that is blank
	Damaged  bool              // the journal was damaged, so Restore may have missed synced records
	Unmarked bool              // nothing on the disk says how long the journal was, so it is damaged unless the note does
	Note     []byte            // what the last process left in the env.RunNote, if the machine has not rebooted since
	Former   Standing          // of the run that this process had on another folder, if any
}

// Start ends the loading and begins the upkeep.
func (n *Node) Start(now peer.Time, boot Boot) {
	n.log.Damaged = n.log.Damaged || boot.Damaged || n.isBehind(boot.Former) || boot.Unmarked && !n.Index.Proves(boot.Note)
	n.reconfig.StartedAt, n.Blobs.StartedAt = now, now
	isNew := n.log.Appended() == 0
	if n.Inventory.Open(); n.log.Damaged {
		n.Inventory.DoubtTags()
	}
	n.partners.Open(now)
	if !n.Index.Empty() {
		n.Role.Resume()
	}
	n.Index.Open(boot.Note, boot.Founding)
	if boot.Founding != keyindex.NoFounder {
		n.Role.Volunteer(now)
	} else if isNew {
		n.Role.Arrive()
	}
	n.beat(now)
}

// beat is the upkeep. It only compares what is with what should be, so that no lost message or odd order of
// events can leave work undone.
func (n *Node) beat(now peer.Time) {
	n.beatAt, n.Role.IndexFill, n.Role.Run = now, n.Index.Fill(), n.Index.Member
	if n.Role.Review(now, n.log.Healthy()) {
		n.directory.Follow(now, n.Role.Current().Keeper)
		n.reconfig.Follow(now)
		n.partners.Follow()
		n.repair.Follow(now)
	}
	n.log.Tend(now, n.planBeat(now))
	if !n.env.Overlay.Ready() {
		return
	}
	n.Campus.Beat(now)
	n.operator.HeedStanding(now)
	if !n.env.Self.MayStore {
		return
	}
	n.relay.Flush(now)
	n.operator.RenewReceipts(now)
	n.Health.GiveWord(now, n.isEmpty())
	n.Health.CompareLabs(now)
	n.Freeing.Beat(now)
	n.Health.CallUnseen(now)
	if n.Role.TakesCopies() || n.Inventory.Len() > 0 || n.Role.Narrow() {
		n.Role.SoundLink(now, n.partners.LatelyLost() > 0)
	}
	if n.Role.CopiesCount() {
		n.partners.Beat(now)
		n.repair.Beat(now)
	}
	const slowest = 32 // under lag, changes of keepers go on at one beat in so many
	class := traffic.Background
	if n.reconfig.Founding() {
		class = traffic.ThirdCopy
	}
	// A guest keeps nothing. But no leader can find it, so it must hand off by itself what it has kept before.
	takesPart := !n.env.Overlay.Guest() || n.Role.Draining || !n.reconfig.Released()
	if n.leeway += n.env.Peers.Leeway(now, class, slowest); n.leeway >= slowest && takesPart {
		n.leeway = 0
		n.puller.Advance(now)
		n.reconfig.Beat(now)
	}
}

// planBeat sets the next beat. A node that keeps nothing, as most do, spares its battery: it beats more seldom, and if it can when it is awake anyway.
func (n *Node) planBeat(now peer.Time) (period time.Duration) {
	period, give := budget.Beat, time.Duration(0)
	if n.Role.Idle() && n.Inventory.Len() == 0 {
		period, give = 4*budget.Beat, budget.Beat
	}
	from := now + period - give
	n.beatFrom = from
	n.env.Alarms.SetUnless(now+period+2*give, func() bool { return n.beatFrom != from }, n.beat)
	return period
}

// Receive implements peer.Layer.
func (n *Node) Receive(now peer.Time, from peer.Identity, message []byte) {
	if len(message) > 0 && from.MayStore { // an id whose new key may not store takes no more copies
		n.Index.NoteAlive(from.ID)
	}
	n.env.Calls.Receive(now, from, message)
}

// Tick implements peer.Layer.
func (n *Node) Tick(now peer.Time) {
	n.env.Alarms.Ring(now)
	if n.beatFrom != 0 && now >= n.beatFrom {
		n.beat(now)
	}
}

// Deadline implements peer.Layer.
func (n *Node) Deadline() peer.Time { return n.env.Alarms.Next() }

// Recall tells the node of the members that its last process knew.
func (n *Node) Recall(now peer.Time, members []peer.Info) { n.directory.Recall(now, members) }

// Young tells the node that a member has just started, perhaps on an old disk.
func (n *Node) Young(id ring.ID) { n.partners.Young(id) }

// Silent tells the node that the overlay has called a member in vain.
func (n *Node) Silent(id ring.ID) { n.partners.GivenUp(id) }

// Found tells the node that a copy which was lost can be read again.
func (n *Node) Found(now peer.Time, key blob.Key) {
	if n.Inventory.Add(key); n.Inventory.Banned(key) {
		n.Inventory.Delete(key)
	}
}

// WriteOff takes the operator's word, given at the time issued, that a machine will not come back.
// It is to be told of every such order, however old.
func (n *Node) WriteOff(now peer.Time, id ring.ID, issued time.Time) {
	n.operator.WriteOff(now, id, issued)
	n.partners.WriteOff(id, issued)
	// The order may have been long on its way. But the dead stay in a view for a while.
	if seenAt := n.directory.SeenAt(now, id); seenAt != 0 && n.env.Wall(now).Add(seenAt-now-2*budget.Settle).UnixMilli() > n.Index.Orders.Gone[id] {
		n.Index.NoteAlive(id)
	}
	if n.env.Wall(now).Sub(issued) < time.Hour {
		n.repair.RecordAnew()
	}
}

// Abandon takes one of the orders on lost partitions that follow a write-off. It is to be told of every such order, however old.
func (n *Node) Abandon(now peer.Time, spans []uint32, allowed keyindex.Ruling) {
	for _, span := range partition.Unpack(spans) {
		n.operator.Abandon(now, span, allowed)
	}
}

// Attend takes the order that a node is calling the roll.
func (n *Node) Attend(now peer.Time, caller peer.Contact) { n.operator.Attend(now, caller) }

// BringRecords is for each vouch that comes: see operator.Operator.BringRecords.
func (n *Node) BringRecords(now peer.Time) { n.operator.BringRecords(now) }

// Summon asks a machine for a page of its rollcall.Statement. It calls done once, with nothing if there is no answer.
func (n *Node) Summon(now peer.Time, id ring.ID, from partition.ID, done func(now peer.Time, page []byte)) {
	n.operator.Summon(now, id, from, done)
}

// RollCalled takes the runs that answered the operator's roll call for the write-off of that date.
// Only they may start a lost history afresh on it.
func (n *Node) RollCalled(now peer.Time, runs []uint32, issued time.Time) {
	n.operator.RollCalled(now, runs, issued)
}

// Vouch takes the operator's word that these runs started on their own latest disks.
// It is to be told of every such order, however old.
func (n *Node) Vouch(runs []uint32) { n.operator.Vouch(runs) }

// VouchAlways takes the operator's word that no disk is ever restored. It is to be told of every such order, however old.
func (n *Node) VouchAlways(name int64) { n.operator.SetStanding(name, true) }

// WithdrawVouch ends the standing vouch of that name, even if it has yet to come.
func (n *Node) WithdrawVouch(name int64) { n.operator.SetStanding(name, false) }

// StandingVouches names those that are in force at this node.
func (n *Node) StandingVouches() []int64 { return n.operator.StandingVouches() }

// Roll and RollPage are the answers to a roll call.
type (
	Roll     = operator.Roll
	RollPage = operator.RollPage
)

// Vouchable lists the runs of a roll that a vouch should name.
func (n *Node) Vouchable(roll operator.Roll) []uint32 { return roll.Vouchable(n.Index.Orders) }

// Roll is this node's answer to a roll call.
func (n *Node) Roll() operator.Roll { return n.operator.Roll() }

// CallRoll asks the keepers of a partition for theirs, and calls done once.
func (n *Node) CallRoll(now peer.Time, p partition.ID, done func(peer.Time, operator.RollPage)) {
	n.operator.CallRoll(now, p, done)
}

// Revoke takes the operator's word, given at the time issued, that a member is expelled. The host delivers
// no more of its messages. Its copies count for nothing, and whatever records it has falsified are put right.
func (n *Node) Revoke(now peer.Time, id ring.ID, issued time.Time) {
	n.partners.Revoke(now, id)
	n.operator.Revoke(id)
	n.intake.Revoke(now, id)
	if n.env.Wall(now).Sub(issued) < placement.OutAfter {
		n.repair.RecordAnew()
	}
}

// Missing lists the machines that a write-off would name, as far as this node can see: the labs that are down, and the members that votes wait for.
func (n *Node) Missing() []ring.ID { return n.withAwaited(n.Health.Missing(n.beatAt)) }

// LostTouch is Missing for a node that asks whether it is the one that is cut off. Of the labs, it has all that this process has seen vanish.
func (n *Node) LostTouch() []ring.ID { return n.withAwaited(n.Labs.Vanished(n.env.Overlay.Keepers())) }

func (n *Node) withAwaited(labs []ring.ID) []ring.ID {
	ids := append(labs, n.reconfig.Awaited()...)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Away lists the labs whose copies this node counts as away.
func (n *Node) Away() []presence.Peer { return n.partners.Away() }

// Margin is the least margin of the preference lists in this node's view, and of the agreed ones that rest on it,
// which can be minutes behind: see quorum.Config.Margin.
func (n *Node) Margin() (least int) {
	view := n.env.Overlay.Keepers()
	for i, leader := range view.List {
		var c quorum.Config
		for _, k := range view.From(leader.ID, peer.WindowSize) {
			c.Members = append(c.Members, quorum.Member{Campus: k.Campus})
		}
		if i == 0 || len(c.Members) == peer.WindowSize && c.Margin() < least {
			least = c.Margin()
		}
	}
	for _, duty := range n.reconfig.Duties() {
		least = min(least, duty.Value.Current().Margin())
	}
	return least
}

// Drained reports whether switching the machine off would cost nothing: no copy, here or on its way, and no vote.
func (n *Node) Drained() bool {
	return n.Role.Draining && n.isEmpty() && n.Health.HasLeft() && n.Released()
}

func (n *Node) isEmpty() bool { return n.Health.IsEmpty() && n.intake.Idle() }

// Released reports whether no configuration needs this node, or is about to.
func (n *Node) Released() bool { return !n.Role.KeptLately() && n.reconfig.Released() }

// Secured reports whether a blob can do without this machine: three others have hashed their copies,
// or it was taken down, or never acknowledged.
func (n *Node) Secured(now peer.Time, key blob.Key, done func(peer.Time, bool)) {
	n.Blobs.Where(now, key, func(now peer.Time, holders []blobs.Holder, err error) {
		if env.NeedsNoCopy(err) && (err != env.ErrFreed || !n.Inventory.Has(key)) { // a copy that is left is repaired, and takes the mark off
			done(now, true)
			return
		}
		var others []peer.Contact
		for _, h := range holders {
			others = append(others, h.Contact)
		}
		n.repair.Vouched(now, key, others, done)
	})
}

// Troubles reports whether partitions that this node keeps wait for missing machines, or for a vouch.
func (n *Node) Troubles() (inDoubt, awaitsVouch bool) { return n.reconfig.Troubles() }

// Share counts the partitions that this node answers for in its metrics.
func (n *Node) Share() reconfig.Stats { return n.reconfig.Share() }

// Posts describes the spans that this node leads.
func (n *Node) Posts() []reconfig.Post { return n.reconfig.Posts() }

// Voting reports whether the node has its votes back after a restart, or needs none.
func (n *Node) Voting() bool { return n.reconfig.Voting() }

// Stats is a snapshot for status pages and metrics.
type Stats struct {
	Reconfig reconfig.Stats
	Repair   repair.Stats

	RepairedCopies, RepairedBytes int64
	// MaintenanceBytes and RepairBytes are the IP bytes of messages, sent and received, without the bodies.
	MaintenanceBytes, RepairBytes int64
	// Upkeep is the largest parts of MaintenanceBytes.
	Upkeep Upkeep
}

// Upkeep is bytes of maintenance, by the work that they went on.
type Upkeep struct{ Holders, Configurations, Pulls, Relays, Copies int64 }

// Stats takes a snapshot.
func (n *Node) Stats() Stats {
	return Stats{
		Reconfig: n.reconfig.Stats(), Repair: n.repair.Stats(),
		RepairedCopies: n.intake.RepairedCopies, RepairedBytes: n.intake.RepairedBytes,
		Upkeep: Upkeep{
			Holders:        n.env.Calls.UpkeepOf(rpc.Heartbeat, rpc.Compare, rpc.Sift, rpc.Check, rpc.Share, rpc.Tags),
			Configurations: n.env.Calls.UpkeepOf(rpc.Report, rpc.Reports, rpc.Post, rpc.Poster, rpc.Greet),
			Pulls:          n.env.Calls.UpkeepOf(rpc.Split, rpc.List),
			Relays:         n.env.Calls.UpkeepOf(rpc.Relay, rpc.Publish),
			Copies:         n.env.Calls.UpkeepOf(rpc.Copy, rpc.Vouch, rpc.Releases),
		},
		MaintenanceBytes: n.env.Calls.Bytes(rpc.Maintenance),
		RepairBytes:      n.env.Calls.Bytes(rpc.Repair),
	}
}

// JournalGone says that the journal's file was deleted under the running node, which then writes it anew.
func (n *Node) JournalGone(now peer.Time) { n.log.Gone(now) }
