package follows_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/vfs"
)

func TestALabMachineNamesNoCourseThatWasWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		claims := blob.LabelFor(blob.ExclusivePrefix + "course/algebra")
		l := newLaptop(t, vfs.NewMem(1<<30))
		l.publish(l.network.AddSmallFile("notes", "week 1"))
		l.follow("algebra")
		time.Sleep(time.Minute)
		proofs := l.follower.Proofs(claims)
		if len(proofs) != 1 {
			t.Fatalf("it has %d claims", len(proofs))
		}
		for key := range proofs {
			if body, _ := l.follower.Open(t.Context(), key); body != nil {
				t.Error("the claim passes for a blob")
			}
		}

		if _, err := l.lecturer.Withdraw(t.Context(), names.Name{Title: "algebra"}, nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		l.restart(l.disk)
		if proofs := l.follower.Proofs(claims); len(proofs) > 0 {
			t.Errorf("it still names %v", proofs)
		}
	})
}

// A file of the successor is out of reach, so the withdrawn edition stays the whole one.
func TestALabMachineNamesNoWithdrawnEditionWhileItLacksTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		claims := blob.LabelFor(blob.ExclusivePrefix + "course/algebra")
		l := newLaptop(t, vfs.NewMem(1<<30))
		l.publish(l.network.AddSmallFile("exam", "with answers"))
		l.follow("algebra")
		time.Sleep(time.Minute)
		video := l.network.AddSmallFile("video", "a long one")
		video.Key = blob.KeyOf([]byte("out of reach"))
		l.publish(video)
		demandClaims := func(want int) {
			t.Helper()
			for range 2 {
				time.Sleep(15 * time.Minute)
				if got, whole := len(l.follower.Proofs(claims)), l.follower.List()[0].Whole.Number; got != want || whole != 1 {
					t.Fatalf("it has %d claims for edition %d, want %d for edition 1", got, whole, want)
				}
				l.restart(l.disk)
			}
		}
		demandClaims(1)
		if _, err := l.lecturer.WithdrawEdition(t.Context(), names.Name{Title: "algebra"}, 1, nil); err != nil {
			t.Fatal(err)
		}
		demandClaims(0)
	})
}

func TestALabMachineThatRestartsKnowsAWithdrawalThatOnlyItsUserSaw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		claims := blob.LabelFor(blob.ExclusivePrefix + "course/algebra")
		l := newLaptop(t, vfs.NewMem(1<<30))
		l.publish(l.network.AddSmallFile("exam", "with answers"))
		l.follow("algebra")
		time.Sleep(time.Hour)
		claimsAfterARestart := func() int {
			l.network.Before(func(coursetest.Call) error {
				time.Sleep(5 * time.Second)
				return client.ErrRetryLater
			})
			l.restart(l.disk)
			time.Sleep(time.Second)
			return len(l.follower.Proofs(claims))
		}
		if got := claimsAfterARestart(); got != 1 {
			t.Fatalf("cut off, it has %d claims", got)
		}
		video := l.network.AddSmallFile("video", "a long one")
		l.network.Before(func(call coursetest.Call) error {
			if call.Key == video.Key {
				time.Sleep(time.Hour)
			}
			return nil
		})
		l.publish(video)
		time.Sleep(15 * time.Minute) // the follower is fetching that, and looks for nothing newer
		if _, err := l.lecturer.Withdraw(t.Context(), names.Name{Title: "algebra"}, nil); err != nil {
			t.Fatal(err)
		}
		l.isRefused("algebra/exam", http.StatusGone)
		if claimsAfterARestart() > 0 {
			t.Error("it names the course again")
		}
		time.Sleep(time.Minute)
	})
}

func TestALabMachineRemembersTheWithdrawalOfAnEditionBeforeTheOneThatItServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t, vfs.NewMem(1<<30))
		l.publish(l.network.AddSmallFile("exam", "with answers"))
		l.follow("algebra")
		time.Sleep(time.Minute)
		video := l.network.AddSmallFile("video", "a long one")
		video.Key = blob.KeyOf([]byte("out of reach"))
		l.publish(video)
		l.call("GET", "/v1/courses/algebra")
		if _, err := l.lecturer.WithdrawEdition(t.Context(), names.Name{Title: "algebra"}, 1, nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(15 * time.Minute)
		l.goOffline()
		l.restart(l.disk)
		time.Sleep(time.Minute)
		if proofs := l.follower.Proofs(blob.LabelFor(blob.ExclusivePrefix + "course/algebra")); len(proofs) > 0 {
			t.Errorf("it names %v", proofs)
		}
	})
}

func TestALabMachineKeepsTheWholeEditionsRecordWhileItFetchesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t, vfs.NewMem(1<<30))
		l.publish(l.lecture("one ", "old"))
		l.follow("algebra")
		time.Sleep(time.Minute)
		l.withhold("new")
		l.publish(l.lecture("two ", "new"))
		l.after(time.Hour, client.FollowStalled, 1)
		proofs := l.follower.Proofs(blob.LabelFor("course/algebra"))
		if len(proofs) != 1 {
			t.Fatalf("it names %d records", len(proofs))
		}
		folder, _, err := pinned.Open(l.disk)
		if err != nil {
			t.Fatal(err)
		}
		for key := range proofs {
			if _, has := folder.Size(key); !has {
				t.Error("it names a record that it no longer has")
			}
		}
	})
}
