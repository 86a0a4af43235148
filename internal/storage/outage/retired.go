package outage

import (
	"slices"

	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// To save upkeep, a leader tells only a quorum that a configuration is retired, and the rest hear of it minutes later.
// So a machine asks those who stay about each that it still has, or one wave would wait for that news of the last.

const (
	// maxSuperseded fit one datagram.
	maxSuperseded = 64
	// retiredBy is how many of them must know, so that the news outlasts one more death.
	retiredBy = 2
)

// superseded is a configuration that has been replaced in some partitions.
type superseded struct {
	partition.Span
	quorum.ConfigID
}

func (s *Service) allSuperseded() (all []superseded) {
	for _, duty := range s.Reconfig.Duties() {
		for _, c := range duty.Value.Active {
			if c.Compare(duty.Value.Current().ConfigID) < 0 && !c.Settled() {
				all = append(all, superseded{duty.Span, c.ConfigID})
			}
		}
	}
	return all[:min(len(all), maxSuperseded)]
}

func (s *Service) hasRetired(c superseded) bool {
	retirement := quorum.History{Retired: []quorum.ConfigID{c.ConfigID}}
	lacks := func(run partition.Run[keyindex.State]) bool { return !run.Value.History.HasRetiredAllOf(retirement) }
	return !slices.ContainsFunc(s.Index.In(c.Span), lacks)
}

// withoutRetired leaves out of a history what the stayers have retired.
func (h *hearing) withoutRetired(duty partition.Run[quorum.History]) quorum.History {
	history := duty.Value
	history.Active = slices.DeleteFunc(slices.Clone(history.Active), func(c quorum.Config) bool {
		return h.retired[superseded{duty.Span, c.ConfigID}] >= retiredBy
	})
	return history
}
