package client

import (
	"bytes"
	"context"
	"net/http"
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
