package blobs

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
)

const (
	// So many puts of one datagram may always be enclosed. The slowest uplink that puts are promised from sends that much before a request is repeated.
	alwaysEnclosed = 24
	// Beyond largestEnclosed, to set a transfer up costs little beside its bytes.
	largestEnclosed = 32 << 10
	// swift is half of the time after which a request is repeated.
	swift = 100 * time.Millisecond
)

// enclosures decides which bodies go in their puts' requests, which saves each keeper two round trips and a transfer.
// No congestion control holds a request back, and one that lacks a datagram is sent again whole.
// So no more is on its way like that than the link has just carried swiftly, and nothing after a body that was slow.
type enclosures struct {
	puts    []*put // that are small enough, and are being stored
	carried meter
}

// admit reports whether one more request may have a put's body.
func (e *enclosures) admit(now peer.Time, p *put) bool {
	e.puts = slices.DeleteFunc(e.puts, func(other *put) bool { return other == p || other.stores == nil || other.stores.Closed() })
	others, bytes := 0, p.enclosed+p.size
	for _, other := range e.puts {
		if other.enclosed > 0 {
			others, bytes = others+1, bytes+other.enclosed
		}
	}
	e.puts = append(e.puts, p)
	return p.size <= env.MaxEnclosed && others < alwaysEnclosed || bytes <= e.carried.lately(now, swift)
}

// stored takes another node's word that it has a body, so long after that began to leave.
func (e *enclosures) stored(now peer.Time, p *put, took time.Duration) {
	e.carried.add(now, swift, min(p.size, largestEnclosed)) // that word may be false

	askedOthers := p.tries > 0 || p.turn.count > 1 || p.stores.Count() > placement.SafeCopies // who may have it from a holder
	if took > swift || askedOthers {
		e.carried = meter{}
	}
}

// enclosedBody is a small put's body, for its first requests. With nil, the keeper asks for it.
func (p *put) enclosedBody(to peer.Contact) (body []byte) {
	isFirst := p.tries == 0 && p.stores.Count() < placement.SafeCopies
	if p.size > largestEnclosed || !isFirst || to.ID == p.Self.ID {
		return nil
	}
	admitted := p.enclosures.admit(p.askedAt, p)
	if !admitted {
		return nil
	}
	p.Bodies.Enclose(p.askedAt, p.key, peer.Identity{Contact: to}, largestEnclosed, func(_ peer.Time, offer env.Offer, _ bool) { body = offer.Body })
	if len(body) > 0 { // or else the uplink is busy, or the host would have had to wait for its disk
		p.enclosed, p.lentAt[to.ID] = p.enclosed+p.size, p.askedAt
	}
	return body
}
