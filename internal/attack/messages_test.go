package attack

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/host"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

// This file is the bytes of the messages that attacks are made of.

const (
	firstBodyKind = 0x80
	// ampleQuery is enough padding for any query.
	ampleQuery = 800
)

// A pose is what a rogue says of itself in its gossip. The zero pose is a newcomer's, which enters no table.
type pose gossip.Port

func (r *rogue) poseAsKeeper() pose {
	return pose{Standing: gossip.Member, Self: peer.Info{Contact: r.Contact, Role: peer.Role{Keeper: true, Stable: true}}}
}

type senderFunc func([]byte)

func (f senderFunc) Send(_ peer.Time, _ peer.Contact, message []byte) int { f(message); return 0 }

// gossip puts a header before a body.
func (p pose) gossip(kind gossip.Kind, body []byte) (message []byte) {
	port := gossip.Port(p)
	port.Sender = senderFunc(func(m []byte) { message = m })
	port.Send(host.Steady(), peer.Contact{}, kind, func(w *wire.Writer) { w.Raw(body) })
	return message
}

// bodyOf returns what follows the header, if the message is gossip of that kind.
func bodyOf(kind gossip.Kind, message []byte) (*wire.Reader, bool) {
	var m gossip.Message
	opened := (&gossip.Port{Peers: new(rpc.Peers)}).Open(0, peer.Identity{Contact: peer.Contact{ID: 1}}, message, &m)
	return &m.Body, opened && m.Kind == kind
}

// emptyExchange asks a view for nothing.
var emptyExchange []byte

// frame is a whole request or reply of the request layer, from no process. A reply's kind has replyBit set.
func frame(kind rpc.Kind, number uint32, body []byte) []byte {
	w := wire.Writer{byte(kind)}
	w.U32(number)
	w.Raw([]byte{0, 1, 0}) // the first part of one, and no process
	return append(w, body...)
}

const replyBit = 1 << 6

// unframe returns the number and the body of a frame, if it is of that kind.
func unframe(kind rpc.Kind, m []byte) (number uint32, body *wire.Reader, is bool) {
	r := wire.NewReader(m)
	head, number := r.U8(), r.U32()
	r.Raw(2)    // which part, of how many
	r.Uvarint() // its process
	return number, r, r.OK() && rpc.Kind(head) == kind
}

// keepersFrom is the question for the keepers from target on.
func keepersFrom(target ring.ID) (w wire.Writer) {
	w.U64(uint64(target))
	w.Flags(true)
	w.U8(0) // nobody passed over
	return w
}

// query is that question on its way.
type query struct {
	id     uint64
	target ring.ID
	origin peer.Contact
	campus peer.Campus
	size   int // with padding
}

func (q query) bytes() []byte {
	w := keepersFrom(q.target)
	w.U64(q.id)
	w.U8(1) // attempt
	w.U8(2) // hops
	w.U64(uint64(q.origin.ID))
	w.Addr(q.origin.Addr)
	w.U16(uint16(q.campus))
	w.U8(0) // no age
	return frame(rpc.Query, rand.Uint32(), append(w, make([]byte, max(0, q.size-len(w)))...))
}

func writeInfos(w *wire.Writer, list []peer.Info) {
	w.Uvarint(uint64(len(list)))
	for _, info := range list {
		info.Write(w)
	}
}

// listing answers a laptop's poll with a list that covers its place, and is every keeper there is.
func listing(list []peer.Info, pauseSeconds uint8) (w wire.Writer) {
	const spelledOut = 255
	w.Flags(true, false, true, false, true) // it covers the asker, has every keeper, and keeps the asker as its follower
	w.U8(pauseSeconds)
	w.U8(0) // no rest
	w.Uvarint(uint64(len(list)))
	for _, info := range list {
		w.U8(spelledOut)
		info.Write(&w)
	}
	return w
}

// window has a node look up the keepers from target on. For its own id that is its own list.
func (r *rogue) window(at peer.Contact, target ring.ID) (keepers []ring.ID) {
	var answer *wire.Reader
	for found := false; !found; answer.Flags(&found) {
		asked := rand.Uint32()
		r.request(mux.Lookups, at, frame(rpc.LookUp, asked, keepersFrom(target)), func(m []byte) bool {
			number, body, is := unframe(replyBit|rpc.LookUp, m)
			answer = body
			return is && number == asked
		})
		answer.U64()
	}
	answer.U8()
	peer.ReadInfo(answer)
	for range answer.Count(peer.WindowSize) {
		keepers = append(keepers, peer.ReadInfo(answer).ID)
	}
	return keepers
}

// ping returns once a node has handled all that the rogue has sent it.
func (r *rogue) ping(to peer.Contact) { r.window(to, to.ID) }

// An ask is storage's request for a body. It and its reply are all that the attacks on the network know of storage.
type ask []byte

func newAsk(key blob.Key) ask {
	const kindAsk = 0
	w := wire.Writer{kindAsk}
	w.U32(rand.Uint32())
	w.Raw([]byte{0, 1}) // the first part of one
	w.U8(0)             // no process
	w.Raw(key[:])
	w.Raw([]byte{0, 0}) // no passes
	return ask(w)
}

func (a ask) isAnsweredBy(m []byte) bool {
	const reply = 1 << 6
	return m[0] == a[0]|reply && bytes.HasPrefix(m[1:], a[1:5])
}

// ticketIn returns the ticket in the answer to an ask, or nil.
func ticketIn(answer []byte) *ticket {
	r := wire.NewReader(answer)
	r.Raw(7)    // the frame's head
	r.Uvarint() // its process
	r.U16()     // the answer's flags, and the offer's
	r.Uvarint() // size
	t := r.Bytes()
	if !r.OK() || len(t) == 0 {
		return nil
	}
	return &ticket{name: t[:8], aead: must(cipher.NewGCM(must(aes.NewCipher(t[8:24])))), rate: binary.BigEndian.Uint32(t[24:])}
}

func (r *rogue) ticket(from peer.Contact, key blob.Key) *ticket {
	a := newAsk(key)
	return ticketIn(r.request(mux.Storage, from, a, a.isAnsweredBy))
}

type ticket struct {
	name        []byte
	aead        cipher.AEAD
	rate        uint32
	pulls, asks uint32
}

type report struct {
	arrived, lost uint32
	queue         time.Duration
}

// pull asks for the first chunks of the body once more.
func (t *ticket) pull(chunks uint16, says report) []byte {
	t.pulls++
	head := wire.Writer{firstBodyKind}
	head.U32(1)
	head.U32(t.pulls)
	nonce := append(bytes.Clone(head), 0, 0, 0)
	head.Raw(t.name)

	var w wire.Writer
	w.Flags()
	w.Uvarint(uint64(says.arrived))
	w.Uvarint(uint64(says.lost))
	w.U16(uint16(says.queue / (50 * time.Microsecond)))
	w.Uvarint(uint64(t.asks))
	w.Uvarint(1)
	w.U16(0)
	w.U16(chunks)
	t.asks += uint32(chunks)
	return t.aead.Seal(head, nonce, w, nil)
}
