package overlay

import (
	"slices"

	"driftwood/internal/peer"
)

// Prober prefers lab machines, and then keepers, as long as there are the two that it takes to make a guest.
func (w *wiring) Prober(others []peer.Info) (peer.Info, bool) {
	spared := (*Overlay)(w).Boom(w.now).Large // keepers are too few for all who would ask
	known := slices.DeleteFunc(w.everybody(), func(p peer.Info) bool {
		return p.ID == w.port.Self.ID || spared && p.Keeper || slices.ContainsFunc(others, func(o peer.Info) bool { return o.Campus == p.Campus })
	})
	for _, unfit := range []func(peer.Info) bool{func(p peer.Info) bool { return !p.Keeper }, func(p peer.Info) bool { return !p.Stable }} {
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
