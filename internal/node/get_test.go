package node

import (
	"context"
	"errors"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

func TestANotFoundFromBeforeThePutIsNotPassedOn(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	config := f.config()
	config.StoreSize = 0
	reader, key := f.start(config), blob.KeyOf(data)

	early := &search{done: make(chan struct{}), err: env.ErrNotFound}
	reader.loop.enter(func(peer.Time) { reader.searches[key] = early })
	f.put(f.nodes[0], data)
	outcome := make(chan error)
	go func() { outcome <- getOnce(reader, key) }()
	f.eventually(func() (err error) {
		reader.loop.enter(func(peer.Time) {
			if early.waiters == 0 {
				err = errors.New("the get has not joined the early search")
				return
			}
			delete(reader.searches, key)
			close(early.done)
		})
		return err
	})
	if err := <-outcome; err != nil && !isRetryLater(err) {
		t.Errorf("a get after the acknowledgement: %v", err)
	}
}

// Waiting for the orders, for an earlier search and for its own, a get could add up to 18 s.
func TestAGetIsAnsweredHoweverLongItsSearchesTake(t *testing.T) {
	f := newFleet(t).grow(1)
	reader, key := f.nodes[0], blob.KeyOf(nil)
	reader.loop.enter(func(peer.Time) { reader.searches[key] = &search{done: make(chan struct{})} })
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if _, err := reader.Get(ctx, key); !isRetryLater(err) || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}
