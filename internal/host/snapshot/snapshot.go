// Package snapshot hears from Linux that its virtual machine has been resumed from a snapshot, or cloned.
// Memory and disks have then gone back together, and only a line in the kernel's log tells.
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

// KernelLog is where Linux has that log. Most systems let only root read it.
const KernelLog = "/dev/kmsg"

// A record begins with its priority, which is under 8 only for the kernel's own, and its number.
var signs = regexp.MustCompile(`(?m)^[0-7],(\d+),[^;]*;random: crng reseeded due to virtual machine fork$`)

// longestRecord must fit one read.
const longestRecord = 8 << 10

// A Sign names one resumption within a boot. It is empty for none.
type Sign string

// A Watch reads a kernel's log.
type Watch struct {
	log    *os.File
	record [longestRecord]byte
}

// Open also returns the latest sign that the log still has.
func Open(path string) (*Watch, Sign, error) {
	log, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, "", err
	}
	w := &Watch{log: log}
	sign, err := w.read(false)
	if err != nil {
		return nil, "", errors.Join(err, w.Close())
	}
	return w, sign, nil
}

// Wait returns the next sign, or else an error once the watch is closed.
func (w *Watch) Wait() (Sign, error) { return w.read(true) }

// Close ends a Wait.
func (w *Watch) Close() error { return w.log.Close() }

// read goes to the end of the log, and perhaps on until there is a sign.
func (w *Watch) read(wait bool) (latest Sign, failure error) {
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
