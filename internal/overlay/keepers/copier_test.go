package keepers

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

// The peers of a follower in a mass start: two keepers that were the first, one that has come since, and a neighbour on the ring.
const first, second, newer, neighbour = 10, 11, 12, 13

func member(id ring.ID) peer.Info {
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(id)}), 7000)
	return peer.Info{Contact: peer.Contact{ID: id, Addr: addr}, Role: peer.Role{Keeper: id != neighbour}}
}

// follower is a copier whose peers give set answers. All are strangers, and the newer keeper has no room for a tap.
type follower struct {
	copier
	answers map[ring.ID]listing
	replies []func(peer.Time)
}

func newFollower(answers map[ring.ID]listing) *follower {
	f := &follower{answers: answers}
	port := &gossip.Port{Self: member(1), Standing: gossip.Member, Rand: rand.New(rand.NewPCG(1, 2)), Sender: f, SendTap: f.answerTap, Peers: new(rpc.Peers)}
	port.Peers.Sessions = func(peer.Time, peer.Contact) bool { return false }
	f.copier = copier{port: port, search: minPause, neighbour: func(bool) (peer.Info, bool) { return member(neighbour), true }}
	f.relay.pick = func(peer.Time) (peer.Info, bool) { return peer.Info{}, false }
	return f
}

func (f *follower) Send(_ peer.Time, to peer.Contact, _ []byte) int {
	answer, from := f.answers[to.ID], member(to.ID)
	m := &gossip.Message{Header: gossip.Header{Role: from.Role}, From: from, Body: *wire.NewReader(answer.encode(nil, 0))}
	f.replies = append(f.replies, func(now peer.Time) { f.receive(now, m) })
	return 0
}

func (f *follower) answerTap(to netip.AddrPort, datagram []byte) {
	f.replies = append(f.replies, func(now peer.Time) {
		keeper := gossip.Port{Self: member(newer), SendTap: func(_ netip.AddrPort, answer []byte) { f.port.OpenTap(now, to, answer) }}
		tap, _ := keeper.OpenTap(now, to, datagram)
		keeper.AnswerTap(tap, to != member(newer).Addr, nil)
	})
}

func (f *follower) mustFindTheNewerKeeper(t *testing.T) {
	for now := time.Duration(0); f.index(newer) < 0; now += 10 * time.Millisecond {
		if now > 2*minPause {
			t.Fatalf("its list is still %v", f.list)
		}
		replies := f.replies
		f.replies = nil
		for _, reply := range replies {
			reply(now)
		}
		f.tick(now)
	}
}

func TestAFollowerLeavesKeepersThatNoLongerSeeItsPlace(t *testing.T) {
	named := []peer.Info{member(newer)}
	f := newFollower(map[ring.ID]listing{neighbour: {list: named}, newer: {covers: true, list: named}})
	f.set([]peer.Info{member(first), member(second)}, true)
	f.source = member(first).Contact
	f.mustFindTheNewerKeeper(t)
}

func TestAFollowerWithoutAListWaitsInNoLongLine(t *testing.T) {
	named := []peer.Info{member(newer)}
	f := newFollower(map[ring.ID]listing{first: {busy: true, pause: time.Minute}, neighbour: {list: named}, newer: {covers: true, list: named}})
	f.source = member(first).Contact
	f.mustFindTheNewerKeeper(t)
}

// In a boom all of a keeper's neighbours may relay, and it has no other way to the keepers that it has yet to meet.
func TestARelayedListNamesItsKeepersAndDisplacesNoLongerOne(t *testing.T) {
	f := newFollower(nil)
	f.set([]peer.Info{member(first), member(second)}, true)
	f.asked = neighbour
	early := listing{covers: true, whole: true, relayed: true, list: []peer.Info{member(newer)}}
	named := f.receive(0, &gossip.Message{From: member(neighbour), Body: *wire.NewReader(early.encode(nil, 0))})
	if len(named) != 1 || len(f.list) != 2 {
		t.Errorf("it names %v, and the list is %v", named, f.list)
	}
}

// It has no neighbour on the ring to ask, and its keepers have all died just as it drew a new lot.
func TestAGuestThatIsToldOfNoKeeperPollsItsOwnList(t *testing.T) {
	f := newFollower(nil)
	f.set([]peer.Info{member(first), member(second)}, true)
	k := &Keepers{port: f.port, copier: f.copier}
	if k.Suggest(0, nil); k.copier.index(k.copier.source.ID) < 0 {
		t.Errorf("its source is %v, so it would keep its list for ever", k.copier.source)
	}
}
