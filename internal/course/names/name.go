package names

import (
	"fmt"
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
