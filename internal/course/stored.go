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

// CheckStored returns nil if the network has a file with this sha256sum, without reading a large one. So of a file
// that was cut it may have only a publisher's word, and is then not sure. size says no more than where to look first.
func (l *Library) CheckStored(ctx context.Context, sum blob.Key, size int64) (sure bool, _ error) {
	if err := CheckKey(ctx, l.store, sum); err != nil {
		return false, err
	}
	if _, ok := l.remembered(ctx, sum); ok {
		return true, nil
	}
	first, second, isLarge := l.checkBlob, l.checkHinted, size > manifest.MaxPartSize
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

// CheckSafe returns nil if what leads to a file has as many copies as an acknowledged put.
// That is its one blob, if there is any, or else every hint, since any of them may be the true one.
func (l *Library) CheckSafe(ctx context.Context, sum blob.Key) error {
	isShort := func(key blob.Key) bool {
		copies, _ := l.store.Copies(ctx, key)
		return copies < safeCopies
	}
	copies, err := l.store.Copies(ctx, sum)
	if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrGap) {
		return err
	}
	safe := copies >= safeCopies
	if copies == 0 {
		hints := ListAuthors(ctx, l.store, hintLabel(sum))
		if !hints.Final() {
			return fmt.Errorf("%w: the upload of %s was refused, and its copies cannot be counted now", client.ErrRetryLater, sum)
		}
		safe = len(hints.Keys) > 0 && !slices.ContainsFunc(hints.Keys, isShort)
	}
	if !safe {
		return fmt.Errorf("%w: the upload of %s was refused, and it has too few copies: push it again", client.ErrRetryLater, sum)
	}
	return nil
}

// checkBlob asks the keepers, which moves no bytes. If they cannot tell, the blob may yet be in this node's cache.
func (l *Library) checkBlob(ctx context.Context, key blob.Key) error {
	if copies, err := l.store.Copies(ctx, key); copies > 0 || errors.Is(err, client.ErrNotFound) {
		return err
	}
	_, err := l.plainFile(ctx, key)
	return err
}

func (l *Library) checkHinted(ctx context.Context, sum blob.Key) error {
	_, err := l.tryHints(ctx, sum, func(ctx context.Context, _ ring.ID, file manifest.Entry) (provenFile, error) {
		_, err := l.outerParts(ctx, file)
		return provenFile{}, err
	})
	return err
}
