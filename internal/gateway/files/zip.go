package files

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"
	"math"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/room"
)

const (
	// A zip ends with a list of its entries, which is held until then. maxZipped of them take about 100 MB.
	maxZipped, roomPerZipped = 250_000, 400
	// usualPath is the part of roomPerZipped that is for the path. Longer ones need more room, up to maxPaths in all.
	usualPath, maxPaths = 200, maxZipped * 200
	// measureTime is for adding up the paths beforehand. Those that it does not reach take their room while the zip is written.
	measureTime = time.Second
	// leftOutList is the entry that names the others which were taken down. No course has a file of that name.
	leftOutList = manifest.ReservedPrefix + "taken-down.txt"
)

var errHugeZip = api.Errorf(client.ErrTooLarge, "a zip has %d files at most, with %d MB of paths: download the folders inside one by one, or use `driftwood fetch`",
	maxZipped, maxPaths/1_000_000)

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
		err = z.write(api.WithStreaming(r.Context(), held.sent.Load), held)
	}
	if err != nil && held.sent.Load() {
		api.BreakOff(r) // it has no Content-Length, so only a broken connection shows that it is not whole
	}
	held.finish(err)
}

type zipper struct {
	library  *course.Library
	folder   Found
	name     string
	pathRoom int64 // the bytes of paths for which it has room
	paths    int64 // and those that it holds
}

func (z *zipper) takeRoom(ctx context.Context) error {
	if z.folder.Count > maxZipped {
		return errHugeZip
	}
	giveBack, err := room.Hold(ctx, z.folder.Count*roomPerZipped)
	if err != nil {
		return err
	}
	z.pathRoom = z.folder.Count * usualPath
	paths := z.measurePaths(ctx)
	if paths > maxPaths {
		return errHugeZip
	}
	if paths <= z.pathRoom {
		return nil
	}
	giveBack() // so that it may wait
	z.pathRoom = paths
	return room.Take(ctx, z.folder.Count*(roomPerZipped-usualPath)+paths)
}

// measurePaths returns how many bytes the paths have at least.
func (z *zipper) measurePaths(ctx context.Context) (paths int64) {
	ctx, cancel := context.WithTimeout(ctx, due.Patience(ctx, measureTime))
	defer cancel()
	_ = z.library.WalkAround(ctx, z.folder.Entry, func(string) {}, func(name string, _ manifest.Entry) error { // write meets any failure again
		if paths += z.pathSize(name); paths > maxPaths {
			return errHugeZip
		}
		return ctx.Err()
	})
	return paths
}

func (z *zipper) pathSize(name string) int64 { return int64(len(z.name) + len(name)) }

// holdPath accounts for a path that is kept until the zip ends.
func (z *zipper) holdPath(ctx context.Context, name string) error {
	if z.paths += z.pathSize(name); z.paths > maxPaths {
		return errHugeZip
	}
	lacking := max(z.paths-z.pathRoom, 0)
	z.pathRoom += lacking
	return room.Take(ctx, lacking)
}

var zipModes = map[manifest.Kind]fs.FileMode{manifest.KindFolder: fs.ModeDir | 0o755, manifest.KindFile: 0o644, manifest.KindProgram: 0o755}

func (z *zipper) write(ctx context.Context, w io.Writer) error {
	archive := zip.NewWriter(bufio.NewWriterSize(w, 64<<10)) // which it takes for its own, and flushes
	archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return plainBlocks{w}, nil })
	add := func(name string, entry manifest.Entry, content io.Reader) error {
		if err := z.holdPath(ctx, name); err != nil {
			return err
		}
		header := &zip.FileHeader{Name: path.Join(z.name, name), Method: zip.Deflate, Modified: z.folder.Date()}
		if header.SetMode(zipModes[entry.Kind]); entry.IsFolder() {
			header.Name += "/"
		}
		file, err := archive.CreateHeader(header)
		if err == nil && !entry.IsFolder() {
			_, err = io.Copy(file, io.LimitReader(content, entry.Size)) // the limit spares a small file a large buffer
		}
		if err == nil && due.Patience(ctx, due.Limit) <= 0 { // the answer must begin, however little there is
			err = archive.Flush()
		}
		return err
	}
	var leftOut bytes.Buffer
	var unlisted error
	err := z.library.ReadTree(ctx, z.folder.Entry, func(name string) {
		if unlisted = cmp.Or(unlisted, z.holdPath(ctx, name)); unlisted == nil {
			leftOut.WriteString(name + "\n")
		}
	}, add)
	if err = cmp.Or(err, unlisted); err == nil && leftOut.Len() > 0 {
		err = add(leftOutList, manifest.Entry{Kind: manifest.KindFile, Size: int64(leftOut.Len())}, &leftOut)
	}
	if err != nil {
		return err
	}
	return archive.Close()
}

// plainBlocks writes Deflate's uncompressed blocks (RFC 1951, 3.2.4). Unlike a stored entry they show where they end, which
// readers of a stream need, such as Java's. compress/flate would write the same, but takes most of a megabyte for each zip.
type plainBlocks struct{ w io.Writer }

func (b plainBlocks) Write(p []byte) (written int, _ error) {
	for block := range slices.Chunk(p, math.MaxUint16) {
		low, high := byte(len(block)), byte(len(block)>>8)
		if _, err := b.w.Write([]byte{0, low, high, ^low, ^high}); err != nil {
			return written, err
		}
		n, err := b.w.Write(block)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Close writes the last block, which is empty.
func (b plainBlocks) Close() error {
	_, err := b.w.Write([]byte{1, 0, 0, 0xff, 0xff})
	return err
}
