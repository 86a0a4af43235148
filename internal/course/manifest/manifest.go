// Package manifest reads and writes the blobs that join other blobs into large files and folders.
// docs/reference/protocol.md defines the format. Every value has one spelling, so equal trees have equal keys.
//
// Manifests come from strangers. Whatever parses has names that are single path elements, and sizes
// that add up without overflow.
package manifest

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"driftwood/client"
	"driftwood/internal/blob"
)

const (
	// MaxPartSize bounds what a reader must hold to verify any byte of a file.
	MaxPartSize = 4 << 20
	// MaxFolderSize bounds the manifests of a folder and all its ancestors together, which is what
	// a walk holds in memory. It allows about 150,000 entries in one folder.
	MaxFolderSize = 16 << 20
	// MaxPartsSize bounds the manifest of a file or a list. It allows a file of about 50 TB.
	MaxPartsSize = 1 << 20
	// MaxDepth bounds the nesting of folders, and so the recursion of a walk.
	MaxDepth = 64
	// MaxCount bounds the entries beneath a folder. Without it, 64 tiny manifests that each name
	// the next one twice would unfold into 2^64 folders.
	MaxCount = 10_000_000

	// maxTotal bounds every size: a petabyte is past any course, and far from overflowing.
	maxTotal = 1 << 50
)

// Malformed returns an error that says how a manifest breaks the format, or contradicts its parent.
func Malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", client.ErrMalformed, fmt.Sprintf(format, args...))
}

// Is reports whether a blob presents itself as the manifest of a file or a folder.
func Is(body []byte) bool { return IsFolder(body) || bytes.HasPrefix(body, []byte(fileHeader)) }

// IsFolder reports whether a blob presents itself as the manifest of a folder.
func IsFolder(body []byte) bool { return bytes.HasPrefix(body, []byte(folderHeader)) }

// eachLine calls parse with a scanner for each line that follows header.
func eachLine(body []byte, header string, limit int, parse func(*line)) error {
	if len(body) > limit {
		return Malformed("%d bytes is over the limit of %d", len(body), limit)
	}
	rest, ok := bytes.CutPrefix(body, []byte(header))
	if !ok {
		return Malformed("it does not start with %q", header)
	}
	for text := range bytes.Lines(rest) {
		text, ended := bytes.CutSuffix(text, []byte("\n"))
		l := line{rest: string(text)}
		parse(&l)
		l.require(ended, "no newline at its end")
		if l.fault != "" {
			return Malformed("line %.200q: %s", text, l.fault)
		}
	}
	return nil
}

// line hands out fields that single spaces divide, and remembers the first fault.
type line struct {
	rest  string
	fault string
}

func (l *line) require(ok bool, fault string) {
	if !ok && l.fault == "" {
		l.fault = fault
	}
}

// field takes a field that is not the last of its line.
func (l *line) field() string {
	field, rest, found := strings.Cut(l.rest, " ")
	l.require(found, "too few fields")
	l.rest = rest
	return field
}

func (l *line) key(field string) blob.Key {
	key, err := blob.ParseKey(field)
	l.require(err == nil, "bad key")
	return key
}

func (l *line) number(field string, limit int64) int64 {
	n, err := strconv.ParseInt(field, 10, 64)
	l.require(err == nil && strconv.FormatInt(n, 10) == field, "bad number")
	l.require(0 <= n && n <= limit, "number out of range")
	return n
}
