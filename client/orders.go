package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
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

// OrderNames are the names under which a network's authority keeps some of its orders.
type OrderNames struct {
	Network string   `json:"network"`
	Names   []string `json:"names"`

	// Room is set in the node's answer.
	Room *OrderRoom `json:"room,omitempty"`
	// Ended is the latest Unix second that a revocation of readers lasts until, among those that are over by the clocks of the node's peers.
	Ended uint32 `json:"ended,omitempty"`
	// Doors is set in the answer of a node that has caught up with the orders.
	Doors *Doors `json:"doors,omitempty"`
	// LastQuota is the highest number of the quotas that the node has.
	LastQuota uint32 `json:"last_quota,omitempty"`
}

// Doors says how many of a network's door keys have been handed out, and how many of those have been ended.
type Doors struct {
	Latest uint8 `json:"latest"`
	Ended  uint8 `json:"ended"`
}

// OrderRoom is how many more members a network can revoke, and how many more takedowns of a few keys it takes.
type OrderRoom struct {
	Revocations int `json:"revocations"`
	Takedowns   int `json:"takedowns"`
}

// LackingOrders returns those of the names whose orders the node does not have. It fails if the node would not take them from this caller.
func (c *Client) LackingOrders(ctx context.Context, orders OrderNames) ([]string, error) {
	lacking, err := c.CompareOrders(ctx, orders)
	return lacking.Names, err
}

// CompareOrders is LackingOrders with the node's whole answer.
func (c *Client) CompareOrders(ctx context.Context, orders OrderNames) (OrderNames, error) {
	body, err := json.Marshal(orders)
	if err != nil {
		return OrderNames{}, err
	}
	return call[OrderNames](ctx, c, http.MethodPost, "/v1/orders/lacking", bytes.NewReader(body))
}

// AwaitList returns nil once three nodes have the whole of a takedown's list, or ErrRetryLater after some seconds.
func (c *Client) AwaitList(ctx context.Context, key string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/orders/spread/"+url.PathEscape(key), nil)
	return err
}

// Roll is the runs of some keepers, for an order to name. A run lasts from one reboot to the next, and has a number of its own.
type Roll struct {
	Running   []uint32 `json:"running"`
	Unvouched []uint32 `json:"unvouched"`         // the reboots that a vouch would name
	Present   []string `json:"present"`           // the ids of those that answered, with the disks by which the others know them
	Replaced  []string `json:"replaced"`          // the ids of those that answered with another disk, or a failing one
	Failing   []string `json:"failing,omitempty"` // those of Replaced whose disks take no writes
	Silent    []string `json:"silent"`            // the ids of the keepers, and of those whom they wait for, that did not answer
	Down      []string `json:"down,omitempty"`    // on the first page: the silent lab machines around the node that may have copies
	Lacking   bool     `json:"lacking"`           // some keeper has no history of keys that it keeps
	Next      uint16   `json:"next"`              // where the next page begins, or zero after the last
}

// CallRoll has the node ask one page of the network's keepers. The first is from zero.
func (c *Client) CallRoll(ctx context.Context, from uint16) (Roll, error) {
	return call[Roll](ctx, c, http.MethodGet, "/v1/roll?from="+strconv.Itoa(int(from)), nil)
}

// Statement is a page of what one member knows of the lists of keepers, in a form that only the write-off command reads.
type Statement struct {
	Page []byte `json:"page"` // empty if the member did not answer
}

// Summon has the node ask a member for a page of its statement. The first is from zero.
func (c *Client) Summon(ctx context.Context, id string, from uint16) (Statement, error) {
	return call[Statement](ctx, c, http.MethodGet, "/v1/roll/"+url.PathEscape(id)+"?from="+strconv.Itoa(int(from)), nil)
}

// TakenDown reports whether the authority has taken down a key, or a file's sha256sum.
func (c *Client) TakenDown(ctx context.Context, key string) (bool, error) {
	answer, err := call[Takedown](ctx, c, http.MethodGet, "/v1/takedowns/"+url.PathEscape(key), nil)
	return answer.TakenDown, err
}
