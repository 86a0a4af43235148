package follows_test

import (
	"errors"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/course/follow"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/vfs"
)

func TestTheNewerOfTwoFoldersEditionsStaysWhole(t *testing.T) {
	for _, oldIsAhead := range []bool{true, false} {
		onALaptop(t, 1<<20, func(t *testing.T, l *laptop, to *vfs.Mem) {
			from := vfs.NewMem(1 << 30)
			for i, disk := range []*vfs.Mem{to, from} {
				l.editions = vfs.SmallFiles{FS: disk, Dir: "editions"}
				l.restart(disk)
				l.publish(l.network.AddSmallFile("exam", []string{"first", "second"}[i]))
				l.follow("algebra")
				l.after(time.Second, client.FollowWhole, uint32(i+1))
			}
			if !oldIsAhead {
				from, to = to, from
			}
			l.goOffline()
			l.stop()
			former, err := l.names, pinned.Carry(from, to, follow.IsAhead)
			l.editions = vfs.SmallFiles{FS: to, Dir: "editions"}
			l.restart(to)
			if err := errors.Join(err, l.names.Inherit(t.Context(), former)); err != nil {
				t.Fatal(err)
			}
			l.reads("algebra/exam", "second", "false")
		})
	}
}
