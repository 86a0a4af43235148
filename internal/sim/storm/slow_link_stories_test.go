package storm

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// The blobs are saved one after another, so that the holder's death at any moment loses only what its link could not have carried.
func TestTheLastHolderOnASlowLinkSavesBlobsAsFastAsItsLinkAllows(t *testing.T) {
	const count, size, rate = 48, 512 << 10, 150_000
	university(t, 3, 3, func(t *testing.T, s *storm) {
		var blobs []*whole.Blob
		for range count {
			b := s.NewBlob(size)
			s.Machines[0].Put(b, func(whole.Answer) {})
			s.Run(time.Second)
			blobs = append(blobs, b)
		}
		s.Run(10 * time.Second)
		s.Machines[0].LimitUpload(rate)
		each(s.Machines[1:], destroy)
		s.enrol(24, whole.Spec{AlwaysOn: true})
		const slack = 30 * time.Second // to miss the dead, meet the new, and finish the few that are under way
		s.Run(slack)
		for quarter := 1; quarter <= 4; quarter++ {
			s.Run(count / 4 * size * time.Second / rate * 5 / 4)
			saved := 0
			for _, b := range blobs {
				if b.Sound > 1 {
					saved++
				}
			}
			if saved < quarter*count/4 {
				t.Errorf("%d blobs have been copied, in the time that the link needs for %d and a quarter more", saved, quarter*count/4)
			}
		}
	})
}

// A processor quota stops the reader for a part of each moment. That is lag, but no overload, and the wire takes the time.
func TestAThrottledReaderOnASlowLinkGetsALargeBlob(t *testing.T) {
	university(t, 6, 3, func(t *testing.T, s *storm) {
		b := s.NewBlob(8 << 20)
		s.Machines[0].Put(b, func(whole.Answer) {})
		reader := s.enrol(1, whole.Spec{Reader: true})[0]
		s.Run(10 * time.Second)
		reader.LimitDownload(400_000)
		var answer *whole.Answer
		reader.Get(b, func(a whole.Answer) { answer = &a })
		for began := s.Now(); answer == nil && s.Now()-began < time.Minute; {
			reader.Process.Pause()
			s.Run(170 * time.Millisecond)
			reader.Process.Resume()
			s.Run(60 * time.Millisecond)
		}
		if answer == nil || answer.Err != nil {
			t.Errorf("the get ended with %+v", answer)
		}
	})
}

const oneMegabit = 125_000 // bytes a second

// putAtOnce returns the answers to a burst of puts over an uplink of one megabit.
func putAtOnce(t *testing.T, count int, size int64) (answers []whole.Answer) {
	s, publisher := slowPublisher(t, oneMegabit)
	for range count {
		publisher.Put(s.NewBlob(size), func(a whole.Answer) { answers = append(answers, a) })
	}
	for began := s.Now(); len(answers) < count; s.Run(time.Second) {
		if s.Broken != nil || s.Now()-began > 20*time.Minute {
			t.Fatalf("only %d of %d puts have an answer", len(answers), count)
		}
	}
	return answers
}

// That is how git-lfs pushes files that are just too small to be cut into parts.
func TestEightPutsOfFourMegabytesAreTakenAtOneMegabit(t *testing.T) {
	for _, a := range putAtOnce(t, 8, 3_900_000) {
		if a.Err != nil {
			t.Errorf("a put is refused: %v", a.Err)
		}
	}
}

// The first of them are sent in vain, and the last have to wait for that too.
func TestTheLastOfManySmallPutsOnASlowUplinkIsAnsweredInTime(t *testing.T) {
	const count, size, copies = 120, 30_000, 3
	answers := putAtOnce(t, count, size)
	if over := answers[count-1].Wait - count*size*copies*time.Second/oneMegabit; over > 10*time.Second {
		t.Errorf("the last is answered %v beyond the time of all the bytes", over)
	}
}

// A keeper that is asked late has the body at once, from a holder. That says nothing of the publisher's link.
func TestAHundredSmallPutsAreTakenAtOneMegabit(t *testing.T) {
	for _, a := range putAtOnce(t, 100, 20_000) {
		if a.Err != nil {
			t.Fatalf("a put is refused: %v", a.Err)
		}
	}
}

// The link is fast, and the line waits for keepers that hang. That wait is a part of a put's ten seconds.
func TestABurstOfSmallPutsThatCannotBeStoredIsRefusedInTime(t *testing.T) {
	university(t, 5, 3, func(t *testing.T, s *storm) {
		s.Punctual = true
		each(s.Machines[2:], pause)
		for range 190 {
			s.Machines[1].Put(s.NewBlob(10_000), func(whole.Answer) {})
		}
		s.Run(30 * time.Second)
	})
}

// The same for large ones, where the publisher's own copy is all that moves.
func TestLargePutsThatWaitedInLineAreRefusedInTime(t *testing.T) {
	university(t, 5, 3, func(t *testing.T, s *storm) {
		s.Punctual = true
		each(s.Machines[1:], pause)
		for range 8 {
			s.Machines[0].Put(s.NewBlob(300_000), func(whole.Answer) {})
		}
		s.Run(30 * time.Second)
	})
}

// The link is fast, but a lost datagram now and then makes a body slow.
func TestSmallPutsAreAnsweredInTimeWhileDatagramsAreLost(t *testing.T) {
	university(t, 5, 3, func(t *testing.T, s *storm) {
		s.Punctual = true
		s.Weather = whole.Weather{Loss: 0.4, Jitter: 700 * time.Millisecond}
		for range 120 {
			for _, m := range s.Machines {
				m.Put(s.NewBlob(200<<10), func(whole.Answer) {})
			}
			s.Run(time.Second)
		}
	})
}

// Each body is quick, since only forty puts send at once. But the link is full, and the line is ten seconds long.
func TestASteadyStreamOfSmallPutsIsTakenOverAFullUplink(t *testing.T) {
	const count, atOnce = 600, 250
	s, publisher := slowPublisher(t, 350_000)
	begun, taken := 0, 0
	var put func()
	put = func() {
		if begun++; begun <= count {
			publisher.Put(s.NewBlob(5000), func(a whole.Answer) {
				if put(); a.Err == nil {
					taken++
				}
			})
		}
	}
	for range atOnce {
		put()
	}
	if s.Run(time.Minute); taken < count {
		t.Errorf("%d of %d puts are taken", taken, count)
	}
}

// At some rate the first window takes just so long that each put's nearest keeper is quick, and the others are not.
func TestBurstsOfSmallPutsAreTakenAtEveryRate(t *testing.T) {
	for _, rate := range []int64{oneMegabit, 180_000, 250_000, 350_000, 500_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			s, publisher := slowPublisher(t, rate)
			putFortyThrough(t, s, publisher, 200_000)
		})
	}
}

// Each is just too large for the window, and comes in two pieces.
func TestPutsOfAThirdOfAMegabyteAreTakenAtOneMegabit(t *testing.T) {
	for _, a := range putAtOnce(t, 20, 300_000) {
		if a.Err != nil {
			t.Errorf("a put is refused: %v", a.Err)
		}
	}
}

// Keepers tell of their progress only every few seconds at these rates.
func TestBurstsOfLargePutsAreTakenAroundOneMegabit(t *testing.T) {
	for _, rate := range []int64{90_000, oneMegabit} {
		for _, size := range []int64{500_000, 1_500_000} {
			t.Run(fmt.Sprint(size, " at ", rate), func(t *testing.T) {
				s, publisher := slowPublisher(t, rate)
				taken := 0
				for range 12 {
					publisher.Put(s.NewBlob(size), func(a whole.Answer) {
						if a.Err == nil {
							taken++
						}
					})
				}
				if s.Run(10 * time.Minute); taken < 12 {
					t.Errorf("%d of 12 puts are taken", taken)
				}
			})
		}
	}
}

func TestTheCopiesOfALabThatDropsLargePacketsAreReplaced(t *testing.T) {
	s := story(t, shape{Campuses: 3, AlwaysOn: 1})
	s.OutAfter = 0 // a dead lab is waited for, as in the program
	for range 9 {
		s.newcomer()
	}
	s.Run(time.Minute)
	blobs := s.stocked(120)
	lab, other := blobs[0].Holders()[0], blobs[0].Holders()[1]
	lab.MTU = 1000
	s.Run(30 * time.Second)
	other.CutPower()
	s.Run(time.Minute)
	for _, b := range blobs {
		others := s.Select(func(m *whole.Machine) bool { return m != lab && m.Running() && m.Stores(b) })
		if len(others) < 3 {
			t.Fatalf("%v can be read at only %v", b, others)
		}
	}
}
