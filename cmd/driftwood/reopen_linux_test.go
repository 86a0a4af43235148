package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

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

func (m members) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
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
