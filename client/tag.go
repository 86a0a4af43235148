package client

import (
	"context"
	"net/http"
)

const (
	// TagHeader says what the blobs of a put or a verification are wanted for: "NAME@OWNER/N" for edition N of a course.
	// Without it they are kept for ever. On a change of a course it says that all the new edition's blobs were sent with it.
	TagHeader = "Driftwood-Tag"
	// NoTag is the value for a verification that only looks for damage.
	NoTag = "none"
	// Unread may follow a tag, to have a verification add it without hashing the copies.
	Unread = ";unread"
	// BeyondQuotaHeader, with the value 1, marks a put by which a publisher looks after what it has stored already, as an undo does.
	// No quota refuses it, within a daily allowance.
	BeyondQuotaHeader = "Driftwood-Beyond-Quota"
)

type tagKey struct{}

// WithTag has the calls that are made with the result send a TagHeader. An empty tag sends none.
func WithTag(ctx context.Context, tag string) context.Context {
	return context.WithValue(ctx, tagKey{}, tag)
}

// TagOf returns what WithTag was given, or "".
func TagOf(ctx context.Context) string {
	tag, _ := ctx.Value(tagKey{}).(string)
	return tag
}

type beyondQuotaKey struct{}

// BeyondQuota has the puts that are made with the result send a BeyondQuotaHeader.
func BeyondQuota(ctx context.Context) context.Context {
	return context.WithValue(ctx, beyondQuotaKey{}, true)
}

// IsBeyondQuota reports whether a context comes from BeyondQuota.
func IsBeyondQuota(ctx context.Context) bool { return ctx.Value(beyondQuotaKey{}) != nil }

// NextTag is the TagHeader that a course's next edition will most likely need.
type NextTag struct {
	Tag string `json:"tag"`
}

// NextTag answers for a course that is new or withdrawn too.
func (c *Client) NextTag(ctx context.Context, name string) (NextTag, error) {
	return call[NextTag](ctx, c, http.MethodGet, coursePath(name)+"/tag", nil)
}
