package intake

import (
	"errors"
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

var errRevoked = errors.New("its sender has been revoked")

// Revoke frees the places of a member that is expelled. Bodies travel outside its sessions, so it could drip them for hours.
func (n *Intake) Revoke(now peer.Time, id ring.ID) {
	for _, key := range slices.SortedFunc(maps.Keys(n.arriving), blob.Key.Compare) {
		for _, a := range slices.Clone(n.arriving[key]) {
			if a.sender == id && a.fetch != nil {
				a.fetch.Stop(now, errRevoked)
			}
		}
	}
}
