package storm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/reconfig"
)

const (
	// A leader asks a silent member again after a minute at most.
	serviceTime = 75 * time.Second
	// Keepers compare their records, and holders sweep their stores, once a minute. Some news takes two turns.
	mendTime = 150 * time.Second
	// recoveryTime is how long a fleet that is late has besides, before it counts as broken for good.
	recoveryTime = 20 * time.Minute
	// probes is how many puts and absent keys must work at once.
	probes = 8
	// sampled is how many blobs of a large catalogue are read.
	sampled = 300
)

// calm ends every fault, and demands that the fleet recovers.
func (s *storm) calm() {
	s.Tell("CALM")
	s.SetWaits(reconfig.DefaultWaits()) // the deadlines are for these
	s.endFaults()
	s.addRoom()
	s.readLost()
	s.restoreService()
	s.expect(FullCopies, mendTime, s.checkCopies)
	s.readLost()
	s.expect(GetsWork, mendTime, s.checkGets())
	s.expect(SameRecords, mendTime, s.checkRecords())
	s.finishTakedowns()
	if complaint := s.Await(mendTime, s.CheckTags); complaint != nil {
		s.Miss(TagsSpread, "%v", complaint)
		s.demand(whole.TagsHold, s.Await(recoveryTime, s.CheckTags))
	}
	s.finishRetirements()
	if s.Chance(0.2) {
		s.retireOne()
	}
	if s.Chance(0.3) && s.Catalogue == 0 { // holders take their time to hear of thousands of surplus copies
		s.squeeze(mendTime)
	}
	s.drill()
	s.finishVouch()
	if s.lastLoad != nil {
		s.lastLoad()
	}
	s.expect(Rests, restTime, s.checkRest)
	s.awaitAnswers(&s.Overdue)
}

// addRoom adds machines until three that are due to be keepers have room for any blob, which is the condition of the promise that puts work.
func (s *storm) addRoom() {
	for len(s.Select(func(m *whole.Machine) bool { return member(m) && m.StoreSize == 0 && s.isDueToKeep(m) })) < placement.SafeCopies {
		s.Guests, s.Tight = 0, 0
		s.newcomer()
	}
}

// isDueToKeep is false for a laptop beside plenty of labs. It goes by the labs that really run, and shares no rule with the nodes.
func (s *storm) isDueToKeep(m *whole.Machine) bool {
	plenty, campuses := 12, map[int]bool{}
	if slices.Contains(s.Keepers(), m) {
		plenty = 16
	}
	labs := s.Select(func(m *whole.Machine) bool { return member(m) && m.AlwaysOn })
	for _, lab := range labs {
		campuses[lab.Campus] = true
	}
	return m.AlwaysOn || len(labs) < plenty || len(campuses) < 3 && !campuses[m.Campus]
}

// readLost asks for the blobs that are lost, which must still not be called absent.
func (s *storm) readLost() {
	for _, b := range s.sample(s.acked) {
		if b.Sound == 0 {
			s.read(b)
		}
	}
}

func (s *storm) endFaults() {
	for len(s.undo) > 0 {
		s.end(s.undo[0])
	}
	s.Weather = whole.Weather{}
	s.dismissTheUnjudged()
	s.expect(OneRing, whole.RingTime, s.CheckRing)
}

// finishVouch demands that the operator can end whatever call for a vouch is left, as after a blow that was not judged.
func (s *storm) finishVouch() {
	if s.AsksForAVouch() {
		s.callTheOperator()
	}
}

func (s *storm) callTheOperator() {
	if s.Broken == nil {
		s.endFaults() // the drill's cut, behind which puts must be refused and a vouch would be cut short
		s.addRoom()
		s.restoreService()
	}
}

func (s *storm) sample(blobs []*whole.Blob) []*whole.Blob {
	return slices.DeleteFunc(slices.Clone(blobs), func(b *whole.Blob) bool { return b.Size == stockedBlob && s.Rand.IntN(s.Catalogue) >= sampled })
}

// retireOne drains a keeper, if three others have room for all that it has, and takes it away.
func (s *storm) retireOne() {
	keepers := s.Keepers()
	if s.Broken != nil {
		return
	}
	m := oneOf(s, keepers...)
	if len(slices.DeleteFunc(keepers, func(k *whole.Machine) bool { return k == m || k.StoreSize != 0 })) < placement.SafeCopies {
		return
	}
	s.counts["calm: a keeper was drained"]++
	m.Process.Drain()
	s.expect(DrainEnds, mendTime, func() error {
		if !m.Process.Drained() {
			return fmt.Errorf("%v still has %d copies, or a vote", m, m.Process.Storage.Inventory.Len())
		}
		return nil
	})
	m.Destroy()
	s.expect(PutsWork, serviceTime, s.checkService)
}

func (s *storm) demand(promise whole.Promise, complaint error) {
	if complaint != nil {
		s.Break(promise, "%v", complaint)
	}
}

// expect demands that check has no complaint within a limit.
func (s *storm) expect(promise whole.Promise, limit time.Duration, check func() error) {
	s.outwait(promise, s.Await(limit, check), check)
}

// outwait takes the complaint, if any, that check had when its time was up. A patient world then runs on, and must recover.
func (s *storm) outwait(promise whole.Promise, complaint error, check func() error) {
	if complaint == nil {
		return
	}
	s.Miss(promise, "%v", complaint)
	if s.Broken != nil {
		return
	}
	if complaint = s.Await(recoveryTime, check); complaint != nil {
		s.giveUp(promise, complaint)
	}
}

func (s *storm) giveUp(promise whole.Promise, complaint error) {
	s.Break(Recovers, "%v after the limit of %s: %v", recoveryTime, promise, complaint)
}

// awaitService is not content with a first success if some list waits for disks that are lost. The probes can
// miss its partitions, and its leader may not have noticed yet. So it looks again when the time is up.
func (s *storm) awaitService() error {
	end := s.Now() + serviceTime
	if complaint := s.Await(serviceTime, s.checkService); complaint != nil || !s.SomeListIsStuck() {
		return complaint
	}
	s.Run(max(0, end-s.Now()))
	return s.checkService()
}

// checkService demands puts and 404s everywhere, but in a gap that may last.
func (s *storm) checkService() error {
	if s.AllVouchedFor() {
		return s.checkUnaidedService()
	}
	return s.checkServiceAt((*whole.Machine).Running, env.InGap)
}

func (s *storm) checkUnaidedService() error { return s.checkUnaidedServiceAt((*whole.Machine).Running) }

// checkUnaidedServiceAt is checkServiceAt where no reboot may have left a gap.
func (s *storm) checkUnaidedServiceAt(client func(*whole.Machine) bool) error {
	complaint := s.checkServiceAt(client, func(err error) bool { return errors.Is(err, env.ErrGapAfterWriteOff) })
	for _, m := range s.Members() {
		if waiting := m.Process.Storage.Stats().Reconfig.AwaitingVouch; waiting > 0 && client(m) {
			return fmt.Errorf("%v leads %d partitions that wait for a vouch", m, waiting)
		}
	}
	return complaint
}

// checkServiceAt asks the leaders first, which costs nothing, and then does not take their word for it.
func (s *storm) checkServiceAt(client func(*whole.Machine) bool, allowedGap func(error) bool) (complaint error) {
	for _, m := range s.Members() {
		if stats := m.Process.Storage.Stats(); client(m) && stats.Reconfig.InDoubt+stats.Reconfig.RefusingPuts > 0 {
			return fmt.Errorf("%v leads %d partitions in doubt, and %d that refuse puts", m, stats.Reconfig.InDoubt, stats.Reconfig.RefusingPuts)
		}
	}
	waiting := 2 * probes
	expect := func(want error, b *whole.Blob) func(whole.Answer) {
		return func(a whole.Answer) {
			waiting--
			if !errors.Is(a.Err, want) && (want == nil || !allowedGap(a.Err)) {
				complaint = fmt.Errorf("%v: %w", b, a.Err)
			}
		}
	}
	for range probes {
		fresh, absent := s.NewBlob(1<<10), s.NewBlob(1<<10)
		s.Pick(client).Put(fresh, expect(nil, fresh))
		s.Pick(client).Get(absent, expect(env.ErrNotFound, absent))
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
		if b.Promised() && b.Sound > 0 {
			blobs = append(blobs, b)
		}
	}
	return blobs
}

// checkCopies demands of every blob that has a copy: three, while any keeper has room; and three campuses and a
// fourth copy, while one has ample room. The fourth may wait where lab machines are waited for an hour, and for one that went at its closing time.
func (s *storm) checkCopies() error {
	const safe, full, spread, ample = 3, 4, 3, 0.8
	keepers := s.Keepers()
	for _, b := range s.surviving() {
		holders := b.Holders()
		var campuses []int
		for _, m := range holders {
			if !slices.Contains(campuses, m.Campus) {
				campuses = append(campuses, m.Campus)
			}
		}
		for _, m := range keepers {
			wanted := len(holders) < full && s.OutAfter != 0 && !s.AwaitsMorning(b) || len(campuses) < spread && !slices.Contains(campuses, m.Campus)
			if (len(holders) < safe && m.HasRoomFor(b) || wanted && m.Fill(b.Size) < ample) && !m.Stores(b) {
				return fmt.Errorf("%v is on %v, of %d campuses, and %v has room", b, holders, len(campuses), m)
			}
		}
	}
	return nil
}

// checkGets reads every surviving blob at a machine that lacks it, and on later calls those that have yet to be served.
func (s *storm) checkGets() func() error {
	unread := s.sample(s.surviving())
	return func() (complaint error) {
		blobs, waiting := unread, len(unread)
		unread = nil
		for _, b := range blobs {
			asker := s.Pick(func(m *whole.Machine) bool { return m.Running() && !m.Has(b) })
			cmp.Or(asker, s.Pick((*whole.Machine).Running)).Get(b, func(a whole.Answer) {
				if waiting--; a.Err != nil {
					unread, complaint = append(unread, b), fmt.Errorf("%v: %w", b, a.Err)
				}
			})
		}
		s.awaitAnswers(&waiting)
		return complaint
	}
}

// checkRecords demands that a key is known to all of its block's list or to none. A merge that drops one shows
// here at once, whereas a false 404 also needs just the right keepers to fail.
// Each call begins with the blob at which the last one stopped, and goes once round.
func (s *storm) checkRecords() func() error {
	next := 0
	return func() error {
		keepers, view := s.Keepers(), s.TrueView()
		for range s.Blobs {
			complaint := checkRecordsOf(s.Blobs[next], keepers, view)
			if complaint != nil {
				return complaint
			}
			next = (next + 1) % len(s.Blobs)
		}
		return nil
	}
}

func checkRecordsOf(b *whole.Blob, keepers []*whole.Machine, view peer.Keepers) error {
	for _, key := range []blob.Key{b.Key, partition.Fallback(b.Key)} {
		r, _ := placement.RangeFrom(view, partition.Of(key))
		first := view.Index(r.Anchor)
		var unaware []*whole.Machine
		listed := min(len(keepers), peer.WindowSize)
		for i := range listed {
			m := keepers[(first+i)%len(keepers)]
			if _, known := m.Process.Storage.Index.Get(key); !known {
				unaware = append(unaware, m)
			}
		}
		if len(unaware) > 0 && len(unaware) < listed {
			return fmt.Errorf("%v lack the key %.6s of %v, which the rest of its keepers have", unaware, key, b)
		}
	}
	return nil
}
