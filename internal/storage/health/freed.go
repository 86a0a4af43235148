package health

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// secondOpinions is how many fellow keepers are asked before a blob is called lost.
const secondOpinions = 2

// excuseFreed has other keepers bring this one's records of some blobs up to date, which have no copy. It may have missed that they were freed.
// It calls done with those that were not.
func (a *audit) excuseFreed(now peer.Time, bare []keyindex.Record, done func(peer.Time, []keyindex.Record)) {
	if len(bare) == 0 || a.IsFreeing == nil || !a.IsFreeing() {
		done(now, bare)
		return
	}
	pages := slices.Collect(slices.Chunk(slices.DeleteFunc(slices.Clone(bare), func(r keyindex.Record) bool { return r.Key.IsNote() }), keyset.MaxKeys))
	one := rpc.Countdown(now, len(pages)*secondOpinions, func(now peer.Time) {
		done(now, slices.DeleteFunc(bare, func(r keyindex.Record) bool {
			latest, _ := a.Index.Get(r.Key)
			if latest.IsFreed() {
				a.freed, a.isStale = a.freed+1, true
			}
			return latest.IsFreed()
		}))
	})
	for _, page := range pages {
		list, _ := placement.PreferenceList(a.Overlay.Keepers(), partition.Of(page[0].Key))
		fellows := slices.DeleteFunc(slices.Clone(placement.Core(list)), func(k peer.Info) bool { return k.ID == a.Self.ID || !a.answers(k.ID) })
		a.Rand.Shuffle(len(fellows), func(i, j int) { fellows[i], fellows[j] = fellows[j], fellows[i] })
		for i := range secondOpinions {
			if i >= len(fellows) {
				one(now)
				continue
			}
			rpc.Call(a.Calls, now, fellows[i].Contact, rpc.Publish, keyindex.Records(page), func(now peer.Time, theirs keyindex.Records, _ rpc.Reply) {
				a.Index.Learn(now, fellows[i].ID, budget.Hearsay, slices.DeleteFunc(theirs, func(r keyindex.Record) bool { return !r.IsFreed() })...)
				one(now)
			})
		}
	}
}
