package overlay

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A fleet booms if it doubles within a minute. Its first keepers could not meet all who come, nor follow them with their lists.
// So newcomers take up the role in waves (storage/role), and until then the list of keepers passes from neighbour to neighbour.

const (
	// Fewer nodes than largeFleet, with fewer labs than manyLabs, can all start at once.
	largeFleet, manyLabs = 100, 54
	// sizingTime is how long a newcomer among newcomers takes to estimate the population.
	sizingTime = 12 * time.Second
	// manyFollowers is how many nodes for each keeper make the relay of lists worth its delay.
	manyFollowers = 4
)

// Boom is what the node has lately seen of one.
func (o *Overlay) Boom(now peer.Time) (b peer.Boom) {
	if b.Lately = o.port.Boom.Lately(now); !b.Lately {
		return b
	}
	known := o.around()
	all := float64(len(known))
	b.Waiting = slices.ContainsFunc(known, func(p peer.Info) bool { return p.Stable && !p.Keeper })
	b.Nodes = o.size(now)
	b.Labs = b.Nodes * float64(len(slices.DeleteFunc(known, func(p peer.Info) bool { return !p.Stable }))) / all
	b.Large = b.Labs > manyLabs || b.Nodes > largeFleet
	return b
}

// size is Population, but also holds in a newcomer's first seconds.
func (o *Overlay) size(now peer.Time) float64 {
	if now-o.port.Started < sizingTime {
		return max(o.Population(), o.crowding())
	}
	return o.Population()
}

// around is a fair sample of the members.
func (o *Overlay) around() []peer.Info {
	return append(slices.Concat(o.table.Ring.Members().Infos(), o.table.Fingers.Members().Infos()), o.port.Self)
}

// crowding estimates the population from the few nearest members alone. It is rough, but a view that has yet to fill is far too low.
func (o *Overlay) crowding() float64 {
	const nearest = 8
	var shares []float64
	for _, e := range slices.Concat(o.table.Ring.Members(), o.table.Ring.Hearsay()) {
		shares = append(shares, min(ring.Arc{First: e.ID, Last: o.port.Self.ID}.Share(), ring.Arc{First: o.port.Self.ID, Last: e.ID}.Share()))
	}
	if slices.Sort(shares); len(shares) < nearest {
		return 0
	}
	return (nearest - 1) / (2 * shares[nearest-1])
}

// Relay names nobody unless labs wait for their turns. It picks a predecessor, which has the same list unless a keeper lies between them. Only the node after a keeper asks that one.
// A node that has no list also tries its fingers, since one of all the keepers is the same everywhere.
func (w *wiring) Relay(now peer.Time) (peer.Info, bool) {
	o := (*Overlay)(w)
	boom := o.Boom(now)
	if !boom.Large || boom.Nodes < manyFollowers*o.Keepers().Count() || !boom.Waiting {
		return peer.Info{}, false
	}
	_, before := o.table.Neighbours()
	if len(before) == 0 {
		return peer.Info{}, false
	}
	if fingers := o.table.Fingers.Members(); len(o.Keepers().List) == 0 && len(fingers) > 0 && o.port.Rand.IntN(2) == 0 {
		return fingers[o.port.Rand.IntN(len(fingers))].Info, true
	}
	if keeper := slices.IndexFunc(before, func(p peer.Info) bool { return p.Keeper }); keeper >= 0 {
		return before[keeper/2], true
	}
	return before[len(before)-1], true
}
