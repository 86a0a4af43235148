package core

import (
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// authority implements freeing.Authority.
type authority struct{ *Node }

func (a authority) Released(r member.Release) bool { return a.config.Authority.Released(r) }

func (a authority) Honours(c member.Certificate) bool {
	return a.Link.Keys.IsCurrent(c) && !a.IsRevoked(c.ID)
}

func (a authority) IsRevoked(id ring.ID) bool { return !a.Orders.RevokedAt(id).IsZero() }

func (a authority) Warranted(now peer.Time, id ring.ID, warrant []byte) bool {
	return a.config.Authority.Warranted(warrant, id, a.Link.Wall(now))
}
