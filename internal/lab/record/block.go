package record

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"

	"driftwood/internal/lab/scenario"
)

// A file is frames: length and CRC-32 (four bytes each, big-endian), then the
// payload. The first payload is the header, in JSON. Each other is a deflated
// block: a count, then the entries column by column as varints, then their
// texts. Columns put like beside like, and most are all zeros.
const (
	frameHead = 8
	// maxBlockEntries and maxText keep an honest block under maxPayload, which
	// bounds what a damaged file can make a reader allocate.
	maxBlockEntries = 1 << 16
	maxText         = 300
	maxPayload      = 32 << 20
	// tick is the unit of stored times: finer would only store noise.
	tick = 100 * time.Microsecond
)

var errDamaged = errors.New("damaged record")

const columns = 12

// isDelta says which columns hold differences: At and Blob mostly creep upwards.
func isDelta(column int) bool { return column == 1 || column == 5 }

func (e *Entry) row() [columns]int64 {
	return [columns]int64{
		int64(e.Kind), int64(e.At / tick), int64(e.Lag / tick), int64(e.Wait / tick), int64(e.Node), int64(e.Blob),
		int64(e.Outcome), int64(e.Flags), e.N, int64(e.IDs[0]), int64(e.IDs[1]), int64(e.IDs[2]),
	}
}

func fromRow(r [columns]int64) Entry {
	return Entry{
		Kind: Kind(r[0]), At: time.Duration(r[1]) * tick, Lag: time.Duration(r[2]) * tick, Wait: time.Duration(r[3]) * tick,
		Node: int(r[4]), Blob: scenario.Blob(r[5]), Outcome: Outcome(r[6]), Flags: Flags(r[7]), N: r[8],
		IDs: [3]ID{ID(r[9]), ID(r[10]), ID(r[11])},
	}
}

func encodeBlock(entries []Entry) []byte {
	b := binary.AppendVarint(nil, int64(len(entries)))
	for c := range columns {
		var base int64
		for i := range entries {
			v := entries[i].row()[c]
			b = binary.AppendVarint(b, v-base)
			if isDelta(c) {
				base = v
			}
		}
	}
	for _, e := range entries {
		text := e.Text[:min(len(e.Text), maxText)]
		b = append(binary.AppendVarint(b, int64(len(text))), text...)
	}
	return b
}

func decodeBlock(b []byte) ([]Entry, error) {
	r := bytes.NewBuffer(b)
	n, err := binary.ReadVarint(r)
	if err != nil || n < 0 || n > maxBlockEntries {
		return nil, errDamaged
	}
	rows := make([][columns]int64, n)
	for c := range columns {
		for i := range rows {
			if rows[i][c], err = binary.ReadVarint(r); err != nil {
				return nil, errDamaged
			}
			if isDelta(c) && i > 0 {
				rows[i][c] += rows[i-1][c]
			}
		}
	}
	entries := make([]Entry, n)
	for i := range entries {
		size, err := binary.ReadVarint(r)
		if err != nil || size < 0 || size > int64(r.Len()) {
			return nil, errDamaged
		}
		entries[i] = fromRow(rows[i])
		entries[i].Text = string(r.Next(int(size)))
	}
	return entries, nil
}

func frame(payload []byte) []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	return append(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(payload)), payload...)
}

// readFrame returns false at the end of the file or at a torn frame, which is
// how a power cut ends one.
func readFrame(r io.Reader) ([]byte, bool) {
	var head [frameHead]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, false
	}
	size := binary.BigEndian.Uint32(head[:])
	if size == 0 || size > maxPayload {
		return nil, false
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(r, payload)
	return payload, err == nil && crc32.ChecksumIEEE(payload) == binary.BigEndian.Uint32(head[4:])
}

func deflate(z *flate.Writer, b []byte) []byte {
	var out bytes.Buffer
	z.Reset(&out)
	z.Write(b) // writing to memory cannot fail
	z.Close()
	return out.Bytes()
}

func inflate(b []byte) ([]byte, error) {
	return io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(b)), maxPayload))
}
