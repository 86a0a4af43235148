package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
)

// Disk is a directory of small files, for one Registry alone.
type Disk interface {
	Read(name string) ([]byte, error)
	// Write replaces a file in one step, and durably.
	Write(name string, data []byte) error
	List(visit func(name string)) error
}

// readersAtOnce bounds the goroutines that a disk which hangs can hold.
const readersAtOnce = 16

// errForgotten is for a slot that cannot be read. Only a quorum's answer may take its place.
var errForgotten = errors.New("it cannot read which one it served last")

// memory keeps signed records across restarts, each in a small file of its own. It grows by a few
// hundred bytes for each name that the node's own users open, and forgets none.
type memory struct {
	disk  Disk
	turns *semaphore.Weighted // a reader takes one, and a writer all
	// unsaved is what the disk has refused. It holds until the node stops.
	unsaved  map[string][]byte
	isBehind *atomic.Bool // whether there is any, so that each use tries the disk again
}

func newMemory(disk Disk) memory {
	return memory{disk, semaphore.NewWeighted(readersAtOnce), map[string][]byte{}, new(atomic.Bool)}
}

// get returns what a slot holds, which may be nothing.
func (m memory) get(ctx context.Context, slot string) ([]byte, error) {
	return m.use(ctx, 1, func() ([]byte, error) { return m.read(slot) })
}

// update stores what next makes of a slot's text, and returns that. It is synced, unless the disk takes no writes.
func (m memory) update(ctx context.Context, slot string, next func(held []byte) []byte) ([]byte, error) {
	held, err := m.get(ctx, slot)
	if !errors.Is(err, errForgotten) && (err != nil || bytes.Equal(next(held), held) && !m.isBehind.Load()) {
		return held, err
	}
	return m.use(ctx, readersAtOnce, func() ([]byte, error) {
		held, _ := m.read(slot) // the caller has seen to errForgotten
		text := next(held)
		if !bytes.Equal(text, held) {
			m.unsaved[slot] = text
		}
		m.save()
		return text, nil
	})
}

// all returns the text of every slot that can be read, and perhaps older ones too.
func (m memory) all(ctx context.Context) ([][]byte, error) {
	var texts [][]byte
	_, err := m.use(ctx, 1, func() ([]byte, error) {
		texts = slices.Collect(maps.Values(m.unsaved))
		err := m.disk.List(func(name string) {
			if text, err := m.disk.Read(name); err == nil {
				texts = append(texts, text)
			}
		})
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		return nil, err
	})
	if err != nil {
		return nil, err
	}
	return texts, nil
}

// save writes what is unsaved, until the disk refuses.
func (m memory) save() {
	for slot, note := range m.unsaved {
		if m.disk.Write(fileOf(slot), note) != nil {
			break
		}
		delete(m.unsaved, slot)
	}
	m.isBehind.Store(len(m.unsaved) > 0)
}

// use waits for the disk no longer than ctx allows.
func (m memory) use(ctx context.Context, turns int64, work func() ([]byte, error)) ([]byte, error) {
	errSlow := fmt.Errorf("%w: this node's disk does not answer", client.ErrRetryLater)
	if m.turns.Acquire(ctx, turns) != nil {
		return nil, errSlow
	}
	var note []byte
	done := make(chan error, 1)
	go func() {
		defer m.turns.Release(turns)
		var err error
		note, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return nil, fmt.Errorf("this node cannot keep track of editions: check its disk: %w", err)
		}
		return note, nil
	case <-ctx.Done():
		return nil, errSlow
	}
}

// fileOf hashes the slot, since not every title is a file's name on every system.
func fileOf(slot string) string { return blob.KeyOf([]byte(slot)).String() }

func (m memory) read(slot string) ([]byte, error) {
	if note, ok := m.unsaved[slot]; ok {
		return note, nil
	}
	note, err := m.disk.Read(fileOf(slot))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", errForgotten, err)
	}
	return note, nil
}
