package names

import (
	"context"

	"driftwood/internal/blob"
	"driftwood/internal/due"
)

// A lookup waits for the slowest keeper, but its outcome can mostly be guessed sooner. A guess only has blobs fetched, and decides no answer.

type guessKey struct{}

// WithGuess has a lookup pass on the key of the edition that it is likely to find, once at most. guessed must not block.
func WithGuess(ctx context.Context, guessed func(edition blob.Key)) context.Context {
	return context.WithValue(ctx, guessKey{}, guessed)
}

// guess goes by the edition that this node has last served. If there is none, it returns a context whose listing
// has the newest record read as soon as one keeper names it.
func (g *Registry) guess(ctx context.Context, asked Name) context.Context {
	guessed, _ := ctx.Value(guessKey{}).(func(blob.Key))
	tell := func(r record) {
		if r.Name.Title == asked.Title && !r.IsWithdrawal() {
			guessed(r.Key)
		}
	}
	disk, cancel := context.WithTimeout(ctx, ordersLimit)
	defer cancel()
	proof, err := g.memory.get(disk, servedSlot(g.lastMeant(disk, asked)))
	if proof != nil && guessed != nil {
		tell(parseProof(g.Self.Network, proof))
	}
	if err != nil || proof != nil || g.Eagerly == nil {
		return ctx
	}
	return g.Eagerly(ctx, func(key blob.Key) {
		go func() {
			if note, err := g.Store.ReadNote(due.Without(ctx), key); err == nil && guessed != nil { // the lookup's own read meets any failure
				tell(parseRecord(g.Self.Network, note))
			}
		}()
	})
}
