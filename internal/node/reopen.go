package node

import (
	"errors"
	"time"

	"driftwood/internal/disk"
	"driftwood/internal/disk/journal"
	"driftwood/internal/disk/store"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/host"
	"driftwood/internal/host/snapshot"
	"driftwood/internal/peer"
	"driftwood/internal/storage"
)

// A node works on the folder that it opened. If the path of the data folder comes to name another, as when a disk is mounted
// late or comes back, no sync succeeds any more (vfs.ErrMoved). The node then starts anew on that other folder, and takes along what it had.

// absentDiskPatience is how long an empty folder that was not mounted there is left alone, since the old one may come back.
// What is known to be a bare mount point is never taken.
const absentDiskPatience = time.Minute

// leastRun keeps a node that meets a bug at every start from spinning.
const leastRun = 2 * time.Second

// folderWatch belongs to the one goroutine that looks at the path.
type folderWatch struct {
	lostAt  time.Time
	refusal string
}

// watchFolder does not block, and does not wait for the old disk: that may hang for good while the path names a sound one.
func (n *Node) watchFolder() {
	if !n.watching.CompareAndSwap(false, true) {
		return
	}
	n.workers.Go(func() {
		defer n.watching.Store(false)
		w, lost := &n.watch, n.folder.check()
		if lost == nil {
			*w = folderWatch{}
			n.shutOut.Store(false)
			return
		} else if w.lostAt.IsZero() {
			w.lostAt = time.Now()
			n.log.Warn("taking no puts until the data folder can be opened again", "why", lost)
		}
		if lost == vfs.ErrUnmounted {
			return
		}
		if time.Since(w.lostAt) < absentDiskPatience && !disk.IsClaimedAt(n.config.DataDir) && !vfs.IsCovered(n.Disk()) {
			return
		}
		err := tryFolder(n.config)
		n.shutOut.Store(err != nil && vfs.IsCovered(n.Disk()))
		switch {
		case err == nil, errors.Is(err, vfs.ErrLocked) && errors.Is(lost, vfs.ErrMoved): // a share that is mounted anew has this node's own lock
			n.askToReopen()
		case err.Error() != w.refusal:
			w.refusal = err.Error()
			n.log.Error("cannot open the data folder again: still trying", "err", err)
		}
	})
}

// tryFolder keeps a node that still serves from stopping for a folder on which it could not start.
func tryFolder(config Config) error {
	f, err := claimFolder(config)
	if err != nil {
		return err
	}
	for _, name := range []string{journalFile, ordersFile} {
		if _, unread := vfs.ReadFile(f.fs, name, 1); !vfs.IsDamage(unread) {
			err = errors.Join(err, vfs.UnlessAbsent(unread))
		}
	}
	return errors.Join(err, store.CheckFolder(f.fs), f.fs.SyncDir("."), f.close())
}

// Moved is closed once the data folder's path names another folder that the node can use, the machine has been rolled back, or see Config.RestartsItself. Its user then calls Reopen.
func (n *Node) Moved() <-chan struct{} { return n.moved }

// IsCovered reports whether a folder that the node can use has been mounted over its own. A user who is about
// to stop it calls Reopen first, since a later process may be unable to read what lies beneath.
func (n *Node) IsCovered() bool {
	return n.folder.fs.Do(n.folder.fs.CheckPath) == vfs.ErrMoved && vfs.IsCovered(n.Disk()) && tryFolder(n.config) == nil
}

// Disk is the open data folder, for what else is kept there.
func (n *Node) Disk() *vfs.Watchdog { return n.folder.fs }

// A legacy is what a node leaves to the one that reopens its data folder. The zero value is none.
type legacy struct {
	folder   *folder
	standing storage.Standing
	members  []peer.Info
	draining bool
	sign     snapshot.Sign // that ended the run, if any did
}

// AskToReopen has Moved deliver, for a node whose id is to change.
func (n *Node) AskToReopen() { n.askToReopen() }

// Reopen closes the node, and starts another at its address, on the folder that the path names now.
func (n *Node) Reopen(config Config) (*Node, error) {
	n.loop.halt() // so that nobody else touches the layers
	if n.isBroken.Load() {
		return n.restart(config)
	}
	left := legacy{folder: n.folder, standing: n.core.Storage.Standing(), members: n.core.Overlay.Remember(), draining: n.drains}
	config.Listen = n.sockets.main.Addr()
	n.reopens = true
	_ = n.Close() // the old disk may fail at anything
	left.sign, _ = n.endedBy.Load().(snapshot.Sign)
	return start(config, left)
}

func (n *Node) endRunAtPanic(report string) {
	n.isBroken.Store(true)
	n.log.Error("the node has met a bug, and starts anew: please report this", "panic", report)
	n.askToReopen()
}

// restart is Reopen for a node whose layers cannot be trusted. The next has only what a new process would, and the order to drain.
func (n *Node) restart(config Config) (*Node, error) {
	config.Listen = n.sockets.main.Addr()
	n.reopens = true
	_ = n.Close() // a kill would be as safe
	time.Sleep(n.started + leastRun - host.Steady())
	sign, _ := n.endedBy.Load().(snapshot.Sign)
	return start(config, legacy{draining: n.drains, sign: sign})
}

// handOver brings the orders, and perhaps the log, into a folder whose journals are not open yet. The copies follow while the node runs.
// It deletes nothing, for the old folder may come back, or be another view of the new one.
func (l legacy) handOver(to *folder) error {
	if l.folder == nil {
		return nil
	}
	from := l.folder.fs
	covered := vfs.IsCovered(from) && to.fs.CheckPath() == nil
	_ = to.store.List() // or else the start fails, when it tries again
	to.store.Inherit(l.folder.store)
	if from.Hangs() {
		return vfs.ErrHung
	}
	var errs []error
	if covered { // no takedown would reach it
		errs = append(errs, from.Do(l.folder.cache.Clear))
	}
	if covered && l.folder.diskless { // so it was the mount point of this very disk
		errs = append(errs, vfs.RemoveIfThere(to.fs, coversFile))
		to.reviewCover()
	}
	if covered && l.standing.HasVotes {
		errs = append(errs, journal.Move(from, to.fs, journalFile))
	}
	return errors.Join(append(errs, copyOrders(from, to.fs))...)
}

func copyOrders(from *vfs.Watchdog, to vfs.FS) error {
	var records []string
	err := from.Do(func() error {
		return journal.Read(from, ordersFile, func(record []byte) { records = append(records, string(record)) })
	})
	if err != nil {
		return vfs.UnlessAbsent(err)
	}
	has := map[string]bool{}
	orders, _, err := journal.Open(to, ordersFile, func(record []byte) { has[string(record)] = true })
	if err != nil {
		return err
	}
	for _, record := range records {
		if !has[record] {
			orders.Append([]byte(record))
		}
	}
	return errors.Join(orders.Sync(), orders.Close())
}
