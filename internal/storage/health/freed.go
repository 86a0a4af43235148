package health

import (
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
)

// excuseFreed is for records whose blobs have no copy. This keeper may have missed that they were freed, so it asks others for theirs.
// It calls done with those that were not.
func (a *audit) excuseFreed(now peer.Time, bare []keyindex.Record, done func(peer.Time, []keyindex.Record)) {
	asks := map[ring.ID]keyindex.Wanted{}
	for _, record := range bare {
		record.Wants = tag.NoWants
		for _, id := range a.whoKnows(record) {
			asks[id] = append(asks[id], record)
		}
	}
	calls := 0
	for records := range maps.Values(asks) {
		calls += (len(records) + keyset.MaxKeys - 1) / keyset.MaxKeys
	}
	one := rpc.Countdown(now, calls, func(now peer.Time) {
		lost := slices.DeleteFunc(slices.Clone(bare), func(r keyindex.Record) bool { latest, _ := a.Index.Get(r.Key); return latest.IsFreed() })
		a.freed, a.isStale = a.freed+int64(len(bare)-len(lost)), a.isStale || len(lost) < len(bare)
		done(now, lost)
	})
	for _, to := range a.asked {
		for page := range slices.Chunk(asks[to.ID], keyset.MaxKeys) {
			rpc.Call(a.Calls, now, to, rpc.Publish, page, func(now peer.Time, theirs keyindex.Wanted, _ rpc.Reply) {
				a.Index.Learn(now, to.ID, budget.Hearsay, slices.DeleteFunc(theirs, func(r keyindex.Record) bool { return !r.IsFreed() })...)
				one(now)
			})
		}
	}
}

// whoKnows picks up to three machines that have answered: a blob's last holders, who would have freed it, and then its keepers.
func (a *audit) whoKnows(record keyindex.Record) (ids []ring.ID) {
	if a.MayHaveFreed == nil || !a.MayHaveFreed() || record.Key.IsNote() {
		return nil
	}
	isOther := func(id ring.ID) bool {
		return id != a.Self.ID && a.answers(id) && !slices.Contains(ids, id) && slices.ContainsFunc(a.asked, func(c peer.Contact) bool { return c.ID == id })
	}
	for _, id := range record.Holders() {
		if len(ids) < placement.SafeCopies-1 && isOther(id) {
			ids = append(ids, id)
		}
	}
	list, _ := placement.PreferenceList(a.Overlay.Keepers(), partition.Of(record.Key))
	for _, k := range placement.Core(list) {
		if len(ids) < placement.SafeCopies && isOther(k.ID) {
			ids = append(ids, k.ID)
		}
	}
	return ids
}
