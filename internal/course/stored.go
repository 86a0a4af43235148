package course

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/ring"
)

// safeCopies is how many a put is acknowledged with.
const safeCopies = 3

var errFewCopies = fmt.Errorf("%w: under three copies of it are in reach: wait for repair or push it again, and meanwhile read it with `driftwood fetch SHA256`",
	client.ErrRetryLater)

// CheckStored returns nil if the network has a file with this sha256sum, and has it as safely as an acknowledged one.
// Fewer copies may be all that a refused upload has left. It reads no large file, so of one that was cut it may have only a
// publisher's word. It is then not sure, and the caller should go on to OpenBytes and CheckSafe. size says only where to look first.
func (l *Library) CheckStored(ctx context.Context, sum blob.Key, size int64) (sure bool, _ error) {
	if err := CheckKey(ctx, l.store, sum); err != nil {
		return false, err
	}
	if file, ok := l.remembered(ctx, sum); ok && l.CheckSafe(ctx, file.Entry) == nil {
		return true, nil
	}
	first, second, isLarge := l.checkCopies, l.checkHinted, size > manifest.MaxPartSize
	if isLarge {
		first, second = second, first
	}
	verdict := first(ctx, sum)
	if verdict == nil {
		return !isLarge, nil
	}
	if err := second(ctx, sum); err == nil || errors.Is(verdict, client.ErrNotFound) {
		return isLarge, err
	}
	return false, verdict
}

// CheckSafe returns nil if what leads to a file has as many copies as an acknowledged put. That is its one blob,
// or else its manifest and a hint that names it, which is posted only once all the parts are acknowledged.
func (l *Library) CheckSafe(ctx context.Context, file manifest.Entry) error {
	if err := l.checkCopies(ctx, file.Key); err != nil || !file.IsCut() {
		return err
	}
	return l.findSafeHint(ctx, file.Sum, func(named manifest.Entry) bool { return named.Key == file.Key })
}

// checkCopies asks the keepers, which moves no bytes.
func (l *Library) checkCopies(ctx context.Context, key blob.Key) error {
	copies, err := l.store.Copies(ctx, key)
	if err == nil && copies < safeCopies {
		return errFewCopies
	}
	return err
}

// findSafeHint returns nil if some hint of a sum has enough copies, and names a file that is wanted.
func (l *Library) findSafeHint(ctx context.Context, sum blob.Key, isWanted func(manifest.Entry) bool) error {
	for _, hint := range ListAuthors(ctx, l.store, hintLabel(sum)).Keys {
		if l.checkCopies(ctx, hint) != nil {
			continue
		}
		named, _ := l.readHints(ctx, sum, []blob.Key{hint})
		if slices.ContainsFunc(named, isWanted) {
			return nil
		}
	}
	return errFewCopies
}

func (l *Library) checkHinted(ctx context.Context, sum blob.Key) error {
	_, err := l.tryHints(ctx, sum, func(ctx context.Context, _ ring.ID, file manifest.Entry) (provenFile, error) {
		_, err := l.outerParts(ctx, file)
		return provenFile{}, err
	})
	if err != nil {
		return err
	}
	return l.findSafeHint(ctx, sum, func(manifest.Entry) bool { return true })
}
