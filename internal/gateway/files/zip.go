package files

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net/http"
	"path"
	"strings"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/room"
)

const (
	// A zip ends with a list of its entries, which is held until then. maxZipped of them take up to 100 MB.
	maxZipped, roomPerZipped = 250_000, 400
	// A zip of up to maxPaused entries may be paused. A larger one would keep too much of that room from others meanwhile.
	maxPaused = 10_000
	// leftOutList is the entry that names the others which were taken down. No course has a file of that name.
	leftOutList = manifest.ReservedPrefix + "taken-down.txt"
)

var errHugeZip = api.Errorf(client.ErrTooLarge, "a zip has %d files at most: download the folders inside one by one, or use `driftwood fetch`", maxZipped)

// serveZip answers with a folder and all beneath it. It compresses nothing, for lectures and slides are compressed already.
func (c *Courses) serveZip(w http.ResponseWriter, r *http.Request, folder Found) {
	held := &heldStatus{ResponseWriter: w, call: r.Context()}
	title, _, _ := strings.Cut(r.PathValue("ref"), "@")
	z := &zipper{library: c.Library, folder: folder, name: cmp.Or(r.URL.Query().Get("filename"), folder.Name, title)}
	if err := manifest.CheckName(z.name); err != nil {
		held.finish(api.Errorf(client.ErrInvalid, "%.300q cannot be a folder's name: %w", z.name, err))
		return
	}
	if _, fromStart := prefixAsked(r); !fromStart && r.Header.Get("Range") != "" && r.Header.Get("If-Range") == "" { // wget would skip what it has of another
		held.finish(api.Errorf(client.ErrNeedsCondition, "a zip cannot be resumed: download it from its start, or use `driftwood fetch`"))
		return
	}
	folder.MarkConfirmed(w)
	w.Header().Set("Content-Type", "application/zip")
	w.Header().Set("Content-Disposition", attachment(z.name+".zip"))
	w.Header().Set("Cache-Control", "no-store")
	err := z.takeRoom(r.Context())
	if err == nil && r.Method != http.MethodHead {
		err = z.write(api.WithStreaming(r.Context(), held.sent.Load), held, func(rest func()) {
			if folder.Count <= maxPaused {
				api.AllowPause(r, rest)
			}
		})
	}
	if err != nil && held.sent.Load() {
		api.BreakOff(r) // it has no Content-Length, so only a broken connection shows that it is not whole
	}
	held.finish(err)
}

type zipper struct {
	library *course.Library
	folder  Found
	name    string
}

// takeRoom takes all that the zip will hold, since it could not be refused once it has begun.
func (z *zipper) takeRoom(ctx context.Context) error {
	if z.folder.Count > maxZipped {
		return errHugeZip
	}
	return room.Take(ctx, z.folder.Count*roomPerZipped)
}

func (z *zipper) write(ctx context.Context, w io.Writer, mayRest func(rest func())) error {
	archive := &zipWriter{out: bufio.NewWriterSize(w, 64<<10), date: z.folder.Date()}
	isWhole := true
	err := z.library.ReadTree(ctx, z.folder.Entry, mayRest, func(name string) {
		archive.leaveOut(path.Join(z.name, name))
		isWhole = false
	}, func(name string, entry manifest.Entry, content io.Reader) error {
		err := archive.add(path.Join(z.name, name), entry.Kind, func(file io.Writer) error {
			_, err := io.Copy(file, io.LimitReader(content, entry.Size)) // the limit spares a small file a large buffer
			return err
		})
		if err == nil && due.Patience(ctx, due.Limit) <= 0 { // the answer must begin, however little there is
			err = archive.out.Flush()
		}
		return err
	})
	if err == nil && !isWhole {
		err = archive.add(path.Join(z.name, leftOutList), manifest.KindFile, func(file io.Writer) error {
			for name := range archive.paths(true) {
				if _, err := io.WriteString(file, strings.TrimPrefix(name, z.name+"/")+"\n"); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return archive.close()
}
