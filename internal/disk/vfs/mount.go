package vfs

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// ErrUnmounted means that a path leads to the bare mount point of a disk. What was written there would be hidden when the disk comes back.
var ErrUnmounted = errors.New("its disk is not mounted")

// MountMark is a directory's own copy of its Record. What lies beneath its disk never has the same. So a directory that shows it
// is the right one on fewer disks too, as when it was moved off its disk, or the disk that it was mounted over has been taken out.
const MountMark = "mounts"

// A Mount is how many disks belong on the way to a directory. With fewer, its path names what lay beneath one of them.
// The zero value is for a directory of which that is not known.
type Mount struct {
	path, from string // only the disks below from count, if that is set
	disks      int
	named      string // see inodeAt: what the path named when they were all there, if they have been
}

// MountOf returns the Mount of a directory as it is now. For a part of the folder, the folder's own disks do not count.
func MountOf(fsys FS, dir string) Mount {
	o, isReal := Watch(fsys).FS.(osFS)
	if !isReal || o.place == "" {
		return Mount{}
	}
	m := Mount{path: filepath.Join(o.place, dir)}
	if dir != "." {
		m.from = o.place
	}
	named := inodeAt(m.path)
	if disks, err := m.count(); err == nil && inodeAt(m.path) == named {
		m.disks, m.named = disks, named
	}
	return m
}

// Record is m in a form that outlasts the process. It is empty if no disk can go.
func (m Mount) Record() string {
	if m.disks <= 0 {
		return ""
	}
	return m.FullRecord()
}

// FullRecord also tells of a directory that has no disk.
func (m Mount) FullRecord() string { return fmt.Sprintln(m.disks, m.path) }

// Expecting returns a Mount that also needs the disks of an earlier Record of the same path.
func (m Mount) Expecting(record string) Mount {
	if disks, ok := m.disksIn(record); ok && disks > m.disks && !m.shows(record) {
		m.disks, m.named = disks, ""
	}
	return m
}

// Exceeds reports whether m has more disks than an earlier FullRecord of the same path.
func (m Mount) Exceeds(record string) bool {
	disks, ok := m.disksIn(record)
	return ok && m.disks > disks
}

// Former opens the directory of an earlier FullRecord, if another mount still shows it. Otherwise it returns nil.
func (m Mount) Former(record string) FS {
	table, _ := readMounts() // or else none is known
	disks, ok := m.disksIn(record)
	if view := table.viewsOf(m.path)[disks]; ok && view != "" && inodeAt(view) != "" {
		if former, err := OS(view); err == nil {
			return former
		}
	}
	return nil
}

func (m Mount) disksIn(record string) (disks int, ok bool) {
	number, path, _ := strings.Cut(record, " ")
	disks, err := strconv.Atoi(number)
	return disks, err == nil && path == m.path+"\n"
}

func (m Mount) shows(record string) bool {
	mark, err := os.ReadFile(filepath.Join(m.path, MountMark))
	return err == nil && string(mark) == record
}

// IsStacked reports whether one disk covers what another has at the path.
func (m Mount) IsStacked() bool { return m.disks > 1 }

// Changed reports whether the path may have come to name another directory.
func (m Mount) Changed() bool { return m.path != "" && (m.named == "" || inodeAt(m.path) != m.named) }

// Check returns nil if as many disks are mounted as belong there, ErrUnmounted if fewer are, and another error if it cannot tell.
func (m Mount) Check() error {
	if m.disks <= 0 || !m.Changed() {
		return nil
	}
	if disks, err := m.count(); err != nil || disks >= m.disks || m.shows(m.Record()) {
		return err
	}
	return ErrUnmounted
}

func (m Mount) count() (int, error) {
	table, err := readMounts()
	return table.disksTo(m.path) - table.disksTo(m.from), err
}

// A mountTable is the lines of Linux's mountinfo.
type mountTable []mountEntry

// A mountEntry shows a folder of a device at a point.
type mountEntry struct{ id, parent, device, folder, point string }

var unescapeMount = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

func parseMounts(text string) (table mountTable) {
	for line := range strings.Lines(text) {
		if f := strings.Split(line, " "); len(f) > 4 {
			table = append(table, mountEntry{f[0], f[1], f[2], unescapeMount(f[3]), unescapeMount(f[4])})
		}
	}
	return table
}

// wayTo lists the mounts that a path leads through, from the root on.
func (t mountTable) wayTo(dir string) (way mountTable) {
	t = slices.DeleteFunc(slices.Clone(t), func(m mountEntry) bool { return m.point != "/" && !strings.HasPrefix(dir+"/", m.point+"/") })
	slices.SortStableFunc(t, func(a, b mountEntry) int { return len(a.point) - len(b.point) }) // a mount hides its siblings further down
	isNext := func(m mountEntry) bool {
		if len(way) == 0 {
			return m.id == m.parent || !slices.ContainsFunc(t, func(p mountEntry) bool { return p.id == m.parent })
		}
		return m.parent == way[len(way)-1].id
	}
	for i := slices.IndexFunc(t, isNext); i >= 0; i = slices.IndexFunc(t, isNext) {
		way = append(way, t[i])
		t = slices.Delete(t, i, i+1)
	}
	return way
}

// viewsOf returns other paths to what a path names with only so many of its disks, as a bind mount of the parent gives one.
func (t mountTable) viewsOf(dir string) map[int]string {
	views, way := map[int]string{}, t.wayTo(dir)
	for i, m := range way {
		for _, v := range t {
			rest, isWithin := strings.CutPrefix(m.folderOf(dir)+"/", strings.TrimSuffix(v.folder, "/")+"/")
			if view := path.Join(v.point, rest); v.device == m.device && isWithin && view != dir && t.leadsTo(view, v) {
				views[way[:i+1].disksTo(dir)] = view
			}
		}
	}
	return views
}

// leadsTo reports whether a path ends on that mount, and on none that covers it.
func (t mountTable) leadsTo(dir string, m mountEntry) bool {
	way := t.wayTo(dir)
	return len(way) > 0 && way[len(way)-1] == m
}

// folderOf is where on its device the mount has a path.
func (m mountEntry) folderOf(dir string) string {
	return path.Join(m.folder, strings.TrimPrefix(dir, m.point))
}

// disksTo counts those that make the path name another folder. One that shows the same again, as a service's sandbox does, is no disk.
func (t mountTable) disksTo(dir string) (disks int) {
	seen := map[string]bool{}
	for _, m := range t.wayTo(dir) {
		folder := m.device + m.folderOf(dir)
		if !seen[folder] && m.point != "/" {
			disks++
		}
		seen[folder] = true
	}
	return disks
}
