package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	drainPoll   = 500 * time.Millisecond
	drainReport = 10 * time.Second
)

type drainCommand struct{ apiFlags }

func (drainCommand) Help() string {
	return `The node stops taking copies, and deletes each of its own once enough other nodes have proved that
they hold the blob. The command returns when none is left; interrupting it does not stop the node.
To change your mind, restart the node.

Examples:

	driftwood drain && sudo systemctl disable --now driftwood driftwood.socket`
}

func (c drainCommand) Run(ctx context.Context) error {
	node := c.client()
	if err := node.Drain(ctx); err != nil {
		return err
	}
	var reported time.Time
	var left int64
	for {
		status, err := node.Status(ctx)
		switch files := max(slices.Index(status.Troubles, "unreadable"), slices.Index(status.Troubles, "vanished")); {
		case err != nil:
			return err
		case status.ID == "": // it is reopening its folder, and will drain on
		case !status.Draining:
			return errors.New("the node has restarted, and takes copies again: drain it anew")
		case status.Drained && c.JSON:
			return printJSON(status)
		case status.Drained:
			fmt.Println("Drained: this machine can go.")
			return nil
		case time.Since(reported) >= drainReport && files >= 0:
			fmt.Fprintln(os.Stderr, status.Warnings[files])
			reported = time.Now()
		case time.Since(reported) >= drainReport && status.Store.Blobs == 0 && slices.Contains(status.Troubles, "disk"):
			fmt.Fprintln(os.Stderr, "its disk takes no write, so it waits until the others can do without its votes; if that lasts, mend the disk, or else stop the node and write it off")
			reported = time.Now()
		case time.Since(reported) >= drainReport && status.Store.Blobs == 0:
			fmt.Fprintln(os.Stderr, "waiting for other machines to take over its keys; if that lasts, some may be missing: run driftwood doctor")
			reported = time.Now()
		case time.Since(reported) >= drainReport:
			fmt.Fprintf(os.Stderr, "%d copies (%v) to hand over\n", status.Store.Blobs, byteSize(status.Store.Bytes))
			if status.Store.Blobs == left && !reported.IsZero() {
				fmt.Fprintln(os.Stderr, "none has left lately: that needs at least three other nodes with room for them")
			}
			reported, left = time.Now(), status.Store.Blobs
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(drainPoll):
		}
	}
}
