// Package intake is a keeper's side of a put or a repair: it decides whether to take a copy, fetches it,
// and learns who else holds it.
package intake

import (
	"errors"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/role"
)

// Parts is what the intake works with.
type Parts struct {
	*env.Env
	Inventory *inventory.Inventory
	Index     *keyindex.Index
	Partners  *partners.Table
	Fetcher   *fetch.Fetcher
	Role      *role.Role
}

// Intake is one node's.
type Intake struct {
	Parts
	// RepairedCopies and RepairedBytes count what has arrived other than for puts.
	RepairedCopies, RepairedBytes int64

	arriving      map[blob.Key][]func(peer.Time, Receipt) // all who have asked for the same copy
	puts, repairs load
	putting       map[blob.Key]bool // copies whose put has not ended
}

// load is the requests of one kind that are under way.
type load struct {
	senders map[ring.ID]int
	count   int
	bytes   int64
}

func (l *load) add(sender ring.ID, size int64, change int) {
	if l.senders[sender] += change; l.senders[sender] == 0 {
		delete(l.senders, sender)
	}
	l.count, l.bytes = l.count+change, l.bytes+int64(change)*size
}

// hogged reports whether all of it is one other sender's, which may be sending slowly on purpose.
func (l *load) hogged(asker ring.ID) bool { return len(l.senders) == 1 && l.senders[asker] == 0 }

const (
	// These bound the disk work that others can have this node do at once. Repairs that can wait get half,
	// so that they never hold up those that cannot.
	maxOfAKind, maxRepairBytes = 64, 32 << 20 // puts, and repairs
	// No one sender may take all the places.
	maxPerSender = 48
)

var errNoSource = errors.New("no holder could send it")

// New begins to serve.
func New(parts Parts) *Intake {
	n := &Intake{Parts: parts, arriving: map[blob.Key][]func(peer.Time, Receipt){}, putting: map[blob.Key]bool{}}
	n.puts.senders, n.repairs.senders = map[ring.ID]int{}, map[ring.ID]int{}
	rpc.Handle(n.Calls, rpc.Store, n.serve)
	return n
}

func (n *Intake) serve(now peer.Time, from peer.Identity, r Request, respond rpc.Respond) {
	if refusal, refused := n.refusal(from, r); refused {
		respond(now, refusal)
		return
	}
	r.Holders = slices.DeleteFunc(r.Holders, func(h fetch.Referral) bool { return !n.Partners.Introduce(now, from.ID, h.ID) })
	load := &n.repairs
	if r.Reason == placement.Put {
		load = &n.puts
	}
	load.add(from.ID, r.Size, 1)
	waiters, underWay := n.arriving[r.Key]
	n.arriving[r.Key] = append(waiters, func(now peer.Time, receipt Receipt) {
		load.add(from.ID, r.Size, -1)
		if receipt == Stored && r.Reason != placement.Put {
			n.Partners.Note(now, r.Key, from.ID, true)
		}
		respond(now, receipt)
	})
	if !underWay {
		n.store(now, from, r, func(now peer.Time, receipt Receipt) {
			waiters := n.arriving[r.Key]
			delete(n.arriving, r.Key)
			for _, done := range waiters {
				done(now, receipt)
			}
		})
	}
}

func (n *Intake) refusal(from peer.Identity, r Request) (Receipt, bool) {
	used, limit := n.Bodies.Space()
	share := 2
	if r.Reason >= placement.Urgent {
		share = 1
	}
	switch put := r.Reason == placement.Put; {
	case put && !(from.MayPublish && n.Index.MayFile(r.Key, from.ID)), !put && !from.MayStore:
		return NoRight, true
	case n.Inventory.Banned(r.Key):
		return Banned, true
	case !n.Role.Current().Keeper:
		return NotKeeper, true
	case !n.Inventory.Has(r.Key) && !(n.Bodies.Writable() && placement.Takes(r.Reason, r.Size, used, limit)):
		return NoRoom, true
	case n.puts.senders[from.ID]+n.repairs.senders[from.ID] >= maxPerSender, put && n.puts.count >= maxOfAKind,
		!put && !n.repairs.hogged(from.ID) && (n.repairs.count >= maxOfAKind/share || n.repairs.bytes >= maxRepairBytes/int64(share)):
		return Busy, true
	}
	return Stored, false
}

// store hashes the copy that the node has, or else fetches one.
func (n *Intake) store(now peer.Time, from peer.Identity, r Request, done func(peer.Time, Receipt)) {
	if n.Inventory.Has(r.Key) {
		n.Inventory.SetLeaving(r.Key, false)
		n.Inventory.Check(r.Key, func(now peer.Time, sound bool) {
			if !sound && n.Inventory.Has(r.Key) {
				done(now, Busy)
				return
			} else if !sound {
				n.store(now, from, r, done)
				return
			}
			n.Inventory.SetLeaving(r.Key, false)
			for _, holder := range r.Holders {
				n.introduce(r.Key, holder.ID)
			}
			done(now, Stored)
		})
		return
	}
	purpose := env.ForRepair
	if r.Reason == placement.Put {
		purpose = env.ForPut
	}
	f := n.Fetcher.New(r.Key, purpose)
	f.Dry = func(now peer.Time) { f.Finish(now, errNoSource) }
	f.Done = func(now peer.Time, err error) {
		switch {
		case errors.Is(err, env.ErrNoRoom):
			done(now, NoRoom)
		case err != nil:
			done(now, NoBody)
		case n.Inventory.Banned(r.Key):
			n.Inventory.Delete(now, r.Key)
			done(now, Banned)
		default:
			n.arrived(now, from.ID, r, f.Size)
			done(now, Stored)
		}
	}
	for _, source := range append(r.Holders, fetch.Referral{Contact: from.Contact, Pass: r.Pass}) {
		if source.Addr.IsValid() {
			f.Ask(now, source)
		}
	}
	f.Advance(now)
}

// arrived takes the sender's word for who else holds a new copy. Heartbeats will show if that is wrong.
func (n *Intake) arrived(now peer.Time, sender ring.ID, r Request, size int64) {
	n.Inventory.Add(r.Key)
	if r.Reason == placement.Put {
		n.putting[r.Key] = true // but not for ever: its publisher may go
		n.Alarms.SetUnless(now+2*budget.Settle, func() bool { return !n.putting[r.Key] }, func(now peer.Time) { n.release(now, r.Key) })
		return
	}
	n.RepairedCopies++
	n.RepairedBytes += size
	n.Partners.Note(now, r.Key, sender, true)
	for _, holder := range r.Holders {
		n.Partners.Note(now, r.Key, holder.ID, true)
		n.Partners.Tell(r.Key, holder.ID)
	}
}

// introduce has a node that is said to hold an old copy asked whether it does.
func (n *Intake) introduce(key blob.Key, id ring.ID) {
	if !slices.Contains(n.Inventory.Others(key), id) {
		n.Partners.Tell(key, id)
	}
}

// Putting reports whether a copy's put is still under way, and so must not be helped along by repair.
func (n *Intake) Putting(key blob.Key) bool { return n.putting[key] }

// Written is told of each record that a publisher brings. It ends a put, and names the holders to each other.
func (n *Intake) Written(now peer.Time, publisher ring.ID, record keyindex.Record) {
	if !n.Inventory.Has(record.Key) {
		return
	}
	for _, id := range record.Holders() {
		if !n.Partners.Introduce(now, publisher, id) {
			continue
		}
		if n.putting[record.Key] && slices.Contains(record.Holders(), n.Self.ID) {
			n.Partners.Note(now, record.Key, id, true)
		} else {
			n.introduce(record.Key, id)
		}
	}
	if slices.Contains(record.Holders(), n.Self.ID) {
		n.release(now, record.Key)
	}
}

func (n *Intake) release(now peer.Time, key blob.Key) {
	delete(n.putting, key)
	n.Partners.Review(now, key)
}
