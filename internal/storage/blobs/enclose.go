package blobs

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
)

// maxEnclosing puts may have their bodies on the way in requests, which no congestion control holds back.
// The slowest uplink that puts are promised from sends that much before a request is repeated.
const maxEnclosing = 24

// enclosedBody is a tiny put's body, for its first requests. It saves each keeper a round trip. With nil, the keeper asks for it.
func (p *put) enclosedBody(to peer.Contact) (body []byte) {
	if p.size > env.MaxEnclosed || p.tries > 0 || p.stores.Count() >= placement.SafeCopies || to.ID == p.Self.ID {
		return nil
	}
	p.enclosing = slices.DeleteFunc(p.enclosing, func(other *put) bool { return other == p || other.stores.Closed() })
	if len(p.enclosing) == maxEnclosing {
		return nil
	}
	p.enclosing = append(p.enclosing, p)
	p.Bodies.Enclose(p.askedAt, p.key, peer.Identity{Contact: to}, func(_ peer.Time, offer env.Offer, _ bool) { body = offer.Body })
	return body // unless the host would have had to wait for its disk
}
