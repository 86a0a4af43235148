package follow

import (
	"context"
	"errors"
	"fmt"
	"io"

	"driftwood/client"
	"driftwood/internal/blob"
)

// A Shelf is one course's place on the disk. Any number may read it, while one changes it.
// An error is client.ErrRetryLater if the disk hangs or is busy. Only those who change it wait for one that hangs.
type Shelf interface {
	// Name is the course's full name, or its key.
	Name() string
	// State returns what was last saved.
	State() ([]byte, error)
	// Save makes every blob so far durable, and then replaces the state.
	Save(state []byte) error

	// Has, Keys and Used do not touch the disk. Recount brings them into line with it.
	Has(blob.Key) bool
	Keys() []blob.Key
	Used() int64
	Recount() error
	// Room is how many more bytes the disk can spare.
	Room() (int64, error)

	// Open returns a blob that has been checked against its key, and drops one that has rotted.
	Open(context.Context, blob.Key) (io.ReadSeekCloser, error)
	// Put may run beside the puts of other keys.
	Put(blob.Key, []byte) error
	// Delete may run beside anything.
	Delete(blob.Key) error

	// Abandon ends the shelf for good, and Erase then frees its room.
	Abandon() error
	Erase()
}

// diskError explains a failed write, if there was one.
func diskError(err error) error {
	if err == nil || errors.Is(err, client.ErrRetryLater) {
		return err
	}
	return fmt.Errorf("%w (%v): free some of it, or stop following a course", client.ErrNoRoom, err)
}
