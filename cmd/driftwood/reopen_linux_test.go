package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/internal/localnet"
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
	m.restartAll(func(*localnet.Node) error { return nil }) // which ends the copying
	m.awaitInEveryStore(key)
}
