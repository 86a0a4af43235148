package overlay

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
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
	// One node in firstHand asks a keeper all the same, or news would take many minutes to pass along the ring.
	firstHand = 48
)

// Boom is what the node has lately seen of one.
func (o *Overlay) Boom(now peer.Time) (b peer.Boom) {
	if b.Lately = o.port.Boom.Lately(now); !b.Lately {
		return b
	}
	known := o.around()
	all := float64(len(known))
	b.Waiting = slices.ContainsFunc(known, isWaiting)
	b.Nodes = o.size(now)
	b.Labs = b.Nodes * float64(len(slices.DeleteFunc(known, func(p peer.Info) bool { return !p.Stable }))) / all
	b.Large = b.Labs > manyLabs || b.Nodes > largeFleet
	return b
}

func isWaiting(p peer.Info) bool { return p.Stable && !p.Keeper }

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

// Relays holds while labs wait for their turns. Each node that overlooks them costs a keeper several handshakes, so it goes by all
// whom it has heard of, and a newcomer takes them for granted in its first round.
func (w *wiring) Relays(now peer.Time) bool {
	o := (*Overlay)(w)
	boom := o.Boom(now)
	if !boom.Large || boom.Nodes < manyFollowers*o.Keepers().Count() {
		return false
	}
	if boom.Waiting || slices.ContainsFunc(w.Everybody(), isWaiting) {
		o.relaysUntil = now + sizingTime
	}
	return now < o.relaysUntil || len(o.Keepers().List) == 0 && now-o.port.Started < o.port.Round
}

// Relay picks a predecessor, which has the same list unless a keeper lies between them. Only the node after a keeper asks that one.
// A newcomer with a short list also tries its fingers, since one of all the keepers is the same everywhere.
func (w *wiring) Relay(now peer.Time) (peer.Info, bool) {
	o := (*Overlay)(w)
	_, before := o.table.Neighbours()
	if !w.Relays(now) || len(before) == 0 || gossip.Mix(uint64(o.port.Self.ID))%firstHand == 0 {
		return peer.Info{}, false
	}
	isShort := len(o.Keepers().List) == 0 || o.Keepers().Arc.IsWhole() && now-o.port.Started < time.Minute
	if fingers := o.table.Fingers.Members(); isShort && len(fingers) > 0 && o.port.Rand.IntN(2) == 0 {
		return fingers[o.port.Rand.IntN(len(fingers))].Info, true
	}
	if keeper := slices.IndexFunc(before, func(p peer.Info) bool { return p.Keeper }); keeper >= 0 {
		return before[keeper/2], true
	}
	return before[len(before)-1], true
}
