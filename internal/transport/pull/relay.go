package pull

import (
	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// Relay is a chain that is served while it arrives. Its readers hear how far it is, and ask for no more.
type Relay struct {
	Key  blob.Key
	Size int64

	pieces    int
	abandoned bool
	granted   bool
}

// GrantRelay is Grant for a chain that is arriving.
func (s *Server) GrantRelay(now peer.Time, r *Relay, reader peer.Identity) []byte {
	g := s.grant(now, r.Key, r.Size, reader)
	g.relay, g.pieces, r.granted = r, r.pieces, true
	return g.bytes()
}

// Grow says how many of a relay's pieces can be read now.
func (s *Server) Grow(r *Relay, pieces int) {
	if pieces <= r.pieces {
		return
	}
	r.pieces = pieces
	for _, g := range s.readersOf(r) {
		s.sendNote(g)
	}
}

// Abandon refuses a relay's readers, now and later.
func (s *Server) Abandon(r *Relay) {
	r.abandoned = true
	for _, g := range s.readersOf(r) {
		s.refuse(g)
	}
}

func (s *Server) readersOf(r *Relay) (grants []*grant) {
	if !r.granted {
		return nil
	}
	for _, u := range s.uploads {
		if u.grant.relay == r && !u.ended() {
			grants = append(grants, u.grant)
		}
	}
	return grants
}

// available is how many pieces a grant's reader may ask for.
func (g *grant) available() int {
	if g.relay != nil {
		return g.relay.pieces
	}
	return g.pieces
}

func (g *grant) abandoned() bool { return g.relay != nil && g.relay.abandoned }

// sendNote tells a reader how far the chain is, and that this node is alive.
func (s *Server) sendNote(g *grant) {
	g.notes++
	datagram := note{g.available(), g.left}.append(header{kindNote, g.stream, g.notes}.append(s.scratch[:0]))
	s.host.Send(g.addr, g.sealer().seal(datagram, headerSize))
}
