package whole

import (
	"maps"
	"testing"
	"time"

	"driftwood/internal/mux"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
)

// A scene is nine lab machines and one blob, for which the judge is handed a 404 that no node gave.
type scene struct {
	*World
	t     *testing.T
	labs  []*Machine
	blob  *Blob
	asker *Machine // one of the labs, unless the story picks another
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

func (s *scene) put() {
	s.labs[0].Put(s.blob, func(Answer) {})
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

// rollBackBehindAWitness rolls back every recorder. The last machine has seen their later life, but not the put.
func (s *scene) rollBackBehindAWitness(befalls func(witness *Machine)) {
	rest, witness := s.labs[:8], s.labs[8]
	rollBack := snapshot(rest)
	s.reboot(rest, untouched)
	heal := s.Sever(func(from, to *Machine) bool { return from == witness || to == witness })
	s.put()
	heal()
	befalls(witness)
	s.reboot(rest, rollBack)
}

func TestAFalse404IsCondemned(t *testing.T) {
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
		"after rollbacks with a witness": func(s *scene) { s.rollBackBehindAWitness(untouched) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 3)
			play(s)
			if s.deny(); s.Broken == nil || s.Broken.Promise != NoFalse404 {
				t.Errorf("the verdict is %v, and excused are %v", s.Broken, s.Excused)
			}
		})
	}
}

func TestAnExcused404IsCountedUnderItsName(t *testing.T) {
	rollBackAll := func(s *scene) {
		rollBack := snapshot(s.labs)
		s.put()
		s.reboot(s.labs, rollBack)
	}
	for _, c := range []struct {
		name     string
		campuses int
		want     Excuse
		play     func(*scene)
	}{
		{"a recorder written off", 3, WrittenOff, func(s *scene) {
			s.put()
			stopAll(s.labs)
			s.asker = s.enrol(3, 3)[0]
			s.asker.Process.WriteOff([]ring.ID{s.labs[0].ID})
		}},
		{"the record rolled back", 3, RolledBack, rollBackAll},
		{"its configuration rolled back", 3, RolledBack, func(s *scene) {
			two := s.labs[7:]
			rollBack := snapshot(two)
			s.reboot(two, untouched)
			stopAll(two)
			s.put()
			stopAll(s.labs)
			s.reboot(two, rollBack)
			s.asker = two[0]
		}},
		{"one campus undone", 1, UndoneOnOneCampus, rollBackAll},
		{"a written-off machine answers", 3, SplitByWriteOff, func(s *scene) {
			s.put()
			stopAll(s.labs)
			others := s.enrol(3, 3)
			others[0].Process.WriteOff([]ring.ID{others[1].ID})
			s.asker = others[0]
		}},
		{"the witness restarted", 3, LateWitness, func(s *scene) {
			s.rollBackBehindAWitness(func(witness *Machine) {
				witness.CutPower()
				s.After(time.Second, witness.Start)
			})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScene(t, c.campuses)
			c.play(s)
			s.deny()
			if delete(s.Excused, AllCopiesDestroyed); s.Broken != nil || !maps.Equal(s.Excused, map[Excuse]int{c.want: 1}) {
				t.Errorf("the verdict is %v, and excused are %v", s.Broken, s.Excused)
			}
		})
	}
}

// A datagram may arrive after its sender has written more, and it shows nothing of that.
func TestAWitnessSeesOnlyWhatCameBeforeTheSending(t *testing.T) {
	s := newScene(t, 3)
	sender, witness := s.labs[0], s.labs[1]
	s.Sever(func(from, to *Machine) bool { return from == sender && to == witness })
	cutAt := s.now
	if s.put(); sender.disk.lived[sender.Process] <= cutAt {
		t.Fatal("the sender has written nothing behind the cut")
	}
	witness.Process.overhear(mux.Storage, peer.Identity{Contact: peer.Contact{Addr: sender.addr}}, make([]byte, frameHeader))
	if seen := witness.disk.seen[sender.Process]; seen == 0 || seen > cutAt {
		t.Errorf("the witness has seen the sender's life as far as %v, and the cut came at %v", seen, cutAt)
	}
}
