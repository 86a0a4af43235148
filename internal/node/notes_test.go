package node

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/gateway/api"
	"driftwood/internal/member"
)

// Three of seven keepers are a quorum, so the four that are left can take notes but prove no listing complete.
func TestANoteThatPervadesIsListedByABareQuorum(t *testing.T) {
	f, label := newFleet(t).grow(7), blob.LabelFor("a label")
	f.awaitFullLists()
	author := f.nodes[6]
	awaitPage := func(is func(api.Page) bool) {
		f.eventually(func() error {
			if page, err := author.List(t.Context(), label.FirstKey(0)); err != nil || len(page.Keys) != 1 || !is(page) {
				return cmp.Or(err, fmt.Errorf("the page is %+v", page))
			}
			return nil
		})
	}
	f.eventually(func() error {
		_, err := author.PostNote(t.Context(), label, 0, []byte("text"))
		return err
	})
	awaitPage(func(p api.Page) bool { return p.Complete && p.FirstPervades })
	for _, n := range slices.Clone(f.nodes[:3]) {
		f.cutPower(n)
	}
	awaitPage(func(p api.Page) bool { return p.Quorate && !p.Complete && !p.FirstPervades })
}

func TestAnEagerListingBringsItsFirstNote(t *testing.T) {
	f, label := newFleet(t).grow(3), blob.LabelFor("a label")
	f.eventually(func() error {
		_, err := f.nodes[0].PostNote(t.Context(), label, 0, []byte("text"))
		return err
	})
	config := f.config()
	config.Credential = f.issuer.Issue(member.Terms{Campus: "campus-0"})
	reader := f.start(config)
	f.eventually(func() error {
		page, err := reader.List(Eagerly(t.Context(), func(note blob.Key) { go reader.ReadNote(t.Context(), note) }), label.FirstKey(0))
		if err != nil || len(page.Keys) == 0 {
			return cmp.Or(err, fmt.Errorf("the page is %+v", page))
		}
		if _, here := reader.shelf.Holds(page.Keys[0]); !here {
			return fmt.Errorf("it lacks %s", page.Keys[0])
		}
		return nil
	})
}
