package names

import (
	"cmp"
	"context"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/tag"
)

// No record is posted before every blob of its edition has a tag whose stamp is above all the course's earlier records.
// reserve then fails if another record has come since the survey, and the next try tags again.

// A Tagger returns nil once three holders of each of a tree's blobs have synced a claim.
type Tagger func(ctx context.Context, root blob.Key, claim tag.Claim) error

// Course is how tags name the course. The name must be qualified.
func (n Name) Course() tag.Course { return tag.Course{Owner: n.Publisher, Title: n.Title} }

// NextClaim guesses what this member's next edition under a name will need, so that an upload can have it from the start.
// If the guess is wrong, the blobs are tagged again before the edition is signed.
func (g *Registry) NextClaim(ctx context.Context, asked Name) tag.Claim {
	if newest, err := g.Resolve(ctx, asked); err == nil {
		return tag.Claim{Course: newest.Name.Course(), Stamp: tag.After(newest.Number)}
	}
	return tag.Claim{Course: asked.by(cmp.Or(asked.Publisher, g.Self.ID)).Course(), Stamp: tag.After(0)}
}

// tagFor sees to the blobs of a draft. Those of the newest record need nothing, if it is sure to be the newest.
func (g *Registry) tagFor(ctx context.Context, next draft, s survey) error {
	last := s.newest.Number
	for _, t := range s.tallies { // a record that was taken down is listed, and may have retired editions
		for _, key := range t.editions.By(t.of.signer()) {
			last = max(last, key.Serial())
		}
	}
	claim := tag.Claim{Course: s.own.name.Course(), Stamp: tag.After(last)}
	inDoubt := s.lost() != nil || slices.ContainsFunc(s.listings(), func(l course.Listing) bool { return l.Gap != nil })
	switch {
	case g.Tag == nil, next.key == NoFiles, next.key == s.newest.Key && last == s.newest.Number && !inDoubt:
		return nil
	case inDoubt:
		claim.Stamp = tag.ForEver
	}
	return g.Tag(ctx, next.key, claim)
}
