package peer

import "driftwood/internal/wire"

// A Card is what a keeper tells the keepers in its view about itself. Nobody passes it on.
type Card struct {
	// Disk and Incarnation name its run: see quorum.Member. Both are zero for a keeper of v0.3, which shows no card.
	Disk, Incarnation uint32
	// Grain is how often the ring is halved to make its block: see placement.BlockAt.
	Grain uint8
}

// CardSize is the bytes that Write appends.
const CardSize = 9

// FinestGrain makes each partition a block of its own.
const FinestGrain = 16

// NamesRun is false of a keeper that has answered without a card.
func (c Card) NamesRun() bool { return c.Incarnation != 0 }

func (c Card) Write(w *wire.Writer) {
	w.U32(c.Disk)
	w.U32(c.Incarnation)
	w.U8(c.Grain)
}

// ReadCard takes what Card.Write wrote.
func ReadCard(r *wire.Reader) Card {
	return Card{Disk: r.U32(), Incarnation: r.U32(), Grain: min(r.U8(), FinestGrain)}
}
