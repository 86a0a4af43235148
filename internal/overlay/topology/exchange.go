package topology

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Limits on the lists in an exchange. With IPv6 the largest reply has 600 bytes.
const (
	maxFingerprints = 128
	maxOffers       = 16
	maxDeparted     = 8
	maxAnnounced    = 64
)

// request says what the asker has, so that the reply holds only what it lacks. Between settled neighbours
// the reply is empty. The zero request asks for a sign of life.
type request struct {
	window       window
	fingerprints []byte    // two bytes for each entry of the asker's view
	fingerRanks  slotRanks // empty if it wants no fingers
	departed     []ring.ID
}

func (q *request) write(w *wire.Writer) {
	w.U16(packDistance(q.window.after))
	w.U16(packDistance(q.window.before))
	w.Bytes(q.fingerprints)
	w.Bytes(q.fingerRanks)
	gossip.WriteIDs(w, q.departed)
}

func readRequest(r *wire.Reader) (q request, ok bool) {
	q.window = window{after: unpackDistance(r.U16()), before: unpackDistance(r.U16())}
	q.fingerprints = r.Raw(r.Count(2 * maxFingerprints))
	q.fingerRanks = r.Bytes()
	q.departed = gossip.ReadIDs(r, maxDeparted)
	return q, r.OK()
}

// fingerprint covers the role too, so that a change of role which the asker missed is offered again.
// The salt is new with each request, so a collision hides a peer only once.
func fingerprint(id ring.ID, role peer.Role, salt uint16) (high, low byte) {
	extra := uint64(role.Weight)<<16 | uint64(salt)
	if role.Nightly {
		extra |= 1 << 26
	}
	if role.Failing {
		extra |= 1 << 27
	}
	if role.Stable {
		extra |= 1 << 24
	}
	sum := gossip.Mix(uint64(id) ^ extra)
	return byte(sum >> 8), byte(sum)
}

func (q *request) lists(id ring.ID, role peer.Role, salt uint16) bool {
	high, low := fingerprint(id, role, salt)
	for i := 0; i+1 < len(q.fingerprints); i += 2 {
		if q.fingerprints[i] == high && q.fingerprints[i+1] == low {
			return true
		}
	}
	return false
}

// reply holds peers chosen for the asker, which ranks them by itself.
type reply struct {
	offers     []gossip.Descriptor
	departed   []ring.ID
	population float64 // the sender's own estimate, or zero
}

func (p *reply) offer(d gossip.Descriptor) {
	if len(p.offers) < maxOffers && !slices.ContainsFunc(p.offers, func(o gossip.Descriptor) bool { return o.ID == d.ID }) {
		p.offers = append(p.offers, d)
	}
}

// populationSteps to each doubling put a population of up to 2^31 in a byte, to within 5%.
const populationSteps = 8

func (p *reply) send(now peer.Time, port *gossip.Port, request *gossip.Message) {
	port.Reply(now, request, func(w *wire.Writer) {
		gossip.WriteDescriptors(w, now, p.offers)
		gossip.WriteIDs(w, p.departed)
		w.U8(uint8(min(math.Round(populationSteps*math.Log2(max(p.population, 1))), math.MaxUint8)))
	})
}

func readReply(r *wire.Reader, now peer.Time) (p reply, ok bool) {
	p.offers = gossip.ReadDescriptors(r, now, maxOffers)
	p.departed = gossip.ReadIDs(r, maxDeparted)
	if steps := r.U8(); steps > 0 {
		p.population = math.Exp2(float64(steps) / populationSteps)
	}
	return p, r.OK()
}

// window is how far on each side of a node a peer may lie and still be wanted.
type window struct{ after, before uint64 }

var unlimited = window{math.MaxUint64, math.MaxUint64}

func (w window) holds(self, id ring.ID) bool {
	return self.DistanceTo(id) <= w.after || id.DistanceTo(self) <= w.before
}

// A distance travels as a float with a mantissa of this many bits, rounded down.
const mantissaBits = 10

func packDistance(distance uint64) uint16 {
	shift := max(bits.Len64(distance)-mantissaBits, 0)
	return uint16(shift)<<mantissaBits | uint16(distance>>shift)
}

func unpackDistance(packed uint16) uint64 {
	return uint64(packed&(1<<mantissaBits-1)) << (packed >> mantissaBits)
}

// offerNeighbours adds the entries nearest to the asker that lie in its window and that it lacks,
// up to perSide on each side.
func (p *reply) offerNeighbours(q *request, m *gossip.Message, perSide int, tables ...table) {
	asker := m.From.ID
	var lacking []*entry
	for _, t := range tables {
		for i := range t {
			if e := &t[i]; q.window.holds(asker, e.ID) && e.ID != asker && e.trusted() && !q.lists(e.ID, e.Role, m.Stamp) {
				lacking = append(lacking, e)
			}
		}
	}
	sortClockwise(asker, lacking)
	lacking = slices.CompactFunc(lacking, func(a, b *entry) bool { return a.ID == b.ID })
	for i, e := range lacking {
		nearAfter := i < perSide && asker.DistanceTo(e.ID) <= q.window.after
		nearBefore := len(lacking)-i <= perSide && e.ID.DistanceTo(asker) <= q.window.before
		if nearAfter || nearBefore {
			p.offer(e.Descriptor)
		}
	}
}

func sortClockwise(from ring.ID, entries []*entry) {
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(from.DistanceTo(a.ID), from.DistanceTo(b.ID)) })
}
