// Package sampling gives a node a steady stream of random members, after Jelasity et al., "Gossip-based
// peer sampling" (2007). Shuffles mostly swap entries, which evens out how often each node is listed,
// and drop the oldest, which purges the dead.
package sampling

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

const (
	// ViewSize keeps the graph connected when four nodes in five die at once.
	ViewSize = 24
	// shuffleSize is how many descriptors go each way, counting the asker's own header. It is also all
	// that any one member may have put into the view.
	shuffleSize = 6
	// referralSize is what a newcomer gets: a member to test it, one to walk from, and two in case those fail.
	referralSize = 4
	// namesPerShuffle renews the view as fast as a crowd draws on it, or the crowd would fall on 24 members.
	namesPerShuffle = 12 * referralSize
	// memberPace and guestPace are the rounds between shuffles. Guests take without giving, so they take less.
	// Keepers go at their pace, since a node is in as many samples as it shuffles, and a keeper has the least room.
	memberPace, guestPace = 5, 10
	// maxKnocks is how many knocks may await their answers: those of a few rounds.
	maxKnocks = 16
)

// Most shuffles cost a handshake, and samples go stale only as members die.
var quieting = gossip.Trickle{Brisk: 30 * time.Second, Longest: 35 * time.Second}

// View is a node's random sample of the members. All of it is hearsay.
type View struct {
	port    *gossip.Port
	rumours gossip.Rumours
	silent  *Reservoir
	samples []sample

	partner  ring.ID          // whom the latest shuffle went to, until it answers
	sent     []ring.ID        // what it offered
	knocked  []netip.AddrPort // where the latest knocks went, until they are answered
	named    []netip.AddrPort // those of the last round that went by name
	referred int              // samples named to newcomers since the last shuffle
	doors    []door

	stirredAt, restsUntil peer.Time
}

type sample struct {
	gossip.Descriptor
	source gossip.Source
}

// New makes an empty view, which tells rumours of each descriptor that arrives.
func New(port *gossip.Port, rumours gossip.Rumours, silent *Reservoir) *View {
	return &View{port: port, rumours: rumours, silent: silent, stirredAt: port.Started, samples: make([]sample, 0, ViewSize+shuffleSize)}
}

// Len is how many samples there are.
func (v *View) Len() int { return len(v.samples) }

// At is the i'th sample, in no particular order.
func (v *View) At(i int) gossip.Descriptor { return v.samples[i].Descriptor }

// Add puts in a peer that the node knows of by itself.
func (v *View) Add(d gossip.Descriptor) {
	v.insert(d, gossip.SourceOf(d.ID))
	v.trim(nil)
}

// Drop takes a peer out.
func (v *View) Drop(id ring.ID) {
	if i := v.index(id); i >= 0 {
		v.samples = slices.Delete(v.samples, i, i+1)
	}
}

// Round shuffles when it is time to, less often while bytes are short, and in every round while the view is under half full.
func (v *View) Round(now peer.Time, round uint64) {
	for _, addr := range v.named {
		if slices.Contains(v.knocked, addr) {
			v.Knock(now, peer.Contact{Addr: addr})
		}
	}
	v.named = nil
	pace := uint64(memberPace)
	if v.port.Standing == gossip.Guest || v.port.Self.Keeper {
		pace = guestPace
	}
	if !v.port.Affords(now, upkeep.Routine) {
		pace *= 3
	} else if len(v.samples) < ViewSize/2 && v.port.Standing == gossip.Member {
		pace = 1
	}
	if round%pace == 0 && (pace == 1 || now >= v.restsUntil) {
		v.restsUntil = now + quieting.Pause(now-v.stirredAt)
		v.shuffleWithOldest(now)
	}
}

// Stir says that a peer has died, as some samples then will have.
func (v *View) Stir(now peer.Time) { v.stirredAt, v.restsUntil = now, now }

func (v *View) shuffleWithOldest(now peer.Time) {
	v.partner, v.referred = 0, 0
	if len(v.samples) == 0 {
		return
	}
	partner := v.oldest()
	if v.port.Spares(now, partner.ID) {
		return
	}
	v.Drop(partner.ID)
	if !v.port.IsStranger(now, partner.Contact) {
		v.shuffleWith(now, partner)
		return
	}
	v.port.Tap(now, partner.Addr, gossip.Shuffle, upkeep.Routine, nil, func(now peer.Time, answer gossip.TapAnswer) {
		if answer.LetIn {
			v.shuffleWith(now, partner)
		}
	})
}

func (v *View) shuffleWith(now peer.Time, partner sample) {
	var offer []gossip.Descriptor
	if v.port.Standing == gossip.Member {
		offer = v.pick(now, shuffleSize-1, partner.ID)
	}
	v.partner, v.sent = partner.ID, idsOf(offer)
	v.port.Send(now, partner.Contact, gossip.Shuffle, func(w *wire.Writer) { gossip.WriteDescriptors(w, now, offer) })
}

// Enquire asks a peer for samples and offers none. The caller reads the reply, with Read, and with Assigned if it has named doors.
func (v *View) Enquire(now peer.Time, to peer.Contact, doors ...netip.AddrPort) {
	v.port.Send(now, to, gossip.Shuffle, func(w *wire.Writer) {
		gossip.WriteDescriptors(w, now, nil)
		w.Raw(DoorPrints(doors))
	})
}

// KnockByName first tries the member that used to have the address, which spares a challenge and often the whole handshake.
func (v *View) KnockByName(now peer.Time, door peer.Contact) {
	v.named = append(v.named[max(0, len(v.named)+1-maxKnocks):], door.Addr)
	v.Knock(now, door)
}

// Knock shuffles with a peer that has probably gone silent. If it lies beyond a cut
// that has healed, the samples of the two sides begin to mix, and T-Man does the rest.
func (v *View) Knock(now peer.Time, to peer.Contact, doors ...netip.AddrPort) {
	v.knocked = append(v.knocked[max(0, len(v.knocked)+1-maxKnocks):], to.Addr)
	v.Enquire(now, to, doors...)
}

// Read takes the samples out of a shuffle or its reply.
func Read(now peer.Time, m *gossip.Message) (samples []gossip.Descriptor, ok bool) {
	samples = gossip.ReadDescriptors(&m.Body, now, shuffleSize)
	return samples, m.Body.OK()
}

// Knocked reports whether a message answers a knock.
func (v *View) Knocked(m *gossip.Message) bool {
	return m.Kind == gossip.ShuffleReply && m.Standing == gossip.Member && slices.Contains(v.knocked, m.ReplyTo.Addr)
}

// Receive handles a shuffle or its reply.
func (v *View) Receive(now peer.Time, m *gossip.Message) {
	received, ok := Read(now, m)
	if !ok {
		return
	}
	if m.Kind == gossip.ShuffleReply {
		if m.From.ID == v.partner {
			v.partner = 0
			v.merge(now, received, m.From.ID, v.sent)
		} else if v.Knocked(m) {
			v.knocked = slices.DeleteFunc(v.knocked, func(addr netip.AddrPort) bool { return addr == m.ReplyTo.Addr })
			v.merge(now, received, m.From.ID, nil)
		}
		return
	}
	if m.Standing == gossip.Untested {
		v.refer(now, m)
		return
	}
	offer := v.fillUp(now, v.pick(now, shuffleSize, m.From.ID))
	v.reply(now, m, offer)
	if m.Standing == gossip.Member {
		if !m.Crowded || len(v.samples) < shuffleSize || !v.port.IsThronged(now) { // one of a boom's first nodes is known well enough
			received = slices.Insert(received, 0, gossip.Descriptor{Info: m.From, Heard: now})
		}
		v.merge(now, received, m.From.ID, idsOf(offer))
	}
}

// fillUp has a tiny ring pass its silent peers on. It may be an island, whose newcomers would else know of nobody beyond it.
func (v *View) fillUp(now peer.Time, offer []gossip.Descriptor) []gossip.Descriptor {
	if silent := v.silent.Peers(); len(offer) < shuffleSize && len(silent) > 0 {
		for _, i := range v.port.Rand.Perm(len(silent))[:min(len(silent), shuffleSize-len(offer))] {
			offer = append(offer, gossip.Descriptor{Info: silent[i], Heard: now - gossip.GivenUp})
		}
	}
	return offer
}

func (v *View) reply(now peer.Time, m *gossip.Message, offer []gossip.Descriptor) {
	var w wire.Writer
	gossip.WriteDescriptors(&w, now, offer)
	if m.Body.More() {
		w.U16(uint16(v.Assign(m.ReplyTo.Addr, m.Body.Rest())))
	}
	v.port.Reply(now, m, w)
}

// refer names a few samples to a newcomer.
func (v *View) refer(now peer.Time, m *gossip.Message) {
	v.reply(now, m, v.pick(now, referralSize, m.From.ID))
	v.NoteNamed(now, referralSize)
}

// NoteNamed is told of members that the node has named to a newcomer.
func (v *View) NoteNamed(now peer.Time, count int) {
	v.referred += count
	if v.referred >= namesPerShuffle && v.port.Standing == gossip.Member {
		v.shuffleWithOldest(now)
	}
}

func (v *View) merge(now peer.Time, received []gossip.Descriptor, from ring.ID, sent []ring.ID) {
	for _, d := range received {
		if now-d.Heard < gossip.GivenUp {
			v.insert(d, gossip.SourceOf(from))
			v.rumours.Offer(now, d, from)
		} else if len(v.samples) < shuffleSize && d.ID != v.port.Self.ID {
			v.silent.Inherit(d.Info)
		}
	}
	v.trim(sent)
}

func (v *View) insert(d gossip.Descriptor, source gossip.Source) {
	if i := v.index(d.ID); i >= 0 {
		if d.Heard > v.samples[i].Heard && (d.Addr == v.samples[i].Addr || source == gossip.SourceOf(d.ID)) {
			v.samples[i].Descriptor = d
		}
		return
	}
	fromSource := 0
	for i := range v.samples {
		if v.samples[i].source == source {
			fromSource++
		}
	}
	if fromSource < shuffleSize && d.ID != v.port.Self.ID {
		v.samples = append(v.samples, sample{d, source})
	}
}

// trim drops the oldest sample once (healing), and then those just given away (swapping).
func (v *View) trim(sent []ring.ID) {
	for healed := false; len(v.samples) > ViewSize; healed = true {
		if healed && len(sent) > 0 {
			v.Drop(sent[0])
			sent = sent[1:]
		} else {
			v.Drop(v.oldest().ID)
		}
	}
}

// pick draws up to n samples at random. In a large boom it takes the freshest: samples are then copied into empty views far faster
// than they are swapped, and a fair draw would put the first few nodes into every view of the fleet.
func (v *View) pick(now peer.Time, n int, except ring.ID) []gossip.Descriptor {
	isThronged := v.port.IsThronged(now)
	if isThronged {
		slices.SortStableFunc(v.samples, func(a, b sample) int { return cmp.Compare(b.Heard, a.Heard) })
	}
	picked := make([]gossip.Descriptor, 0, n)
	for i := 0; i < len(v.samples) && len(picked) < n; i++ {
		if !isThronged {
			j := i + v.port.Rand.IntN(len(v.samples)-i)
			v.samples[i], v.samples[j] = v.samples[j], v.samples[i]
		}
		if v.samples[i].ID != except {
			picked = append(picked, v.samples[i].Descriptor)
		}
	}
	return picked
}

func (v *View) oldest() sample {
	return slices.MinFunc(v.samples, func(a, b sample) int { return cmp.Compare(a.Heard, b.Heard) })
}

func (v *View) index(id ring.ID) int {
	for i := range v.samples {
		if v.samples[i].ID == id {
			return i
		}
	}
	return -1
}

func idsOf(list []gossip.Descriptor) []ring.ID {
	ids := make([]ring.ID, len(list))
	for i := range list {
		ids[i] = list[i].ID
	}
	return ids
}
