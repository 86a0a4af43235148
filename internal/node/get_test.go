package node

import (
	"errors"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica"
)

func TestANotFoundFromBeforeThePutIsNotPassedOn(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	config := f.config()
	config.StoreSize = 0
	reader, key := f.start(config), blob.KeyOf(data)

	early := &flight{landed: make(chan struct{}), err: replica.ErrNotFound}
	reader.loop.enter(func(peer.Time) { reader.flights[key] = early })
	f.put(f.nodes[0], data)
	outcome := make(chan error)
	go func() { outcome <- getOnce(reader, key) }()
	f.eventually(func() (err error) {
		reader.loop.enter(func(peer.Time) {
			if early.readers == 0 {
				err = errors.New("the get has not joined the early search")
				return
			}
			delete(reader.flights, key)
			close(early.landed)
		})
		return err
	})
	if err := <-outcome; err != nil && !isRetryLater(err) {
		t.Errorf("a get after the acknowledgement: %v", err)
	}
}
