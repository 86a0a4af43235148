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
	return await(ctx, n, func(now peer.Time, answer func([]blob.Key, error)) {
		n.core.Storage.Blobs.Verify(now, keys, func(_ peer.Time, safe []blob.Key, err error) { answer(safe, err) })
	})
}
