package names

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"driftwood/client"
	"driftwood/internal/ring"
)

// A title is lower-case ASCII, so that no two look alike, and shorter than a key, so that none is one.
var titlePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// Name is "title", or "title@publisher".
type Name struct {
	Title     string
	Publisher ring.ID
	Qualified bool // whether it names its publisher
}

// Parse reads a course's name, in either case.
func Parse(text string) (name Name, err error) {
	var publisher string
	name.Title, publisher, name.Qualified = strings.Cut(strings.ToLower(text), "@")
	if name.Qualified {
		name.Publisher, err = ring.ParseID(publisher)
	}
	if err != nil || !titlePattern.MatchString(name.Title) {
		return Name{}, fmt.Errorf("%w: %.90q is no course name: want up to 63 of a-z, 0-9, '.', '_' and '-', "+
			"and then perhaps '@' and its publisher's id", client.ErrInvalid, text)
	}
	return name, nil
}

func (n Name) String() string {
	if n.Qualified {
		return n.Title + "@" + n.Publisher.String()
	}
	return n.Title
}

func (n Name) by(publisher ring.ID) Name { return Name{n.Title, publisher, true} }

// linkPattern matches the addresses of a course at a node or a public site: in the page, and under each gateway.
var linkPattern = regexp.MustCompile(`^(?:[^#\s]*#/course|\W?(?i:https?://[^/]+|[^/]+:\d+)/(?:v1/)?(?:courses|files|dav|s3))/([^?#>]+)`)

// afterLink is what a sentence may put right after a link. No key ends so, and hardly a name.
const afterLink = `.,;:!)]"'”’»`

// InLink returns the KEY-OR-NAME[/PATH] that a pasted link leads to. Any other text is returned as it is.
func InLink(text string) (ref string, isLink bool) {
	match := linkPattern.FindStringSubmatch(unwrapped(strings.TrimSpace(text)))
	if match == nil {
		return text, false
	}
	ref = match[1]
	if !strings.Contains(strings.TrimSuffix(strings.TrimRight(ref, afterLink), "/"), "/") { // a file's name may end in anything
		ref = strings.TrimRight(ref, afterLink)
	}
	plain, err := url.PathUnescape(ref)
	if err != nil {
		return ref, true
	}
	return plain, true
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
