package bulk

import (
	"sync"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/transport/datagram"
)

// A machine is one half of the protocol.
type machine interface {
	Tick(peer.Time)
	Deadline() peer.Time
}

// A driver gives a machine a clock and a timer, and lets one goroutine at a time at it.
type driver struct {
	epoch  time.Time
	outbox datagram.Outbox // for what the machine sends

	mu      sync.Mutex
	machine machine
	timer   *time.Timer
	alarm   peer.Time
}

func (d *driver) start(m machine, socket *datagram.Socket) {
	d.outbox.Socket = socket
	d.epoch, d.machine, d.alarm = time.Now(), m, peer.Never
	d.timer = time.AfterFunc(peer.Never, func() {
		d.do(func(now peer.Time) {
			d.alarm = peer.Never
			m.Tick(now)
		})
	})
}

func (d *driver) now() peer.Time { return time.Since(d.epoch) }

// spinTime is longer than nearly any step, and about what it costs to wake a thread.
const spinTime = 50 * time.Microsecond

// lock spins for longer than a sync.Mutex does. One who sleeps there wakes behind the last holder, which goes on to hash for a long time.
func (d *driver) lock() {
	if d.mu.TryLock() {
		return
	}
	for until := d.now() + spinTime; d.now() < until; {
		if d.mu.TryLock() {
			return
		}
	}
	d.mu.Lock()
}

// do runs step, and brings the timer forward if the machine now wants it sooner.
func (d *driver) do(step func(now peer.Time)) {
	defer d.outbox.Flush()
	d.lock()
	defer d.mu.Unlock()
	now := d.now()
	step(now)
	if deadline := d.machine.Deadline(); deadline < d.alarm {
		d.alarm = deadline
		d.timer.Reset(deadline - now)
	}
}
