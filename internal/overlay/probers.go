package overlay

import (
	"slices"

	"driftwood/internal/peer"
)

// Prober prefers lab machines, and then keepers, as long as there are the two that it takes to make a guest.
func (w *wiring) Prober(others []peer.Info) (peer.Info, bool) {
	known, unfits := w.Everybody(), []func(peer.Info) bool{func(p peer.Info) bool { return !p.Keeper }, func(p peer.Info) bool { return !p.Stable }}
	if (*Overlay)(w).Boom(w.now).Large { // keepers are too few for all who would ask, and it has met its neighbours already
		known, unfits = w.table.Ring.Members().Infos(), []func(peer.Info) bool{func(p peer.Info) bool { return p.Keeper }}
	}
	known = slices.DeleteFunc(known, func(p peer.Info) bool {
		return p.ID == w.port.Self.ID || slices.ContainsFunc(others, func(o peer.Info) bool { return o.Campus == p.Campus })
	})
	for _, unfit := range unfits {
		fit := slices.DeleteFunc(slices.Clone(known), unfit)
		if slices.ContainsFunc(fit, func(p peer.Info) bool { return p.ID != fit[0].ID }) {
			known = fit
		}
	}
	if len(known) == 0 {
		return peer.Info{}, false
	}
	return known[w.port.Rand.IntN(len(known))], true
}
