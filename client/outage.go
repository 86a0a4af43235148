package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
)

// MaxStopped is how many machines an Outage can name.
const MaxStopped = 128

// An Outage is a plan to stop some machines, or else a whole campus.
type Outage struct {
	Machines []string `json:"machines,omitempty"` // their ids
	Campus   string   `json:"campus,omitempty"`
	ForGood  bool     `json:"for_good,omitempty"` // their disks go too
}

// Safety is whether an outage can begin now.
type Safety string

const (
	Safe    Safety = "safe"
	Unsafe  Safety = "unsafe"
	Unknown Safety = "unknown"
)

// A Ruling is the answer to an Outage.
type Ruling struct {
	Safety   Safety    `json:"safety"`
	Findings []Finding `json:"findings"` // why it is not safe, or what it costs though it is
	Asked    int       `json:"asked"`    // machines
}

// OkToStop asks whether an outage would leave every blob in reach, and need no vouch. It changes nothing.
func (c *Client) OkToStop(ctx context.Context, outage Outage) (Ruling, error) {
	request, _ := json.Marshal(outage) // it always encodes
	return call[Ruling](ctx, c, http.MethodPost, "/v1/ok-to-stop", bytes.NewReader(request))
}

// Keepers lists all that are in reach, in ring order.
func (c *Client) Keepers(ctx context.Context) ([]Peer, error) {
	return call[[]Peer](ctx, c, http.MethodGet, "/v1/keepers", nil)
}
