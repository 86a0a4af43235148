package whole

import (
	"testing"
	"time"
)

func TestOnlyStrangersOnAnIslandAreNotExpectedToMeet(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	s.WatchRepair()
	holder, neighbour, outside := s.labs[0], s.labs[1], s.labs[2]
	stranger := s.Add(Spec{AlwaysOn: true}, outside)
	s.isolate([]*Machine{holder, neighbour, stranger})
	stranger.Start()
	s.Run(5 * time.Second)
	since := s.Now()
	if s.Run(5 * time.Second); !s.couldMeet(holder, neighbour, since) || s.couldMeet(holder, stranger, since) {
		t.Error("the holder knows its neighbour, and cannot know the stranger")
	}
	if stranger.Join = []*Machine{neighbour}; !s.couldMeet(holder, stranger, since) {
		t.Error("the neighbour could introduce them")
	}
}

// A machine that is destroyed was in reach when it was last looked at.
func TestStrangersAreIntroducedNeitherByTheDeadNorInHindsight(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	s.WatchRepair()
	holder, neighbour, outside := s.labs[0], s.labs[1], s.labs[2]
	stranger := s.Add(Spec{AlwaysOn: true}, outside)
	s.isolate([]*Machine{holder, neighbour, stranger})
	stranger.Start()
	s.Run(5 * time.Second)
	neighbour.Destroy()
	stranger.Join = []*Machine{neighbour}
	s.Run(5 * time.Second)
	since := s.Now()
	if s.Run(5 * time.Second); s.couldMeet(holder, stranger, since) {
		t.Error("they have only a dead machine in common")
	}
	stranger.Join = []*Machine{outside}
	stranger.heardOf.SetBit(&stranger.heardOf, holder.number, 1) // as when the cut heals
	if s.Run(time.Second); s.couldMeet(holder, stranger, since) || !s.couldMeet(holder, stranger, s.Now()) {
		t.Error("word of the holder counts from when it came")
	}
}
