package storm

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

type fault struct {
	name   string
	strike func(*storm)
}

var faults = []fault{
	{"growth", (*storm).grow},
	{"shrinking", (*storm).shrink},
	{"churn", (*storm).churn},
	{"restarts and reboots", (*storm).restart},
	{"pauses", (*storm).pause},
	{"drain", (*storm).drain},
	{"twin processes", (*storm).twin},
	{"clock jumps", (*storm).jumpClocks},
	{"power cut of everybody", (*storm).blackout},
	{"power cut of the holders", (*storm).cutHoldersPower},
	{"two holders destroyed", (*storm).destroyHolders},
	{"cut", (*storm).cut},
	{"cut during churn", func(s *storm) { s.cut(); s.churn() }},
	{"one-way cut", (*storm).cutOneWay},
	{"flapping cut", (*storm).flap},
	{"tiny island", (*storm).island},
	{"broken paths", (*storm).breakPaths},
	{"foul weather", (*storm).foulWeather},
	{"old disks", (*storm).rollBack},
	{"empty disks", (*storm).wipe},
	{"damaged journals", (*storm).damageJournals},
	{"failing disks", (*storm).failDisks},
	{"full disks", (*storm).fillDisks},
	{"rotting copies", (*storm).rot},
	{"stability changes", (*storm).changeStability},
	{"write-off of the missing", (*storm).writeOff},
	{"write-off of those cut off", (*storm).writeOffRashly},
	{"campus outage", func(s *storm) { s.cutPower(s.campus()) }},
	{"campus cut off", func(s *storm) { s.isolate(s.campus(), s.aWhile()) }},
	{"campus reimaged", (*storm).reimageCampus},
	{"campus rolled back", func(s *storm) { s.restore(s.campus()) }},
	{"two campuses rolled back", func(s *storm) { s.restore(append(s.campus(), s.campus()...)) }},
	{"campus cloned", (*storm).cloneCampus},
	{"patch night", (*storm).patchNight},
	{"every keeper rolled back", (*storm).restoreKeepers},
	{"vouch", (*storm).vouchRashly},
	{"standing vouch, withdrawn", (*storm).vouchForAWhile},
	{"every process killed", (*storm).killEverybody},
	{"crashes between a sync and its note", (*storm).crashAfterSyncs},
	{"data folders put back", (*storm).putFoldersBack},
	{"restore, write-off, power cut and vouch", (*storm).restoreByTheManual},
	{"labs with hours", (*storm).closeLabs},
	{"homes that die", (*storm).killHome},
	{"homes that lie", (*storm).corruptHome},
	{"homes that serve what was taken down", (*storm).defyTakedown},
}

// maxFleet bounds what growth adds to the cost of a seed.
const maxFleet = 60

// some picks one running machine, or two, or a share of them.
func (s *storm) some() []*whole.Machine {
	running := s.Select((*whole.Machine).Running)
	s.Rand.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	count := oneOf(s, 1, 1, 2, len(running)/5, len(running)/3, len(running)/2, len(running)*4/5)
	return running[:min(max(count, 1), len(running))]
}

// aWhile is as often too short to be noticed as long enough to be acted on.
func (s *storm) aWhile() time.Duration {
	return s.Between(0, oneOf(s, 2*time.Second, 15*time.Second, 90*time.Second))
}

func (s *storm) isLandmark(m *whole.Machine) bool { return slices.Contains(s.Machines[:landmarks], m) }

// takeDown stops a process or its machine for a while. It may come back at another address.
func (s *storm) takeDown(m *whole.Machine) {
	oneOf(s, m.Kill, m.ShutDown, m.CutPower)()
	if !s.isLandmark(m) && s.Chance(0.3) {
		m.Move()
	}
	s.lasting(s.aWhile(), m.Start)
}

// destroy has a landmark replaced by an empty machine at the same address.
func (s *storm) destroy(m *whole.Machine) {
	if s.isLandmark(m) {
		s.takeDown(m)
		m.Wipe()
	} else {
		m.Destroy()
	}
}

// closeLabs has some machines reach their closing time. They lose their power soon after, whether or not they have handed over.
func (s *storm) closeLabs() {
	grace, night := s.aWhile(), s.aWhile()
	for _, m := range oneOf(s, s.campus, s.some)() {
		m.SetHours(s.Calendar().Add(placement.HandOver), s.Calendar().Add(-time.Hour))
		s.After(grace, func() {
			if s.raging {
				m.CutPower()
			}
		})
		s.lasting(grace+night+time.Second, func() {
			m.SetHours(s.Calendar().Add(6*time.Hour), s.Calendar().Add(-time.Hour))
			m.Start()
		})
	}
}

func (s *storm) grow() {
	running := len(s.Select((*whole.Machine).Running))
	for range min(oneOf(s, 1, 3, running, 4*running), maxFleet-running) {
		s.newcomer()
	}
}

func (s *storm) shrink() {
	gap := oneOf(s, 0, 3*time.Second, 10*time.Second)
	for i, m := range s.some() {
		s.After(time.Duration(i)*gap, func() {
			if s.raging {
				s.destroy(m)
			}
		})
	}
}

func (s *storm) churn() {
	perMinute := oneOf(s, 0.04, 0.2, 0.6) * float64(s.Size)
	s.lasting(s.Between(20*time.Second, 90*time.Second), s.Poisson(perMinute/60, func() {
		if m := s.Pick((*whole.Machine).Running); m != nil && !s.isLandmark(m) {
			s.destroy(m)
			s.newcomer()
		}
	}))
}

func (s *storm) restart() {
	for _, m := range s.some() {
		s.takeDown(m)
	}
}

func (s *storm) pause() {
	for _, m := range s.some() {
		m.Process.Pause()
		s.lasting(s.aWhile(), m.Process.Resume)
	}
}

// drain has nodes hand their copies over at the same time. Some that finish are taken away, and the rest restart as keepers.
func (s *storm) drain() {
	for _, m := range s.some() {
		m.Process.Drain()
		s.lasting(s.Between(10*time.Second, time.Minute), func() {
			if m.Process != nil && m.Process.Drained() && !s.isLandmark(m) && s.Chance(0.5) {
				m.Destroy()
			}
			oneOf(s, m.Kill, m.ShutDown)()
			m.Start()
		})
	}
}

func (s *storm) twin() {
	if m := s.Pick(member); m != nil {
		twin := m.Twin(s.Chance(0.5))
		twin.Start()
		s.lasting(s.aWhile(), func() { s.destroy(twin) })
	}
}

func (s *storm) jumpClocks() {
	for _, m := range s.some() {
		jump := oneOf(s, time.Minute, time.Hour, 400*24*time.Hour)
		m.ClockError = s.Between(-jump, jump)
	}
}

// onAck strikes at the instant of the next acknowledgement, when the least has been synced.
func (s *storm) onAck(strike func(holders []*whole.Machine)) {
	s.afterAck = func(b *whole.Blob) {
		strike(b.Holders())
	}
}

func (s *storm) cutPower(machines []*whole.Machine) {
	s.stopForAWhile(machines, (*whole.Machine).CutPower)
}

func (s *storm) stopForAWhile(machines []*whole.Machine, stop func(*whole.Machine)) {
	longest := s.aWhile()
	for _, m := range machines {
		stop(m)
		s.lasting(s.Between(0, longest), m.Start)
	}
}

func (s *storm) blackout() {
	s.onAck(func([]*whole.Machine) { s.cutPower(s.Machines) })
}

func (s *storm) cutHoldersPower() { s.onAck(s.cutPower) }

func (s *storm) destroyHolders() {
	s.onAck(func(holders []*whole.Machine) {
		for _, m := range holders[:min(2, len(holders))] {
			s.destroy(m)
		}
	})
}

// sides divides the machines, those yet to come too: by campus, at random, or by their place on the ring.
func (s *storm) sides() func(*whole.Machine) uint64 {
	salt, ways, arc := s.Rand.Uint64(), oneOf[uint64](s, 2, 2, 3), s.Rand.Uint64()
	return oneOf(s,
		func(m *whole.Machine) uint64 { return gossip.Mix(uint64(m.Campus)^salt) % ways },
		func(m *whole.Machine) uint64 { return gossip.Mix(uint64(m.ID)^salt) % ways },
		func(m *whole.Machine) uint64 { return min(1, (uint64(m.ID)-salt)/(arc|1)) },
	)
}

func (s *storm) sever(d time.Duration, cut whole.Cut) { s.healAfter(d, s.Sever(cut)) }

func (s *storm) healAfter(d time.Duration, heal func()) {
	s.lasting(d, func() {
		s.Tell("a cut heals")
		heal()
	})
}

func (s *storm) cut() {
	side := s.sides()
	s.sever(s.Between(5*time.Second, 2*time.Minute), func(from, to *whole.Machine) bool { return side(from) != side(to) })
}

func (s *storm) cutOneWay() {
	side := s.sides()
	s.sever(s.aWhile(), func(from, to *whole.Machine) bool { return side(from) < side(to) })
}

func (s *storm) flap() {
	side, period := s.sides(), s.Between(300*time.Millisecond, 12*time.Second)
	s.healAfter(s.Between(10*time.Second, time.Minute), s.Flap(func(from, to *whole.Machine) bool { return side(from) != side(to) }, period))
}

// island cuts a few machines off. Others may drift in, or be born there.
func (s *storm) island() {
	var island []*whole.Machine
	settle := func() { island = append(island, s.Pick(member)) }
	for range 1 + s.Rand.IntN(5) {
		settle()
	}
	d := s.Between(10*time.Second, 2*time.Minute)
	s.sever(d, func(from, to *whole.Machine) bool {
		return slices.Contains(island, from) != slices.Contains(island, to)
	})
	for range oneOf(s, 0, 0, 3, 6) {
		s.After(s.Between(0, d), func() {
			if host := island[0]; s.raging && host != nil && s.Chance(0.5) {
				born := s.newcomer()
				born.Kill()
				born.Join, island = append(born.Join, host), append(island, born)
				born.Start()
			} else {
				settle()
			}
		})
	}
}

// breakPaths cuts random pairs, so that reaching is not transitive.
func (s *storm) breakPaths() {
	salt, oneIn := s.Rand.Uint64(), oneOf[uint64](s, 2, 4, 10)
	s.sever(s.aWhile(), func(from, to *whole.Machine) bool { return gossip.Mix(uint64(from.ID^to.ID)^salt)%oneIn == 0 })
}

func (s *storm) foulWeather() {
	s.Weather = whole.Weather{
		Loss: oneOf(s, 0.05, 0.2, 0.4), Duplication: oneOf(s, 0, 0.1), Garbling: oneOf(s, 0, 0.1),
		Jitter: oneOf(s, 0, 50*time.Millisecond, 700*time.Millisecond),
	}
	s.lasting(s.aWhile(), func() { s.Weather = whole.Weather{} })
}

func (s *storm) rollBack() {
	after := s.Between(time.Second, 40*time.Second)
	for _, m := range s.some() {
		image := m.Backup()
		s.After(after, func() {
			if s.raging && !m.Destroyed {
				s.takeDown(m)
				m.RollBack(image)
			}
		})
	}
}

func (s *storm) wipe() {
	for _, m := range s.some() {
		s.takeDown(m)
		m.Wipe()
	}
}

func (s *storm) damageJournals() {
	for _, m := range s.some() {
		s.takeDown(m)
		m.DamageJournal()
	}
}

func (s *storm) failDisks() {
	for _, m := range s.some() {
		m.DiskFails = true
		s.lasting(s.aWhile(), func() { m.DiskFails = false })
	}
}

// fillDisks leaves no room anywhere, so that all surplus copies are deleted at once.
func (s *storm) fillDisks() {
	d := s.aWhile()
	for _, m := range s.Select(func(m *whole.Machine) bool { return m.StoreSize != 1 }) {
		size := m.StoreSize
		m.StoreSize = 1
		s.lasting(d, func() { m.StoreSize = size })
	}
}

func (s *storm) rot() {
	for _, m := range s.some() {
		m.Rot()
	}
}

func (s *storm) changeStability() {
	stable := s.Chance(0.5)
	for _, m := range s.some() {
		m.AlwaysOn = stable
		m.Process.Storage.Role.Stable = stable
	}
}

// writeOff is an operator who believes one node's list of the missing, whatever is going on.
func (s *storm) writeOff() {
	if m := s.Pick((*whole.Machine).Serving); m != nil {
		m.Process.WriteOff(m.Process.Storage.Missing())
	}
}

// writeOffRashly gives up the far side of a cut, or a part of it.
func (s *storm) writeOffRashly() {
	side, d, share := s.sides(), s.Between(10*time.Second, 2*time.Minute), oneOf(s, 1, 1, 0.5)
	s.sever(d, func(from, to *whole.Machine) bool { return side(from) != side(to) })
	s.After(s.Between(0, d), func() {
		if m := s.Pick((*whole.Machine).Serving); m != nil && s.raging {
			var gone []ring.ID
			for _, other := range s.Select(func(other *whole.Machine) bool { return side(other) != side(m) && s.Chance(share) }) {
				gone = append(gone, other.ID)
			}
			m.Process.WriteOff(gone)
		}
	})
}

// vouchRashly is an operator who vouches, whatever has been done to the disks.
func (s *storm) vouchRashly() {
	if m := s.Pick((*whole.Machine).Serving); m != nil {
		m.Process.Vouch()
	}
}
