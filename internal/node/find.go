package node

import (
	"context"
	"errors"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/core"
	"driftwood/internal/due"
	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/partition"
)

var errNoRoute = errors.New("the key's owner did not answer in time: retry in a moment")

// Lookup implements api.Node.
func (n *Node) Lookup(ctx context.Context, key blob.Key) (client.Route, error) {
	return await(ctx, n, func(now peer.Time, answer func(client.Route, error)) {
		n.core.Overlay.Lookup(now, key.Position(), false, func(_ peer.Time, found peer.Found) {
			if found.OK {
				answer(client.Route{Owner: n.describe(found.Owner), Hops: found.Hops}, nil)
			} else {
				answer(client.Route{}, errNoRoute)
			}
		})
	})
}

// Where implements api.Node.
func (n *Node) Where(ctx context.Context, key blob.Key) (client.Placement, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func(client.Placement, error)) {
		// Holders do not tell their roles, but the window has those of all that are still keepers.
		n.core.Overlay.Lookup(now, partition.Of(key).Start(), true, func(now peer.Time, found peer.Found) {
			n.core.Storage.Blobs.Where(now, key, func(_ peer.Time, holders []blobs.Holder, err error) {
				answer(describeHolders(key, holders, found.Window), explain(err))
			})
		})
	})
}

func describeHolders(key blob.Key, holders []blobs.Holder, window []peer.Info) client.Placement {
	described := client.Placement{Key: key.String(), Holders: []client.Peer{}}
	for _, h := range holders {
		holder := client.Peer{ID: h.ID.String(), Addr: h.Addr.String(), Campus: h.CampusName}
		if i := slices.IndexFunc(window, func(k peer.Info) bool { return k.ID == h.ID }); i >= 0 {
			holder.Addr, holder.Keeper, holder.Stable = window[i].Addr.String(), true, window[i].Stable
		}
		described.Size, described.Holders = h.Size, append(described.Holders, holder)
		if h.ForCourses {
			described.ForCourses++
		}
		if h.Retired {
			described.Retired++
		}
	}
	return described
}
