package files

import (
	"archive/zip"
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/api"
	"driftwood/internal/room"
)

const (
	// A zip ends with a list of its entries, which is held until then. maxZipped of them take about 100 MB.
	maxZipped, roomPerZipped = 250_000, 400
	// The files that come next are got meanwhile: many small ones, or the first parts of a few large.
	zipAhead, zipAheadBytes = 64, 2 * manifest.MaxPartSize
	// leftOutList is the entry that names the others which were taken down. No course has a file of that name.
	leftOutList = manifest.ReservedPrefix + "taken-down.txt"
)

// serveZip answers with a folder and all beneath it. It compresses nothing, for lectures and slides are compressed already.
func (c *Courses) serveZip(w http.ResponseWriter, r *http.Request, folder Found) {
	held := &heldStatus{ResponseWriter: w, call: r.Context()}
	if folder.Count > maxZipped {
		held.finish(api.Errorf(client.ErrTooLarge, "a zip has %d files at most: download the folders inside one by one, or use `driftwood fetch`", maxZipped))
		return
	}
	title, _, _ := strings.Cut(r.PathValue("ref"), "@")
	z := &zipper{library: c.Library, folder: folder, name: cmp.Or(folder.Name, title), room: semaphore.NewWeighted(zipAheadBytes)}
	folder.MarkConfirmed(w)
	w.Header().Set("Content-Type", "application/zip")
	w.Header().Set("Content-Disposition", attachment(z.name+".zip"))
	w.Header().Set("Cache-Control", "no-store")
	err := room.Take(r.Context(), folder.Count*roomPerZipped)
	if err == nil && r.Method != http.MethodHead {
		err = z.write(api.WithStreaming(r.Context(), held.sent.Load), held)
	}
	if err != nil && held.sent.Load() {
		api.BreakOff(r) // it has no Content-Length, so only a broken connection shows that it is not whole
	}
	held.finish(err)
}

// A zipper has one goroutine walk the folder and begin its files, and another write them in that order.
type zipper struct {
	library *course.Library
	folder  Found
	name    string
	room    *semaphore.Weighted
	leftOut []string
}

// A zipEntry may be written once ready is closed.
type zipEntry struct {
	manifest.Entry
	path   string
	reader *course.Reader // of a file
	err    error
	ready  chan struct{}
}

func (e *zipEntry) room() int64 { return min(e.Size, manifest.MaxPartSize) }

func (z *zipper) write(ctx context.Context, w io.Writer) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	entries := make(chan *zipEntry, zipAhead)
	var walker errgroup.Group
	walker.Go(func() error { return z.walk(ctx, entries) })
	archive := zip.NewWriter(bufio.NewWriterSize(w, 64<<10)) // which it takes for its own, and flushes
	for entry := range entries {
		<-entry.ready
		if err == nil {
			err = z.add(archive, entry)
		}
		if err != nil {
			cancel()
		}
		if entry.reader != nil {
			entry.reader.Close()
			z.room.Release(entry.room())
		}
	}
	if err := cmp.Or(err, walker.Wait()); err != nil {
		return err
	}
	return z.finish(archive)
}

func (z *zipper) walk(ctx context.Context, entries chan<- *zipEntry) error {
	defer close(entries)
	atOnce := make(chan struct{})
	close(atOnce)
	gone := func(path string) { entries <- &zipEntry{path: path, err: client.ErrGone, ready: atOnce} }
	return z.library.WalkAround(ctx, z.folder.Entry, gone, func(path string, entry manifest.Entry) error {
		e := &zipEntry{Entry: entry, path: path, ready: atOnce}
		if !entry.IsFolder() {
			if err := z.room.Acquire(ctx, e.room()); err != nil {
				return err
			}
			e.reader, e.ready = z.library.NewReader(ctx, entry), make(chan struct{})
			e.reader.Steady = true
			go func() {
				defer close(e.ready)
				_, _ = e.reader.Read(nil) // which gets its first part
				e.err = e.reader.Err()
			}()
		}
		entries <- e
		return nil
	})
}

var zipModes = map[manifest.Kind]fs.FileMode{manifest.KindFolder: fs.ModeDir | 0o755, manifest.KindFile: 0o644, manifest.KindProgram: 0o755}

func (z *zipper) add(archive *zip.Writer, e *zipEntry) error {
	if errors.Is(e.err, client.ErrGone) {
		z.leftOut = append(z.leftOut, e.path+"\n")
		return nil
	}
	if e.err != nil {
		return e.err
	}
	content, err := z.create(archive, e.path, zipModes[e.Kind])
	if err == nil && e.reader != nil {
		_, err = io.Copy(content, io.LimitReader(e.reader, e.Size)) // the limit spares a small file a large buffer
	}
	return err
}

func (z *zipper) create(archive *zip.Writer, name string, mode fs.FileMode) (io.Writer, error) {
	header := &zip.FileHeader{Name: path.Join(z.name, name), Method: zip.Store, Modified: z.folder.Date()}
	header.SetMode(mode)
	if mode.IsDir() {
		header.Name += "/"
	}
	return archive.CreateHeader(header)
}

func (z *zipper) finish(archive *zip.Writer) error {
	if len(z.leftOut) > 0 {
		list, err := z.create(archive, leftOutList, 0o644)
		if err == nil {
			_, err = io.WriteString(list, strings.Join(z.leftOut, ""))
		}
		if err != nil {
			return err
		}
	}
	return archive.Close()
}
