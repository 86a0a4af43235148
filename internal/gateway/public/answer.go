package public

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"driftwood/client"
	"driftwood/internal/gateway/api"
)

// errNotNow stands for every doubt. The node's own words may name its folders, other machines and the operator's commands.
var errNotNow = api.Errorf(client.ErrRetryLater, "this cannot be reached just now: check its name, or try again in a moment")

// inPlaceOf returns what a visitor is told of a refusal.
func inPlaceOf(refusal []byte) error {
	var cause client.Error
	if json.Unmarshal(refusal, &cause) == nil && cause.Freed {
		return client.ErrFreed
	}
	return errNotNow
}

// An answer leaves at its visitor's rate, and says nothing of the node.
type answer struct {
	http.ResponseWriter
	call         context.Context
	visitor      *visitor
	finishHeader func()

	begun, replaced bool
}

func (w *answer) WriteHeader(status int) {
	w.begun = true
	w.finishHeader()
	w.replaced = status >= http.StatusInternalServerError && w.Header().Get("Content-Type") == "application/json"
	if !w.replaced {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *answer) Write(p []byte) (written int, _ error) {
	if !w.begun {
		w.WriteHeader(http.StatusOK)
	}
	if w.replaced { // a refusal is one write
		api.WriteError(w.ResponseWriter, inPlaceOf(p))
		return len(p), nil
	}
	for piece := range slices.Chunk(p, maxPiece) {
		if err := w.visitor.bytes.WaitN(w.call, len(piece)); err != nil {
			return written, err
		}
		n, err := w.ResponseWriter.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Unwrap is for http.ResponseController.
func (w *answer) Unwrap() http.ResponseWriter { return w.ResponseWriter }
