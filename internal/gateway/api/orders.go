package api

import (
	"io"
	"net/http"

	"driftwood/client"
	"driftwood/internal/member"
)

// Orders is a node's set of the authority's orders.
type Orders interface {
	// Submit checks a signed order, obeys it, and returns once it is on this node's disk.
	Submit(signed []byte) error
	// Orders lists them, oldest first.
	Orders() []client.Order
}

var errOrderTooLarge = Errorf(client.ErrTooLarge, "that is no order: give one with `driftwood authority`")

// ServeOrders adds the calls that hand a node an order and list those that it has. Any client may
// hand one in, since only the authority can sign it.
func (s *Server) ServeOrders(orders Orders) {
	s.Call("GET /v1/orders", func(w http.ResponseWriter, _ *http.Request) error {
		return WriteJSON(w, http.StatusOK, orders.Orders())
	})
	s.Call("POST /v1/orders", func(w http.ResponseWriter, r *http.Request) error {
		signed, err := io.ReadAll(newUpload(w, r, int64(member.MaxOrder), errOrderTooLarge))
		if err == nil {
			err = orders.Submit(signed)
		}
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusAccepted, struct{}{})
	})
}
