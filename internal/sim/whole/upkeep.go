package whole

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/link"
)

// The world counts each machine's maintenance by the contract's definition, from what crosses the wire.
//
// Every IP byte counts, handshakes included, with two exceptions. While clients are calling, the kinds of message
// that serve them are left out; where nobody calls, those count too. And the kinds that arrange repair are forgiven
// as much as was delivered: keys that the receiver lacked plus a quarter, and for a body a quarter of it plus 2 KB.
// The wire cannot tell a node's own lookups from its clients', nor which of repair's calls delivered nothing.
// So a node's own count stands where it is the greater. See journal/decisions/trials-with-full-stores.md.

const (
	minuteSeconds = 60
	// claimEvery is how many seconds apart a node's own count is read, which is dear.
	claimEvery = 5
	// maxKinds bounds the kinds of message that are told apart. The rest share the last place.
	maxKinds = 64
	// clientsLinger is how long after its start a client's call may still cause messages.
	clientsLinger = 15 * time.Second
)

// traffic is one machine's bytes, sent plus received, over some time.
type traffic struct {
	kinds        [maxKinds]int32 // in the order of World.kinds
	keys, bodies int64           // what deliveries forgive
	again        int64           // of bodies that were delivered to a machine that had them
	allowed      int64           // the contract's exception for a crowd's three addresses
	claimed      [Works]int32    // by the node itself

	handshakes, inVain int32 // parts of kinds: see Breakdown
}

func (t *traffic) add(times int32, other *traffic) {
	for i, bytes := range other.kinds {
		t.kinds[i] += times * bytes
	}
	n := int64(times)
	t.keys, t.bodies, t.again = t.keys+n*other.keys, t.bodies+n*other.bodies, t.again+n*other.again
	t.allowed, t.handshakes, t.inVain = t.allowed+n*other.allowed, t.handshakes+times*other.handshakes, t.inVain+times*other.inVain
	for work, bytes := range other.claimed {
		t.claimed[work] += times * bytes
	}
}

type meter struct {
	now, minute traffic // the second that has begun, and the sixty before it
	seconds     [minuteSeconds]traffic
	claimer     *Process
	claim       [Works]int64
}

// A Minute is one machine's maintenance, in bytes a second.
type Minute struct {
	Machine          *Machine
	Ends             time.Duration
	Counted, Claimed float64 // by the world, and by the node
	Forgiven         float64 // as repair, or by the exception for a crowd's three addresses
	Keeper           bool

	traffic traffic
}

// Rate is what promise T4 limits.
func (m *Minute) Rate() float64 { return max(m.Counted, m.Claimed) }

// A Share is the bytes a second of one kind of message.
type Share struct {
	Kind string
	Rate float64
}

// Shares breaks the minute down, the largest first. Their sum is Counted plus Forgiven.
func (m *Minute) Shares() []Share {
	shares := []Share{{"bodies again", float64(m.traffic.again) / minuteSeconds}}
	for i, kind := range m.Machine.w.kinds {
		shares = append(shares, Share{kind.String(), float64(m.traffic.kinds[i]) / minuteSeconds})
	}
	slices.SortStableFunc(shares, func(a, b Share) int { return cmp.Compare(b.Rate, a.Rate) })
	return shares
}

// WatchUpkeep shows each machine's last minute to see, once a second. Call it before any machine starts.
// The Minute is reused.
func (w *World) WatchUpkeep(see func(*Minute)) {
	w.metered = true
	var minute Minute
	var tick func()
	second := 0
	tick = func() {
		second++
		for _, m := range w.Machines {
			if m.meter != nil && !m.Destroyed {
				m.endSecond(second, &minute)
				see(&minute)
			}
		}
		w.After(time.Second, tick)
	}
	w.After(time.Second, tick)
}

func (m *Machine) endSecond(second int, minute *Minute) {
	g, p := m.meter, m.Process
	claims := second%claimEvery == 0
	if claims && p != nil && p.Node != nil {
		if p != g.claimer {
			g.claimer, g.claim = p, [Works]int64{}
		}
		for work, claim := range p.claims() {
			g.now.claimed[work], g.claim[work] = int32(claim-g.claim[work]), claim
		}
	}
	oldest := &g.seconds[second%minuteSeconds]
	g.minute.add(-1, oldest)
	g.minute.add(1, &g.now)
	*oldest, g.now = g.now, traffic{}

	t := &g.minute
	all, forgiven := t.total(m.w.kinds)
	*minute = Minute{
		Machine: m, Ends: m.w.now, Counted: float64(all-forgiven) / minuteSeconds, Forgiven: float64(forgiven) / minuteSeconds,
		Keeper: p != nil && p.Overlay.Self().Keeper, traffic: *t,
	}
	if claims {
		claimed := -t.allowed
		for _, bytes := range t.claimed {
			claimed += int64(bytes)
		}
		minute.Claimed = float64(claimed) / minuteSeconds
	}
}

// total returns all the bytes, and those of them that are forgiven. A pull of records is forgiven only for the keys that
// it brought. Otherwise one body of 2 MB would excuse a whole minute of pulls that brought nothing.
func (t *traffic) total(kinds []label) (all, forgiven int64) {
	var pulls, repair int64
	for i, kind := range kinds {
		bytes := int64(t.kinds[i])
		if all += bytes; kind.repairs && kind.work() == OnPulls {
			pulls += bytes
		} else if kind.repairs {
			repair += bytes
		}
	}
	all, repair = all+t.again, repair+min(pulls, t.keys)
	return all, min(all, t.keys+min(t.bodies, max(0, repair-t.keys))+t.allowed)
}

// second is the traffic of the second that has begun, or nil in a world without meters.
func (m *Machine) second() *traffic {
	if !m.w.metered {
		return nil
	}
	if m.meter == nil {
		m.meter = new(meter)
	}
	return &m.meter.now
}

// forClients reports whether what is being done now is taken to be for a client.
func (w *World) forClients() bool { return w.cause.serves() && w.now < w.clientsUntil }

// noteWire is told of each datagram that the machine sends or receives, with its IP bytes.
func (m *Machine) noteWire(datagram []byte, size int64) {
	w := m.w
	m.WireBytes += size
	if t := m.second(); t != nil && !w.forClients() {
		i := slices.Index(w.kinds, w.cause)
		if i < 0 && len(w.kinds) < maxKinds {
			w.kinds = append(w.kinds, w.cause)
		}
		if i < 0 {
			i = len(w.kinds) - 1
		}
		t.kinds[i] += int32(size)
		if link.IsHandshake(datagram) {
			t.handshakes += int32(size)
		}
	}
}

// noteInVain is told of a datagram that the machine has sent to one that is down, gone or cut off.
func (m *Machine) noteInVain(size int64) {
	if t := m.second(); t != nil && !m.w.forClients() {
		t.inVain += int32(size)
	}
}

// noteKeys is told of records that were news to the machine. They count for their sender too, if it is known.
func (m *Machine) noteKeys(size int) {
	if !m.w.metered || m.w.forClients() {
		return
	}
	for _, each := range []*Machine{m, m.w.sender} {
		if each != nil {
			each.second().keys += int64(size + size/4)
		}
	}
}

// noteRepair is told of a body that repair has delivered, before it is written.
func (m *Machine) noteRepair(b *Blob, senders []*Machine) {
	const perBody = 2000
	for _, each := range append(senders, m) {
		if t := each.second(); t != nil && m.hasSound(b) {
			t.again += b.Size
		} else if t != nil {
			t.bodies += b.Size/4 + perBody
		}
	}
}

// Allow forgives the machine so many bytes of the minutes that include this second.
func (m *Machine) Allow(bytes int64) { m.second().allowed += bytes }
