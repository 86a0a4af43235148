package names

import (
	"context"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/tag"
)

// No record is posted before every blob of its edition has a tag whose stamp is above all the course's earlier records.
// reserve then fails if another record has come since the survey, and the next try tags again.

// A Tagger returns nil once three holders of each of a tree's blobs have synced a claim.
type Tagger func(ctx context.Context, root blob.Key, need course.Need) error

// Course is how tags name the course. The name must be qualified.
func (n Name) Course() tag.Course { return tag.Course{Owner: n.Publisher, Title: n.Title} }

// NextClaim is the Claim of a name's Target, or else a guess. If that is wrong, the blobs are tagged again before the edition is signed.
func (g *Registry) NextClaim(ctx context.Context, asked Name) tag.Claim {
	if target, err := g.Target(ctx, asked); err == nil {
		return target.Claim
	}
	return tag.Claim{Course: g.OwnUnlessFull(asked).Course(), Stamp: tag.After(0)}
}

// lastListed is the highest number of any record. One that was taken down is listed, and may have retired editions.
func (s survey) lastListed() uint32 {
	last := s.newest.Number
	for _, t := range s.tallies {
		for _, key := range t.editions.By(t.of.signer()) {
			last = max(last, key.Serial())
		}
	}
	return last
}

func (s survey) claim() tag.Claim {
	return tag.Claim{Course: s.own.name.Course(), Stamp: tag.After(s.lastListed())}
}

// tagFor sees to the blobs of a draft. Those of the newest record need nothing, if it is sure to be the newest.
// They do if they are published again, since a lost one may just have been put with a wrong guess for its stamp.
// Of a new envelope around the newest record's files, only the envelope is tagged. So an exam opens however large it is, and whichever of its files are out of reach.
func (g *Registry) tagFor(ctx context.Context, next draft, s survey, c change) error {
	last, claim := s.lastListed(), s.claim()
	inDoubt := s.lost() != nil || slices.ContainsFunc(s.listings(), func(l course.Listing) bool { return l.Gap != nil })
	isNewest := next.key == s.newest.Key && last == s.newest.Number
	switch {
	case g.Tag == nil, next.key == NoFiles, isNewest && !inDoubt && !c.setsKey:
		return nil
	case inDoubt:
		claim.Stamp = tag.ForEver
	}
	need := course.Need{Claim: claim, Demand: course.Demand(next.retirement != 0 && !isNewest), Reopened: s.reopened}
	hasSameFiles := next.access.Files != blob.Key{} && next.access.Files == s.newest.access.Files && !s.newest.IsWithdrawal()
	need.TopOnly = hasSameFiles && last == s.newest.Number && !inDoubt && !c.isUploaded && s.reopened == 0
	return g.Tag(ctx, next.key, need)
}
