package publish

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A glob is a pattern in the syntax of gitignore(5). The libraries for such patterns each match less than Git
// somewhere, and here that publishes a secret (journal/bugs/an-ignore-line-matched-less-than-in-git.md).
type glob struct {
	pattern     []rune
	anchored    bool // it is for the whole path, and not for its last name
	foldersOnly bool
	anyCase     bool
}

// newGlob reads a line that has lost its "!". It reports false for an open class, or a backslash at the end.
func newGlob(line []rune, anyCase bool) (g glob, ok bool) {
	g.anyCase = anyCase
	if g.foldersOnly = len(line) > 0 && line[len(line)-1] == '/'; g.foldersOnly {
		line = line[:len(line)-1]
	}
	if g.anchored = slices.Contains(line, '/'); g.anchored && line[0] == '/' {
		line = line[1:]
	}
	g.pattern = line
	for width := 0; len(line) > 0; line = line[width:] {
		if _, width = g.first(line, 0); width == 0 {
			return glob{}, false
		}
	}
	return g, true
}

// bytewise spells text as Git sees it, a character for each byte. Those beyond ASCII have no case.
func bytewise(text string) []rune {
	const privateUse = 0xE000
	spelled := make([]rune, len(text))
	for i := range spelled {
		if spelled[i] = rune(text[i]); text[i] >= utf8.RuneSelf {
			spelled[i] += privateUse
		}
	}
	return spelled
}

func (g glob) matches(path []rune, isFolder bool) bool {
	if g.foldersOnly && !isFolder {
		return false
	}
	for !g.anchored && slices.Contains(path, '/') {
		path = path[slices.Index(path, '/')+1:]
	}
	// ends[i] says that the pattern so far matches path[:i].
	ends := make([]bool, len(path)+1)
	ends[0] = true
	for at := 0; at < len(g.pattern) && slices.Contains(ends, true); {
		if g.pattern[at] == '*' {
			at = g.stretch(ends, path, at)
			continue
		}
		for i := len(path); i > 0; i-- {
			if ends[i] = ends[i-1]; ends[i] {
				ends[i], _ = g.first(g.pattern[at:], path[i-1])
			}
		}
		_, width := g.first(g.pattern[at:], 0)
		ends[0], at = false, at+width
	}
	return ends[len(path)]
}

// stretch extends ends by the run of asterisks that begins at from, and returns where the pattern goes on.
func (g glob) stretch(ends []bool, path []rune, from int) (next int) {
	for next = from; next < len(g.pattern) && g.pattern[next] == '*'; next++ {
	}
	// Many versions of Git let a pattern's first wildcard count as the start of a name.
	starts := !strings.ContainsAny(string(g.pattern[:from]), `*?[\`) || g.pattern[from-1] == '/'
	rest := string(g.pattern[next:])
	crosses := next-from > 1 && starts && strings.HasPrefix(strings.TrimPrefix(rest, `\`)+"/", "/")
	if crosses && strings.HasPrefix(rest, "/") { // "**/" stands for any number of whole folders
		for i := slices.Index(ends, true); i < len(path); i++ {
			ends[i+1] = ends[i+1] || path[i] == '/'
		}
		return next + 1
	}
	for i, c := range path {
		ends[i+1] = ends[i+1] || ends[i] && (crosses || c != '/')
	}
	return next
}

// first reports whether c fits the first element of pattern, and how wide that is: 0 if it is malformed.
func (g glob) first(pattern []rune, c rune) (fits bool, width int) {
	want := pattern[0]
	if g.anyCase {
		want, c = unicode.ToLower(want), unicode.ToLower(c)
	}
	switch {
	case want == '?':
		return c != '/', 1
	case want == '[':
		return g.class(pattern, c)
	case want != '\\':
		return c == want, 1
	case len(pattern) > 1:
		return c == pattern[1], 2
	}
	return false, 0
}

// namedClasses are those of POSIX, such as [:digit:].
var namedClasses = func() map[string]*regexp.Regexp {
	classes := map[string]*regexp.Regexp{}
	for name := range strings.FieldsSeq("alnum alpha blank cntrl digit graph lower print punct space upper xdigit") {
		classes["[:"+name+":]"] = regexp.MustCompile("[[:" + name + ":]]")
	}
	return classes
}()

// class is first for an element in brackets.
func (g glob) class(pattern []rune, c rune) (fits bool, width int) {
	capital, start := c, 1
	if g.anyCase {
		capital = unicode.ToUpper(c)
	}
	negated := len(pattern) > 1 && (pattern[1] == '!' || pattern[1] == '^')
	if negated {
		start++
	}
	var low rune // the member before, if a range may begin with it
	for i := start; i < len(pattern); i++ {
		rest := pattern[i:]
		if rest[0] == ']' && i > start {
			return fits != negated && c != '/', i + 1
		}
		if name := className(rest); name != "" {
			named := namedClasses[name]
			if named == nil {
				break
			}
			fits, low, i = fits || named.MatchString(string([]rune{c, capital})), 0, i+len(name)-1
			continue
		}
		isRange := rest[0] == '-' && low != 0 && len(rest) > 1 && rest[1] != ']'
		if isRange {
			i++
		}
		if pattern[i] == '\\' && i+1 < len(pattern) {
			i++
		}
		if high := pattern[i]; isRange {
			within := func(c rune) bool { return low <= c && c <= high }
			fits = fits || within(c) || within(capital)
			low = 0
		} else {
			fits, low = fits || c == high, high
		}
	}
	return false, 0
}

// className returns the "[:name:]" with which the inside of a class begins, if it does.
func className(inside []rune) string {
	if len(inside) < 2 || inside[0] != '[' || inside[1] != ':' {
		return ""
	}
	if end := slices.Index(inside, ']'); end > 2 && inside[end-1] == ':' {
		return string(inside[:end+1])
	}
	return ""
}
