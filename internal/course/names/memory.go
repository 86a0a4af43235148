package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
)

// readersAtOnce bounds the goroutines that a disk which hangs can hold.
const readersAtOnce = 16

// memory keeps signed records across restarts, each in a small file of its own. It grows by a few
// hundred bytes for each name that the node's own users open, and forgets none.
type memory struct {
	dir   string
	turns *semaphore.Weighted // a reader takes one, and a writer all
	// unsaved is what the disk has refused. It holds until the node stops.
	unsaved  map[string][]byte
	isBehind *atomic.Bool // whether there is any, so that each use tries the disk again
}

func newMemory(dir string) memory {
	return memory{dir, semaphore.NewWeighted(readersAtOnce), map[string][]byte{}, new(atomic.Bool)}
}

// get returns what a slot holds, which may be nothing.
func (m memory) get(ctx context.Context, slot string) ([]byte, error) {
	return m.use(ctx, 1, func() ([]byte, error) { return m.read(slot) })
}

// update stores what next makes of a slot's text, and returns that. It is synced, unless the disk takes no writes.
func (m memory) update(ctx context.Context, slot string, next func(held []byte) []byte) ([]byte, error) {
	held, err := m.get(ctx, slot)
	if err != nil || bytes.Equal(next(held), held) && !m.isBehind.Load() {
		return held, err
	}
	return m.use(ctx, readersAtOnce, func() ([]byte, error) {
		held, err := m.read(slot)
		if err != nil {
			return nil, err
		}
		text := next(held)
		if !bytes.Equal(text, held) {
			m.unsaved[slot] = text
		}
		m.save()
		return text, nil
	})
}

// all returns the text of every slot, and perhaps older ones too.
func (m memory) all(ctx context.Context) ([][]byte, error) {
	var texts [][]byte
	_, err := m.use(ctx, 1, func() ([]byte, error) {
		texts = slices.Collect(maps.Values(m.unsaved))
		files, err := os.ReadDir(m.dir)
		for _, file := range files {
			text, err := os.ReadFile(filepath.Join(m.dir, file.Name()))
			if err != nil {
				return nil, err
			}
			texts = append(texts, text)
		}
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
		if m.write(slot, note) != nil {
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

// path hashes the slot, since not every title is a file's name on every system.
func (m memory) path(slot string) string {
	return filepath.Join(m.dir, blob.KeyOf([]byte(slot)).String())
}

func (m memory) read(slot string) ([]byte, error) {
	if note, ok := m.unsaved[slot]; ok {
		return note, nil
	}
	note, err := os.ReadFile(m.path(slot))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return note, err
}

func (m memory) write(slot string, note []byte) error {
	if err := os.Mkdir(m.dir, 0o700); err == nil {
		if err := syncFolder(filepath.Dir(m.dir)); err != nil {
			return err
		}
	}
	f, err := os.Create(filepath.Join(m.dir, "next"))
	if err != nil {
		return err
	}
	_, err = f.Write(note)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), m.path(slot)); err != nil {
		return err
	}
	return syncFolder(m.dir)
}

func syncFolder(path string) error {
	if runtime.GOOS == "windows" { // it cannot, and NTFS journals a rename
		return nil
	}
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
