package names

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/blob"
)

// A Ref is KEY-OR-NAME[/PATH], as somebody has typed it or pasted it in a link.
type Ref struct {
	Top     string   // the key or the name, as it was given
	Key     blob.Key // unless it has a Name
	Name    Name
	Path    string // with no empty steps
	Edition string // the ID to which a link pins the Name, if any
	IsLink  bool
	Code    Code // that followed Top, if any
}

// HasName reports whether it goes by a course's name.
func (r Ref) HasName() bool { return r.Name != Name{} }

// ParseRef honours all of a text, or refuses it.
func ParseRef(text string) (r Ref, err error) {
	address, query, place := inLink(text)
	isLink := address != text
	top, path, _ := strings.Cut(address, "/")
	top, after, hasTilde := strings.Cut(top, "~")
	after, _, _ = strings.Cut(after, "~")
	code, isCode := ParseCode(after)
	if !isCode && hasTilde && !isLink { // a browser's address has a pass there
		return Ref{}, fmt.Errorf(`%w: what follows the "~" is no code, which has %d letters and digits`, client.ErrInvalid, CodeLength)
	}
	steps := slices.DeleteFunc(strings.Split(path, "/"), func(step string) bool { return step == "" || step == "." })
	if slices.Contains(steps, "..") {
		return Ref{}, fmt.Errorf(`%w: %q: give the path without ".."`, client.ErrInvalid, address)
	}
	r = Ref{Top: strings.TrimSpace(top), Path: strings.Join(steps, "/"), IsLink: isLink, Code: code}
	if key, err := blob.ParseKey(r.Top); err == nil {
		r.Key = key
		return r, nil
	}
	if r.Name, err = Parse(r.Top); err != nil {
		return Ref{}, err
	}
	if r.Edition = query.Get("edition"); query.Has("edition") && !IsID(r.Edition) {
		return Ref{}, fmt.Errorf("%w: %.40q in that link is no edition's ID: want its number, '-' and the first 12 digits of its key", client.ErrInvalid, r.Edition)
	}
	if r.Edition == "" && slices.Contains([]string{"files", "dav", "s3"}, place) {
		return r.throughEditions(), nil
	}
	return r, nil
}

// linkPattern matches the addresses of a course at a node or a public site: in the page, and under each gateway.
// A path such as coding/C#/course/a is none.
var linkPattern = regexp.MustCompile(`^(?:(?:[^#\s]*://[^#\s]*|[^#\s/]*|[^#\s]*/(?:\?[^#\s]*)?)#/course|\W?(?i:https?://[^/]+|[^/]+:\d+)/((?:v1/)?(?:courses|files|dav|s3)))/([^?#>]+)(?:\?([^#>]*))?`)

// afterLink is what a sentence may put right after a link. No key ends so, and hardly a name.
const afterLink = `.,;:!)]"'”’»`

// inLink returns the KEY-OR-NAME[/PATH] that a pasted link leads to, its query, and the path before that address. Any other text is returned as it is.
func inLink(text string) (address string, query url.Values, place string) {
	match := linkPattern.FindStringSubmatch(unwrapped(strings.TrimSpace(text)))
	if match == nil {
		return text, nil, ""
	}
	address = match[2]
	if !strings.Contains(strings.TrimSuffix(strings.TrimRight(address, afterLink), "/"), "/") { // a file's name may end in anything
		address = strings.TrimRight(address, afterLink)
	}
	if plain, err := url.PathUnescape(address); err == nil {
		address = plain
	}
	query, _ = url.ParseQuery(strings.TrimRight(match[3], afterLink)) // a node, too, reads the fields that it can
	return address, query, match[1]
}

// unwrapped returns the link in the query of one that a mail filter has put in its place.
func unwrapped(link string) string {
	_, query, _ := strings.Cut(link, "?")
	for field := range strings.SplitSeq(query, "&") {
		_, value, _ := strings.Cut(field, "=")
		inner, _ := url.QueryUnescape(value)
		if strings.HasPrefix(inner, "http") && linkPattern.MatchString(inner) {
			return inner
		}
	}
	return link
}
