package follows_test

import (
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
)

// freeTitle does what the manual tells the operator, and makes another member the lecturer.
func (l *laptop) freeTitle() {
	claims, err := l.network.Notes(l.t.Context(), blob.ExclusivePrefix+"course/algebra", 0)
	if err != nil {
		l.t.Fatal(err)
	}
	l.network.TakeDown(claims.Keys...)
	self := l.issuer.Issue(member.Terms{Campus: "north", MayPublish: true})
	l.network.Revoke(l.lecturer.Self.ID)
	l.lecturer = names.New(names.Config{Store: l.network.As(self.ID), Node: l.network, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}})
}

func TestACourseIsNotCalledWholeOnceItsNameHasPassed(t *testing.T) {
	for way, byFullName := range map[string]bool{"by its title": false, "by its full name, as the page does": true} {
		t.Run(way, func(t *testing.T) {
			onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
				old := l.publish(l.lecture("the ", "old")).Name
				l.follow(map[bool]string{false: old.Title, true: old.String()}[byFullName])
				l.after(24*time.Hour, client.FollowWhole, 1)
				l.freeTitle()
				if got := l.after(15*time.Minute, client.FollowDisplaced, 1); got.Successor != "" {
					t.Errorf("with no successor yet it is %+v", got)
				}
				successor := l.publish(l.lecture("the ", "new")).Name.String()
				time.Sleep(15 * time.Minute) // in which nobody opens it
				l.goOffline()
				l.restart(disk)
				if got := l.after(time.Minute, client.FollowDisplaced, 1); got.Successor != successor {
					t.Errorf("it is %+v, and not displaced by %s", got, successor)
				}
				l.reads(old.String()+"/lecture", "the old", "false")

				l.network.Before(nil)
				l.follow("algebra")
				time.Sleep(time.Minute)
				l.goOffline()
				l.reads("algebra/lecture", "the new", "false")
				if got, err := l.follower.Describe(successor); got.State != client.FollowWhole {
					t.Errorf("the successor is %+v, %v", got, err)
				}
			})
		})
	}
}

func TestAReaderWhoMeetsTheSuccessorIsToldAtOnce(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		l.publish(l.lecture("the ", "old"))
		l.follow("algebra")
		l.after(24*time.Hour, client.FollowWhole, 1)
		l.freeTitle()
		l.publish(l.lecture("the ", "new"))
		l.reads("algebra/lecture", "the new", "true")
		l.after(0, client.FollowDisplaced, 1)
	})
}

func TestACourseThatKeepsItsNameOrNeverHadOneStaysWhole(t *testing.T) {
	onALaptop(t, 1<<20, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		old := l.publish(l.lecture("the ", "old")).Name
		l.follow("algebra")
		l.network.Revoke(old.Publisher)
		l.after(2*time.Hour, client.FollowWhole, 1)
		if _, err := l.follower.Unfollow(t.Context(), "algebra"); err != nil {
			t.Fatal(err)
		}
		l.freeTitle()
		l.publish(l.lecture("the ", "new"))
		time.Sleep(time.Second)
		l.follow(old.String())
		l.reads("algebra/lecture", "the new", "true")
		l.after(2*time.Hour, client.FollowWhole, 1)
	})
}
