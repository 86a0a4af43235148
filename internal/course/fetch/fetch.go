// Package fetch copies a published file or folder to disk.
//
// A file gets its name only when it is whole, verified and synced; until then it is a hidden file beside its
// place. Run again, a fetch hashes what it finds on disk and gets the rest, so there is no record of
// progress that a crash could leave ahead of the bytes. Its Receipts say only which files are a fetch's to remove.
package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// Progress is told how a fetch goes. Its methods are called from many goroutines.
type Progress interface {
	// Begin starts the count.
	Begin(total int64)
	// Advance counts bytes that are now on disk. reused says that they were there already.
	Advance(bytes int64, reused bool)
	// Notify names a file or folder on disk that the user should know about.
	Notify(notice Notice, path string)
}

// Notice is why a user should know about a path.
type Notice string

const (
	Hidden     Notice = "hidden"     // it is about to be written, and its name starts with a dot
	Executable Notice = "executable" // it is about to be written, and can be run
	TakenDown  Notice = "taken_down" // it is left out
	Kept       Notice = "kept"       // it is the user's own file, moved here from a name that the fetch needed
	Removed    Notice = "removed"    // an earlier fetch wrote it, and this edition lacks it
	Changed    Notice = "changed"    // it would have been removed, had the user not changed it
	UnfitName  Notice = "unfit_name" // it is left out, since this disk cannot hold its name
	NameClash  Notice = "name_clash" // it is left out, since this disk takes its name for another of the tree's
	Shortened  Notice = "shortened"  // it is about to be written, and this system drops the dots and spaces at its end
	Mixed      Notice = "mixed"      // this copy also holds a tree that may or may not be another edition, which stays
	Stray      Notice = "stray"      // this edition lacks it, and with the copy's receipt missing it may as well be the user's
	Unrecorded Notice = "unrecorded" // this copy's receipt could not be written
)

// dropsLastDots is a variable for the sake of a test.
var dropsLastDots = runtime.GOOS == "windows"

// programTypes are those that Windows runs whatever a file's mode, and the launchers of other desktops.
var programTypes = []string{".bat", ".cmd", ".com", ".command", ".desktop", ".exe", ".hta", ".lnk", ".msi", ".pif", ".ps1", ".scr", ".vbs"}

// Result is a finished fetch.
type Result struct {
	Root     manifest.Entry
	Path     string // where it is now
	Received int64  // the bytes of content that had to be got
	Missing  int    // how many files and folders were left out for their names
}

// Options say how a tree is brought up to date. With the zero value nothing is removed.
type Options struct {
	Receipts Receipts
	// Course is the full name that the key was found by, if any.
	Course string
	// Edition is what that name led to. One that may be stale only adds files.
	Edition *client.Edition
	// LookUp asks for that name again, if another fetch may have written a newer edition since.
	LookUp func() (client.Edition, error)
	// KeepRemoved leaves what this edition lacks to a later fetch.
	KeepRemoved bool
	// Patience is how long to wait for another fetch into the same folder.
	Patience time.Duration
}

// Key copies what is at path under key, which may also be a file's sha256sum. It goes to dest; but a
// file goes inside dest if that is a folder. A file that differs is replaced, but is kept under
// another name unless it is just as a fetch left it.
func Key(ctx context.Context, library *course.Library, key blob.Key, path, dest string, progress Progress, options Options) (Result, error) {
	order := newOrder(options)
	for {
		result, err := attempt(ctx, library, key, path, dest, progress, options, order)
		if !errors.Is(err, errOvertaken) {
			return result, err
		}
		if key, err = order.catchUp(); err != nil {
			return Result{}, err
		}
	}
}

func attempt(ctx context.Context, library *course.Library, key blob.Key, path, dest string, progress Progress, options Options, order *order) (Result, error) {
	entry, err := library.Enter(ctx, key)
	if err == nil {
		entry, err = library.Descend(ctx, entry, path)
	}
	if err != nil {
		return Result{}, err
	}
	folder, name := place(entry, dest)
	from := sourceOf(options.Course, key, path)
	if info, err := os.Stat(dest); err == nil && info.IsDir() != entry.IsFolder() && (entry.IsFolder() || options.Receipts.isCopyOf(from, dest)) {
		return Result{}, fmt.Errorf("%q is in the way, since a file has become a folder or a folder a file: move it, or fetch to another place", dest)
	}
	if err := os.MkdirAll(folder, 0o777); err != nil {
		return Result{}, err
	}
	root, err := os.OpenRoot(folder)
	if err != nil {
		return Result{}, err
	}
	defer root.Close()

	if entry.IsFolder() {
		unlock, waited, err := lockCopy(ctx, root, options.Patience)
		if err != nil {
			return Result{}, err
		}
		defer unlock()
		if waited && options.LookUp != nil { // perhaps for another login, which has receipts of its own
			return Result{}, errOvertaken
		}
	}
	mayBeStale, err := order.begin()
	if err != nil {
		return Result{}, err
	}
	j := newJob(ctx, library, root, progress)
	j.order, j.mayBeStale = *order, mayBeStale
	progress.Begin(entry.Size)
	if entry.IsFolder() {
		err = j.tree(entry, from, options.Receipts.around(dest, options.Course, path), options)
	} else {
		err = j.oneFile(name, entry)
	}
	if err = cmp.Or(err, order.check()); err != nil {
		return Result{}, err
	}
	return Result{Root: entry, Path: filepath.Join(folder, name), Received: j.received.Load(), Missing: int(j.missing.Load())}, nil
}

// job is one fetch. One goroutine walks the manifests while the window gets and writes.
type job struct {
	ctx        context.Context
	library    *course.Library
	root       *os.Root // confines every write, whatever links lie in wait on the disk
	window     *course.Window
	unsummed   *semaphore.Weighted // room for the parts that await a runningSum
	group      group
	progress   Progress
	isTree     bool // and not one file
	prunes     bool
	mayBeStale bool
	order      order
	ledger     *ledger
	names      *nameIndex
	leftOut    sync.Map     // the paths that are not fetched, for their names
	goneFiles  sync.Map     // the paths of the files that were taken down
	missing    atomic.Int64 // how many are left out
	wereEmpty  sync.Map     // the folders whose files may begin without names
	began      time.Time
	received   atomic.Int64
	naming     sync.Mutex // a tree may have a file with the very name that the user's is moved to

	lacksReceipt atomic.Bool // some file was known for a fetch's only by its mark
}

func newJob(ctx context.Context, library *course.Library, root *os.Root, progress Progress) *job {
	j := &job{library: library, root: root, progress: progress, began: time.Now(), ledger: &ledger{}, names: newNameIndex(root.FS())}
	j.unsummed = semaphore.NewWeighted(maxUnsummed)
	j.window, j.ctx = course.NewDownloadWindow(ctx)
	return j
}

func (j *job) oneFile(name string, entry manifest.Entry) error {
	if err := j.window.Close(j.file(name, entry)); err != nil {
		return err
	}
	return syncFolder(j.root, ".")
}

// announce comes before an entry is written. What is inside a hidden folder is covered by the folder's notice.
func (j *job) announce(path string, entry manifest.Entry) {
	if path != "." && strings.HasPrefix(filepath.Base(path), ".") {
		j.notify(Hidden, path)
	}
	if dropsLastDots && path != "." && strings.TrimRight(path, ". ") != path {
		j.notify(Shortened, path)
	}
	if entry.Kind == manifest.KindProgram || !entry.IsFolder() && slices.Contains(programTypes, strings.ToLower(filepath.Ext(path))) {
		j.notify(Executable, path)
	}
}

func (j *job) notify(notice Notice, path string) {
	j.progress.Notify(notice, filepath.Join(j.root.Name(), path))
}

// place returns the folder that a fetch may write in, and the entry's name there.
func place(entry manifest.Entry, dest string) (folder, name string) {
	if entry.IsFolder() {
		return dest, "."
	}
	info, err := os.Stat(dest)
	intoFolder := err == nil && info.IsDir() || dest != "" && os.IsPathSeparator(dest[len(dest)-1])
	switch {
	case !intoFolder:
		return filepath.Dir(dest), filepath.Base(dest)
	case entry.Name != "":
		return dest, entry.Name
	default:
		return dest, entry.Sum.String()
	}
}
