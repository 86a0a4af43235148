package rpc

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// A frame is one datagram's share of a call: type (2 bits) and kind (6), call number (4 bytes), part (1), parts (1),
// and the part's bytes. If there is only one part it needs no number, and that byte has the sender's lag instead.
type frame struct {
	typ    frameType
	kind   Kind
	number uint32
	lag    time.Duration
	part
}

type frameType uint8

const (
	frameRequest frameType = iota << 6
	frameReply
	frameWorking // "I have your request, and no answer yet", with how far the work has got
	frameWaiting // "I still want that answer", in place of a repeat of the whole request

	kindMask   = 1<<6 - 1
	headerSize = 7
	partSize   = peer.MaxSealed - headerSize
	maxParts   = 74
	lagUnit    = 2 * time.Millisecond
	// A body of several parts ends with its checksum, so that parts of two answers to one request are never joined.
	sumSize = crc32.Size
	// MaxBody bounds a request or a reply.
	MaxBody = maxParts*partSize - sumSize
)

// A working or a waiting frame may say more, in its first byte.
const (
	noteProgress = iota // working: a count that grows
	noteLater           // working: "I have no room for that"
	noteGoOn            // working: "send the request that you have announced"
	noteBehind          // working: "I have dropped your request, which had gone stale"

	noteReceived = 0 // waiting: "no longer, so forget the reply"
	noteAnnounce = 1 // waiting: "I have a large request for you", with its terms
	noteLacking  = 2 // waiting: "send only these parts of the reply again", with a byte for each
)

func readFrame(message []byte) (f frame, ok bool) {
	r := wire.NewReader(message)
	head := r.U8()
	f = frame{frameType(head &^ kindMask), Kind(head & kindMask), r.U32(), 0, part{index: int(r.U8()), of: int(r.U8()), bytes: r.Rest()}}
	if f.of == 1 {
		f.lag, f.index = time.Duration(f.index)*lagUnit, 0
	}
	return f, r.OK() && f.kind < kinds && f.index < f.of && f.of <= maxParts && len(f.bytes) <= partSize
}

// IsPublic reports whether a frame may open a session, and so be overheard.
func IsPublic(message []byte) bool {
	f, ok := readFrame(message)
	return ok && f.typ == frameRequest && rules[f.kind].public
}

// IsForKeepers reports whether a frame is a request that only a member that may store can answer. No other is to see it:
// it may hold a key, and any member can name any other as a keeper.
func IsForKeepers(message []byte) bool {
	f, ok := readFrame(message)
	return ok && f.typ == frameRequest && !rules[f.kind].mayAnswer(peer.Identity{MayPublish: true})
}

// IsVital reports whether a frame belongs to a call on which a blob's third copy may hang.
func IsVital(message []byte) bool {
	f, ok := readFrame(message)
	return ok && rules[f.kind].vital
}

// send cuts a body into frames, and returns the IP bytes that they cost.
func (e *Endpoint) send(now peer.Time, to peer.Contact, typ frameType, kind Kind, number uint32, body []byte) (cost int) {
	return e.sendParts(now, to, typ, kind, number, body, nil)
}

// sendParts is send for only some of the frames, or with nil for all.
func (e *Endpoint) sendParts(now peer.Time, to peer.Contact, typ frameType, kind Kind, number uint32, body, only []byte) (cost int) {
	parts := partsOf(body)
	if parts > maxParts {
		return 0 // to the peer it is as if it were lost
	}
	if parts > 1 {
		body = binary.BigEndian.AppendUint32(slices.Clip(body), crc32.ChecksumIEEE(body))
	}
	for part := range parts {
		if only != nil && !slices.Contains(only, uint8(part)) {
			continue
		}
		piece := body[part*partSize : min(len(body), (part+1)*partSize)]
		w := make(wire.Writer, 0, headerSize+len(piece))
		w.U8(uint8(typ) | uint8(kind))
		w.U32(number)
		if parts == 1 {
			w.U8(uint8(e.Peers.told(now) / lagUnit))
		} else {
			w.U8(uint8(part))
		}
		w.U8(uint8(parts))
		w.Raw(piece)
		if to.ID == e.Self.ID {
			e.Alarms.Set(now, func(now peer.Time) { e.Receive(now, e.Self, w) })
		} else {
			cost += e.Sender.Send(now, to, w)
		}
	}
	return cost
}

func partsOf(body []byte) int {
	if len(body) <= partSize {
		return 1
	}
	return (len(body) + sumSize + partSize - 1) / partSize
}

func note(what uint8, number uint64) (w wire.Writer) {
	w.U8(what)
	w.Uvarint(number)
	return w
}

type part struct {
	index, of int
	bytes     []byte
}

// assembly collects the parts of a body, from as many tries as it takes.
type assembly struct {
	parts [][]byte
	have  int
}

// lacking is the note that asks for the rest, or nil if no part has come.
func (a *assembly) lacking() []byte {
	if a.have == 0 {
		return nil
	}
	note := []byte{noteLacking}
	for i, part := range a.parts {
		if part == nil {
			note = append(note, uint8(i))
		}
	}
	return note
}

func (a *assembly) add(p part) (body []byte, whole bool) {
	if p.of == 1 {
		return bytes.Clone(p.bytes), true
	}
	if len(a.parts) != p.of {
		*a = assembly{parts: make([][]byte, p.of)}
	}
	if a.parts[p.index] == nil {
		a.have++
	}
	a.parts[p.index] = append([]byte{}, p.bytes...)
	if a.have < p.of {
		return nil, false
	}
	body = bytes.Join(a.parts, nil)
	end := len(body) - sumSize
	if end < 0 || binary.BigEndian.Uint32(body[end:]) != crc32.ChecksumIEEE(body[:end]) {
		a.dropFrom((p.index + 1) % p.of) // parts come in order, so those behind this one are the older
		return nil, false
	}
	return body[:end], true
}

func (a *assembly) dropFrom(index int) {
	clear(a.parts[index:])
	a.have = index
}
