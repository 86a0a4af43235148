package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/node"
)

// apiFlags are embedded by every command that talks to a node.
type apiFlags struct {
	API   string `default:"${default_api}" env:"DRIFTWOOD_API" type:"pasted" placeholder:"IP:PORT" help:"The node to ask (default ${default_api})."`
	Token string `env:"DRIFTWOOD_TOKEN" type:"pasted" placeholder:"TOKEN" help:"The node's token, if it is on another machine or is another user's."`
	// JSON gives scripts a form that they can parse; there is no gain to measure. It is off because people read the plain one.
	// Turn it on in scripts. See journal/decisions/switches.md.
	JSON bool `help:"Print JSON, for scripts."`
}

func (f apiFlags) client() *client.Client {
	c := client.New(f.API)
	c.Token = f.Token
	guardAgainstImpostors(c)
	return c
}

// mapPasted reads a value of type "pasted", which may come with the line end or byte order mark of the file that it was kept in.
func mapPasted(line *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := line.Scan.PopValueInto("string", &text); err != nil {
		return err
	}
	text = strings.TrimSpace(strings.TrimPrefix(text, "\uFEFF"))
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return errors.New("it is not one line of UTF-8: copy it again, or save its file as UTF-8")
	}
	target.SetString(text)
	return nil
}

// mapDecimal reads a count or a number. Left to itself, kong would take 010 for 8.
func mapDecimal(line *kong.DecodeContext, target reflect.Value) error {
	token, err := line.Scan.PopValue("number")
	if err != nil {
		return err
	}
	number, err := strconv.ParseUint(token.String(), 10, 32)
	if err != nil {
		return fmt.Errorf("want a whole number from 0 to %d, not %q", uint32(math.MaxUint32), token)
	}
	target.Set(reflect.ValueOf(number).Convert(target.Type()))
	return nil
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

// fractionOfBytes matches such as 500.000, whose point can only have been meant to group digits.
var fractionOfBytes = regexp.MustCompile(`\.\d*\s*[bB]?$`)

func (s *byteSize) UnmarshalText(raw []byte) error {
	text := strings.TrimSpace(string(raw))
	n, err := humanize.ParseBytes(text)
	switch {
	case strings.Contains(text, ","):
		return fmt.Errorf("%q has a comma, which may mark decimals or thousands: write it like 1.5GB or 1500MB", text)
	case err != nil || n > math.MaxInt64 || fractionOfBytes.MatchString(text):
		return fmt.Errorf("%q is not a size: want whole bytes, or a number with a unit, such as 500000, 64MiB or 1.5GB", text)
	}
	*s = byteSize(n)
	return nil
}

func (s byteSize) String() string { return humanize.IBytes(uint64(s)) }

// cacheSize is a byteSize, or "auto".
type cacheSize byteSize

func (s *cacheSize) UnmarshalText(text []byte) error {
	if strings.EqualFold(strings.TrimSpace(string(text)), "auto") {
		*s = node.SpareDisk
		return nil
	}
	return (*byteSize)(s).UnmarshalText(text)
}

// byteRate is a byteSize a second. Links are sold in bits, so it refuses a unit that may mean those.
type byteRate byteSize

var unitOfBits = regexp.MustCompile(`[KMGT]i?b|(?i:bit|bps)`)

func (r *byteRate) UnmarshalText(text []byte) error {
	if unitOfBits.Match(text) {
		return fmt.Errorf("%q looks like bits: give bytes a second, such as 1MB for 8 Mbit/s", text)
	}
	return (*byteSize)(r).UnmarshalText(text)
}

func printJSON(value any) error { return json.NewEncoder(os.Stdout).Encode(value) }
