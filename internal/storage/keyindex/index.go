// Package keyindex is what a keeper must not forget: its key records, and its history of each partition.
//
// It is the sole owner of "keys before history". Both go to one log in the order in which they were learnt,
// and a vote leaves only once all that it rests on is synced.
package keyindex

import (
	"fmt"
	"iter"
	"maps"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// State is a keeper's knowledge of one partition, besides its records.
type State struct {
	History  quorum.History
	MinEpoch uint32 // see quorum.Vote
}

// Equal reports whether both say the same.
func (s State) Equal(other State) bool {
	return s.MinEpoch == other.MinEpoch && s.History.Equal(other.History)
}

// Index is one node's.
type Index struct {
	identity
	// Revision changes whenever a history does.
	Revision uint64
	// Serial changes whenever the index may have lost records. A history is only as good as the records that
	// were read under the same one.
	Serial uint32
	// Orders is the operator's word. After changing it, Amend every history.
	Orders quorum.Orders
	// Founder is the node that founded the network, or zero if that is not known.
	Founder ring.ID
	// Latest spares searches for records.
	Latest Latest
	// Freed counts the records of blobs that were.
	Freed int
	// Banned, if set, reports whether a key has been taken down.
	Banned func(blob.Key) bool

	env     *env.Env
	log     *wal.Log
	records keyset.Table[entry]
	holders holders
	proofs  map[blob.Key]string // of the records that are notes
	states  partition.Map[State]
	rulings partition.Map[Ruling]
	brought brought
	room    int // see FitTo

	survivors survivors
	receipts  receipts
}

// New returns an empty index, which the log then restores.
func New(e *env.Env, log *wal.Log) *Index {
	x := &Index{env: e, log: log, holders: newHolders(), proofs: map[blob.Key]string{}, brought: brought{}, survivors: survivors{}, receipts: receipts{}}
	x.Orders = quorum.Orders{Gone: quorum.WriteOffs{}, Revoked: map[ring.ID]bool{}, Vouched: map[uint32]bool{}}
	x.Latest.records = &x.records
	log.Attach(x)
	log.Attach(x.survivors)
	return x
}

// Len counts the records.
func (x *Index) Len() int { return x.records.Len() }

// Empty reports whether there is neither a record nor a history.
func (x *Index) Empty() bool {
	return x.Len() == 0 && x.states.Len() == 1 && x.states.At(0).History.Empty()
}

// Get returns a key's record, if there is one.
func (x *Index) Get(key blob.Key) (Record, bool) {
	e, found := x.records.Get(key)
	return x.record(key, e), found
}

// Locate finds a key's record under its own name, or else under its alias in the fallback partition.
func (x *Index) Locate(key blob.Key) (Location, bool) {
	e, found := x.records.Get(key)
	if !found {
		e, found = x.records.Get(partition.Fallback(key))
	}
	return x.holders.location(e), found
}

// From yields the records from the key first on, up to the position last.
func (x *Index) From(first blob.Key, last ring.ID) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for key, e := range x.records.From(first, last) {
			if !yield(x.record(key, e)) {
				return
			}
		}
	}
}

// Digest sums up the records on an arc.
func (x *Index) Digest(arc ring.Arc, depth keyset.Depth) keyset.Digest {
	return x.records.Digest(arc, depth)
}

// Sum is what the Digest of the keys alone shortens.
func (x *Index) Sum(arc ring.Arc) keyset.Sum { return x.records.Sum(arc, keyset.KeysAlone) }

// Count is how many records there are on an arc.
func (x *Index) Count(arc ring.Arc) uint32 { return x.records.Count(arc) }

// Learn takes at most keyset.MaxKeys records on a member's word, and returns those that were news. It takes none if that
// member's keys have used up its quota, budget.Writes or budget.Hearsay, and no new key if there is no room. A new location or want needs none.
func (x *Index) Learn(now peer.Time, from ring.ID, quota budget.Quota, records ...Record) (news Records, ok bool) {
	if !x.env.Budget.Grant(now, from, quota, 0) {
		return nil, false
	}
	hasRoom := x.hasRoom(now, from, quota)
	ok, before, named := true, x.size(), len(x.holders.places)
	for _, r := range records {
		had, found := x.Get(r.Key)
		if found {
			r.Proof = had.Proof
		} else if r.Key.IsNote() && r.Proof == "" { // a holder's word on where it is, which is not enough
			continue
		} else if !hasRoom {
			ok = false
			continue
		} else if ok = x.Genuine(now, from, r); !ok {
			break
		}
		if !x.env.Believable(now, r.Version) {
			r.Location = Location{}
		}
		if found {
			r = had.merge(r)
		} else {
			x.Latest.add(r.Key)
		}
		if r.Key.IsNote() {
			r.Wants = tag.Permanent
		}
		if !found || r != had {
			x.put(r)
			news = append(news, r)
		}
	}
	if len(news) > 0 {
		x.log.Append(RecordsEntry(news))
		x.env.Budget.Charge(now, from, quota, x.size()-before+max(0, len(x.holders.places)-named)) // holders may be made up too
		if had := x.brought[from]; quota == budget.Writes {
			if x.brought.add(x.log, from, x.size()-before); x.brought[from]/remarkStep > had/remarkStep && from != x.env.Self.ID {
				x.env.Budget.Remark(now, from, fmt.Sprintf("its own puts have brought %d key records", x.brought[from]))
			}
		}
	}
	return news, ok
}

// Genuine reports whether a record is no note, or is its author's. It is for those that a member has sent.
func (x *Index) Genuine(now peer.Time, from ring.ID, r Record) bool {
	if r.Key.IsNote() && !x.env.Notary.Verify(r.Key, r.Proof) {
		x.env.Budget.Complain(now, from, "it forges notes")
		return false
	}
	return true
}

func (x *Index) put(r Record) {
	x.drop(x.records.Swap(r.Key, x.holders.enter(r)))
	if r.IsFreed() {
		x.Freed++
	}
	if r.Proof != "" {
		x.proofs[r.Key] = r.Proof
	}
}

// drop is for each entry that is replaced or removed.
func (x *Index) drop(e entry) {
	if x.holders.leave(e); e.isFreed() {
		x.Freed--
	}
}

func (x *Index) remove(span partition.Span) {
	for _, e := range x.records.On(span.Arc()) {
		x.drop(e)
	}
	x.records.RemoveArc(span.Arc())
	x.Latest.keys = nil
	x.receipts.void(span)
	maps.DeleteFunc(x.proofs, func(key blob.Key, _ string) bool { return span.Contains(partition.Of(key)) })
}

// MayFile keeps a publisher out of other members' notes. Both halves of a put must ask it.
func (x *Index) MayFile(key blob.Key, publisher ring.ID) bool {
	return blob.MayFile(key, publisher, func(from blob.Key) blob.Key {
		for record := range x.From(from, from.Position()) {
			return record.Key
		}
		return blob.Key{}
	}, func(claim blob.Key) bool { return x.Banned != nil && x.Banned(claim) })
}

// Mistrust drops what this node believes of where a blob is, but not that it exists, nor who wants it.
func (x *Index) Mistrust(key blob.Key) {
	if e, found := x.records.Get(key); found {
		x.put(Record{Key: key, Wants: e.wants})
	}
}

// In returns this node's state on each run of a span.
func (x *Index) In(span partition.Span) []partition.Run[State] { return x.states.In(span) }

// Around is In for the run of a partition, and so many on each side of it.
func (x *Index) Around(p partition.ID, each int) []partition.Run[State] {
	return x.states.Around(p, each)
}

// Runs counts the runs of all partitions.
func (x *Index) Runs() int { return x.states.Len() }

// Vote is this node's, as it is now. It must be synced before it is sent: see wal.Log.Durably.
func (x *Index) Vote(p partition.ID) quorum.Vote { return x.vote(x.states.At(p)) }

func (x *Index) vote(s State) quorum.Vote {
	return quorum.Vote{Member: x.Member, History: s.History, MinEpoch: s.MinEpoch}
}

// MayInclude reports whether this node can have all the keys of a span that a digest stands for. If not, it surely lacks one.
func (x *Index) MayInclude(span partition.Span, theirs keyset.Digest) bool {
	return theirs.Count == 0 || x.Count(span.Arc()) > theirs.Count || x.Digest(span.Arc(), keyset.KeysAlone) == theirs
}

// Merge takes over some of the histories that another node had on a span, when these were its keys.
// Those must have been pulled first: every 404 rests on that order.
func (x *Index) Merge(span partition.Span, theirKeys keyset.Digest, theirs ...partition.Run[State]) (whole bool) {
	env.Assert(x.MayInclude(span, theirKeys), "keys before history")
	whole = true
	for _, run := range theirs {
		whole = x.Amend(run.Span, func(mine quorum.History) quorum.History { return mine.Merge(run.Value.History) }) && whole
	}
	return whole
}

// Amend is the one way in which a history changes. It hands off whatever the change has superseded.
// It reports whether the change was made everywhere: a result that no honest node could have is not.
func (x *Index) Amend(span partition.Span, change func(quorum.History) quorum.History) (whole bool) {
	whole = true
	for _, part := range x.rulings.In(span) {
		whole = x.amend(part.Span, part.Value.Abandoned, change) && whole
	}
	return whole
}

func (x *Index) amend(span partition.Span, abandoned bool, change func(quorum.History) quorum.History) (whole bool) {
	whole = true
	for _, run := range x.states.In(span) {
		s := run.Value
		if s.History = change(s.History); !s.History.Complete() || !s.History.Valid() || !s.History.Fits() {
			whole = false
			continue
		}
		if abandoned && !s.History.Empty() && !s.History.Abandoned {
			s.History = s.History.Merge(quorum.History{WrittenOff: true, Abandoned: true})
		}
		x.disownForks(s.History)
		s.History = x.vote(s).HandOff(x.Orders)
		env.Assert(s.History.Floor >= run.Value.History.Floor, "what is retired stays retired")
		if !s.Equal(run.Value) {
			x.log.Append(StateEntry(wal.History, run.Span, s))
			x.states.Set(run.Span, s)
			x.Revision++
		}
	}
	return whole
}

// Forget drops the records and the history of a span together, wherever the quorum rule allows it.
// It judges as it would after a merge of other nodes' histories. That needs none of their keys, as nothing of them is kept.
func (x *Index) Forget(span partition.Span, others ...quorum.History) {
	for _, run := range x.states.In(span) {
		latest := run.Value
		for _, h := range others {
			latest.History = latest.History.Merge(h)
		}
		minEpoch, may := x.vote(latest).Forget()
		if may && (!run.Value.History.Empty() || x.Count(run.Arc()) > 0) {
			x.log.Append(StateEntry(wal.Forgotten, run.Span, State{MinEpoch: minEpoch}))
			x.remove(run.Span)
			x.states.Set(run.Span, State{MinEpoch: minEpoch})
			x.Revision++
			x.Serial++
		}
	}
}

// RecordsEntry is the log's entry for some records.
func RecordsEntry(records Records) wire.Writer {
	w := wire.Writer{wal.Records}
	if Wanted(records).HasWants() {
		w[0] = wal.Wanted
	}
	Wanted(records).Write(&w)
	return w
}

// StateEntry is the log's entry for the state of some partitions.
func StateEntry(kind wal.Kind, span partition.Span, s State) wire.Writer {
	w := wire.Writer{kind}
	span.Write(&w)
	s.Write(&w, new(quorum.Known))
	return w
}

// Write appends the state, without the members of known configurations.
func (s State) Write(w *wire.Writer, known *quorum.Known) {
	w.Uvarint(uint64(s.MinEpoch))
	s.History.Write(w, known)
}

// ReadState takes what State.Write wrote.
func ReadState(r *wire.Reader, known *quorum.Known) State {
	return State{MinEpoch: uint32(r.Uvarint()), History: quorum.Read(r, known)}
}

// Restore implements wal.Keeper.
func (x *Index) Restore(kind wal.Kind, r *wire.Reader) {
	switch kind {
	case wal.Identity:
		x.identity.read(r)
	case wal.Brought:
		x.brought.restore(r)
	case wal.Receipt:
		x.receipts.restore(r)
	case wal.Records, wal.Wanted:
		var records Wanted
		records.Read(r)
		for _, record := range records {
			x.put(record)
		}
	case wal.History, wal.Forgotten:
		if span, s := partition.ReadSpan(r), ReadState(r, new(quorum.Known)); r.OK() {
			if x.states.Set(span, s); kind == wal.Forgotten {
				x.remove(span)
			}
		}
	}
}

// Page implements wal.Table.
func (x *Index) Page(first blob.Key, emit func(wire.Writer)) (last blob.Key, found bool) {
	page := make(Records, 0, keyset.MaxKeys)
	for record := range x.From(first, ring.Whole.Last) {
		if page, last = append(page, record), record.Key; page.Full() {
			break
		}
	}
	emit(RecordsEntry(page))
	return last, len(page) > 0
}

// Snapshot implements wal.Keeper.
func (x *Index) Snapshot(emit func(wire.Writer)) {
	emit(x.identity.entry())
	x.brought.snapshot(emit)
	x.receipts.snapshot(emit)
	for _, run := range x.states.In(partition.Everything) {
		emit(StateEntry(wal.History, run.Span, run.Value))
	}
}
