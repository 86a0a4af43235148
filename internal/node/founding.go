package node

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/host"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/storage/keyindex"
)

// A founder vouches that nothing was ever put, so a second founding would deny every blob. Hence it takes
// a founding record: the authority's order, in this file of the data folder.
//
// The first start puts the order among the node's orders, then the new network in the journal, and then
// deletes the record, each durably, and all before the node sends or hears anything. After a crash in
// between, the next start does what is left. Whoever has been heard has no record any more.
const foundingFile = "founding"

// originFile tells the founding record from its copies: see originOf.
const originFile = "founding.origin"

// foundingHolds is how long even the original record is taken at its word, since a snapshot of the file system keeps its identity.
const foundingHolds = 10 * time.Minute

// originOf names the very file that is a folder's founding record, in this boot of the machine.
func originOf(fsys vfs.FS) (string, error) {
	boot, bootErr := host.Boot()
	id, err := vfs.Identify(fsys, foundingFile)
	return boot + " " + string(id), errors.Join(err, bootErr)
}

// partIn returns the part of a node that starts from a prepared folder. It is the founder only if that is proved.
func partIn(fsys vfs.FS, founding member.Order) keyindex.Founding {
	const longest = 512
	noted, _ := vfs.ReadFile(fsys, originFile, longest) // what cannot be read matches nothing
	if origin, err := originOf(fsys); err != nil || origin != string(noted) || time.Since(founding.Time()).Abs() > foundingHolds {
		return keyindex.FoundersHeir
	}
	return keyindex.Founder
}

// Prepare leaves a founding record in a data folder that no node has used.
func Prepare(fsys vfs.FS, founding member.Order) error {
	if _, err := vfs.ReadFile(fsys, foundingFile, 1); !errors.Is(err, fs.ErrNotExist) || disk.WasClaimed(fsys) {
		return errors.New("it has been used: name a new or empty folder with --data")
	}
	if err := disk.CheckNotForeign(fsys); err != nil {
		return fmt.Errorf("%w: name a new or empty folder with --data", err)
	}
	if err := writeFounding(fsys, founding); err != nil {
		return errors.Join(err, vfs.RemoveIfThere(fsys, foundingFile))
	}
	return nil
}

func writeFounding(fsys vfs.FS, founding member.Order) error {
	if err := vfs.WriteFile(fsys, foundingFile, founding.Marshal()); err != nil {
		return err
	}
	origin, err := originOf(fsys)
	if err != nil {
		return err
	}
	return vfs.WriteFile(fsys, originFile, []byte(origin))
}

// eraseFounding empties the record before it deletes it, since another folder may have a hard link to it.
func eraseFounding(fsys vfs.FS) error {
	record, err := fsys.Edit(foundingFile)
	if err != nil {
		return err
	}
	if err := errors.Join(record.Truncate(0), record.Sync(), record.Close()); err != nil {
		return err
	}
	if err := errors.Join(fsys.Remove(foundingFile), vfs.RemoveIfThere(fsys, originFile)); err != nil {
		return err
	}
	return fsys.SyncDir(".")
}

// readFounding returns the folder's founding record, or nil if it has none, or one that is spent.
func readFounding(fsys vfs.FS, credential member.Credential) (*member.Order, error) {
	text, err := vfs.ReadFile(fsys, foundingFile, int64(member.MaxOrder))
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 {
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
	isHeir := n.core.Storage.Index.HasRebooted()
	if !isHeir {
		founding.Founder = n.config.Credential.ID
	}
	n.core.Orders.Submit(now, founding)
	if err := n.orderFile.Sync(); err != nil {
		return err
	}
	if err := n.journal.Journal.Sync(); err != nil {
		return err
	}
	if isHeir {
		n.log.Warn("the prepared folder may be a copy, since it was copied, moved, or started late or after a reboot: " +
			"if no other copy has ever started, run `driftwood authority vouch`, which puts wait for")
	} else {
		n.log.Info("founded the network")
	}
	return eraseFounding(n.folder.fs)
}
