package blobs

import (
	"errors"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/placement"
)

var errUnconfirmed = errors.New("the blob was stored, but not all of its holders answer now")

// confirm goes on to next if three holders have the body now. One whose word is older than a round trip is asked again,
// since a put may take minutes. If it or its disk is silent, or it has lost its copy, the put goes back to storing.
func (p *put) confirm(now peer.Time, next func(peer.Time)) {
	p.stage++
	asks := &rpc.Canvass[intake.Receipt, *intake.Receipt]{
		Endpoint: p.Calls, Kind: rpc.Confirm, Request: func(peer.Contact) rpc.Message { return intake.Confirmation{Key: p.key, Claim: p.aim.Claim} },
		Heard: func(now peer.Time, holder peer.Info, receipt intake.Receipt, reply rpc.Reply) {
			if reply.OK && receipt == intake.Stored {
				p.heardAt[holder.ID] = now
			} else {
				p.holders = slices.DeleteFunc(p.holders, func(h peer.Info) bool { return h.ID == holder.ID })
			}
		},
	}
	asks.Changed = func(now peer.Time) {
		switch {
		case p.over || len(asks.Waiting()) > 0:
		case len(p.holders) < placement.SafeCopies:
			p.findKeepers(now)
		case asks.Count() > 0 && slices.ContainsFunc(p.holders, p.olderThan(now-budget.Call)): // this node may have been paused
			p.confirm(now, next)
		default:
			next(now)
		}
	}
	for _, holder := range slices.Clone(p.holders) {
		if p.olderThan(now - budget.Answer)(holder) {
			asks.Ask(now, holder)
		}
	}
	asks.Advance(now)
}

func (p *put) olderThan(moment peer.Time) func(peer.Info) bool {
	return func(holder peer.Info) bool { return p.heardAt[holder.ID] < moment }
}
