package journal

import (
	"bufio"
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

// scan visits the sound records among size bytes. It returns where the next frame belongs, which is
// before a last one that was cut short, and how many bytes before there made no sense.
func scan(file io.Reader, size int64, visit func(record []byte)) (end, damaged int64) {
	r := bufio.NewReaderSize(file, int(min(size, headerSize+MaxRecord)))
	for end+headerSize <= size {
		header, err := r.Peek(headerSize)
		if err != nil {
			return size, damaged + size - end
		}
		length := binary.BigEndian.Uint32(header)
		if length > MaxRecord || binary.BigEndian.Uint32(header[4:]) != headerSum(end, length) {
			r.Discard(1)
			end, damaged = end+1, damaged+1
			continue
		}
		frameSize := headerSize + int64(length)
		if end+frameSize > size {
			break
		}
		frame, err := r.Peek(int(frameSize))
		if err != nil {
			return size, damaged + size - end
		}
		if record := frame[headerSize:]; crc32.Checksum(record, castagnoli) == binary.BigEndian.Uint32(frame[8:]) {
			visit(record)
		} else {
			damaged += frameSize
		}
		r.Discard(len(frame))
		end += frameSize
	}
	return end, damaged
}
