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
	ref, isLink := names.InLink(q.Text)
	ref, _, _ = strings.Cut(ref, "/")
	name, err := names.Parse(ref)
	switch {
	case err == nil && (isLink || name.Qualified):
		return c.lookUp(ctx, name), nil
	case err != nil || q.Hurry:
		return c.search(ctx, q), nil
	}
	return c.searchBeside(ctx, q, name), nil
}

// searchBeside searches while it looks a name up. It waits for the name only if the results leave a doubt about that.
func (c *Catalogue) searchBeside(ctx context.Context, q Query, name names.Name) Results {
	looking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	named, began := make(chan Results, 1), time.Now()
	go func() { named <- c.lookUp(looking, name) }()
	found := c.search(ctx, q)
	namesakes := slices.DeleteFunc(slices.Clone(found.Cards), func(c Card) bool { return c.Name.Title != name.Title })
	isPlainWord := !strings.ContainsAny(name.Title, "0123456789._-")
	if len(namesakes) == 1 || isPlainWord && found.Total > 0 {
		time.AfterFunc(glance-time.Since(began), giveUp)
	}
	return found.after(<-named, q.Limit)
}

// after puts the course that a name leads to before the other results.
func (r Results) after(exact Results, limit int) Results {
	for _, card := range exact.Cards {
		others := slices.DeleteFunc(slices.Clone(r.Cards), func(c Card) bool { return c.Name == card.Name })
		r.Total += 1 + len(others) - len(r.Cards)
		r.Cards = slices.Insert(others[:min(len(others), limit-1)], 0, card)
	}
	return r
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

func (c *Catalogue) search(ctx context.Context, q Query) Results {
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

	r.Total = len(hits)
	hasAllTakedowns := true
	for _, h := range hits[min(max(q.Skip, 0), len(hits)):] {
		if len(r.Cards) == q.Limit {
			break
		}
		card := cardOf(drawers, h)
		isFolderDown, _ := c.names.Node.HasTakedownOf(card.Key)
		isRecordDown, isSure := c.names.Node.HasTakedownOf(card.Record)
		hasAllTakedowns = hasAllTakedowns && isSure
		if isFolderDown || isRecordDown || !c.reader.isMember(h.author) {
			r.Total--
		} else {
			r.Cards = append(r.Cards, card)
		}
	}
	if !hasAllTakedowns {
		return c.askAfterEach(ctx, r)
	}
	return r
}

// askAfterEach leaves out the courses that no longer open. Others can be asked only about whole keys, and the names lead to those.
func (c *Catalogue) askAfterEach(ctx context.Context, all Results) Results {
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
		if answer.Total == 0 && answer.Freshness == Complete {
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
	now := c.names.Node.NetworkTime()
	hits := match(drawers, text, now)
	if fewer := withoutShortWords(text); len(hits) == 0 && fewer != "" && fewer != text {
		hits = match(drawers, fewer, now)
	}
	return hits, nil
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
