package drive

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/record"
)

// Hosts cannot tell each other which of their nodes live. So each host's first
// node is a door: churn spares it, and any host can work out its address. With
// fewer than three hosts, the next nodes are doors too; on hosts with very few
// nodes only some are, or nobody would be left to churn.
const minDoors, nodesPerDoor = 3, 4

func (d *driver) doors() int { return max(minDoors, min(d.Hosts, d.Fleet.Nodes/nodesPerDoor)) }

func (d *driver) door(k int) netip.AddrPort { return fleet.Address(d.hosts[k%d.Hosts], k/d.Hosts) }

func (d *driver) isDoor(n *fleet.Node) bool { return n.Index*d.Hosts+d.Host < d.doors() }

// crowdDoors are the last doors, which are not on the campus that scenarios like to lose.
func (d *driver) crowdDoors() []netip.AddrPort {
	last := d.doors() - 1
	return []netip.AddrPort{d.door(last), d.door(last - 1), d.door(last - 2)}
}

// joinAddrs returns whom n is to join: two ready nodes of this host, if it has
// any, and two doors.
func (d *driver) joinAddrs(r *rand.Rand, n *fleet.Node) []netip.AddrPort {
	k := r.IntN(d.doors())
	join := []netip.AddrPort{d.door(k), d.door((k + 1) % d.doors())}
	for range 2 {
		if t, ok := d.fleet.Pick(r.Uint32()); ok {
			join = append(join, d.fleet.AddressOf(t.Node))
		}
	}
	self := d.fleet.AddressOf(n)
	return slices.DeleteFunc(join, func(a netip.AddrPort) bool { return a == self })
}

func (d *driver) start(r *rand.Rand, n *fleet.Node) error {
	return d.fleet.Start(d.ctx, n, d.joinAddrs(r, n))
}

// boot starts this host's first nodes, evenly over the scenario's boot time.
// Door 0 founds the network, and the other doors join it.
func (d *driver) boot() {
	for i := range d.Nodes() {
		campus, alwaysOn := d.Place(i)
		n := d.fleet.Add(i, i, campus, alwaysOn)
		d.try(func() error {
			switch {
			case !d.sleepUntil(d.Fleet.Boot.Duration() * time.Duration(i*d.Hosts+d.Host) / time.Duration(d.Fleet.Nodes)):
				return nil
			case i == 0 && d.Host == 0:
				if err := d.fleet.Found(d.ctx, n); err != nil {
					return err
				}
				return d.fleet.Start(d.ctx, n, nil)
			case d.isDoor(n):
				return d.fleet.Start(d.ctx, n, []netip.AddrPort{d.door(0)})
			}
			return d.start(d.Rand("boot", i), n)
		})
	}
}

// past is what a resumed run must know of its record.
type past struct {
	entries int
	starts  map[int]record.Entry // each node's latest
	gone    map[int]bool
}

func newPast() *past { return &past{starts: map[int]record.Entry{}, gone: map[int]bool{}} }

func (p *past) replay(e record.Entry) {
	p.entries++
	switch {
	case e.Kind == record.Started:
		p.starts[e.Node] = e
	case e.Kind == record.Killed && e.Flags.Has(record.ForGood):
		p.gone[e.Node] = true
	}
}

// resume starts every node that is not gone for good, all at once, as when the power returns.
func (d *driver) resume(p *past) {
	d.begun = d.now()
	d.log.Add(record.Entry{Kind: record.Resumed, At: d.begun})
	for _, i := range slices.Sorted(maps.Keys(p.starts)) {
		e := p.starts[i]
		n := d.fleet.Add(i, int(e.N), int(e.IDs[0]), e.Flags.Has(record.AlwaysOn))
		if !p.gone[i] {
			d.try(func() error { return d.start(d.Rand("resume", i), n) })
		}
	}
}
