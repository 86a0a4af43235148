package course

import (
	"context"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
)

// Patient returns a Store that rides out "retry later". Every call may be repeated safely, because
// blobs and notes are named by their content.
func Patient(store Store, patience time.Duration) Store { return patient{store, patience} }

type patient struct {
	store    Store
	patience time.Duration
}

func (p patient) Put(ctx context.Context, key blob.Key, body []byte) error {
	return p.retry(ctx, func() error { return p.store.Put(ctx, key, body) })
}

func (p patient) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	return client.Retry(ctx, p.patience, func() ([]byte, error) { return p.store.Get(ctx, key, limit) })
}

func (p patient) PostNote(ctx context.Context, label string, text []byte) error {
	return p.retry(ctx, func() error { return p.store.PostNote(ctx, label, text) })
}

func (p patient) Notes(ctx context.Context, label string) ([][]byte, error) {
	return client.Retry(ctx, p.patience, func() ([][]byte, error) { return p.store.Notes(ctx, label) })
}

func (p patient) retry(ctx context.Context, attempt func() error) error {
	_, err := client.Retry(ctx, p.patience, func() (struct{}, error) { return struct{}{}, attempt() })
	return err
}
