package lookup

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// informantLife is as long as a client's call may go on trying.
	informantLife = 10 * time.Second
	// maxInformants is a few seconds of a busy node's lookups.
	maxInformants = 256
	// maxPassedOver stays well within the ring view of whoever picks the owner.
	maxPassedOver = 4
)

// informants are the members that have lately named a target's keepers, and cannot be keepers themselves.
// Most owners are such members, and their word saves a hop, but one might invent the list. Whoever asks
// again may have found it useless, so that lookup passes over them. The next owner has the same keepers.
type informants []informant

type informant struct {
	target, id ring.ID
	at         peer.Time
}

func (l *informants) add(now peer.Time, target, id ring.ID) {
	*l = append((*l)[max(0, len(*l)+1-maxInformants):], informant{target, id, now})
}

// about lists the latest informants on a target.
func (l informants) about(now peer.Time, target ring.ID) (ids []ring.ID) {
	for _, i := range slices.Backward(l) {
		if now-i.at > informantLife || len(ids) == maxPassedOver {
			break
		}
		if i.target == target && !slices.Contains(ids, i.id) {
			ids = append(ids, i.id)
		}
	}
	return ids
}
