package course

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
	"driftwood/internal/held"
)

const (
	// remembered is how long manifests are kept. They never change.
	remembered = time.Minute
	// rememberedRoots is more courses than the users of one node open in that time.
	rememberedRoots = 1024
	// rememberedParts is 30 GB of files, in 1.3 MB.
	rememberedParts = 16 << 10
	// headSize is more than a manifest's first line.
	headSize = 64
	// heldParts is how much of a list a reader holds, in 12 KB. It reads the list again for more, so no file is too long for the room that is left.
	heldParts = 256
)

// Library reads published trees. It checks every blob against its key, and every manifest against
// what its parent says of it, so that the root's key vouches for each byte and each size.
type Library struct {
	// Kept, if it is set, turns the sha256sum of a file that is whole on this machine into its key, with no need of hints.
	Kept func(blob.Key) blob.Key
	// Watch, if it is set, has the store's gets of a blob bring a range of it first, and shows that as it grows.
	// Without it, or if it declines, a reader waits for whole parts.
	Watch func(r blob.Range, grown func(ready int64)) (_ blob.Excerpt, ok bool)
	// Unlock, if it is set, lets Enter open restricted editions.
	Unlock Unlock

	store     Store
	files     *memo.Table[manifest.Entry, manifest.List]
	gauge     gauge
	roots     *memo.Table[blob.Key, manifest.Entry]
	folders   *memo.Table[folderKey, listing]
	proofs    *proofs
	warmer    warmer
	patience  time.Duration // with a proof that makes no headway
	readAhead *semaphore.Weighted
	hintReads *semaphore.Weighted
}

type folderKey struct {
	key    blob.Key
	secret manifest.Secret
}

// listing is a parsed folder, with what would otherwise be counted at each use.
type listing struct {
	entries     manifest.Folder
	size, count int64
	encodedSize int
}

// NewLibrary returns a Library that is safe for concurrent use.
func NewLibrary(store Store) *Library {
	patient, _ := store.(patient)
	return &Library{
		patience:  max(patient.patience, leastPatience),
		store:     store,
		roots:     memo.New[blob.Key, manifest.Entry](rememberedRoots, remembered),
		folders:   memo.New[folderKey, listing](manifest.MaxFolderSize, remembered),
		proofs:    newProofs(),
		warmer:    warmer{done: memo.New[blob.Key, struct{}](rememberedRoots, remembered)},
		files:     memo.New[manifest.Entry, manifest.List](rememberedParts, remembered),
		readAhead: semaphore.NewWeighted(readAheadBytes),
		hintReads: semaphore.NewWeighted(maxHintReads),
	}
}

// Root returns what the blob with this key stands for: the tree or file that it is the manifest of,
// or else a file of its own bytes.
func (l *Library) Root(ctx context.Context, key blob.Key) (manifest.Entry, error) {
	if root, ok := l.roots.Get(key); ok {
		return root, CheckKey(held.InMemory(ctx), l.store, key)
	}
	body, err := l.open(ctx, key, blob.MaxSize)
	if err != nil {
		return manifest.Entry{}, err
	}
	defer body.Close()
	root, err := l.rootOf(ctx, key, body)
	if err != nil {
		return manifest.Entry{}, err
	}
	l.roots.Put(key, root, 1)
	return root, nil
}

func (l *Library) rootOf(ctx context.Context, key blob.Key, body Body) (manifest.Entry, error) {
	var head [headSize]byte
	root := wholeFile(key, body.Size)
	if n, err := body.readAt(head[:], 0); err != nil || !manifest.Is(head[:n]) {
		return root, err
	}
	err := body.parse(ctx, func(text []byte) error {
		if manifest.IsFolder(text) {
			folder, err := l.parseFolder(folderKey{key: key}, text)
			root = manifest.Entry{Kind: manifest.KindFolder, Key: key, Size: folder.size, Count: folder.count}
			return err
		}
		file, err := manifest.ParseFile(text)
		root.Sum, root.Size = file.Sum, file.Parts.Size()
		return err
	})
	return root, err
}

// ErrNoSuchPath says that a folder was read, and lacks a name.
var ErrNoSuchPath = fmt.Errorf("%w in this edition", client.ErrNotFound)

// ErrEncrypted is what a path gets in a restricted edition that was opened, and not entered. What cannot be read is not absent.
var ErrEncrypted = fmt.Errorf("%w: this edition is restricted, and this command cannot see its paths: name the whole edition", client.ErrForbidden)

// Descend follows a slash-separated path down from entry.
func (l *Library) Descend(ctx context.Context, entry manifest.Entry, path string) (manifest.Entry, error) {
	isRoot := entry.Secret == ""
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		folder, err := l.List(ctx, entry)
		if err != nil {
			return manifest.Entry{}, err
		}
		var found bool
		if entry, found = folder.Find(name); !found && isRoot && isEnvelope(folder) {
			return manifest.Entry{}, fmt.Errorf("%q: %w", path, ErrEncrypted)
		} else if isRoot = false; !found {
			return manifest.Entry{}, fmt.Errorf("%q: %w", path, ErrNoSuchPath)
		}
	}
	return entry, nil
}

// List returns the entries of a folder, which the caller must not change. A file has none.
func (l *Library) List(ctx context.Context, entry manifest.Entry) (manifest.Folder, error) {
	if !entry.IsFolder() {
		return nil, nil
	}
	folder, err := l.list(ctx, entry, manifest.MaxFolderSize)
	return folder.entries, err
}

func (l *Library) list(ctx context.Context, entry manifest.Entry, limit int) (listing, error) {
	key := folderKey{entry.Key, entry.Secret}
	folder, ok := l.folders.Get(key)
	if !ok || folder.encodedSize > limit {
		var err error
		folder, err = getManifest(ctx, l, entry.Key, entry.Secret, int64(limit), func(text []byte) (listing, error) { return l.parseFolder(key, text) })
		if err != nil {
			return listing{}, err
		}
	} else if err := CheckKey(held.InMemory(ctx), l.store, entry.Key); err != nil {
		return listing{}, err
	}
	if folder.size != entry.Size || folder.count != entry.Count {
		return listing{}, manifest.Malformed("folder %q is not as large as its parent says", entry.Name)
	}
	return folder, nil
}

func (l *Library) parseFolder(key folderKey, body []byte) (listing, error) {
	entries, err := manifest.ParseFolder(body)
	if err := cmp.Or(err, checkEntries(key.secret, entries)); err != nil {
		return listing{}, err
	}
	folder := listing{entries: entries, encodedSize: len(body)}
	folder.size, folder.count = entries.Totals()
	l.folders.Put(key, folder, len(body))
	return folder, nil
}

// Walk visits root, whose path is ".", and then all that is beneath it, each folder before its entries.
func (l *Library) Walk(ctx context.Context, root manifest.Entry, visit func(path string, entry manifest.Entry) error) error {
	return l.WalkAround(ctx, root, nil, visit)
}

// WalkAround is Walk, but tells gone of each folder beneath root that was taken down, and goes on.
func (l *Library) WalkAround(ctx context.Context, root manifest.Entry, gone func(path string), visit func(path string, entry manifest.Entry) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	scout := &scout{l, ctx, semaphore.NewWeighted(listsAtOnce)}
	var walk func(at string, entry manifest.Entry, depth, room int) error
	walk = func(at string, entry manifest.Entry, depth, room int) error {
		if !entry.IsFolder() {
			return visit(at, entry)
		}
		if depth > manifest.MaxDepth {
			return manifest.Malformed("folders nest more than %d deep", manifest.MaxDepth)
		}
		folder, err := l.list(ctx, entry, room)
		if gone != nil && depth > 1 && errors.Is(err, client.ErrGone) {
			gone(at)
			return nil
		}
		if err == nil {
			err = visit(at, entry)
		}
		ahead := lookAhead{scout: scout, unasked: folder.entries, isDeep: depth == 1 || !isOrdinaryFolder(entry)}
		for _, child := range folder.entries {
			if err == nil {
				err = ahead.await(child)
			}
			if err != nil {
				break
			}
			err = walk(path.Join(at, child.Name), child, depth+1, room-folder.encodedSize)
		}
		return err
	}
	return walk(".", root, 1, manifest.MaxFolderSize)
}

// Span is a part in its place in a file.
type Span struct {
	Key          blob.Key
	Offset, Size int64
	Proof        blob.Proof
	Secret       manifest.Secret

	sum blob.Key // of the plaintext, if that is a whole file and encrypted
}

// End is the offset of the next span.
func (s Span) End() int64 { return s.Offset + s.Size }

// Spans yields a file's parts in order, from the one that holds offset. An error is the last yield.
func (l *Library) Spans(ctx context.Context, file manifest.Entry, offset int64) iter.Seq2[Span, error] {
	return func(yield func(Span, error) bool) {
		next, sum := offset, blob.Key{}
		if file.IsOneBlob {
			sum = file.Sum
		}
		var each func(start int64, load func() (manifest.List, error)) bool
		each = func(start int64, load func() (manifest.List, error)) bool {
			for isLast := false; !isLast; {
				list, err := load()
				if err != nil {
					yield(Span{}, err)
					return false
				}
				at := start
				for len(list) > 0 && at+list[0].Size <= next {
					at, list = at+list[0].Size, list[1:]
				}
				isLast = len(list) <= heldParts
				for _, part := range slices.Clone(list[:min(len(list), heldParts)]) {
					if part.IsList && !each(at, func() (manifest.List, error) { return l.innerParts(ctx, part) }) {
						return false
					}
					if !part.IsList && !yield(Span{part.Key, at, part.Size, part.Proof, part.Secret, sum}, nil) {
						return false
					}
					at += part.Size
					next = at
				}
			}
			return true
		}
		each(0, func() (manifest.List, error) { return l.partsOf(ctx, file) })
	}
}

// IsSameFile reports whether two entries are of the same bytes. Their keys may differ all the same, if only one manifest has proofs.
// Equal sums show nothing, since they are only the manifests' word.
func (l *Library) IsSameFile(ctx context.Context, a, b manifest.Entry) (bool, error) {
	if a.Key == b.Key || a.Sum != b.Sum || !a.IsCut() || !b.IsCut() {
		return a.Key == b.Key && a.Sum == b.Sum && a.Secret == b.Secret, nil
	}
	next, stop := iter.Pull2(l.Spans(ctx, b, 0))
	defer stop()
	for ours, err := range l.Spans(ctx, a, 0) {
		theirs, theirErr, _ := next()
		if ours.Proof == (blob.Proof{}) || theirs.Proof == (blob.Proof{}) {
			ours.Proof = theirs.Proof
		}
		if err = cmp.Or(err, theirErr); err != nil || ours != theirs {
			return false, err
		}
	}
	return a.Size == b.Size, nil
}

// CheckTakedown returns client.ErrGone if a file was taken down by its key or by its sum. The sum of a
// file that was cut is no blob's key, so no get would notice. That of an encrypted file is told to nobody.
func (l *Library) CheckTakedown(ctx context.Context, file manifest.Entry) error {
	if err := CheckKey(ctx, l.store, file.Key); err != nil {
		return err
	}
	return l.checkSum(ctx, file)
}

func (l *Library) checkSum(ctx context.Context, file manifest.Entry) error {
	if !file.IsCut() || file.Secret != "" {
		return nil
	}
	return CheckKey(context.WithValue(ctx, sumOf{}, file.Key), l.store, file.Sum)
}

type sumOf struct{}

// BlobAskedAbout is for a Store's TakenDown. Given a file's sum, which is no blob's key, it returns that of the file's manifest.
func BlobAskedAbout(ctx context.Context, key blob.Key) blob.Key {
	if manifest, ok := ctx.Value(sumOf{}).(blob.Key); ok {
		return manifest
	}
	return key
}

// CheckKey returns client.ErrGone if a key, or a file's sum, was taken down.
func CheckKey(ctx context.Context, store Store, key blob.Key) error {
	gone, err := store.TakenDown(ctx, key)
	if err == nil && gone {
		return fmt.Errorf("%w by the network's authority: %s", client.ErrGone, key)
	}
	return err
}

func (l *Library) outerParts(ctx context.Context, entry manifest.Entry) (manifest.List, error) {
	if !entry.IsCut() {
		return manifest.List{{Key: entry.Key, Size: entry.Size, Secret: entry.Secret}}, nil
	}
	if err := l.CheckTakedown(ctx, entry); err != nil {
		return nil, err
	}
	file, err := getManifest(ctx, l, entry.Key, entry.Secret, manifest.MaxPartsSize, manifest.ParseFile)
	if err == nil && (file.Sum != entry.Sum || file.Parts.Size() != entry.Size) {
		err = manifest.Malformed("%s is not the file that it was said to be", entry.Key)
	}
	return file.Parts, cmp.Or(err, checkParts(entry.Secret, file.Parts))
}

// partsOf is outerParts, but remembers them where files are read by ranges. Each needs the manifest, and a full disk has no cache.
func (l *Library) partsOf(ctx context.Context, entry manifest.Entry) (manifest.List, error) {
	if parts, ok := l.files.Get(entry); ok {
		if err := CheckKey(held.InMemory(ctx), l.store, entry.Key); err != nil {
			return nil, err
		}
		return parts, l.checkSum(ctx, entry)
	}
	parts, err := l.outerParts(ctx, entry)
	if err == nil && entry.IsCut() && l.Watch != nil {
		l.files.Put(entry, parts, len(parts)+1)
	}
	return parts, err
}

func (l *Library) innerParts(ctx context.Context, list manifest.Part) (manifest.List, error) {
	parts, err := getManifest(ctx, l, list.Key, list.Secret, manifest.MaxPartsSize, manifest.ParseList)
	if err == nil && parts.Size() != list.Size {
		err = manifest.Malformed("list %s is not as long as its file says", list.Key)
	}
	return parts, cmp.Or(err, checkParts(list.Secret, parts))
}
