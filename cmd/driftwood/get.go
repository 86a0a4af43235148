package main

import (
	"context"
	"errors"
	"os"

	"driftwood/client"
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
	if err := os.WriteFile(c.Output, got.Data, 0o666); err != nil || !c.JSON {
		return err
	}
	return printJSON(map[string]any{"key": c.Key, "size": len(got.Data), "hops": got.Hops, "file": c.Output})
}
