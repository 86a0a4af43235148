package antientropy

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/role"
)

// Relay takes new records to the whole of their preference lists, in batches. No answer rests on it, and
// the next pull brings whatever is lost.
type Relay struct {
	*env.Env
	index     *keyindex.Index
	role      *role.Role
	directory *directory.Directory
	waiting   keyset.Table[keyindex.Location]
	at        peer.Time // the earliest time of the next batch
	calling   int
	// orphans counts how often a keeper has not known a note that this node holds. Its put may have been refused.
	orphans map[blob.Key]int
}

const (
	// relayGap gathers a busy partition's records into batches. A quiet one's go at once.
	relayGap = time.Second
	// maxWaiting is more than a keeper can sync, or a holder can repair, between two batches.
	maxWaiting = 64 * keyset.MaxKeys
	// A note is given up after so many keepers have not known it. One or two may be catching up.
	orphanAfter = 5
)

// NewRelay begins to serve.
func NewRelay(e *env.Env, index *keyindex.Index, role *role.Role, directory *directory.Directory) *Relay {
	r := &Relay{Env: e, index: index, role: role, directory: directory, orphans: map[blob.Key]int{}}
	rpc.Handle(e.Calls, rpc.Relay, r.serveRelay)
	rpc.Handle(e.Calls, rpc.Publish, r.servePublish)
	return r
}

// Send has a record go to its keepers. This node's own index has it only once one of them does,
// so whoever finds the old one there later knows to send it again. A note's record needs the proof that only
// its put brings, so nothing is sent about a note that its keepers do not know.
func (r *Relay) Send(record keyindex.Record) {
	if _, known := r.index.Get(record.Key); !known && record.Key.IsNote() {
		if r.role.Ranges().At(partition.Of(record.Key)) != nil || r.orphans[record.Key] >= orphanAfter {
			return
		}
	}
	if r.waiting.Len() < maxWaiting {
		r.waiting.Put(record.Key, record.Location)
	}
}

// Flush sends what waits, if it is time.
func (r *Relay) Flush(now peer.Time) {
	if r.waiting.Len() == 0 || now < r.at {
		return
	}
	r.at = now + relayGap
	for _, own := range r.role.Ranges() {
		for batch := r.take(own.Arc()); len(batch) > 0; batch = r.take(own.Arc()) {
			r.index.Learn(now, r.Self.ID, budget.Writes, batch...)
			for _, keeper := range own.Keepers {
				if keeper.ID != r.Self.ID {
					r.Calls.Tell(now, keeper.Contact, rpc.Relay, batch)
				}
			}
		}
	}
	r.publish(now)
}

func (r *Relay) take(arc ring.Arc) (batch keyindex.Records) {
	for key, l := range r.waiting.On(arc) {
		known, _ := r.index.Get(key)
		if batch = append(batch, keyindex.Record{Key: key, Location: l, Proof: known.Proof}); batch.Full() {
			break
		}
	}
	for _, record := range batch {
		r.waiting.Remove(record.Key)
	}
	return batch
}

// publish hands the records of other partitions, a batch at a time, to one of their keepers to relay.
func (r *Relay) publish(now peer.Time) {
	first := r.waiting.Keys(blob.Key{}, ring.Whole.Last, 1)
	if len(first) == 0 || r.calling > 0 {
		return
	}
	span := partition.Span{First: partition.Of(first[0]), Last: partition.Of(first[0])}
	r.calling++
	r.directory.Fresh(now, span.First, func(now peer.Time, keepers []peer.Info) {
		if len(keepers) == 0 {
			r.calling--
			r.take(span.Arc())
			return
		}
		to, batch := keepers[r.Rand.IntN(len(keepers))], r.take(partition.LedFrom(span.First, keepers[0].ID).Arc())
		rpc.Call(r.Calls, now, to.Contact, rpc.Publish, batch, func(now peer.Time, theirs keyindex.Records, reply rpc.Reply) {
			r.calling--
			r.index.Learn(now, to.ID, budget.Hearsay, slices.DeleteFunc(theirs, func(t keyindex.Record) bool {
				return !slices.ContainsFunc(batch, func(sent keyindex.Record) bool { return sent.Key == t.Key })
			})...)
			for _, sent := range batch {
				if _, known := r.index.Get(sent.Key); reply.OK && !known && sent.Key.IsNote() {
					r.orphans[sent.Key]++
				}
			}
			r.publish(now)
		})
	})
}

// servePublish relays what is news, and returns its own records, which may be newer.
func (r *Relay) servePublish(now peer.Time, from peer.Identity, records keyindex.Records, respond rpc.Respond) {
	records = slices.DeleteFunc(records, func(record keyindex.Record) bool { return r.role.Ranges().At(partition.Of(record.Key)) == nil })
	news, ok := r.index.Learn(now, from.ID, budget.Hearsay, records...)
	if !ok {
		return
	}
	for _, record := range news {
		r.Send(record)
	}
	for i, record := range records {
		records[i], _ = r.index.Get(record.Key)
	}
	respond(now, records)
}

// serveRelay hears a fellow keeper, on the partitions that both keep.
func (r *Relay) serveRelay(now peer.Time, from peer.Identity, records keyindex.Records, _ rpc.Respond) {
	r.index.Learn(now, from.ID, budget.Hearsay, slices.DeleteFunc(records, func(record keyindex.Record) bool {
		own := r.role.Ranges().At(partition.Of(record.Key))
		return own == nil || !placement.Includes(own.Keepers, from.ID)
	})...)
}
