package fetch

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member/keyfile"
)

// maxCopies is more folders than one person keeps up to date.
const maxCopies = 1024

// Receipts is the folder in which a user's fetches note what they have written, so that a later one can remove what its edition
// has dropped. They lie outside the copies, which hold the published tree and nothing else. A receipt is believed only
// of a file that still has the bytes that it names, and to lose one only leaves old files in place. The empty Receipts notes nothing.
//
// It has a folder for each copy, and in that a receipt for each source: a line "SUM PATH" for each file or folder.
type Receipts string

// UserReceipts are in the user's cache folder, if there is one.
func UserReceipts() Receipts {
	folder, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return Receipts(filepath.Join(folder, "driftwood", "fetched"))
}

// trim forgets the copies that were changed longest ago.
func (r Receipts) trim() {
	copies, _ := os.ReadDir(string(r)) // what cannot be listed cannot be trimmed
	if len(copies) <= maxCopies {
		return
	}
	changed := map[string]time.Time{}
	for _, entry := range copies {
		if info, err := entry.Info(); err == nil {
			changed[entry.Name()] = info.ModTime()
		}
	}
	slices.SortFunc(copies, func(a, b fs.DirEntry) int { return changed[b.Name()].Compare(changed[a.Name()]) })
	for _, entry := range copies[maxCopies:] {
		_ = os.RemoveAll(filepath.Join(string(r), entry.Name())) // the next fetch tries again
	}
}

// source is what was fetched, as the name of its receipt: "course-" or "key-", its hash, a dot, and the hash of the path inside.
type source string

func sourceOf(course string, key blob.Key, path string) source {
	if course == "" {
		return source("key-" + hashName(key.String()) + "." + hashName(path))
	}
	return source("course-" + hashName(course) + "." + hashName(path))
}

func (s source) isCourse() bool { return strings.HasPrefix(string(s), "course-") }
func (s source) part() string   { return filepath.Ext(string(s)) }

func hashName(text string) string { return blob.KeyOf([]byte(text)).String()[:24] }

// written is a file that a fetch wrote, or with no sum a folder that it made.
type written struct {
	path string
	sum  blob.Key
}

func (w written) isFolder() bool { return w.sum == blob.Key{} }

// line starts with its line break, so that one which a crash has cut short does not spoil the next.
func (w written) line() string { return "\n" + w.sum.String() + " " + w.path }

// receipt is what the fetches of one source have written in one copy.
type receipt map[written]bool

// readReceipt takes a file that cannot be read for an empty one, and skips torn lines.
func readReceipt(path string) receipt {
	text, _ := os.ReadFile(path)
	r := make(receipt, bytes.Count(text, []byte("\n")))
	for line := range strings.SplitSeq(string(text), "\n") {
		hex, path, _ := strings.Cut(line, " ")
		if sum, err := blob.ParseKey(hex); err == nil && filepath.IsLocal(path) {
			r[written{path, sum}] = true
		}
	}
	return r
}

// save replaces the file at path.
func (r receipt) save(path string) error {
	if len(r) == 0 {
		return os.RemoveAll(path)
	}
	var text []byte
	for w := range r {
		text = append(text, w.line()...)
	}
	return keyfile.Replace(path, text)
}

// ledger is the receipts of one copy, in the hands of one fetch. The zero value notes nothing.
type ledger struct {
	folder  string
	own     source
	earlier map[source]receipt // as the fetch found them
	outer   outerCopy

	mu      sync.Mutex
	current receipt  // what fetches have written of this edition
	log     *os.File // the receipt of own, which grows as the fetch goes, in case it is interrupted
}

// copyName is the same by whichever path a copy's folder is reached.
func copyName(dest string) (string, error) {
	dest, err := filepath.Abs(dest)
	if err == nil {
		dest, err = filepath.EvalSymlinks(dest)
	}
	return hashName(dest), err
}

// isCopyOf reports whether the folder dest still has something that a fetch of that source wrote.
func (r Receipts) isCopyOf(from source, dest string) bool {
	name, err := copyName(dest)
	if r == "" || err != nil {
		return false
	}
	for w := range readReceipt(filepath.Join(string(r), name, string(from))) {
		if exists(os.DirFS(dest), w.path) {
			return true
		}
	}
	return false
}

// open reads the receipts of the copy in root.
func (r Receipts) open(root *os.Root, own source) (*ledger, error) {
	name, err := copyName(root.Name())
	if err != nil {
		return nil, err
	}
	l := &ledger{folder: filepath.Join(string(r), name), own: own, earlier: map[source]receipt{}, current: receipt{}}
	present, err := fs.ReadDir(root.FS(), ".")
	if err == nil && len(present) == 0 { // any receipts are of a copy that is gone
		err = os.RemoveAll(l.folder)
	}
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(l.folder, 0o700); err != nil {
		return nil, err
	}
	r.trim()
	names, _ := fs.Glob(os.DirFS(l.folder), "*-*.*") // only a bad pattern is an error
	for _, name := range names {
		l.earlier[source(name)] = readReceipt(l.pathOf(source(name)))
	}
	l.log, err = os.OpenFile(l.pathOf(own), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if l.earlier[own] == nil && len(present) > 0 {
		l.earlier[own] = r.inherited(root, own)
		for w := range l.earlier[own] {
			l.append(w)
		}
	}
	return l, nil
}

// An outerCopy is a copy of a whole course, of which a fetch updates one folder in place. The next fetch of the whole must know what that wrote.
// The folder's fetch removes none of the whole's files, since other courses may lie in that copy too.
type outerCopy struct {
	receipt string // its file, or "" if there is no such copy
	inner   string // the folder's path in it
}

// around returns the copy that has the folder dest at the path that it has in the course.
func (r Receipts) around(dest, course, path string) outerCopy {
	inner := filepath.FromSlash(strings.Trim(path, "/"))
	dest, err := filepath.Abs(dest)
	top, isInside := strings.CutSuffix(dest, string(filepath.Separator)+inner)
	if r == "" || course == "" || inner == "" || err != nil || !isInside {
		return outerCopy{}
	}
	name, err := copyName(top)
	receipt := filepath.Join(string(r), name, string(sourceOf(course, blob.Key{}, "")))
	if _, absent := os.Stat(receipt); err != nil || absent != nil {
		return outerCopy{}
	}
	return outerCopy{receipt, inner}
}

// tellOuter brings the outer copy's receipt up to date with what this fetch wrote, and if it has pruned, with what it wrote before.
func (l *ledger) tellOuter(hasPruned bool) {
	if l.outer.receipt == "" {
		return
	}
	all := readReceipt(l.outer.receipt)
	outside := func(w written) written { return written{filepath.Join(l.outer.inner, w.path), w.sum} }
	for w := range l.earlier[l.own] {
		if hasPruned {
			delete(all, outside(w))
		}
	}
	for w := range l.current {
		all[outside(w)] = true
	}
	_ = all.save(l.outer.receipt) // which only leaves old files in place
}

// inherited makes a receipt for a copy that may have been moved here: the files of other copies that are here too, with their marks.
func (r Receipts) inherited(root *os.Root, own source) receipt {
	found := receipt{}
	others, _ := fs.Glob(os.DirFS(string(r)), "*/"+string(own))
	for _, other := range others {
		for w := range readReceipt(filepath.Join(string(r), other)) {
			if info, err := root.Lstat(w.path); err == nil && (w.isFolder() || hasMark(info, w.sum)) {
				found[w] = true
			}
		}
	}
	return found
}

func (l *ledger) pathOf(s source) string { return filepath.Join(l.folder, string(s)) }

// has reports whether an earlier fetch wrote w.
func (l *ledger) has(w written) bool {
	for _, r := range l.earlier {
		if r[w] {
			return true
		}
	}
	return false
}

// hasBytes reports whether an earlier fetch wrote such a file under any name.
func (l *ledger) hasBytes(sum blob.Key) bool {
	for _, r := range l.earlier {
		for w := range r {
			if w.sum == sum {
				return true
			}
		}
	}
	return false
}

// note is called before w gets its name, or on finding that an earlier fetch wrote it.
func (l *ledger) note(w written) {
	if l.log == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current[w] = true
	if !l.earlier[l.own][w] {
		l.append(w)
	}
}

func (l *ledger) append(w written) {
	_, _ = l.log.WriteString(w.line()) // settle makes good what is missing
}

// settle replaces the receipts of the earlier editions by that of this one.
func (l *ledger) settle(replaced []source) error {
	if l.log == nil {
		return nil
	}
	l.close()
	own := l.pathOf(l.own)
	saved := readReceipt(own)
	for w := range saved {
		if !l.earlier[l.own][w] { // on a disk without locks, another fetch may have written it meanwhile
			l.current[w] = true
		}
	}
	if len(l.current) == 0 || !maps.Equal(saved, l.current) {
		if err := l.current.save(own); err != nil {
			return err
		}
	}
	var errs []error
	for _, s := range replaced {
		if s != l.own {
			errs = append(errs, os.RemoveAll(l.pathOf(s)))
		}
	}
	return errors.Join(errs...)
}

// abandon is for a fetch that fails. On a disk without locks, another may have replaced the receipt that it was adding to.
func (l *ledger) abandon() {
	if len(l.current) > 0 {
		maps.Copy(l.current, readReceipt(l.pathOf(l.own)))
		_ = l.settle(nil) // which only leaves old files in place
	}
}

func (l *ledger) close() { _ = l.log.Close() } // which may be nil, or closed already
