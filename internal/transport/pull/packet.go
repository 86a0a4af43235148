// Package pull is the protocol that moves bodies, without its I/O: time and datagrams go in, and
// datagrams come out. Calls are never concurrent, except where a method says so.
//
// A Reader asks for a body's chunks, and a Server sends each at most once for each ask. All the
// decisions are the reader's (whom to ask, how fast, what was lost), for only it sees all its sources
// and its own link. There is no handshake: the ticket holds the key.
package pull

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/wire"
)

const (
	kindPull    = 0x80 // reader to source
	kindData    = 0x81
	kindRefusal = 0x82
	kindNote    = 0x83
	kindCheck   = 0x84

	headerSize = 1 + 4 + 4
	dataFields = 2 + 2
	tagSize    = 16

	// ChunkSize is how much of a body one datagram carries.
	ChunkSize = peer.MaxDatagram - headerSize - dataFields - tagSize
	// maxRuns is how many runs fit a pull.
	maxRuns = 240
	// delayUnit lets 16 bits hold three seconds.
	delayUnit    = 50 * time.Microsecond
	longestDelay = math.MaxUint16 * delayUnit

	_ = uint16((blob.MaxSize/blob.BlockSize + 1) * pieceChunks) // a chunk's index takes 16 bits
)

// A header starts every datagram, in the clear, and is its nonce. None is used twice under one key:
// a reader never repeats a stream or a pull's number, and a server never answers an ask twice.
type header struct {
	kind   uint8
	stream uint32 // one reader's use of one ticket
	number uint32 // of the pull, or of the ask that is answered
}

func (h header) append(datagram []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(datagram, h.kind), h.stream), h.number)
}

// parseHeader and parseData run for each datagram of a body, where a wire.Reader would cost as much as a copy of it.
func parseHeader(datagram []byte) (header, bool) {
	if len(datagram) < headerSize {
		return header{}, false
	}
	return header{datagram[0], binary.BigEndian.Uint32(datagram[1:]), binary.BigEndian.Uint32(datagram[5:])}, true
}

// IsPull reports whether a datagram is for a Server. Any other is for a Reader.
func IsPull(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == kindPull }

// A sealer encrypts and authenticates under a ticket's secret. Each goroutine needs its own copy.
type sealer struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func newSealer(secret [16]byte) sealer {
	block, _ := aes.NewCipher(secret[:]) // fails only on a key of the wrong size
	aead, _ := cipher.NewGCM(block)      // and this only on a block of the wrong size
	return sealer{aead: aead}
}

// seal encrypts, in place, what follows the first clear bytes of a datagram, and appends the tag.
func (s *sealer) seal(datagram []byte, clear int) []byte {
	copy(s.nonce[:], datagram[:headerSize])
	return s.aead.Seal(datagram[:clear], s.nonce[:], datagram[clear:], nil)
}

// open undoes seal, into scratch.
func (s *sealer) open(scratch, datagram []byte, clear int) ([]byte, bool) {
	copy(s.nonce[:], datagram[:headerSize])
	plain, err := s.aead.Open(scratch[:0], s.nonce[:], datagram[clear:], nil)
	return plain, err == nil
}

// A ticket lets one reader fetch one body.
type ticket struct {
	name   uint64 // sent in the clear, to say which grant is meant
	secret [16]byte
	rate   uint32 // the datagrams a second that the source could spare when it granted this
	pieces int    // how many it had then
	links  bool   // it serves them too, which v0.3.1 does not
	checks bool   // likewise
	wired  bool   // so no slow line of its own is likely to be the cause of a queue
}

func (t ticket) bytes() []byte {
	var w wire.Writer
	w.U64(t.name)
	w.Raw(t.secret[:])
	w.U32(t.rate)
	w.U16(uint16(t.pieces))
	w.Flags(true, true, t.wired)
	return w
}

func parseTicket(b []byte) (t ticket, ok bool) {
	r := wire.NewReader(b)
	t.name = r.U64()
	r.Fill(t.secret[:])
	t.rate, t.pieces = r.U32(), int(r.U16())
	if r.More() {
		r.Flags(&t.links, &t.checks, &t.wired)
	}
	return t, r.OK() && t.rate > 0
}

// A run is consecutive asks for consecutive chunks, or one ask for their check.
type run struct {
	chunk, count int
	check        bool
}

// checkBit shares two bytes with a run's count.
const checkBit = 1 << 15

func (r run) asks() int {
	if r.check {
		return 1
	}
	return r.count
}

// A pull carries new asks, repeats recent ones in case their pull was lost, and reports on the path.
type pull struct {
	class         traffic.Class
	done          bool
	calls         bool   // for a note
	arrived, lost uint32 // totals for the stream
	queue         time.Duration
	firstAsk      uint32 // the number of the first run's first ask; the rest follow on
	runs          []run
	sent          stamp
	// A wired reader also tells of the queue that stood before its stream began. No slow line of its own is likely to be the cause.
	wired      bool
	wholeQueue time.Duration
}

// wireClasses are the classes in a pull's first byte. A stranded copy passes for a spare one there, and has a flag at the end.
var wireClasses = [traffic.Classes]uint8{traffic.Background: 1, traffic.Stranded: 1, traffic.ThirdCopy: 2, traffic.LastCopy: 3}

// These share a pull's first byte with its class.
const doneBit, callBit = 1 << 7, 1 << 6

// pullClear is the header and the ticket's name.
const pullClear = headerSize + 8

func (p pull) write(w *wire.Writer) {
	flags := wireClasses[p.class]
	if p.done {
		flags |= doneBit
	}
	if p.calls {
		flags |= callBit
	}
	w.U8(flags)
	w.Uvarint(uint64(p.arrived))
	w.Uvarint(uint64(p.lost))
	w.U16(packDelay(p.queue))
	w.Uvarint(uint64(p.firstAsk))
	w.Uvarint(uint64(len(p.runs)))
	for _, r := range p.runs {
		w.U16(uint16(r.chunk))
		if r.check {
			r.count |= checkBit
		}
		w.U16(uint16(r.count))
	}
	w.U32(uint32(p.sent))
	if w.Flags(p.class == traffic.Stranded, p.wired); p.wired {
		w.U16(packDelay(p.wholeQueue))
	}
}

func parsePull(plain []byte) (p pull, ok bool) {
	r := wire.NewReader(plain)
	flags := r.U8()
	class := slices.Index(wireClasses[:], flags&^(doneBit|callBit))
	p.class, p.done, p.calls = traffic.Class(class), flags&doneBit != 0, flags&callBit != 0
	p.arrived, p.lost, p.queue = uint32(r.Uvarint()), uint32(r.Uvarint()), unpackDelay(r.U16())
	p.firstAsk = uint32(r.Uvarint())
	p.runs = make([]run, r.Count(maxRuns))
	for i := range p.runs {
		chunk, count := int(r.U16()), int(r.U16())
		p.runs[i] = run{chunk, count &^ checkBit, count&checkBit != 0}
	}
	if r.More() {
		var stranded bool
		p.sent = stamp(r.U32())
		if r.Flags(&stranded, &p.wired); stranded {
			p.class = traffic.Stranded
		}
		if p.wired {
			p.wholeQueue = unpackDelay(r.U16())
		}
	}
	return p, r.OK() && class >= 0
}

// data answers one ask.
type data struct {
	chunk int
	held  time.Duration // how long the ask waited at the source, which is no part of the round trip
	bytes []byte
}

func (d data) append(datagram []byte) []byte {
	datagram = binary.BigEndian.AppendUint16(datagram, uint16(d.chunk))
	return append(binary.BigEndian.AppendUint16(datagram, packDelay(d.held)), d.bytes...)
}

func parseData(plain []byte) (data, bool) {
	if len(plain) < dataFields {
		return data{}, false
	}
	return data{int(binary.BigEndian.Uint16(plain)), unpackDelay(binary.BigEndian.Uint16(plain[2:])), plain[dataFields:]}, true
}

// A note says how many pieces a source has. It is the sign of life of one that has nothing else to send.
type note struct {
	pieces int
	sent   uint32 // the datagrams that have left before it. It is an optional last field
}

func (n note) append(datagram []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(datagram, uint16(n.pieces)), n.sent)
}

func parseNote(plain []byte) (note, bool) {
	r := wire.NewReader(plain)
	n := note{pieces: int(r.U16())}
	if r.More() {
		n.sent = r.U32()
	}
	return n, r.OK()
}

func packDelay(d time.Duration) uint16   { return uint16(min(max(d/delayUnit, 0), math.MaxUint16)) }
func unpackDelay(v uint16) time.Duration { return time.Duration(v) * delayUnit }
