package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// An order that speaks of the present cannot say so by its date, for any clock may be wrong and any order replayed.
// It names runs instead, by their incarnations, which the operator's command collects in a roll call.

// Roll is some keepers' answers to a roll call.
type Roll struct {
	Running   []uint32 // their own runs
	Unvouched []uint32 // the runs that have left a gap in their histories, or may yet
	Restored  []uint32 // those of their own runs that a witness has shown to be on an old disk
}

// maxRoll is several times the runs that one keeper's histories can name.
const maxRoll = 1024

func (m Roll) Write(w *wire.Writer) {
	for _, runs := range [][]uint32{m.Running, m.Unvouched, m.Restored} {
		runs = runs[max(0, len(runs)-maxRoll):]
		w.Uvarint(uint64(len(runs)))
		for _, run := range runs {
			w.U32(run)
		}
	}
}

func (m *Roll) Read(r *wire.Reader) {
	for _, runs := range []*[]uint32{&m.Running, &m.Unvouched, &m.Restored} {
		for range r.Count(maxRoll) {
			*runs = append(*runs, r.U32())
		}
	}
}

// With returns the runs of both, each once.
func (m Roll) With(other Roll) Roll {
	union := func(a, b []uint32) []uint32 { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	return Roll{union(m.Running, other.Running), union(m.Unvouched, other.Unvouched), union(m.Restored, other.Restored)}
}

// Roll is this node's own answer.
func (r *Reconfigurer) Roll() Roll {
	m := Roll{Running: r.Index.Incarnations()}
	if r.Index.FoundOld() {
		m.Restored = m.Running
	}
	for _, run := range r.Index.In(partition.Everything) {
		m.Unvouched = append(m.Unvouched, run.Value.History.Unvouched(r.Index.Vouched)...)
	}
	return m.With(Roll{})
}

// RollPage is the answers of one preference list.
type RollPage struct {
	Roll
	Answered int
	Next     partition.ID // where the next page begins, or zero after the last
}

// CallRoll asks the keepers of a partition, and calls done once.
func (r *Reconfigurer) CallRoll(now peer.Time, p partition.ID, done func(peer.Time, RollPage)) {
	r.Directory.Locate(now, p, func(now peer.Time, found directory.Located) {
		var page RollPage
		waiting := len(found.Keepers)
		if waiting == 0 {
			done(now, page)
			return
		}
		// Pages overlap by one keeper. The last is the one whose list goes past zero.
		if !slices.ContainsFunc(found.Keepers, func(k peer.Info) bool { return k.ID < p.Start() }) && p < partition.Everything.Last {
			page.Next = max(partition.At(found.Keepers[waiting-1].ID), p+1)
		}
		for _, k := range found.Keepers {
			rpc.Call(r.Calls, now, k.Contact, rpc.Roll, rpc.Raw{}, func(now peer.Time, m Roll, reply rpc.Reply) {
				if reply.OK {
					page.Roll, page.Answered = page.With(m), page.Answered+1
				}
				if waiting--; waiting == 0 {
					done(now, page)
				}
			})
		}
	})
}

// Vouch takes the operator's word that these runs started on their own latest disks.
func (r *Reconfigurer) Vouch(runs []uint32) {
	for _, run := range runs {
		r.Index.Vouched[run] = true
	}
	r.Index.Amend(partition.Everything, func(h quorum.History) quorum.History { return h })
}

// DoubtFounding gives the founder's history the gap of a restart, since its folder may be a copy of one that has run.
func (r *Reconfigurer) DoubtFounding() {
	r.Index.Amend(partition.Everything, func(h quorum.History) quorum.History {
		h.Gaps = h.Gaps.Merge(quorum.Gaps{Restarts: []quorum.Restart{{Epoch: h.Floor, Incarnation: r.Index.Member.Incarnation}}})
		return h
	})
}
