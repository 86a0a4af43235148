package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// download is a file on its way. Its parts arrive in any order, and the last to end finishes it.
type download struct {
	*job
	entry         manifest.Entry
	path, partial string // the second is empty while the file has no name
	placed        bool   // it has gone from no name to its own
	file          *os.File
	sum           *runningSum // nil for a file that is one part, whose key is its sum
	resumable     int64       // the size that an earlier fetch left
	private       bool        // the partial file has a name that no later fetch will look for

	writing sync.Mutex   // the kernel takes one write to a file at a time, and would have the others spin
	users   atomic.Int64 // the parts under way, and the loop that starts them
	failed  atomic.Bool
	gone    atomic.Bool // taken down, which does not fail the rest of a tree
}

// file starts the transfers of a file, and returns without waiting for them.
// One that is a single part takes one place in the window for all its work, of which the disk's is the most.
func (j *job) file(path string, entry manifest.Entry) error {
	if entry.IsCut() {
		return j.update(path, entry)
	}
	return j.window.Go(entry.Size, func() error { return j.skipIfUnfit(path, j.update(path, entry)) })
}

// update downloads a file, unless it is in place.
func (j *job) update(path string, entry manifest.Entry) error {
	d := j.beginUnnamed(path, entry)
	if d != nil {
		j.announce(path, entry)
		return d.run()
	}
	if info, err := j.root.Lstat(path); err == nil && j.isInPlace(path, info, entry) {
		if found := (written{path, entry.Sum}); j.wasFetched(found, info) { // or else it is the user's own
			j.ledger.note(found)
		}
		if j.allowRunning(path, entry) {
			j.notify(Executable, path)
		}
		j.progress.Advance(entry.Size, true)
		return j.ctx.Err()
	} else if err == nil && j.mayBeStale {
		return j.checkMayChange(path)
	}
	if _, err := j.existing(path); err != nil && !j.isFolderInTree(path) {
		return err
	}
	j.announce(path, entry)
	d = &download{job: j, entry: entry, path: path, partial: partialName(path)}
	j.ledger.note(written{path, entry.Sum}) // first, so that a later edition knows of all that an interruption leaves
	if err := d.open(); err != nil {
		return err
	}
	return d.run()
}

func (d *download) run() error {
	// The parts are the manifest's, but that they make the stated sum is only the manifest's word.
	if d.entry.IsCut() || d.entry.Size == 0 {
		d.sum = newRunningSum(d.file, d.unsummed)
	}
	d.users.Add(1)
	return d.release(d.startParts())
}

func (j *job) isInPlace(path string, info fs.FileInfo, entry manifest.Entry) bool {
	if !info.Mode().IsRegular() || info.Size() != entry.Size || j.isPlanted(path, info) {
		return false
	}
	f, err := j.root.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return course.CheckSum(io.LimitReader(f, entry.Size+1), entry.Sum) == nil // the limit spares a small file a large buffer
}

func (d *download) startParts() error {
	vigil := d.library.NewVigil(d.ctx, d.entry)
	for span, err := range d.library.Spans(d.ctx, d.entry, 0) {
		if err = cmp.Or(err, vigil.Err()); err != nil || d.gone.Load() {
			return err
		}
		if !d.entry.IsCut() { // it has its place in the window already
			return d.part(span)
		}
		d.users.Add(1)
		room := span.Size / course.Widening(d.received.Load(), d.began)
		if err := d.window.Go(room, func() error { return d.release(d.part(span)) }); err != nil {
			return d.release(err)
		}
	}
	return nil
}

func (d *download) part(span course.Span) error {
	body, err := d.write(span)
	if err != nil || d.sum == nil {
		return err
	}
	beginWriteback(d.file, span)
	return d.sum.add(span, body)
}

// write returns the part, unless an earlier fetch left it.
func (d *download) write(span course.Span) ([]byte, error) {
	if span.End() <= d.resumable {
		if _, sound := span.ReadIn(d.file); sound {
			d.progress.Advance(span.Size, true)
			return nil, nil
		}
	}
	body, err := d.library.Read(d.ctx, span)
	if err != nil {
		return nil, err
	}
	d.writing.Lock()
	if span.Offset < d.resumable { // zeros too must replace what an earlier fetch left
		_, err = d.file.WriteAt(body, span.Offset)
	} else {
		err = writeSparse(d.file, body, span.Offset)
	}
	d.writing.Unlock()
	if err != nil {
		return nil, err
	}
	d.received.Add(span.Size)
	d.progress.Advance(span.Size, false)
	return body, nil
}

// release ends one use of the download, which err says the outcome of.
func (d *download) release(err error) error {
	if d.isTree && errors.Is(err, client.ErrGone) {
		d.gone.Store(true)
		err = nil
	} else if err != nil {
		d.failed.Store(true)
	}
	if d.users.Add(-1) > 0 {
		return d.blame(err)
	}
	if d.sum != nil {
		d.sum.abandon()
	}
	switch {
	case d.gone.Load():
		d.goneFiles.Store(d.path, true)
		d.notify(TakenDown, d.path)
		if !d.isUnnamed() {
			err = errors.Join(err, d.root.Remove(d.partial))
		}
		err = errors.Join(err, d.file.Close())
	case d.failed.Load():
		d.abandon()
	default:
		return d.finish()
	}
	return d.blame(err)
}

// blame names the file in an error, if there is one.
func (d *download) blame(err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", d.path, err)
	}
	return nil
}

// abandon keeps the partial file for the next attempt, if there is anything in it and its edition is still wanted.
func (d *download) abandon() {
	defer d.file.Close()
	if info, err := d.file.Stat(); d.private || d.order.check() != nil || err == nil && info.Size() == 0 {
		_ = d.root.Remove(d.partial) // at worst an empty file stays
	}
}

func (d *download) finish() error {
	var err error
	if d.resumable > d.entry.Size {
		err = d.file.Truncate(d.entry.Size)
	}
	if err == nil && d.sum != nil {
		err = d.sum.check(d.entry.Sum)
	}
	if err != nil {
		return d.blame(d.conclude(err))
	}
	d.setDateAndMode()
	if disk, ok := diskOf(d.file); ok && d.isTree && !d.entry.IsCut() {
		return d.group.add(&unsynced{download: d, disk: disk})
	}
	return d.blame(d.conclude(syncFile(d.file)))
}

// conclude gives the file its name, unless err says that it is not whole or not synced, and closes it.
func (d *download) conclude(err error) error {
	if err == nil && !d.placed {
		err = d.takePlace()
	}
	if err == nil {
		return d.file.Close()
	}
	if errors.Is(err, course.ErrWrongSum) || errors.Is(err, errUnfitName) {
		err = errors.Join(err, d.file.Truncate(0)) // nothing in it is worth keeping
	}
	d.abandon()
	return d.skipIfUnfit(d.path, err)
}
