package names

import (
	"context"
	"fmt"
	"time"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/ring"
)

const (
	// winningLead is how far a bid must be ahead of all others. With a lead of one, a rival's next bid could be on its way.
	winningLead = 2
	// tiePause lets one of two bidders that are level pull ahead. Who may win does not depend on it.
	tiePause = time.Second
)

// bidding is where the race for a title stands. A member that has not bid is at step 0.
type bidding struct {
	own, rivals uint32 // the highest steps
	leader      ring.ID
}

// ownTitle returns nil once a title is this member's alone, to claim and to publish under.
func (g *Registry) ownTitle(ctx context.Context, title string, claims course.Listing) error {
	claimants, err := g.claimants(ctx, ctx, title, claims)
	if err != nil {
		return err
	}
	for _, id := range claimants {
		if id != g.Self.ID {
			return g.takenBy(id, title)
		}
	}
	switch {
	case len(claimants) > 0:
		return nil
	case !claims.Complete:
		return g.unsureIfFree(title, claims)
	case g.hasLostClaim(ctx, title, claims, g.Self.ID):
		return fmt.Errorf("%w: the authority has taken this node's claim down: choose another, or publish as %s@%s", client.ErrConflict, title, g.Self.ID)
	}
	return g.bid(ctx, title, claims)
}

// bid races for a free title. A bidder stores its step, and then looks at the others': it gives up if it is behind,
// has won if it is two ahead, and otherwise takes the next step.
//
// So at most one ever wins. If one does at step n, no rival had stored n-1 when it looked. A rival that stores n-1
// later sees n, and gives up. That holds whichever calls fail, and whenever their notes turn up.
func (g *Registry) bid(ctx context.Context, title string, claims course.Listing) error {
	race, err := g.readBids(ctx, title, claims)
	if err != nil {
		return err
	}
	// A step that is listed may not have been acknowledged, so it is stored again.
	for step := max(race.own, 1); step >= race.rivals; step++ {
		if err := g.post(ctx, bidsLabel(title), step, nil); err != nil {
			return err
		}
		race, err = g.readBids(ctx, title, claims)
		switch {
		case err != nil:
			return err
		case step < race.rivals:
			return g.outbid(title, race)
		case step-race.rivals >= winningLead:
			return nil
		case step == race.rivals && race.leader < g.Self.ID:
			time.Sleep(tiePause)
		}
	}
	return g.outbid(title, race)
}

// readBids leaves out the rivals that the authority has ruled against.
func (g *Registry) readBids(ctx context.Context, title string, claims course.Listing) (race bidding, _ error) {
	bids := g.listAuthors(ctx, bidsLabel(title))
	if !bids.Complete {
		return race, g.unsureIfFree(title, bids)
	}
	for _, bid := range g.standing(ctx, bids) {
		switch bidder := bid.Author(); {
		case bidder == g.Self.ID:
			race.own = bid.Serial()
		case !g.isMember(bidder), g.hasLostClaim(ctx, title, claims, bidder):
		case bid.Serial() > race.rivals:
			race.rivals, race.leader = bid.Serial(), bidder
		}
	}
	return race, nil
}

// outbid is final only if the leader cannot be giving way in its turn, to a step of this member's that was refused.
func (g *Registry) outbid(title string, race bidding) error {
	if race.rivals-race.own < winningLead {
		return fmt.Errorf("%w: %s is claiming %s too, and is ahead: try again, or publish as %[3]s@%s", client.ErrRetryLater, race.leader, title, g.Self.ID)
	}
	return g.takenBy(race.leader, title)
}

func (g *Registry) takenBy(owner ring.ID, title string) error {
	return fmt.Errorf("%w by %s@%s: choose another, have its owner share it with this node, or publish as %[2]s@%[4]s", client.ErrConflict, title, owner, g.Self.ID)
}

func (g *Registry) unsureIfFree(title string, listing course.Listing) error {
	return fmt.Errorf("nobody can say whether %s is taken, though its full name is free (%[1]s@%s): %w", title, g.Self.ID, listing.Err())
}
