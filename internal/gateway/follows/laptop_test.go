package follows_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/catalogue"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/follow"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
	"driftwood/internal/gateway/follows"
	"driftwood/internal/gateway/lecturer"
	"driftwood/internal/gateway/s3"
	"driftwood/internal/gateway/search"
	"driftwood/internal/member"
)

const token = "the user's"

// laptop is a student's gateways, on a network in memory where a lecturer publishes "algebra".
type laptop struct {
	t        testing.TB
	network  *coursetest.Store
	link     course.Store // leads to that, if it is set
	issuer   member.Issuer
	lecturer *names.Registry
	editions names.Disk
	lists    bool // it has the calls under /v1/courses, and their traffic

	disk     vfs.FS
	follower *follow.Follower
	names    *names.Registry
	server   *api.Server
	stop     func()
}

func newLaptop(t testing.TB, disk vfs.FS) *laptop {
	issuer := member.NewIssuer()
	self := issuer.Issue(member.Terms{Campus: "north", MayPublish: true})
	l := &laptop{t: t, issuer: issuer, network: coursetest.NewStore().As(self.ID), editions: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}, stop: func() {}}
	l.lecturer = names.New(names.Config{Store: l.network, Node: l.network, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}})
	l.restart(disk)
	t.Cleanup(func() { l.stop() })
	return l
}

func (l *laptop) restart(disk vfs.FS) {
	l.stop()
	ctx, cancel := context.WithCancel(context.Background())
	l.disk, l.follower = disk, follow.New()
	l.stop = func() { cancel(); l.follower.Wait() }
	node := follows.Before(memoryNode{network: cmp.Or[course.Store](l.link, l.network)}, l.follower)
	store := throughNode{l.network, files.InProcess(node, nil)}
	courses := files.NewCourses(names.Config{Store: store, Node: l.network, Self: l.lecturer.Self, Disk: l.editions, Follower: l.follower})
	l.names, courses.Library.Kept = courses.Names(), l.follower.RootOf
	l.server = api.New(node, token)
	files.Register(l.server, courses)
	s3.Register(l.server, courses)
	if l.lists {
		courses.Catalogue = catalogue.Start(ctx, l.names)
		lecturer.Register(l.server, courses)
		search.Register(l.server, courses)
	}
	follows.Register(l.server, l.follower)
	if err := follows.Start(ctx, memoryNode{}, l.follower, disk, store, courses.Names(), nil); err != nil {
		l.t.Fatal(err)
	}
}

func (l *laptop) publish(entries ...manifest.Entry) names.Edition {
	l.t.Helper()
	edition, err := l.lecturer.PublishIf(l.t.Context(), names.Name{Title: "algebra"}, l.network.AddFolder("", entries...).Key, nil)
	if err != nil {
		l.t.Fatal(err)
	}
	return edition.Edition
}

func (l *laptop) follow(ref string) {
	l.t.Helper()
	if _, err := l.follower.Follow(l.t.Context(), ref); err != nil {
		l.t.Fatal(err)
	}
}

// memoryNode can only get.
type memoryNode struct {
	api.Node
	network course.Store
}

func (n memoryNode) Get(ctx context.Context, key blob.Key) (api.Fetched, error) {
	body, err := n.network.Get(ctx, key, blob.MaxSize)
	return api.Fetched{Body: struct {
		io.ReadSeeker
		io.Closer
	}{bytes.NewReader(body), io.NopCloser(nil)}}, err
}

// throughNode takes its blobs from a node, and all else straight from the network.
type throughNode struct {
	course.Store
	node course.Store
}

func (s throughNode) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	return s.node.Get(ctx, key, limit)
}

// BenchmarkFollow times each step on a real disk, with files of 1 kB in folders of up to 1,000.
func BenchmarkFollow(b *testing.B) {
	for _, count := range []int{10, 1000, 10_000, 100_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				timeSteps(b, count)
			}
		})
	}
}

func timeSteps(b *testing.B, count int) {
	disk, err := vfs.OS(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	l := newLaptop(b, disk)
	var folders, entries []manifest.Entry
	for i := range count {
		entries = append(entries, l.network.AddSmallFile(fmt.Sprintf("%06d", i), fmt.Sprintf("%1000d", i)))
		if len(entries) == min(count, 1000) {
			folders, entries = append(folders, l.network.AddFolder(entries[0].Name, entries...)), nil
		}
	}
	step := func(name string, do func()) {
		began := time.Now()
		do()
		b.ReportMetric(time.Since(began).Seconds()*1000, name+"-ms")
	}
	awaitWhole := func() {
		for got := l.follower.List()[0]; got.State != client.FollowWhole; got = l.follower.List()[0] {
			if time.Sleep(100 * time.Microsecond); got.Err() != nil {
				b.Fatal(got.Err())
			}
		}
	}
	open := func() { l.reads("algebra/000000/000007", fmt.Sprintf("%1000d", 7), "true") }
	l.publish(folders...)
	step("follow", func() { l.follow("algebra"); awaitWhole() })
	l.publish(append(folders, l.network.AddSmallFile("errata", "one more"))...)
	step("update", func() { open(); awaitWhole() })
	step("check", func() { l.follow("algebra"); awaitWhole() })
	step("restart", func() { l.restart(disk) })
	step("open", open)
	step("unfollow", func() {
		if _, err := l.follower.Unfollow(b.Context(), "algebra"); err != nil {
			b.Fatal(err)
		}
	})
	step("erase", l.stop)
}

func (memoryNode) Follows(*pinned.Folder, func([]blob.Key), func(blob.Label) map[blob.Key][]byte) {}

func (memoryNode) Prove(context.Context, blob.Key) ([]byte, error) { return []byte("proof"), nil }

func (n memoryNode) FollowedIsTakenDown(ctx context.Context, key blob.Key) (bool, error) {
	return n.network.TakenDown(ctx, key)
}

func (memoryNode) ReadFollowed(int64) {}
