// Package snapshot hears from Linux that its virtual machine has been resumed from a snapshot, or cloned.
// Memory and disks have then gone back together, and only the hypervisor's notice to the kernel tells.
package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"time"
)

// A Sign names one resumption within a boot. It is empty for none.
type Sign string

// A Watch listens for resumptions.
type Watch interface {
	// Wait returns the next sign, or else an error once the watch is closed.
	Wait() (Sign, error)
	// Close ends a Wait.
	Close() error
}

// Open watches the kernel whose dev, proc and sys are in root, and also returns the latest sign so far.
// It heeds both signs where it can. The log tells at once, but takes the driver and a right that most accounts lack,
// and is silent if the machine keeps its generation id. The count of notices does not suit every machine.
func Open(root string) (Watch, Sign, error) {
	log, logged, logErr := openLog(filepath.Join(root, "dev/kmsg"))
	notices, counted, countErr := openNotices(root)
	switch {
	case logErr != nil && countErr != nil:
		return nil, "", errors.Join(logErr, countErr)
	case logErr != nil:
		return notices, counted, nil
	case countErr != nil:
		return log, logged, nil
	}
	return bothWatch{log, notices}, logged + counted, nil
}

// revertPeriod is how long a revert that keeps the generation id can go unseen beside the log.
// At noticePeriod every lab on a virtual machine would spend 1% of a core on waking up.
const revertPeriod = 500 * time.Millisecond

// A bothWatch waits for the log between its looks at the count.
type bothWatch struct {
	*logWatch
	notices *noticeWatch
}

func (w bothWatch) Wait() (Sign, error) {
	for {
		if err := w.log.SetReadDeadline(time.Now().Add(revertPeriod)); err != nil {
			return "", err
		}
		if sign, err := w.logWatch.Wait(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return sign, err
		}
		if w.notices.hasChanged() {
			return w.notices.seen, nil
		}
	}
}

func glob(root, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(root, pattern)) // which fails only for a malformed pattern
	return paths
}
