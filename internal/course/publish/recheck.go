package publish

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// No date shows every change: a write through a memory map may leave them all alone. So once the whole tree has been sent,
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

func versionOf(info fs.FileInfo, digest uint64) version {
	return version{info.Size(), info.ModTime().UnixNano(), digest}
}

// check returns errChanged unless v is the version of f, whose bytes have that digest.
func (v version) check(f *os.File, digest uint64) error {
	info, err := f.Stat()
	if err == nil && versionOf(info, digest) != v {
		return errChanged
	}
	return err
}

var digestSeed = maphash.MakeSeed()

func newDigest() *maphash.Hash {
	var digest maphash.Hash
	digest.SetSeed(digestSeed)
	return &digest
}

// CheckUnchanged fails if a name, a size or a date differs from what Publish found. It is for the end of each wait after that.
func (p *Plan) CheckUnchanged(ctx context.Context) error { return p.recheck(ctx, nil) }

// A rereading compares the disk with the versions that were published.
type rereading struct {
	ctx    context.Context
	read   []version // that are still to be compared
	buffer []byte    // nil if the bytes are not to be read
}

func (p *Plan) recheck(ctx context.Context, buffer []byte) error {
	t := &rereading{ctx, p.read, buffer}
	if !p.root.isFolder {
		return at(p.root.path, t.recheckRootFile(p.root.path))
	}
	now, err := NewPlan(ctx, p.root.path, p.selection)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(p.root.path)
	if err != nil {
		return err
	}
	defer root.Close()
	return t.recheckFolder(root, p.root.items, now.root.items)
}

func (t *rereading) recheckRootFile(path string) error {
	if len(t.read) == 0 { // a pipe can be read only once
		return nil
	}
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return changedIfGone(err)
	}
	defer f.Close()
	return t.recheckBytes(f)
}

func (t *rereading) recheckFolder(dir *os.Root, before, now []item) error {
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

func (t *rereading) recheckItem(dir *os.Root, before, now item) error {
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
func (t *rereading) recheckBytes(f *os.File) error {
	first, digest := t.read[0], newDigest()
	t.read = t.read[1:]
	if t.buffer == nil {
		return first.check(f, first.digest)
	}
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
	return first.check(f, digest.Sum64())
}
