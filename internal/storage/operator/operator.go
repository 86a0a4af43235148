// Package operator carries out the operator's orders on votes: write-offs (writeoff.go) and vouches (vouch.go), with the roll call
// that comes before either (roll.go, statement.go), and the call-up of former keepers under a standing vouch (callup.go, bring.go, lots.go).
// Package quorum says what the orders mean, and package reconfig changes the configurations accordingly.
package operator

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/wal"
)

// Listener is told when an order may let a leader go on.
type Listener interface {
	// Ordered follows a write-off, a revocation, or a ruling on lost partitions.
	Ordered()
	// Vouched follows a vouch, once the hand-offs of its heirs are counted.
	Vouched()
}

// Operator is one node's record of those orders, and its part in carrying them out.
type Operator struct {
	*neighbours.Table
	// Listener must be set before the first order.
	Listener  Listener
	WriteOffs *WriteOffs
	// OrderedAt is when the last fresh write-off came, or zero. Whoever has a history then brings it to its leader.
	OrderedAt peer.Time

	log    *wal.Log
	puller *antientropy.Puller

	standing map[int64]bool // whether each standing vouch is in force

	caller ring.ID                  // of the latest roll call
	guests map[ring.ID]peer.Contact // that have come to this node's

	tasks    map[task]*rounds              // its parts in call-ups
	calledUp map[ring.ID]peer.Time         // when each neighbour last answered one
	awaiting map[ring.ID][]func(peer.Time) // the tasks that wait for each neighbour's answer

	bringing         rounds  // of its old records
	vitalRound       ticket  // the last of those for which a call-up waits
	lastTaker        ring.ID // of its records
	lastView         []peer.Info
	vouchedUntil     peer.Time // see BringRecords
	unsureUntil      peer.Time // until then it may have missed a call-up
	bringAt, awakeAt peer.Time
	pulled           map[pulled]bool // what others have brought, and whether that was taken
	renewal          renewal
}

// New begins to serve.
func New(table *neighbours.Table, log *wal.Log, puller *antientropy.Puller) *Operator {
	o := &Operator{
		Table: table, WriteOffs: NewWriteOffs(table.Index.Orders.Gone), log: log, puller: puller,
		standing: map[int64]bool{}, guests: map[ring.ID]peer.Contact{}, pulled: map[pulled]bool{},
		tasks: map[task]*rounds{}, calledUp: map[ring.ID]peer.Time{}, awaiting: map[ring.ID][]func(peer.Time){},
	}
	o.bringing.work = func(now peer.Time, done func(peer.Time)) { o.bringOn(now, o.newWalk(), 0, done) }
	rpc.Handle(o.Calls, rpc.CallUp, o.serveCallUp)
	rpc.Handle(o.Calls, rpc.Bring, o.serveBring)
	rpc.Handle(o.Calls, rpc.Roll, o.serveRoll)
	rpc.Handle(o.Calls, rpc.Statement, o.serveStatement)
	rpc.Handle(o.Calls, rpc.Attend, o.serveAttend)
	return o
}

// WriteOff takes the operator's word that a machine will not come back.
func (o *Operator) WriteOff(now peer.Time, id ring.ID, issued time.Time) {
	if id == o.Self.ID { // its disk may have been restored
		o.Index.Resign(issued.UnixMilli())
	}
	// An order that reaches a node which has long been running is fresh, whatever its clock says. That only hurries things.
	isNews := o.ReadyAt != 0 && now-o.ReadyAt > budget.Refresh
	if o.WriteOffs.add(id, issued) {
		o.Directory.Labs.WriteOff(o.Overlay.Keepers(), func(lab ring.ID) bool { return lab == id })
	}
	if isNews {
		o.WriteOffs.namedAt[id] = now
	}
	if isNews || o.Wall(now).Sub(issued).Abs() < orderInForce {
		o.OrderedAt = now
	}
	o.Listener.Ordered()
}

// Revoke takes the operator's word that a member is expelled. See quorum.History.WriteOff for who still waits for it.
func (o *Operator) Revoke(id ring.ID) {
	o.Index.Orders.Revoked[id] = true
	o.Listener.Ordered()
}

// Abandon takes an order on partitions that are lost: see keyindex.Index.Abandon.
func (o *Operator) Abandon(now peer.Time, span partition.Span, allowed keyindex.Ruling) {
	o.Index.Abandon(span, allowed)
	if o.ReadyAt != 0 { // it did not come from this node's disk, and only this node may have the history that is to be replaced
		o.OrderedAt = now
	}
	o.Listener.Ordered()
}

// RollCalled takes the runs that answered the write-off of that date.
func (o *Operator) RollCalled(now peer.Time, runs []uint32, issued time.Time) {
	for _, run := range runs {
		o.WriteOffs.called[calledRun{issued.UnixMilli(), run}] = now
	}
	o.Listener.Ordered()
}
