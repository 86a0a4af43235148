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
	heading := "" // only the first line that says anything can be one
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		found, err := idsOn(line)
		switch {
		case err == nil:
			ids = append(ids, found...)
		case i == 0 && strings.HasPrefix(line, "sep="): // Excel's note of its separator
		case len(ids) == 0 && heading == "" && mayBeHeading(line):
			heading = line
			fmt.Fprintf(os.Stderr, "Line %d of %s is taken for the heading: %.60q\n", i+1, path, line)
		default:
			return nil, fmt.Errorf("line %d of %s: %w", i+1, path, err)
		}
	}
	return ids, nil
}

// mayBeHeading tells a heading from a row whose id is mistyped, is a spreadsheet's error such as #N/A, or is missing from the last cell.
func mayBeHeading(line string) bool {
	isError := func(cell string) bool { return len(cell) > 1 && cell[0] == '#' }
	cells := strings.FieldsFunc(line, isSeparator)
	return !strings.ContainsFunc(line, unicode.IsDigit) && !slices.ContainsFunc(cells, isError) && !strings.ContainsAny(line[len(line)-1:], ",;\t")
}

func isSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(",;\"'\ufeff", r) }

// idsOn takes a line that has nothing but ids, or just one among other fields.
func idsOn(line string) (ids []ring.ID, _ error) {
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
