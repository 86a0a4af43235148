package keepers

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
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
	// fewFollowers is well over a keeper's share where one node in ten keeps.
	fewFollowers = 16
	// briskTime is about how long the keepers' own views take to follow a change of many.
	briskTime = 15 * time.Second
)

// A poll is the sender's lot, and the fingerprints of the list that it has: two bytes of each keeper's hash.

// listing answers a poll. A keeper that the asker has is written as its place in the asker's list.
type listing struct {
	covers    bool          // the keeper knows that part of the ring; if not, list names one that may
	busy      bool          // it should, but cannot give the list just now
	whole     bool          // list has every keeper
	unchanged bool          // the asker's list is right, so it is left out
	relayed   bool          // it is a neighbour's own list, since keepers are too few to give theirs to all
	keeps     bool          // the asker may stay with this keeper, whoever has won its lot
	pause     time.Duration // until its next turn
	rest      time.Duration // for how long it need not poll, since it will be told of any change
	list      []peer.Info
	drained   []byte // places in the asker's list
}

const spelledOut = math.MaxUint8

func (l *listing) encode(theirs []uint16, salt uint16) (w wire.Writer) {
	w.Flags(l.covers, l.busy, l.whole, l.unchanged, l.keeps, l.relayed)
	writePause(&w, l.pause)
	writePause(&w, l.rest)
	if l.unchanged {
		return w
	}
	w.Uvarint(uint64(len(l.list)))
	for i := range l.list {
		at := slices.Index(theirs, uint16(gossip.Hash(&l.list[i], salt)))
		if w.U8(uint8(at)); at < 0 {
			l.list[i].Write(&w)
		}
	}
	if len(w) < peer.MaxMessage/2 {
		w.Raw(l.drained)
	}
	return w
}

// readListing leaves out what nobody could dial, and puts in what the sender has proved about itself.
func readListing(m *gossip.Message, ours []peer.Info) (l listing, ok bool) {
	r := &m.Body
	r.Flags(&l.covers, &l.busy, &l.whole, &l.unchanged, &l.keeps, &l.relayed)
	l.pause, l.rest = max(minPause, readPause(r)), readPause(r)
	if l.unchanged {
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
	l.drained = r.Rest()
	return l, r.OK()
}

func writePause(w *wire.Writer, d time.Duration) { w.U8(uint8(d.Round(time.Second) / time.Second)) }

func readPause(r *wire.Reader) time.Duration { return min(time.Duration(r.U8())*time.Second, maxPause) }

func fingerprints(list []peer.Info, salt uint16) (prints []uint16) {
	for i := range list {
		prints = append(prints, uint16(gossip.Hash(&list[i], salt)))
	}
	return prints
}

func (k *Keepers) serveCopy(now peer.Time, m *gossip.Message) {
	lot, theirs := m.Body.U8(), make([]uint16, m.Body.Count(copySize))
	for i := range theirs {
		theirs[i] = m.Body.U16()
	}
	if !m.Body.OK() {
		return
	}
	picture, from := k.Current(), k.port.Self.ID
	k.followers.short = !k.port.Ceiling.Fits(now, upkeep.Puts, 0)
	k.followers.share(now, len(picture.List), picture.Arc.IsWhole() && !m.Refused)
	if picture.Arc.Contains(m.From.ID) {
		from = m.From.ID
	}
	list := picture.From(from, copySize)
	l := listing{unchanged: slices.Equal(fingerprints(list, m.Stamp), theirs)}
	// A keeper that lies before the asker does not see far enough. One that is still learning has a list with holes,
	// which would make a laptop think that stable machines are scarce. But one that has no room may be learning for a minute.
	sees := picture.Arc.IsWhole() || slices.Contains(list, k.port.Self)
	switch covers := k.keeping && from == m.From.ID && sees; {
	case k.keeping && k.changing, covers && !l.unchanged && k.view.Learning() && (len(theirs) == 0 || k.port.Ceiling.Fits(now, upkeep.Routine, 0)):
		l = listing{busy: true, pause: k.followers.join(now, m.From.ID)}
	case covers:
		l.covers, l.whole, l.list = true, picture.Arc.IsWhole() && len(list) == len(picture.List), list
		l.drained = k.copier.drained.among(theirs, m.Stamp)
		l.keeps = k.hasFewFollowers(now, l.whole) && slices.Contains(list[:min(len(list), sourceChoice)], k.port.Self)
		if l.keeps || Source(list, m.From.ID, lot).ID == k.port.Self.ID { // else the asker moves on
			l.pause = k.followers.join(now, m.From.ID)
			l.rest = k.grantRest(now, m.ReplyTo, l.pause)
		}
	case k.host.Relays(now):
		l = relayed(l, list, picture, m.From)
	case len(list) > 0:
		l.unchanged, l.list = false, []peer.Info{Source(list, m.From.ID, lot)}
	}
	k.port.Reply(now, m, l.encode(theirs, m.Stamp))
}

// hasFewFollowers reports whether they may stay, since a move costs a handshake. Where keepers are few, each change matters
// too much for a long line, in which nobody is told of it.
func (k *Keepers) hasFewFollowers(now peer.Time, whole bool) bool {
	longest := fewFollowers * pollGap
	if whole {
		longest = 2 * minPause
	}
	return len(k.resting.followers) < fewFollowers && k.followers.end < now+longest
}

// line is the turns of the nodes that copy from this one. Each poll is given the next.
type line struct {
	end        peer.Time
	latest     [4]ring.ID // so that no one member can lengthen it much
	keepers    int        // as many as the last follower was told of
	briskUntil peer.Time
	short      bool // of room, so turns come at half the pace
}

// share takes the number of keepers. Where all are known, a change of it is likely to have more behind it, so turns come faster for a while.
// And when more have come, most who are in the line will move to those.
func (l *line) share(now peer.Time, keepers int, mayHurry bool) {
	if keepers != l.keepers && mayHurry {
		l.briskUntil = now + briskTime
	}
	if was, is := min(l.keepers, sourceChoice), min(keepers, sourceChoice); is > was && l.end > now {
		l.end = now + (l.end-now)*time.Duration(was)/time.Duration(is)
	}
	l.keepers = keepers
}

// join returns how long the sender of a poll must pause before its next.
func (l *line) join(now peer.Time, from ring.ID) time.Duration {
	if !slices.Contains(l.latest[:], from) {
		l.latest = [...]ring.ID{from, l.latest[0], l.latest[1], l.latest[2]}
		gap := pollGap
		if now < l.briskUntil {
			gap /= 2
		} else if l.short {
			gap *= 2
		}
		l.end = min(max(l.end, now)+gap, now+maxPause)
	}
	return max(minPause, l.end-now)
}
