package capacity

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

const (
	campuses     = 40
	largestShare = 0.2
	lostPerDay   = 0.01 // of all machines, each replaced by an empty one

	labSession, labAway = 4 * 24 * time.Hour, 2 * time.Hour // means
	// A laptop's session is Pareto with this mean, which makes over 4% of the fleet leave each minute.
	laptopSession = 22 * time.Minute
	sessionShape  = 1.5
	// At the peak hour this share of the laptops is on, and at night a fifth as many.
	peakHour   = 14 * time.Hour
	peakOnline = 0.4
	nightShare = 0.2

	roleGap = 10 // steps between one node's looks at its role
)

type machine struct {
	peer.Info
	lab, live, destroyed bool
	uptime               placement.Uptime
	accounted            time.Duration // uptime is up to date until then
	changeAt             time.Duration // when it next leaves, or considers coming back
	scarce               bool

	disk                     int64
	held                     names.Set
	running                  *process // nil while it is down, or has nothing to do with storage
	uplinkFree, downlinkFree peer.Time
}

type fleet struct {
	config   Config
	random   *rand.Rand
	now      time.Duration
	machines []*machine
	view     peer.Keepers // of the last step
	live     int
	left     int // in the last step
}

func newFleet(config Config, random *rand.Rand) *fleet {
	f := &fleet{config: config, random: random, view: peer.Keepers{Arc: ring.Whole}}
	labs := int(float64(config.Nodes) * config.LabShare)
	for range labs {
		f.arrive(f.add(true, f.anyCampus()))
	}
	for range int(float64(config.Nodes-labs) / peakOnline) {
		if m := f.add(false, f.anyCampus()); random.Float64() < f.wantOnline() {
			f.arrive(m)
		}
	}
	return f
}

func (f *fleet) anyCampus() peer.Campus {
	if f.random.Float64() < largestShare {
		return 0
	}
	return peer.Campus(1 + f.random.IntN(campuses-1))
}

func (f *fleet) add(lab bool, campus peer.Campus) *machine {
	m := &machine{lab: lab, accounted: f.now, changeAt: f.now, disk: int64(f.config.LaptopDisk)}
	m.ID, m.Campus = ring.ID(f.random.Uint64()), campus
	if m.uptime.Hint(lab); lab {
		m.disk = int64(f.config.LabDisk)
	}
	f.machines = append(f.machines, m)
	return m
}

// wantOnline is the share of the laptops that is on at this hour.
func (f *fleet) wantOnline() float64 {
	daylight := (1 + math.Cos(2*math.Pi*(f.now-peakHour).Hours()/24)) / 2
	return peakOnline * (nightShare + (1-nightShare)*daylight)
}

func (f *fleet) exponential(mean time.Duration) time.Duration {
	return time.Duration(f.random.ExpFloat64() * float64(mean))
}

func (f *fleet) account(m *machine) {
	m.uptime.Pass(f.now-m.accounted, m.live)
	m.accounted = f.now
}

func (f *fleet) arrive(m *machine) {
	f.account(m)
	session := f.exponential(labSession)
	if !m.lab {
		shortest := float64(laptopSession) * (sessionShape - 1) / sessionShape
		session = time.Duration(min(shortest*math.Pow(1-f.random.Float64(), -1/sessionShape), float64(30*24*time.Hour)))
	}
	m.live, m.scarce, m.changeAt = true, false, f.now+session
	f.live++
	f.chooseRole(m)
}

func (f *fleet) leave(m *machine, until time.Duration) {
	if f.account(m); m.live {
		m.live, m.running, m.Shed, m.uplinkFree, m.downlinkFree = false, nil, 0, 0, 0
		f.live--
		f.left++
	}
	m.changeAt = until
}

func (f *fleet) destroy(m *machine) {
	f.leave(m, peer.Never)
	m.destroyed, m.held = true, names.Set{}
}

// advance lets machines come, go and die for one step.
func (f *fleet) advance() {
	f.left = 0
	online := f.wantOnline()
	returning := online / (1 - online) * float64(step) / float64(laptopSession)
	for _, m := range f.machines {
		switch {
		case f.now < m.changeAt:
		case m.live && m.lab:
			f.leave(m, f.now+f.exponential(labAway))
		case m.live:
			f.leave(m, f.now)
		case m.lab || f.random.Float64() < returning:
			f.arrive(m)
		}
	}
	deaths := float64(len(f.machines)) * lostPerDay * step.Hours() / 24
	for range int(deaths + f.random.Float64()) {
		m := f.machines[f.random.IntN(len(f.machines))]
		f.destroy(m)
		f.add(m.lab, m.Campus)
		f.machines = slices.DeleteFunc(f.machines, func(m *machine) bool { return m.destroyed })
	}
}

func (f *fleet) befall(event Event) {
	for _, m := range f.machines {
		switch {
		case m.Campus != 0:
		case event == CampusHour:
			f.leave(m, f.now+time.Hour)
		case event == CampusLost:
			f.destroy(m)
		}
	}
	f.machines = slices.DeleteFunc(f.machines, func(m *machine) bool { return m.destroyed })
	if event == Crowd {
		for range f.config.Nodes * 8000 / 60_000 {
			f.arrive(f.add(false, f.anyCampus()))
		}
	}
}

// listKeepers makes the live ones, in ring order, everybody's view.
func (f *fleet) listKeepers() {
	f.view.List = f.view.List[:0]
	for _, m := range f.machines {
		if m.live && m.Keeper {
			f.view.List = append(f.view.List, m.Info)
		}
	}
	slices.SortFunc(f.view.List, func(a, b peer.Info) int { return cmp.Compare(a.ID, b.ID) })
}

// chooseRoles has some of the nodes look at their role again. At the start all do, with the stable
// ones in view: when they arrived there was nobody.
func (f *fleet) chooseRoles(atStart bool) {
	if atStart {
		for _, m := range f.machines {
			m.Keeper, m.scarce = m.Stable, false
		}
		f.listKeepers()
	}
	for i, m := range f.machines {
		if m.live && (atStart || i%roleGap == int(f.now/step)%roleGap) {
			f.account(m)
			f.chooseRole(m)
		}
	}
}

func (f *fleet) chooseRole(m *machine) {
	if m.Stable = m.uptime.Stable; !m.Stable {
		m.scarce = placement.StableScarce(f.viewFrom(m, m.scarce), float64(f.live), m.Campus, m.scarce)
	}
	m.Keeper = m.Stable || m.scarce
}

// viewFrom is the keepers that a node sees: a window after it, and for a keeper one before it too.
func (f *fleet) viewFrom(m *machine, keeper bool) peer.Keepers {
	all := f.view.List
	if len(all) <= 2*peer.WindowSize {
		return f.view
	}
	at, _ := slices.BinarySearchFunc(all, m.ID, func(k peer.Info, id ring.ID) int { return cmp.Compare(k.ID, id) })
	first, seen := at, peer.Keepers{Arc: ring.Arc{First: m.ID}}
	if keeper {
		first -= peer.WindowSize
		seen.Arc.First = all[(first+len(all))%len(all)].ID
	}
	if end := at + peer.WindowSize; first >= 0 && end <= len(all) {
		seen.List = all[first:end]
	} else {
		for i := first; i < end; i++ {
			seen.List = append(seen.List, all[(i+len(all))%len(all)])
		}
	}
	seen.Arc.Last = seen.List[len(seen.List)-1].ID
	return seen
}
