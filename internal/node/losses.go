package node

import (
	"context"
	"errors"

	"driftwood/client"
	"driftwood/internal/core"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/health"
)

var (
	errNoWarrant = api.Errorf(client.ErrForbidden, "only this network's operator may list lost blobs, with `driftwood authority lost DIR`; check the folder, and the clocks")
	errNoAudit   = errors.New("a keeper could not count its blobs: retry in a moment")
)

// Lost implements api.Fleet.
func (n *Node) Lost(ctx context.Context, query client.LossQuery) (client.Losses, error) {
	first, badFirst := ring.ParseID(query.First)
	last, badLast := ring.ParseID(query.Last)
	if badFirst != nil || badLast != nil || last < first {
		return client.Losses{}, api.Errorf(client.ErrInvalid, "first and last must be 16 hex digits each, in that order")
	}
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func(client.Losses, error)) {
		if !n.core.Storage.Health.Warranted(now, n.config.Credential.ID, query.Warrant) { // as the keeper would find too
			answer(client.Losses{}, errNoWarrant)
			return
		}
		n.core.Storage.Health.Lost(now, ring.Arc{First: first, Last: last}, query.Warrant, func(_ peer.Time, found health.Losses) {
			answer(describeLosses(found, last))
		})
	})
}

func describeLosses(found health.Losses, last ring.ID) (client.Losses, error) {
	if !found.OK {
		return client.Losses{}, errNoAudit
	}
	page := client.Losses{Losses: []client.Loss{}}
	for _, loss := range found.Losses {
		page.Losses = append(page.Losses, client.Loss{Key: loss.Key.String(), Awaited: loss.Awaited})
	}
	if found.Last < last {
		page.Next = (found.Last + 1).String()
	}
	return page, nil
}
