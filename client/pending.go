package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// Released tells how far a release has got. Keepers that lack it get it from the others.
type Released struct {
	Keepers int `json:"keepers"`
	Stored  int `json:"stored"`
}

// PendingQuery asks what is about to be freed: of one course, of all with a warrant, or else of the node's own member.
type PendingQuery struct {
	Warranted
	Course string `json:"course,omitempty"` // its full name
}

// Pending is the answer.
type Pending struct {
	// WaitSeconds is how long dead copies are kept. It is zero if nothing is freed at all.
	WaitSeconds int64 `json:"wait_seconds"`
	// OldWaitSeconds is a wait that is still signed. Lab machines that are not upgraded delete retired files after it.
	OldWaitSeconds int64 `json:"old_wait_seconds,omitempty"`
	// LastOrder is the highest number of the operator's orders that set the wait, or retire.
	LastOrder uint32 `json:"last_order"`
	// Waiting counts the retirements of all members whose wait has yet to end.
	Waiting int `json:"waiting"`
	// Retirements has those that were asked for, the soonest first. Of one course it also has those whose wait is over.
	Retirements []Retirement `json:"retirements"`
}

// A Retirement is an owner's release, or the operator's order.
type Retirement struct {
	Name       string    `json:"name"`            // the course's in full, or only "@" and an id for all that a revoked member has stored
	Below      uint32    `json:"below,omitempty"` // the stamps that a release ends
	ByOperator bool      `json:"by_operator,omitempty"`
	Signed     time.Time `json:"signed"`
	// LeftSeconds is how long keepers must still run before they free anything. It means nothing while WaitSeconds is zero.
	LeftSeconds int64 `json:"left_seconds"`
}

// Pending tells what is about to be freed. The node names its own member's courses only to its own user.
func (c *Client) Pending(ctx context.Context, query PendingQuery) (Pending, error) {
	if query.Warrant == nil {
		return call[Pending](ctx, c, http.MethodGet, "/v1/retirements?course="+url.QueryEscape(query.Course), nil)
	}
	body, _ := json.Marshal(query) // it always encodes
	return call[Pending](ctx, c, http.MethodPost, "/v1/retirements", bytes.NewReader(body))
}
