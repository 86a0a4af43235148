package whole

import (
	"bytes"
	"encoding/binary"

	"driftwood/internal/blob"
	"driftwood/internal/mux"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
)

// Conduct is how a member misbehaves. A hostile one runs the honest code, and tampers with what goes in and out.
type Conduct int

const (
	Honest    Conduct = iota
	Garbles           // offers every blob, sometimes at a false size, and sends wrong bytes
	Drips             // offers the same, and sends at 2 KB/s
	Denies            // votes, as a member, that it has neither the body nor the record
	Forges            // makes up every node that it names, and floods others with those messages
	Swallows          // acknowledges lookups and drops them
	Misroutes         // passes lookups on to a random member
	Usurps            // answers every lookup itself, with the keepers near itself
	Sabotages         // forges histories, records and copies, and stalls puts and pulls (forgery.go)

	Conducts // how many there are
)

func (c Conduct) String() string {
	return [Conducts]string{"honest", "garbles", "drips", "denies", "forges", "swallows", "misroutes", "usurps", "sabotages"}[c]
}

func (c Conduct) boasts() bool { return c == Garbles || c == Drips }

// serve is what a source sends for a blob, or nil.
func (s *bodies) serve(b *Blob) []byte {
	switch s.p.m.Conduct {
	case Garbles:
		return garble(b.body)
	case Drips:
		return b.body
	case Denies:
		return nil
	}
	s.dropIfRotten(b.Key)
	return s.read(b.Key)
}

// Where the fields lie that a hostile member tampers with.
const (
	frameHeader = 7
	queryTarget = frameHeader + 2
	// floodCopies of each forged message go to random members.
	floodCopies = 4
)

// tamperer stands between a hostile member's layer and its link. The conduct may change while it runs.
type tamperer struct {
	shares rpc.Shares
	peer.Layer
	sender peer.Sender
	id     mux.LayerID
	m      *Machine
}

func (p *Process) outgoing(id mux.LayerID, sender peer.Sender) peer.Sender {
	return tamperer{sender: labelling{sender, id, p.m.w}, shares: sender.(rpc.Shares), id: id, m: p.m}
}

func (p *Process) incoming(id mux.LayerID, layer peer.Layer) peer.Layer {
	return &tamperer{Layer: layer, id: id, m: p.m}
}

// Drawn implements rpc.Shares.
func (t tamperer) Drawn(now peer.Time, by peer.Identity, bytes int) {
	t.shares.Drawn(now, by, bytes)
}

func (t tamperer) is(message []byte, kind rpc.Kind) bool {
	return t.id == mux.Lookups && rpc.Kind(message[0]) == kind
}

func (t *tamperer) Receive(now peer.Time, from peer.Identity, message []byte) {
	t.m.Process.overhear(t.id, from, message)
	switch conduct := t.m.Conduct; {
	case t.m.DeafToOrders && t.id == mux.Orders:
		return
	case conduct == Denies && t.id == mux.Storage && isQuestion(message[0]):
		keyIn(message)[len(blob.Key{})-1]++ // it answers about another key of the same partition
	case conduct == Sabotages && t.id == mux.Overlay:
		t.m.Process.saboteur() // gossip always comes, and starts it
	case conduct == Sabotages && t.m.Process.saboteur().takes(message), t.id == mux.Storage && t.m.Process.feedsOn(message):
		t.m.Process.saboteur().calls.Receive(now, from, message)
		return
	case conduct == Usurps && (t.is(message, rpc.Query) || t.is(message, rpc.LookUp)):
		binary.BigEndian.PutUint64(message[queryTarget:], uint64(t.m.ID))
	}
	t.Layer.Receive(now, from, message)
}

func (t tamperer) Send(now peer.Time, to peer.Contact, message []byte) int {
	if t.id == mux.Storage && t.m.Process != nil {
		t.m.Process.noteQuestion(message)
	}
	switch conduct := t.m.Conduct; {
	case conduct == Swallows && (t.is(message, rpc.Query) || t.is(message, rpc.Answer) || t.is(message, replyFrame|rpc.LookUp)):
		return 0
	case conduct == Misroutes && t.is(message, rpc.Query):
		to = t.victim()
	case conduct == Forges:
		forged, changed := t.forge(message, to.ID)
		for i := 0; changed && (t.id == mux.Overlay || t.id == mux.Lookups) && i < floodCopies; i++ {
			victim := t.victim()
			flood, _ := t.forge(message, victim.ID)
			t.sender.Send(now, victim, flood)
		}
		message = forged
	}
	return t.sender.Send(now, to, message)
}

func (t tamperer) victim() peer.Contact {
	m := t.m.w.Pick((*Machine).Running)
	return peer.Contact{ID: m.ID, Addr: m.addr}
}

// forge finds every id that is followed by an address, in a message of any kind, and makes it one that
// the victim would want for its nearest neighbour.
func (t tamperer) forge(message []byte, victim ring.ID) (forged []byte, changed bool) {
	const idSize, addrSize, near = 8, 7, 1 << 32
	forged = bytes.Clone(message)
	for i := idSize; i+addrSize <= len(forged); i++ {
		if forged[i] == 4 && forged[i+1] == 10 && binary.BigEndian.Uint16(forged[i+5:]) == port {
			binary.BigEndian.PutUint64(forged[i-idSize:], uint64(victim)+t.m.w.Rand.Uint64N(2*near)-near)
			changed = true
		}
	}
	return forged, changed
}
