package main

import (
	"context"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"driftwood/internal/disk/migrate/format1"
	"driftwood/internal/disk/vfs"
)

type importCommand struct {
	Folders []string `arg:"" name:"folder" help:"The data folders of v0.2.0's nodes."`
	courseFlags
}

func (importCommand) Help() string {
	return `Every key and sha256sum stays the same. Course names do not carry over, so each is printed with its key.
The folders are not changed, and the command may be repeated. A node opens folders of any later version by itself.
Name all folders together: one alone may lack a course's newest edition, or a takedown.

Example:

	driftwood import /mnt/labs/*/data`
}

func (c importCommand) Run(ctx context.Context) error {
	var folders []*format1.Folder
	for _, dir := range c.Folders {
		folder, err := openFormat1(dir)
		if err != nil {
			return fmt.Errorf("cannot import %s: %w", dir, err)
		}
		folders = append(folders, folder)
	}
	node := c.client()
	if _, err := node.Status(ctx); err != nil { // a node that was never there is not worth waiting for
		return err
	}
	bar := newProgressBar("Importing")
	report, err := format1.Import(ctx, c.store(node), folders, bar)
	bar.End()
	if err != nil {
		return err
	}

	if c.JSON {
		err = printJSON(report)
	} else {
		printImport(report)
	}
	if len(report.Unreadable) > 0 {
		return fmt.Errorf("%d copies are damaged or cannot be read: import the folders of the other nodes too", len(report.Unreadable))
	}
	return err
}

func openFormat1(dir string) (*format1.Folder, error) {
	if _, err := os.Stat(dir); err != nil { // or vfs would make it
		return nil, err
	}
	fsys, err := vfs.OS(dir)
	if err != nil {
		return nil, err
	}
	return format1.Open(fsys)
}

func printImport(report format1.Report) {
	fmt.Printf("Imported %d blobs of %s in all, and left out %d that were taken down.\n", report.Blobs, humanize.Bytes(uint64(report.Bytes)), report.TakenDown)
	for _, edition := range report.Courses {
		fmt.Printf("%s  edition %d of %s\n", edition.Key, edition.Number, edition.Name)
	}
	for _, key := range report.Takedowns {
		fmt.Printf("%s  was taken down: take it down in this network too\n", key)
	}
	for _, key := range report.Unreadable {
		fmt.Printf("%s  unreadable\n", key)
	}
}
