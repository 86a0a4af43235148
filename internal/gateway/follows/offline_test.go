package follows_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/follow"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/follows"
	"driftwood/internal/ring"
)

func TestAPlayerThatIsPinnedToTheEditionBeforeGoesOnOffline(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		lecture := l.lecture("one ", "two")
		first := l.publish(lecture)
		record, err := l.lecturer.Resolve(t.Context(), first.Name)
		if err != nil {
			t.Fatal(err)
		}
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		l.publish(lecture, l.network.AddSmallFile("notes", "new"))
		l.after(time.Minute, client.FollowWhole, 2)
		l.goOffline()
		l.restart(disk.Crash(nil))
		pinned := "algebra/lecture?edition=" + first.ID()
		if got := l.call("GET", "/files/"+pinned, "Range", "bytes=4-"); got.Body.String() != "two" {
			t.Errorf("the seek got %d %s", got.Code, got.Body)
		}
		l.network.TakeDown(record.Record)
		l.isRefused(pinned, http.StatusServiceUnavailable)
	})
}

func TestALookupOfAFollowedCourseEndsOnceItsNodeFindsItselfAlone(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("one"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		config := l.names.Config
		config.Store = unanswered{config.Store}
		began := time.Now()
		time.AfterFunc(time.Second, func() { l.network.CutOff(true) })
		if found, err := names.New(config).Resolve(t.Context(), names.Name{Title: "algebra"}); err != nil || found.Confirmed || time.Since(began) > 1500*time.Millisecond {
			t.Errorf("after %v it found %+v, %v", time.Since(began), found, err)
		}
	})
}

// unanswered is a network whose listings never end.
type unanswered struct{ course.Store }

func (unanswered) Notes(ctx context.Context, _ string, _ ring.ID) (course.Listing, error) {
	<-ctx.Done()
	return course.Listing{}, client.ErrRetryLater
}

// uninformed is a node that has compared orders with nobody, and has every blob in its cache.
type uninformed struct{ memoryNode }

func (uninformed) TakenDown(context.Context, blob.Key) (bool, error) {
	return false, client.ErrRetryLater
}

func TestAnEmptyFileWaitsForNoOrders(t *testing.T) {
	if down, err := follows.Before(uninformed{}, follow.New()).TakenDown(t.Context(), blob.KeyOf(nil)); down || err != nil {
		t.Error(down, err)
	}
}
