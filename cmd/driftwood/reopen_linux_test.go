package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

func (m members) mount(volume, dir string) {
	m.Helper()
	if err := unix.Mount(volume, dir, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
		m.Skip("needs the right to mount: ", err)
	}
	m.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
}

// awaitInEveryStore looks by path, as the next start would.
func (m members) awaitInEveryStore(key string) {
	m.Helper()
	m.everywhere(m.Nodes(), func(n *localnet.Node) error {
		if found, _ := filepath.Glob(filepath.Join(n.DataDir(), "store", key+"*")); len(found) == 0 || !m.holds(n, key) {
			return errors.New("its data folder lacks the copy")
		}
		return nil
	})
}

func TestDisksThatAreMountedLateGetTheCopiesAndTheVotes(t *testing.T) {
	m := oneCampus(t)
	key := m.Put(m.Nodes()[0], []byte("put beneath the mounts")).Key
	for _, n := range m.Nodes() {
		m.mount(m.TempDir(), n.DataDir())
	}
	m.awaitInEveryStore(key)
	m.awaitPage("/v1/status", `"start": ?"reboot"`)
	m.Grow(0)
	m.awaitCallForAVouch(absentKey)
	m.vouch(0, "vouches", "--no-disk-was-restored")
	m.awaitWell()
}

func TestVolumesThatAreMountedLateAtTheStoresGetTheCopies(t *testing.T) {
	m := oneCampus(t)
	key := m.Put(m.Nodes()[0], []byte("put beneath the mounts")).Key
	for _, n := range m.Nodes() {
		m.mount(m.TempDir(), filepath.Join(n.DataDir(), "store"))
	}
	m.awaitInEveryStore(key)
}

func TestOldCopiesThatAreSwappedInUnderRunningNodesLoseNoBlob(t *testing.T) {
	m := oneCampus(t)
	m.restartAll(func(n *localnet.Node) error { return os.CopyFS(n.DataDir()+".image", os.DirFS(n.DataDir())) })
	key := m.Put(m.Nodes()[0], []byte("put after the backup")).Key
	for _, n := range m.Nodes() {
		if err := unix.Renameat2(0, n.DataDir()+".image", 0, n.DataDir(), unix.RENAME_EXCHANGE); err != nil {
			t.Fatal(fmt.Errorf("%s: %w", n.Name, err))
		}
	}
	m.awaitInEveryStore(key)
	m.awaitPage("/v1/status", `"start": ?"reboot"`)
}

func TestALateMountThatShowsTheSameStoreDeletesNoCopy(t *testing.T) {
	m := oneCampus(t)
	m.restartAll(func(n *localnet.Node) error { return os.CopyFS(n.DataDir()+".disk", os.DirFS(n.DataDir())) })
	key := m.Put(m.Nodes()[0], []byte("on the store's own volume")).Key
	for _, n := range m.Nodes() {
		m.mount(n.DataDir()+"/store", n.DataDir()+".disk/store")
		m.mount(n.DataDir()+".disk", n.DataDir())
	}
	m.awaitPage("/v1/status", `"start": ?"reboot"`)
	m.restartAll(func(*localnet.Node) error { return nil })
	m.awaitInEveryStore(key)
}

// endJustAfterAMount signals every node before it can have seen its disk, and starts it again.
func (m members) endJustAfterAMount(signal unix.Signal) {
	m.Helper()
	nodes := m.Nodes()
	for _, n := range nodes {
		m.must(n.Process.Signal(unix.SIGSTOP))
		m.mount(m.TempDir(), n.DataDir())
		m.must(n.Process.Signal(signal))
		_ = n.Process.Signal(unix.SIGCONT) // it may have gone
	}
	m.everywhere(nodes, func(n *localnet.Node) error {
		if !n.HasExited() {
			return errors.New("it does not stop")
		}
		return nil
	})
	for _, n := range nodes {
		m.Kill(n) // or else it counts as crashed
		_, err := m.Add(localtest.Context(m.T), n.Spec)
		m.must(err)
	}
	m.Grow(0) // waits for the ring
}

func TestANodeThatIsStoppedJustAfterAMountBringsItsCopiesAlong(t *testing.T) {
	m := oneCampus(t)
	key := m.Put(m.Nodes()[0], []byte("put beneath the mounts")).Key
	m.endJustAfterAMount(unix.SIGTERM)
	m.awaitInEveryStore(key)
}

func TestANodeThatIsKilledJustAfterAMountFindsItsCopies(t *testing.T) {
	m := oneCampus(t)
	key := m.Put(m.Nodes()[0], []byte("put beneath the mounts")).Key
	m.endJustAfterAMount(unix.SIGKILL)
	m.awaitInEveryStore(key)
}

func TestAReaderTakesItsCoursesAndEditionsAlongToALateDisk(t *testing.T) {
	t.Parallel()
	f, tree := newFaculty(t, 3), coursetest.Tree{"exam": make([]byte, 100_000)}
	edition := f.publish(tree)
	readers := f.Grow(2)
	follower, reader := readers[0], readers[1]
	f.expect(0, "", "follow", "algebra", "--api", follower.API)
	f.fetch(reader, tree, "")
	var covered []*os.Root
	for _, n := range readers {
		beneath, err := os.OpenRoot(n.DataDir())
		f.must(err)
		defer beneath.Close()
		covered = append(covered, beneath)
	}
	for _, n := range append(f.labs, f.lecturer) {
		f.Kill(n)
	}
	for _, n := range readers {
		f.mount(t.TempDir(), n.DataDir())
	}
	f.everywhere(readers, func(n *localnet.Node) error {
		if _, err := os.Stat(filepath.Join(n.DataDir(), "api-token")); err != nil {
			return err
		}
		if got, err := n.Client.Course(t.Context(), "algebra"); err != nil || got.Key != edition.Key {
			return fmt.Errorf("it serves %+v, %v", got, err)
		}
		return nil
	})
	if _, err := follower.Client.Following(t.Context(), "algebra"); errors.Is(err, client.ErrNotFound) {
		t.Error("it no longer follows the course")
	}
	f.fetch(follower, tree, "unconfirmed")
	for _, beneath := range covered {
		for _, dir := range []string{"cache/", "followed/*/"} {
			if left, _ := fs.Glob(beneath.FS(), dir+blob.KeyOf(tree["exam"]).String()+"*"); len(left) > 0 {
				t.Errorf("no takedown would reach %v", left)
			}
		}
	}
}

// coveredWhileDown returns a plain account's node that is down, the path of its one copy, and the disk that now covers that.
func (m members) coveredWhileDown() (s serviceNode, file, disk string) {
	t := m.T
	s, key := newServiceNode(t), blob.KeyOf([]byte("a copy"))
	_, kill := s.start(t, "127.0.0.1:0")
	kill()
	file, disk = filepath.Join(s.home, "data", "store", key.String()+".6"), t.TempDir()
	m.must(os.WriteFile(file, []byte("a copy"), 0o644))
	m.must(os.Chown(disk, listeningUser, listeningUser))
	m.mount(disk, filepath.Join(s.home, "data"))
	return s, file, disk
}

func TestANodeThatIsShownTheParentOfItsFolderFetchesCoveredCopiesUnaided(t *testing.T) {
	m := members{T: t}
	m.mount(t.TempDir(), t.TempDir())
	s, file, _ := m.coveredWhileDown()
	view := filepath.Join(s.home, "view")
	m.must(os.Mkdir(view, 0o755))
	m.must(unix.Mount(s.home, view, "", unix.MS_BIND, "")) // without the mounts in it, as for the system's service
	t.Cleanup(func() { unix.Unmount(view, unix.MNT_DETACH) })
	addr, _ := s.start(t, "127.0.0.1:0")
	localtest.Eventually(t, func() error {
		if status := s.program.Run(t, "", "status", "--json", "--api", addr); status.Code != 0 || strings.Contains(status.Stdout, "vanished") {
			return fmt.Errorf("%+v", status)
		}
		_, err := os.Stat(file)
		return err
	})
}

func TestANodeWithoutTheRightToMountFindsCopiesThatWereCoveredWhileItWasDown(t *testing.T) {
	m := members{T: t}
	m.mount(t.TempDir(), t.TempDir())
	s, file, disk := m.coveredWhileDown()
	for range 2 { // a restart forgets nothing
		addr, kill := s.start(t, "127.0.0.1:0")
		if status := succeed(t, s.program, "", "status", "--json", "--api", addr); !strings.Contains(status, "mount the disk again while it runs") {
			t.Fatal("it takes the copy beneath the mount for gone: ", status)
		}
		kill()
	}
	m.must(unix.Unmount(filepath.Join(s.home, "data"), 0))
	addr, _ := s.start(t, "127.0.0.1:0")
	m.mount(disk, filepath.Join(s.home, "data"))
	localtest.Eventually(t, func() error {
		if status := s.program.Run(t, "", "status", "--json", "--api", addr); status.Code != 0 || strings.Contains(status.Stdout, "vanished") {
			return fmt.Errorf("after following its advice: %+v", status)
		}
		_, err := os.Stat(file)
		return err
	})
}

func TestANodeThatMayNotWriteBesideItsCredentialRemembersItsDiskAtHome(t *testing.T) {
	t.Parallel()
	m, s, disk := members{T: t}, newServiceNode(t), t.TempDir()
	for _, dir := range []string{"data", "run", "account"} {
		m.must(os.Mkdir(filepath.Join(s.home, dir), 0o700))
		m.must(os.Chown(filepath.Join(s.home, dir), listeningUser, listeningUser))
	}
	m.must(errors.Join(os.Chown(disk, listeningUser, listeningUser), os.Chown(s.home, 0, 0), os.Chmod(s.home, 0o755)))
	m.mount(disk, filepath.Join(s.home, "data"))
	_, kill := s.start(t, "127.0.0.1:0")
	kill()
	m.must(unix.Unmount(filepath.Join(s.home, "data"), 0))
	addr, _ := s.start(t, "127.0.0.1:0")
	if status := succeed(t, s.program, "", "status", "--json", "--api", addr); !strings.Contains(status, "is not mounted") {
		t.Error("it has forgotten its disk: ", status)
	}
}

func TestCopiesThatALateDiskRefusesAreServedAndHandedOver(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{".", "store"} {
		t.Run(dir, func(t *testing.T) {
			m, data := oneCampus(t), []byte("put beneath the mounts")
			m.restartAll(func(n *localnet.Node) error { return os.CopyFS(n.DataDir()+".disk", os.DirFS(n.DataDir())) })
			holders := m.Nodes()
			key := m.Put(holders[0], data).Key
			for _, n := range holders {
				disk := filepath.Join(n.DataDir()+".disk", dir)
				m.mount(disk, disk)
				m.must(unix.Mount("", disk, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
				m.mount(disk, filepath.Join(n.DataDir(), dir))
			}
			m.everywhere(holders, func(n *localnet.Node) error {
				if status, err := n.Client.Status(t.Context()); err != nil || status.Store.Blobs > 0 && !slices.Contains(status.Troubles, "vanished") {
					return fmt.Errorf("it has not seen the disk: %v", err)
				}
				return nil
			})
			m.everywhere(m.Grow(3, "--always-on"), func(n *localnet.Node) error {
				if !m.holds(n, key) {
					return errors.New("it lacks the copy")
				}
				return nil
			})
		})
	}
}

func TestANodeAsksForANewDiskThatBelongsToRootAndCountsAsFailingMeanwhile(t *testing.T) {
	t.Parallel()
	m, s, key := members{T: t}, newServiceNode(t), blob.KeyOf([]byte("a copy"))
	_, kill := s.start(t, "127.0.0.1:0")
	kill()
	data, disk := filepath.Join(s.home, "data"), t.TempDir()
	file := filepath.Join(data, "store", key.String()+".6")
	m.must(errors.Join(os.WriteFile(file, []byte("a copy"), 0o644), os.Chmod(disk, 0o755)))
	addr, _ := s.start(t, "127.0.0.1:0")
	m.mount(disk, data)
	localtest.Eventually(t, func() error {
		if status := s.program.Run(t, "", "status", "--json", "--api", addr).Stdout; !strings.Contains(status, "chown") || !strings.Contains(status, "cannot be read") {
			return errors.New(status)
		}
		return nil
	})
	m.must(os.Chown(disk, listeningUser, listeningUser))
	localtest.Eventually(t, func() error { _, err := os.Stat(file); return err })
}
