package overlay

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"driftwood/internal/link"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
)

// A knock takes a hello of over 300 bytes, and nearly all silent peers are dead. So a node first taps at the address,
// with five bytes that go round the link and that any node returns. The answer proves nothing, and only earns a knock.
const (
	tapMark, tapAnswerMark = 0x7c, 0x7b
	tapSize                = 5

	// tapRounds is how long a node takes to tap at all its doors, with or without room, since it may be the only one
	// that knows the right one. The promised 40 rounds allow for three tries and a merge.
	tapRounds = 10
	// fewLabs cannot keep a key by themselves.
	fewLabs = 2
	// tapsCounted is the bytes a second of others' taps that count as upkeep. Any stranger can send more.
	tapsCounted = 250
)

type taps struct {
	send    func(netip.AddrPort, []byte)
	sent    []tap // in this round and the last
	counted peer.Allowance
	labs    []peer.Info // in the last round's list of keepers
}

type tap struct {
	peer.Contact
	token uint32
	round uint64
}

// tapDoors taps at this round's share of the reservoir.
func (o *Overlay) tapDoors(now peer.Time) {
	o.missLabs()
	silent := slices.DeleteFunc(slices.Clone(o.reservoir.Peers()), func(p peer.Info) bool { return o.isListed(p.Contact) })
	room := o.port.Affords(now, upkeep.Holders)
	labsGone := len(o.taps.labs) <= fewLabs && len(labsAmong(silent)) > len(o.taps.labs)
	for _, p := range silent {
		if o.Guest() && !(room && labsGone && p.Stable) { // it joins no rings, and only looks for the labs
			continue
		}
		pace := uint64(tapRounds)
		if len(o.table.Ring.Members()) <= fewSamples {
			pace = min(pace, uint64(len(silent)))
		}
		if (gossip.Mix(uint64(p.ID^o.port.Self.ID))+o.round)%pace != 0 {
			continue
		}
		if o.isNeighbour(p.Contact) {
			o.reservoir.Drop(p.ID)
			continue
		}
		if !o.reservoir.IsStirring(p.ID) { // else it only waits for its knock
			o.tapAt(now, p.Contact)
		}
	}
}

// tapRemembered is for a node that has restarted and finds nobody. Its seeds are tried only in turn, and most may be dead.
func (o *Overlay) tapRemembered(now peer.Time) {
	if !o.port.Affords(now, upkeep.Holders) {
		return
	}
	o.knocks = mostKnocks
	for _, lab := range labsAmong(o.reservoir.Peers()) {
		o.tapAt(now, lab.Contact)
	}
}

// seekAtStirring asks whoever now has a lab's address for what the node needs next. The seeds keep their turns, for it may be a stranger.
func (o *Overlay) seekAtStirring(now peer.Time, door netip.AddrPort) {
	if o.knocks == 0 {
		return
	}
	if o.knocks--; o.port.Standing == gossip.Untested {
		o.reach.AskAlso(now, peer.Contact{Addr: door})
	} else {
		o.introduce(now, peer.Contact{Addr: door})
	}
}

func (o *Overlay) tapAt(now peer.Time, door peer.Contact) {
	t := tap{door, o.port.Rand.Uint32(), o.round}
	o.taps.sent = append(o.taps.sent, t)
	datagram := binary.BigEndian.AppendUint32([]byte{tapMark}, t.token)
	o.taps.send(door.Addr, datagram)
	o.port.Count(now, gossip.Shuffle, link.Cost(door.Addr, datagram))
}

func (ts *taps) expire(round uint64) {
	ts.sent = slices.DeleteFunc(ts.sent, func(t tap) bool { return t.round+1 < round })
}

// missLabs has a guest count the labs that have left its list as silent. It has no neighbours, and so no other word of that.
func (o *Overlay) missLabs() {
	picture := o.Keepers()
	labs := labsAmong(picture.List)
	if o.Guest() && (len(labs) == 0 || picture.Arc.IsWhole()) {
		for _, was := range o.taps.labs {
			if was.ID != o.port.Self.ID && !slices.ContainsFunc(labs, func(p peer.Info) bool { return p.ID == was.ID }) {
				o.reservoir.Add(was, o.port.Rand)
			}
		}
	}
	o.taps.labs = labs
}

func labsAmong(peers []peer.Info) []peer.Info {
	return slices.DeleteFunc(slices.Clone(peers), func(p peer.Info) bool { return !p.Stable })
}

// IsTap picks out the datagrams that go to ReceiveTap, and not to the link.
func IsTap(datagram []byte) bool {
	return len(datagram) == tapSize && (datagram[0] == tapMark || datagram[0] == tapAnswerMark)
}

// ReceiveTap handles a tap or its answer, from anybody.
func (o *Overlay) ReceiveTap(now peer.Time, from netip.AddrPort, datagram []byte) {
	if !IsTap(datagram) {
		return
	}
	o.noteTime(now)
	cost := link.Cost(from, datagram)
	if datagram[0] == tapMark {
		o.taps.send(from, append([]byte{tapAnswerMark}, datagram[1:]...))
		if o.taps.counted.Allows(now) {
			o.taps.counted.Spend(now, 2*cost)
			o.port.Count(now, gossip.Shuffle, 2*cost)
		}
		return
	}
	token := binary.BigEndian.Uint32(datagram[1:])
	if i := slices.IndexFunc(o.taps.sent, func(t tap) bool { return t.token == token }); i >= 0 {
		o.port.Count(now, gossip.Shuffle, cost)
		door := o.taps.sent[i].Contact
		if o.taps.sent = slices.Delete(o.taps.sent, i, i+1); o.routable {
			o.reservoir.Stirred(door.ID)
			o.knockAtStirring(now)
		} else {
			o.seekAtStirring(now, door.Addr)
		}
	}
}
