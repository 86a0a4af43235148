package course_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/publish"
	"driftwood/internal/tag"
)

// tagStore notes the tag with which each blob was last verified or put.
type tagStore struct {
	*coursetest.Store
	tags  sync.Map
	pause time.Duration
}

func (s *tagStore) Verify(ctx context.Context, keys []blob.Key) ([]blob.Key, error) {
	time.Sleep(s.pause)
	safe, err := s.Store.Verify(ctx, keys)
	for _, key := range safe {
		s.tags.Store(key, client.TagOf(ctx))
	}
	return safe, err
}

func (s *tagStore) Put(ctx context.Context, key blob.Key, body []byte) error {
	s.tags.Store(key, client.TagOf(ctx))
	return s.Store.Put(ctx, key, body)
}

func TestATreeIsTaggedWholeAcrossCallsOrNotAtAll(t *testing.T) {
	tree := coursetest.Tree{"week/lecture": make([]byte, 9<<20)}
	for i := range 2 * client.MaxVerified {
		tree[fmt.Sprint("notes/", i)] = fmt.Append(nil, i)
	}
	network := coursetest.NewStore()
	published, err := publish.Path(t.Context(), network, tree.Write(t), publish.Options{})
	if err != nil {
		t.Fatal(err)
	}
	short, lost, away := blob.KeyOf([]byte("1")), blob.KeyOf([]byte("2")), blob.KeyOf([]byte("3"))
	network.SetCopies(short, 1)
	network.SetCopies(lost, 0)
	synctest.Test(t, func(t *testing.T) {
		store, claim := &tagStore{Store: network, pause: time.Minute}, tag.Claim{Course: tag.Course{Owner: 1, Title: "algebra"}, Stamp: 3}
		tagger := course.NewTagger(course.NewLibrary(store))
		calls := 0
		_, err := client.Retry(t.Context(), 90*time.Second, func() (any, error) {
			calls++
			return nil, tagger.Tag(t.Context(), published.Root.Key, course.Need{Claim: claim})
		})
		if err != nil || calls == 1 {
			t.Fatalf("after %d calls: %v", calls, err)
		}
		for _, key := range network.Keys() {
			if got, _ := store.tags.Load(key); got != claim.String()+client.Unread && key != lost && !key.IsNote() {
				t.Errorf("%v has the tag %v", key, got)
			}
		}

		store.pause, claim.Stamp = 0, 4
		network.SetCopies(away, 1)
		network.Before(func(call coursetest.Call) error {
			if call.Method == "Get" && call.Key == away {
				return client.ErrRetryLater
			}
			return nil
		})
		if err := tagger.Tag(t.Context(), published.Root.Key, course.Need{Claim: claim}); !errors.Is(err, client.ErrRetryLater) {
			t.Errorf("with a blob out of reach: %v", err)
		}
		network.Before(nil)
		if err := tagger.Tag(t.Context(), published.Root.Key, course.Need{Claim: claim}); err != nil {
			t.Errorf("once that is back: %v", err)
		}
	})
}
