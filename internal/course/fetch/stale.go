package fetch

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"driftwood/client"
	"driftwood/internal/member/keyfile"
)

// mayBeStale reports whether what is on the disk may be newer than an edition: that is in doubt, or lies in a gap and
// is older than one that this user has fetched. It notes the number of the newest.
func (r Receipts) mayBeStale(edition client.Edition) bool {
	if r == "" {
		return edition.InDoubt
	}
	path := filepath.Join(string(r), "edition-"+hashName(edition.FullName()))
	text, _ := os.ReadFile(path)
	fetched, _ := strconv.ParseUint(string(text), 10, 32) // with no note, the quorum's word is all there is
	if !edition.Confirmed && edition.Number < uint32(fetched) {
		return true
	}
	if edition.Number != uint32(fetched) {
		_ = keyfile.Replace(path, fmt.Append(nil, edition.Number)) // the copy's receipt fails too, and that is reported
	}
	return edition.InDoubt
}

// checkMayChange comes before anything at path is replaced or removed.
func (j *job) checkMayChange(path string) error {
	if !j.mayBeStale {
		return nil
	}
	return fmt.Errorf("%w: %q may be of a newer edition than the one in reach, so it stays: try again later, or fetch to another place", client.ErrRetryLater, filepath.Join(j.root.Name(), path))
}
