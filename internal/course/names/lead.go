package names

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
)

// The process that signed last may publish new files while most of a name's keepers are silent, as a leader does in Paxos.
// Any other must first oust it, with a reservation that every quorum knows, and only then list. So either that
// listing shows what the leader has posted, or the leader's next listing shows the reservation, and it stops.

// A lead that is forgotten costs only a listing by most of the keepers.
const leadRoom, leadLifetime = 1 << 12, 365 * 24 * time.Hour

// A lead is what a process knows of its own part in a course. The zero lead is none.
type lead struct {
	number uint32     // of its last acknowledged record
	posted []blob.Key // since then, whether acknowledged or not
}

// leads reports whether the survey shows no note of another machine's since this process last signed.
func (s survey) leads() bool {
	isRival := func(key blob.Key) bool { return key.Serial() > s.lead.number && !slices.Contains(s.lead.posted, key) }
	mayCrowdOut := len(s.lead.posted) >= blob.NotesPerPage
	return s.lead.number > 0 && !mayCrowdOut && !slices.ContainsFunc(s.tallies, func(t tally) bool { return slices.ContainsFunc(t.keys(), isRival) })
}

// oust waits until every quorum knows the highest note under one of own's labels. It need not if no leader can have come before.
func (g *Registry) oust(ctx context.Context, own series, label string, note blob.Key) error {
	isHighest, err := client.Retry(ctx, quorumPatience, func() (bool, error) {
		listing := g.listOf(ctx, own, label)
		switch keys := listing.By(own.signer()); {
		case !listing.Final():
			return false, listing.Err()
		case len(keys) == 0 || keys[0] != note:
			return false, nil
		case listing.FirstPervades || own.second == 0 && len(keys) == 1:
			return true, nil
		}
		return false, fmt.Errorf("%w: too few of the machines that keep %s have recorded the change", client.ErrRetryLater, own.name)
	})
	if err == nil && !isHighest {
		return errOutnumbered
	}
	return err
}
