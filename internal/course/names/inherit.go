package names

import (
	"context"
	"errors"
)

// Inherit remembers all that another Registry of this node has served, as one on its former data folder. It asks no other node.
func (g *Registry) Inherit(ctx context.Context, former *Registry) error {
	proofs, failure := former.memory.all(ctx)
	for _, proof := range proofs {
		r := parseProof(g.Self.Network, proof)
		if !r.exists() {
			continue
		}
		_, err := g.memory.update(ctx, servedSlot(r.Name), func(held []byte) []byte { return join(r, parseProof(g.Self.Network, held)).proof() })
		owners, unread := former.memory.get(ctx, ownerSlot(r.Name.Title))
		if parseRecord(g.Self.Network, owners).Name == r.Name {
			err = errors.Join(err, g.rememberOwner(ctx, Name{Title: r.Name.Title}, r))
		}
		if err = errors.Join(err, unread); err != nil {
			failure = err
		}
	}
	return failure
}
