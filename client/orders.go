package client

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"time"
)

// Order is something that the network's authority has told every node to do.
type Order struct {
	Issued time.Time `json:"issued"`
	Text   string    `json:"text"` // such as "revoke 5c1e09a4b2d37f60"
}

// Orders lists the orders that have reached the node, oldest first.
func (c *Client) Orders(ctx context.Context) ([]Order, error) {
	return call[[]Order](ctx, c, http.MethodGet, "/v1/orders", nil)
}

// SubmitOrder hands the node a signed order, which it passes on to all others.
func (c *Client) SubmitOrder(ctx context.Context, signed []byte) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/orders", bytes.NewReader(signed))
	return err
}

// TakenDown reports whether the authority has taken down a key, or a file's sha256sum.
func (c *Client) TakenDown(ctx context.Context, key string) (bool, error) {
	answer, err := call[Takedown](ctx, c, http.MethodGet, "/v1/takedowns/"+url.PathEscape(key), nil)
	return answer.TakenDown, err
}
