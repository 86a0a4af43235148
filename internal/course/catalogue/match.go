package catalogue

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/internal/ring"
)

const (
	// sameName lifts the course whose very name was typed above all others.
	sameName = 1000
	// After each so many of its courses, a publisher's next count for less. So one that has very many leaves room for the others.
	fairShare = 3
	// lengthSteps is how finely a shorter title beats a longer one that matches as well.
	lengthSteps = 16
	// clockSlack is how far ahead a card's date may be. A later one would be first for ever, so it comes last.
	clockSlack = time.Hour
	// piecesAtOnce is the cores of a small laptop.
	piecesAtOnce = 4
)

var weights = [fields]uint8{inName: 4, inTitle: 4, inLecturer: 3, inDescription: 1}

// A hit is a card that has all the words of a query.
type hit struct {
	author      ring.ID
	score, time uint32
	entry       int32
}

func bestFirst(a, b hit) int {
	if order := cmp.Compare(uint64(b.score)<<32|uint64(b.time), uint64(a.score)<<32|uint64(a.time)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.author, b.author), cmp.Compare(a.entry, b.entry))
}

// match returns the hits of a query, the best first. With no words it has every card, the newest first.
func match(drawers map[ring.ID]*piece, query string, now time.Time) []hit {
	terms := termsOf(query)
	hits := matchTerms(drawers, query, terms, now)
	if looser := looseTermsOf(query); len(hits) == 0 && len(looser) > 0 && !reflect.DeepEqual(looser, terms) {
		return matchTerms(drawers, query, looser, now)
	}
	return hits
}

func matchTerms(drawers map[ring.ID]*piece, query string, terms []term, now time.Time) []hit {
	m := matcher{drawers, terms, strings.ToLower(query), now.Add(clockSlack).Unix()}
	if len(m.terms) == 0 && query != "" {
		return nil
	}
	var hits []hit
	var mu sync.Mutex
	var pieces errgroup.Group
	pieces.SetLimit(piecesAtOnce)
	seen := map[*piece]bool{}
	for _, p := range drawers {
		if seen[p] {
			continue
		}
		seen[p] = true
		pieces.Go(func() error {
			found := m.inPiece(p)
			mu.Lock()
			defer mu.Unlock()
			hits = append(hits, found...)
			return nil
		})
	}
	_ = pieces.Wait() // none fails
	slices.SortFunc(hits, bestFirst)
	return hits
}

type matcher struct {
	drawers map[ring.ID]*piece
	terms   []term
	name    string
	latest  int64 // of the dates that are believed
}

func (m matcher) inPiece(p *piece) (hits []hit) {
	table := p.vocabulary.likenesses(m.terms)
	for _, d := range p.drawers {
		if m.drawers[d.author] != p {
			continue
		}
		first := len(hits)
		for i, e := range d.entries {
			h := hit{d.author, score(p.words[e.firstWord:e.lastWord], table, len(m.terms)), e.time, int32(i)}
			if h.score == 0 || !e.isOwn {
				continue
			}
			if d.isNamed(e, m.name) {
				h.score += sameName * lengthSteps
			}
			if int64(h.time) > m.latest {
				h.time = 0
			}
			hits = append(hits, h)
		}
		own := hits[first:]
		slices.SortFunc(own, bestFirst)
		for i := range own {
			own[i].score /= uint32(1 + i/fairShare)
		}
	}
	return hits
}

// score is zero unless some word of a card answers each term.
func score(words []uint32, table []likenesses, terms int) uint32 {
	if terms == 0 {
		return sameName
	}
	var best likenesses
	headingWords := uint32(0)
	for _, word := range words {
		f, like := field(word)%fields, table[word/uint32(fields)]
		if f <= inTitle {
			headingWords++
		}
		if like == (likenesses{}) {
			continue
		}
		for t := range terms {
			best[t] = max(best[t], like[t]*weights[f])
		}
	}
	sum := uint32(0)
	for _, points := range best[:terms] {
		if points == 0 {
			return 0
		}
		sum += uint32(points)
	}
	return sum*lengthSteps - min(headingWords, lengthSteps-1)
}
