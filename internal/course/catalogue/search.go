package catalogue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/due"
	"driftwood/internal/ring"
)

const (
	// MaxResults bounds one answer, and maxQuery its question: a long link fits.
	MaxResults, maxQuery = 1000, 2000
	// glance is how long a search that has an answer waits for a better one, and longestWait one that has none.
	glance, longestWait = 100 * time.Millisecond, 6 * time.Second
	// ordersLimit is for a node that has just woken to fetch the takedowns.
	ordersLimit = time.Second
)

// A Query asks for courses.
type Query struct {
	Text  string // words, a course's name or a link to one; or nothing, for the newest courses
	Limit int
	Skip  int  // so many of the best matches
	Hurry bool // answer at once, from what this node has
}

// Results are the best matches of a query.
type Results struct {
	Cards []Card
	Total int // how many match. Of those beyond the limit, some may have been taken down.
	Freshness
}

// Search finds the courses that have all of a query's words, or nearly. The words do not leave this node,
// but for a single one that could be a course's name: that is also looked up, since not every course is listed.
func (c *Catalogue) Search(ctx context.Context, q Query) (Results, error) {
	if len(q.Text) > maxQuery || q.Limit < 1 || q.Limit > MaxResults {
		return Results{}, fmt.Errorf("%w: a search takes up to %d bytes, and gives 1 to %d courses", client.ErrInvalid, maxQuery, MaxResults)
	}
	q.Text = strings.TrimSpace(q.Text)
	q.Skip = max(q.Skip, 0)
	ref, err := names.ParseRef(q.Text)
	switch {
	case ref.HasName() && (ref.IsLink || ref.Name.Qualified):
		exact := c.lookUp(ctx, ref.Name)
		exact.Cards = exact.Cards[min(q.Skip, len(exact.Cards)):]
		return exact, nil
	case err != nil || !ref.HasName() || q.Hurry:
		return c.search(ctx, q, func() Results { return Results{} }), nil
	}
	looking, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	named := make(chan Results, 1)
	go func() { named <- c.lookUp(looking, ref.Name) }()
	return c.search(ctx, q, func() Results { return <-named }), nil
}

func (c *Catalogue) lookUp(ctx context.Context, name names.Name) Results {
	edition, _, err := c.names.Peek(ctx, name)
	switch {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrGone):
		return Results{}
	case err != nil:
		return Results{Freshness: Incomplete}
	}
	r := Results{Cards: []Card{CardOf(edition)}, Total: 1}
	if !edition.Confirmed {
		r.Freshness = Incomplete
	}
	ctx, cancel := context.WithTimeout(ctx, ordersLimit)
	defer cancel()
	for _, key := range []blob.Key{edition.Key, edition.Record} {
		isDown, err := c.names.Store.TakenDown(ctx, key)
		if isDown {
			return Results{}
		}
		if err != nil {
			r.Freshness = Incomplete
		}
	}
	return r
}

// search puts the course that the text names, if any, before those that match it.
func (c *Catalogue) search(ctx context.Context, q Query, named func() Results) Results {
	short, long := glance/2, longestWait
	if q.Hurry {
		short, long = 0, glance
	}
	r := Results{Freshness: c.reader.await(ctx, short, long)}
	drawers := c.reader.copy.drawers()
	hits, err := c.matchInTurn(ctx, drawers, q.Text)
	if err != nil {
		return Results{Freshness: Incomplete}
	}

	exact := named()
	for _, card := range exact.Cards {
		hits = slices.DeleteFunc(hits, func(h hit) bool { return h.author == card.Name.Publisher && cardOf(drawers, h).Name == card.Name })
	}
	r.Total, r.Freshness = exact.Total+len(hits), cmp.Or(r.Freshness, exact.Freshness)
	r.Cards = exact.Cards[min(q.Skip, exact.Total):]
	hasAllTakedowns := true
	soon, cancel := context.WithTimeout(ctx, ordersLimit)
	defer cancel()
	for _, h := range hits[min(max(q.Skip-exact.Total, 0), len(hits)):] {
		if len(r.Cards) == q.Limit {
			break
		}
		card := cardOf(drawers, h)
		isFolderDown, _ := c.names.Node.HasTakedownOf(card.Key)
		isRecordDown, isSure := c.names.Node.HasTakedownOf(card.Record)
		hasAllTakedowns = hasAllTakedowns && isSure
		if isFolderDown || isRecordDown || !c.isStillTaught(drawers, card) || c.names.IsClosed(soon, card.Name) {
			r.Total--
		} else {
			r.Cards = append(r.Cards, card)
		}
	}
	if !hasAllTakedowns {
		return c.askAfterEach(ctx, drawers, r)
	}
	return r
}

// isStillTaught reports whether a course's owner is a member, or else its second publisher. That one must have published it,
// since a revoked owner may have named anybody.
func (c *Catalogue) isStillTaught(drawers map[ring.ID]*piece, card Card) bool {
	if c.reader.isMember(card.Name.Publisher) {
		return true
	}
	p := drawers[card.SharedWith]
	return p != nil && c.reader.isMember(card.SharedWith) && p.drawerOf(card.SharedWith).find(card.Name).Second == card.SharedWith
}

// askAfterEach leaves out the courses that no longer open. Others can be asked only about whole keys, and the names lead to those.
func (c *Catalogue) askAfterEach(ctx context.Context, drawers map[ring.ID]*piece, all Results) Results {
	ctx, cancel := context.WithTimeout(ctx, ordersLimit)
	defer cancel()
	answers := make([]Results, len(all.Cards))
	var asking errgroup.Group
	asking.SetLimit(notesAtOnce)
	for i, card := range all.Cards {
		asking.Go(func() error {
			answers[i] = c.lookUp(ctx, card.Name)
			return nil
		})
	}
	_ = asking.Wait() // none fails
	standing := Results{Total: all.Total, Freshness: all.Freshness}
	for i, answer := range answers {
		standing.Freshness = cmp.Or(standing.Freshness, answer.Freshness)
		if answer.Total == 0 && answer.Freshness == Complete || !c.isStillTaught(drawers, all.Cards[i]) {
			standing.Total--
		} else {
			standing.Cards = append(standing.Cards, all.Cards[i])
		}
	}
	return standing
}

// matchInTurn lets one search at a time have the processor, so that a crowd of visitors leaves some for the node.
func (c *Catalogue) matchInTurn(ctx context.Context, drawers map[ring.ID]*piece, text string) ([]hit, error) {
	ctx, cancel := context.WithTimeout(ctx, due.Step(ctx))
	defer cancel()
	if err := c.matching.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.matching.Release(1)
	return match(drawers, text, c.names.Node.NetworkTime()), nil
}

// cardOf returns the owner's card, with its second publisher's edition if that is newer.
func cardOf(drawers map[ring.ID]*piece, h hit) Card {
	d := drawers[h.author].drawerOf(h.author)
	card := d.card(d.entries[h.entry])
	if p := drawers[card.SharedWith]; p != nil {
		if seconds := p.drawerOf(card.SharedWith).find(card.Name); seconds.Number > card.Number {
			card.Edition, card.Record = seconds.Edition, seconds.Record
		}
	}
	return card
}
