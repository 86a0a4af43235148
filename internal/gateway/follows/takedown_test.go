package follows_test

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/follows"
)

func TestATakedownEndsTheAnswerThatIsSendingAFollowedBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t, vfs.NewMem(1<<30))
		key := l.network.Add(make([]byte, 1000))
		l.follow(key.String())
		time.Sleep(time.Minute)
		fetched, err := follows.Before(memoryNode{network: l.network}, l.follower).Get(t.Context(), key)
		if err != nil || !l.follower.Keeps(key) {
			t.Fatal("it does not follow the blob:", err)
		}
		defer fetched.Body.Close()
		l.network.TakeDown(key)
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			_, err = io.CopyN(io.Discard, fetched.Body, 1)
		}
		if !errors.Is(err, client.ErrGone) {
			t.Errorf("a second later it reads with %v", err)
		}
	})
}
