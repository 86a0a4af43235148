package capacity

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
)

const (
	firstCampus, firstCampusShare = 0, 0.2
	lostPerDay                    = 0.01 // of all machines, each replaced by an empty one
	laptopDisk                    = 50e9

	labSession, labAway = 4 * day, 2 * time.Hour // means
	// A laptop's session is Pareto with this mean, which makes over 4% of the fleet leave each minute.
	laptopSession = 22 * time.Minute
	sessionShape  = 1.5
	// At the peak hour this share of the laptops is on, and at night a fifth as many.
	peakHour   = 14 * time.Hour
	peakOnline = 0.4
	nightShare = 0.2
	// Campuses that close do so off the hour, since a machine knows its habits only by the hour.
	closingTime, night = 18*time.Hour + 30*time.Minute, 13 * time.Hour

	roleGap  = 10 // steps between one node's looks at its role
	viewSide = 26 // the keepers that a keeper knows on each side
)

// unequalDisks are as common as each other, and their mean is one.
var unequalDisks = [...]float64{0.25, 0.5, 1.25, 2}

type machine struct {
	changeAt             time.Duration // when it next leaves, or considers coming back
	lab, live, destroyed bool
	scarce               bool
	peer.Info
	*store // nil until it has been a keeper

	disk      int64
	accounted time.Duration // uptime is up to date until then
	off       placement.Hours
	uptime    placement.Uptime
}

// fleet is machines that come, go and choose their roles.
type fleet struct {
	config   Config
	random   *rand.Rand
	now      time.Duration // since a midnight
	machines []*machine
	stores   []*machine   // those that have one, in ring order
	view     peer.Keepers // of the last step
	live     int
	left     int // in the last step
}

func newFleet(config Config, random *rand.Rand) *fleet {
	f := &fleet{config: config, random: random, now: peakHour, view: peer.Keepers{Arc: ring.Whole}}
	labs := int(float64(config.Nodes) * config.LabShare)
	for range labs {
		f.arrive(f.add(true, f.anyCampus()))
	}
	f.listKeepers()
	for range int(float64(config.Nodes-labs) / peakOnline) {
		if m := f.add(false, f.anyCampus()); random.Float64() < f.wantOnline() {
			f.arrive(m)
		}
	}
	return f
}

func (f *fleet) anyCampus() peer.Campus {
	if f.random.Float64() < firstCampusShare {
		return firstCampus
	}
	return peer.Campus(1 + f.random.IntN(f.config.Campuses-1))
}

func (f *fleet) add(lab bool, campus peer.Campus) *machine {
	m := &machine{lab: lab, accounted: f.now, changeAt: f.now, disk: laptopDisk}
	m.ID, m.Campus = ring.ID(f.random.Uint64()), campus
	if m.uptime.Hint(lab); lab {
		m.disk = int64(f.config.LabDisk)
	}
	if lab && f.config.Unequal {
		m.disk = int64(f.config.LabDisk * unequalDisks[f.random.IntN(len(unequalDisks))])
	}
	f.machines = append(f.machines, m)
	return m
}

// wantOnline is the share of the laptops that is on at this hour.
func (f *fleet) wantOnline() float64 {
	daylight := (1 + math.Cos(2*math.Pi*(f.now-peakHour).Hours()/24)) / 2
	return peakOnline * (nightShare + (1-nightShare)*daylight)
}

// untilMorning is positive while the campuses that close at night are closed.
func (f *fleet) untilMorning() time.Duration { return night - (f.now+day-closingTime)%day }

func (f *fleet) clock() time.Time { return time.Unix(0, 0).Add(f.now) }

func (f *fleet) exponential(mean time.Duration) time.Duration {
	return time.Duration(f.random.ExpFloat64() * float64(mean))
}

func (f *fleet) account(m *machine) {
	m.uptime.Pass(f.clock(), f.now-m.accounted, m.live)
	m.accounted = f.now
}

func (f *fleet) arrive(m *machine) {
	f.account(m)
	switch {
	case !m.lab:
		shortest := float64(laptopSession) * (sessionShape - 1) / sessionShape
		m.changeAt = f.now + time.Duration(min(shortest*math.Pow(1-f.random.Float64(), -1/sessionShape), float64(30*day)))
	case f.config.Calm:
		m.changeAt = peer.Never
	default:
		m.changeAt = f.now + f.exponential(labSession)
	}
	m.live, m.scarce, m.Weight = true, false, 0
	f.live++
	f.chooseRole(m)
}

// leave keeps a machine away until some time, or longer if it was to be away for longer.
func (f *fleet) leave(m *machine, until time.Duration) {
	if m.live {
		f.account(m)
		m.live, m.changeAt = false, until
		f.live--
		f.left++
	}
	m.changeAt = max(m.changeAt, until)
}

func (f *fleet) destroy(m *machine) {
	f.leave(m, peer.Never)
	m.destroyed = true
}

// advance lets machines come, go and die for one step.
func (f *fleet) advance() {
	f.now, f.left = f.now+step, 0
	online := f.wantOnline()
	returning := online / (1 - online) * float64(step) / float64(laptopSession)
	closed := f.config.Nights && f.untilMorning() > 0
	for i, m := range f.machines {
		switch {
		case closed && m.Campus%2 == 0:
			f.leave(m, f.now+f.untilMorning())
		case f.now < m.changeAt:
			if m.live && i%roleGap == int(f.now/step)%roleGap {
				f.account(m)
				f.chooseRole(m)
			}
		case m.live && m.lab:
			f.leave(m, f.now+f.exponential(labAway))
		case m.live:
			f.leave(m, f.now)
		case m.lab || f.random.Float64() < returning:
			f.arrive(m)
		}
	}
	if f.config.Calm {
		return
	}
	deaths := float64(len(f.machines)) * lostPerDay * step.Hours() / 24
	for range int(deaths + f.random.Float64()) {
		i := f.random.IntN(len(f.machines))
		m := f.machines[i]
		f.destroy(m)
		f.machines = slices.Delete(f.machines, i, i+1)
		f.add(m.lab, m.Campus)
	}
}

func (f *fleet) befall(event Event) {
	for _, m := range f.machines {
		switch {
		case m.Campus != firstCampus:
		case event == CampusMinutes:
			f.leave(m, f.now+step+10*time.Minute)
		case event == CampusHour:
			f.leave(m, f.now+step+time.Hour)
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

func (f *fleet) chooseRole(m *machine) {
	if m.Stable = m.uptime.Stable; !m.Stable {
		m.scarce = placement.StableScarce(f.viewFrom(m), float64(f.live), m.Campus, m.scarce)
	}
	if m.Keeper = m.Stable || m.scarce; !m.Keeper {
		return
	}
	m.off = m.uptime.Off()
	m.Nightly = m.off != 0
	if m.store == nil {
		m.store = &store{}
		f.stores = slices.Insert(f.stores, f.storeAt(m.ID), m)
	}
}

// storeAt is the place in stores of the first machine at or after a position.
func (f *fleet) storeAt(position ring.ID) int {
	i, _ := slices.BinarySearchFunc(f.stores, position, func(m *machine, id ring.ID) int { return cmp.Compare(m.ID, id) })
	return i
}

func (m *machine) habit() placement.Habit { return placement.Habit{Campus: m.Campus, Off: m.off} }

// labsAround yields about those lab machines that m's partners know, each with whether it is silent.
func (f *fleet) labsAround(m *machine) iter.Seq2[placement.Habit, bool] {
	return func(yield func(placement.Habit, bool) bool) {
		known := min(len(f.stores), 2*viewSide)
		first := f.storeAt(m.ID) + len(f.stores) - known/2
		for i := range known {
			if other := f.stores[(first+i)%len(f.stores)]; other.Stable && !yield(other.habit(), !other.live) {
				return
			}
		}
	}
}

// listKeepers makes the live ones, with their weights of the moment, everybody's view.
func (f *fleet) listKeepers() {
	f.view.List = f.view.List[:0]
	for _, m := range f.stores {
		if m.live && m.Keeper {
			m.Weight = placement.Weight(m.Weight, m.used, m.disk)
			f.view.List = append(f.view.List, m.Info)
		}
	}
}

// viewFrom is the keepers that a node sees: some after it, and for a keeper as many before it.
func (f *fleet) viewFrom(m *machine) peer.Keepers {
	all := f.view.List
	if len(all) <= 2*viewSide {
		return f.view
	}
	at := f.view.Index(m.ID)
	first, seen := at, peer.Keepers{Arc: ring.Arc{First: m.ID}}
	if m.Stable || m.scarce {
		first -= viewSide
		seen.Arc.First = all[(first+len(all))%len(all)].ID
	}
	if end := at + viewSide; first >= 0 && end <= len(all) {
		seen.List = all[first:end]
	} else {
		for i := first; i < end; i++ {
			seen.List = append(seen.List, all[(i+len(all))%len(all)])
		}
	}
	seen.Arc.Last = seen.List[len(seen.List)-1].ID
	return seen
}
