package follows_test

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/course/manifest"
	"driftwood/internal/disk/vfs"
)

// weeks are folders with one file each, which says its week and the take.
func (l *laptop) weeks(take string, names ...string) (folders []manifest.Entry) {
	for _, name := range names {
		folders = append(folders, l.network.AddFolder(name, l.network.AddSmallFile("notes", name+take)))
	}
	return folders
}

func (l *laptop) change(method, ref string, status int) {
	l.t.Helper()
	if got := l.call(method, "/v1/follows/"+ref, "Authorization", "Bearer "+token); got.Code != status {
		l.t.Fatalf("%s %s: %d %s", method, ref, got.Code, got.Body)
	}
}

// keeps checks which of the weeks a, b and c are on the disk, once the course has settled.
func (l *laptop) keeps(edition uint32, take string, weeks ...string) client.Follow {
	l.t.Helper()
	got := l.after(time.Minute, client.FollowWhole, edition)
	for _, week := range []string{"a", "b", "c"} {
		if isKept := l.fileOf(week+take) != ""; isKept != slices.Contains(weeks, week) {
			l.t.Errorf("week %s is kept: %t, in %+v", week, isKept, got)
		}
	}
	return got
}

func TestPartsOfACourseAreFollowedThroughEditionsAndPowerCuts(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		l.publish(l.weeks("1", "a", "b", "c")...)
		l.change("PUT", "algebra/a/", http.StatusAccepted)
		l.keeps(1, "1", "a")
		l.change("PUT", "algebra/b/notes", http.StatusAccepted)
		l.change("PUT", "algebra/a/notes", http.StatusAccepted)
		l.restart(disk.Crash(rand.New(rand.NewPCG(1, 2))))
		if got := l.keeps(1, "1", "a", "b"); !slices.Equal(got.Paths, []string{"a", "b/notes"}) || got.Coming != nil {
			t.Errorf("it is %+v", got)
		}

		l.publish(l.weeks("2", "b", "c")...)
		if got := l.keeps(2, "2", "b"); !slices.Equal(got.Absent, []string{"a"}) {
			t.Errorf("it is %+v", got)
		}
		l.publish(l.weeks("3", "a", "b", "c")...)
		time.Sleep(3 * time.Hour)
		l.keeps(3, "3", "a", "b")

		l.goOffline()
		l.change("DELETE", "algebra/b", http.StatusOK)
		l.keeps(3, "3", "a")
		l.reads("algebra/a/notes", "a3", "false")
		l.isRefused("algebra/c/notes", http.StatusServiceUnavailable)
		l.change("DELETE", "algebra/a", http.StatusOK)
		l.change("GET", "algebra", http.StatusNotFound)
	})
}

func TestAPathNeverNarrowsWhatIsFollowedByMistake(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.weeks("1", "a", "b", "c")...)
		l.change("PUT", "algebra/d", http.StatusNotFound)
		l.change("PUT", "algebra/a%0A", http.StatusBadRequest)
		l.change("GET", "algebra", http.StatusNotFound)
		l.change("PUT", "algebra/a", http.StatusAccepted)
		l.change("DELETE", "algebra/b", http.StatusNotFound)
		l.change("DELETE", "algebra/a/notes", http.StatusNotFound)
		l.keeps(1, "1", "a")
		l.change("PUT", "algebra", http.StatusAccepted)
		l.change("PUT", "algebra/a", http.StatusAccepted)
		l.change("DELETE", "algebra/a", http.StatusNotFound)
		if got := l.keeps(1, "1", "a", "b", "c"); got.Paths != nil {
			t.Errorf("it is %+v", got)
		}
	})
}
