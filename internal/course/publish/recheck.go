package publish

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
)

// No date shows every change: a write through a memory map may leave them all alone. So once the whole tree has been read,
// and before its root is put, it is listed and read a second time. If both readings agree, they show the tree as it was
// between them. journal/decisions/publish-reads-twice.md has the cost, and the cheaper checks that fall short.

// rereadSize makes few calls, and fits in a processor's cache.
const rereadSize = 128 << 10

// version is what one reading of a file found. The digest never leaves this process and has a random seed,
// so it can be a much faster hash than SHA-256.
type version struct {
	size, modified int64
	digest         uint64
}

func versionOf(info fs.FileInfo, digest *maphash.Hash) version {
	return version{info.Size(), info.ModTime().UnixNano(), digest.Sum64()}
}

// check returns errChanged unless v is the version of f, which has just been read into digest.
func (v version) check(f *os.File, digest *maphash.Hash) error {
	info, err := f.Stat()
	if err == nil && versionOf(info, digest) != v {
		return errChanged
	}
	return err
}

func (t *treeReader) newDigest() *maphash.Hash {
	var digest maphash.Hash
	digest.SetSeed(t.seed)
	return &digest
}

func (t *treeReader) recheck(root *os.Root) error {
	now, err := NewPlan(t.ctx, t.plan.root.path, t.plan.selection)
	if err != nil {
		return err
	}
	return t.recheckFolder(root, t.plan.root.items, now.root.items)
}

func (t *treeReader) recheckFolder(dir *os.Root, before, now []item) error {
	for i := range max(len(before), len(now)) {
		switch {
		case i == len(before):
			return at(now[i].path, errChanged)
		case i == len(now):
			return at(before[i].path, errChanged)
		case before[i].path != now[i].path || before[i].isFolder != now[i].isFolder:
			return at(min(before[i].path, now[i].path), errChanged)
		}
		if err := t.recheckItem(dir, before[i], now[i]); err != nil {
			return err
		}
	}
	return nil
}

func (t *treeReader) recheckItem(dir *os.Root, before, now item) error {
	if now.isFolder {
		inner, err := openFolder(dir, now.name())
		if err != nil {
			return at(now.path, err)
		}
		defer inner.Close()
		return t.recheckFolder(inner, before.items, now.items)
	}
	f, _, err := openFile(dir, now.name())
	if err != nil {
		return at(now.path, err)
	}
	defer f.Close()
	return at(now.path, t.recheckBytes(f))
}

// recheckBytes reads again the first of the files that await it.
func (t *treeReader) recheckBytes(f *os.File) error {
	first, digest := t.read[0], t.newDigest()
	t.read = t.read[1:]
	for offset := int64(0); offset < first.size; offset += rereadSize {
		n, err := f.ReadAt(t.buffer[:min(rereadSize, first.size-offset)], offset)
		if errors.Is(err, io.EOF) {
			return errChanged
		}
		if err := cmp.Or(err, context.Cause(t.ctx)); err != nil {
			return err
		}
		digest.Write(t.buffer[:n])
	}
	return first.check(f, digest)
}
