package files

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"driftwood/internal/course/manifest"
)

// A zipWriter writes the format of PKWARE's APPNOTE, whose sections the comments cite. A zip ends with a list of all its paths.
// archive/zip keeps each whole until then, which can take gigabytes, and nobody knows how many before the last folder is read.
// This keeps only what each path adds to the one before. In a walk that is one name, so the count of entries bounds the memory.
type zipWriter struct {
	out     *bufio.Writer
	date    time.Time
	entries []zipEntry
	last    string // the path of the last of them
	offset  uint64
	err     error // after which nothing is written
}

type zipEntry struct {
	tail                 string // its path is this, after the first bytes of the one before
	shared               int    // how many of those
	offset, size, packed uint64
	crc                  uint32
	kind                 manifest.Kind
	isLeftOut            bool
}

const (
	zipVersion, zip64Version, madeOnUnix uint16 = 20, 45, 3 << 8
	// A number that reaches these is given again in 64 bits.
	max16, max32 = math.MaxUint16, math.MaxUint32
	// stampSize and zip64Size are those of the two extra fields.
	stampSize, zip64Size uint16 = 9, 28
)

// zipAttributes are a Unix mode above those of MS-DOS.
var zipAttributes = map[manifest.Kind]uint32{manifest.KindFolder: 0o40755<<16 | 0x10, manifest.KindFile: 0o100644 << 16, manifest.KindProgram: 0o100755 << 16}

func (e *zipEntry) isHuge() bool { return e.packed >= max32 }

func (z *zipWriter) write(p []byte) {
	_, z.err = z.out.Write(p)
	z.offset += uint64(len(p))
}

// put writes strings as they are, and numbers at their types' widths.
func (z *zipWriter) put(fields ...any) {
	for _, field := range fields {
		if text, ok := field.(string); ok {
			z.write([]byte(text))
		} else {
			z.err = binary.Write(z.out, binary.LittleEndian, field)
			z.offset += uint64(binary.Size(field))
		}
	}
}

func (z *zipWriter) note(path string, e zipEntry) {
	for e.shared < min(len(path), len(z.last)) && path[e.shared] == z.last[e.shared] {
		e.shared++
	}
	e.tail = strings.Clone(path[e.shared:])
	z.entries, z.last = append(z.entries, e), path
}

// leaveOut only keeps a path for paths to yield.
func (z *zipWriter) leaveOut(path string) { z.note(path, zipEntry{isLeftOut: true}) }

// paths yields either the entries that were left out, or the others.
func (z *zipWriter) paths(leftOut bool) iter.Seq2[string, zipEntry] {
	return func(yield func(string, zipEntry) bool) {
		path := ""
		for _, e := range z.entries {
			if path = path[:e.shared] + e.tail; z.err != nil || e.isLeftOut == leftOut && !yield(path, e) {
				return
			}
		}
	}
}

// add writes a folder, or a file with what fill writes (4.3.7 to 4.3.9).
func (z *zipWriter) add(path string, kind manifest.Kind, fill func(io.Writer) error) error {
	e := zipEntry{kind: kind, offset: z.offset}
	if kind == manifest.KindFolder {
		path += "/"
	}
	z.put("PK\x03\x04")
	z.putHeader(&e, 0, 0, path, stampSize)
	z.putName(path)
	if kind != manifest.KindFolder {
		blocks := plainBlocks{z, &e}
		if err := fill(blocks); err != nil {
			return err
		}
		if blocks.put(true, nil); e.isHuge() {
			z.put("PK\x07\x08", e.crc, e.packed, e.size)
		} else {
			z.put("PK\x07\x08", e.crc, uint32(e.packed), uint32(e.size))
		}
	}
	z.note(path, e)
	return z.err
}

// putHeader writes the fields that an entry has both before its content and in the list.
func (z *zipWriter) putHeader(e *zipEntry, packed, size uint32, path string, extra uint16) {
	const inUTF8, sizeFollows, deflate uint16 = 0x800, 8, 8
	version, flags, method := zipVersion, inUTF8|sizeFollows, deflate
	if e.kind == manifest.KindFolder {
		flags, method = inUTF8, 0
	}
	if e.isHuge() {
		version = zip64Version
	}
	t := z.date
	clock, day := t.Hour()<<11|t.Minute()<<5|t.Second()/2, (t.Year()-1980)<<9|int(t.Month())<<5|t.Day()
	z.put(version, flags, method, uint16(clock), uint16(day), e.crc, packed, size, uint16(len(path)), extra)
}

// putName adds the extra field that has the date with no time zone.
func (z *zipWriter) putName(path string) {
	z.put(path, "UT", stampSize-4, uint8(1), uint32(z.date.Unix()))
}

// close writes the list (4.3.12 to 4.3.16).
func (z *zipWriter) close() error {
	const none uint16 = 0 // it has no comments, and one disk
	start, count := z.offset, uint64(0)
	for path, e := range z.paths(false) {
		count++
		z.put("PK\x01\x02", madeOnUnix|zipVersion)
		isWide := e.isHuge() || e.offset >= max32
		if isWide {
			z.putHeader(&e, max32, max32, path, stampSize+zip64Size)
		} else {
			z.putHeader(&e, uint32(e.packed), uint32(e.size), path, stampSize)
		}
		z.put(none, none, none, zipAttributes[e.kind], uint32(min(e.offset, max32)))
		if z.putName(path); isWide {
			z.put(uint16(1), zip64Size-4, e.size, e.packed, e.offset)
		}
	}
	end, size := z.offset, z.offset-start
	if count >= max16 || size >= max32 || start >= max32 {
		z.put("PK\x06\x06", uint64(44), zip64Version, zip64Version, uint32(none), uint32(none), count, count, size, start)
		z.put("PK\x06\x07", uint32(none), end, uint32(1))
		count, size, start = max16, max32, max32
	}
	z.put("PK\x05\x06", none, none, uint16(count), uint16(count), uint32(size), uint32(start), none)
	return z.out.Flush()
}

// plainBlocks writes a file as Deflate's uncompressed blocks (RFC 1951, 3.2.4). Unlike a stored entry they show where they end, which
// readers of a stream need, such as Java's. compress/flate would write the same, but takes most of a megabyte for each zip.
type plainBlocks struct {
	zip   *zipWriter
	entry *zipEntry
}

func (b plainBlocks) Write(p []byte) (written int, _ error) {
	for block := range slices.Chunk(p, max16) {
		if b.put(false, block); b.zip.err != nil {
			break
		}
		written += len(block)
	}
	return written, b.zip.err
}

func (b plainBlocks) put(isLast bool, block []byte) {
	start, size := b.zip.offset, uint16(len(block))
	b.zip.put(isLast, size, ^size)
	b.zip.write(block)
	b.entry.crc = crc32.Update(b.entry.crc, crc32.IEEETable, block)
	b.entry.size += uint64(size)
	b.entry.packed += b.zip.offset - start
}
