package main

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"driftwood/client"
	"driftwood/internal/course/manifest"
)

type getCommand struct {
	Key    keyArg `arg:"" help:"The blob's SHA-256."`
	Output string `short:"o" default:"-" type:"path" placeholder:"FILE" help:"Where to write it (default: standard output)."`
	apiFlags
	retryFlag
}

func (getCommand) Help() string {
	return `Nothing is written until the whole blob has been checked against its key. The exit code is 3 if no such blob was ever stored, and 4 if the network cannot tell just now.

Examples:

	driftwood get $KEY -o notes.pdf
	driftwood get $KEY | sha256sum`
}

func (c getCommand) Validate() error {
	if c.JSON && c.Output == "-" {
		return errors.New("--json and the blob would share standard output: add -o FILE")
	}
	return nil
}

func (c getCommand) Run(ctx context.Context) error {
	node := c.client()
	got, err := client.Retry(ctx, c.Retry, func() (client.Blob, error) { return node.Get(ctx, string(c.Key)) })
	if err != nil {
		return err
	}
	if c.Output == "-" {
		_, err := os.Stdout.Write(got.Data)
		return err
	}
	if err := save(c.Output, got.Data); err != nil || !c.JSON {
		return err
	}
	return printJSON(map[string]any{"key": c.Key, "size": len(got.Data), "hops": got.Hops, "file": c.Output})
}

// save replaces a plain file whole or not at all. It writes through a link, a pipe or a device, and into a file whose folder is not the user's.
func save(path string, data []byte) error {
	old, err := os.Lstat(path)
	mode := fs.FileMode(0o666)
	if err == nil {
		if mode = old.Mode(); !mode.IsRegular() || mode&0o200 == 0 {
			return os.WriteFile(path, data, 0o666)
		}
	}
	partial, err := os.OpenFile(filepath.Join(filepath.Dir(path), manifest.ReservedPrefix+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		return os.WriteFile(path, data, 0o666)
	} else if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if old != nil {
		copyOwner(old, partial)
		_ = partial.Chmod(mode.Perm()) // which the umask has narrowed; some disks have no modes
	}
	_, err = partial.Write(data)
	if err = errors.Join(err, partial.Sync(), partial.Close()); err != nil {
		return err
	}
	return os.Rename(partial.Name(), path)
}
