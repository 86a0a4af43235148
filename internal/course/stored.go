package course

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/ring"
)

const (
	// safeCopies is how many a put is acknowledged with.
	safeCopies = 3
	// partsAtOnce are asked after together. One that lacks a copy gives repair repairPatience to make it.
	partsAtOnce, repairPatience = 16, 20 * time.Second
)

var errFewCopies = fmt.Errorf("%w: under three copies of it are in reach: wait for repair or push it again, and meanwhile read it with `driftwood fetch SHA256`",
	client.ErrRetryLater)

var errOnlyForCourses = fmt.Errorf("%w: only a course has it, or a member who has left, so it may be freed: push it, and meanwhile read it with `driftwood fetch SHA256`",
	client.ErrPrecondition)

type lastingKey struct{}

// OnlyLasting has Store.Copies count only the copies that are kept for ever. It is for one who is about to give up its own.
func OnlyLasting(ctx context.Context) context.Context {
	return context.WithValue(ctx, lastingKey{}, true)
}

// CountCopies is the answer of Store.Copies.
func CountCopies(ctx context.Context, found client.Placement) (int, error) {
	switch {
	case ctx.Value(lastingKey{}) == nil:
		return len(found.Holders), nil
	case found.ForCourses == len(found.Holders):
		return 0, errOnlyForCourses
	}
	return len(found.Holders) - found.ForCourses, nil
}

// CheckStored returns nil if the network has a file with this sha256sum, and has it as safely as an acknowledged one.
// Fewer copies may be all that a refused upload has left. It reads no large file, nor asks after its parts.
// Of one that was cut it is therefore not sure, and the caller should go on to OpenBytes and CheckAnySafe. size says only where to look first.
func (l *Library) CheckStored(ctx context.Context, sum blob.Key, size int64) (sure bool, _ error) {
	if err := CheckKey(ctx, l.store, sum); err != nil {
		return false, err
	}
	if file, ok := l.remembered(ctx, sum); ok && l.checkLeads(ctx, file.Entry) == nil {
		return !file.IsCut(), nil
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

// CheckSafe returns nil if every blob of a file has as many copies as an acknowledged put, which their holders have just read.
// That this node can read the file shows nothing, since its cache may have the last copy of a part.
func (l *Library) CheckSafe(ctx context.Context, file manifest.Entry) error {
	if err := l.checkLeads(ctx, file); err != nil || !file.IsCut() {
		return err
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(partsAtOnce)
	err := l.EachBlob(ctx, file, func(_ string, key blob.Key, unread error) {
		checks.Go(func() error {
			if unread != nil || key == file.Key {
				return unread
			}
			_, err := client.Retry(ctx, repairPatience, func() (any, error) { return nil, l.checkCopies(ctx, key) })
			return err
		})
	})
	return cmp.Or(checks.Wait(), err)
}

// CheckAnySafe is CheckSafe for a file or any other manifest of its bytes. One that was pushed is kept, whatever becomes of a course's.
func (l *Library) CheckAnySafe(ctx context.Context, file manifest.Entry) error {
	unsafe := l.CheckSafe(ctx, file)
	if !errors.Is(unsafe, client.ErrPrecondition) && !errors.Is(unsafe, client.ErrFreed) {
		return unsafe
	}
	hints := ListAuthors(ctx, l.store, hintLabel(file.Sum))
	_, err := l.tryListed(ctx, file.Sum, hints, func(ctx context.Context, author ring.ID, other manifest.Entry) (provenFile, error) {
		if err := l.CheckSafe(ctx, other); err != nil {
			return provenFile{}, err
		}
		return l.prove(ctx, author, other)
	})
	if err == nil || client.MayPass(err) {
		return err
	}
	return unsafe
}

// checkLeads is CheckSafe for what leads to a file: its one blob, or else its manifest and a hint that names it.
func (l *Library) checkLeads(ctx context.Context, file manifest.Entry) error {
	if err := l.checkCopies(ctx, file.Key); err != nil || !file.IsCut() {
		return err
	}
	return l.findSafeHint(ctx, file.Sum, func(named manifest.Entry) bool { return named.Key == file.Key })
}

// checkCopies has the holders read their copies, which moves no bytes.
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
