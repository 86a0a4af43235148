package freeing

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
	"driftwood/internal/upkeep"
)

// A round frees some blobs, of which this node holds a copy. A blob that fails a step is left to a later round.
//
//  1. Every other holder that repair counts says that it knows of nobody who wants the blob.
//  2. Three keepers say that the wait is over. If the holders are too few for that, others are asked.
//  3. The key's record is marked as freed, so that no crash leaves a blob that seems lost.
//  4. The other holders delete, and then this node does. Each looks at its own copy's tags once more as it does so.
type round struct {
	*Service
	phase   phase
	blobs   []*condemned
	bytes   int // about what it costs this node
	holders []peer.Contact
	unsent  []func(peer.Time) bool // calls that wait for room
	calls   int                    // those, and the ones that are under way
	until   peer.Time              // when the phase gives up what is left
}

type phase uint8

const (
	gathering phase = iota
	askingHolders
	askingWitnesses
	recording
	deleting
)

// condemned is one blob of a round.
type condemned struct {
	key     blob.Key
	tags    tag.Set
	at      keyindex.Location // by its record, when the holders were chosen
	age     time.Duration     // of what had ended its tags then. If that is voided, a later ending must not take its place
	holders []ring.ID
	answers int  // of the holders, in this phase
	agreed  int  // the keepers that have found the wait over
	isSaved bool // somebody has objected
	marks   int  // the records that were sent
}

const (
	// A node begins rounds for freeRate bytes a second, and its partners' rounds cost it as much again.
	// It may be freeBurst ahead of that, and one round takes about maxRound at most.
	freeRate, freeBurst, maxRound = 1300, 20 * time.Second, 40_000
	// These are the IP bytes of a call, of a key in one, and of a record that goes to one keeper.
	callBytes, keyBytes, recordBytes = 250, 36, 38
	// witnesses is how many more keepers are asked, of whom three may be needed.
	witnesses = placement.SafeCopies + 1
	// patience is a phase's time. The relay may gather records for a third of it.
	patience = 3 * budget.Settle
)

func (r *round) isFull() bool { return len(r.blobs) == tag.FullSets || r.bytes >= maxRound }

func (r *round) add(key blob.Key, others []placement.Copy) {
	record, _ := r.Index.Get(key)
	b := &condemned{key: key, tags: r.Inventory.Tags(key), at: record.Location, age: r.fateOf(key).age}
	for _, c := range others {
		b.holders = append(b.holders, c.ID)
		if !slices.ContainsFunc(r.holders, func(h peer.Contact) bool { return h.ID == c.ID }) {
			r.holders, r.bytes = append(r.holders, c.Contact), r.bytes+2*callBytes
		}
	}
	keepers := min(len(r.Overlay.Keepers().List), peer.WindowSize)
	r.blobs, r.bytes = append(r.blobs, b), r.bytes+len(others)*(2*keyBytes+len(b.tags)/2)+keepers*recordBytes
}

func (r *round) begin(now peer.Time) {
	if len(r.blobs) == 0 {
		return
	}
	r.search.paceAt = max(r.search.paceAt, now-freeBurst) + time.Duration(r.bytes)*time.Second/freeRate
	r.phase, r.until = askingHolders, now+patience
	for _, to := range r.holders {
		r.askConsent(to, r.heldBy(to.ID), upkeep.Routine)
	}
	r.advance(now)
}

func (r *round) heldBy(id ring.ID) []*condemned {
	return slices.DeleteFunc(slices.Clone(r.blobs), func(b *condemned) bool { return !slices.Contains(b.holders, id) })
}

// call has a call made once there is room for it.
func call[M any, P rpc.Readable[M]](r *round, to peer.Contact, kind rpc.Kind, priority upkeep.Priority, request rpc.Message, heard func(peer.Time, M)) {
	r.calls++
	var send func(peer.Time) bool
	send = func(now peer.Time) bool {
		return rpc.Maintain[M, P](r.Calls, now, to, kind, priority, request, tag.FullSets, func(now peer.Time, m M, reply rpc.Reply) {
			if reply.Later {
				r.unsent = append(r.unsent, send)
				return
			}
			if r.calls--; reply.OK {
				heard(now, m)
			}
			r.advance(now)
		})
	}
	r.unsent = append(r.unsent, send)
}

// advance sends what it can, and ends the phase once nothing is awaited.
func (r *round) advance(now peer.Time) {
	if now >= r.until {
		r.calls, r.unsent = r.calls-len(r.unsent), nil
	}
	if r.unsent = slices.DeleteFunc(r.unsent, func(send func(peer.Time) bool) bool { return send(now) }); r.calls > 0 {
		return
	}
	switch r.phase {
	case askingHolders:
		r.keep(now, func(b *condemned) bool { return b.answers == len(b.holders) })
		r.askWitnesses(now)
	case askingWitnesses:
		r.countAgreed(now)
	case recording:
		if r.record(now) {
			r.tellHolders(now)
		}
		return
	default:
		r.conclude(now)
		return
	}
	r.advance(now)
}

// keep goes on with only the blobs that pass a test, and that are still as they were.
func (r *round) keep(now peer.Time, passes func(*condemned) bool) {
	r.blobs = slices.DeleteFunc(r.blobs, func(b *condemned) bool {
		return b.isSaved || r.Inventory.Tags(b.key) != b.tags || !r.isUnwanted(now, b.key) || r.fateOf(b.key).age < b.age || !passes(b)
	})
}

func (r *round) askConsent(to peer.Contact, blobs []*condemned, priority upkeep.Priority) {
	var m plea
	for _, b := range blobs {
		m.keys, m.tags = append(m.keys, b.key), append(m.tags, b.tags)
	}
	call(r, to, rpc.Consent, priority, m, func(now peer.Time, theirs opinions) {
		var unknown []tag.Set
		for i, b := range blobs[:min(len(blobs), len(theirs))] {
			b.answers++
			switch o := theirs[i]; o.verdict {
			case over:
				b.agreed++
			case waiting:
			case late:
				b.isSaved = true
				r.setLate(b.key, r.odometer-min(o.age, r.odometer))
			case unaware:
				b.isSaved, unknown = true, append(unknown, b.tags)
			default:
				b.isSaved = true
				r.Partners.Tell(b.key, to.ID) // which has their tags compared
			}
		}
		r.show(now, to, unknown)
	})
}

// show sends a keeper a page of the releases that have ended some tags.
func (r *round) show(now peer.Time, to peer.Contact, sets []tag.Set) {
	var page releases
	for _, tags := range sets {
		for _, t := range tags.Tags() {
			if _, known := r.find(t.Course); known != nil && len(page) < perPage && !slices.Contains(page, known.Release) {
				page = append(page, known.Release)
			}
		}
	}
	if len(page) > 0 {
		rpc.Call(r.Calls, now, to, rpc.Release, page, func(now peer.Time, _ keyset.Bits, reply rpc.Reply) { r.Calls.Wasted(now, reply.Cost) })
	}
}

func (r *round) askWitnesses(now peer.Time) {
	r.phase, r.until = askingWitnesses, now+patience
	var short []*condemned
	for _, b := range r.blobs {
		if r.isOver(now, r.judge(b.tags)) {
			b.agreed++
		}
		if b.agreed < placement.SafeCopies {
			short = append(short, b)
		}
	}
	if len(short) == 0 {
		return
	}
	for _, to := range r.fellows(now, witnesses+len(short[0].holders)/2, short[0].holders) {
		if some := slices.DeleteFunc(slices.Clone(short), func(b *condemned) bool { return slices.Contains(b.holders, to.ID) }); len(some) > 0 {
			r.askConsent(to, some, upkeep.Routine)
		}
	}
}

func (r *round) countAgreed(now peer.Time) {
	for _, b := range r.blobs {
		if b.agreed < placement.SafeCopies {
			r.doubt(b.tags)
			r.wasEarly = true
		}
	}
	r.keep(now, func(b *condemned) bool { return b.agreed >= placement.SafeCopies })
	r.phase, r.until = recording, now+patience
}

// record reports whether the phase is over. This node's index has a record only once one of the key's keepers does.
// A holder that is not among those may not know the old one until it has tried, and then begins again.
func (r *round) record(now peer.Time) (isOver bool) {
	const resendGap = budget.Settle
	isOver = true
	r.keep(now, func(b *condemned) bool {
		old, _ := r.Index.Get(b.key)
		if old.IsFreed() || now >= r.until || old.Location != b.at { // it may name holders that were not asked
			return old.IsFreed()
		}
		if isOver = false; now >= r.until-patience+time.Duration(b.marks)*resendGap {
			b.marks++
			r.Relay.Send(keyindex.Record{Key: b.key, Location: old.Freed()})
		}
		return true
	})
	return isOver
}

// tellHolders hands the records over, so that a holder which keeps its copy for now does not repair it.
func (r *round) tellHolders(now peer.Time) {
	r.phase, r.until = deleting, now+patience
	for _, b := range r.blobs {
		b.answers = 0
	}
	for _, to := range r.holders {
		blobs := r.heldBy(to.ID)
		if len(blobs) == 0 {
			continue
		}
		var records keyindex.Records
		for _, b := range blobs {
			record, _ := r.Index.Get(b.key)
			records = append(records, record)
		}
		call(r, to, rpc.Free, upkeep.Absence, records, func(_ peer.Time, m outcome) {
			for i, b := range blobs {
				if b.isSaved = b.isSaved || m.wanted.Has(i); m.gone.Has(i) {
					r.Partners.Note(b.key, to.ID, false)
				}
			}
			r.Partners.TellOthers(keysOf(blobs, func(i int) bool { return m.wanted.Has(i) }))
		})
	}
	r.advance(now)
}

func keysOf(blobs []*condemned, test func(place int) bool) (keys keyset.Keys) {
	for i, b := range blobs {
		if test(i) {
			keys = append(keys, b.key)
		}
	}
	return keys
}

// conclude deletes this node's own copies, unless a later record has taken the mark off.
func (r *round) conclude(now peer.Time) {
	if r.search.round != r {
		return
	}
	r.search.round = nil
	r.keep(now, func(b *condemned) bool { return r.isRecordedFreed(b.key) })
	for _, b := range r.blobs {
		r.free(b.key)
		r.search.hasFreed, r.search.nextAt = true, now
	}
}

// free takes the path of every deletion. Nothing comes between the look at the tags and this.
func (s *Service) free(key blob.Key) {
	s.Inventory.SetLeaving(key, true)
	s.Inventory.Delete(key)
	s.Freed++
}

// isUnwanted reports whether this node has a copy whose tags are all dead, and none of which has come within the wait.
func (s *Service) isUnwanted(now peer.Time, key blob.Key) bool {
	f := s.fateOf(key)
	_, isLate := s.lateness(now, key)
	return s.wait.Length > 0 && f.isDead && !isLate && !s.mayBeRestored(key, f)
}
