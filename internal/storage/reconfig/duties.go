package reconfig

import (
	"slices"

	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// Duties lists the histories in which something rests on this node: it has yet to hand off, or no leader knows that it has.
// It follows no others, so what it has of those may be hours old.
func (r *Reconfigurer) Duties() (histories []partition.Run[quorum.History]) {
	for _, run := range r.Index.In(partition.Everything) {
		untold := slices.ContainsFunc(r.untold.In(run.Span), func(part partition.Run[flag]) bool { return bool(part.Value) })
		if untold || run.Value.History.Awaits(r.Index.Member) {
			histories = append(histories, partition.Run[quorum.History]{Span: run.Span, Value: run.Value.History})
		}
	}
	return histories
}
