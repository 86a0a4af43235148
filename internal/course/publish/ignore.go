package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"driftwood/internal/host/textfile"
)

const (
	// IgnoreFile lists what is not to be published from its folder and those beneath, in the syntax of .gitignore.
	IgnoreFile = ".driftwoodignore"
	// maxIgnoreSize is tens of thousands of lines.
	maxIgnoreSize = 1 << 20
)

// An ignoreFile is where some rules come from.
type ignoreFile struct {
	path    string // on the disk
	folder  string // where it lies: a path from the root that ends in a slash, or is empty
	toRoot  string // or, if it lies above the root, the path from there to the root, with a slash at its end
	anyCase []bool // whether its disk ignores case, as Git then does: both answers, if that is unknown
	utf16   bool
	byLink  bool // it lies above the root only by way of a link
}

// A rule is a line of an ignore file. It has two readings. Git's goes byte by byte. The writer's goes by letters, however their
// accents are spelled, and forgives indentation and "./". Each is made once for each of its file's anyCase.
// A line leaves out what any reading matches, and lets in only what all do.
type rule struct {
	file           *ignoreFile
	number         int
	text           string
	asGit, asMeant []glob
	letsIn         bool // the line starts with "!"
	matched        bool
}

func (r *rule) String() string { return fmt.Sprintf("line %d, %#q", r.number, r.text) }

// rules are those in force in a folder, the weakest first.
type rules []*rule

// decide returns the rule that has the last word on a path from the root, or nil. It marks all that match.
// Where a link gives the root two sets of parents, what either set leaves out stays out.
func (rs rules) decide(path string, isFolder bool) (decisive *rule) {
	var byLink *rule
	var file *ignoreFile
	var asGit, asMeant []rune
	for _, r := range rs {
		if r.file != file {
			file = r.file
			spelled := file.toRoot + strings.TrimPrefix(path, file.folder)
			composed := norm.NFC.String(spelled)
			if runtime.GOOS == "darwin" { // a Mac spells accents in names otherwise than in text, and its Git knows
				spelled = composed
			}
			asGit, asMeant = bytewise(spelled), []rune(composed)
		}
		some, all := false, true
		for i := range r.asGit {
			git, meant := r.asGit[i].matches(asGit, isFolder), r.asMeant[i].matches(asMeant, isFolder)
			some, all = some || git || meant, all && git && meant
		}
		if !all && (!some || r.letsIn) {
			continue
		}
		if r.matched = true; !file.byLink {
			decisive = r
		}
		if file.byLink || file.toRoot == "" {
			byLink = r
		}
	}
	if byLink != nil && !byLink.letsIn {
		return byLink
	}
	return decisive
}

// asksForHidden tells "!.htaccess" from "!*/", which is not written with .git in mind. A file above the root may be a stranger's, so it cannot ask.
func (r *rule) asksForHidden() bool {
	if r == nil || !r.letsIn || r.file.toRoot != "" {
		return false
	}
	name := path.Base(string(r.asMeant[0].pattern))
	return strings.HasPrefix(name, ".") || !strings.ContainsAny(name, "*?[")
}

// unmatched names the lines that matched nothing, since what they were meant for is about to be published for good.
func (rs rules) unmatched() (said []Remark, _ error) {
	// Any two bytes of other text, taken for UTF-16, make a character from here on.
	misread := func(c rune) bool { return c >= '\n'<<8 }
	for _, r := range rs {
		switch {
		case r.matched:
		case r.file.utf16 && strings.ContainsFunc(r.text, misread):
			return nil, at(r.file.path, fmt.Errorf("%v: it matches nothing, and may not be in UTF-16 as the file is: save the file as UTF-8, and type that line again", r))
		default:
			said = append(said, Remark{r.file.path, fmt.Sprintf("%v, matches nothing", r)})
		}
	}
	return said, nil
}

// rulesAround returns the rules above where a path leads, and those above any link on the way.
func rulesAround(path string, info fs.FileInfo) (rules, error) {
	typed, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	located, err := filepath.EvalSymlinks(typed)
	if err != nil && !info.IsDir() { // such as a shell's pipe, which lies in no folder
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	above, err := rulesAbove(located, info.IsDir())
	if err != nil || located == typed {
		return above, err
	}
	aboveLink, err := rulesAbove(typed, info.IsDir())
	for _, r := range aboveLink {
		folder, _ := filepath.EvalSymlinks(filepath.Dir(r.file.path))
		isRepeated := slices.ContainsFunc(above, func(other *rule) bool { return filepath.Dir(other.file.path) == folder })
		r.file.byLink, r.matched = true, r.matched || isRepeated // so that no line is named twice
	}
	return append(above, aboveLink...), err
}

// rulesAbove reads the ignore files of the folders that hold root, so that one week of a course leaves out what the whole would.
// It fails if they leave out root itself.
func rulesAbove(root string, isFolder bool) (rules, error) {
	dir, name := filepath.Dir(root), filepath.Base(root)
	if dir == root {
		return nil, nil
	}
	outer, err := os.OpenRoot(dir)
	if errors.Is(err, fs.ErrPermission) { // a folder that the user may only pass through is no part of their course
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer outer.Close()
	above, err := rulesAbove(dir, true)
	if err != nil {
		return nil, err
	}
	file := ignoreFile{path: filepath.Join(dir, IgnoreFile)}
	own, err := readRules(outer, file)
	if err != nil {
		return nil, at(file.path, err)
	}
	for _, slip := range []string{IgnoreFile + ".txt", IgnoreFile + ".rtf", IgnoreFile[1:], IgnoreFile[1:] + ".txt", IgnoreFile[1:] + ".rtf"} {
		if _, err := outer.Lstat(slip); own == nil && err == nil { // the folder may be too large to list
			return nil, errMisnamed(filepath.Join(dir, slip))
		}
	}
	above = append(above, own...)
	if r := above.decide(name, isFolder); r != nil && !r.letsIn {
		return nil, fmt.Errorf("%q is listed in %q, %v: to publish it, change that line or copy it elsewhere", root, r.file.path, r)
	}
	for i, r := range above {
		if i == 0 || r.file != above[i-1].file {
			r.file.toRoot += name + "/"
		}
	}
	return above, nil
}

// misnamedIgnoreFile matches what editors make of IgnoreFile's name, and a slip in its case.
var misnamedIgnoreFile = regexp.MustCompile(`(?i)^\.?driftwoodignore(\.txt|\.rtf)?$`)

func errMisnamed(path string) error {
	return fmt.Errorf("%q leaves nothing out: rename it to %s", path, IgnoreFile)
}

// readRules reads the ignore file of dir, if it has one.
func readRules(dir *os.Root, file ignoreFile) (rules, error) {
	if _, err := dir.Lstat(IgnoreFile); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	f, err := os.OpenFile(file.path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // it may be a link to anywhere, since nothing of it is published
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New("it is a link that leads nowhere")
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, cmp.Or(err, errors.New("it must be a plain file, or a link to one"))
	}
	saved, err := io.ReadAll(io.LimitReader(f, maxIgnoreSize+1))
	if err != nil {
		return nil, err
	}
	_, err = dir.Lstat(strings.ToUpper(IgnoreFile))
	file.anyCase = []bool{!errors.Is(err, fs.ErrNotExist)}
	return decodeRules(saved, file)
}

func decodeRules(saved []byte, file ignoreFile) (rules, error) {
	if len(saved) > maxIgnoreSize {
		return nil, fmt.Errorf("it may have %d bytes at most", maxIgnoreSize)
	}
	text, err := textfile.Decode(saved)
	if err != nil {
		return nil, err
	}
	file.utf16 = len(saved) > 0 && saved[0] >= 0xFE // as its byte order marks begin
	return parseRules(string(text), &file)
}

var (
	// lineEnd also matches the byte order mark that is left where two files were joined.
	lineEnd = regexp.MustCompile(`(\r\n?|\n)\x{FEFF}?|\x{FEFF}`)
	// windowsPath matches a backslash that was probably meant to divide folders.
	windowsPath = regexp.MustCompile(`\\[\pL\pN_*?]`)
)

func parseRules(text string, file *ignoreFile) (parsed rules, _ error) {
	for i, line := range lineEnd.Split(text, -1) {
		if strings.TrimSpace(line) == "" || strings.HasPrefix(line, "#") && !strings.ContainsRune(line, 0) {
			continue
		}
		r := &rule{file: file, number: i + 1, text: line}
		for _, anyCase := range file.anyCase {
			if err := r.parse(anyCase); err != nil {
				return nil, fmt.Errorf("%v: %w", r, err)
			}
		}
		parsed = append(parsed, r)
	}
	return parsed, nil
}

// parse adds two readings. It refuses what Git would let match nothing, since the file that was meant would then be published for good.
func (r *rule) parse(anyCase bool) error {
	line, letsIn := strings.CutPrefix(r.text, "!")
	r.letsIn = letsIn
	asGit, _ := newGlob(bytewise(trimEnd(line, func(c rune) bool { return c == ' ' })), anyCase)

	meant := norm.NFC.String(trimEnd(strings.TrimLeftFunc(line, unicode.IsSpace), unicode.IsSpace))
	if inner := strings.TrimSuffix(meant, "/"); strings.Contains(inner, "/") {
		meant = "/" + strings.TrimPrefix(path.Clean(inner), "/") + meant[len(inner):]
	}
	if anyCase {
		meant = strings.ToLower(meant)
	}
	asMeant, ok := newGlob([]rune(meant), anyCase)
	switch {
	case strings.HasPrefix(strings.TrimSpace(r.text), "#") && !strings.ContainsRune(line, 0):
		r.matched = true // an indented comment, which only Git takes for a name
		asMeant = glob{}
	case !utf8.ValidString(line) || strings.ContainsRune(line, 0):
		return errors.New("save the file as UTF-8")
	case windowsPath.MatchString(line):
		return errors.New(`divide folders by / and not by \, and write [*] or [?] for such a character in a name`)
	case !ok:
		return errors.New(`it has a [ with no ], or an unknown [:class:], or ends in \`)
	}
	r.asGit, r.asMeant = append(r.asGit, asGit), append(r.asMeant, asMeant)
	return nil
}

// trimEnd takes the blanks off a line's end, but for one that is escaped.
func trimEnd(line string, isBlank func(rune) bool) string {
	kept := strings.TrimRightFunc(line, isBlank)
	if backslashes := len(kept) - len(strings.TrimRight(kept, `\`)); backslashes%2 == 1 && strings.HasPrefix(line[len(kept):], " ") {
		return kept + " "
	}
	return kept
}
