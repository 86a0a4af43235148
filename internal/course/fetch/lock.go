package fetch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"driftwood/client"
	"driftwood/internal/host/filelock"
)

// lockFolder is a variable so that a test can play a disk without locks.
var lockFolder = filelock.Lock

// lockCopy makes fetches of trees into one folder take turns, so that each leaves one edition. They go on unlocked where the disk has no locks.
func lockCopy(ctx context.Context, root *os.Root, patience time.Duration) (unlock func() error, waited bool, _ error) {
	lock, err := openLock(root)
	if err != nil {
		return nil, false, err
	}
	unlock, err = client.Retry(ctx, patience, func() (func() error, error) {
		if errors.Is(lockFolder(lock), filelock.ErrLocked) {
			waited = true
			return nil, fmt.Errorf("%w: another fetch is writing into %q: let it finish, or end it", client.ErrRetryLater, root.Name())
		}
		return lock.Close, nil
	})
	if err != nil {
		lock.Close()
	}
	return unlock, waited, err
}
