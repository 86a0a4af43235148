package whole

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"driftwood/internal/mux"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// A scene is nine lab machines and one blob, for which the judge is handed a 404 that no node gave.
type scene struct {
	*World
	t     *testing.T
	labs  []*Machine
	blob  *Blob
	asker *Machine // one of the labs, unless the story picks another
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
}

// sceneApart is newScene for one of many, which run side by side.
func sceneApart(t *testing.T, campuses int) *scene {
	skipIfShort(t)
	t.Parallel()
	return newScene(t, campuses)
}

func newScene(t *testing.T, campuses int) *scene {
	s := &scene{World: New(1), t: t}
	s.labs, s.blob = s.enrol(9, campuses), s.NewBlob(1000)
	s.asker = s.labs[1]
	return s
}

// enrol starts machines that know only of each other.
func (s *scene) enrol(count, campuses int) (machines []*Machine) {
	for i := range count {
		machines = append(machines, s.Add(Spec{Campus: i % campuses, AlwaysOn: true}, machines...))
		machines[i].Start()
		s.Run(100 * time.Millisecond)
	}
	s.Run(30 * time.Second)
	return machines
}

func (s *scene) put() { s.putAt(s.labs[0]) }

func (s *scene) putAt(m *Machine) {
	m.Put(s.blob, func(Answer) {})
	if s.Run(10 * time.Second); !s.blob.Acked {
		s.t.Fatal("the put failed", s.Broken)
	}
}

// reboot stops all the machines, does something to each, and starts them again.
func (s *scene) reboot(machines []*Machine, meanwhile func(*Machine)) {
	stopAll(machines)
	for _, m := range machines {
		meanwhile(m)
		m.Start()
	}
	s.Run(30 * time.Second)
}

func stopAll(machines []*Machine) {
	for _, m := range machines {
		m.CutPower()
	}
}

func restartAll(machines []*Machine) {
	for _, m := range machines {
		m.Kill()
		m.Start()
	}
}

func untouched(*Machine) {}

func snapshot(machines []*Machine) (rollBack func(*Machine)) {
	images := map[*Machine]Image{}
	for _, m := range machines {
		images[m] = m.Backup()
	}
	return func(m *Machine) { m.RollBack(images[m]) }
}

// deny has the asker ask the blob's keepers, and tells the judge that it said 404, whatever they answered.
func (s *scene) deny() {
	p := s.asker.Process
	get := p.inquire(s.blob)
	p.Do(func(now peer.Time) { p.Storage.Blobs.Where(now, s.blob.Key, func(peer.Time, []blobs.Holder, error) {}) })
	if s.Run(5 * time.Second); s.Broken != nil {
		s.t.Fatal("before the 404:", s.Broken)
	}
	s.judgeDenial(get)
}

// isolate cuts some machines off from the rest.
func (s *scene) isolate(machines []*Machine) (heal func()) {
	return s.Sever(func(from, to *Machine) bool { return slices.Contains(machines, from) != slices.Contains(machines, to) })
}

func (s *scene) on(campus int) []*Machine {
	return s.Select(func(m *Machine) bool { return m.Campus == campus })
}

// putInACutOffCampus has the first campus take the put alone, and then roll back those of its machines that are
// not spared.
func (s *scene) putInACutOffCampus(spared int, meanwhile func()) {
	inside := s.on(0)
	heal := s.isolate(inside)
	s.Run(time.Second)
	rollBack := snapshot(inside)
	s.put()
	stopAll(inside)
	heal()
	meanwhile()
	s.reboot(inside[spared:], rollBack)
}

// changeKeepersInACutOffCampus has the first campus take newcomers on alone. They take the put, and fall silent.
func (s *scene) changeKeepersInACutOffCampus(spared int) {
	old := s.on(0)
	heal := s.Sever(func(from, to *Machine) bool { return (from.Campus == 1) != (to.Campus == 1) })
	s.Run(time.Second)
	rollBack := snapshot(old)
	var newcomers []*Machine
	for range 6 {
		newcomers = append(newcomers, s.Add(Spec{Campus: 2, AlwaysOn: true}, old...))
		newcomers[len(newcomers)-1].Start()
	}
	s.Run(time.Minute)
	stopAll(old)
	s.Run(time.Minute)
	s.putAt(newcomers[0])
	stopAll(newcomers)
	heal()
	s.reboot(old[spared:], rollBack)
	s.asker = old[len(old)-1]
}

// writeOffAcrossACut has the first so many labs and three newcomers write the rest off, and then take the put. The other side is asked.
func (s *scene) writeOffAcrossACut(count int) (heal func()) {
	near, far := s.labs[:count], s.labs[count:]
	heal = s.isolate(far)
	for range 3 {
		s.Add(Spec{AlwaysOn: true}, near...).Start()
	}
	s.Run(30 * time.Second)
	var gone []ring.ID
	for _, m := range far {
		gone = append(gone, m.ID)
	}
	near[0].Process.WriteOff(gone)
	s.Run(30 * time.Second)
	s.put()
	s.asker = far[0]
	return heal
}

// loseAChange has the labs move on to newcomers while one is off, and those take the put. Then only that one is left,
// and the other labs are written off, all but so many, to which something else is done.
func (s *scene) loseAChange(unnamed int, befalls func(*Machine)) {
	s.asker.CutPower()
	old := slices.DeleteFunc(slices.Clone(s.labs), func(m *Machine) bool { return m == s.asker })
	var newcomers []*Machine
	for i := range 9 {
		newcomers = append(newcomers, s.Add(Spec{Campus: i % 3, AlwaysOn: true}, old...))
		newcomers[i].Start()
	}
	s.Run(time.Minute)
	stopAll(old)
	s.Run(time.Minute)
	s.putAt(newcomers[0])
	stopAll(newcomers)
	s.asker.Start()
	for _, m := range old[:unnamed] {
		befalls(m)
	}
	var gone []ring.ID
	for _, m := range old[unnamed:] {
		gone = append(gone, m.ID)
	}
	s.asker.Process.WriteOff(gone)
}

// writeOffTheFounder names the only confirmer of the first change of keepers, on which every put rests.
func (s *scene) writeOffTheFounder() {
	founder := s.labs[0]
	founder.Destroy()
	s.labs = s.labs[1:]
	s.asker.Process.WriteOff([]ring.ID{founder.ID})
	s.Run(time.Minute)
	s.put()
}

// leaveARecorder has newcomers take the labs' place, so many keepers before one that has heard of the key.
// Those who recorded it are written off.
func (s *scene) leaveARecorder(behind int) (knows *Machine) {
	s.put()
	stopAll(s.labs)
	s.labs = nil
	for i := range 60 {
		s.labs = append(s.labs, s.Add(Spec{Campus: i % 3, AlwaysOn: true}, s.labs...))
		s.labs[i].Start()
	}
	s.Run(2 * RingTime)
	start := partition.Of(s.blob.Key).Start()
	slices.SortFunc(s.labs, func(a, b *Machine) int { return cmp.Compare(start.DistanceTo(a.ID), start.DistanceTo(b.ID)) })
	knows, s.asker = s.labs[behind], s.labs[len(s.labs)-1]
	s.asker.Process.WriteOff([]ring.ID{s.blob.recorders[0].ID})
	knows.log(keyindex.RecordsEntry(keyindex.Records{{Key: s.blob.Key}}))
	return knows
}

// cutOffLately puts a machine and the asker behind a cut, and heals it.
func (s *scene) cutOffLately(m *Machine) { s.isolate([]*Machine{m, s.asker})() }

func TestAFalse404IsCondemned(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*scene){
		"with no fault": (*scene).put,
		"when an asker that has just started was answered by recorders": func(s *scene) {
			s.put()
			s.labs[8].Destroy()
			s.labs[0].Process.WriteOff([]ring.ID{s.labs[8].ID})
			s.asker = s.Add(Spec{Reader: true}, s.labs...)
			s.asker.Start()
			s.Run(30 * time.Second)
		},
		"when a far machine has the record, and has not been cut off":        func(s *scene) { s.leaveARecorder(peer.WindowSize) },
		"when a keeper has the record, and was cut off from the others only": func(s *scene) { s.cutOffLately(s.leaveARecorder(peer.WindowSize - 1)) },
		"when one who confirmed a change is not written off":                 func(s *scene) { s.loseAChange(1, untouched) },
		"after a write-off of the founder, and emptied disks": func(s *scene) {
			s.writeOffTheFounder()
			s.reboot(s.labs, (*Machine).Wipe)
		},
		"after a write-off of the founder, with every recorder silent": func(s *scene) {
			s.writeOffTheFounder()
			stopAll(s.labs)
			s.asker = s.enrol(3, 3)[0]
		},
		"when all who confirmed a change are written off, but not a silent keeper that heard of it later": func(s *scene) {
			late := s.labs[8]
			late.CutPower()
			s.After(30*time.Second, late.Start)
			s.labs = slices.Concat([]*Machine{late}, s.labs[:8])
			s.loseAChange(1, untouched)
		},
		"when all who confirmed a change were written off before their list was made": func(s *scene) {
			var gone []ring.ID
			for _, m := range slices.Concat(s.labs[:1], s.labs[2:]) {
				gone = append(gone, m.ID)
			}
			s.asker.Process.WriteOff(gone)
			s.Run(5 * time.Minute)
			s.loseAChange(len(gone), untouched)
		},
		"when a far machine has the record, and is on a list that the keepers still wait for": func(s *scene) {
			knows := s.leaveARecorder(peer.WindowSize)
			far := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1}, Members: []quorum.Member{knows.Process.Storage.Index.Member}, Open: true}
			for _, m := range s.labs[:peer.WindowSize] {
				m.noteHistory(partition.Everything, quorum.Found(far))
			}
			s.Run(time.Millisecond)
			s.cutOffLately(knows)
		},
		"when the asker has the record itself": func(s *scene) {
			s.put()
			s.reboot(s.labs[1:2], untouched)
			stopAll(s.labs[:1])
			stopAll(s.labs[2:])
			s.labs[1].Process.WriteOff([]ring.ID{s.labs[8].ID})
		},
		"after every disk was emptied": func(s *scene) {
			s.put()
			s.reboot(s.labs, (*Machine).Wipe)
		},
		"after rollbacks long before the put, and emptied disks": func(s *scene) {
			rollBack := snapshot(s.labs[7:])
			s.reboot(s.labs[7:], untouched)
			s.reboot(s.labs[7:], rollBack)
			s.Run(10 * time.Minute)
			s.put()
			s.reboot(s.labs, (*Machine).Wipe)
		},
		"after rollbacks of machines that never had the key, and emptied disks": func(s *scene) {
			rollBack := snapshot(s.labs[7:])
			s.reboot(s.labs[7:], untouched)
			s.reboot(s.labs[7:], rollBack)
			stopAll(s.labs[7:])
			s.Run(5 * time.Minute)
			s.put()
			s.reboot(s.labs[:7], (*Machine).Wipe)
		},
		"after rollbacks that were mended, and emptied disks": func(s *scene) {
			rollBack := snapshot(s.labs[7:])
			s.put()
			s.reboot(s.labs[7:], rollBack)
			s.Run(5 * time.Minute)
			s.reboot(s.labs, (*Machine).Wipe)
		},
		"after every disk was rolled back": (*scene).rollBackAll,
		"after a vouch that came before the old disks started": func(s *scene) {
			rollBack := snapshot(s.labs)
			s.put()
			stopAll(s.labs[1:])
			s.labs[0].Process.Vouch()
			s.Run(time.Second)
			s.reboot(s.labs, rollBack)
			s.asker.Process.Replay()
		},
		"after a vouch that followed the write-off of the old disks": func(s *scene) {
			s.rollBackAll()
			s.asker.Process.WriteOff(s.Restored())
			s.Run(30 * time.Second)
			s.reboot(s.labs, untouched)
			s.asker.Process.Vouch()
		},
		"after a true vouch, and emptied disks": func(s *scene) {
			s.put()
			s.reboot(s.labs, untouched)
			s.asker.Process.Vouch()
			s.reboot(s.labs, (*Machine).Wipe)
		},
		"after a vouch for the old disk of a machine that never kept the key": func(s *scene) {
			reader := []*Machine{s.Add(Spec{Reader: true}, s.labs...)}
			rollBack := snapshot(reader)
			s.reboot(reader, untouched)
			s.put()
			s.reboot(reader, rollBack)
			s.asker.Process.Vouch()
			s.reboot(s.labs, (*Machine).Wipe)
		},
		"after a standing vouch that was withdrawn before the image was taken": func(s *scene) {
			s.vouchFromNow(true)
			s.vouchFromNow(false)
			s.rollBackAll()
		},
		"by clones": func(s *scene) { s.cloneAll() },
		"after rollbacks whose old disks have never run": func(s *scene) {
			rollBack := snapshot(s.labs)
			s.put()
			stopAll(s.labs)
			for _, m := range s.labs {
				rollBack(m)
			}
			s.asker = s.enrol(3, 3)[0]
		},
		"after one campus of three was rolled back, and the rest are silent": func(s *scene) {
			rollBack := snapshot(s.on(1))
			s.put()
			stopAll(s.labs)
			s.reboot(s.on(1), rollBack)
		},
		"after a write-off of machines that never kept the key": func(s *scene) {
			s.put()
			stopAll(s.labs)
			others := s.enrol(3, 3)
			others[0].Process.WriteOff([]ring.ID{others[1].ID})
			s.asker = others[0]
		},
		"across a cut, after a write-off of a keeper that had died": func(s *scene) {
			s.labs[8].Destroy()
			s.isolate(s.labs[:6])
			s.labs[0].Process.WriteOff([]ring.ID{s.labs[8].ID})
			s.put()
			s.asker = s.labs[6]
		},
		"after a write-off across a cut that has been healed for 40 rounds": func(s *scene) {
			heal := s.writeOffAcrossACut(2)
			stopAll(s.labs[:2])
			stopAll(s.Machines[9:])
			heal()
			s.Run(RingTime)
		},
		"across a cut, after a write-off of a keeper that had lost power": func(s *scene) {
			s.labs[8].CutPower()
			s.isolate(s.labs[:6])
			s.labs[0].Process.WriteOff([]ring.ID{s.labs[8].ID})
			s.put()
			s.asker = s.labs[6]
		},
		"across a cut, after a write-off that came long before it": func(s *scene) {
			s.labs[8].CutPower()
			s.labs[0].Process.WriteOff([]ring.ID{s.labs[8].ID})
			s.Run(5 * time.Minute)
			s.isolate(s.labs[:6])
			s.labs[8].Start()
			s.put()
			s.asker = s.labs[6]
		},
		"across a cut, after a write-off of a machine that had long ceased to be a keeper": func(s *scene) {
			s.labs[8].Process.Drain()
			s.Run(10 * time.Minute)
			s.isolate(s.labs[:6])
			s.labs[0].Process.WriteOff([]ring.ID{s.labs[8].ID})
			s.put()
			s.asker = s.labs[6]
		},
		"after a write-off across a cut that came after the put": func(s *scene) {
			stopAll(s.labs[6:])
			s.put()
			s.isolate(s.labs[:6])
			s.reboot(s.labs[6:], untouched)
			s.labs[0].Process.WriteOff([]ring.ID{s.labs[8].ID})
			s.asker = s.labs[6]
		},
	} {
		t.Run(name, func(t *testing.T) { sceneApart(t, 3).condemns(play) })
	}
}

func (s *scene) condemns(play func(*scene)) {
	play(s)
	if s.deny(); s.Broken == nil || s.Broken.Promise != NoFalse404 {
		s.t.Errorf("the verdict is %v, and excused are %v", s.Broken, s.Excused)
	}
}

func TestAFalse404IsCondemnedAfterOneCampusWasRolledBack(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*scene){
		"one confirmer of the put is only silent": func(s *scene) { s.putInACutOffCampus(1, func() {}) },
		"another keeper has not answered since": func(s *scene) {
			s.labs[3].CutPower()
			s.putInACutOffCampus(0, func() {})
		},
		"another keeper has been heard only behind the cut": func(s *scene) {
			away := s.on(1)[2:] // so that the two who are left cannot move on to another list
			stopAll(away)
			s.putInACutOffCampus(0, func() {
				s.labs[3].CutPower()
				for _, m := range away {
					m.Start()
				}
			})
		},
		"the other keepers left the list behind the cut, and fell silent before the put": func(s *scene) {
			inside := s.on(0)
			s.Sever(func(from, to *Machine) bool { return (from.Campus == 0) != (to.Campus == 0) })
			s.Run(time.Second)
			rollBack := snapshot(inside)
			for _, m := range inside { // so that they stay with the list
				m.Process.Pause()
			}
			for range 6 {
				s.Add(Spec{Campus: 1, AlwaysOn: true}, s.on(1)...).Start()
			}
			s.Run(time.Minute)
			stopAll(s.on(1))
			s.Run(time.Second)
			for _, m := range inside {
				m.Process.Resume()
			}
			s.put()
			s.reboot(inside, rollBack)
			s.asker = inside[0]
		},
		"the disks were emptied": func(s *scene) {
			heal := s.isolate(s.on(0))
			s.put()
			stopAll(s.on(0))
			heal()
			s.reboot(s.on(0), (*Machine).Wipe)
		},
		"one confirmer of the change is only silent": func(s *scene) { s.changeKeepersInACutOffCampus(1) },
	} {
		t.Run(name, func(t *testing.T) { sceneApart(t, 2).condemns(play) })
	}
	t.Run("a quorum of the one campus is only silent", func(t *testing.T) {
		sceneApart(t, 1).condemns(func(s *scene) { s.changeKeepersInACutOffCampus(3) })
	})
}

func (s *scene) vouchFromNow(standing bool) {
	s.asker.Process.VouchStanding(standing)
	s.Run(5 * time.Second)
}

// cloneAll copies every lab. The copies start once the originals have taken the put and fallen silent.
func (s *scene) cloneAll() {
	var clones []*Machine
	for _, m := range s.labs {
		clones = append(clones, m.Twin(true))
	}
	s.put()
	stopAll(s.labs)
	s.reboot(clones, func(m *Machine) { m.Join = clones })
	s.asker = clones[0]
}

func (s *scene) rollBackAll() {
	rollBack := snapshot(s.labs)
	s.put()
	s.reboot(s.labs, rollBack)
}

// Each of these once had an excuse, or was counted apart. Now there is a gap, or a quorum that must be heard.
func TestAFalse404IsCondemnedWhereAGapIsDue(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name     string
		campuses int
		play     func(*scene)
	}{
		{"a recorder written off", 3, func(s *scene) {
			s.put()
			stopAll(s.labs)
			s.asker = s.enrol(3, 3)[0]
			s.asker.Process.WriteOff([]ring.ID{s.labs[0].ID})
		}},
		{"keepers written off across a cut by a side that has a quorum", 3, func(s *scene) { s.writeOffAcrossACut(6) }},
		{"the only campus undone", 1, (*scene).rollBackAll},
		{"the only campus undone after a vouch", 1, func(s *scene) {
			s.asker.Process.Vouch()
			s.Run(time.Second)
			s.rollBackAll()
		}},
		{"a put on one campus of two undone", 2, func(s *scene) { s.putInACutOffCampus(0, func() {}) }},
		{"that put, and another keeper died and is written off", 2, func(s *scene) {
			s.labs[3].Destroy()
			s.putInACutOffCampus(0, func() { s.labs[1].Process.WriteOff([]ring.ID{s.labs[3].ID}) })
		}},
		{"a change on one campus of two undone", 2, func(s *scene) { s.changeKeepersInACutOffCampus(0) }},
		{"a change on the only campus undone but for two", 1, func(s *scene) { s.changeKeepersInACutOffCampus(2) }},
		{"only a far machine knows, which was cut off from the keepers", 3, func(s *scene) { s.cutOffLately(s.leaveARecorder(peer.WindowSize)) }},
		{"all who confirmed a change are written off", 3, func(s *scene) { s.loseAChange(0, untouched) }},
		{"all but one, which is rolled back", 3, func(s *scene) {
			s.asker.CutPower()
			s.Run(time.Second)
			rollBack := snapshot(s.labs)
			s.loseAChange(1, func(m *Machine) {
				rollBack(m)
				m.Start()
			})
		}},
	} {
		t.Run(c.name, func(t *testing.T) { sceneApart(t, c.campuses).condemns(c.play) })
	}
}

func TestAnExcused404IsCountedUnderItsName(t *testing.T) {
	t.Parallel()
	rollBackAll := func(s *scene) {
		s.rollBackAll()
		s.asker.Process.Vouch()
	}
	for _, c := range []struct {
		name     string
		campuses int
		want     Excuse
		play     func(*scene)
	}{
		{"the record rolled back", 3, UntrueVouch, rollBackAll},
		{"its configuration rolled back", 3, UntrueVouch, func(s *scene) {
			two := s.labs[7:]
			rollBack := snapshot(two)
			s.reboot(two, untouched)
			stopAll(two)
			s.put()
			stopAll(s.labs)
			s.reboot(two, rollBack)
			s.asker = two[0]
			s.asker.Process.Vouch()
		}},
		{"keepers written off across a cut", 3, UntrueWriteOff, func(s *scene) { s.writeOffAcrossACut(2) }},
		{"that cut healed a moment ago", 3, UntrueWriteOff, func(s *scene) {
			heal := s.writeOffAcrossACut(2)
			stopAll(s.labs[:2])
			stopAll(s.Machines[9:])
			heal()
		}},
		{"clones vouched for", 3, UntrueVouch, func(s *scene) {
			s.cloneAll()
			s.asker.Process.Vouch()
		}},
		{"an image that holds a standing vouch", 3, UntrueVouch, func(s *scene) {
			s.vouchFromNow(true)
			rollBack := snapshot(s.labs)
			s.vouchFromNow(false)
			s.put()
			s.reboot(s.labs, rollBack)
		}},
		{"a recorder that lost the key answers, and dies during the get", 3, UntrueVouch, func(s *scene) {
			rollBackAll(s)
			s.After(2*time.Second, s.labs[2].CutPower)
		}},
		{"the blob is put again during the get", 3, UntrueVouch, func(s *scene) {
			rollBackAll(s)
			s.After(2*time.Second, func() { s.labs[0].Put(s.blob, func(Answer) {}) })
		}},
		{"the only campus rolled back", 1, UntrueVouch, rollBackAll},
		{"a recorder's record comes back with an image during the get", 3, UntrueVouch, func(s *scene) {
			rollBack := snapshot(s.labs)
			s.put()
			restore := snapshot(s.labs)
			s.reboot(s.labs, rollBack)
			s.asker.Process.Vouch()
			s.After(2*time.Second, func() {
				s.labs[2].CutPower()
				restore(s.labs[2])
			})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := sceneApart(t, c.campuses)
			c.play(s)
			s.deny()
			if delete(s.Excused, AllCopiesDestroyed); s.Broken != nil || !maps.Equal(s.Excused, map[Excuse]int{c.want: 1}) {
				t.Errorf("the verdict is %v, and excused are %v", s.Broken, s.Excused)
			}
		})
	}
}

// Lists that are not spread linger while a network grows. They excuse nothing that a spread list confirmed as well.
func TestAListThatWasUndoneExcusesNothingThatAnotherConfirmed(t *testing.T) {
	sceneApart(t, 3).condemns(func(s *scene) {
		rollBack := snapshot(s.on(1))
		s.put()
		put := &s.blob.acks[0]
		small := put.quorums[0]
		small.keepers = small.keepers.where(func(m quorum.Member) bool { return s.byID[m.ID].Campus == 1 })
		put.quorums = append(put.quorums, small)
		stopAll(s.labs)
		s.reboot(s.on(1), rollBack)
	})
}

func TestAListThatItsKeepersHaveLeftIsNoQuorum(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		s := &scene{World: New(1), t: t}
		s.labs, s.blob = s.enrol(3, 1), s.NewBlob(1000)
		s.labs[0].noteLists(s.blob, partition.Of(s.blob.Key))
		for i := range 6 {
			s.Add(Spec{Campus: 1 + i%2, AlwaysOn: true}, s.labs...).Start()
		}
		s.Run(5 * time.Minute)
		s.put()
		s.blob.recorders = slices.DeleteFunc(s.blob.recorders, func(r recorder) bool { return r.Campus != 0 })
		by := s.labs[0].Process
		if restarted { // their disks still know that they have left
			s.reboot(s.labs, untouched)
		}
		if s.judgeQuorum(by, s.blob, s.blob.recorders[0].first); s.Broken == nil || s.Broken.Promise != PutHasQuorum {
			t.Errorf("restarted %v: the verdict is %v", restarted, s.Broken)
		}
	}
}

// Storm 52202785.
func TestClonesAreNoQuorumThoughTheirOriginalsRun(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	s.put()
	c := s.blob.acks[0].quorums[0]
	asked := func(write) time.Duration { return s.Now() }
	s.isolate(s.labs)
	c.confirmers = slices.Clone(c.confirmers)
	if c.at = s.Now(); !s.count(c, asked).sufficed {
		t.Fatal("the originals are no quorum")
	}
	for i, word := range c.confirmers {
		clone := word.by.m.Twin(true)
		clone.Start()
		c.confirmers[i].by = clone.Process
	}
	s.Run(time.Second)
	if c.at = s.Now(); s.count(c, asked).sufficed {
		t.Error("the clones are a quorum")
	}
}

// Keepers that have the key already write nothing to confirm it, and their list may be newer than their record.
func TestARepeatedPutIsJudgedByTheListsOfItsOwnTime(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	s.put()
	began := s.Now()
	s.put()
	by := s.labs[0].Process
	s.blob.lists = nil
	stopAll(s.labs)
	if s.judgeQuorum(by, s.blob, began); s.Broken != nil {
		t.Error(s.Broken)
	}
}

// Storm 70000089. The judge has seen no write of any list here, as if each had come back with an old disk.
func TestAListThatWasNeverWrittenCountsOnlyIfAnOldDiskHadItForThePut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ old, restarted, condemned bool }{
		"old disks":                   {old: true},
		"sound disks":                 {condemned: true},
		"old disks that started late": {old: true, restarted: true, condemned: true},
	} {
		s := newScene(t, 3)
		began, by := s.Now(), s.labs[0].Process
		if s.put(); c.restarted {
			restartAll(s.labs)
			s.Run(time.Second)
		}
		s.blob.lists = nil
		for _, m := range s.labs {
			m.histories, m.run.onOldDisk = nil, c.old
		}
		if s.judgeQuorum(by, s.blob, began); (s.Broken != nil) != c.condemned {
			t.Errorf("%s: the verdict is %v", name, s.Broken)
		}
	}
}

func TestAnAnswerCountsThoughItsSenderHasSinceMoved(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	by, sender := s.labs[0].Process, s.labs[1]
	from := peer.Identity{Contact: peer.Contact{Addr: sender.addr}}
	sender.Kill()
	sender.Move()
	if by.overhear(mux.Storage, from, []byte{replyFrame | byte(rpc.Write)}); by.confirmedAt[sender] != s.Now() {
		t.Error("the judge has missed it")
	}
}
