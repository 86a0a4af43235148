package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

// Stories of what a request costs when peers are slow or silent.

func TestASlowPublishersPutsAreTakenAndLeaveItOnce(t *testing.T) {
	const size, rate, atOnce = 16 << 20, 1_000_000, 3
	s := story(t, shape{Size: 9, Campuses: 3, AlwaysOn: 1})
	s.Run(time.Minute)
	publisher := s.Add(whole.Spec{Guest: true}, s.Machines[:3]...)
	publisher.LimitUpload(rate)
	publisher.Start()
	s.Run(15 * time.Second)
	for _, count := range []int{1, atOnce} {
		s.Punctual = false // the judge's limit is for links of 512 KiB/s, and these puts share one
		began, waiting := s.Now(), count
		for range count {
			b := s.NewBlob(size)
			publisher.Put(b, func(a whole.Answer) {
				copies := len(s.Select(func(m *whole.Machine) bool { return m.Stores(b) }))
				if waiting--; a.Err != nil || copies > 4 {
					t.Errorf("one of %d puts made %d copies: %v", count, copies, a.Err)
				}
			})
		}
		for waiting > 0 {
			s.Run(time.Second)
		}
		// The last piece may be sent twice, and the other holders ask the publisher for a few.
		if took, floor := s.Now()-began, time.Duration(count)*size*time.Second/rate; took > floor*13/10 {
			t.Errorf("%d puts took %v, and their bytes need %v", count, took, floor)
		}
	}
}

func TestAGetWhoseHoldersAreCutOffFailsWithoutAQuorumRead(t *testing.T) {
	s := story(t, shape{Size: 60, Campuses: 5})
	s.Run(2 * time.Minute)
	b := s.NewBlob(smallBlob)
	if err := s.answerOf(s.Pick(member).Put, b); err != nil {
		t.Fatal(err)
	}
	s.Run(10 * time.Second)
	holders := s.Select(func(m *whole.Machine) bool { return m.Stores(b) })
	s.Sever(func(from, to *whole.Machine) bool {
		return slices.Contains(holders, from) != slices.Contains(holders, to)
	})
	s.Run(30 * time.Second)
	for _, reader := range s.Select(func(m *whole.Machine) bool { return !m.InReach(b) && !m.Has(b) })[:10] {
		began, reads := s.Now(), s.Profile[whole.QuorumReads].Datagrams
		var answer whole.Answer
		reader.Get(b, func(a whole.Answer) { answer = a })
		s.Run(3 * time.Second)
		if reads = s.Profile[whole.QuorumReads].Datagrams - reads; answer.Err == nil || errors.Is(answer.Err, env.ErrNotFound) || reads > 0 {
			t.Errorf("at %v, %v answered %v after %d datagrams of quorum reads", began, reader, answer.Err, reads)
		}
	}
}

func TestAGetAsksTwoKeepersAndTheRestOnlyIfThoseFail(t *testing.T) {
	s := story(t, shape{Size: 30, Campuses: 5, AlwaysOn: 1})
	s.Run(time.Minute)
	b := s.NewBlob(smallBlob)
	if err := s.answerOf(s.Pick(member).Put, b); err != nil {
		t.Fatal(err)
	}
	s.Run(10 * time.Second)
	readers := s.Select(func(m *whole.Machine) bool { return !m.Has(b) })
	// The two are the home and one holder. The reader may ask after the first call once, and tells the home when it is done.
	const callWithHandshake, withTheHome = 4, 3
	atFirst := s.Profile[whole.Asks].Datagrams
	for _, reader := range readers[:10] {
		before := s.Profile[whole.Asks].Datagrams
		err := s.answerOf(reader.Get, b)
		if s.Run(time.Second); err != nil || s.Profile[whole.Asks].Datagrams-before > 2*callWithHandshake+withTheHome {
			t.Errorf("a get took %d datagrams of offers: %v", s.Profile[whole.Asks].Datagrams-before, err)
		}
	}
	if mean := (s.Profile[whole.Asks].Datagrams - atFirst) / 10; mean > callWithHandshake+2 {
		t.Errorf("gets took %d datagrams of offers on average", mean)
	}
	each(b.Holders()[1:], shutDown)
	for _, reader := range readers[10:20] {
		reader.Get(b, func(a whole.Answer) {
			if a.Err != nil {
				t.Errorf("with one holder left: %v", a.Err)
			}
		})
	}
	s.Run(10 * time.Second)
}

func TestAPutDoesNotGoRoundKeepersThatAreAllBusy(t *testing.T) {
	putAllAtOnce(t, env.MaxEnclosed+1, 20)
}

// Such a put gets as far as its nine voters in the time.
func TestAnEnclosedPutDoesNotGoRoundKeepersThatAreAllBusy(t *testing.T) {
	putAllAtOnce(t, 1000, 2*(3+9))
}

func putAllAtOnce(t *testing.T, size, mostDatagrams int64) {
	const puts = 3000
	s := story(t, shape{Size: 24, Campuses: 4, AlwaysOn: 1})
	s.Run(time.Minute)
	before := s.Profile[whole.Puts].Datagrams
	for range puts {
		s.Pick(member).Put(s.NewBlob(size), func(whole.Answer) {})
	}
	s.Run(300 * time.Millisecond)
	if each := (s.Profile[whole.Puts].Datagrams - before) / puts; int64(each) > mostDatagrams {
		t.Errorf("a put took %d datagrams", each)
	}
}

// The first to start find the others silent, and their ceilings are full by the time they should ask again.
func TestLabsThatRestartOneAfterAnotherReplaceNoCopies(t *testing.T) {
	university(t, 70, 7, func(t *testing.T, s *storm) {
		s.Stock(2000, stockedBlob)
		s.Run(time.Minute)
		each(s.Machines, shutDown, func(m *whole.Machine) { s.After(s.Between(0, 8*time.Second), m.Start) })
		s.After(6*time.Second, func() {
			each(s.Select((*whole.Machine).Running), func(m *whole.Machine) {
				p := m.Process
				p.Do(func(now peer.Time) { p.Ceiling.Charge(now, p.Ceiling.Room(now, upkeep.Ring)) })
			})
		})
		if s.Run(time.Minute); s.moved() >= 2000/100 {
			t.Errorf("%d copies were made", s.moved())
		}
	})
}

// A view that fills at the calm pace has holes for half a minute, and those are no deaths.
func TestLabsThatStartWithNoRoomForGossipReplaceNoCopies(t *testing.T) {
	university(t, 30, 5, func(t *testing.T, s *storm) {
		s.Stock(500, stockedBlob)
		s.Run(20 * time.Second)
		each(s.Machines, shutDown, func(m *whole.Machine) {
			m.Start()
			s.After(300*time.Millisecond, func() {
				p := m.Process
				p.Do(func(now peer.Time) { p.Ceiling.Charge(now, p.Ceiling.Room(now, upkeep.Ring)+10_000) })
			})
		})
		if s.Run(time.Minute); s.moved() >= 500/20 {
			t.Errorf("%d copies were made", s.moved())
		}
	})
}

// A repair's copy is not in the record while those that are may only be asleep.
func TestAGetFindsALikelyHolderThatTheRecordDoesNotName(t *testing.T) {
	s := story(t, shape{Size: 24, Campuses: 8, AlwaysOn: 1})
	s.Run(time.Minute)
	b := s.mustPut(s.Machines, 1)[0]
	s.Run(10 * time.Second)
	holders, readers := b.Holders(), s.Select(func(m *whole.Machine) bool { return !m.Has(b) })
	dead := readers[0]
	dead.ShutDown()
	each(s.Select((*whole.Machine).Running), func(m *whole.Machine) {
		m.Process.Do(func(now peer.Time) {
			if slices.Contains(holders[1:], m) {
				m.Process.Storage.Inventory.Lost(b.Key)
			}
			m.Process.Storage.Index.Learn(now, m.ID, budget.Writes, keyindex.Record{Key: b.Key, Location: keyindex.NewLocation(9, []ring.ID{dead.ID})})
		})
	})
	for _, reader := range readers[1:] {
		reader.Get(b, func(a whole.Answer) {
			if a.Err != nil {
				t.Errorf("%v: %v", reader, a.Err)
			}
		})
	}
	s.Run(10 * time.Second)
}

func TestEightPutsAtOnceAreTakenOverASlowUplink(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 3, AlwaysOn: 1})
	s.Run(time.Minute)
	publisher := s.Add(whole.Spec{Guest: true}, s.Machines[:3]...)
	publisher.LimitUpload(250_000)
	publisher.Start()
	s.Run(15 * time.Second)
	s.Punctual = false // as above
	refused := 0
	for range 8 {
		publisher.Put(s.NewBlob(2<<20), func(a whole.Answer) {
			if a.Err != nil {
				refused++
			}
		})
	}
	if s.Run(5 * time.Minute); refused > 0 {
		t.Errorf("%d of 8 puts are refused", refused)
	}
}

func slowPublisher(t *testing.T, rate int64) (*storm, *whole.Machine) {
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	s.Run(time.Minute)
	publisher := s.Add(whole.Spec{Guest: true}, s.Machines[:3]...)
	publisher.LimitUpload(rate)
	publisher.Start()
	s.Run(15 * time.Second)
	s.Punctual = false // as above
	return s, publisher
}

func putForty(t *testing.T, size int64) {
	s, publisher := slowPublisher(t, 250_000)
	putFortyThrough(t, s, publisher, size)
}

func putFortyThrough(t *testing.T, s *storm, publisher *whole.Machine, size int64) {
	taken := 0
	for range 40 {
		publisher.Put(s.NewBlob(size), func(a whole.Answer) {
			if a.Err == nil {
				taken++
			}
		})
	}
	if s.Run(5 * time.Minute); taken < 40 {
		t.Errorf("%d of 40 puts are taken", taken)
	}
}

func TestFortyLargePutsShareASlowUplink(t *testing.T) { putForty(t, 1<<20) }

func TestFortySmallPutsShareASlowUplink(t *testing.T) { putForty(t, 200_000) }

// Publishing a new edition puts every old part again.
func TestPutsOfWhatTheKeepersHaveSayNothingOfTheUplink(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{2 << 20, 200_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s, publisher := slowPublisher(t, 250_000)
			var old []*whole.Blob
			for range 40 {
				old = append(old, s.NewBlob(size))
				s.demand(PutsWork, s.answerOf(s.Machines[0].Put, old[len(old)-1]))
			}
			s.Run(10 * time.Second)
			for _, b := range old {
				publisher.Put(b, func(whole.Answer) {})
				s.Run(300 * time.Millisecond)
			}
			putFortyThrough(t, s, publisher, min(size, 1<<20))
		})
	}
}

func TestASmallerPutWaitsForNoLargeOnes(t *testing.T) {
	s, publisher := slowPublisher(t, 500_000)
	for range 3 {
		publisher.Put(s.NewBlob(32<<20), func(whole.Answer) {})
	}
	s.Run(5 * time.Second)
	waiting := 2
	for _, size := range []int64{3000, 300_000} {
		publisher.Put(s.NewBlob(size), func(whole.Answer) { waiting-- })
	}
	if s.Run(15 * time.Second); waiting > 0 {
		t.Errorf("%d have no answer", waiting)
	}
}

// A blob stays where it was put as the network grows, so its holders need not rank first any more.
func TestAGetFindsTheLastKeeperThoughItRanksLow(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		blobs := s.mustPut(s.Machines, 10)
		s.enrol(peer.WindowSize-6, whole.Spec{AlwaysOn: true})
		reader := s.enrol(1, whole.Spec{Reader: true})[0]
		s.Run(30 * time.Second)
		for _, b := range blobs {
			likely := placement.Rank(b.Key, reader.Process.Overlay.Keepers().List, nil, 3*placement.Copies)
			i := slices.IndexFunc(b.Holders(), func(m *whole.Machine) bool { return !placement.Includes(likely, m.ID) })
			if i < 0 {
				continue
			}
			last := b.Holders()[i]
			each(s.Select(func(m *whole.Machine) bool { return m != last && m != reader }), shutDown)
			answer := whole.Answer{Wait: time.Hour}
			reader.Get(b, func(a whole.Answer) { answer = a })
			if s.Run(10 * time.Second); answer.Err != nil || answer.Wait > 2*time.Second {
				t.Errorf("the get ended after %v with %v", answer.Wait, answer.Err)
			}
			return
		}
		t.Fatal("every holder ranks high")
	})
}
