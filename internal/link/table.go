package link

import (
	"iter"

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
	// maxPerProcess allows for both sides calling at once. maxPerPeer allows for a lab of machines that were
	// cloned with their credential, and keeps one member from filling the table.
	maxPerProcess, maxPerPeer = 2, 128
	// crowdedPerPeer holds once the table is half full, or some hundred members could fill it together.
	crowdedPerPeer = 2 * maxPerProcess
)

// slot is a place in the table, counted from 1. Zero is no place.
type slot uint16

// table finds sessions by their id and by their peer.
type table struct {
	pages []*[pageSize]session
	free  []slot
	ids   map[sessionID]slot
	peers map[ring.ID]slot // the head of a list, which is the one last heard from
	hand  slot             // where the search for a victim goes on
}

func newTable() table { return table{ids: map[sessionID]slot{}, peers: map[ring.ID]slot{}} }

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

// with yields a peer's sessions, the one last heard from first. The loop may remove it.
func (t *table) with(id ring.ID) iter.Seq[*session] {
	return func(yield func(*session) bool) {
		for s := t.at(t.peers[id]); s != nil; {
			older := t.at(s.older)
			if !yield(s) {
				return
			}
			s = older
		}
	}
}

// latest is the session that a peer was last heard on, or nil.
func (t *table) latest(id ring.ID) *session { return t.at(t.peers[id]) }

// heard makes s the session that replies to that address go out on.
func (t *table) heard(now peer.Time, s *session) {
	s.heardAt, s.lost = now, s.next == lastCounter
	if t.at(t.peers[s.peer]) != s {
		t.unlist(s)
		s.older, t.peers[s.peer] = t.peers[s.peer], s.slot
	}
}

// victimFor says whether a session must go before one with this peer at this address is added, and which one can.
func (t *table) victimFor(now peer.Time, id ring.ID, at endpoint, weCalled bool) (victim *session, needed bool) {
	consider := func(s *session) {
		if !s.pinned(now) && (victim == nil || s.lastUsed() <= victim.lastUsed()) {
			victim = s
		}
	}
	there, pinned, anywhere := 0, 0, 0
	for s := range t.with(id) {
		if anywhere++; s.addr == at {
			if there++; s.pinned(now) {
				pinned++
			}
		}
	}
	// A peer's pinned sessions leave room for one that we call. Else two that keep calling each other could each
	// hold only the ends that the other has had to drop.
	if pinned >= maxPerProcess && !weCalled {
		return nil, true
	} else if pinned == there {
		there = 0
	}
	if there >= maxPerProcess || anywhere >= maxPerPeer || anywhere >= crowdedPerPeer && t.len() > maxSessions/2 {
		for s := range t.with(id) {
			if there < maxPerProcess || s.addr == at {
				consider(s)
			}
		}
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
	s.slot, s.older, t.peers[s.peer] = i, t.peers[s.peer], i
	*t.at(i) = s
	return t.at(i)
}

func (t *table) remove(s *session) {
	t.unlist(s)
	t.free = append(t.free, s.slot)
	delete(t.ids, s.id)
	*s = session{}
}

// unlist takes s out of its peer's list.
func (t *table) unlist(s *session) {
	switch newer := t.at(t.peers[s.peer]); {
	case newer != s:
		for t.at(newer.older) != s {
			newer = t.at(newer.older)
		}
		newer.older = s.older
	case s.older != 0:
		t.peers[s.peer] = s.older
	default:
		delete(t.peers, s.peer)
	}
}
