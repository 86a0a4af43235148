package journal

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
)

// A frame is a record behind a header of three big-endian words:
//
//	length | CRC-32C of (the frame's offset in the file, length) | CRC-32C of the record
//
// The header checks itself, so after damage the reader can try each later byte cheaply. The offset is
// in the sum, so a frame that somebody smuggled inside a record is not taken for one.
const headerSize = 12

// MaxRecord is the longest record.
const MaxRecord = 1 << 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(frames []byte, offset int64, record []byte) []byte {
	if len(record) > MaxRecord {
		panic("journal: record too long")
	}
	length := uint32(len(record))
	frames = binary.BigEndian.AppendUint32(frames, length)
	frames = binary.BigEndian.AppendUint32(frames, headerSum(offset, length))
	frames = binary.BigEndian.AppendUint32(frames, crc32.Checksum(record, castagnoli))
	return append(frames, record...)
}

func headerSum(offset int64, length uint32) uint32 {
	var fields [12]byte
	binary.BigEndian.PutUint64(fields[:], uint64(offset))
	binary.BigEndian.PutUint32(fields[8:], length)
	return crc32.Checksum(fields[:], castagnoli)
}

// scan visits the sound records among size bytes, of which the first synced are known to have been durable.
// It returns where the next frame belongs, and how many bytes before there made no sense. Beyond the
// synced part, a torn write ends the log.
func scan(file io.Reader, size, synced int64, visit func(record []byte)) (end, damaged int64) {
	r := bufio.NewReaderSize(file, int(min(size, headerSize+MaxRecord)))
	for end+headerSize <= size {
		frame, err := r.Peek(headerSize)
		if err != nil {
			return size, damaged + size - end
		}
		step, sound := 1, false
		if length, ok := lengthIn(frame, end); ok {
			if step = headerSize + length; end+int64(step) > size {
				break
			}
			if frame, err = r.Peek(step); err != nil {
				return size, damaged + size - end
			}
			sound = crc32.Checksum(frame[headerSize:], castagnoli) == binary.BigEndian.Uint32(frame[8:])
		}
		switch {
		case sound:
			visit(frame[headerSize:])
		case end >= synced && mayBeTorn(frame, end):
			return end, damaged
		default:
			damaged, synced = damaged+int64(step), size
		}
		r.Discard(step)
		end += int64(step)
	}
	return end, damaged
}

// lengthIn reads a header, if it is a sound one for that offset.
func lengthIn(header []byte, offset int64) (int, bool) {
	length := binary.BigEndian.Uint32(header)
	return int(length), length <= MaxRecord && binary.BigEndian.Uint32(header[4:]) == headerSum(offset, length)
}

// mayBeTorn judges a bad frame beyond the mark, which lags. A torn write leaves zeros in a record, or no header
// at all. A header that is one byte from sound, or a record without zeros, has been written and has rotted since.
func mayBeTorn(frame []byte, offset int64) bool {
	if _, ok := lengthIn(frame, offset); ok {
		record := frame[headerSize:]
		return bytes.HasSuffix(record, []byte{0}) || bytes.Contains(record, make([]byte, headerSize))
	}
	for change := range 8 * 256 {
		header := [headerSize]byte(frame)
		header[change/256] = byte(change)
		if _, ok := lengthIn(header[:], offset); ok {
			return false
		}
	}
	return true
}
