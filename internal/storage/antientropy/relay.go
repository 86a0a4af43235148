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
	waiting   keyset.Table[keyindex.Record]
	told      map[blob.Key][]peer.Info // the keepers that have a waiting record already
	at        peer.Time                // the earliest time of the next batch
	calling   int
	// orphans counts how often a keeper has not known a note that this node holds. Its put may have been refused.
	orphans map[blob.Key]int
}

const (
	// A quiet keeper's records go at once. A busy one's are gathered, so that their envelopes take about relayRate bytes a second.
	leastGap, longestGap, relayRate = time.Second, 8 * time.Second, 400
	// maxWaiting is more than a keeper can sync, or a holder can repair, between two batches.
	maxWaiting = 64 * keyset.MaxKeys
	// A note is given up after so many keepers have not known it. One or two may be catching up.
	orphanAfter = 5
)

// NewRelay begins to serve.
func NewRelay(e *env.Env, index *keyindex.Index, role *role.Role, directory *directory.Directory) *Relay {
	r := &Relay{Env: e, index: index, role: role, directory: directory, told: map[blob.Key][]peer.Info{}, orphans: map[blob.Key]int{}}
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
		if earlier, waits := r.waiting.Get(record.Key); waits {
			record.Wants = record.Wants.Merge(earlier.Wants)
		}
		r.waiting.Put(record.Key, record)
		delete(r.told, record.Key)
	}
}

// Announce is Send for the record of a put, which the first few voters have from its publisher. All have a note's.
func (r *Relay) Announce(record keyindex.Record, voters int) {
	if record.Key.IsNote() {
		return
	}
	r.Send(record)
	list, _ := placement.PreferenceList(r.Overlay.Keepers(), partition.Of(record.Key))
	if r.role.Ranges().At(partition.Of(record.Key)) == nil || len(r.told) >= maxWaiting {
		return
	}
	holders := slices.DeleteFunc(slices.Clone(list), func(k peer.Info) bool { return !slices.Contains(record.Holders(), k.ID) })
	if len(holders) == len(record.Holders()) { // else the publisher had another list
		told := placement.Voters(record.Key, list, holders)
		r.told[record.Key] = told[:min(len(told), voters)]
	}
}

// Flush sends what waits, if it is time: one batch to each keeper, whichever lists they share.
func (r *Relay) Flush(now peer.Time) {
	if r.waiting.Len() == 0 || now < r.at || r.Ceiling.Yields(now) {
		return
	}
	var keepers []peer.Contact
	batches, wasted := map[ring.ID]keyindex.Records{}, 0
	tell := func(to peer.Contact) {
		wasted += max(0, r.Calls.Tell(now, to, rpc.Relay, keyindex.Wanted(batches[to.ID]))-worth(batches[to.ID]))
		batches[to.ID] = nil
	}
	for _, own := range r.role.Ranges() {
		for _, record := range r.learnWaiting(now, own.Arc()) {
			for _, k := range own.Keepers {
				if k.ID == r.Self.ID || placement.Includes(r.told[record.Key], k.ID) {
					continue
				}
				if _, begun := batches[k.ID]; !begun {
					keepers = append(keepers, k.Contact)
				}
				batches[k.ID] = append(batches[k.ID], record)
				if batches[k.ID].Full() {
					tell(k.Contact)
				}
			}
		}
	}
	for _, k := range keepers {
		if len(batches[k.ID]) > 0 {
			tell(k)
		}
	}
	clear(r.told)
	r.Calls.Wasted(now, wasted)
	r.at = now + min(max(time.Duration(wasted)*time.Second/relayRate, leastGap), longestGap)
	r.publish(now)
}

// learnWaiting takes the records that wait on an arc into this node's own index, and returns them.
// One whose key it does not know is left to be published: the keepers that do may have a better one.
func (r *Relay) learnWaiting(now peer.Time, arc ring.Arc) (records []keyindex.Record) {
	for batch := r.take(arc, true); len(batch) > 0; batch = r.take(arc, true) {
		r.index.Learn(now, r.Self.ID, budget.Writes, batch...)
		records = append(records, batch...)
	}
	return records
}

// take leaves the proofs out of known records. Their keepers have those, and one is twenty times the size of the news.
func (r *Relay) take(arc ring.Arc, onlyKnown bool) (batch keyindex.Records) {
	for key, record := range r.waiting.On(arc) {
		known, has := r.index.Get(key)
		if onlyKnown && !has {
			continue
		}
		if record.Proof = known.Proof; onlyKnown {
			record.Proof = ""
		}
		if batch = append(batch, record); batch.Full() {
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
			r.take(span.Arc(), false)
			return
		}
		core := placement.Core(keepers)
		to := core[r.Rand.IntN((len(core)+1)/2)] // after a loss, the later ones are new to the list
		batch := r.take(partition.LedFrom(span.First, keepers[0].ID).Arc(), false)
		if to.ID == r.Self.ID && slices.ContainsFunc(batch, r.hasLearnt) { // it would be no news here, and so go no further
			to = core[(slices.Index(core, to)+1)%len(core)]
		}
		rpc.Call(r.Calls, now, to.Contact, rpc.Publish, keyindex.Wanted(batch), func(now peer.Time, theirs keyindex.Wanted, reply rpc.Reply) {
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

func (r *Relay) hasLearnt(record keyindex.Record) bool {
	own, _ := r.index.Get(record.Key)
	return own.Location == record.Location
}

// servePublish relays what is news, and returns its own records, which may be newer.
func (r *Relay) servePublish(now peer.Time, from peer.Identity, records keyindex.Wanted, respond rpc.Respond) {
	records = slices.DeleteFunc(records, func(record keyindex.Record) bool { return r.role.Ranges().At(partition.Of(record.Key)) == nil })
	// A holder that has not seen the record learns of it first, and sends a later one if it must.
	later := slices.DeleteFunc(slices.Clone(records), func(record keyindex.Record) bool {
		own, has := r.index.Get(record.Key)
		return has && record.Version <= own.Version
	})
	news, ok := r.index.Learn(now, from.ID, budget.Hearsay, later...)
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
func (r *Relay) serveRelay(now peer.Time, from peer.Identity, records keyindex.Wanted, _ rpc.Respond) {
	news, _ := r.index.Learn(now, from.ID, budget.Hearsay, slices.DeleteFunc(records, func(record keyindex.Record) bool {
		own := r.role.Ranges().At(partition.Of(record.Key))
		return own == nil || !placement.Includes(own.Keepers, from.ID)
	})...)
	r.Calls.Wasted(now, max(0, from.Cost-worth(news)))
	for _, record := range news { // two holders often mend the same record
		if own, waits := r.waiting.Get(record.Key); waits && own.Version <= record.Version && record.Wants.Covers(own.Wants) {
			r.waiting.Remove(record.Key)
		}
	}
}
