package placement

import (
	"iter"
	"math/bits"
	"time"

	"driftwood/internal/peer"
)

const (
	// OutAfter is how long a silent lab machine is waited for, by blobs that are safe without it. It outlasts
	// nearly every reboot, power cut and outage of a campus, so that a fourth copy is seldom made in vain.
	OutAfter = 12 * time.Hour
	// longestNight bounds a usual absence. A machine that has missed a day is not just asleep.
	longestNight = 18 * time.Hour
	// LongestWeekend is how long labs that closed together at their usual hour are waited for.
	LongestWeekend = 66 * time.Hour
	// closingTakes is how long the first machine to fall silent is believed asleep before the others must follow.
	closingTakes = 20 * time.Second
	// A campus that has closed leaves no more than one machine in so many on.
	leftOnAmong = 10
)

// Habit is where a lab machine stands, and the hours in which it is usually off.
type Habit struct {
	Campus peer.Campus
	Off    Hours
	Told   Closure // overrules Off, if the operator has given the lab its hours
}

// A Closure is a lab's present or next one, in Unix minutes. From is zero once it has begun, and Until if there is none.
type Closure struct{ From, Until uint32 }

// ExpectsOff reports whether it is no surprise if the lab is off at some time, or has handed over.
func (h Habit) ExpectsOff(t time.Time) bool {
	if h.Told.Until == 0 {
		return h.Off.Around(t)
	}
	const slack = HandOver + 5*time.Minute // for clocks that differ, and for a morning's boot
	return t.Add(slack).Unix()/60 >= int64(h.Told.From) && t.Add(-slack).Unix()/60 < int64(h.Told.Until)
}

// IsClosed reports whether a silent lab is off as planned: it went at closing time, and is not yet due back. Otherwise it is down.
// One that has only learnt its hours is due back when its fellows are, since it knows of no weekends.
func (h Habit) IsClosed(role peer.Role, silent time.Duration, now time.Time, fellows iter.Seq2[Habit, bool]) bool {
	since := now.Add(-silent)
	if h.Told.Until != 0 {
		return h.ExpectsOff(since) && h.ExpectsOff(now)
	}
	if silent >= LongestWeekend || !h.Off.has(since) && !h.Off.has(since.Add(time.Hour)) {
		return false
	}
	isNight := h.Off.has(now) || !role.Keeper && h.Off.has(now.Add(time.Hour))
	return isNight || h.closed(fellows) || !h.anyOpen(fellows)
}

// IsGivenUp reports whether a write-off stands for a machine. It does not for one that has been heard since, as after a restore.
func IsGivenUp(heardAt, writtenOffAt time.Time) bool { return writtenOffAt.After(heardAt) }

func (h Habit) isSharedBy(f Habit) bool {
	return f.Off != 0 && bits.OnesCount32(uint32(f.Off^h.Off)) <= 2 // they may have learnt either end differently
}

func (h Habit) anyOpen(fellows iter.Seq2[Habit, bool]) bool {
	for f, silent := range fellows {
		if !silent && h.isSharedBy(f) {
			return true
		}
	}
	return false
}

// StateOfSilent judges a holder by its last known role and habit, and by how long it has not answered.
// fellows are the lab machines that the judge knows, the holder among them, each with whether it is silent.
func StateOfSilent(role peer.Role, habit Habit, silent, outAfter time.Duration, now time.Time, fellows iter.Seq2[Habit, bool]) State {
	usual := habit.ExpectsOff(now) && habit.ExpectsOff(now.Add(-silent)) && silent < longestNight
	switch {
	case !role.Stable:
		return Out
	case usual && (silent < closingTakes || habit.closed(fellows)):
		return Asleep
	case silent < outAfter:
		return Down
	case silent >= LongestWeekend:
	case habit.ExpectsOff(now.Add(-silent)) && habit.closed(fellows), habit.Told.Until != 0 && habit.IsClosed(role, silent, now, fellows):
		return Down
	}
	return Out
}

// closed reports whether most machines that share the habit are silent, and more than two crashes explain.
// Those of its own campus must nearly all be. They decide if they are enough, since each campus closes at its own minute.
func (h Habit) closed(fellows iter.Seq2[Habit, bool]) bool {
	var all, allSilent, near, nearSilent int
	for f, silent := range fellows {
		if h.isSharedBy(f) {
			all, allSilent = all+1, allSilent+count(silent)
			near, nearSilent = near+count(f.Campus == h.Campus), nearSilent+count(f.Campus == h.Campus && silent)
		}
	}
	if near > SafeCopies {
		all, allSilent = near, nearSilent
	}
	return allSilent >= SafeCopies && 2*allSilent > all && (near-nearSilent)*leftOnAmong <= near
}
