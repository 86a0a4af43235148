package reach

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

var (
	home   = netip.MustParseAddrPort("10.0.0.1:7471")
	reader = peer.Contact{ID: 2, Addr: netip.MustParseAddrPort("10.0.0.2:7471")}
	keeper = peer.Contact{ID: 3, Addr: netip.MustParseAddrPort("10.0.0.3:7471")}
)

// subject is a node whose usual helper is a hostile reader.
type subject struct {
	Host
	*Tester
	asked    peer.Contact
	verdicts []netip.AddrPort
	probers  []peer.Info // each is picked once
	nonces   []uint64    // of its requests
}

func newSubject(standing gossip.Standing) *subject {
	s := new(subject)
	s.Tester = New(0, &gossip.Port{Standing: standing, Rand: rand.New(rand.NewPCG(1, 1)), Sender: s}, s)
	s.Retest(0)
	s.Tick(0)
	return s
}

func (s *subject) Helper() (peer.Contact, bool)  { return reader, true }
func (s *subject) Keeper() (peer.Contact, bool)  { return keeper, true }
func (s *subject) Owns(addr netip.AddrPort) bool { return addr == home }

func (s *subject) Prober([]peer.Info) (peer.Info, bool) {
	if len(s.probers) == 0 {
		return peer.Info{}, false
	}
	next := s.probers[0]
	s.probers = s.probers[1:]
	return next, true
}

func (s *subject) Judged(_ peer.Time, _ gossip.Standing, addr netip.AddrPort) {
	s.verdicts = append(s.verdicts, addr)
}

func (s *subject) Send(_ peer.Time, to peer.Contact, message []byte) int {
	var m gossip.Message
	s.port.Open(0, peer.Identity{Contact: to}, message, &m)
	e, _ := readErrand(&m.Body)
	s.asked, s.nonces = to, append(s.nonces, e.nonce)
	return 0
}

func (s *subject) probed(nonce uint64, addr netip.AddrPort) {
	w := wire.Writer{probeMark}
	w.U64(nonce)
	w.Addr(addr)
	s.ReceiveProbe(0, w)
}

func TestAHelperCannotGiveANodeAnotherAddress(t *testing.T) {
	s := newSubject(gossip.Member)
	s.probed(s.nonce, reader.Addr)
	if s.probed(s.nonce, home); len(s.verdicts) != 1 || s.verdicts[0] != home {
		t.Errorf("the node took itself to be at %v", s.verdicts)
	}
}

func TestAReaderCannotMakeAGuestAMember(t *testing.T) {
	s := newSubject(gossip.Guest)
	known := s.nonce
	for range probeCopies {
		s.probed(known, home)
	}
	if len(s.verdicts) > 0 || s.asked != keeper {
		t.Fatalf("after the reader's probes it had %d verdicts, and asked %v", len(s.verdicts), s.asked)
	}
	if s.probed(s.nonce, home); len(s.verdicts) != 1 {
		t.Error("a keeper's probe did not make it a member")
	}
}

func TestAMemberInDoubtAsksAKeeper(t *testing.T) {
	s := newSubject(gossip.Untested)
	s.probed(s.nonce, home)
	s.port.Standing = gossip.Member
	s.Doubt(0)
	if s.Tick(0); s.asked != keeper {
		t.Errorf("it last asked %v", s.asked)
	}
}

func TestALateProbeCountsForTheCampusThatSentIt(t *testing.T) {
	s := newSubject(gossip.Member)
	s.probed(s.nonce, home)
	inside, outside := peer.Info{Contact: keeper, Campus: 1}, peer.Info{Contact: reader, Campus: 2}
	s.probers, s.nonces, s.port.Round = []peer.Info{inside, inside, outside}, nil, time.Second
	s.Tick(time.Second)
	s.Tick(time.Second + askPatience)
	if s.probed(s.nonces[0], home); len(s.nonces) != 2 || !slices.Equal(s.reachedBy, []peer.Info{inside}) {
		t.Errorf("after %d requests it was reached by %v", len(s.nonces), s.reachedBy)
	}
}

func TestASilentCampusPutsOffNoTest(t *testing.T) {
	s := newSubject(gossip.Member)
	s.port.Round = time.Second
	s.probed(s.nonce, home)
	s.probers = slices.Repeat([]peer.Info{{Contact: keeper}}, 1000)
	for now := time.Second; now < 2*memberRetest; now += time.Second {
		s.asked = peer.Contact{}
		if s.Tick(now); s.asked == reader {
			return
		}
	}
	t.Error("it never tests itself again")
}

// Broken paths have just made it a guest. Its only finger stays short of room, and drops its requests.
func TestANewGuestWhoseOnlyHelperIsShortSoonAsksAKeeper(t *testing.T) {
	s := newSubject(gossip.Guest)
	s.port.Ceiling, s.port.Round = new(upkeep.Ceiling), 2*time.Second
	s.conclude(0, gossip.Guest, home)
	s.nonces = nil
	var keeperAskedAt time.Duration
	for now := time.Second; now <= 5*time.Minute; now += time.Second {
		s.port.Ceiling.NoteShortage(now, reader.ID, 1)
		s.port.Ceiling.NoteShortage(now, keeper.ID, 1)
		if s.Tick(now); s.asked == keeper && keeperAskedAt == 0 {
			keeperAskedAt = now
		}
	}
	if keeperAskedAt == 0 || keeperAskedAt > 5*time.Second || len(s.nonces) > 15 {
		t.Errorf("it first asked a keeper after %v, and made %d requests in five minutes", keeperAskedAt, len(s.nonces))
	}
}
