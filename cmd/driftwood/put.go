package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"driftwood/client"
)

type putCommand struct {
	File string `arg:"" type:"path" help:"The file to store, or - for standard input."`
	apiFlags
	retryFlag
}

func (putCommand) Help() string {
	return `The key is printed only once three nodes have the blob on disk.

Examples:

	driftwood put notes.pdf
	echo hello | driftwood put -
	driftwood put notes.pdf --json | jq .holders`
}

func (c putCommand) Run(ctx context.Context) error {
	data, err := readBlob(c.File)
	if err != nil {
		return err
	}
	node := c.client()
	receipt, err := client.Retry(ctx, c.Retry, func() (client.Receipt, error) { return node.Put(ctx, data) })
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(receipt)
	}
	_, err = fmt.Println(receipt.Key)
	return err
}

// readBlob reads it all, since standard input cannot be read again for a second attempt.
func readBlob(path string) (data []byte, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	data, err = io.ReadAll(io.LimitReader(file, client.MaxBlobSize+1))
	if len(data) > client.MaxBlobSize {
		return nil, fmt.Errorf("%s is %w for one blob of 64 MiB: store it with `driftwood publish`", file.Name(), client.ErrTooLarge)
	}
	return data, err
}
