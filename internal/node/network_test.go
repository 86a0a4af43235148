package node

import (
	"errors"
	"testing"

	"driftwood/internal/disk/vfs"
)

func TestAFolderStartsInItsOwnNetworkAndInNoOther(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*vfs.Mem){
		"as it is":              func(*vfs.Mem) {},
		"of an earlier version": func(m *vfs.Mem) { m.Remove(networkFile) },
		"with a damaged mark":   func(m *vfs.Mem) { m.Flip(networkFile, 1) },
		"without its orders":    func(m *vfs.Mem) { m.Remove(ordersFile) },
	} {
		t.Run(name, func(t *testing.T) {
			own := newLoneFleet(t).config()
			run := func(config Config) error {
				n, err := Start(config)
				if err == nil {
					n.Close()
				}
				return err
			}
			stranger := newLoneFleet(t).config()
			if stranger.Disk = own.Disk; run(stranger) == nil {
				t.Fatal("another network's founding record was taken")
			}
			if err := run(own); err != nil {
				t.Fatal(err)
			}
			harm(own.Disk.(*vfs.Mem))
			if err := run(stranger); !errors.Is(err, errOtherNetwork) {
				t.Errorf("with another network's credential: %v", err)
			}
			if err := run(own); err != nil {
				t.Errorf("with its own credential: %v", err)
			}
		})
	}
}
