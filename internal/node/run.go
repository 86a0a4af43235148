package node

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/host/fileid"
	"driftwood/internal/host/runnote"
	"driftwood/internal/host/snapshot"
	"driftwood/internal/peer"
)

// runFile is an empty file in the data folder that each new run replaces. A note holds only beside the very file of its run.
// So neither a copy of the folder nor a folder on which another run has been, with whatever run folder, passes for a restart.
const runFile = "journal.run"

// runFolder is the node's env.RunNote, in Config.RunDir. A node does without, at the price that each of its starts is a reboot.
// Once the node runs, it is only touched inside loop.enter.
type runFolder struct {
	file    *runnote.File // nil if it has none
	left    []byte        // by the last process
	refusal error         // why it has none, though it should
	// unclaimed takes the place of file. It keeps the node from voting while an earlier process's note cannot be erased.
	unclaimed *runnote.Unclaimed
	anchor    fileid.ID // that of runFile, or "" if there is none
	stale     error     // why runFile is still that of an earlier run. The node does not vote meanwhile

	last     []byte        // the latest note
	diskless bool          // the folder is in memory
	overdue  chan struct{} // is closed when work on the file that was given up has ended. It may be nil

	sessions  *runnote.Memory // or nil
	snapshots snapshot.Watch  // nil if the kernel does not tell this process of them
}

func openRunFolder(config Config, data vfs.FS, known snapshot.Sign) *runFolder {
	r := new(runFolder)
	var err error
	if r.anchor, err = vfs.Identify(data, runFile); vfs.UnlessAbsent(err) != nil {
		r.anchor = noFile()
	}
	if config.RunDir != "" {
		r.file, r.left, r.refusal = runnote.Open(config.RunDir, config.Credential.ID.String(), r.anchor)
		r.diskless = runnote.IsInMemory(config.RunDir)
	}
	if r.refusal != nil && !errors.Is(r.refusal, vfs.ErrLocked) {
		r.unclaimed = &runnote.Unclaimed{Dir: config.RunDir, Node: config.Credential.ID.String()}
	}
	if config.Credential.MayStore && config.KernelRoot != "" {
		var sign snapshot.Sign
		if r.snapshots, sign, _ = snapshot.Open(config.KernelRoot); r.file != nil && r.file.Predates(cmp.Or(sign, known)) {
			r.left = nil
		}
	}
	r.openSessions(config)
	return r
}

// endRunAtSnapshot silences a node whose machine has gone back in time, since it has forgotten votes. Reopen then is a reboot.
func (n *Node) endRunAtSnapshot() {
	if n.run.snapshots == nil {
		return
	}
	if sign, err := n.run.snapshots.Wait(); err == nil {
		n.loop.halt()
		n.endedBy.Store(sign)
		n.log.Warn("this machine seems to have been resumed from a snapshot, so the node starts anew: if it was, write it off before the next vouch")
		n.askToReopen()
	}
}

func noFile() fileid.ID { return fileid.ID(rand.Text()) }

// replaceRunFile needs no block, and no sync, since a note lasts only for one boot. It fails only if the old file is still there.
func replaceRunFile(data vfs.FS) (fileid.ID, error) {
	if err := vfs.RemoveIfThere(data, runFile); err != nil {
		return noFile(), err
	}
	if file, err := data.Create(runFile); err == nil {
		defer file.Close()
		if id, err := file.Identity(); err == nil {
			return id, nil
		}
	}
	return noFile(), nil
}

// bind takes what replaceRunFile returns.
func (r *runFolder) bind(anchor fileid.ID, stale error) {
	r.anchor, r.stale = anchor, stale
	if r.file != nil {
		_ = r.Write(r.last) // which the next sync repeats
	}
}

// use does work on the file, for one who holds the node's lock. It waits once for a folder that hangs, and then refuses until that work has ended.
func (r *runFolder) use(work func() error) error {
	const looks = 30 // so that a pause of the whole process counts as one
	if r.diskless {
		return work()
	}
	if r.isHung() {
		return vfs.ErrHung
	}
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = work()
	}()
	for range looks {
		select {
		case <-done:
			return err
		case <-time.After(vfs.Patience / looks):
		}
	}
	r.overdue = done
	return vfs.ErrHung
}

func (r *runFolder) isHung() bool {
	select {
	case <-r.overdue:
		r.overdue = nil
	default:
	}
	return r.overdue != nil
}

// Write implements env.RunNote. While an older note may still be there, the node must not vote. No change to the data folder
// can outdate that note instead, for a rollback of its volume would undo the change.
func (r *runFolder) Write(note []byte) error {
	r.last = note
	switch file, anchor := r.file, r.anchor; {
	case file != nil:
		return cmp.Or(r.use(func() error { file.Bind(anchor); return file.Write(note) }), r.stale)
	case r.unclaimed != nil:
		return cmp.Or(r.unclaimed.Write(note), r.stale)
	}
	return r.stale
}

func (r *runFolder) failure() error {
	switch {
	case r.stale != nil:
		return fmt.Errorf("it has no vote while it cannot replace this file of its data folder: %w", r.stale)
	case r.unclaimed != nil && !r.unclaimed.Erased:
		return fmt.Errorf("it has no vote while its old note is still there: %w", r.refusal)
	case r.file == nil:
		return r.refusal
	case r.isHung():
		return fmt.Errorf("it has no vote while its old note is still there: %w", vfs.ErrHung)
	}
	return r.file.Failure
}

func (r *runFolder) close() error {
	if r.snapshots != nil {
		defer r.snapshots.Close()
	}
	if r.sessions != nil {
		defer r.sessions.Close()
	}
	if r.file == nil {
		return nil
	}
	return r.use(r.file.Close)
}

// mendRun makes the note and its file again if they have been deleted, or else the next restart would lose the votes.
func (h *housekeeper) mendRun() {
	var anchor fileid.ID
	h.loop.enter(func(peer.Time) {
		if anchor = h.run.anchor; h.run.file != nil {
			file := h.run.file
			_ = h.run.use(func() error { file.Mend(); return nil }) // or else next time
		}
	})
	if data := h.folder.fs; anchor != "" && !data.Hangs() {
		_ = data.Save(runFile, func() error { // or else next time
			if id, err := vfs.Identify(data, runFile); id != anchor && !spool.Passes(err) {
				anchor, stale := replaceRunFile(data)
				h.loop.enter(func(peer.Time) { h.run.bind(anchor, stale) })
			}
			return nil
		})
	}
}
