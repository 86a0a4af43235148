package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/room"
)

// Operated is what the calls of a network's operator need of a node.
type Operated interface {
	// Submit checks a signed order and the list that may follow it, obeys it, and returns once it is on this node's disk.
	Submit(signed []byte) error
	// Lacking keeps the names of the orders that the node does not have, with their whole lists. It fails where Submit would refuse that network's orders.
	Lacking(client.OrderNames) (client.OrderNames, error)
	// AwaitList returns nil once three nodes have the whole of a takedown's list.
	AwaitList(ctx context.Context, list blob.Key) error
	// Orders lists those that the node has, oldest first.
	Orders() []client.Order
	// CountOrders is how long that list would be.
	CountOrders() int
	// CallRoll asks the keepers of one partition for their runs.
	CallRoll(ctx context.Context, from uint16) (client.Roll, error)
	// Summon asks any member for a page of its statement to a write-off's roll call.
	Summon(ctx context.Context, id ring.ID, from uint16) (client.Statement, error)
	// Drain has the node hand its durable copies over.
	Drain() error
}

var errOrderTooLarge = Errorf(client.ErrTooLarge, "that is no order: give one with `driftwood authority`")

// RegisterOperator adds /v1/drain, /v1/orders and /v1/roll to s.
func RegisterOperator(s *Server, node Operated) {
	s.Call("POST /v1/drain", func(w http.ResponseWriter, _ *http.Request) error {
		if err := node.Drain(); err != nil {
			return err
		}
		return WriteJSON(w, http.StatusAccepted, struct{}{})
	})
	s.Call("GET /v1/orders", func(w http.ResponseWriter, r *http.Request) error {
		const roomPerOrder = 512
		if err := room.Take(r.Context(), int64(node.CountOrders())*roomPerOrder); err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, node.Orders())
	})
	s.Call("GET /v1/roll", func(w http.ResponseWriter, r *http.Request) error {
		from, err := pageOfRoll(r)
		if err != nil {
			return err
		}
		page, err := node.CallRoll(r.Context(), from)
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, page)
	})
	s.Call("GET /v1/roll/{id}", func(w http.ResponseWriter, r *http.Request) error {
		from, err := pageOfRoll(r)
		if err != nil {
			return err
		}
		id, err := ring.ParseID(r.PathValue("id"))
		if err != nil {
			return Errorf(client.ErrInvalid, "%w", err)
		}
		page, err := node.Summon(r.Context(), id, from)
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, page)
	})
	s.Call("POST /v1/orders/lacking", func(w http.ResponseWriter, r *http.Request) error {
		const maxNames = 16 << 20 // bytes, for more orders than a node holds
		var asked client.OrderNames
		if err := ReadJSON(newUpload(w, r, maxNames, errOrderTooLarge), &asked); err != nil {
			return Errorf(client.ErrInvalid, "these are no names of orders: %w", err)
		}
		lacking, err := node.Lacking(asked)
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, lacking)
	})
	s.Call("POST /v1/orders/spread/{key}", withKey(func(w http.ResponseWriter, r *http.Request, list blob.Key) error {
		if err := node.AwaitList(r.Context(), list); err != nil {
			return err
		}
		return WriteJSON(w, http.StatusOK, struct{}{})
	}))
	s.Call("POST /v1/orders", func(w http.ResponseWriter, r *http.Request) error {
		signed, err := io.ReadAll(newUpload(w, r, int64(member.MaxWrit), errOrderTooLarge))
		if err == nil {
			err = node.Submit(signed)
		}
		if err != nil {
			return err
		}
		return WriteJSON(w, http.StatusAccepted, struct{}{})
	})
}

func pageOfRoll(r *http.Request) (uint16, error) {
	from, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("from"), "0"), 10, 16)
	if err != nil {
		return 0, Errorf(client.ErrInvalid, "from must be the next of the page before, or be left out")
	}
	return uint16(from), nil
}
