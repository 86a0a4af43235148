package node

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"driftwood/client"
	"driftwood/internal/core"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/health"
	"driftwood/internal/storage/outage"
	"driftwood/internal/verdict"
)

var errKeepersUnlisted = errors.New("not all keepers could be listed: retry in a moment")

// OkToStop implements api.Fleet.
func (n *Node) OkToStop(ctx context.Context, asked client.Outage) (client.Ruling, error) {
	if (asked.Campus == "") == (len(asked.Machines) == 0) || len(asked.Machines) > outage.MaxMachines {
		return client.Ruling{}, api.Errorf(client.ErrInvalid, "name either a campus, or 1 to %d machines", outage.MaxMachines)
	}
	plan := outage.Plan{Campus: peer.CampusOf(asked.Campus), ForGood: asked.ForGood}
	for _, text := range asked.Machines {
		id, err := ring.ParseID(text)
		if err != nil {
			return client.Ruling{}, api.Errorf(client.ErrInvalid, "%w", err)
		}
		plan.Machines = append(plan.Machines, id)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func(client.Ruling, error)) {
		n.core.Storage.Outage.Ask(now, plan, func(_ peer.Time, ruling outage.Ruling) { answer(verdict.OnOutage(ruling), nil) })
	})
}

// Keepers implements api.Fleet.
func (n *Node) Keepers(ctx context.Context) ([]client.Peer, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func([]client.Peer, error)) {
		n.core.Storage.Health.Fleet(now, func(now peer.Time, sum health.Sum) {
			for _, c := range sum.Campuses { // this node may have met nobody from some
				n.campuses[c.ID] = cmp.Or(n.campuses[c.ID], c.Name)
			}
			n.core.Storage.Outage.Directory.All(now, func(_ peer.Time, keepers []peer.Info, complete bool) {
				if !complete || slices.ContainsFunc(keepers, func(k peer.Info) bool { return n.campuses[k.Campus] == "" }) {
					answer(nil, errKeepersUnlisted)
				} else {
					answer(n.describeAll(keepers), nil)
				}
			})
		})
	})
}
