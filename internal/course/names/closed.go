package names

import (
	"context"
	"fmt"

	"driftwood/client"
)

// The operator closes a course by an order, so no record says so. It is then as if withdrawn, and takes no new record.

var errClosed = &goneError{"was retired by the network's operator", ErrWithdrawn}

// IsClosed goes by the orders that this node has. In doubt a course is open, since a reader loses nothing by that.
func (g *Registry) IsClosed(ctx context.Context, name Name) bool {
	ctx, cancel := context.WithTimeout(ctx, g.unlessCutOff(ordersLimit))
	defer cancel()
	isClosed, _, _ := g.Closed(ctx, name.Course())
	return isClosed
}

func (g *Registry) checkReadable(ctx context.Context, name Name) error {
	if g.IsClosed(ctx, name) {
		return fmt.Errorf("%s %w", name, errClosed)
	}
	return nil
}

// checkNotClosed comes before a change. An edition that was acknowledged must not be deleted by an order that was given before it.
func (g *Registry) checkNotClosed(ctx context.Context, name Name) (reopened uint32, _ error) {
	isClosed, lastOrder, err := g.Closed(ctx, name.Course())
	if isClosed {
		return 0, fmt.Errorf("%w: %s %v: ask for that to be undone, or choose another name", client.ErrForbidden, name, errClosed)
	}
	return lastOrder, err
}
