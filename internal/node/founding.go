package node

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/peer"
)

// A founder vouches that nothing was ever put, so a second founding would deny every blob. Hence it takes
// a founding record: the authority's order, in this file of the data folder.
//
// The first start puts the order among the node's orders, then the new network in the journal, and then
// deletes the record, each durably, and all before the node sends or hears anything. After a crash in
// between, the next start does what is left. Whoever has been heard has no record any more.
const foundingFile = "founding"

// foundingHolds is how long a founding record is taken at its word. A copy of the prepared folder looks just like
// the first start, so after that it founds with a gap, which a vouch ends.
const foundingHolds = 10 * time.Minute

// Prepare leaves a founding record in a data folder that no node has used.
func Prepare(fsys vfs.FS, founding member.Order) error {
	if _, err := vfs.ReadFile(fsys, foundingFile, 1); !errors.Is(err, fs.ErrNotExist) || disk.WasClaimed(fsys) {
		return errors.New("it has been used: name a new or empty folder with --data")
	}
	if err := disk.CheckNotForeign(fsys); err != nil {
		return fmt.Errorf("%w: name a new or empty folder with --data", err)
	}
	if err := vfs.WriteFile(fsys, foundingFile, founding.Marshal()); err != nil {
		return errors.Join(err, vfs.RemoveIfThere(fsys, foundingFile))
	}
	return nil
}

// readFounding returns the folder's founding record, or nil if it has none.
func readFounding(fsys vfs.FS, credential member.Credential) (*member.Order, error) {
	text, err := vfs.ReadFile(fsys, foundingFile, int64(member.MaxOrder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	order, ok := credential.Network.ParseOrder(text)
	switch {
	case !ok || order.Kind != member.Found:
		return nil, errors.New("its founding record is damaged, or is not from this credential's authority: check --credential and --data")
	case !credential.MayStore:
		return nil, errors.New("it is prepared for a network's first node, which needs the right to store: get a credential from `driftwood authority issue`")
	}
	return &order, nil
}

// spendFounding runs inside loop.enter, once the layers have started. It alone waits for the disk in
// there, for that is what keeps the node silent meanwhile.
func (n *Node) spendFounding(now peer.Time, founding member.Order, founder bool) error {
	if !founder && !n.core.Founded {
		return fmt.Errorf("it has a founding record, but a node has used it before: empty it of all but the file %q", foundingFile)
	}
	if founder && n.journal.Size() == 0 {
		return errors.New("storage has not recorded the founding")
	}
	n.core.Orders.Submit(now, founding)
	if err := n.orderFile.Sync(); err != nil {
		return err
	}
	if err := n.journal.Journal.Sync(); err != nil {
		return err
	}
	if err := n.folder.fs.Remove(foundingFile); err != nil {
		return err
	}
	n.log.Info("founded the network")
	return n.folder.fs.SyncDir(".")
}
