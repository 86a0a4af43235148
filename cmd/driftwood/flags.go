package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood/client"
	"driftwood/internal/blob"
)

// apiFlags are embedded by every command that talks to a node.
type apiFlags struct {
	API   string `default:"${default_api}" env:"DRIFTWOOD_API" placeholder:"IP:PORT" help:"The node to ask (default ${default_api})."`
	Token string `env:"DRIFTWOOD_TOKEN" placeholder:"TOKEN" help:"The node's token, if it is on another machine or is another user's."`
	// JSON gives scripts a form that they can parse; there is no gain to measure. It is off because people read the plain one.
	// Turn it on in scripts. No journal entry covers it.
	JSON bool `help:"Print JSON, for scripts."`
}

func (f apiFlags) client() *client.Client {
	c := client.New(f.API)
	c.Token = f.Token
	guardAgainstImpostors(c)
	return c
}

// retryFlag is embedded by the commands that may be told to retry later.
type retryFlag struct {
	Retry time.Duration `default:"10s" placeholder:"TIME" help:"How long to keep trying while the node says to retry later (default ${default}; 0 for one attempt)."`
}

// keyArg is a key on the command line.
type keyArg string

func (k *keyArg) UnmarshalText(text []byte) error {
	_, err := blob.ParseKey(string(text))
	*k = keyArg(text)
	return err
}

// byteSize is a number of bytes with an optional unit, such as 64MiB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size: want bytes with an optional unit, such as 500000, 64MiB or 20GB", text)
	}
	*s = byteSize(n)
	return nil
}

func (s byteSize) String() string { return humanize.IBytes(uint64(s)) }

func printJSON(value any) error { return json.NewEncoder(os.Stdout).Encode(value) }
