package tman

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
)

// twin is a second view of a rig's peers, as the keepers' is among lab machines. Both take every answer.
type twin struct {
	*rig
	second *Nearest
	sent   map[gossip.Kind]map[int]int // by receiver
}

func (w *twin) Known() []Table { return []Table{nil, w.members, w.second.members} }

func (w *twin) Silent(peer.Time, peer.Info) {}

func (w *twin) Send(now peer.Time, to peer.Contact, message []byte) int {
	kind, place := gossip.Kind(message[0]), int(to.ID>>placeBits)
	if w.sent[kind][place]++; kind != gossip.Notice && slices.Contains(w.live, place) {
		w.due = append(w.due, answer{place, now, now})
	}
	return 0
}

func newTwin() *twin {
	w := &twin{rig: newRig(full...), sent: map[gossip.Kind]map[int]int{gossip.Ring: {}, gossip.Keeper: {}, gossip.Notice: {}}}
	shape := w.Shape
	shape.Kind = gossip.Keeper
	w.second = NewNearest(0, shape, 4, w.port, w)
	w.host, w.port.Sender = w, w
	for _, place := range full {
		w.second.Heard(0, w.message(place, gossip.KeeperReply, nil))
	}
	return w
}

func (w *twin) lose(dead int) {
	w.live = slices.DeleteFunc(slices.Clone(full), func(place int) bool { return place == dead })
	w.Doubt(w.now, info(dead).ID)
	w.second.Doubt(w.now, info(dead).ID)
	for range 6 * time.Second / step {
		for _, a := range w.due {
			w.second.Heard(w.now, w.message(a.from, gossip.KeeperReply, nil))
		}
		w.run(step)
		w.second.Tick(w.now)
	}
}

func TestTwoViewsAskASilentMemberAsOftenAsOne(t *testing.T) {
	const dead = 1030
	w := newTwin()
	w.lose(dead)
	if asked := w.sent[gossip.Ring][dead] + w.sent[gossip.Keeper][dead]; asked < memberTries || asked > memberTries+1 {
		t.Errorf("it was asked %d times", asked)
	}
	if len(w.members) != len(full)-1 || len(w.second.members) != len(full)-1 {
		t.Errorf("the views have %d and %d members", len(w.members), len(w.second.members))
	}
}

func TestTwoViewsTellEachMemberOfADeathOnce(t *testing.T) {
	w := newTwin()
	w.lose(full[0])
	for _, place := range full[1:] {
		if told := w.sent[gossip.Notice][place]; told != 1 {
			t.Errorf("%d was told %d times", place, told)
		}
	}
}

func TestANodeThatIsShortOfRoomAsksASilentMemberLessOften(t *testing.T) {
	const dead = 1030
	r := newRig(full...)
	r.run(10 * time.Second)
	r.live = slices.DeleteFunc(slices.Clone(full), func(place int) bool { return place == dead })
	r.Doubt(r.now, info(dead).ID)
	r.exchanges(6*time.Second, func() { r.leave(upkeep.Puts, 0) })
	if r.asked[dead] >= memberTries || !slices.Equal(r.silent, []int{dead}) {
		t.Errorf("it was asked %d times, and %v were given up", r.asked[dead], r.silent)
	}
}

// summaries notes the peers that are sent a summary.
type summaries struct {
	*rig
	summarised map[int]bool
}

func (s summaries) Send(now peer.Time, to peer.Contact, message []byte) int {
	const headerSize = 16 // at most
	if len(message) > headerSize {
		s.summarised[int(to.ID>>placeBits)] = true
	}
	return s.rig.Send(now, to, message)
}

func TestABacklogIsMetWithoutAskingEachPeerForMore(t *testing.T) {
	s := summaries{newRig(1010, 990), map[int]bool{}}
	s.port.Sender, s.Backlog = s, 2
	outer := []int{1020, 1030, 1040, 960, 970, 980}
	for _, place := range outer {
		s.offer(place, place, 0)
	}
	s.live = full
	s.run(time.Second)
	brief := slices.DeleteFunc(outer, func(place int) bool { return s.summarised[place] })
	if len(s.members) != len(full) || len(brief) == 0 || len(brief) == len(outer) {
		t.Errorf("it has %d members, and sent no summary to %v", len(s.members), brief)
	}
}
