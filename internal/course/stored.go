package course

import (
	"context"
	"errors"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/ring"
)

// CheckStored returns nil if the network has a file with this sha256sum, without reading a large one. So of a file
// that was cut it has only a publisher's word. size says no more than where to look first.
func (l *Library) CheckStored(ctx context.Context, sum blob.Key, size int64) error {
	if err := l.checkKey(ctx, sum); err != nil {
		return err
	}
	if _, ok := l.proofs.proven.Get(sum); ok {
		return nil
	}
	first, second := l.checkBlob, l.checkHinted
	if size > manifest.MaxPartSize {
		first, second = second, first
	}
	verdict := first(ctx, sum, size)
	if verdict == nil {
		return nil
	}
	if err := second(ctx, sum, size); err == nil || errors.Is(verdict, client.ErrNotFound) {
		return err
	}
	return verdict
}

// checkBlob asks the keepers, which moves no bytes. If they cannot tell, the blob may yet be in this node's cache.
func (l *Library) checkBlob(ctx context.Context, key blob.Key, _ int64) error {
	if copies, err := l.store.Copies(ctx, key); copies > 0 || errors.Is(err, client.ErrNotFound) {
		return err
	}
	_, err := l.plainFile(ctx, key)
	return err
}

func (l *Library) checkHinted(ctx context.Context, sum blob.Key, _ int64) error {
	_, err := l.tryHints(ctx, sum, func(ctx context.Context, _ ring.ID, file manifest.Entry) (provenFile, error) {
		_, err := l.outerParts(ctx, file)
		return provenFile{}, err
	})
	return err
}
