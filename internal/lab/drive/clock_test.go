//go:build unix

package drive_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// A step is a thirtieth of the least time that the script leaves for starting nodes, which takes some six
// syncs and starts of a process in a row.
const step = 100 * time.Millisecond

// pacedClock runs as the real one does, but takes each step only once the machine has synced a file and
// run a process. On a swamped machine the script then takes longer, and all that it asks still happens.
type pacedClock struct {
	mu      sync.Mutex
	steps   time.Duration
	stepped time.Time
}

func startPacedClock(t *testing.T) *pacedClock {
	c, dir := &pacedClock{stepped: time.Now()}, t.TempDir()
	var pacing sync.WaitGroup
	t.Cleanup(pacing.Wait)
	pacing.Go(func() {
		for t.Context().Err() == nil {
			if err := issueCredential(filepath.Join(dir, "credential")); err != nil {
				t.Error(err)
			}
			time.Sleep(step - time.Since(c.stepped))
			c.mu.Lock()
			c.steps, c.stepped = c.steps+step, time.Now()
			c.mu.Unlock()
		}
	})
	return c
}

// issueCredential is the slowest thing that the lab does.
func issueCredential(path string) error {
	issue := exec.Command(os.Args[0], "issue", "--out", path)
	issue.Env = append(os.Environ(), quickExit)
	if err := issue.Run(); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), os.Remove(path))
}

func (c *pacedClock) now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.steps + min(time.Since(c.stepped), step)
}

func (c *pacedClock) sleepUntil(t time.Duration) {
	for c.now() < t {
		time.Sleep(t - c.now())
	}
}
