package node

import (
	"errors"
	"fmt"

	"driftwood/internal/disk/vfs"
	"driftwood/internal/host/runnote"
	"driftwood/internal/storage/env"
)

// runFolder is the node's note in Config.RunDir. A node does without, at the price that each of its starts is a reboot.
type runFolder struct {
	file    *runnote.File // nil if it has none
	left    []byte        // by the last process
	refusal error         // why it has none, though it should
	// unclaimed takes the place of file. It keeps the node from voting while an earlier process's note cannot be erased.
	unclaimed *runnote.Unclaimed
}

func openRunFolder(config Config) (r runFolder) {
	if config.RunDir != "" {
		r.file, r.left, r.refusal = runnote.Open(config.RunDir, config.Credential.ID.String())
	}
	if r.refusal != nil && !errors.Is(r.refusal, vfs.ErrLocked) {
		r.unclaimed = &runnote.Unclaimed{Dir: config.RunDir, Node: config.Credential.ID.String()}
	}
	return r
}

func (r runFolder) note() env.RunNote {
	switch {
	case r.file != nil:
		return r.file
	case r.unclaimed != nil:
		return r.unclaimed
	}
	return nil
}

// failure runs inside loop.enter.
func (r runFolder) failure() error {
	if r.unclaimed != nil && !r.unclaimed.Erased {
		return fmt.Errorf("it has no vote while its old note is still there: %w", r.refusal)
	}
	if r.file == nil {
		return r.refusal
	}
	return r.file.Failure
}

func (r runFolder) close() error {
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}
