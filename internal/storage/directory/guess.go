package directory

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

const (
	// enoughToGuess is how much of a list will do for a get: any of its keepers can name the holders.
	enoughToGuess = 8
	// A list that spans over maxSpread times the node's own view is not remembered. Any member may have made it up,
	// and it would stand for every partition on its arc.
	maxSpread = 3
	// Keepers stay for days, so a list is used for guessLife. One that is used after staleAfter is looked up again, for the next get.
	staleAfter, guessLife = 5 * time.Minute, 4 * time.Hour
)

// Guess returns much of a partition's preference list without waiting for anybody, or nothing.
// A body proves itself, so a get may try an old list first.
func (d *Directory) Guess(now peer.Time, p partition.ID) []peer.Info {
	own, complete := placement.PreferenceList(d.Overlay.Keepers(), p)
	if complete {
		return own
	}
	list := d.atlas.from(p.Start(), func(c *charted, _ ring.ID) bool { return now-c.at < guessLife })
	if len(list) < len(own) {
		list = own
	}
	if len(list) < enoughToGuess {
		return nil
	}
	d.survey(now, p)
	d.meetOne(now, list)
	return list
}

// meetOne has a lab machine open a session with one more keeper of a list that it has use for. Otherwise the slowest gets,
// whose nearest holder is far and so is seldom asked, would also be the ones that wait for a handshake.
func (d *Directory) meetOne(now peer.Time, list []peer.Info) {
	if !d.Overlay.Self().Stable || d.Peers.Troubled(now) || d.Budget.Left(now, d.Self.ID, budget.Meetings) <= 0 {
		return
	}
	for first, i := d.Rand.IntN(len(list)), 0; i < len(list); i++ {
		keeper := list[(first+i)%len(list)]
		if keeper.ID != d.Self.ID && d.Peers.Misses(keeper.ID) == 0 && !d.Peers.Met(now, keeper.Contact) {
			d.Budget.Charge(now, d.Self.ID, budget.Meetings, 1)
			d.hail(now, keeper)
			return
		}
	}
}

// hail takes nothing from the budget for extra work.
func (d *Directory) hail(now peer.Time, keeper peer.Info) {
	c := &rpc.Canvass[rpc.Raw, *rpc.Raw]{
		Endpoint: d.Calls, Kind: rpc.Hail, Request: func(peer.Contact) rpc.Message { return rpc.Raw{} },
		Heard: func(peer.Time, peer.Info, rpc.Raw, rpc.Reply) {},
	}
	c.Ask(now, keeper)
	c.Doubt(keeper.Contact)
}

// survey looks up the part of a list that is missing or stale. Nobody waits for it, so it is done only now and then, and in no overload.
func (d *Directory) survey(now peer.Time, p partition.ID) {
	if now < d.surveyAt || d.Peers.Troubled(now) {
		return
	}
	from := p.Start()
	fresh := d.atlas.from(from, func(c *charted, at ring.ID) bool { return c.checkedSince(now-staleAfter, at) })
	if len(fresh) == peer.WindowSize {
		return
	}
	if len(fresh) > 0 {
		from = fresh[len(fresh)-1].ID + 1
	}
	d.surveyAt = now + budget.Call
	d.Overlay.Lookup(now, from, true, func(now peer.Time, found peer.Found) {
		if !d.learn(now, from, found.Window, found.Hearsay) {
			d.surveyAt = now + budget.Refresh
		}
	})
}

// learn remembers the keepers from a position on, and reports whether the list was one to remember.
func (d *Directory) learn(now peer.Time, from ring.ID, list []peer.Info, hearsay bool) bool {
	if len(list) < enoughToGuess {
		return false
	}
	for i, keeper := range list[1:] {
		if from.DistanceTo(keeper.ID) <= from.DistanceTo(list[i].ID) {
			return false
		}
	}
	if arc := (ring.Arc{First: from, Last: list[len(list)-1].ID}); arc.Share() > maxSpread*d.Overlay.Keepers().Arc.Share() {
		return false
	}
	d.atlas.chart(now, from, list, hearsay)
	return true
}

// lately is as much of a list as a home that is in use will have surveyed.
func (d *Directory) lately(now peer.Time, p partition.ID) []peer.Info {
	return d.atlas.from(p.Start(), func(c *charted, _ ring.ID) bool { return now-c.at < 2*staleAfter })
}

// recall returns at least so many keepers of a partition, as another keeper has just given them, or nothing.
func (d *Directory) recall(now peer.Time, p partition.ID, atLeast int) []peer.Info {
	list := d.atlas.from(p.Start(), func(c *charted, at ring.ID) bool { return c.checkedSince(now-budget.Call, at) && !c.hearsay })
	if len(list) < atLeast {
		return nil
	}
	return list
}
