package snapshot

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"regexp"
	"syscall"
)

// A record begins with its priority, which is under 8 only for the kernel's own, and its number.
var signs = regexp.MustCompile(`(?m)^[0-7],(\d+),[^;]*;random: crng reseeded due to virtual machine fork$`)

// longestRecord must fit one read.
const longestRecord = 8 << 10

// A logWatch reads the kernel's log, where the vmgenid driver reports each resumption, and nothing else.
type logWatch struct {
	log    *os.File
	record [longestRecord]byte
}

// openLog also returns the latest sign that the log still has.
func openLog(path string) (*logWatch, Sign, error) {
	log, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, "", err
	}
	w := &logWatch{log: log}
	sign, err := w.read(false)
	if err != nil {
		return nil, "", errors.Join(err, w.Close())
	}
	return w, sign, nil
}

func (w *logWatch) Wait() (Sign, error) { return w.read(true) }

func (w *logWatch) Close() error { return w.log.Close() }

// read goes to the end of the log, and perhaps on until there is a sign.
func (w *logWatch) read(wait bool) (latest Sign, failure error) {
	raw, err := w.log.SyscallConn()
	if err != nil {
		return "", err
	}
	err = raw.Read(func(fd uintptr) (done bool) {
		for failure == nil {
			switch size, err := readNow(fd, w.record[:]); {
			case err == syscall.EAGAIN:
				return !wait || latest != ""
			case err == syscall.EPIPE || err == syscall.EINTR: // the former says that records have made way for newer ones
			case size <= 0:
				failure = cmp.Or(err, io.EOF)
			case bytes.Contains(w.record[:size], []byte("machine fork")): // which spares each start the matching of thousands of records
				for _, found := range signs.FindAllSubmatch(w.record[:size], -1) {
					latest = Sign(found[1])
				}
			}
		}
		return true
	})
	return latest, cmp.Or(err, failure)
}
