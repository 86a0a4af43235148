package follows_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/disk/vfs"
)

// A sharedLink gives each get that is under way the same share of its 1,000 bytes a second. A get that is called off loses its bytes.
type sharedLink struct {
	course.Store
	gets atomic.Int64
}

func (s *sharedLink) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	body, err := s.Store.Get(ctx, key, limit)
	s.gets.Add(1)
	defer s.gets.Add(-1)
	for left := len(body); left > 0 && err == nil; left -= 10 {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(time.Duration(s.gets.Load()) * 10 * time.Millisecond):
		}
	}
	return body, err
}

// followsFilms puts a laptop on such a link, where it is in the middle of following files of some size. It returns the key of a handout of 2 s.
func (l *laptop) followsFilms(count, size int) string {
	var films []manifest.Entry
	for i := range count {
		films = append(films, l.network.AddSmallFile(fmt.Sprintf("%03d", i), fmt.Sprintf("%*d", size, i)))
	}
	l.publish(films...)
	l.link = &sharedLink{Store: l.network}
	l.restart(l.disk)
	l.follow("algebra")
	for l.after(100*time.Millisecond, client.FollowFetching, 0).Size == 0 {
	}
	return l.network.Add(make([]byte, 2000)).String()
}

func TestAReadGoesBeforeAFollow(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		handout, began := l.followsFilms(8, 2000), time.Now()
		if got := l.call("GET", "/v1/blobs/"+handout); got.Body.Len() != 2000 || time.Since(began) > 2500*time.Millisecond {
			t.Errorf("%d after %v", got.Code, time.Since(began))
		}
		l.after(20*time.Second, client.FollowWhole, 1)
	})
}

func TestAFollowEndsThoughClientsNeverPause(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		handout := l.followsFilms(8, 90)
		for began := time.Now(); time.Since(began) < time.Minute; {
			l.call("GET", "/v1/blobs/"+handout)
		}
		l.after(0, client.FollowWhole, 1)
	})
}
