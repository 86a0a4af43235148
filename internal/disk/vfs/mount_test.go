package vfs

import (
	"maps"
	"testing"
)

func TestDisksAreCountedByTheFoldersThatTheyShow(t *testing.T) {
	const root = "20 1 0:30 /@ / rw - btrfs\n"
	for name, c := range map[string]struct {
		table string
		disks int
	}{
		"none":                     {"21 20 8:1 / /srv/my rw", 0},
		"a sandbox":                {`21 20 0:30 /@/srv/my\040data /srv/my\040data rw`, 0},
		"one above":                {"21 20 8:1 / /srv rw", 1},
		"stacked btrfs subvolumes": {"22 21 0:30 /@b /srv rw\n21 20 0:30 /@a /srv rw", 2},
		"one twice":                {"21 20 8:1 / /srv rw\n22 21 8:1 / /srv rw", 1},
		"one that another hides":   {`21 20 8:1 / /srv/my\040data rw` + "\n22 20 8:2 / /srv rw", 1},
		"one within another":       {`21 22 8:1 / /srv/my\040data rw` + "\n22 20 8:2 / /srv rw", 2},
	} {
		if disks := parseMounts(root + c.table).disksTo("/srv/my data"); disks != c.disks {
			t.Errorf("%s: %d disks", name, disks)
		}
	}
}

func TestACoveredFolderShowsOnlyThroughAnotherMountOfItsDisk(t *testing.T) {
	const covered = "20 1 8:1 / / rw\n21 20 8:2 / /var/lib/data rw\n"
	for name, c := range map[string]struct {
		table string
		views map[int]string
	}{
		"none":                {"", nil},
		"of the parent":       {"22 20 8:1 /var/lib /run/view rw", map[int]string{0: "/run/view/data"}},
		"of the whole disk":   {"22 20 8:1 / /mnt rw", map[int]string{0: "/mnt/var/lib/data"}},
		"of the new disk":     {"22 20 8:2 / /mnt rw", map[int]string{1: "/mnt"}},
		"of another disk":     {"22 20 8:3 /var/lib /run/view rw", nil},
		"of a like name":      {"22 20 8:1 /var/li /run/view rw", nil},
		"that is covered too": {"22 20 8:1 /var/lib /run/view rw\n23 22 8:3 / /run/view/data rw", nil},
	} {
		if views := parseMounts(covered + c.table).viewsOf("/var/lib/data"); !maps.Equal(views, c.views) {
			t.Errorf("%s: %v", name, views)
		}
	}
}
