package node

import (
	"bytes"
	"errors"
	"io/fs"

	"driftwood/internal/disk/journal"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
)

// networkFile names the network that a data folder belongs to. Histories are not signed, so those of another
// network would overrule this one's. It has the authority's key twice, to tell damage from news.
const networkFile = "network"

var errOtherNetwork = errors.New("it belongs to another network than the credential does: check --credential, or move the folder away if that network is no more")

// CheckNetwork refuses the folder of another network, and changes nothing in it.
func CheckNetwork(fsys vfs.FS, network member.Network) error {
	text, _ := vfs.ReadFile(fsys, networkFile, int64(2*len(network)))
	if half := len(network); len(text) == 2*half && bytes.Equal(text[:half], text[half:]) && !bytes.Equal(text[:half], make([]byte, half)) {
		if !bytes.Equal(text[:half], network[:]) {
			return errOtherNetwork
		}
		return nil
	}
	// The folder is older than that file, or has lost it. But every node has the order that founded its network.
	some, own := false, false
	err := journal.Read(fsys, ordersFile, func(record []byte) {
		if some = true; !own {
			_, own = network.ParseOrder(record)
		}
	})
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case some && !own:
		return errOtherNetwork
	}
	return nil
}

// bindNetwork marks a folder that CheckNetwork has passed. If the disk is full, the next start does it.
func bindNetwork(fsys vfs.FS, network member.Network) {
	own := bytes.Repeat(network[:], 2)
	if text, _ := vfs.ReadFile(fsys, networkFile, int64(len(own))); !bytes.Equal(text, own) {
		_ = vfs.WriteFile(fsys, networkFile, own)
	}
}
