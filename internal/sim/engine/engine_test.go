package engine

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/network"
)

// chatter sends a datagram at each deadline, and folds all that it gets into a hash that decides where the
// next one goes. So any difference in order or time, anywhere, spreads.
type chatter struct {
	host     *Host
	peers    []netip.AddrPort
	deadline peer.Time
	pause    time.Duration
	hash     uint64
	heard    []peer.Time
}

func (c *chatter) Receive(now peer.Time, from netip.AddrPort, datagram []byte) {
	c.hash = (c.hash^uint64(now)^uint64(from.Addr().As4()[3])^uint64(datagram[0]))*0x9e3779b97f4a7c15 + 1
	c.heard = append(c.heard, now)
}

func (c *chatter) Tick(now peer.Time) {
	if now >= c.deadline {
		c.deadline = now + c.pause
		c.host.Send(c.peers[c.hash>>32%uint64(len(c.peers))], []byte{byte(c.hash)})
	}
}

func (c *chatter) Deadline() peer.Time { return c.deadline }

func TestThreadsDoNotChangeTheOutcome(t *testing.T) {
	const hosts = 3 * hostsPerShard
	run := func(threads int) (hashes []uint64) {
		random := rand.New(rand.NewPCG(1, 1))
		e := New(network.New(network.Consortium, random), hosts, 1)
		e.Threads = threads
		chatters, addrs := make([]chatter, hosts), make([]netip.AddrPort, hosts)
		for i := range chatters {
			host := e.AddHost(e.Network.DrawCampus(random))
			chatters[i], addrs[i] = chatter{host: host, peers: addrs, pause: 20 * Step, hash: random.Uint64()}, host.Addr()
			host.Start(&chatters[i])
		}
		e.Run(200 * Step)
		for _, c := range chatters {
			hashes = append(hashes, c.hash)
		}
		return hashes
	}
	if !slices.Equal(run(1), run(3)) {
		t.Error("one thread and three gave different runs")
	}
}

// pair has a send to b, 20 ms away, from 1 ms on. b sends nothing until its deadline is set.
func pair(pause time.Duration) (e *Engine, a, b *chatter) {
	conditions := network.Conditions{Campuses: 2, MinWAN: 40 * Step, MaxWAN: 40 * Step}
	e = New(network.New(conditions, rand.New(rand.NewPCG(1, 1))), 2, 1)
	a, b = &chatter{host: e.AddHost(0), pause: pause}, &chatter{host: e.AddHost(1), deadline: peer.Never, pause: time.Hour}
	a.peers, b.peers = []netip.AddrPort{b.host.Addr()}, []netip.AddrPort{a.host.Addr()}
	a.host.Start(a)
	b.host.Start(b)
	return e, a, b
}

func expectHeard(t *testing.T, c *chatter, want ...peer.Time) {
	t.Helper()
	for i := range want {
		want[i] *= time.Millisecond
	}
	if !slices.Equal(c.heard, want) {
		t.Errorf("heard at %v, want %v", c.heard, want)
	}
}

func TestADeadlineBeyondTheWheelIsMetExactly(t *testing.T) {
	e, a, b := pair(10 * time.Second)
	e.Run(15 * time.Second)
	expectHeard(t, b, 21, 10_021)
	if want := uint64(2 * (headerBytes + 1)); a.host.Bytes != want || b.host.Bytes != want {
		t.Errorf("counted %d and %d bytes, want %d", a.host.Bytes, b.host.Bytes, want)
	}
}

func TestASleeperMissesDatagramsAndAStalledHostGetsThemLate(t *testing.T) {
	e, _, b := pair(100 * Step)
	b.host.Stop()
	e.Run(100 * Step)
	b.host.Start(b)
	b.host.stallFrom, b.host.stallUntil = 110*Step, 150*Step
	e.Run(150 * Step)
	expectHeard(t, b, 150, 221)
}

func TestAFirewallAdmitsOnlyRepliesFromTheSameSocket(t *testing.T) {
	e, a, b := pair(100 * Step)
	b.host.Firewall, b.deadline = &network.Firewall{}, 50*Step
	b.host.Poke()
	e.Run(60 * Step)
	a.host.SendFromSpare(b.host.Addr(), []byte{1})
	e.Run(100 * Step)
	expectHeard(t, b, 121)
}
