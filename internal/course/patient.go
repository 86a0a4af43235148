package course

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/due"
	"driftwood/internal/ring"
)

// Patient returns a Store that rides out "retry later". Every call may be repeated safely, because
// blobs and notes are named by their content.
func Patient(store Store, patience time.Duration) Store {
	return patient{store: store, patience: patience}
}

// Outlasting is Patient for a gateway, whose client cannot be told to retry once its answer has begun. A read of such an
// answer gets its patience anew if the node was cut off meanwhile. So it waits out a gap in the network, as one from a web server does.
func Outlasting(store Store, patience time.Duration, wasCutOff func(since time.Time) bool) Store {
	return patient{store: store, patience: patience, wasCutOff: wasCutOff}
}

// getsAgain is how many gets that have failed a command repeats at once.
const getsAgain = 4

// Unhurried is Patient for one command. Gets that have failed wait for their turns, since on a slow link
// a whole Window of them would each be too slow again.
func Unhurried(store Store, patience time.Duration) Store {
	return patient{store: store, patience: patience, turns: semaphore.NewWeighted(getsAgain)}
}

type patient struct {
	store    Store
	patience time.Duration
	turns    *semaphore.Weighted // or nil

	wasCutOff func(since time.Time) bool // or nil
}

// read repeats a step of reading a file.
func read[T any](ctx context.Context, p patient, step func() (T, error)) (T, error) {
	for {
		began := time.Now()
		result, err := client.Retry(ctx, due.Patience(ctx, p.patience), step)
		mayPass := client.MayPass(err) && ctx.Err() == nil
		if !mayPass || p.wasCutOff == nil || !due.IsMet(ctx) || !p.wasCutOff(began) {
			return result, err
		}
	}
}

func getInTurn[T any](ctx context.Context, p patient, get func() (T, error)) (T, error) {
	tries, hasTurn := 0, false
	defer func() {
		if hasTurn {
			p.turns.Release(1)
		}
	}()
	return read(ctx, p, func() (T, error) {
		if tries++; tries == 2 && p.turns != nil {
			hasTurn = p.turns.Acquire(ctx, 1) == nil // or else the get fails with its context
		}
		return get()
	})
}

func (p patient) Put(ctx context.Context, key blob.Key, body []byte) error {
	return p.retry(ctx, func() error { return p.store.Put(ctx, key, body) })
}

func (p patient) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	return getInTurn(ctx, p, func() ([]byte, error) { return p.store.Get(ctx, key, limit) })
}

func (p patient) Lend(ctx context.Context, key blob.Key, limit int64) (Body, error) {
	return getInTurn(ctx, p, func() (Body, error) { return borrow(ctx, p.store, key, limit) })
}

// Copies is asked once: whoever cannot count the copies puts the blob again.
func (p patient) Copies(ctx context.Context, key blob.Key) (int, error) {
	return p.store.Copies(ctx, key)
}

// Verify is asked once, for the same reason.
func (p patient) Verify(ctx context.Context, keys []blob.Key) ([]blob.Key, error) {
	return p.store.Verify(ctx, keys)
}

func (p patient) TakenDown(ctx context.Context, key blob.Key) (bool, error) {
	return read(ctx, p, func() (bool, error) { return p.store.TakenDown(ctx, key) })
}

func (p patient) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	return p.retry(ctx, func() error { return p.store.PostNote(ctx, label, serial, text) })
}

func (p patient) Notes(ctx context.Context, label string, from ring.ID) (Listing, error) {
	return client.Retry(ctx, due.Patience(ctx, p.patience), func() (Listing, error) { return p.store.Notes(ctx, label, from) })
}

func (p patient) NotesBelow(ctx context.Context, label string, from ring.ID, serial uint32) (Listing, error) {
	return client.Retry(ctx, due.Patience(ctx, p.patience), func() (Listing, error) { return p.store.NotesBelow(ctx, label, from, serial) })
}

func (p patient) ReadNote(ctx context.Context, key blob.Key) ([]byte, error) {
	return client.Retry(ctx, due.Patience(ctx, p.patience), func() ([]byte, error) { return p.store.ReadNote(ctx, key) })
}

// retry is for puts. It looks at the call's deadline after each try, since that moves with the call's other bytes.
func (p patient) retry(ctx context.Context, attempt func() error) error {
	var late error
	_, err := client.Retry(ctx, p.patience, func() (_ struct{}, err error) {
		began := time.Now()
		if err = attempt(); err == nil || time.Since(began) > due.Limit { // only bytes on the wire make a put that long
			due.Moved(ctx, due.PutAgain)
		}
		if due.Patience(ctx, p.patience) <= 0 {
			late, err = err, nil
		}
		return struct{}{}, err
	})
	return cmp.Or(err, late)
}
