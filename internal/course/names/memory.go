package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/due"
)

// Disk is a directory of small files, for one Registry alone. A call gives up with os.ErrDeadlineExceeded if the disk hangs.
type Disk interface {
	Read(name string) ([]byte, error)
	// Write replaces a file in one step, and durably. One that has given up may still take effect, but not after a later one.
	Write(name string, data []byte) error
	List(visit func(name string)) error
}

// usersAtOnce bounds the goroutines that a slow disk can hold.
const usersAtOnce = 256

var (
	// errForgotten is for a slot that cannot be read. Only a quorum's answer may take its place.
	errForgotten = errors.New("it cannot read which one it served last")
	// errUnread is errForgotten for one that may yet be read. Only a confirmed answer is sure to be no older.
	errUnread = fmt.Errorf("%w, since the disk hangs", errForgotten)
	errSlow   = fmt.Errorf("%w: this node's disk does not answer", client.ErrRetryLater)
)

// memory keeps signed records across restarts, each in a small file of its own. It grows by a few
// hundred bytes for each name that the node's own users open, and forgets none.
type memory struct {
	disk     Disk
	users    *semaphore.Weighted
	changing *semaphore.Weighted // is held from a slot's reading to its saving. Readers do not wait for it

	mu      sync.Mutex
	unsaved map[string]slotText // what the disk has yet to take. It holds until the node stops
}

// A slotText is what a slot holds.
type slotText struct {
	text []byte
	redo func(held []byte) []byte // if the text was made without the file's, which was errUnread
}

func newMemory(disk Disk) *memory {
	return &memory{disk: disk, users: semaphore.NewWeighted(usersAtOnce), changing: semaphore.NewWeighted(1), unsaved: map[string]slotText{}}
}

// get returns what a slot holds, which may be nothing.
func (m *memory) get(ctx context.Context, slot string) ([]byte, error) {
	return m.use(ctx, func() ([]byte, error) {
		held, err := m.read(slot)
		return held.text, err
	})
}

// update stores what next makes of a slot's text, and returns that. It is synced, unless the disk takes no writes.
func (m *memory) update(ctx context.Context, slot string, next func(held []byte) []byte) ([]byte, error) {
	held, err := m.get(ctx, slot)
	if _, isUnsaved := m.unsavedOf(slot); !errors.Is(err, errForgotten) && (err != nil || bytes.Equal(next(held), held) && !isUnsaved) {
		m.catchUp()
		return held, err
	}
	return m.use(ctx, func() ([]byte, error) {
		if m.changing.Acquire(ctx, 1) != nil {
			return nil, errSlow
		}
		defer m.changing.Release(1)
		c, err := m.read(slot) // the caller has seen to errForgotten
		if text := next(c.text); !bytes.Equal(text, c.text) {
			if c.text = text; err == errUnread || c.redo != nil {
				c.redo = next
			}
			m.note(slot, c)
		}
		if m.save(slot) {
			m.saveRest()
		}
		return c.text, nil
	})
}

// all returns the text of every slot that can be read, and perhaps older ones too.
func (m *memory) all(ctx context.Context) ([][]byte, error) {
	var texts [][]byte
	_, err := m.use(ctx, func() ([]byte, error) {
		m.mu.Lock()
		for _, c := range m.unsaved {
			texts = append(texts, c.text)
		}
		m.mu.Unlock()
		var files []string
		err := m.disk.List(func(name string) { files = append(files, name) })
		for i := 0; i < len(files) && !errors.Is(err, os.ErrDeadlineExceeded); i++ {
			if text, unread := m.disk.Read(files[i]); unread == nil {
				texts = append(texts, text)
			} else if errors.Is(unread, os.ErrDeadlineExceeded) {
				err = unread
			}
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, errSlow
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		return nil, err
	})
	if err != nil {
		return nil, err
	}
	return texts, nil
}

// use waits for the disk no longer than ctx allows, nor than a call may take.
func (m *memory) use(ctx context.Context, work func() ([]byte, error)) ([]byte, error) {
	if _, isLimited := ctx.Deadline(); !isLimited {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, due.Step(ctx))
		defer cancel()
	}
	if m.users.Acquire(ctx, 1) != nil {
		return nil, errSlow
	}
	var note []byte
	done := make(chan error, 1)
	go func() {
		defer m.users.Release(1)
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

// catchUp tries the disk again with what it has refused, and does not wait for that.
func (m *memory) catchUp() {
	if _, isBehind := m.anyUnsaved(); isBehind && m.changing.TryAcquire(1) {
		go func() {
			defer m.changing.Release(1)
			m.saveRest()
		}()
	}
}

// saveRest writes what is unsaved, until the disk refuses. It needs m.changing.
func (m *memory) saveRest() {
	for {
		if slot, isBehind := m.anyUnsaved(); !isBehind || !m.save(slot) {
			return
		}
	}
}

// save reports whether the disk has a slot's text. It needs m.changing.
func (m *memory) save(slot string) bool {
	c, isUnsaved := m.unsavedOf(slot)
	if c.redo != nil {
		held, err := m.readFile(slot)
		if err == errUnread {
			return false
		}
		c = slotText{text: c.redo(held)}
		m.note(slot, c)
	}
	if isUnsaved && m.disk.Write(fileOf(slot), c.text) != nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.unsaved, slot)
	return true
}

func (m *memory) anyUnsaved() (slot string, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for slot := range m.unsaved {
		return slot, true
	}
	return "", false
}

func (m *memory) note(slot string, c slotText) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsaved[slot] = c
}

func (m *memory) unsavedOf(slot string) (slotText, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c, ok := m.unsaved[slot]
	return c, ok
}

// fileOf hashes the slot, since not every title is a file's name on every system.
func fileOf(slot string) string { return blob.KeyOf([]byte(slot)).String() }

func (m *memory) read(slot string) (slotText, error) {
	if c, ok := m.unsavedOf(slot); ok {
		return c, nil
	}
	text, err := m.readFile(slot)
	return slotText{text: text}, err
}

func (m *memory) readFile(slot string) ([]byte, error) {
	text, err := m.disk.Read(fileOf(slot))
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, errUnread
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %w", errForgotten, err)
	}
	return text, nil
}
