package keepers

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// This file is the two messages of copying, and the keeper's side of them.

const (
	// copySize is a window and three spares. With IPv6 it is all that a message can hold.
	copySize = peer.WindowSize + 3

	// A keeper tells its followers how long to pause between polls, so that it gets one in each pollGap
	// (300 B/s) however many they are.
	pollGap  = 600 * time.Millisecond
	minPause = 2 * time.Second
	maxPause = 2 * time.Minute
)

// A poll is the pause since the sender last polled, its lot, and the fingerprints of the list that it has.
// The pause is zero if it does not mean to follow this keeper.

// listing answers a poll. A keeper that the asker has is written as its place in the asker's list.
type listing struct {
	covers    bool // the keeper knows that part of the ring; if not, list names one that may
	busy      bool // it should, but cannot give the list just now
	whole     bool // list has every keeper
	unchanged bool // the asker's list is right, so it is left out
	pause     time.Duration
	list      []peer.Info
}

const spelledOut = math.MaxUint8

func (l *listing) encode(theirs gossip.Fingerprints, salt uint16) (w wire.Writer) {
	w.Flags(l.covers, l.busy, l.whole, l.unchanged)
	if writePause(&w, l.pause); l.unchanged {
		return w
	}
	w.Uvarint(uint64(len(l.list)))
	for i := range l.list {
		at := theirs.Index(&l.list[i], salt)
		if w.U8(uint8(at)); at < 0 {
			l.list[i].Write(&w)
		}
	}
	return w
}

// readListing leaves out what nobody could dial, and puts in what the sender has proved about itself.
func readListing(m *gossip.Message, ours []peer.Info) (l listing, ok bool) {
	r := &m.Body
	r.Flags(&l.covers, &l.busy, &l.whole, &l.unchanged)
	if l.pause = max(readPause(r), minPause); l.unchanged {
		l.list = slices.Clone(ours)
		return l, r.OK()
	}
	for range r.Count(copySize) {
		var keeper peer.Info
		if at := int(r.U8()); at == spelledOut {
			keeper = peer.ReadInfo(r)
		} else if at < len(ours) {
			keeper = ours[at]
		}
		if keeper.ID == m.From.ID && !gossip.Dialable(keeper.Addr) {
			keeper.Addr = m.From.Addr
		}
		if keeper.ID != 0 && keeper.Keeper && gossip.Dialable(keeper.Addr) {
			l.list = append(l.list, keeper)
		}
	}
	return l, r.OK()
}

func writePause(w *wire.Writer, pause time.Duration) {
	w.U8(uint8(pause.Round(time.Second) / time.Second))
}

func readPause(r *wire.Reader) time.Duration {
	return min(time.Duration(r.U8())*time.Second, maxPause)
}

func fingerprints(list []peer.Info, salt uint16) (prints gossip.Fingerprints) {
	for i := range list {
		prints = prints.With(&list[i], salt)
	}
	return prints
}

func (k *Keepers) serveCopy(now peer.Time, m *gossip.Message) {
	pause, lot, theirs := readPause(&m.Body), m.Body.U8(), gossip.ReadFingerprints(&m.Body, copySize)
	if !m.Body.OK() {
		return
	}
	l := listing{pause: k.followers.count(now, m.From.ID, pause)}
	picture, from := k.Current(), k.port.Self.ID
	if picture.Arc.Contains(m.From.ID) {
		from = m.From.ID
	}
	list := picture.From(from, copySize)
	l.unchanged = slices.Equal(fingerprints(list, m.Stamp), theirs)
	// A keeper that lies before the asker does not see far enough. One that is still learning has a list with holes,
	// which would make a laptop think that stable machines are scarce.
	sees := picture.Arc.IsWhole() || slices.Contains(list, k.port.Self)
	switch covers := k.keeping && from == m.From.ID && sees; {
	case k.keeping && k.changing, covers && !l.unchanged && (k.view.Learning() || m.Refused):
		l = listing{busy: true, pause: l.pause}
	case covers:
		l.covers, l.whole, l.list = true, picture.Arc.IsWhole() && len(list) == len(picture.List), list
	case len(list) > 0:
		l.unchanged, l.list = false, []peer.Info{Source(list, m.From.ID, lot)}
	}
	k.port.Reply(now, m, l.encode(theirs, m.Stamp))
}

// followers estimates how many nodes copy from this one, without listing them. A follower that polls
// every p seconds adds p each time, which is one a second; the sum decays.
type followers struct {
	estimate float64
	at       peer.Time
	latest   [4]ring.ID
}

const followerMemory = 10 * time.Second

// count notes a poll, and returns the pause that would keep the polls to one in each pollGap. So that no one
// member can slow the others, a poll counts for no more than it may have been told, and not twice running.
func (f *followers) count(now peer.Time, from ring.ID, pause time.Duration) time.Duration {
	f.estimate, f.at = f.estimate*math.Exp(-max(0, now-f.at).Seconds()/followerMemory.Seconds()), now
	if !slices.Contains(f.latest[:], from) {
		f.latest = [...]ring.ID{from, f.latest[0], f.latest[1], f.latest[2]}
		f.estimate += min(pause, 2*f.pause()).Seconds() / followerMemory.Seconds()
	}
	return f.pause()
}

func (f *followers) pause() time.Duration {
	return max(minPause, min(time.Duration(f.estimate*float64(pollGap)), maxPause))
}
