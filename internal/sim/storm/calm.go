package storm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// NeededOrder is the one excuse that only a calm needs.
const NeededOrder whole.Excuse = "N2: seeds in which disks were lost for good, and doubt lasted until the operator's order"

const (
	// ringTime is promise T3.
	ringTime = 40 * overlay.DefaultRound
	// A clerk asks a silent seat again after a minute at most, and a repair is repeated as often.
	serviceTime = 75 * time.Second
	// A stray reports every minute, and then a repair must come round again.
	mendTime = 150 * time.Second
	// probes is how many puts and absent keys must work at once.
	probes = 8
)

// calm ends every fault, and demands that the fleet recovers.
func (s *storm) calm() {
	s.Tell("CALM")
	for len(s.undo) > 0 {
		s.end(s.undo[0])
	}
	s.Weather = whole.Weather{}
	s.demand(OneRing, s.Await(ringTime, s.CheckRing))
	s.restoreService()
	s.demand(FullCopies, s.Await(mendTime, s.checkCopies))
	for _, b := range s.acked {
		if b.Sound == 0 {
			s.read(b) // it is lost, but must not be called absent
		}
	}
	s.demand(GetsWork, s.Await(mendTime, s.checkGets()))
	s.demand(SameNames, s.Await(mendTime, s.checkNames))
}

func (s *storm) demand(promise whole.Promise, complaint error) {
	if complaint != nil {
		s.Break(promise, "%v", complaint)
	}
}

// restoreService waits for puts and 404s. Only where disks are gone for good may it take an operator.
func (s *storm) restoreService() {
	for len(s.Select(func(m *whole.Machine) bool { return member(m) && m.StoreSize == 0 })) < placement.SafeCopies {
		s.Guests, s.Tight = 0, 0
		s.newcomer()
	}
	began, complaint := s.Now(), s.Await(serviceTime, s.checkService)
	if complaint != nil && len(s.Missing()) > 0 {
		s.Excused[NeededOrder]++
		s.OrderWriteOff()
		began, complaint = s.Now(), s.Await(serviceTime, s.checkService)
	}
	s.demand(PutsWork, complaint)
	s.counts[fmt.Sprintf("calm: puts and 404s were back within %2.0f s", (s.Now()-began).Truncate(15*time.Second).Seconds()+15)]++
}

// checkService asks the clerks first, which costs nothing, and then does not take their word for it.
func (s *storm) checkService() (complaint error) {
	for _, m := range s.Members() {
		if stats := m.Process.Storage.Stats(); stats.Reconfig.InDoubt+stats.Reconfig.RefusingPuts > 0 {
			return fmt.Errorf("%v is clerk of %d slices in doubt, and %d that refuse puts", m, stats.Reconfig.InDoubt, stats.Reconfig.RefusingPuts)
		}
	}
	waiting := 2 * probes
	expect := func(want error, b *whole.Blob) func(whole.Answer) {
		return func(a whole.Answer) {
			if waiting--; !errors.Is(a.Err, want) {
				complaint = fmt.Errorf("%v: %w", b, a.Err)
			}
		}
	}
	for range probes {
		fresh, absent := s.NewBlob(1<<10), s.NewBlob(1<<10)
		s.Pick((*whole.Machine).Running).Put(fresh, expect(nil, fresh))
		s.Pick((*whole.Machine).Running).Get(absent, expect(env.ErrNotFound, absent))
	}
	s.awaitAnswers(&waiting)
	return complaint
}

func (s *storm) awaitAnswers(waiting *int) {
	for *waiting > 0 && s.Broken == nil {
		s.Run(100 * time.Millisecond)
	}
}

func (s *storm) surviving() (blobs []*whole.Blob) {
	for _, b := range s.Blobs {
		if b.Acked && b.Sound > 0 {
			blobs = append(blobs, b)
		}
	}
	return blobs
}

// checkCopies demands four copies of every blob that has one, or as many as there are keepers with room.
func (s *storm) checkCopies() error {
	members := s.Members()
	for _, b := range s.surviving() {
		copies, could := 0, 0
		for _, m := range members {
			if m.Stores(b) {
				copies++
			} else if m.Process.Overlay.Self().Keeper && m.HasRoomFor(b) {
				could++
			}
		}
		if copies < placement.Copies && could > 0 {
			return fmt.Errorf("%v has %d copies, and %d more keepers have room", b, copies, could)
		}
	}
	return nil
}

// checkGets reads every surviving blob, and on later calls those that have yet to be served.
func (s *storm) checkGets() func() error {
	unread := s.surviving()
	return func() (complaint error) {
		blobs, waiting := unread, len(unread)
		unread = nil
		for _, b := range blobs {
			s.Pick((*whole.Machine).Running).Get(b, func(a whole.Answer) {
				if waiting--; a.Err != nil {
					unread, complaint = append(unread, b), fmt.Errorf("%v: %w", b, a.Err)
				}
			})
		}
		s.awaitAnswers(&waiting)
		return complaint
	}
}

// keepersFrom lists the running keepers in the order of a name's true window, and on round the ring.
func (s *storm) keepersFrom(name blob.Key) []*whole.Machine {
	keepers := s.Keepers()
	start := partition.Of(name).Start()
	slices.SortFunc(keepers, func(a, b *whole.Machine) int { return cmp.Compare(start.DistanceTo(a.ID), start.DistanceTo(b.ID)) })
	return keepers
}

// checkNames demands that a name is known to all of its window or to none. A merge that drops one shows here
// at once, whereas a false 404 also needs just the right keepers to fail.
func (s *storm) checkNames() error {
	for _, b := range s.Blobs {
		for _, name := range []blob.Key{b.Key, partition.Fallback(b.Key)} {
			window := s.keepersFrom(name)
			window = window[:min(len(window), peer.WindowSize)]
			knows := func(m *whole.Machine) bool { _, known := m.Process.Storage.Index.Get(name); return known }
			if unaware := slices.DeleteFunc(slices.Clone(window), knows); len(unaware) > 0 && len(unaware) < len(window) {
				return fmt.Errorf("%v lack the name %.6s of %v, which the rest of its window have", unaware, name, b)
			}
		}
	}
	return nil
}
