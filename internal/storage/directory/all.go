package directory

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/partition"
)

// All lists every keeper for a client, in ring order, at a lookup for every two dozen. It may call done before it returns.
func (d *Directory) All(now peer.Time, done func(now peer.Time, keepers []peer.Info, complete bool)) {
	const stretches = 64 // are walked side by side, so that 6,000 keepers take five lookups' time
	const width = ^ring.ID(0)/stretches + 1
	var found [stretches][]peer.Info
	complete := true
	one := rpc.Countdown(now, stretches, func(now peer.Time) { done(now, slices.Concat(found[:]...), complete) })
	var walk func(now peer.Time, rest ring.Arc)
	walk = func(now peer.Time, rest ring.Arc) {
		from := partition.At(rest.First)
		d.Fresh(now, from, func(now peer.Time, list []peer.Info) {
			mine := &found[rest.First/width]
			known := len(*mine)
			for _, k := range list {
				if rest.Contains(k.ID) {
					*mine = append(*mine, k)
				}
			}
			endsEarly := len(list) == peer.WindowSize && ring.Arc{First: from.Start(), Last: rest.Last - 1}.Contains(list[len(list)-1].ID)
			if endsEarly && len(*mine) > known && len(*mine) < maxCharted {
				walk(now, ring.Arc{First: list[len(list)-1].ID + 1, Last: rest.Last})
				return
			}
			complete = complete && len(list) > 0 && !endsEarly
			one(now)
		})
	}
	for i := range ring.ID(stretches) {
		walk(now, ring.Arc{First: i * width, Last: (i+1)*width - 1})
	}
}
