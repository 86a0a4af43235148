package directory

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// Find is Locate for one who can begin with a list that is some minutes old. It takes what this node remembers,
// or else what the partition's home on this campus does, and only then looks it up. It may call done before it returns.
func (d *Directory) Find(now peer.Time, p partition.ID, done func(peer.Time, Located)) {
	_, own := placement.PreferenceList(d.Overlay.Keepers(), p)
	if own {
		d.Locate(now, p, done)
		return
	}
	if list := d.lately(now, p); len(list) == peer.WindowSize {
		done(now, Located{Keepers: list, Recalled: true})
		return
	}
	homes := d.Overlay.Homes(p.Start())
	i := slices.IndexFunc(homes, func(home peer.Info) bool { return home.Stable && !d.Peers.Silent(now, home.ID) })
	if i < 0 || homes[i].ID == d.Self.ID {
		d.Locate(now, p, done)
		return
	}
	d.askHome(now, homes[i], p, done)
}

// askHome gives the home time for a handshake and a call.
func (d *Directory) askHome(now peer.Time, home peer.Info, p partition.ID, done func(peer.Time, Located)) {
	const mostPatience = 100 * time.Millisecond
	over := false
	take := func(now peer.Time, list opinion, _ rpc.Reply) {
		if over {
			return
		}
		over = true
		if len(list) == peer.WindowSize {
			done(now, Located{Keepers: list, Hops: 1, Recalled: true})
		} else {
			d.Locate(now, p, done)
		}
	}
	rpc.Call(d.Calls, now, home.Contact, rpc.Locate, locate{p, fromMemory}, take)
	patience := 2 * d.Peers.Timeout(home.Campus)
	if !d.AwayFromCampus() { // or else each hop of a lookup takes as long
		patience = min(patience, mostPatience)
	}
	d.Alarms.SetUnless(now+patience, func() bool { return over }, func(now peer.Time) { take(now, nil, rpc.Reply{}) })
}
