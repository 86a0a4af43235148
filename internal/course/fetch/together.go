package fetch

import (
	"cmp"
	"sync"
	"time"
)

// A sync of each small file costs as much as getting it. Where one call syncs a whole disk, they wait for that
// together, open and without their names, while the next ones arrive.

const (
	// Two groups, and the window's files and sockets, stay under the lowest usual limit on open files.
	groupSize = 224
	// groupTime keeps the names coming on a slow link.
	groupTime = time.Second
	// Fewer files than leastGroup are synced one by one, since a whole disk's sync waits for other programs' writes too.
	leastGroup = 32
)

// A diskID tells mounted file systems apart.
type diskID [2]int32

// unsynced is a download that lacks only its sync and its name.
type unsynced struct {
	*download
	disk diskID
	err  error
}

type group struct {
	mu       sync.Mutex
	files    []*unsynced
	began    time.Time
	settling sync.Mutex // is taken under mu, so that a slow disk holds up the next group but one
}

func (g *group) add(file *unsynced) error {
	g.mu.Lock()
	if len(g.files) == 0 {
		g.began = time.Now()
	}
	g.files = append(g.files, file)
	if len(g.files) < groupSize && time.Since(g.began) < groupTime {
		g.mu.Unlock()
		return nil
	}
	return g.settleAndUnlock()
}

// settle syncs and names the files that wait, and returns the first failure.
func (g *group) settle() error {
	g.mu.Lock()
	return g.settleAndUnlock()
}

func (g *group) settleAndUnlock() (failure error) {
	files := g.files
	g.files = nil
	g.settling.Lock()
	defer g.settling.Unlock()
	g.mu.Unlock()

	syncAll(files)
	var linked []*unsynced
	for _, f := range files {
		if f.err == nil && f.isUnnamed() {
			f.err, linked = f.giveName(), append(linked, f)
		}
	}
	syncAll(linked) // a folder's sync need not save that a file has a name at all
	for _, f := range files {
		failure = cmp.Or(failure, f.blame(f.conclude(f.err)))
	}
	return failure
}

func syncAll(files []*unsynced) {
	outcomes := map[diskID]error{}
	for _, f := range files {
		err, isSynced := outcomes[f.disk]
		if len(files) < leastGroup {
			err = syncFile(f.file)
		} else if !isSynced {
			err = syncDisk(f.file)
			outcomes[f.disk] = err
		}
		f.err = cmp.Or(f.err, err, checkWritten(f.file))
	}
}
