package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode"

	"driftwood/internal/host/textfile"
	"driftwood/internal/ring"
)

// readIDs returns the ids in a file, or on standard input for "-". It may be a plain list, a spreadsheet's export or lines of members.log.
// A line with no id is an error, unless it is blank, a comment or the heading, so that nobody is left out in silence.
func readIDs(path string) (ids []ring.ID, err error) {
	var text []byte
	if path != "-" {
		text, err = textfile.Read(path)
	} else if text, err = io.ReadAll(os.Stdin); err == nil {
		text, err = textfile.Decode(text)
	}
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		found, err := idsOn(line)
		isHeading := len(ids) == 0 && !strings.ContainsFunc(line, unicode.IsDigit) && len(found) == 0
		if err != nil && !isHeading {
			return nil, fmt.Errorf("line %d of %s: %w", i+1, path, err)
		}
		ids = append(ids, found...)
	}
	return ids, nil
}

// idsOn takes a line that has nothing but ids, or just one among other fields.
func idsOn(line string) (ids []ring.ID, _ error) {
	isSeparator := func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(",;\"'\ufeff", r) }
	fields := strings.FieldsFunc(strings.ToLower(line), isSeparator)
	if at := slices.IndexFunc(fields, beginsComment); at >= 0 {
		fields = fields[:at]
	}
	for _, field := range fields {
		if id, err := ring.ParseID(strings.TrimPrefix(field, "node=")); err == nil {
			ids = append(ids, id)
		}
	}
	switch {
	case len(fields) > 0 && strings.HasPrefix(fields[0], "#"):
		return nil, fmt.Errorf("%.60q may be a comment or a spreadsheet's error: mend the cell, or put a space after a comment's #", line)
	case len(ids) == 0 && len(fields) > 0:
		return nil, fmt.Errorf("%.60q has no member's id, which is 16 hex digits: a spreadsheet must keep ids as text", line)
	case len(ids) > 1 && len(ids) < len(fields):
		return nil, fmt.Errorf("%.60q has several ids among other text: give each a line", line)
	}
	return ids, nil
}

// beginsComment takes a # that stands alone or before an id. A spreadsheet begins its errors with one too, as in #N/A.
func beginsComment(field string) bool {
	rest := strings.TrimLeft(field, "#")
	_, err := ring.ParseID(rest)
	return rest != field && (rest == "" || err == nil)
}
