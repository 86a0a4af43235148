package capacity

import (
	"encoding/binary"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
	"driftwood/internal/replica/repair"
	"driftwood/internal/ring"
)

const (
	meanBlob = 2_000_000 // bytes
	// beatPeriod is twenty of a node's. A beat only starts work: what follows comes at its own time.
	beatPeriod = 5 * time.Second
)

// A sample is one key, which stands for many blobs with the same fate.
type sample struct {
	key    blob.Key
	copies []*machine // live or not
}

// storage is the catalogue, and the processes that look after it.
type storage struct {
	fleet     *fleet
	samples   []*sample
	byKey     map[blob.Key]*sample
	names     names.Set // a keeper knows those of its windows from the moment that it enters them
	weight    int64     // the bytes that a sample stands for
	blobsEach int

	processes []*process
	byID      map[ring.ID]*process
	alarms    call.Alarms

	repaired, repairedAcross int // samples
}

func newStorage(f *fleet, weight int64) *storage {
	return &storage{
		fleet: f, weight: weight, blobsEach: int(max(1, weight/meanBlob)),
		byKey: map[blob.Key]*sample{}, byID: map[ring.ID]*process{},
	}
}

func (s *storage) add(key blob.Key) *sample {
	b := &sample{key: key}
	s.samples, s.byKey[key] = append(s.samples, b), b
	s.names.Add(key)
	return b
}

// fill puts the catalogue as puts would: on the first in each line that have room.
func (s *storage) fill(count int) {
	s.review()
	for range count {
		b := s.add(blob.KeyOf(binary.BigEndian.AppendUint64(nil, s.fleet.random.Uint64())))
		for _, k := range s.lineFor(b) {
			if m := s.byID[k.ID].machine; len(b.copies) < placement.Copies && s.hasRoom(m) {
				m.store(b)
			}
		}
	}
}

func (s *storage) lineFor(b *sample) placement.Line {
	window, _ := placement.Window(s.fleet.view, placement.SliceOf(b.key))
	return placement.LineOf(window).For(b.key)
}

func (s *storage) used(m *machine) int64   { return int64(m.held.Len()) * s.weight }
func (s *storage) hasRoom(m *machine) bool { return s.used(m)+s.weight <= m.disk }

func (m *machine) store(b *sample) {
	if m.held.Add(b.key) {
		b.copies = append(b.copies, m)
	}
}

func (s *storage) noteRepair(near bool) {
	if s.repaired++; !near {
		s.repairedAcross++
	}
}

// processOf returns nil for a node that is down.
func (s *storage) processOf(c peer.Contact) *process {
	if p := s.byID[c.ID]; p != nil && p.running == p {
		return p
	}
	return nil
}

// review gives every node an exact view, which it then keeps for a step, whoever leaves.
func (s *storage) review() {
	f := s.fleet
	for _, p := range s.processes {
		if p.running == p {
			p.Shed = p.keeper.Shed()
		} else {
			delete(s.byID, p.ID)
		}
	}
	f.listKeepers()
	s.processes = s.processes[:0]
	for _, m := range f.machines {
		if m.running == nil && m.live && (m.Keeper || m.held.Len() > 0) {
			s.start(m)
		}
		if p := m.running; p != nil {
			var view peer.Keepers
			if m.Keeper {
				view = f.viewFrom(m, true)
			}
			p.look(f.now, view)
			s.processes = append(s.processes, p)
		}
	}
}

func (s *storage) start(m *machine) {
	p := &process{machine: m, s: s}
	p.keeper = repair.New(repair.Config{Self: m.ID, Host: p, Names: &s.names, Held: &m.held, Pace: scaled(repair.NodePace(), s.blobsEach)})
	m.running, s.byID[m.ID] = p, p
}

// work lets the processes run for one step.
func (s *storage) work() {
	for now := s.fleet.now; now < s.fleet.now+step; now += beatPeriod {
		for _, p := range s.processes {
			if p.running == p {
				p.keeper.Beat(now)
			}
		}
		for s.alarms.Next() < now+beatPeriod {
			s.alarms.Ring(s.alarms.Next())
		}
	}
}

// shares returns the share of the blobs that have a live copy, and of those with under three.
func (s *storage) shares() (available, under3 float64) {
	for _, b := range s.samples {
		live := 0
		for _, m := range b.copies {
			if m.live {
				live++
			}
		}
		if live > 0 {
			available++
		}
		if live < placement.AckCopies {
			under3++
		}
	}
	return available / float64(len(s.samples)), under3 / float64(len(s.samples))
}

// readsAcross is the share of first reads whose four holders are all on other campuses than the reader.
func (s *storage) readsAcross() (share float64) {
	for _, b := range s.samples {
		campus := s.fleet.anyCampus()
		if !slices.ContainsFunc(s.lineFor(b).Holders(b.key), func(k peer.Info) bool { return k.Campus == campus }) {
			share++
		}
	}
	return share / float64(len(s.samples))
}

func (s *storage) sumUp(r *Result) {
	for _, b := range s.samples {
		if !slices.ContainsFunc(b.copies, func(m *machine) bool { return !m.destroyed }) {
			r.Lost++
		}
	}
	labs := 0.0
	for _, p := range s.processes {
		if p.Shed > 0 {
			r.Shedding++
		}
		if used := float64(s.used(p.machine)); p.lab {
			r.MeanDisk, r.FullestDisk, labs = r.MeanDisk+used, max(r.FullestDisk, used), labs+1
		}
	}
	r.MeanDisk /= max(labs, 1)
}
