package capacity

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// Repair's rates, in bytes a second: half of a laptop's link, and a fifth of a lab machine's.
const laptopRepair, labRepair = 50e6 / 8, 200e6 / 8

type sample struct {
	key     blob.Key
	copies  []*machine
	holders []*machine
}

func (b *sample) liveCopies() (n int) {
	for _, m := range b.copies {
		if m.live {
			n++
		}
	}
	return n
}

type storage struct {
	fleet   *fleet
	random  *rand.Rand
	blobs   []sample // in key order
	weight  float64  // bytes that each stands for
	keepers []*machine
	arcs    map[ring.ID]arc // by clerk

	repaired, repairedAcross float64
}

// arc remembers a window's line, since most do not change from one step to the next.
type arc struct {
	window []peer.Info
	line   placement.Line
}

func newStorage(config Config, f *fleet, random *rand.Rand) *storage {
	s := &storage{fleet: f, random: random, blobs: make([]sample, config.Sample), weight: config.Catalogue / float64(config.Sample)}
	for i := range s.blobs {
		s.blobs[i].key = blob.KeyOf(binary.BigEndian.AppendUint64(nil, random.Uint64()))
	}
	slices.SortFunc(s.blobs, func(a, b sample) int { return a.key.Compare(b.key) })
	for range 5 { // a catalogue grows slowly, so full keepers have had time to shed
		s.assign(f.keepers())
		s.adjustSheds()
	}
	s.assign(f.keepers())
	for i := range s.blobs {
		for _, m := range s.blobs[i].holders {
			if s.hasRoom(m) {
				s.store(m, int32(i))
			}
		}
	}
	return s
}

func (s *storage) hasRoom(m *machine) bool { return float64(len(m.copies)+1)*s.weight <= m.disk }

func (s *storage) store(m *machine, i int32) {
	m.copies, s.blobs[i].copies = append(m.copies, i), append(s.blobs[i].copies, m)
}

// assign works out every blob's holders, and what each of them lacks.
func (s *storage) assign(keepers []*machine) {
	s.keepers = keepers
	byID := make(map[ring.ID]*machine, len(keepers))
	for _, m := range keepers {
		byID[m.ID], m.wants, m.duty = m, m.wants[:0], 0
	}
	old, view := s.arcs, s.fleet.view
	s.arcs = make(map[ring.ID]arc, len(keepers))
	var current arc
	var from ring.ID
	for i := range s.blobs {
		b := &s.blobs[i]
		slice := placement.SliceOf(b.key)
		if current.window == nil || !(ring.Arc{First: from, Last: current.window[0].ID}).Contains(slice.Start()) {
			window, _ := placement.Window(view, slice)
			if current, from = old[window[0].ID], slice.Start(); !slices.Equal(current.window, window) {
				current = arc{window, placement.LineOf(window)}
			}
			s.arcs[window[0].ID] = current
		}
		b.holders = b.holders[:0]
		for _, holder := range current.line.Holders(b.key) {
			m := byID[holder.ID]
			b.holders = append(b.holders, m)
			if m.duty++; !slices.Contains(b.copies, m) {
				m.wants = append(m.wants, int32(i))
			}
		}
	}
}

func (s *storage) adjustSheds() {
	for _, m := range s.keepers {
		m.Shed = placement.NextShed(m.Shed, float64(m.duty)*s.weight/m.disk)
	}
}

func (s *storage) repair() {
	if s.fleet.now%placement.ShedGap == 0 {
		s.adjustSheds()
	}
	for _, m := range s.keepers {
		if !m.live {
			continue
		}
		if float64(len(m.copies))*s.weight > placement.CrowdedAbove*m.disk || !s.hasRoom(m) {
			s.deleteSurplus(m)
		}
		wants := slices.DeleteFunc(m.wants, func(i int32) bool { return s.blobs[i].liveCopies() == 0 })
		slices.SortStableFunc(wants, func(a, b int32) int { return s.blobs[a].liveCopies() - s.blobs[b].liveCopies() })
		rate := laptopRepair
		if m.lab {
			rate = labRepair
		}
		m.credit += rate * float64(step/time.Second)
		for ; len(wants) > 0 && m.credit >= s.weight && s.hasRoom(m); wants = wants[1:] {
			m.credit -= s.weight
			s.repaired += s.weight
			if !s.blobs[wants[0]].liveOn(m.Campus) {
				s.repairedAcross += s.weight
			}
			s.store(m, wants[0])
		}
		if len(wants) == 0 || !s.hasRoom(m) {
			m.credit = 0
		}
	}
}

func (b *sample) liveOn(campus peer.Campus) bool {
	return slices.ContainsFunc(b.copies, func(m *machine) bool { return m.live && m.Campus == campus })
}

// deleteSurplus frees space down to the mark, of copies that all four holders have.
func (s *storage) deleteSurplus(m *machine) {
	left := len(m.copies)
	m.copies = slices.DeleteFunc(m.copies, func(i int32) bool {
		b := &s.blobs[i]
		roomy := float64(left)*s.weight <= placement.CrowdedAbove*m.disk && float64(left+1)*s.weight <= m.disk
		if roomy || slices.ContainsFunc(b.holders, func(h *machine) bool { return h == m || !h.live || !slices.Contains(b.copies, h) }) {
			return false
		}
		b.copies = slices.DeleteFunc(b.copies, func(other *machine) bool { return other == m })
		left--
		return true
	})
}

func (s *storage) census() (available, under3 float64) {
	for i := range s.blobs {
		live := s.blobs[i].liveCopies()
		if live > 0 {
			available++
		}
		if live < placement.AckCopies {
			under3++
		}
	}
	return available / float64(len(s.blobs)), under3 / float64(len(s.blobs))
}

// readsAcross is the share of first reads whose four holders are all on other campuses than the reader.
func (s *storage) readsAcross() (share float64) {
	for i := range s.blobs {
		campus := s.fleet.anyCampus()
		if !slices.ContainsFunc(s.blobs[i].holders, func(m *machine) bool { return m.Campus == campus }) {
			share++
		}
	}
	return share / float64(len(s.blobs))
}

func (s *storage) sumUp(r *Result) {
	for i := range s.blobs {
		if !slices.ContainsFunc(s.blobs[i].copies, func(m *machine) bool { return !m.destroyed }) {
			r.Lost++
		}
	}
	stable := 0.0
	for _, m := range s.keepers {
		if m.Shed > 0 {
			r.Shedding++
		}
		if used := float64(len(m.copies)) * s.weight; m.Stable {
			r.MeanDisk, r.FullestDisk, stable = r.MeanDisk+used, max(r.FullestDisk, used), stable+1
		}
	}
	r.MeanDisk /= max(stable, 1)
}
