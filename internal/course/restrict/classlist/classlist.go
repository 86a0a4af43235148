// Package classlist reads the readers of a course from a file: one on each line, or a spreadsheet's export.
// A wrong name lets a stranger in or shuts a student out, so whatever could be meant in two ways is refused, with its line.
package classlist

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"driftwood/internal/host/textfile"
	"driftwood/internal/member"
)

// headings are those of a column of login names, as simplified spells them. An earlier group wins over a later one.
var headings = [][]string{
	strings.Fields("login loginname loginid sisloginid username netid uid readerkey benutzername anmeldename kennung identifiant nomdutilisateur usuario nombredeusuario gebruikersnaam"),
	strings.Fields("reader readers"),
	strings.Fields("user userid account"),
	strings.Fields("email emailaddress mail emailadresse courriel adressedecourriel correo correoelectrónico"),
}

// surnames are the headings that a person may be called too.
var surnames = strings.Fields("reader readers user account")

// loneHeadings say nothing of which column to take, but at the top of the only one they are nobody's name.
var loneHeadings = strings.Fields("name names student students logins usernames users emails id class")

// A List has each reader once, in lower case.
type List struct {
	Readers []string
	Column  string // its heading or number, if there were several
	Skipped []int  // the lines that have something, but no reader
}

type row struct {
	line    int
	cells   []string
	written int // cells, with the empty ones at its end
}

// Parse takes the column that is given by its heading or number, or else finds it.
func Parse(saved []byte, column string) (List, error) {
	text, err := textfile.Decode(saved)
	if err != nil {
		return List{}, err
	}
	if bytes.ContainsRune(text, 0) {
		return List{}, errors.New(`it is not plain text: in your spreadsheet, save it as "CSV UTF-8"`)
	}
	rows, err := split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
	if err != nil {
		return List{}, err
	}
	header, at, err := findColumn(rows, column)
	if err != nil {
		return List{}, err
	}
	list, top := List{Column: column}, row{written: narrowest(rows, at)}
	if header >= 0 {
		top = rows[header]
	}
	if header >= 0 && width(rows) > 1 {
		list.Column = top.cells[at]
	}
	for _, r := range rows[header+1:] {
		if slices.Equal(r.cells, top.cells) { // the next page's, or that of a list which was appended
			continue
		}
		if err := cmp.Or(r.checkFits(top, at), list.add(r, at)); err != nil {
			return List{}, fmt.Errorf("line %d: %w", r.line, err)
		}
	}
	if list.Readers = slices.Compact(slices.Sorted(slices.Values(list.Readers))); len(list.Readers) == 0 {
		return List{}, errors.New("it names nobody")
	}
	return list, nil
}

var (
	// Excel reads a first line such as sep=; as the separator.
	separatorLine = regexp.MustCompile(`^"?sep=(.)"?\n`)
	roundedNumber = regexp.MustCompile(`(?i)^\d[.,]\d+e\+\d+$|^\d+[.,]0+$|^\d{1,3}(,\d{3})+$`)
	memberID      = regexp.MustCompile(`^[0-9a-f]{16}$`)
	// Some exports write a text as a formula, to keep its leading zeros.
	textFormula = regexp.MustCompile(`^="(.*)"$`)
	// A spreadsheet's errors, such as #N/A, #NV or #DIV/0!, begin as comments do.
	cellError = regexp.MustCompile(`^#(N/?[ABDV]|[\p{Lu}¡¿/0_.]+[!?])$`)
)

// narrowest is how many cells a row of a table with no headings should have.
func narrowest(rows []row, at int) int {
	least := math.MaxInt
	for _, r := range rows {
		if len(r.cells) > at {
			least = min(least, r.written)
		}
	}
	return least
}

// checkFits fails if the readers' column may be another in this row than under the headings.
func (r row) checkFits(top row, at int) error {
	if top.cells != nil && len(r.cells) > len(top.cells) || at > 0 && r.written > top.written {
		return errors.New("it has more columns than the lines above it: put quotes around a cell that has a comma or a semicolon")
	}
	if len(top.cells) > 1 && at < len(top.cells) && slices.ContainsFunc(r.cells, func(cell string) bool { return cell == top.cells[at] }) {
		return errors.New("these seem to be the headings of another list: put all its columns in the order of the first")
	}
	return nil
}

func (l *List) add(r row, at int) error {
	if at >= len(r.cells) || r.cells[at] == "" {
		l.Skipped = append(l.Skipped, r.line)
		return nil
	}
	name := member.FoldName(r.cells[at])
	bare := name[strings.LastIndex(name, "/")+1:] // a campus may have spaces
	switch {
	case !utf8.ValidString(r.cells[at]):
		return fmt.Errorf(`%+q is not in UTF-8: save the file as "CSV UTF-8"`, r.cells[at])
	case roundedNumber.MatchString(name):
		return fmt.Errorf("the spreadsheet has made %q of a login name: format that column as text, and export it again", name)
	case memberID.MatchString(name):
		return fmt.Errorf("%s is a machine's id, which opens nothing: list a login name, or what `driftwood course reader-key` prints there", name)
	case simplified(bare) == "" || strings.HasPrefix(name, "#") || strings.ContainsAny(bare, `,;"<>`) || strings.ContainsFunc(bare, isBlank):
		return fmt.Errorf("%.100q is no login name: remove that line, or name the right column with --column", r.cells[at])
	}
	l.Readers = append(l.Readers, name)
	return nil
}

func isBlank(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) }

// split takes the separator that gives the most rows of one width.
func split(text string) (best []row, err error) {
	separators := ",;\t|"
	if match := separatorLine.FindStringSubmatch(text); match != nil {
		separators, text = match[1], text[len(match[0])-1:]
	}
	most := math.MinInt
	for _, separator := range separators {
		rows, doubt := splitBy(text, separator)
		if score := agreement(rows); score > most {
			best, err, most = rows, doubt, score
		}
	}
	return best, err
}

// agreement is the most cells that rows of one width, above one, have together.
func agreement(rows []row) (most int) {
	cells := map[int]int{}
	for _, r := range rows {
		if n := len(r.cells); n > 1 {
			cells[n] += n
			most = max(most, cells[n])
		} else if strings.ContainsAny(r.cells[0], ",;\t|") {
			most--
		}
	}
	return most + len(rows)
}

// splitBy leaves out comments, empty rows, and the empty cells at the end of a row. It forgives a stray quote unless that may have swallowed rows.
func splitBy(text string, separator rune) (rows []row, doubt error) {
	newReader := func(isLazy bool) *csv.Reader {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes, reader.TrimLeadingSpace = separator, -1, isLazy, separator != '\t'
		return reader
	}
	_, strictErr := newReader(false).ReadAll()
	var hashed int // the first line that may be a comment, or a row whose first cell begins with #
	for reader := newReader(true); ; {
		cells, err := reader.Read()
		if err == io.EOF {
			if hashed > 0 && (width(rows) > 1 || len(rows) == 0) {
				doubt = cmp.Or(doubt, fmt.Errorf("line %d may be a comment or a student: take the # out of its cells, or put a space after a comment's", hashed))
			}
			return rows, doubt
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		if strictErr != nil && doubt == nil && strings.Contains(strings.Join(cells, ""), "\n") {
			doubt = fmt.Errorf("line %d: a quote there is not closed, or another is out of place", line)
		}
		switch r := (row{line, trimmed(cells), len(cells)}); {
		case len(r.cells) == 0:
		case !isComment(r.cells):
			rows = append(rows, r)
		case strings.HasPrefix(r.cells[0], "# "):
		case isInCapitals(r.cells[0]): // as errors are in every language
			doubt = cmp.Or(doubt, fmt.Errorf("line %d may be a comment or a spreadsheet's error: mend the cell, or put a space after a comment's #", line))
		case len(r.cells) > 1:
			hashed = cmp.Or(hashed, line)
		}
	}
}

func isInCapitals(cell string) bool {
	return strings.ContainsFunc(cell, unicode.IsUpper) && !strings.ContainsFunc(cell, unicode.IsLower)
}

func trimmed(cells []string) []string {
	for i, cell := range cells {
		cells[i] = textFormula.ReplaceAllString(strings.TrimFunc(cell, isBlank), "$1")
	}
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// isComment spares a column of numbers that is headed "#", and a formula that has failed.
func isComment(cells []string) bool {
	return strings.HasPrefix(cells[0], "#") && (cells[0] != "#" || len(cells) == 1) && !cellError.MatchString(cells[0])
}

func width(rows []row) (most int) {
	for _, r := range rows {
		most = max(most, len(r.cells))
	}
	return most
}

func simplified(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return r
		}
		return -1
	}, member.FoldName(heading))
}

// findColumn returns the row of the headings, or -1, and the column of the readers.
func findColumn(rows []row, column string) (header, at int, _ error) {
	number, err := strconv.Atoi(column)
	switch {
	case len(rows) == 0:
		return -1, 0, nil
	case err == nil && (number < 1 || number > width(rows)):
		return 0, 0, fmt.Errorf("it has no column %d, but %d in all", number, width(rows))
	case err == nil:
		if header, _, err = findHeading(rows, slices.Concat(headings...)); !errors.Is(err, errMayBeAName) {
			err = nil
		}
		return header, number - 1, err
	case column != "":
		if header, at, err = findHeading(rows, []string{simplified(column)}); header < 0 {
			err = fmt.Errorf("no column is headed %q", column)
		}
		return header, at, err
	}
	for _, group := range headings {
		if header, at, err = findHeading(rows, group); header >= 0 {
			return header, at, err
		}
	}
	if width(rows) > 1 {
		return 0, 0, fmt.Errorf("it has %d columns, and none is headed Username, Login or Email: say which has the login names with --column, by its heading or number, or write one name on each line", width(rows))
	}
	header, _, _ = findHeading(rows, loneHeadings)
	return header, 0, nil
}

var errMayBeAName = errors.New("may be a heading or a student's name: give the table a first line in which Username heads the login names")

// findHeading returns -1 unless a row has one of some headings, and only titles come before it. So a student who is called "user" heads nothing.
func findHeading(rows []row, wanted []string) (header, at int, _ error) {
	isWanted, isTable := func(cell string) bool { return slices.Contains(wanted, simplified(cell)) }, width(rows) > 1
	for i, r := range rows {
		if at = slices.IndexFunc(r.cells, isWanted); at >= 0 && (!isTable || len(r.cells) > 1) {
			if other := slices.IndexFunc(r.cells[at+1:], isWanted); other >= 0 {
				return i, at, fmt.Errorf("line %d: both %q and %q could have the login names: say which with --column", r.line, r.cells[at], r.cells[at+1+other])
			}
			if isTable && slices.Contains(surnames, simplified(r.cells[at])) && hasSurnames(rows[i+1:], at) {
				return i, at, fmt.Errorf("line %d: %q %w", r.line, r.cells[at], errMayBeAName)
			}
			return i, at, nil
		}
		if !isTitle(r, rows[len(rows)/2:]) {
			break
		}
	}
	return -1, 0, nil
}

// isTitle reports whether a row has fewer cells than those further down, or in a single column is no name.
func isTitle(r row, below []row) bool {
	return len(r.cells) < width(below) || slices.Contains(r.cells, "") || len(r.cells) == 1 && strings.ContainsFunc(r.cells[0], isBlank) && !strings.Contains(r.cells[0], "/")
}

// hasSurnames reports whether most of a column is written as names are, and as login names seldom are.
func hasSurnames(rows []row, at int) bool {
	count := 0
	for _, r := range rows {
		if at < len(r.cells) && capitalised.MatchString(r.cells[at]) {
			count++
		}
	}
	return 2*count > len(rows)
}

var capitalised = regexp.MustCompile(`^\p{Lu}[\p{L}' -]*\p{Ll}$`)
