package node

import (
	"context"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// Verify implements api.Node.
func (n *Node) Verify(ctx context.Context, keys []blob.Key) ([]blob.Key, error) {
	if !n.config.Credential.MayPublish {
		return nil, errMayNotPublish
	}
	aim, err := aimOf(ctx)
	if err != nil {
		return nil, err
	}
	return await(ctx, n, func(now peer.Time, answer func([]blob.Key, error)) {
		n.core.Storage.Blobs.Verify(now, keys, aim, func(_ peer.Time, safe []blob.Key, err error) { answer(safe, err) })
	})
}
