package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"driftwood/internal/lab/check"
	"driftwood/internal/lab/record"
)

// profiledHosts says of which share of the hosts the profiles are gathered: they weigh as much as a digest.
const profiledHosts = 20

// gather leaves in a folder the part of a host's output that is small enough to collect from hundreds.
func gather(out, into string, host int) error {
	name := fmt.Sprint("host-", host)
	if err := os.MkdirAll(into, 0o755); err != nil {
		return err
	}
	if err := writeDigest(filepath.Join(out, name+record.Extension), filepath.Join(into, name+record.Extension)); err != nil {
		return err
	}
	entries, err := os.ReadDir(out)
	for _, entry := range entries {
		if host%profiledHosts == 0 && filepath.Ext(entry.Name()) == ".pprof" {
			profile, unread := os.ReadFile(filepath.Join(out, entry.Name()))
			err = errors.Join(err, unread, os.WriteFile(filepath.Join(into, entry.Name()), profile, 0o644))
		}
	}
	return errors.Join(err, os.WriteFile(filepath.Join(into, "done"), nil, 0o644))
}

func writeDigest(from, to string) error {
	whole, err := os.Open(from)
	if err != nil {
		return err
	}
	defer whole.Close()
	var digest bytes.Buffer
	if err := check.Digest(&digest, whole); err != nil {
		return err
	}
	return os.WriteFile(to, digest.Bytes(), 0o644)
}
