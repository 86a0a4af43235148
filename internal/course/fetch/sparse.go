package fetch

import (
	"bytes"
	"io"
)

// hole is the shortest run of zeros that is not written. Shorter ones would only scatter a file over the disk.
var hole [64 << 10]byte

// writeSparse writes body at offset, where the file has nothing yet, and skips its runs of zeros.
func writeSparse(file io.WriterAt, body []byte, offset int64) error {
	start := 0 // of what is still to be written
	for at := 0; at < len(body); at += len(hole) {
		if !bytes.HasPrefix(body[at:], hole[:]) {
			continue
		}
		if _, err := file.WriteAt(body[start:at], offset+int64(start)); err != nil {
			return err
		}
		start = at + len(hole)
	}
	start = min(start, max(0, len(body)-1)) // the last byte gives the file its length
	_, err := file.WriteAt(body[start:], offset+int64(start))
	return err
}
