package outage

import (
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyset"
)

// A disk may be wiped only once a machine that stays has hashed its own copy of each blob on it, after the question was first put.
// That can take far longer than a call. So the asking node numbers its question, and once a machine has answered Reading, it repeats that
// number until the ruling is yes or no. The next question has everything read anew.

const (
	// readingTime after a machine was asked, it answers with what it has. That is well within a client's ten seconds.
	readingTime = 3 * budget.Call
	// A question that is not repeated for readingLife is forgotten.
	readingLife = budget.Refresh / 2
	// maxReadings bounds the questions that a machine remembers, each of which may have an entry for every copy.
	maxReadings = 2
	// maxUnread is more blobs than one hearing gets through.
	maxUnread = 1 << 15
	// One call has a stayer hash so many copies or bytes. It is small, so that the calls of several machines fit the stayer's queue.
	batchKeys, batchBytes = 16, 32 << 20
	// searchesAtOnce is how many missing copies' blobs are looked for together.
	searchesAtOnce = 8
)

// A question is one plan, from its first asking to its ruling.
type question struct {
	asker  ring.ID
	number uint64
}

// A reading is what a machine has had read for one question.
type reading struct {
	question
	heardAt peer.Time
	readBy  map[blob.Key]ring.ID // this machine's own id stands for a search: see searchMissing
	told    int                  // how many those were, at the last answer
}

type copyAt struct {
	key    blob.Key
	holder ring.ID
}

// resume returns the reading of a question, or else begins one.
func (s *Service) resume(now peer.Time, q question) *reading {
	r := &reading{question: q, readBy: map[blob.Key]ring.ID{}}
	if i := slices.IndexFunc(s.readings, func(r *reading) bool { return r.question == q }); i >= 0 && q.number != 0 {
		r = s.readings[i]
		s.readings = slices.Delete(s.readings, i, i+1)
	}
	if len(s.readings) == maxReadings { // the one that has got least far makes room, so that others' questions cannot undo a long one
		least := slices.MinFunc(s.readings, func(a, b *reading) int { return len(a.readBy) - len(b.readBy) })
		s.readings = slices.DeleteFunc(s.readings, func(r *reading) bool { return r == least })
	}
	r.heardAt, s.readings = now, append(s.readings, r)
	s.Alarms.Set(now+readingLife, func(now peer.Time) {
		s.readings = slices.DeleteFunc(s.readings, func(r *reading) bool { return now-r.heardAt >= readingLife })
	})
	return r
}

// noteUnread has a copy's blob read, unless a machine that still stays has done so for this question.
func (h *hearing) noteUnread(key blob.Key) {
	if _, stays := h.stayers[h.reading.readBy[key]]; !stays && len(h.unread) < maxUnread {
		delete(h.reading.readBy, key)
		h.unread = append(h.unread, key)
	}
}

// read has as many blobs read as there is time for, and then answers.
func (h *hearing) read(now peer.Time) {
	if h.inFiles != NoObstacle {
		h.answer(now, h.inFiles)
		return
	}
	h.refused = map[copyAt]bool{}
	var missing []blob.Key
	for _, key := range slices.SortedFunc(h.Inventory.Unfound(), blob.Key.Compare) {
		if h.reading.readBy[key] != h.Self.ID {
			missing = append(missing, key)
		}
	}
	h.Alarms.SetUnless(max(h.askedAt+readingTime, now+budget.Call), func() bool { return h.over }, h.pause)
	one := rpc.Countdown(now, 1+searchesAtOnce, func(now peer.Time) {
		if len(h.unread) == maxUnread {
			h.pause(now)
		}
		h.answer(now, NoObstacle)
	})
	h.readRound(now, slices.Clone(h.unread), one)
	for range searchesAtOnce {
		h.searchMissing(now, &missing, one)
	}
}

// pause asks for the question to be repeated, unless that would get no further.
func (h *hearing) pause(now peer.Time) {
	obstacle := Reading
	if len(h.reading.readBy) == h.reading.told {
		obstacle = Unsettled
	}
	h.reading.told = len(h.reading.readBy)
	h.answer(now, obstacle)
}

// readRound gives each blob to one of its holders that stay, and then those that were not found sound to another.
func (h *hearing) readRound(now peer.Time, keys []blob.Key, done func(peer.Time)) {
	keys = slices.DeleteFunc(keys, func(key blob.Key) bool { return h.reading.readBy[key] != 0 || h.Inventory.Banned(key) })
	if len(keys) == 0 || h.over {
		done(now)
		return
	}
	shares := map[ring.ID]keyset.Keys{}
	for _, key := range keys {
		holders := slices.DeleteFunc(h.stayingWith(key), func(id ring.ID) bool { return h.refused[copyAt{key, id}] })
		if len(holders) == 0 {
			h.answer(now, Unread)
			return
		}
		id := slices.MinFunc(holders, func(a, b ring.ID) int { return len(shares[a]) - len(shares[b]) })
		shares[id] = append(shares[id], key)
	}
	one := rpc.Countdown(now, len(shares), func(now peer.Time) { h.readRound(now, keys, done) })
	for _, id := range slices.Sorted(maps.Keys(shares)) {
		h.readAt(now, h.stayers[id].Contact, shares[id], one)
	}
}

// readAt has one stayer hash its copies, a batch at a time and at the pace of the asker's quota.
func (h *hearing) readAt(now peer.Time, holder peer.Contact, keys keyset.Keys, done func(peer.Time)) {
	if len(keys) == 0 || h.over {
		done(now)
		return
	}
	count, bytes := 0, 0
	for ; count < min(len(keys), batchKeys) && bytes < batchBytes; count++ {
		bytes += int(h.Bodies.Size(keys[count]))
	}
	h.Alarms.Set(now+h.Budget.Reserve(now, h.reading.asker, budget.Readings, bytes), func(now peer.Time) {
		if h.over {
			h.Budget.Charge(now, h.reading.asker, budget.Readings, -bytes)
			return
		}
		h.Repair.AskHolder(now, holder, keys[:count], func(now peer.Time, sound keyset.Bits) {
			for i, key := range keys[:count] {
				if sound.Has(i) {
					h.reading.readBy[key] = holder.ID
				} else {
					h.refused[copyAt{key, holder.ID}] = true
				}
			}
			h.readAt(now, holder, keys[count:], done)
		})
	})
}

// searchMissing looks for the blobs whose files this machine has lost sight of. Their volume may only be away, and would be wiped too.
func (h *hearing) searchMissing(now peer.Time, keys *[]blob.Key, done func(peer.Time)) {
	if len(*keys) == 0 || h.over {
		done(now)
		return
	}
	key := (*keys)[0]
	*keys = (*keys)[1:]
	h.Blobs.Where(now, key, func(now peer.Time, holders []blobs.Holder, err error) {
		stays := func(holder blobs.Holder) bool { return !h.plan.stops(holder.ID, holder.Campus) }
		if env.NeedsNoCopy(err) || slices.ContainsFunc(holders, stays) {
			h.reading.readBy[key] = h.Self.ID
		} else {
			h.answer(now, Vanished)
		}
		h.searchMissing(now, keys, done)
	})
}
