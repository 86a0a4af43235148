// Package network is the simulator's model of the consortium's network: campuses, the delays between
// them, loss, pauses of busy machines, and firewalls. It has no queues, and so no limit on bandwidth.
package network

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"driftwood/internal/peer"
)

// Conditions are the model's parameters.
type Conditions struct {
	Campuses     int
	LargestShare float64 // of the nodes, on campus 0

	LAN            time.Duration // round trip within a campus
	MinWAN, MaxWAN time.Duration // each pair of campuses draws its round trip from this range
	Jitter         time.Duration // the most that a datagram is delayed besides; it may reorder
	Loss           float64       // of each datagram

	// A machine stalls for up to MaxStall, once in StallEvery on average. What arrives meanwhile waits.
	StallEvery, MaxStall time.Duration
}

// Consortium is the network that Driftwood is designed for, on a bad day.
var Consortium = Conditions{
	Campuses: 40, LargestShare: 0.2,
	LAN: 2 * time.Millisecond, MinWAN: 10 * time.Millisecond, MaxWAN: 60 * time.Millisecond,
	Jitter: time.Millisecond, Loss: 0.01,
	StallEvery: 5 * time.Minute, MaxStall: 500 * time.Millisecond,
}

// Model is one draw of a network. Loss and stalls may be changed while no simulation step is running.
type Model struct {
	Conditions
	oneWay []time.Duration // for each pair of campuses
}

// New draws the delays between campuses.
func New(c Conditions, random *rand.Rand) *Model {
	m := &Model{Conditions: c, oneWay: make([]time.Duration, c.Campuses*c.Campuses)}
	for a := range c.Campuses {
		m.oneWay[a*c.Campuses+a] = c.LAN / 2
		for b := range a {
			delay := (c.MinWAN + upTo(c.MaxWAN-c.MinWAN, random)) / 2
			m.oneWay[a*c.Campuses+b], m.oneWay[b*c.Campuses+a] = delay, delay
		}
	}
	return m
}

func upTo(limit time.Duration, random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}

// DrawCampus picks a campus for a new machine.
func (m *Model) DrawCampus(random *rand.Rand) int {
	if m.Campuses == 1 || random.Float64() < m.LargestShare {
		return 0
	}
	return 1 + random.IntN(m.Campuses-1)
}

// Carry decides the fate of one datagram between two campuses.
func (m *Model) Carry(from, to int, random *rand.Rand) (delay time.Duration, arrives bool) {
	return m.oneWay[from*m.Campuses+to] + upTo(m.Jitter, random), random.Float64() >= m.Loss
}

// DrawStall picks a machine's next stall.
func (m *Model) DrawStall(now peer.Time, random *rand.Rand) (from, until peer.Time) {
	if m.StallEvery == 0 {
		return peer.Never, peer.Never
	}
	from = now + time.Duration(random.ExpFloat64()*float64(m.StallEvery))
	return from, from + upTo(m.MaxStall, random)
}

// flowLife is short for a NAT, as the meanest are.
const flowLife = 30 * time.Second

// Firewall lets in only datagrams from the very addresses and ports that its machine has lately sent to.
type Firewall struct {
	AtBorder bool // it stands around the campus, and so stops nothing from within

	expiry  map[netip.AddrPort]peer.Time
	sweepAt peer.Time
}

// Leave notes a datagram that the machine sends.
func (f *Firewall) Leave(now peer.Time, to netip.AddrPort) {
	if now >= f.sweepAt {
		live := map[netip.AddrPort]peer.Time{}
		for addr, expiry := range f.expiry {
			if expiry > now {
				live[addr] = expiry
			}
		}
		f.expiry, f.sweepAt = live, now+flowLife
	}
	f.expiry[to] = now + flowLife
}

// Admits decides on a datagram that comes for the machine.
func (f *Firewall) Admits(now peer.Time, from netip.AddrPort) bool {
	if f.expiry[from] <= now {
		return false
	}
	f.expiry[from] = now + flowLife
	return true
}
