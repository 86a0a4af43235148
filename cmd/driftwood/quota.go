package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
	"driftwood/internal/tag"
)

type quotaCommand struct {
	authorityDir
	Words []string `arg:"" name:"id-and-bytes" help:"A publisher's id, unless it is for all, and then a size such as 500GB, or \"unlimited\"."`
	apiFlags
	retryFlag
}

func (quotaCommand) Help() string {
	return `A publisher that has reached its quota can store nothing new. Nothing is deleted. A quota for one publisher outranks that for all.
Until you set one, a publisher that may not store has a tenth of the network's room, and one that may store has no limit.
The size becomes a share of the stores that are running now, so it grows with the network.

Examples:

	driftwood authority quota ./authority 500GB
	driftwood authority quota ./authority 3f9a1c5e7b2d8046 2TB`
}

func (c quotaCommand) Validate() error {
	_, err := c.parse()
	return err
}

// parse leaves out the number and the share.
func (c quotaCommand) parse() (quota tag.Quota, err error) {
	if len(c.Words) != 1 && len(c.Words) != 2 {
		return quota, errors.New("give a size, or a publisher's id and a size")
	}
	if len(c.Words) == 2 {
		if quota.Member, err = ring.ParseID(c.Words[0]); err != nil || quota.Member == 0 {
			return quota, fmt.Errorf("%.40q is no member's id: want 16 hex digits, as in `driftwood usage --all`", c.Words[0])
		}
	}
	size := c.Words[len(c.Words)-1]
	if _, notID := ring.ParseID(size); notID == nil && len(c.Words) == 1 {
		return quota, fmt.Errorf("%.40q is no size: want one such as 500GB, or \"unlimited\"", size)
	}
	bytes := byteSize(math.MaxInt64)
	if size != "unlimited" {
		err = bytes.UnmarshalText([]byte(size))
	}
	quota.Bytes = int64(bytes)
	return quota, err
}

func (c quotaCommand) Run(ctx context.Context) error {
	quota, _ := c.parse() // Validate has passed it
	issuer, status, err := openFor(ctx, c.Dir, c.apiFlags)
	if err != nil {
		return err
	}
	node := c.client()
	room, err := client.Retry(ctx, c.Retry, func() (int64, error) { return roomOf(ctx, node) })
	if err != nil {
		return fmt.Errorf("no quota was set, since the size of the network's stores is unknown: %w", err)
	}
	if quota.Share = tag.ShareOf(quota.Bytes, room); quota.Share == tag.Whole && quota.Bytes < math.MaxInt64 {
		fmt.Fprintf(os.Stderr, "The running keepers have room for %s in all, so this sets no limit.\n", bytesOf(room))
	}
	if quota.Number, err = nextQuota(ctx, issuer, node); err != nil {
		return err
	}
	order := member.QuotaOrder(quota)
	if err := giveFinal(ctx, issuer, node, member.Writ{Order: order}); err != nil {
		return err
	}
	return c.reportOrder(status, order)
}

// roomOf is how many bytes of blobs the running keepers could hold, with all their copies.
func roomOf(ctx context.Context, node *client.Client) (int64, error) {
	const copies = 4
	health, err := node.Health(ctx)
	var keepers, limit int64
	for _, campus := range health.Campuses {
		keepers, limit = keepers+campus.Keepers, limit+campus.LimitBytes
	}
	if err == nil && (limit == 0 || health.Missed > 0.1) {
		err = fmt.Errorf("%w: too few keepers answer", client.ErrRetryLater)
	}
	return limit / min(max(keepers, 1), copies), err
}

// nextQuota outranks every quota that the authority or the node knows of. The authority's folder may be from a backup.
func nextQuota(ctx context.Context, issuer *authority.Authority, node *client.Client) (uint32, error) {
	signed, err := issuer.Quotas()
	if err != nil {
		return 0, err
	}
	answer, err := client.Retry(ctx, spreadTime, func() (client.OrderNames, error) { return ordersAt(ctx, issuer, node) })
	last := answer.LastQuota
	for _, order := range signed {
		last = max(last, order.Quota().Number)
	}
	return last + 1, err
}
