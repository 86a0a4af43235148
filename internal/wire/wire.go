// Package wire reads and writes the fields that Driftwood's messages are made of.
// Integers are big-endian. Each layer defines its own messages; docs/reference/protocol.md says where.
package wire

import (
	"encoding/binary"
	"net/netip"
)

// Writer appends fields to a message.
type Writer []byte

func (w *Writer) U8(v uint8)       { *w = append(*w, v) }
func (w *Writer) U16(v uint16)     { *w = binary.BigEndian.AppendUint16(*w, v) }
func (w *Writer) U32(v uint32)     { *w = binary.BigEndian.AppendUint32(*w, v) }
func (w *Writer) U64(v uint64)     { *w = binary.BigEndian.AppendUint64(*w, v) }
func (w *Writer) Uvarint(v uint64) { *w = binary.AppendUvarint(*w, v) }

// Raw appends bytes whose length the reader knows.
func (w *Writer) Raw(b []byte) { *w = append(*w, b...) }

// Bytes appends a length and then the bytes.
func (w *Writer) Bytes(b []byte) {
	w.Uvarint(uint64(len(b)))
	w.Raw(b)
}

// Flags packs up to eight booleans into a byte, the first in the lowest bit.
func (w *Writer) Flags(flags ...bool) {
	var bits uint8
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	w.U8(bits)
}

// Addr appends 7 bytes for IPv4, 19 for IPv6, and 3 for the zero address.
func (w *Writer) Addr(addr netip.AddrPort) {
	switch ip := addr.Addr().Unmap(); {
	case ip.Is4():
		b := ip.As4()
		w.Bytes(b[:])
	case ip.Is6():
		b := ip.As16()
		w.Bytes(b[:])
	default:
		w.Bytes(nil)
	}
	w.U16(addr.Port())
}

// Reader takes fields off a message from outside. After the first fault every field reads as zero,
// so a decoder asks OK once, at its end. Trailing bytes are no fault: a later version may add fields.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads message, and hands out parts of it without copying.
func NewReader(message []byte) *Reader { return &Reader{rest: message} }

// OK reports whether every field so far was there and made sense.
func (r *Reader) OK() bool { return !r.failed }

// More reports whether bytes are left. An optional last field is read only if so.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail marks the message as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Rest takes all that is left.
func (r *Reader) Rest() []byte { return r.Raw(len(r.rest)) }

// Raw takes n bytes, or returns nil.
func (r *Reader) Raw(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

// Fill takes exactly as many bytes as field holds.
func (r *Reader) Fill(field []byte) { copy(field, r.Raw(len(field))) }

// Bytes takes what Writer.Bytes wrote.
func (r *Reader) Bytes() []byte { return r.Raw(r.Count(len(r.rest))) }

func (r *Reader) U8() uint8   { return uint8(r.fixed(1)) }
func (r *Reader) U16() uint16 { return uint16(r.fixed(2)) }
func (r *Reader) U32() uint32 { return uint32(r.fixed(4)) }
func (r *Reader) U64() uint64 { return r.fixed(8) }

func (r *Reader) fixed(size int) (v uint64) {
	for _, b := range r.Raw(size) {
		v = v<<8 | uint64(b)
	}
	return v
}

func (r *Reader) Uvarint() uint64 {
	v, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[size:]
	return v
}

// Count takes the length of a list, as a Uvarint. It refuses more than limit entries, and more than
// the rest of the message could hold, so that a short message cannot cause a large allocation.
func (r *Reader) Count(limit int) int {
	n := r.Uvarint()
	if n > uint64(min(limit, len(r.rest))) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Flags takes what Writer.Flags wrote.
func (r *Reader) Flags(flags ...*bool) {
	bits := r.U8()
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}

// Addr takes what Writer.Addr wrote.
func (r *Reader) Addr() netip.AddrPort {
	raw, port := r.Bytes(), r.U16()
	ip, ok := netip.AddrFromSlice(raw)
	if !ok && len(raw) > 0 {
		r.Fail()
	}
	return netip.AddrPortFrom(ip.Unmap(), port)
}
