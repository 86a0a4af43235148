package course

import (
	"context"
	"errors"
	"io"
	"time"

	"driftwood/client"
	"driftwood/internal/course/manifest"
)

const (
	// The bytes begun ahead in a tree grow while files are used within aheadTime of being begun, and shrink otherwise.
	// So a slow link or a slow client has little ahead.
	aheadTime                     = time.Second
	leastTreeAhead, mostTreeAhead = 256 << 10, 2 * manifest.MaxPartSize
)

// ReadTree is WalkAround with the content of each file, whose first part is at hand by then. gone is told of files too.
// mayRest is given a function that lets go of all the parts which are held, for visit to call if it must wait long.
func (l *Library) ReadTree(ctx context.Context, root manifest.Entry, mayRest func(rest func()), gone func(path string), visit func(path string, entry manifest.Entry, content io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	t := &treeReader{library: l, ctx: ctx, gone: gone, visit: visit, window: leastTreeAhead}
	mayRest(t.rest)
	err := l.WalkAround(ctx, root, func(path string) { t.queue = append(t.queue, &treeEntry{path: path, isGone: true}) }, t.enqueue)
	for err == nil && len(t.queue) > 0 {
		err = t.visitFirst()
	}
	cancel()
	for len(t.queue) > 0 {
		t.dropFirst()
	}
	return err
}

// A treeReader begins files before their turn. All but the first in its queue need room in library.readAhead, and none waits for that.
type treeReader struct {
	library *Library
	ctx     context.Context
	gone    func(string)
	visit   func(string, manifest.Entry, io.Reader) error

	queue         []*treeEntry
	begun, window int64 // the bytes of first parts that are in the queue, and that may be
}

type treeEntry struct {
	manifest.Entry
	path        string
	isGone      bool
	bytes, room int64 // its shares of begun, and of library.readAhead
	began       time.Time
	opened      *future[*Reader] // of a file
}

func (t *treeReader) enqueue(path string, entry manifest.Entry) error {
	e := &treeEntry{Entry: entry, path: path}
	if !entry.IsFolder() {
		e.bytes = min(entry.Size, manifest.MaxPartSize)
	}
	for len(t.queue) > 0 && !t.admitAhead(e) {
		if err := t.visitFirst(); err != nil {
			return err
		}
	}
	if !entry.IsFolder() {
		t.open(e)
	}
	t.queue, t.begun = append(t.queue, e), t.begun+e.bytes
	return nil
}

func (t *treeReader) admitAhead(e *treeEntry) bool {
	room := max(e.bytes, windowBytes/windowCalls)
	if len(t.queue) >= windowCalls || t.begun+e.bytes > t.window || !t.library.readAhead.TryAcquire(room) {
		return false
	}
	e.room = room
	return true
}

func (t *treeReader) open(e *treeEntry) {
	e.began, e.opened = time.Now(), begin(func() (*Reader, error) {
		reader := t.library.NewReader(t.ctx, e.Entry)
		reader.Steady = true
		_, _ = reader.Read(nil) // which gets its first part
		return reader, reader.Err()
	})
}

func (t *treeReader) visitFirst() error {
	e := t.queue[0]
	defer t.dropFirst()
	var content io.Reader
	var err error
	if e.opened != nil {
		content, err = t.await(e)
	}
	if e.isGone || errors.Is(err, client.ErrGone) {
		t.gone(e.path)
		return nil
	}
	if err != nil {
		return err
	}
	return t.visit(e.path, e.Entry, content)
}

// await returns a file whose turn has come, and adapts the window to how long that took.
func (t *treeReader) await(e *treeEntry) (io.Reader, error) {
	<-e.opened.done
	if sharedLink := e.room > 0 || len(t.queue) > 1; sharedLink && errors.Is(e.opened.err, client.ErrRetryLater) {
		e.opened.value.Close()
		t.open(e) // it may have spent its tries behind the others
		<-e.opened.done
	}
	if time.Since(e.began) < aheadTime {
		t.window = min(t.window+e.bytes, mostTreeAhead)
	} else {
		t.window = max(t.window-e.bytes, leastTreeAhead)
	}
	return e.opened.value, e.opened.err
}

func (t *treeReader) rest() {
	for _, e := range t.queue {
		if e.opened != nil {
			<-e.opened.done
			e.opened.value.Rest()
		}
		t.library.readAhead.Release(e.room)
		e.room = 0
	}
}

func (t *treeReader) dropFirst() {
	e := t.queue[0]
	if e.opened != nil {
		<-e.opened.done
		e.opened.value.Close()
	}
	t.library.readAhead.Release(e.room)
	t.queue, t.begun = t.queue[1:], t.begun-e.bytes
}
