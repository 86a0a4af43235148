package rpc

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// mesh is keepers 1, 2, 3 and so on with one clock, 10 ms apart.
type mesh struct {
	Alarms
	now       peer.Time
	nodes     []*Endpoint
	dead      map[ring.ID]bool
	datagrams map[ring.ID]int // sent to each
	shut      bool            // every sender is beyond its share
}

type meshSender struct {
	*mesh
	from peer.Identity
}

func (s meshSender) Send(now peer.Time, to peer.Contact, message []byte) int {
	s.from.Cost = len(message) + envelope - headerSize
	if s.datagrams[to.ID]++; !s.dead[to.ID] {
		shortage := s.nodes[s.from.ID-1].Ceiling.Shortage(now) // which package mux carries
		s.Set(now+10*time.Millisecond, func(now peer.Time) {
			e := s.nodes[to.ID-1]
			if e.Ceiling.NoteShortage(now, s.from.ID, shortage); s.shut {
				e.Ceiling.Shut(func() { e.Receive(now, s.from, message) })
			} else {
				e.Receive(now, s.from, message)
			}
		})
	}
	return s.from.Cost
}

func newMesh(size int, kind Kind, serve func(peer.Time, peer.Identity, Raw, Respond)) *mesh {
	m := &mesh{dead: map[ring.ID]bool{}, datagrams: map[ring.ID]int{}}
	for i := range size {
		self := peer.Identity{Contact: member(ring.ID(i + 1)).Contact, MayStore: true, MayPublish: true}
		m.nodes = append(m.nodes, NewEndpoint(Config{Self: self, Sender: meshSender{m, self}, Alarms: &m.Alarms, Peers: new(Peers), Ceiling: new(upkeep.Ceiling)}))
		Handle(m.nodes[i], kind, serve)
	}
	return m
}

func member(id ring.ID) peer.Info {
	return peer.Info{Contact: peer.Contact{ID: id, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id))}}
}

func (m *mesh) run(d time.Duration) {
	for m.now += d; m.Next() <= m.now; {
		m.Ring(m.Next())
	}
}

func atOnce(now peer.Time, _ peer.Identity, _ Raw, respond Respond) { respond(now, Raw{}) }

// findOne has node 1 look for one answer among the others, in order. It returns who was asked, and who answered.
func (m *mesh) findOne(kind Kind, within time.Duration) (asked []ring.ID, answerer ring.ID) {
	c := &Canvass[Raw, *Raw]{Endpoint: m.nodes[0], Kind: kind, Width: func() int { return 1 }}
	c.Request = func(to peer.Contact) Message { asked = append(asked, to.ID); return Raw{} }
	c.Ranked = func(peer.Time) (list []peer.Info) {
		for i := 2; i <= len(m.nodes); i++ {
			list = append(list, member(ring.ID(i)))
		}
		return list
	}
	c.Heard = func(_ peer.Time, to peer.Info, _ Raw, reply Reply) {
		if reply.OK {
			answerer = to.ID
			c.Close()
		}
	}
	c.Advance(m.now)
	m.run(within)
	c.Close()
	return asked, answerer
}

func TestAPeerIsGivenUpForSilenceOrAStallAndNeverForSlowness(t *testing.T) {
	const takes = 5 * time.Minute
	for name, c := range map[string]struct {
		movesFor time.Duration
		dead     bool
		asked    []ring.ID
	}{
		"slow":    {takes, false, []ring.ID{2}},
		"stalled": {10 * time.Second, false, []ring.ID{2, 3}},
		"silent":  {takes, true, []ring.ID{2, 3}},
	} {
		var m *mesh
		m = newMesh(3, Store, func(began peer.Time, _ peer.Identity, _ Raw, respond Respond) {
			if m.datagrams[3] > 0 {
				respond(began, Raw{})
				return
			}
			looks := int64(0)
			respond(began, Progress(func() int64 { looks++; return min(looks, int64(c.movesFor/laterWait)) }))
			m.Set(began+takes, func(now peer.Time) { respond(now, Raw{}) })
		})
		m.dead[2] = c.dead
		if asked, answerer := m.findOne(Store, 2*takes); !slices.Equal(asked, c.asked) || answerer != asked[len(asked)-1] {
			t.Errorf("%s: it asked %d, and heard %d", name, asked, answerer)
		}
	}
}

func TestACallEndsWhenItsPeerIsSilentOrHasStalled(t *testing.T) {
	for dead, within := range map[bool]time.Duration{true: 1500 * time.Millisecond, false: brief + time.Second} {
		m, ended := newMesh(2, Read, func(peer.Time, peer.Identity, Raw, Respond) {}), false
		m.dead[2] = dead
		Call(m.nodes[0], 0, member(2).Contact, Read, Raw{}, func(_ peer.Time, _ Raw, reply Reply) { ended = !reply.OK })
		if m.run(within); !ended || m.nodes[0].Peers.Silent(m.now, 2) != dead {
			t.Errorf("dead %t: ended %t", dead, ended)
		}
	}
}

func TestAPeerThatWasSilentIsAskedLastUntilItIsHeard(t *testing.T) {
	m := newMesh(3, Ask, atOnce)
	m.dead[2] = true
	for _, want := range [][]ring.ID{{2, 3}, {3}} {
		if asked, _ := m.findOne(Ask, time.Second); !slices.Equal(asked, want) {
			t.Fatalf("it asked %d, not %d", asked, want)
		}
	}
	m.dead[2] = false
	Call(m.nodes[1], m.now, member(1).Contact, Ask, Raw{}, func(peer.Time, Raw, Reply) {})
	m.run(50 * time.Millisecond)
	if asked, _ := m.findOne(Ask, time.Second); !slices.Equal(asked, []ring.ID{2}) {
		t.Errorf("once it had been heard again, %d were asked", asked)
	}
}

func TestFailoversBeyondTheFirstRunOutAndSuccessesRefillThem(t *testing.T) {
	const requests = 200
	m, sent := newMesh(100, Ask, atOnce), 0
	for id := ring.ID(2); id <= 100; id++ {
		m.dead[id] = true
	}
	var last []ring.ID
	for range requests {
		m.nodes[0].Peers.trouble = nil // as if each request were for other peers
		last, _ = m.findOne(Ask, 2*time.Second)
	}
	for _, count := range m.datagrams {
		sent += count
	}
	// Two peers are asked twice for nothing, and a unit of the budget buys a repeat, or a call with its one repeat.
	if most := 4*requests + 2*(extraBurst+int(earnedBySecond*m.now.Seconds())); sent > most || len(last) < 2 {
		t.Errorf("%d datagrams, where %d are allowed, and the last request asked %d", sent, most, last)
	}
	clear(m.dead)
	for range 300 {
		m.findOne(Ask, 30*time.Millisecond)
	}
	if !m.nodes[0].Peers.Afford(m.now, extraBurst-extraReserve) {
		t.Error("300 answers have not refilled the budget")
	}
}

// Fifty keepers each want 15 KB of one at once, which is over three minutes of its upkeep, and it has calls of its own.
func TestUpkeepStaysUnderTheLimitAndEverybodyGetsATurn(t *testing.T) {
	for name, size := range map[string]struct{ request, reply int }{"small": {30, 30}, "large requests": {3000, 30}, "large replies": {30, 3000}} {
		served := map[ring.ID]int{}
		m := newMesh(51, Heartbeat, func(now peer.Time, from peer.Identity, _ Raw, respond Respond) {
			served[from.ID]++
			respond(now, make(Raw, size.reply))
		})
		calling := make([]bool, len(m.nodes))
		var totals []int64
		for beat := range 4 * 600 {
			for i, e := range m.nodes {
				to := member(1)
				if i == 0 && beat%40 != 0 {
					continue
				} else if i == 0 {
					to = member(ring.ID(2 + beat%50))
				}
				if !calling[i] && served[ring.ID(i+1)]*(size.request+size.reply+2*envelope) < 15_000 {
					calling[i] = Maintain(e, m.now, to.Contact, Heartbeat, upkeep.Holders, make(Raw, size.request), size.reply, func(peer.Time, Raw, Reply) { calling[i] = false })
				}
			}
			m.run(time.Second / 4)
			if totals = append(totals, m.nodes[0].Ceiling.Total()); totals[beat]-totals[max(0, beat-240)] > 60*upkeep.Limit {
				t.Fatalf("%s: %d B/s in the minute to %v", name, (totals[beat]-totals[max(0, beat-240)])/60, m.now)
			}
		}
		if len(served) != len(m.nodes) {
			t.Errorf("%s: %d of %d were served", name, len(served), len(m.nodes))
		}
		if m.run(time.Minute); !m.nodes[0].Ceiling.Fits(m.now, upkeep.Routine, 2*upkeep.MaxExchange) {
			t.Errorf("%s: room that was set aside has not been given back", name)
		}
	}
}

// The callee has room for the request, and lacks only the head start that it keeps for its own calls.
func TestALaterIsShortAndHoldsUpNothingMoreUrgent(t *testing.T) {
	m := newMesh(2, Heartbeat, atOnce)
	caller, callee, to := m.nodes[0], m.nodes[1], member(2).Contact
	m.run(time.Minute)
	callee.Ceiling.Charge(m.now, callee.Ceiling.Room(m.now, upkeep.Routine)-3000)
	later := false
	Maintain(caller, m.now, to, Heartbeat, upkeep.Routine, Raw{}, trifle, func(_ peer.Time, _ Raw, reply Reply) { later = reply.Later })
	m.run(200 * time.Millisecond)
	if !later || caller.MayMaintain(m.now, to, upkeep.Routine, 0) || !caller.MayMaintain(m.now, to, upkeep.Holders, 0) {
		t.Errorf("it was told later: %t, and must then hold back just its least urgent work", later)
	}
	if m.run(2 * time.Second); !caller.MayMaintain(m.now, to, upkeep.Routine, 0) {
		t.Error("it still stays away")
	}
}

func TestARepairInVainLeavesRoomToWatchTheCopies(t *testing.T) {
	e := NewEndpoint(Config{Ceiling: new(upkeep.Ceiling), Peers: new(Peers)})
	const vain, heartbeat = 1 << 20, 300
	e.Wasted(0, vain)
	to := member(2).Contact
	if !e.MayMaintain(0, to, upkeep.Holders, heartbeat) || e.MayMaintain(0, to, upkeep.Routine, 1) || e.Bytes(Maintenance) != vain {
		t.Errorf("it leaves %d bytes for heartbeats, and counts %d", e.Ceiling.Room(0, upkeep.Holders), e.Bytes(Maintenance))
	}
}

func TestARepairThatWaitsInLineIsSeldomAskedAfterAndHandledOnce(t *testing.T) {
	const takes = 2 * time.Minute
	var m *mesh
	handled, answered := 0, false
	m = newMesh(2, Copy, func(began peer.Time, _ peer.Identity, _ Raw, respond Respond) {
		handled++
		respond(began, Progress(func() int64 { return int64(m.datagrams[2]) }))
		m.Set(began+takes, func(now peer.Time) { respond(now, Raw{}) })
	})
	Call(m.nodes[0], 0, member(2).Contact, Copy, Raw{}, func(_ peer.Time, _ Raw, reply Reply) { answered = reply.OK })
	m.Set(time.Minute, func(peer.Time) { m.dead[2] = true }) // for one datagram
	m.Set(time.Minute+4*time.Second, func(peer.Time) { m.dead[2] = false })
	if m.run(2 * takes); !answered || handled != 1 || m.datagrams[2] > int(takes/(3*time.Second)) {
		t.Errorf("answered %t, handled %d times, with %d datagrams", answered, handled, m.datagrams[2])
	}
}

// Two keepers that are short of room are each beyond the other's share, so package mux hears each as if the ceiling were full.
// Their own requests say that they have room. See journal/bugs/two-labs-refuse-each-other-for-ever.md.
func TestTwoKeepersThatRefuseEachOtherDoNotKeepAsking(t *testing.T) {
	const span = 40 * time.Second
	m := newMesh(2, Check, atOnce)
	m.shut = true
	m.run(time.Minute)
	refusals := 0
	for range span / (time.Second / 4) {
		for i, e := range m.nodes {
			e.Ceiling.Charge(m.now, max(0, e.Ceiling.Room(m.now, upkeep.Routine)))
			Maintain(e, m.now, m.nodes[1-i].Self.Contact, Check, upkeep.Holders, Raw{}, 2*trifle, func(_ peer.Time, _ Raw, reply Reply) {
				if reply.Later {
					refusals++
				}
			})
			m.run(time.Second / 8)
		}
	}
	if refusals == 0 || refusals > 10 {
		t.Errorf("they refused each other %d times in %v", refusals, span)
	}
}
