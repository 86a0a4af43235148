package link

import (
	"encoding/binary"
	"net/netip"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Every datagram opens with a byte of version and kind, and the session that it is about. A counter takes one to four bytes.
//
//	hello      head | to 8 | dialled 8 | flags 1 | stamp 4 | counter | share 32 | certificate | cookie | message | signature 64 | tag 4
//	welcome    head | share 32 | seen at 8 | certificate | signature 64 | tag 4 | counter | sealed message
//	data       head | counter | sealed message
//	bounce     head | counter | sealed message         a data or welcome that its receiver could not open
//	challenge  head | cookie 20 | counter              say hello again, with this; the counter, if any, is of a hello that is held
//	response   head | counter | signature 64 | tag 4   stands for that hello with the cookie, whose signature and tag these are
//	refusal    head | reason 1                         a hint for the operator
const (
	kindHello = version%8<<4 + iota // the top bit belongs to the transfer of bodies
	kindWelcome
	kindData
	kindBounce
	kindChallenge
	kindRefusal
	kindResponse
)

const (
	// version rises when a mixed network could give a wrong answer, or could not talk at all.
	version = 8

	headSize = 1 + 4

	// lastCounter ends a session. It is the most that four bytes of a varint hold, and most sessions never need a second.
	lastCounter = 1<<28 - 1

	// Overhead is the most that a datagram adds to a message once there is a session.
	Overhead = headSize + 4 + TagSize

	maxHelloOverhead = headSize + 8 + 8 + 1 + 4 + 4 + len(Share{}) + member.MaxCertificate +
		1 + cookieSize + 2 + len(member.Signature{}) + memberTagSize

	// MaxMessage is the most that rides in a hello or a welcome, and MaxSealed the most that Send carries.
	MaxMessage = peer.MaxDatagram - maxHelloOverhead
	MaxSealed  = peer.MaxDatagram - Overhead
)

// IsHello picks out the datagrams that may cost a handshake.
func IsHello(datagram []byte) bool {
	return len(datagram) > 0 && (datagram[0] == kindHello || datagram[0] == kindResponse)
}

// IsHandshake picks out the datagrams that an open session would have spared. A hello and a welcome may also carry a message.
func IsHandshake(datagram []byte) bool {
	return len(datagram) > 0 && datagram[0] >= kindHello && datagram[0] <= kindResponse && datagram[0] != kindData
}

// Cost is the size of a datagram with its UDP and IP headers. By TCP it has a length, and is acknowledged by a segment of its own.
func Cost(addr netip.AddrPort, datagram []byte) int {
	if peer.StandIns.Contains(addr.Addr()) {
		return 2*(20+32) + 2 + len(datagram)
	}
	if addr.Addr().Unmap().Is4() {
		return 20 + 8 + len(datagram)
	}
	return 40 + 8 + len(datagram)
}

// sessionID names a session on both sides. It is the start of the caller's share.
type sessionID uint32

func (s Share) sessionID() sessionID { return sessionID(binary.BigEndian.Uint32(s[:])) }

func readCounter(r *wire.Reader) uint32 {
	counter := r.Uvarint()
	if counter > lastCounter {
		r.Fail()
	}
	return uint32(counter)
}

// hello opens a session, and carries a public message or none.
type hello struct {
	to      ring.ID // zero: whoever is there
	dialled place   // where it was sent
	trusted bool    // that address is one of Config.Trusted
	stamp   uint32  // the caller's wall clock, in Unix seconds
	counter uint32
	share   Share
	caller  member.Certificate
	cookie  []byte
	message []byte
}

// write appends what lies between the head and the signature.
func (h *hello) write(w *wire.Writer) {
	w.U64(uint64(h.to))
	w.U64(uint64(h.dialled))
	w.Flags(h.trusted)
	w.U32(h.stamp)
	w.Uvarint(uint64(h.counter))
	w.Raw(h.share[:])
	h.caller.Write(w)
	w.Bytes(h.cookie)
	w.Bytes(h.message)
}

func readHello(r *wire.Reader) (h hello) {
	h.to, h.dialled = ring.ID(r.U64()), place(r.U64())
	r.Flags(&h.trusted)
	h.stamp, h.counter = r.U32(), readCounter(r)
	r.Fill(h.share[:])
	h.caller = member.ReadCertificate(r)
	h.cookie, h.message = r.Bytes(), r.Bytes()
	return h
}

// welcome is the callee's half of the handshake.
type welcome struct {
	share     Share
	seenAt    place // where the hello came from
	callee    member.Certificate
	signature member.Signature // of the transcript
	tag       memberTag
}

func (v *welcome) write(w *wire.Writer) {
	w.Raw(v.share[:])
	w.U64(uint64(v.seenAt))
	v.callee.Write(w)
	w.Raw(v.signature[:])
	w.Raw(v.tag[:])
}

// tagged is what the welcome's tag covers.
func (v *welcome) tagged(id sessionID) []byte {
	var w wire.Writer
	w.U8(kindWelcome)
	w.U32(uint32(id))
	v.write(&w)
	return w[:len(w)-memberTagSize]
}

func readWelcome(r *wire.Reader) (v welcome) {
	r.Fill(v.share[:])
	v.seenAt = place(r.U64())
	v.callee = member.ReadCertificate(r)
	r.Fill(v.signature[:])
	r.Fill(v.tag[:])
	return v
}

// transcript binds a session's key, and the callee's signature, to both members, both shares and the caller's address.
// A member's key signs hellos, transcripts and records, and each kind opens with different bytes.
func transcript(caller, callee ring.ID, callerShare, calleeShare Share, seenAt place) []byte {
	w := append(make(wire.Writer, 0, 112), "driftwood link 1\x00"...)
	w.U64(uint64(caller))
	w.U64(uint64(callee))
	w.Raw(callerShare[:])
	w.Raw(calleeShare[:])
	w.U64(uint64(seenAt))
	return w
}

// nonce keeps the two directions of a session apart, as they share a key.
func nonce(fromCaller bool, counter uint32) (n Nonce) {
	if fromCaller {
		n[0] = 1
	}
	binary.BigEndian.PutUint32(n[8:], counter)
	return n
}
