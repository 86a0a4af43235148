// Package names points a course's name at its newest edition, with signed notes and no consensus.
//
// "title@publisher" cannot be forged or rolled back: only that member's signature counts, the highest
// number wins, and a listing of notes is complete or fails. A bare "title" is first come, first served
// among honest publishers. A dishonest one can make it ambiguous, which is an error that shows both
// full names, but can never make it lead to their own course. docs/courses.md has the argument.
package names

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/member"
)

// intentLifetime is how long an intent keeps others off a title. It outlasts the three calls of a
// claim, and frees a title whose claimant crashed. Clocks that are further apart than this can let
// two honest claims through, which makes the title ambiguous but never wrong.
const intentLifetime = 2 * time.Minute

// Registry resolves names, and signs editions as one member.
type Registry struct {
	store   course.Store
	self    member.Credential
	signing sync.Mutex // so that two editions from this node get different numbers
}

// New returns a Registry that is safe for concurrent use.
func New(store course.Store, self member.Credential) *Registry {
	return &Registry{store: store, self: self}
}

// Edition is a verified record.
type Edition struct {
	Name   Name // qualified
	Number uint32
	Key    blob.Key
	Time   time.Time
}

func (r record) edition() Edition {
	return Edition{Name{r.title, r.publisher, true}, r.number, r.key, r.time}
}

// Resolve returns an edition at least as new as any whose publication had succeeded when it was called.
func (g *Registry) Resolve(ctx context.Context, name Name) (Edition, error) {
	if !name.Qualified {
		records, err := g.list(ctx, titleLabel(name.Title))
		if err != nil {
			return Edition{}, err
		}
		switch owners := claimants(records); len(owners) {
		case 0:
			return Edition{}, fmt.Errorf("%w: no course is named %s", client.ErrNotFound, name)
		case 1:
			name = name.by(records[slices.IndexFunc(records, isClaim)].publisher)
		default:
			return Edition{}, fmt.Errorf("%w twice over: ask your lecturer which is meant, %s",
				client.ErrConflict, strings.Join(owners, " or "))
		}
	}
	newest, err := g.newest(ctx, name)
	if err == nil && newest.number == 0 {
		err = fmt.Errorf("%w: %s has no edition", client.ErrNotFound, name)
	}
	return newest.edition(), err
}

func isClaim(r record) bool { return r.kind == kindClaim }

// claimants returns the full name of each course that claims the title.
func claimants(records []record) (names []string) {
	for _, r := range records {
		if isClaim(r) {
			names = append(names, r.edition().Name.String())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Publish makes key the newest edition of this member's course. A bare name also claims the title.
func (g *Registry) Publish(ctx context.Context, name Name, key blob.Key) (Edition, error) {
	if !g.self.MayPublish {
		return Edition{}, fmt.Errorf("%w: this node's credential has no right to publish", client.ErrForbidden)
	}
	if name.Qualified && name.Publisher != g.self.ID {
		return Edition{}, fmt.Errorf("%w: only its own publisher's node can sign for %s", client.ErrForbidden, name)
	}
	g.signing.Lock()
	defer g.signing.Unlock()
	if !name.Qualified {
		if err := g.claim(ctx, name.Title); err != nil {
			return Edition{}, err
		}
	}
	newest, err := g.newest(ctx, name.by(g.self.ID))
	if err != nil {
		return Edition{}, err
	}
	if newest.number == 0 || newest.key != key {
		newest = g.sign(record{kind: kindEdition, title: name.Title, number: newest.number + 1, key: key})
	}
	// An edition that is there already is posted again, since seeing a note is no acknowledgement.
	return newest.edition(), g.post(ctx, newest)
}

// claim takes a title. Each claimant posts its intent before it looks for rivals, so of two that
// race, at least one sees the other and gives way.
func (g *Registry) claim(ctx context.Context, title string) error {
	own, err := g.checkTitle(ctx, title)
	if err != nil {
		return err
	}
	if own != nil {
		return g.post(ctx, *own)
	}
	if err := g.post(ctx, g.sign(record{kind: kindIntent, title: title})); err != nil {
		return err
	}
	if _, err := g.checkTitle(ctx, title); err != nil {
		return err
	}
	return g.post(ctx, g.sign(record{kind: kindClaim, title: title}))
}

// checkTitle returns this member's claim, if it has one, or else fails if it has a rival.
func (g *Registry) checkTitle(ctx context.Context, title string) (own *record, err error) {
	records, err := g.list(ctx, titleLabel(title))
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(records, func(r record) bool { return isClaim(r) && r.publisher == g.self.ID }); i >= 0 {
		return &records[i], nil
	}
	if owners := claimants(records); len(owners) > 0 {
		return nil, fmt.Errorf("%w by %s: choose another, or publish as %s@%s", client.ErrConflict, owners[0], title, g.self.ID)
	}
	for _, r := range records {
		if r.kind == kindIntent && r.publisher != g.self.ID && time.Since(r.time).Abs() < intentLifetime {
			return nil, fmt.Errorf("%w: %s is claiming it just now: choose another, or try again in %v", client.ErrConflict, r.publisher, intentLifetime)
		}
	}
	return nil, nil
}

// newest returns the edition with the highest number, or one with the number 0 if there is none.
// Editions fill their pages in order, so it doubles its stride up to an empty page, and then bisects.
func (g *Registry) newest(ctx context.Context, name Name) (newest record, err error) {
	const unknown = math.MaxUint32/editionsPerPage + 1
	low, high := uint32(0), uint32(unknown) // the first empty page is in [low, high]
	for low < high {
		page := low + (high-low)/2
		if high == unknown {
			page = min(max(2*low, 1)-1, high-1)
		}
		records, err := g.list(ctx, pageLabel(name, page))
		if err != nil {
			return record{}, err
		}
		if len(records) == 0 {
			high = page
		} else {
			low, newest = page+1, slices.MaxFunc(records, compareEditions)
		}
	}
	return newest, nil
}

// compareEditions also orders two of one number, as a refused attempt and its successor can be.
func compareEditions(a, b record) int {
	return cmp.Or(cmp.Compare(a.number, b.number), a.time.Compare(b.time), a.key.Compare(b.key))
}

// list returns the records that belong under label, and passes over all else that was posted there.
func (g *Registry) list(ctx context.Context, label string) (records []record, err error) {
	notes, err := g.store.Notes(ctx, label)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", label, err)
	}
	for _, note := range notes {
		if r, ok := parseRecord(g.self.Network, note); ok && titlePattern.MatchString(r.title) && r.label() == label {
			records = append(records, r)
		}
	}
	return records, nil
}

func (g *Registry) sign(r record) record {
	r.time = time.Now()
	return r.signedBy(g.self)
}

func (g *Registry) post(ctx context.Context, r record) error {
	return g.store.PostNote(ctx, r.label(), r.note)
}
