package placement

import (
	"testing"
	"time"
)

var midnight = time.Date(2026, 3, 2, 0, 0, 0, 0, time.UTC)

// live passes whole days, in which the machine runs at those times of day for which on says so.
func live(u *Uptime, days int, on func(time.Duration) bool) {
	const step = 10 * time.Minute
	for at := time.Duration(0); at < time.Duration(days)*24*time.Hour; at += step {
		u.Pass(midnight.Add(at+step), step, on(at%(24*time.Hour)))
	}
}

func always(time.Duration) bool      { return true }
func byDay(t time.Duration) bool     { return t >= 7*time.Hour && t < 18*time.Hour }
func onAndOff(t time.Duration) bool  { return t%time.Hour < 20*time.Minute }
func shortDays(t time.Duration) bool { return t >= 9*time.Hour && t < 15*time.Hour }

func TestOnlyLabMachinesAreStable(t *testing.T) {
	for name, c := range map[string]struct {
		on   func(time.Duration) bool
		want bool
	}{"always on": {always, true}, "closed at night": {byDay, true}, "on and off": {onAndOff, false}, "six hours a day": {shortDays, false}} {
		for _, hint := range []bool{false, true} {
			var u Uptime
			u.Hint(hint)
			if live(&u, 1, c.on); u.Stable != hint {
				t.Errorf("%s, hint %v: one day has decided", name, hint)
			}
			live(&u, 6, c.on)
			if u.Hint(hint); u.Stable != c.want { // as after a restart
				t.Errorf("%s, hint %v: stable is %v after a week", name, hint, u.Stable)
			}
		}
	}
}

func TestTwoNightsMakeAHabit(t *testing.T) {
	var u Uptime
	u.Hint(true)
	for night, want := range []Hours{0, 0xfc007f} {
		if live(&u, 1, byDay); u.Off() != want {
			t.Errorf("after night %d it is off in %024b", night+1, u.Off())
		}
	}
	if live(&u, 1, always); u.Off() != 0 {
		t.Errorf("it has stayed on, but is off in %024b", u.Off())
	}
}

func TestALabMachineIsStillOneAfterTheHolidays(t *testing.T) {
	var u Uptime
	live(&u, 14, byDay)
	habit := u.Off()
	if u.Pass(midnight, 30*24*time.Hour, false); !u.Stable || u.Off() != habit {
		t.Errorf("stable is %v, and it is off in %024b", u.Stable, u.Off())
	}
}

func TestAnHourIsAroundItsNeighbours(t *testing.T) {
	for hour := range time.Duration(24) {
		if got := Hours(1).Around(midnight.Add(hour * time.Hour).In(time.FixedZone("", 7200))); got != (hour <= 1 || hour == 23) {
			t.Errorf("hour %d: %v", hour, got)
		}
	}
}

func TestALabMachineIsStillOneAfterTwoHolidaysWithABootBetween(t *testing.T) {
	var u Uptime
	u.Hint(true)
	for range 2 {
		u.Pass(midnight, 7*24*time.Hour, false)
		u.Pass(midnight.Add(time.Minute), time.Minute, true)
	}
	for day := range 7 {
		if !u.Stable {
			t.Fatal("it is none on day", day)
		}
		live(&u, 1, byDay)
	}
}
