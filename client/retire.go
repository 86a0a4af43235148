package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// Retiring chooses editions whose space is to be given up. Exactly one field is set. Editions that were withdrawn before go with them, and so do uploads that failed.
type Retiring struct {
	All     bool   `json:"all,omitempty"`
	Before  uint32 `json:"before,omitempty"`  // those with lower numbers
	Edition uint32 `json:"edition,omitempty"` // and any other with the same files
}

// ListedRetiring is a Retiring that may take no edition but those with these numbers.
type ListedRetiring struct {
	Retiring
	Going []uint32 `json:"going"`
}

// RetirementPlan says what a retirement would do. Each list has the newest first, and leaves out the editions that the node's present key
// has retired already. An edition whose record is lost has no key.
type RetirementPlan struct {
	Course  string    `json:"course"` // its full name
	Going   []Edition `json:"going"`
	Staying []Edition `json:"staying"`
}

// RetirementProgress says how far a retirement has got.
type RetirementProgress struct {
	// Released says that the wait has begun. Until then the node is tagging the editions that stay: ask again.
	Released bool `json:"released"`
}

// PlanRetirement changes nothing.
func (c *Client) PlanRetirement(ctx context.Context, name string, which Retiring) (RetirementPlan, error) {
	body, _ := json.Marshal(which) // it always encodes
	return call[RetirementPlan](ctx, c, http.MethodPost, coursePath(name)+"/retirements/plan", bytes.NewReader(body))
}

// Retire withdraws editions, and returns the record that says so. No space is given up until [Client.Release] has succeeded for its number.
func (c *Client) Retire(ctx context.Context, name string, which Retiring) (Edition, error) {
	body, _ := json.Marshal(which) // it always encodes
	return call[Edition](ctx, c, http.MethodPost, coursePath(name)+"/retirements", bytes.NewReader(body))
}

// RetireAsPlanned is Retire, but fails with [ErrPrecondition] if an edition would go that the plan does not list.
func (c *Client) RetireAsPlanned(ctx context.Context, plan RetirementPlan, which Retiring) (Edition, error) {
	asked := ListedRetiring{which, []uint32{}}
	for _, edition := range plan.Going {
		asked.Going = append(asked.Going, edition.Number)
	}
	body, _ := json.Marshal(asked) // it always encodes
	return call[Edition](ctx, c, http.MethodPost, coursePath(plan.Course)+"/retirements", bytes.NewReader(body))
}

// Release finishes a retirement. It fails with [ErrPrecondition] if the node has restarted since: retire again.
func (c *Client) Release(ctx context.Context, retirement Edition) (RetirementProgress, error) {
	return call[RetirementProgress](ctx, c, http.MethodPost, fmt.Sprint(coursePath(retirement.FullName()), "/retirements/", retirement.Number, "/release"), nil)
}
