package storm

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
)

// See journal/bugs/a-returning-node-served-a-taken-down-blob.md.
func TestALabThatReturnsOnASlowLinkServesNothingThatWasTakenDown(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := storyOf(t, seed, 0, shape{Size: 7, Campuses: 3, AlwaysOn: 1})
			b := s.Stock(1, stockedBlob)[0]
			lab, desk := b.Holders()[0], b.Holders()[1]
			lab.CutPower()
			desk.Process.TakeDown(b)
			s.Run(time.Minute)
			s.Jitter = 4 * time.Second
			lab.Start()
			s.Run(time.Second)
			serves := false
			var ask func(peer.Time, error)
			ask = func(now peer.Time, err error) {
				if err != nil {
					lab.Process.CatchUpOn(now, b.Key, ask)
				} else if serves = true; !lab.HasTakedown(b) {
					t.Error("it would serve the blob")
				}
			}
			lab.Process.Do(func(now peer.Time) { ask(now, errors.New("not yet asked")) })
			if s.Run(time.Minute); !serves {
				t.Error("it never answers")
			}
		})
	}
}

func TestALabThatReturnsAloneServesItsOwnUsersFirstCall(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 3, AlwaysOn: 1})
	b := s.Stock(1, stockedBlob)[0]
	lab := b.Holders()[0]
	lab.CutPower()
	s.Sever(func(from, to *whole.Machine) bool { return from == lab || to == lab })
	lab.Start()
	s.Run(time.Second)
	outcome := errors.New("no answer")
	lab.Get(b, func(a whole.Answer) { outcome = a.Err })
	if s.Run(6 * time.Second); outcome != nil {
		t.Error(outcome)
	}
}

// It has one witness, and awaits the others for six seconds. Those must not be added to the time of a put.
func TestAPutAtALabThatAwaitsTheDeadIsAnsweredInTime(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 3, AlwaysOn: 1})
	lab := s.Machines[0]
	each([]*whole.Machine{lab, s.Machines[2], s.Machines[3]}, kill)
	lab.Start()
	s.Run(time.Second)
	var waited time.Duration
	lab.Put(s.NewBlob(1<<10), func(a whole.Answer) { waited = a.Wait })
	if s.Run(15 * time.Second); waited == 0 || waited > 10*time.Second {
		t.Error("it was answered after", waited)
	}
}
