package keepers

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// While a keeper's picture stays the same its followers poll ever more rarely, and it tells them when that ends.

// quieting ends within the 30 s for which a NAT lets news in to a guest.
var quieting = gossip.Trickle{Longest: 20 * time.Second}

// briskRest bounds how long a follower misses a change that comes soon after another, if the news of it is lost.
// Where keepers are few, each matters too much for that.
const briskRest = 10 * time.Second

// maxResting is more followers than have turns within the longest rest.
const maxResting = 40

// resting is the followers that wait to be told.
type resting struct {
	followers []rester // the earliest first
	version   uint64   // of the picture that they have
	since     peer.Time
}

type rester struct {
	peer.Contact
	until peer.Time
}

// grantRest returns how long a follower need not poll, or zero if it is to keep to its turn.
func (k *Keepers) grantRest(now peer.Time, follower peer.Contact, turn time.Duration) time.Duration {
	k.wakeFollowers(now)
	r := &k.resting
	r.followers = slices.DeleteFunc(r.followers, func(f rester) bool { return f.ID == follower.ID || now >= f.until })
	rest := quieting.Pause(now - r.since)
	if !k.current.Arc.IsWhole() && k.port.Peers.Met(now, follower) { // else the news would cost a handshake
		rest = max(rest, min(minPause+2*pollGap*time.Duration(len(r.followers)+1), briskRest))
	}
	if rest <= turn || len(r.followers) == maxResting {
		return 0
	}
	r.followers = append(r.followers, rester{follower, now + rest})
	return rest
}

// wakeFollowers gives each that rests a turn, if the picture has changed.
func (k *Keepers) wakeFollowers(now peer.Time) {
	version := k.Version()
	if version == k.resting.version {
		return
	}
	var turn time.Duration
	for _, f := range k.resting.followers {
		if now+turn < f.until {
			k.port.Send(now, f.Contact, gossip.CopyNews, func(w *wire.Writer) { writePause(w, turn) })
			turn += pollGap
		}
	}
	k.resting = resting{version: version, since: now}
}

// receiveNews takes the source's word that its list has changed.
func (c *copier) receiveNews(now peer.Time, m *gossip.Message) {
	if turn := readPause(&m.Body); m.Body.OK() && m.From.ID == c.listedBy {
		c.pollBy(max(now+turn, c.polledAt+minPause))
	}
}
