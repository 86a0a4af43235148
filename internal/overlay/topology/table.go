package topology

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// How many requests in a row a peer may leave unanswered. Eight keeps a whole ring right at 10% loss;
// a finger or a rumour that is wrongly dropped costs next to nothing.
const (
	neighbourTries = 8
	fingerTries    = 3
	hearsayTries   = 2
)

// entry is a peer in a view or among the fingers.
type entry struct {
	gossip.Descriptor
	retryAt peer.Time     // when the request in flight counts as missed
	source  gossip.Source // of hearsay
	tries   uint8         // requests sent since it last spoke

	due      bool // it should be asked soon
	reported bool // another node says that it is gone
	answered bool // it has replied to an exchange, so it knows us and has told us its best

	crowded, replaceable bool
}

// missed reports whether a request to it has timed out.
func (e *entry) missed() bool { return e.tries > 1 }

// trusted reports whether it may be recommended to others.
func (e *entry) trusted() bool { return !e.missed() && !e.reported }

// spoke records a message from the peer, which overrides all that others have said.
func (e *entry) spoke(now peer.Time, m *gossip.Message) {
	e.Descriptor = gossip.Descriptor{Info: m.From, Heard: now}
	e.tries, e.reported, e.crowded = 0, false, m.Crowded
}

// asked records a request.
func (e *entry) asked(now peer.Time, port *gossip.Port) {
	e.tries++
	e.due, e.retryAt = false, now+port.Patience(e.Campus)
	port.WakeAt(e.retryAt)
}

// table is a list of entries in clockwise order from a node.
type table []entry

// search finds the first entry at or after id, going clockwise from self. It may be one past the end.
func (t table) search(self, id ring.ID) (index int, found bool) {
	distance := self.DistanceTo(id)
	low, high := 0, len(t)
	for low < high {
		if mid := (low + high) / 2; self.DistanceTo(t[mid].ID) < distance {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low, low < len(t) && t[low].ID == id
}

func (t table) find(self, id ring.ID) *entry {
	if i, found := t.search(self, id); found {
		return &t[i]
	}
	return nil
}

func (t *table) remove(self, id ring.ID) bool {
	i, found := t.search(self, id)
	if found {
		*t = slices.Delete(*t, i, i+1)
	}
	return found
}

// retry asks again each entry whose request has timed out, and returns those that have had all their tries.
// The next timeout counts from now, so a stall of our own costs a peer one try at most.
func (t table) retry(now peer.Time, port *gossip.Port, tries uint8, ask func(peer.Time, *entry)) (silent []entry) {
	for i := range t {
		switch e := &t[i]; {
		case e.tries == 0:
		case now < e.retryAt:
			port.WakeAt(e.retryAt)
		case e.tries < tries:
			ask(now, e)
		default:
			silent = append(silent, *e)
		}
	}
	return silent
}

// stalest finds the entry with the most staleness, of those not being asked.
func (t table) stalest(staleness func(*entry) time.Duration) (found *entry) {
	for i := range t {
		if e := &t[i]; e.tries == 0 && (found == nil || staleness(e) > staleness(found)) {
			found = e
		}
	}
	return found
}

// fullOf reports whether one member has had its share of a table of hearsay.
func (t table) fullOf(source gossip.Source, share int) bool {
	for i := range t {
		if t[i].source == source {
			share--
		}
	}
	return share <= 0
}

// forgive forgets the requests in flight.
func (t table) forgive() {
	for i := range t {
		t[i].tries = 0
	}
}

func (t table) infos() []peer.Info {
	infos := make([]peer.Info, len(t))
	for i := range t {
		infos[i] = t[i].Info
	}
	return infos
}
