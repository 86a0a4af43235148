package drive

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

const (
	// ambushRead is how long the blob whose holders were killed is asked for.
	ambushRead = 30 * time.Second
	// linger is how long a node that is gone for good stays silent before its
	// ports close: 40 rounds at their longest, so its peers got no help in noticing.
	linger = 80 * time.Second
)

func (d *driver) churn(phase int) {
	c := d.Phases[phase].Churn
	r := d.Rand("churn", phase)
	d.poisson(r, phase, d.Rate(c.PercentPerMin/100/60), func(time.Duration) func() {
		own := rand.New(rand.NewPCG(r.Uint64(), r.Uint64()))
		return func() { d.try(func() error { return d.leave(c, own) }) }
	})
}

// leave takes one node away.
func (d *driver) leave(c scenario.Churn, r *rand.Rand) error {
	how, away := r.Float64(), c.Away[0]+scenario.Seconds(r.Float64())*(c.Away[1]-c.Away[0])
	mayLeave := func(n *fleet.Node) bool { return !d.isDoor(n) && !(c.SpareAlwaysOn && n.AlwaysOn) }
	leavers := d.fleet.Claim(r, mayLeave, func(int) int { return 1 })
	if len(leavers) == 0 {
		return nil
	}
	switch n := leavers[0]; {
	case how < c.SleepShare:
		return d.pause(n, away)
	case how < c.SleepShare+c.RestartShare:
		return d.crash(r, n, scenario.Event{For: away})
	default:
		return errors.Join(d.destroy(n), d.start(r, d.fleet.Newcomer(n.Campus, n.AlwaysOn)))
	}
}

func (d *driver) inject(e scenario.Timed) error {
	r := d.Rand("event", e.Number)
	var victims []*fleet.Node
	if e.Disk == scenario.Old && d.sleepUntil(e.PhaseStart) {
		victims = d.victims(r, e)
		for _, n := range victims {
			if err := errors.Join(d.fleet.Freeze(n), d.fleet.Snapshot(n), d.fleet.Wake(d.ctx, n)); err != nil {
				return err
			}
		}
	}
	switch {
	case !d.sleepUntil(e.Due):
		return nil
	case e.Do == scenario.Join:
		d.crowd(r, e)
		return nil
	case e.Do == scenario.KillHolders:
		if e.Number%d.Hosts == d.Host {
			d.ambushes <- e
		}
		return nil
	case e.Disk != scenario.Old:
		victims = d.victims(r, e)
	}
	d.noteFault(e, len(victims))
	for turn, n := range victims {
		own := rand.New(rand.NewPCG(r.Uint64(), r.Uint64()))
		d.try(func() error {
			if e.Do != scenario.Roll {
				return d.harm(own, n, e.Event)
			}
			if !d.sleepUntil(e.Due + time.Duration(turn)*e.For.Duration()) {
				return nil
			}
			return d.crash(own, n, scenario.Event{For: e.For / 2})
		})
	}
	return nil
}

func (d *driver) noteFault(e scenario.Timed, victims int) {
	slog.Info("fault", "do", e.Do, "nodes", victims)
	d.log.Add(record.Entry{Kind: record.Fault, At: d.now(), Node: e.Number, N: int64(victims)})
}

// victims claims this host's part of an event's victims.
func (d *driver) victims(r *rand.Rand, e scenario.Timed) []*fleet.Node {
	fits := func(n *fleet.Node) bool { return d.Fleet.Hits(e.Event, n.Campus, n.AlwaysOn) }
	round := r.Float64() // at random, or many small hosts would all round one way
	return d.fleet.Claim(r, fits, func(of int) int { return d.Part(e.Count, e.Number) + int(e.Share*float64(of)+round) })
}

func (d *driver) harm(r *rand.Rand, n *fleet.Node, e scenario.Event) error {
	switch {
	case e.Do == scenario.Pause:
		return d.pause(n, e.For)
	case e.Do == scenario.Corrupt:
		defer d.fleet.Release(n)
		return d.fleet.Corrupt(n, r)
	case e.For == 0:
		return d.destroy(n)
	}
	return d.crash(r, n, e)
}

func (d *driver) pause(n *fleet.Node, away scenario.Seconds) error {
	if err := d.fleet.Freeze(n); err != nil || !d.sleepUntil(d.now()+away.Duration()) {
		return err
	}
	defer d.fleet.Release(n)
	return d.fleet.Wake(d.ctx, n)
}

func (d *driver) destroy(n *fleet.Node) error {
	defer d.try(func() error {
		if !d.sleepUntil(d.now() + linger) {
			return nil
		}
		d.fleet.Bury(n)
		return d.fleet.Wipe(n)
	})
	return d.fleet.Kill(n, true)
}

// crash kills n, and brings it back as e says.
func (d *driver) crash(r *rand.Rand, n *fleet.Node, e scenario.Event) error {
	err := d.fleet.Kill(n, false)
	if err != nil || !d.sleepUntil(d.now()+e.For.Duration()) {
		return err
	}
	d.fleet.Bury(n)
	switch {
	case e.Disk == scenario.Empty:
		err = d.fleet.Wipe(n)
	case e.Disk == scenario.Old:
		err = d.fleet.RollBack(n)
	case e.Reboot:
		err = d.fleet.PowerOff(n)
	}
	if err != nil {
		return err
	}
	if e.NewAddress {
		d.fleet.Move(n)
	}
	return d.start(r, n)
}

// crowd brings in laptops that were all given the same three members.
func (d *driver) crowd(r *rand.Rand, e scenario.Timed) {
	join := d.crowdDoors()
	count := d.Part(e.Count+int(math.Round(e.Share*float64(d.Fleet.Nodes))), e.Number)
	d.noteFault(e, count)
	for range count {
		campus, _ := d.Place(r.IntN(d.Nodes()))
		due := e.Due + time.Duration(r.Float64()*float64(e.For.Duration()))
		d.try(func() error {
			if !d.sleepUntil(due) {
				return nil
			}
			return d.fleet.Start(d.ctx, d.fleet.Newcomer(campus, false), join)
		})
	}
}

// ambush kills holders of a blob the moment it is acknowledged, if an event
// waits for that and enough of them are on this host, and then asks for it.
func (d *driver) ambush(ack record.Entry) {
	var e scenario.Timed
	select {
	case e = <-d.ambushes:
	default:
		return
	}
	var holders []*fleet.Node
	for _, id := range ack.IDs {
		if t, ok := d.fleet.Find(id); ok {
			holders = append(holders, t.Node)
		}
	}
	victims := d.fleet.Claim(d.Rand("ambush", e.Number), func(n *fleet.Node) bool { return slices.Contains(holders, n) }, func(of int) int {
		if of < e.Count {
			return 0
		}
		return e.Count
	})
	if len(victims) == 0 {
		d.ambushes <- e
		return
	}
	d.noteFault(e, len(victims))
	for _, n := range victims {
		if err := d.destroy(n); err != nil {
			d.abort(err)
		}
	}
	d.readUntil(d.now()+ambushRead, []scenario.Blob{ack.Blob})
}
