package whole

import (
	"fmt"
	"math/big"
	"net/netip"
	"time"

	"driftwood/internal/host/timetable"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
)

// Spec is what a machine is made with.
type Spec struct {
	Campus      int
	AlwaysOn    bool
	Guest       bool // a firewall lets only replies in
	Border      *int // if set, that firewall is around this campus, where the machine stands, and stops nothing from within
	JoinsByIPv6 bool
	Advertises  bool // its IPv4 address
	LacksIPv6   bool
	LacksIPv4   bool
	Reader      bool  // it may neither publish nor store
	Private     bool  // as by --private
	StoreSize   int64 // zero is ample
	CacheSize   int   // in blobs
	Spinning    bool  // its copies lie on a disk with one arm. Any other reads them in no time
	Conduct     Conduct
}

// A Machine has a credential, an address and a disk, and may be running a Process.
type Machine struct {
	Spec
	ID        ring.ID
	Join      []*Machine // whose addresses it starts with
	Process   *Process   // nil while it is down
	Host      *Host      // if nil, its work takes no time. Set it before Start, on all machines or on none
	Destroyed bool
	Lag       time.Duration // that its link adds, each way
	MTU       int64         // if set, its link drops larger packets, and so all bodies
	UplinkMTU int64         // the same, on the way to and from other campuses

	// Hours are those that its operator has set. Nothing switches it off by them.
	Hours timetable.Timetable
	// Prepared has its first start be from a copy of the folder that the authority prepared for the founder.
	Prepared bool
	// ClockError is added to its calendar clock.
	ClockError time.Duration
	// DiskFails makes every write fail.
	DiskFails    bool
	StoreFails   bool // only those of new copies do
	JournalHangs bool // no sync of it ends
	DeafToOrders bool // so it goes on serving what was taken down
	// WireBytes counts the IP bytes of the datagrams that it has sent and received.
	WireBytes int64
	// BodyBytesNear counts the bytes of bodies that it has sent within its campus.
	BodyBytesNear int64
	// DiskTime is how long its disk has been busy, if that is Spinning.
	DiskTime time.Duration

	w                *World
	number           int
	addr             netip.AddrPort
	disk             disk
	spindle          spindle
	note             []byte       // in its run folder
	sessions         fake.Records // likewise
	pinholes         map[netip.AddrPort]peer.Time
	uplink, downlink pipe
	unnoticed        int64 // by how much the node overrates its uplink
	crowdedTo        int64 // see Crowd
	meter            *meter

	// What the judges know of its past.
	lastProcess         *Process
	run                 *run // its latest
	next                continuity
	wroteAt             time.Duration     // when a journal of its last gained a record
	toldClosure         placement.Closure // by its last process
	reliedOn            time.Duration     // the last such time that its run was told of
	mishaps             []time.Duration   // when its disk was destroyed, emptied, damaged or rolled back
	cloned              bool
	histories           []historyEntry             // that it has synced
	lostAt              map[*Machine]time.Duration // when a datagram to each was last dropped
	paths               []path                     // by the other machine's number
	heardOf             big.Int                    // a bit for each machine from which a chain of datagrams has led to it
	lastLimit           int64                      // of its store
	stoppedAt, clonedAt time.Duration
	unfitAt, freedAt    time.Duration // when it last could take no copy, and last gained room
}

// Add makes a machine with an empty disk, and does not start it.
func (w *World) Add(spec Spec, join ...*Machine) *Machine {
	return w.AddWithID(ring.ID(w.Rand.Uint64()), spec, join...)
}

// AddWithID is Add at a chosen place on the ring.
func (w *World) AddWithID(id ring.ID, spec Spec, join ...*Machine) *Machine {
	m := &Machine{Spec: spec, ID: id, Join: join, w: w, number: len(w.Machines), disk: newDisk(), lostAt: map[*Machine]time.Duration{}}
	if m.uplink.rate = laptopRate; spec.AlwaysOn {
		m.uplink.rate = labRate
	}
	m.downlink = m.uplink
	m.Move()
	w.Machines, w.byID[m.ID] = append(w.Machines, m), m
	return m
}

func (m *Machine) String() string { return fmt.Sprintf("n%d/%.4s", m.number, m.ID) }

// LimitUpload caps the bytes of bodies that the machine sends in a second.
func (m *Machine) LimitUpload(rate int64) { m.uplink.rate, m.unnoticed = rate, 0 }

// Throttle is LimitUpload without the node's knowledge, as when a port falls back to a lower speed.
func (m *Machine) Throttle(rate int64) {
	m.uplink.rate, m.unnoticed = rate, m.unnoticed+m.uplink.rate-rate
}

// LimitDownload is LimitUpload for the bodies that it fetches.
func (m *Machine) LimitDownload(rate int64) { m.downlink.rate = rate }

// Move gives a machine that is down a new address. The old one still names it as the sender of what is on its way.
func (m *Machine) Move() {
	if m.addr = m.w.newAddr(); m.Guest && m.pinholes == nil {
		m.pinholes = map[netip.AddrPort]peer.Time{}
	}
	m.w.byAddr[m.addr] = m
}

// MoveTo is Move to an address that another machine has left.
func (m *Machine) MoveTo(addr netip.AddrPort) { m.addr, m.w.byAddr[addr] = addr, m }

// Addr is where the machine listens.
func (m *Machine) Addr() netip.AddrPort { return m.addr }

// Running reports whether the machine has a process that is not paused.
func (m *Machine) Running() bool { return m.Process != nil && !m.Process.paused }

// Serving reports whether a client would send the machine a request.
func (m *Machine) Serving() bool {
	return m.Running() && m.Conduct == Honest && m.Process.Overlay.Ready()
}

// Kill ends the process and leaves the machine running, so its next start is a restart.
// Some of what the process had not synced may still reach the disk.
func (m *Machine) Kill() { m.stop("is killed", m.w.Rand.Float64()) }

// ShutDown is Kill for the whole machine, so its next start is a reboot.
func (m *Machine) ShutDown() {
	m.stop("shuts down", m.w.Rand.Float64())
	m.forgetRun()
}

// CutPower is ShutDown, and drops all that was not synced.
func (m *Machine) CutPower() {
	m.stop("loses power", 0)
	m.forgetRun()
}

// forgetRun empties the run folder.
func (m *Machine) forgetRun() { m.note, m.sessions, m.next = nil, nil, mustReboot }

func (m *Machine) stop(how string, unsyncedKept float64) {
	if m.Process != nil {
		m.w.Tell("%v %s", m, how)
		m.Process.journal.crash(unsyncedKept)
		m.run.ended = m.w.now
		m.Process.noteStandingVouch(false)
		m.Process.dead, m.Process, m.stoppedAt = true, nil, m.w.now
	}
}

// Destroy ends the machine and its disk for good.
func (m *Machine) Destroy() {
	if m.Process == nil || !m.Process.drained {
		m.noteMishap()
	}
	m.stop("is destroyed", 0)
	m.noteLossAtClosing()
	m.forgetRun()
	m.replaceDisk(newDisk())
	m.Destroyed = true
}

// Select returns the machines that pass a test.
func (w *World) Select(test func(*Machine) bool) (machines []*Machine) {
	for _, m := range w.Machines {
		if test(m) {
			machines = append(machines, m)
		}
	}
	return machines
}

// Pick returns a random machine that passes a test, or nil if there is none.
func (w *World) Pick(test func(*Machine) bool) *Machine {
	const tries = 8 // a large fleet is not worth listing
	for range tries {
		if m := w.Machines[w.Rand.IntN(len(w.Machines))]; test(m) {
			return m
		}
	}
	if machines := w.Select(test); len(machines) > 0 {
		return machines[w.Rand.IntN(len(machines))]
	}
	return nil
}
