package course_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/login"
)

// spent is a node at which other logins have used up their room.
type spent struct{ course.Store }

func (s spent) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	if !login.IsOwn(ctx) {
		time.Sleep(time.Second)
		return nil, client.ErrRetryLater
	}
	return s.Store.Get(ctx, key, limit)
}

func TestTheOwnerIsNotRefusedWithAnotherLoginsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * time.Hour)
		store := coursetest.NewStore()
		library, file := course.NewLibrary(spent{store}), store.AddFile([]byte("ab"), []byte("a"), []byte("b"))
		go library.Prove(login.With(t.Context(), func() bool { return false }), file)
		synctest.Wait()
		if err := library.Prove(t.Context(), file); err != nil {
			t.Error("the owner is refused:", err)
		}
	})
}
