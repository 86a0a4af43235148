package overlay

import "driftwood/internal/peer"

// IsThronged is what the overlay's parts are told.
func (o *Overlay) IsThronged(now peer.Time) bool { return o.port.IsThronged(now) }
