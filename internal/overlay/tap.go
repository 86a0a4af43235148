package overlay

import (
	"net/netip"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
)

// Nearly all silent peers are dead. So a node taps at their addresses, and knocks only where it is let in.
const (
	// tapRounds is how long a node takes to tap at all its doors, with or without room, since it may be the only one
	// that knows the right one. The promised 40 rounds allow for three tries and a merge.
	tapRounds = 10
	// The nodes of a large ring have lost much the same peers, and so each taps less often, by up to this factor.
	mostSlowing = 4
	// fewLabs cannot keep a key by themselves.
	fewLabs = 2
	// knocking is the priority of a knock.
	knocking = upkeep.Absence
	// maxTokens is more taps than an outsider is likely to have overheard.
	maxTokens = 2048
)

type taps struct {
	charged  peer.Allowance // the bytes of others' taps that take room. More is an attack, or a crowd for which the promise allows
	knockers peer.Allowance
	tokens   map[uint32]bool // of the latest taps
	labs     []peer.Info     // in the last round's list of keepers
}

func newTaps() taps {
	return taps{charged: peer.Allowance{Burst: 50_000, Rate: upkeep.Rate / 2}, knockers: peer.Allowance{Burst: 3, Rate: 0.1}}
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
		pace := tapRounds * uint64(min(max(1, o.Population()/sweepers), mostSlowing))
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
	priority := knocking
	if !o.routable {
		priority = upkeep.Ring
	}
	o.port.Tap(now, door.Addr, gossip.Shuffle, priority, nil, func(now peer.Time, answer gossip.TapAnswer) {
		switch {
		case !answer.LetIn:
		case o.routable:
			o.reservoir.Stirred(door.ID)
			o.knockAtStirring(now)
		default:
			o.seekAtStirring(now, door.Addr)
		}
	})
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
func IsTap(datagram []byte) bool { return gossip.IsTap(datagram) }

// ReceiveTap handles a tap or its answer, from anybody.
func (o *Overlay) ReceiveTap(now peer.Time, from netip.AddrPort, datagram []byte) {
	if !IsTap(datagram) {
		return
	}
	o.noteTime(now)
	switch t, isTap := o.port.OpenTap(now, from, datagram); {
	case !isTap:
		o.settle(now)
	case !t.OfMember, o.taps.tokens[t.Token]: // the link will tell it what is wrong
		o.port.AnswerTap(t, true, nil)
	default:
		o.taps.remember(t.Token)
		letIn, body := o.judgeTap(now, t)
		o.countTap(now, o.port.AnswerTap(t, letIn, body))
	}
}

// remember has a tap count as a member's only once, since whoever has overheard it can repeat it.
func (t *taps) remember(token uint32) {
	if t.tokens == nil || len(t.tokens) == maxTokens {
		t.tokens = map[uint32]bool{}
	}
	t.tokens[token] = true
}

func (o *Overlay) judgeTap(now peer.Time, t gossip.Tap) (letIn bool, body []byte) {
	switch {
	case len(t.Body) > 0:
		return o.answerEnquiry(now, t)
	case t.Priority == knocking:
		return o.letsKnock(now), nil
	case !o.taps.charged.Allows(now): // a flood must not have all the room set aside for it
		return o.port.Ceiling.FitsAnswer(now, t.Priority, upkeep.FirstContact), nil
	}
	return o.port.Ceiling.LetIn(now, t.Priority), nil
}

// letsKnock takes no heed of the room, since rings merge by knocks. But in a large one hundreds may have missed this node, and a few are enough.
func (o *Overlay) letsKnock(now peer.Time) bool {
	if !o.taps.knockers.Allows(now) {
		return o.Population() <= sweepers
	}
	o.taps.knockers.Spend(now, 1)
	return true
}

func (o *Overlay) countTap(now peer.Time, cost int) {
	if !o.taps.charged.Allows(now) {
		o.port.Traffic[gossip.Shuffle] += uint64(cost)
		return
	}
	o.taps.charged.Spend(now, cost)
	o.port.Count(now, gossip.Shuffle, cost)
}
