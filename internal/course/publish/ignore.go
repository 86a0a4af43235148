package publish

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"

	"driftwood/internal/host/textfile"
)

const (
	// IgnoreFile lists what is not to be published from its folder and those beneath, in the syntax of .gitignore.
	IgnoreFile = ".driftwoodignore"
	// maxIgnoreSize is tens of thousands of lines.
	maxIgnoreSize = 1 << 20
)

// rule is a line of an ignore file.
type rule struct {
	folder      string // where the file lies: a path from the root that ends in a slash, or is empty
	toRoot      string // or, if it lies above the root, the path from there to the root, with a slash at its end
	glob        string // for a path from there
	foldersOnly bool
	letsIn      bool // the line starts with "!"
}

// rules are those in force in a folder, the weakest first.
type rules []rule

// decide returns the rule that has the last word on a path from the root.
func (rs rules) decide(path string, isFolder bool) (decisive rule, found bool) {
	path = norm.NFC.String(path) // a Mac spells accents in names otherwise than in text
	for _, r := range slices.Backward(rs) {
		if (isFolder || !r.foldersOnly) && doublestar.MatchUnvalidated(r.glob, r.toRoot+strings.TrimPrefix(path, r.folder)) {
			return r, true
		}
	}
	return rule{}, false
}

// asksForHidden tells "!.htaccess" from "!*/", which is not written with .git in mind. A file above the root may be a stranger's, so it cannot ask.
func (r rule) asksForHidden() bool {
	if !r.letsIn || r.toRoot != "" {
		return false
	}
	name := path.Base(r.glob)
	return strings.HasPrefix(name, ".") || !strings.ContainsAny(name, "*?[")
}

// rulesAbove reads the ignore files of the folders that hold root, so that one week of a course leaves out what the whole would.
func rulesAbove(root string) (above rules, _ error) {
	dir, err := filepath.Abs(root)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	for toRoot := ""; dir != filepath.Dir(dir); {
		dir, toRoot = filepath.Dir(dir), norm.NFC.String(filepath.Base(dir))+"/"+toRoot
		outer, err := os.OpenRoot(dir)
		if err != nil { // a folder that the user may only pass through is no part of their course
			break
		}
		found, err := readRules(outer, "")
		outer.Close()
		if err != nil {
			return nil, at(filepath.Join(dir, IgnoreFile), err)
		}
		for i := range found {
			found[i].toRoot = toRoot
		}
		above = append(found, above...)
	}
	return above, nil
}

// misnamedIgnoreFile matches what editors make of IgnoreFile's name, and a slip in its case.
var misnamedIgnoreFile = regexp.MustCompile(`(?i)^\.?driftwoodignore(\.txt|\.rtf)?$`)

// readRules reads the ignore file of dir, if it has one. folder is its path from the root.
func readRules(dir *os.Root, folder string) (rules, error) {
	if _, err := dir.Lstat(IgnoreFile); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	f, _, err := openFile(dir, IgnoreFile)
	if errors.Is(err, errChanged) {
		return nil, errors.New("it must be a plain file, and no link")
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	saved, err := io.ReadAll(io.LimitReader(f, maxIgnoreSize+1))
	if err != nil {
		return nil, err
	}
	return decodeRules(saved, folder)
}

func decodeRules(saved []byte, folder string) (rules, error) {
	if len(saved) > maxIgnoreSize {
		return nil, fmt.Errorf("it may have %d bytes at most", maxIgnoreSize)
	}
	text, err := textfile.Decode(saved)
	if err != nil {
		return nil, err
	}
	return parseRules(norm.NFC.String(string(text)), norm.NFC.String(folder))
}

var (
	lineEnd = regexp.MustCompile(`\r\n?|\n`)
	// windowsPath matches a backslash that escapes nothing special, and so was meant to divide folders.
	windowsPath = regexp.MustCompile(`\\[\pL\pN_]`)
	// plainBraces keeps the glob library from reading {a,b} as a choice, which Git does not.
	plainBraces = strings.NewReplacer(`\{`, `\{`, `\}`, `\}`, `{`, `\{`, `}`, `\}`)
)

func parseRules(text, folder string) (parsed rules, _ error) {
	for i, line := range lineEnd.Split(text, -1) {
		pattern := strings.TrimSpace(line)
		if strings.HasSuffix(line, `\ `) {
			pattern += " "
		}
		if pattern == "" || strings.HasPrefix(pattern, "#") {
			continue
		}
		r, err := parseRule(pattern, folder)
		if err != nil {
			return nil, fmt.Errorf("line %d, %q: %w", i+1, line, err)
		}
		parsed = append(parsed, r)
	}
	return parsed, nil
}

// parseRule refuses what Git would let match nothing, since the file that was meant would then be published for good.
func parseRule(pattern, folder string) (rule, error) {
	r := rule{folder: folder}
	pattern, r.letsIn = strings.CutPrefix(plainBraces.Replace(pattern), "!")
	pattern, r.foldersOnly = strings.CutSuffix(pattern, "/")
	r.glob = "**/" + pattern
	if strings.Contains(pattern, "/") {
		r.glob = strings.TrimPrefix(path.Clean(pattern), "/")
	}
	if strings.HasSuffix(pattern, "/**") { // what is inside, and not the folder itself
		r.glob += "/*"
	}
	switch {
	case !utf8.ValidString(pattern) || strings.ContainsRune(pattern, 0):
		return r, errors.New("save the file as UTF-8")
	case windowsPath.MatchString(pattern):
		return r, errors.New(`divide folders by / and not by \`)
	case !doublestar.ValidatePattern(r.glob):
		return r, errors.New(`it has a [ with no ], or ends in \`)
	}
	return r, nil
}
