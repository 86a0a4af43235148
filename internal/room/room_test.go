package room

import (
	"context"
	"errors"
	"testing"

	"driftwood/client"
)

func TestRequestsShareOneBound(t *testing.T) {
	var r Room
	large, leave := r.Enter(context.Background())
	other, _ := r.Enter(context.Background())
	if err := errors.Join(Take(large, Limit), Take(large, Limit), Take(other, slight)); err != nil {
		t.Fatal("one request may be large, and any may be slight:", err)
	}
	if err := Take(other, 1); !errors.Is(err, client.ErrRetryLater) {
		t.Error("beyond the bound:", err)
	}
	leave()
	if err := errors.Join(Take(large, Limit), Take(other, 1)); err != nil {
		t.Error("after a request has ended:", err)
	}
}
