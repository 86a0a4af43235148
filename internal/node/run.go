package node

import (
	"driftwood/internal/host/runnote"
	"driftwood/internal/storage/env"
)

// runFolder is the node's note in Config.RunDir. A node does without, at the price that each of its starts is a reboot.
type runFolder struct {
	file    *runnote.File // nil if it has none
	left    []byte        // by the last process
	refusal error         // why it has none, though it should
}

func openRunFolder(config Config) (r runFolder) {
	if config.RunDir != "" {
		r.file, r.left, r.refusal = runnote.Open(config.RunDir, config.Credential.ID.String())
	}
	return r
}

func (r runFolder) note() env.RunNote {
	if r.file == nil {
		return nil
	}
	return r.file
}

// failure runs inside loop.enter.
func (r runFolder) failure() error {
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
