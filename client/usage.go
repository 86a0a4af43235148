package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
)

// SpaceUsage is what publishers have stored. Its bytes count each blob once, however many copies it has, and in whole blocks of 4 KiB.
type SpaceUsage struct {
	Publishers []PublisherUsage `json:"publishers"` // the largest first
	// UnchargedBytes are of blobs with no tag, such as those of v0.3.1. They are left out of a member's own usage.
	UnchargedBytes int64 `json:"uncharged_bytes"`
	// RoomBytes is how much the running keepers could hold in all.
	RoomBytes int64 `json:"room_bytes"`
	// Exact is false if the figures are scaled up from Answered of the Keepers, or from some of their copies.
	Exact    bool `json:"exact"`
	Keepers  int  `json:"keepers"`
	Answered int  `json:"answered"`
}

// PublisherUsage is what one member pays for. A blob that several courses share counts in each, and once in Bytes.
type PublisherUsage struct {
	ID    string `json:"id"`
	Bytes int64  `json:"bytes"`
	// RetiredBytes are those of Bytes that nobody wants any more. They go when their wait is over.
	RetiredBytes int64 `json:"retired_bytes,omitempty"`
	// QuotaBytes is missing if the member has no quota. For another member it is also missing until the operator sets one.
	QuotaBytes *int64 `json:"quota_bytes,omitempty"`
	// OtherBytes are of the blobs and notes that it has put for no course. Only a member's own usage has them.
	OtherBytes int64         `json:"other_bytes,omitempty"`
	Courses    []CourseUsage `json:"courses,omitempty"` // the largest first
}

// CourseUsage is what a member pays for in all the editions of one course.
type CourseUsage struct {
	Name  string `json:"name"` // in full
	Bytes int64  `json:"bytes"`
	// RetiredBytes are as in PublisherUsage.
	RetiredBytes int64 `json:"retired_bytes,omitempty"`
}

// Usage returns that of the node's own member, by course. With all it has every publisher's total instead.
func (c *Client) Usage(ctx context.Context, all bool) (SpaceUsage, error) {
	if all {
		return call[SpaceUsage](ctx, c, http.MethodGet, "/v1/usage?all", nil)
	}
	return call[SpaceUsage](ctx, c, http.MethodGet, "/v1/usage", nil)
}

// Warranted is a question that only the operator may ask.
type Warranted struct {
	Warrant []byte `json:"warrant"` // the authority's, for the node that is asked
}

// UsageByCourse returns every publisher's, by course. A blob counts once in each course, for its owner if that pays too.
func (c *Client) UsageByCourse(ctx context.Context, warrant []byte) (SpaceUsage, error) {
	body, _ := json.Marshal(Warranted{warrant}) // bytes always encode
	return call[SpaceUsage](ctx, c, http.MethodPost, "/v1/usage/courses", bytes.NewReader(body))
}

// NameQuery asks one keeper for the courses whose records it holds.
type NameQuery struct {
	Warranted
	Keeper string `json:"keeper"`         // its id
	Addr   string `json:"addr"`           // and its address, as Keepers gives them
	From   string `json:"from,omitempty"` // the Next of the page before
}

// CourseNames is a page of those.
type CourseNames struct {
	Names []string `json:"names"`
	// Notes are the keys of some that name no course in a tag. Those may be records that v0.3.1 has posted.
	Notes []string `json:"notes,omitempty"`
	Next  string   `json:"next,omitempty"`
}

// CourseNames finds the courses that are too small for a sample.
func (c *Client) CourseNames(ctx context.Context, query NameQuery) (CourseNames, error) {
	body, _ := json.Marshal(query) // strings always encode
	return call[CourseNames](ctx, c, http.MethodPost, "/v1/usage/names", bytes.NewReader(body))
}
