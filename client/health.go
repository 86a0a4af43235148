package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
)

// A Verdict is how well the fleet is.
type Verdict string

const (
	Well    Verdict = "ok"
	Warning Verdict = "warning" // users are served, but some slack is gone
	Failing Verdict = "failing" // some blob is out of reach, or some put is refused
)

// Health is the state of the whole fleet, as far as one node can reach it.
type Health struct {
	Verdict  Verdict   `json:"verdict"`
	Findings []Finding `json:"findings"` // the worst first
	// AgeSeconds is that of the oldest figure.
	AgeSeconds float64 `json:"age_seconds"`
	// Missed is the share of all keys that the figures leave out, since their keepers did not answer.
	Missed float64 `json:"missed"`
	// Population estimates the running machines, with those that keep nothing.
	Population int            `json:"population"`
	Blobs      BlobHealth     `json:"blobs"`
	Waiting    Waiting        `json:"waiting"`
	Campuses   []CampusHealth `json:"campuses"`
}

// A Finding is one thing that is wrong.
type Finding struct {
	Code    string  `json:"code"`
	Verdict Verdict `json:"verdict"`
	Text    string  `json:"text"`
	Advice  string  `json:"advice"`
	// Machines are the ids of a few that it concerns.
	Machines []string `json:"machines,omitempty"`
}

// BlobHealth counts blobs by their copies on running machines.
type BlobHealth struct {
	Total int64 `json:"total"`
	Lost  int64 `json:"lost"` // have none
	// Awaited are those of Lost that a machine which is down may still have.
	Awaited     int64 `json:"awaited"`
	OneCopy     int64 `json:"one_copy"`
	TwoCopies   int64 `json:"two_copies"`
	ThreeOrMore int64 `json:"three_or_more"`
	// Stranded are those of OneCopy and TwoCopies that have three copies with those on dark campuses, or on labs that may be starting.
	Stranded int64 `json:"stranded"`
	// Unsure could not be counted, since their holders disagree.
	Unsure int64 `json:"unsure"`
	// Freed were retired, and deleted on purpose. They are no part of Total.
	Freed int64 `json:"freed"`
}

// Waiting has shares of all keys.
type Waiting struct {
	Puts     float64 `json:"puts"`      // whose partitions refuse puts
	NotFound float64 `json:"not_found"` // whose partitions cannot prove them absent
	Vouch    float64 `json:"vouch"`     // for which a vouch would end either
}

// CampusHealth is one campus's part.
type CampusHealth struct {
	Name    string `json:"name"`
	Keepers int64  `json:"keepers"` // that are running
	// Down and Closed count lab machines that do not answer. The latter are off at their usual hours.
	Down       int64            `json:"down"`
	Closed     int64            `json:"closed"`
	Dark       bool             `json:"dark"` // its labs fell silent together with those of another campus
	UsedBytes  int64            `json:"used_bytes"`
	LimitBytes int64            `json:"limit_bytes"`
	Versions   map[string]int64 `json:"versions"`
}

// Health sums up the fleet.
func (c *Client) Health(ctx context.Context) (Health, error) {
	return call[Health](ctx, c, http.MethodGet, "/v1/health", nil)
}

// LossQuery asks for the lost blobs between two positions of the ring, which are written as ids.
type LossQuery struct {
	Warrant []byte `json:"warrant"` // the authority's, for the node that is asked
	First   string `json:"first"`
	Last    string `json:"last"`
}

// A Loss is a blob with no copy on a running machine.
type Loss struct {
	Key     string `json:"key"`
	Awaited bool   `json:"awaited"` // one that is down may still have it
}

// Losses is a page of them.
type Losses struct {
	Losses []Loss `json:"losses"`
	Next   string `json:"next,omitempty"` // the First of the next page, if there is one
}

// Lost names lost blobs, for the network's operator.
func (c *Client) Lost(ctx context.Context, query LossQuery) (Losses, error) {
	request, _ := json.Marshal(query) // it always encodes
	return call[Losses](ctx, c, http.MethodPost, "/v1/lost", bytes.NewReader(request))
}
