package follows_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/disk/vfs"
)

// onALaptop runs a story on a simulated clock.
func onALaptop(t *testing.T, room int64, story func(*testing.T, *laptop, *vfs.Mem)) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem(512<<20 + room)
		story(t, newLaptop(t, disk), disk)
	})
}

// lecture is a file of several parts.
func (l *laptop) lecture(parts ...string) manifest.Entry {
	var bodies [][]byte
	for _, part := range parts {
		bodies = append(bodies, []byte(part))
	}
	file := l.network.AddFile([]byte(strings.Join(parts, "")), bodies...)
	file.Name = "lecture"
	return file
}

// after lets time pass, and checks how the course is doing.
func (l *laptop) after(pause time.Duration, state client.FollowState, whole uint32) client.Follow {
	l.t.Helper()
	time.Sleep(pause)
	got, err := l.follower.Describe("algebra")
	if err != nil || got.State != state || (got.Whole == nil) != (whole == 0) || whole > 0 && got.Whole.Number != whole {
		l.t.Fatalf("got %+v with %+v, %v; want it %s with edition %d", got, got.Whole, err, state, whole)
	}
	return got
}

func (l *laptop) call(method, path string, headers ...string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(method, "http://127.0.0.1"+path, nil), httptest.NewRecorder()
	request.RemoteAddr = "127.0.0.1:1"
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	l.server.ServeHTTP(answer, request)
	return answer
}

func (l *laptop) reads(path, want, confirmed string, headers ...string) {
	l.t.Helper()
	got := l.call("GET", "/files/"+path, headers...)
	if got.Body.String() != want || got.Header().Get(client.ConfirmedHeader) != confirmed {
		l.t.Errorf("%s: got %d %.200q, confirmed %q; want %.200q, %q", path, got.Code, got.Body, got.Header().Get(client.ConfirmedHeader), want, confirmed)
	}
}

func (l *laptop) isRefused(path string, status int, headers ...string) {
	l.t.Helper()
	if got := l.call("GET", "/files/"+path, headers...); got.Code != status {
		l.t.Errorf("%s: got %d %.200q, want %d", path, got.Code, got.Body, status)
	}
}

// seeksAt returns where a program is sent that begins to play a file.
func (l *laptop) seeksAt(path string) string {
	return strings.TrimPrefix(l.call("GET", "/files/"+path, "Range", "bytes=0-").Header().Get("Location"), "/files/")
}

func (l *laptop) goOffline() {
	l.network.Before(func(coursetest.Call) error { return client.ErrRetryLater })
}

func (l *laptop) withhold(part string) {
	l.network.Before(func(call coursetest.Call) error {
		if call.Key == blob.KeyOf([]byte(part)) {
			return client.ErrRetryLater
		}
		return nil
	})
}

// fileOf returns the name of the file that holds a part, if any does.
func (l *laptop) fileOf(part string) (found string) {
	_ = l.disk.List("followed", func(dir string) {
		_ = l.disk.List(path.Join("followed", dir), func(name string) {
			if strings.HasPrefix(name, blob.KeyOf([]byte(part)).String()) {
				found = path.Join("followed", dir, name)
			}
		})
	})
	return found
}

func TestANewEditionCostsOnlyWhatChangedAndOutlastsAPowerCut(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		long := strings.Repeat("a", 100_000)
		notes := l.network.AddFolder("week", l.network.AddSmallFile("empty", ""), l.network.AddSmallFile("notes", "unchanged"))
		first := l.publish(l.lecture(long, "old"), notes)
		l.follow(first.Name.String())
		l.after(time.Second, client.FollowWhole, 1)
		before := l.network.Served()
		l.publish(l.lecture(long, "new"), notes)
		l.after(time.Minute, client.FollowWhole, 2)
		l.goOffline()
		l.reads(first.Key.String()+"/lecture", long+"old", "") // for whoever was playing it
		got := l.after(4*time.Hour, client.FollowWhole, 2)
		if cost := l.network.Served() - before; cost > 1000 || l.fileOf("old") != "" || got.Have != got.Size || got.Size < 100_000 {
			t.Errorf("the update took %d bytes, left %q, and ended as %+v", cost, l.fileOf("old"), got)
		}

		l.restart(disk.Crash(rand.New(rand.NewPCG(1, 2))))
		l.reads("algebra/lecture", long+"new", "false")
		l.reads("algebra/week/empty", "", "false")
		l.reads(l.seeksAt("algebra/week/notes"), "changed", "false", "Range", "bytes=2-")
		l.isRefused("algebra/lecture", http.StatusPreconditionRequired, "Range", "bytes=2-") // it could continue the first edition's
		l.after(2*time.Hour, client.FollowWhole, 2)
	})
}

func TestAnOfflineFollowerLetsNoDownloaderResume(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("one ", "old"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		l.reads("algebra/lecture", "old", "true", "Range", "bytes=4-", "User-Agent", "Wget/1.21.3")
		l.publish(l.lecture("two ", "new"))
		l.goOffline()
		for program, part := range map[string]string{"Wget/1.21.3": "bytes=4-", "curl/7.88.1": "bytes=4-", "aria2/1.36.0": "bytes=4-6"} {
			l.isRefused("algebra/lecture", http.StatusPreconditionRequired, "Range", part, "User-Agent", program)
			l.reads(l.seeksAt("algebra/lecture"), "one old", "false", "Range", "bytes=0-", "User-Agent", program)
		}
		l.reads(l.seeksAt("algebra/lecture"), "old", "false", "Range", "bytes=4-6", "User-Agent", "curl/7.88.1")
	})
}

func TestAFollowerOnASlowLinkResumesOnlyTheNewestEdition(t *testing.T) {
	for program, part := range map[string]string{"Wget/1.21.3": "bytes=4-", "curl/7.88.1": "bytes=4-", "aria2/1.36.0": "bytes=4-6"} {
		onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
			slow := func(coursetest.Call) error {
				time.Sleep(2 * time.Second)
				return nil
			}
			l.publish(l.lecture("one ", "old"))
			l.follow("algebra")
			l.after(time.Hour, client.FollowWhole, 1)
			l.network.Before(slow)
			l.reads("algebra/lecture", "old", "true", "Range", part, "User-Agent", program)

			l.network.Before(func(coursetest.Call) error { return nil })
			l.publish(l.lecture("two ", "new"))
			l.network.Before(slow)
			l.isRefused("algebra/lecture", http.StatusPreconditionRequired, "Range", part, "User-Agent", program)
		})
	}
}

func TestAnOfflineFollowerContinuesNoNewerEdition(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("one ", "old"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		l.publish(l.lecture("two ", "new"))
		l.goOffline()
		if l.call("GET", "/files/algebra/lecture", "Range", "bytes=4-").Body.String() == "old" {
			t.Error("it continues the new file with the old")
		}
	})
}

func TestTheOldEditionStaysUntilTheNewIsWholeAndTheNameNeverGoesBack(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		first := l.publish(l.lecture("one ", "old"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		l.withhold("new")
		l.publish(l.lecture("two ", "new"))
		if got := l.after(time.Hour, client.FollowStalled, 1); got.Coming.Number != 2 || got.Size-got.Have != int64(len("new")) {
			t.Errorf("got %+v", got)
		}
		l.network.Outage() // the new record is in reach, but no quorum is
		l.reads("algebra/lecture", "one old", "false")
		l.goOffline()
		l.restart(disk)
		l.reads("algebra/lecture", "one old", "false")

		l.network.Return()
		l.withhold("new")
		if got := l.call("GET", "/v1/courses/algebra").Body.String(); !strings.Contains(got, `"number":2`) || !strings.Contains(got, `"confirmed":true`) {
			t.Errorf("with a quorum: %s", got)
		}
		l.goOffline()
		l.isRefused("algebra/lecture", http.StatusServiceUnavailable, "Range", "bytes=4-", "If-Range", `"`+l.lecture("two ", "new").Key.String()+`"`)
		if got := l.call("GET", "/v1/courses/algebra").Body.String(); !strings.Contains(got, `"number":2`) {
			t.Errorf("the name went back: %s", got)
		}
		l.reads(first.Key.String()+"/lecture", "one old", "")
		l.reads("algebra/lecture?edition="+first.ID(), "one old", "false")

		l.network.Before(nil)
		l.after(15*time.Minute, client.FollowWhole, 2)
		l.reads("algebra/lecture", "two new", "true")
	})
}

func TestACourseStaysStalledThroughTriesThatBringNothing(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("one ", "old"))
		l.withhold("old")
		l.follow("algebra")
		l.after(time.Hour, client.FollowStalled, 0)
		for range 1000 {
			l.after(time.Second, client.FollowStalled, 0)
		}
	})
}

func TestInAGapTheNameLeadsToTheNewestEditionThoughItIsNotWhole(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("one ", "old"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		l.withhold("new")
		l.publish(l.lecture("two ", "new"))
		l.network.LeaveGap()
		if got := l.call("GET", "/v1/courses/algebra").Body.String(); !strings.Contains(got, `"number":2`) || !strings.Contains(got, `"confirmed":false`) {
			t.Errorf("got %s", got)
		}
	})
}

func TestRotIsNeverServedAndIsFetchedAgain(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		l.publish(l.lecture("sound ", "bytes"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		for _, notice := range []func(){
			func() { l.goOffline(); l.isRefused("algebra/lecture", http.StatusServiceUnavailable) },
			func() { l.follow("algebra") },
			func() { time.Sleep(8 * 24 * time.Hour) },
			func() { _ = disk.Remove(l.fileOf("sound ")); time.Sleep(2 * time.Hour) },
			func() { disk.Flip(path.Join(path.Dir(l.fileOf("sound ")), "state"), 90); l.restart(disk) },
		} {
			disk.Flip(l.fileOf("sound "), 2)
			notice()
			l.network.Before(nil)
			l.after(15*time.Minute, client.FollowWhole, 1)
			l.goOffline()
			l.reads("algebra/lecture", "sound bytes", "false")
			l.network.Before(nil)
		}
	})
}

func TestWhatIsTakenDownIsRefusedAtOnceAndErased(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		exam, lecture := l.network.AddSmallFile("exam", "leaked"), l.lecture("pirated ", "film")
		l.publish(exam, lecture, l.network.AddSmallFile("notes", "fine"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		l.goOffline()
		l.network.TakeDown(exam.Key, lecture.Sum)
		l.isRefused("algebra/exam", http.StatusGone)
		l.isRefused("algebra/lecture", http.StatusGone)
		if got := l.call("GET", "/v1/blobs/"+exam.Key.String()); got.Code != http.StatusGone {
			t.Errorf("as a blob: %d %s", got.Code, got.Body)
		}
		got := l.after(time.Minute, client.FollowWhole, 1)
		if left := l.fileOf("leaked") + l.fileOf("film"); left != "" || got.TakenDown != 2 {
			t.Errorf("%q is left of %+v", left, got)
		}
		l.reads("algebra/notes", "fine", "false")
	})
}

func TestAFullDiskIsNamedAndCostsNothingThatWasWhole(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		l.publish(l.lecture("it ", "fits"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		l.publish(l.lecture(strings.Repeat("a", 2_000_000), "b"))
		if got := l.after(time.Minute, client.FollowStalled, 1); !errors.Is(got.Err(), client.ErrNoRoom) || !strings.Contains(got.Problem, "needs 2.0 MB more") {
			t.Errorf("got %+v", got)
		}
		disk.Inject(vfs.FailEvery(vfs.OpWrite))
		l.publish(l.lecture("this ", "too"))
		if got := l.after(time.Minute, client.FollowStalled, 1); !errors.Is(got.Err(), client.ErrNoRoom) {
			t.Errorf("got %+v", got)
		}
		l.goOffline()
		l.restart(disk)
		l.reads("algebra/lecture", "it fits", "false")
		disk.Inject(nil)
		l.network.Before(nil)
		l.after(15*time.Minute, client.FollowWhole, 3)
	})
}

func TestAPowerCutAtAnyStepOfAnUpdateLeavesOneEditionWhole(t *testing.T) {
	for step, reached := 0, true; reached; step++ {
		onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
			l.publish(l.lecture("one ", "old"))
			l.follow("algebra")
			l.after(time.Second, client.FollowWhole, 1)
			l.publish(l.lecture("two ", "new"))
			reached = false
			disk.Inject(vfs.FailAt(step+1, true, &reached))
			time.Sleep(8 * time.Second)
			l.goOffline()
			l.restart(disk.Crash(rand.New(rand.NewPCG(uint64(step), 0))))
			if got := l.call("GET", "/files/algebra/lecture").Body.String(); got != "two new" && (got != "one old" || !reached) {
				t.Errorf("after step %d: %q", step, got)
			}
		})
	}
}

func TestWatchingCostsAListingEveryTenMinutesAndAReaderHastensIt(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("one ", "old"))
		l.follow("algebra")
		l.after(time.Hour, client.FollowWhole, 1)
		var calls, titles atomic.Int64
		l.network.Before(func(call coursetest.Call) error {
			if calls.Add(1); strings.HasPrefix(call.Label, blob.ExclusivePrefix) {
				titles.Add(1)
			}
			return nil
		})
		l.after(24*time.Hour, client.FollowWhole, 1)
		// The pauses are drawn at random, so a day has 144 rounds, with a standard deviation under two. The hourly look at the title takes two listings.
		if rounds := calls.Load() - 2*titles.Load(); rounds < 130 || rounds > 158 || titles.Load() > 24 {
			t.Errorf("%d calls in a day, with %d looks at the title", calls.Load(), titles.Load())
		}
		l.publish(l.lecture("two ", "new"))
		l.call("GET", "/v1/courses/algebra")
		l.after(time.Millisecond, client.FollowWhole, 2)
	})
}

func TestUnfollowingFreesTheRoomAndSparesOtherCourses(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		week := l.network.AddFolder("week", l.network.AddSmallFile("notes", "shared"))
		l.publish(l.lecture("only ", "here"), week)
		l.follow("algebra")
		l.follow(week.Key.String())
		l.after(time.Second, client.FollowWhole, 1)
		l.goOffline()
		if _, err := l.follower.Unfollow(t.Context(), "algebra"); err != nil {
			t.Fatal(err)
		}
		l.restart(disk)
		if list := l.follower.List(); len(list) != 1 || l.fileOf("here") != "" {
			t.Errorf("%+v is followed, and %q is left", list, l.fileOf("here"))
		}
		l.reads(week.Key.String()+"/notes", "shared", "")
	})
}

func TestOnlyTheNodesUserFollowsOrSeesWhatIsFollowed(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("a", "b"))
		for _, c := range []struct {
			method, path string
			status       int
		}{
			{"PUT", "/algebra", 202}, {"GET", "", 200}, {"GET", "/algebra", 200}, {"DELETE", "/algebra", 200}, {"GET", "/algebra", 404},
			{"PUT", "/geometry", 404}, {"PUT", "/No%2FName", 400}, {"PUT", fmt.Sprint("/", blob.KeyOf(nil)), 404},
		} {
			stranger, user := l.call(c.method, "/v1/follows"+c.path), l.call(c.method, "/v1/follows"+c.path, "Authorization", "Bearer "+token)
			if stranger.Code != http.StatusUnauthorized || user.Code != c.status {
				t.Errorf("%+v: a stranger got %d, and the user %d %s", c, stranger.Code, user.Code, user.Body)
			}
		}
	})
}

func TestAnEditionThatTheFollowerItselfPublishesIsFetchedAtOnce(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		first := l.publish(l.lecture("a", "old"))
		l.follow("algebra")
		l.after(time.Hour, client.FollowWhole, 1)
		if _, err := l.names.Publish(t.Context(), first.Name, l.network.AddFolder("", l.lecture("a", "new")).Key); err != nil {
			t.Fatal(err)
		}
		l.after(time.Millisecond, client.FollowWhole, 2)
		l.goOffline()
		l.reads("algebra/lecture", "anew", "false")
	})
}

func TestAFileThatIsFollowedByItsSumOpensByItOffline(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		file := l.lecture("data", "set")
		if err := course.PostHint(t.Context(), l.network, file); err != nil {
			t.Fatal(err)
		}
		l.follow(file.Sum.String())
		time.Sleep(time.Minute)
		l.goOffline()
		l.restart(disk)
		l.reads(file.Sum.String(), "dataset", "")
	})
}

func TestFollowingSaysWhetherItsEditionIsConfirmed(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("a", "b"))
		for _, isOnline := range []bool{true, false, true} {
			if l.network.Before(nil); !isOnline {
				l.goOffline()
			}
			l.follow("algebra")
			if got := l.after(time.Second, client.FollowWhole, 1); got.Confirmed != isOnline {
				t.Errorf("online %v, but confirmed %v", isOnline, got.Confirmed)
			}
		}
	})
}

func TestAStateThatCouldNotBeReadAtTheStartIsReadAgain(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		l.publish(l.lecture("a", "b"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		l.goOffline()
		disk.Inject(vfs.FailEvery(vfs.OpRead))
		l.restart(disk)
		time.Sleep(time.Second)
		disk.Inject(nil)
		l.after(time.Minute, client.FollowWhole, 1)
		l.reads("algebra/lecture", "ab", "false")
	})
}

func TestATakedownErasesAFollowedFileAtOnce(t *testing.T) {
	for _, wasUnreadable := range []bool{false, true} {
		onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
			file := l.network.AddSmallFile("clip", "unlawful")
			l.publish(file)
			l.follow("algebra")
			l.after(time.Hour, client.FollowWhole, 1)
			if wasUnreadable {
				l.goOffline()
				disk.Inject(func(op vfs.Op, name string) error {
					if op == vfs.OpRead && strings.Contains(name, file.Key.String()) {
						return errors.New("a bad sector")
					}
					return nil
				})
				l.follower.Open(t.Context(), file.Key)
			}
			l.network.TakeDown(file.Key)
			l.follower.Ban([]blob.Key{file.Key})
			if synctest.Wait(); l.fileOf("unlawful") != "" {
				t.Errorf("it is still there; unreadable %v", wasUnreadable)
			}
			if got := l.after(time.Minute, client.FollowWhole, 1); got.TakenDown != 1 {
				t.Errorf("it is %+v", got)
			}
		})
	}
}

func TestAFollowedCourseIsListedOnASlowLinkButNotOffline(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("a", "b"))
		l.follow("algebra")
		l.after(time.Hour, client.FollowWhole, 1)
		l.network.Before(func(coursetest.Call) error {
			time.Sleep(2 * time.Second)
			return nil
		})
		for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
			if got := l.call("GET", "/s3/algebra?list-type=2&prefix=@editions/"); got.Code != want {
				t.Errorf("got %d %s, want %d", got.Code, got.Body, want)
			}
			l.goOffline()
		}
	})
}
