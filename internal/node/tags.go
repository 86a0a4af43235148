package node

import (
	"context"
	"strings"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/tag"
)

// aimOf reads what client.WithTag and client.BeyondQuota have put in a call's context.
func aimOf(ctx context.Context) (aim blobs.Aim, err error) {
	text := client.TagOf(ctx)
	aim.BeyondQuota = client.IsBeyondQuota(ctx)
	if aim.Untagged = text == client.NoTag; aim.Untagged || text == "" {
		return aim, nil
	}
	text, aim.Unread = strings.CutSuffix(text, client.Unread)
	if aim.Claim, err = tag.ParseClaim(text); err != nil {
		return aim, api.Errorf(client.ErrInvalid, "%w", err)
	}
	return aim, nil
}
