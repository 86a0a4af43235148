package link

import (
	"math"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// maxSessions lets a busy node meet 250 new peers a second without cutting a session short, in 5 MB.
	maxSessions = 1 << 15
	// pageSize lets the table grow without moving sessions or doubling its memory.
	pageSize = 16
	// evictionSample is how many sessions compete for eviction from a full table.
	evictionSample = 8
)

// slot is a place in the table, counted from 1. Zero is no place.
type slot uint16

// table finds sessions by their id and by their peer. A peer has two at most, so that no member can
// fill it. It needs two when both sides call at once, or two processes share its credential.
type table struct {
	pages []*[pageSize]session
	free  []slot
	ids   map[sessionID]slot
	peers map[ring.ID][2]slot // the one last heard from comes first
	hand  slot                // where the search for a victim goes on
}

func newTable() table { return table{ids: map[sessionID]slot{}, peers: map[ring.ID][2]slot{}} }

func (t *table) len() int { return len(t.ids) }

func (t *table) at(i slot) *session {
	if i == 0 {
		return nil
	}
	return &t.pages[(i-1)/pageSize][(i-1)%pageSize]
}

func (t *table) byID(id sessionID) *session { return t.at(t.ids[id]) }

// all yields every session, in an order that is the same in every run. The loop may remove it.
func (t *table) all(yield func(*session) bool) {
	for _, page := range t.pages {
		for i := range page {
			if page[i].peer != 0 && !yield(&page[i]) {
				return
			}
		}
	}
}

// toward returns the session to send on, if any, and whether the peer was heard lately at all.
func (t *table) toward(now peer.Time, id ring.ID) (usable *session, known bool) {
	for _, i := range t.peers[id] {
		if s := t.at(i); s != nil && now-s.heardAt <= idleLimit {
			if !s.lost {
				return s, true
			}
			known = true
		}
	}
	return nil, known
}

// heard makes s the session that replies go out on.
func (t *table) heard(now peer.Time, s *session) {
	s.heardAt, s.lost = now, s.next == math.MaxUint32
	if pair := t.peers[s.peer]; t.at(pair[0]) != s {
		t.peers[s.peer] = [2]slot{pair[1], pair[0]}
	}
}

// victimFor says whether a session must go before one with this peer is added, and which one can.
func (t *table) victimFor(now peer.Time, id ring.ID) (victim *session, needed bool) {
	consider := func(s *session) {
		if !s.pinned(now) && (victim == nil || s.lastUsed() < victim.lastUsed()) {
			victim = s
		}
	}
	if pair := t.peers[id]; pair[1] != 0 {
		consider(t.at(pair[1]))
		consider(t.at(pair[0]))
		return victim, true
	}
	if t.len() < maxSessions {
		return nil, false
	}
	for range evictionSample {
		t.hand = t.hand%maxSessions + 1
		consider(t.at(t.hand))
	}
	return victim, true
}

// add needs room: see victimFor.
func (t *table) add(s session) *session {
	if len(t.free) == 0 {
		for i := pageSize; i > 0; i-- {
			t.free = append(t.free, slot(len(t.pages)*pageSize+i))
		}
		t.pages = append(t.pages, new([pageSize]session))
	}
	i := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	t.ids[s.id] = i
	t.peers[s.peer] = [2]slot{i, t.peers[s.peer][0]}
	*t.at(i) = s
	return t.at(i)
}

func (t *table) remove(s *session) {
	i, pair := t.ids[s.id], t.peers[s.peer]
	other := pair[0]
	if other == i {
		other = pair[1]
	}
	if other == 0 {
		delete(t.peers, s.peer)
	} else {
		t.peers[s.peer] = [2]slot{other}
	}
	delete(t.ids, s.id)
	t.free = append(t.free, i)
	*s = session{}
}
