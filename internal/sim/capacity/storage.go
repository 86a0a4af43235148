package capacity

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A sample is one key, which stands for many blobs with the same fate.
type sample struct {
	key      blob.Key
	holders  []*machine // in every state, the destroyed too
	live     int        // of them
	lastCopy bool       // at some time, only one of them was not destroyed

	primary *machine // in whose queue it waits
	reason  placement.Reason
}

// A store is a machine's copies, what their other holders believe of it, and its work as their primary.
type store struct {
	state      placement.State
	running    bool // as last noticed, like the next two
	staysOn    bool
	wiped      bool
	answeredAt time.Duration

	held  []*sample
	used  int64
	swept int // the place in held of the search for surplus

	queues   [placement.Put][]*sample // by reason
	stuck    []*sample                // that nobody took
	up, down float64                  // bytes that its link can still carry in this step

	choice   placement.Choice
	choiceAt time.Duration
}

func (m *machine) fill() float64 { return placement.Fill(m.used, m.disk) }

// storage is the catalogue, and where its copies are.
type storage struct {
	fleet    *fleet
	random   *rand.Rand
	samples  []sample
	size     int64                         // the bytes that a sample stands for
	withLive [placement.SafeCopies + 1]int // samples, by their live copies: 0, 1, 2 or more
	copies   []placement.Copy              // reused by copiesOf
}

// newStorage puts the catalogue, in so many batches that the weights keep up with it.
func newStorage(f *fleet, random *rand.Rand) *storage {
	const batches = 500
	s := &storage{fleet: f, random: random, samples: make([]sample, f.config.Sample), size: int64(f.config.Catalogue) / int64(f.config.Sample)}
	s.withLive[0] = len(s.samples)
	s.notice()
	for i := range s.samples {
		if i%(1+len(s.samples)/batches) == 0 {
			f.listKeepers()
		}
		b := &s.samples[i]
		b.key = blob.KeyOf(binary.BigEndian.AppendUint64(nil, random.Uint64()))
		for _, k := range placement.Rank(b.key, s.candidates(b), nil, placement.SafeCopies) {
			if m := s.machineOf(k); placement.Takes(placement.Put, s.size, m.used, m.disk, placement.Reserve(m.disk, 0, 0, peer.WindowSize)) {
				s.add(b, m)
			}
		}
		if copies := s.copiesOf(b); len(copies) > 0 { // repair adds the fourth, here at once
			primary := b.holders[placement.Primary(b.key, copies)]
			if m := s.target(primary, b, placement.NeedOf(copies, s.choiceOf(primary)), copies); m != nil {
				s.add(b, m)
			}
		}
		s.review(b)
	}
	return s
}

func (s *storage) machineOf(k peer.Info) *machine { return s.fleet.stores[s.fleet.storeAt(k.ID)] }

func (s *storage) add(b *sample, m *machine) {
	b.holders, m.held, m.used = append(b.holders, m), append(m.held, b), m.used+s.size
	s.countLive(b, 1)
}

// remove deletes the copy at one place of a running machine's list, and puts the last one there.
func (s *storage) remove(m *machine, i int) {
	b, last := m.held[i], len(m.held)-1
	b.holders = slices.DeleteFunc(b.holders, func(holder *machine) bool { return holder == m })
	m.held[i] = m.held[last]
	m.held, m.used = m.held[:last], m.used-s.size
	s.countLive(b, -1)
	s.review(b)
}

func (s *storage) countLive(b *sample, change int) {
	s.withLive[min(b.live, placement.SafeCopies)]--
	b.live += change
	s.withLive[min(b.live, placement.SafeCopies)]++
}

// notice brings views and beliefs up to date with the last step, and returns the bytes that it destroyed.
func (s *storage) notice() (destroyed float64) {
	f := s.fleet
	f.listKeepers()
	var changed []*machine
	for _, m := range f.stores {
		if m.running != m.live {
			change := -1
			if m.running = m.live; m.running {
				change = 1
			}
			for _, b := range m.held {
				s.countLive(b, change)
			}
		}
		if m.live {
			m.answeredAt = f.now
		}
		if m.destroyed && !m.wiped {
			m.wiped, destroyed = true, destroyed+float64(m.used)
			for _, b := range m.held {
				b.lastCopy = b.lastCopy || b.surviving() == 1
			}
		}
		if state, staysOn := s.stateOf(m), placement.StaysOn(m.Role); state != m.state || staysOn != m.staysOn {
			m.state, m.staysOn, changed = state, staysOn, append(changed, m)
		}
	}
	for _, m := range changed {
		for _, b := range m.held {
			s.review(b)
		}
	}
	f.stores = slices.DeleteFunc(f.stores, func(m *machine) bool { return m.destroyed && m.state == placement.Out })
	return destroyed
}

func (s *storage) stateOf(m *machine) placement.State {
	switch f := s.fleet; {
	case !m.live:
		return placement.StateOfSilent(m.Role, m.habit(), f.now-m.answeredAt, placement.OutAfter, f.clock(), f.labsAround(m))
	case m.Keeper:
		return placement.Live
	}
	return placement.Leaving
}

// guess ranks the keepers for any key, as a get does. It returns the place of the first with a copy, or -1.
func (s *storage) guess() int {
	b := &s.samples[s.random.IntN(len(s.samples))]
	list, _ := placement.PreferenceList(s.fleet.view, partition.Of(b.key))
	return slices.IndexFunc(placement.Rank(b.key, list, nil, placement.Copies), func(k peer.Info) bool {
		return slices.Contains(b.holders, s.machineOf(k))
	})
}

func (s *storage) heldOn(campus peer.Campus) (bytes float64) {
	for _, m := range s.fleet.stores {
		if m.Campus == campus && !m.destroyed {
			bytes += float64(m.used)
		}
	}
	return bytes
}

func (b *sample) surviving() (copies int) {
	for _, m := range b.holders {
		if !m.destroyed {
			copies++
		}
	}
	return copies
}

func (s *storage) losses() (lost, lastCopy int) {
	for _, b := range s.samples {
		if b.surviving() == 0 {
			lost++
		} else if b.lastCopy {
			lastCopy++
		}
	}
	return lost, lastCopy
}
