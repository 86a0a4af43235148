package names

import (
	"fmt"
	"strings"

	"driftwood/client"
	"driftwood/internal/ring"
	"driftwood/internal/tag"
)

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
	if err != nil || !tag.IsTitle(name.Title) {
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
