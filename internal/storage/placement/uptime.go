package placement

import (
	"math"
	"slices"
	"time"
)

const (
	// Each hour of the day has its own average, in which one day weighs a third.
	dayWeight = 1.0 / 3
	// A machine is stable once it is nearly always up in a working day's worth of hours, and until it is not
	// even mostly up in so many. A laptop that comes and goes never is; a lab that closes at night is.
	workingHours               = 8
	stableAbove, unstableBelow = 0.8, 0.5
	// offBelow is the share of the machine's best hour under which an hour is one of its usual absence.
	// One night off does not make a habit, and two do.
	offBelow = 0.6
	// An absence between these is a closing. A longer one is that of a new machine, or too old to learn from.
	shortestNight, longestBreak = 2 * time.Hour, 14 * 24 * time.Hour
	// A lab that has been off for some days needs up to hintLasts to mend its averages.
	hintLasts = 3 * 24 * time.Hour
	// maxClosings is those of a fortnight.
	maxClosings = 32
)

// HandOver is how long before it closes a lab gives up its votes. That takes a minute or two, unless links are busy.
const HandOver = 15 * time.Minute

// Uptime is how much of each hour of the day a machine has lately been running.
type Uptime struct {
	Hours  [24]float64 `json:"hours"` // UTC
	Stable bool        `json:"stable"`
	Hinted bool        `json:"hinted"` // the operator's --always-on has been taken into account
	// Doubted is how long the averages have spoken against that hint.
	Doubted time.Duration `json:"doubted,omitempty"`
	// Closings are when its latest long absences began.
	Closings []time.Time `json:"closings,omitempty"`
}

// Hint believes the operator once. If the machine then proves to be a laptop, the averages win.
func (u *Uptime) Hint(alwaysOn bool) {
	if alwaysOn && !u.Hinted {
		for i := range u.Hours {
			u.Hours[i] = 1
		}
		u.Stable = true
	}
	u.Hinted = alwaysOn
}

// Pass accounts for the time d before end, in which the machine was running or was not.
// No absence counts for more than a day, so a lab machine is still one after the holidays.
func (u *Uptime) Pass(end time.Time, d time.Duration, running bool) {
	if !running && d >= shortestNight && d < longestBreak {
		u.Closings = append(slices.Clone(u.Closings[max(0, len(u.Closings)+1-maxClosings):]), end.Add(-d))
	}
	if !running {
		d = min(d, 24*time.Hour)
	}
	for at := end.Add(-d); at.Before(end); {
		part := min(at.Truncate(time.Hour).Add(time.Hour).Sub(at), end.Sub(at))
		hour := &u.Hours[at.UTC().Hour()]
		*hour += (float64(count(running)) - *hour) * (1 - math.Pow(1-dayWeight, part.Hours()))
		at = at.Add(part)
	}
	working := 0
	for _, average := range u.Hours {
		working += count(average > stableAbove || u.Stable && average >= unstableBelow)
	}
	if u.Doubted += d; working >= workingHours || !u.Stable {
		u.Doubted = 0
	}
	u.Stable = working >= workingHours || u.Stable && u.Hinted && u.Doubted < hintLasts
}

// Off is the hours in which the machine is usually off.
func (u *Uptime) Off() (off Hours) {
	best := slices.Max(u.Hours[:])
	for hour, average := range u.Hours {
		if average < offBelow*best {
			off |= 1 << hour
		}
	}
	return off
}

// Closing reports whether the machine may soon be switched off: it is usually off by then, or it has closed at about this time
// on two days of the last week, or on this day of the last two weeks. Days are counted on the clocks of now's time zone.
func (u *Uptime) Closing(now time.Time) bool {
	const overtime = time.Hour
	closedBefore := func(days int) bool {
		then := now.AddDate(0, 0, -days)
		return slices.ContainsFunc(u.Closings, func(at time.Time) bool { return then.After(at.Add(-HandOver)) && then.Before(at.Add(overtime)) })
	}
	off, times := u.Off(), count(closedBefore(14))
	for days := 1; days <= 7; days++ {
		times += count(closedBefore(days))
	}
	weekly := off != 0 && closedBefore(7) // as on an early Friday
	return times >= 2 || weekly || off.has(now.Add(HandOver))
}

// Hours is some hours of the day, UTC, a bit for each.
type Hours uint32

// Around reports whether a time is in one of the hours or next to one, for labs do not close on the dot.
func (h Hours) Around(t time.Time) bool {
	return h.has(t.Add(-time.Hour)) || h.has(t) || h.has(t.Add(time.Hour))
}

func (h Hours) has(t time.Time) bool { return h&(1<<t.UTC().Hour()) != 0 }
