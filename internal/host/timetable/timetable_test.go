package timetable

import (
	"strings"
	"testing"
	"time"

	"driftwood/internal/storage/placement"
)

func utc(text string) time.Time {
	at, err := time.Parse("Mon 2006-01-02 15:04", text)
	if err != nil {
		panic(err)
	}
	return at
}

func TestWhenALabThatIsToldItsHoursHandsOver(t *testing.T) {
	const berlin = "Mon-Fri 08:00-20:00, Sat 10:00-16:00 Europe/Berlin"
	for _, c := range []struct {
		hours, at string
		want      bool
	}{
		{berlin, "Fri 2027-01-08 18:44", false},
		{berlin, "Fri 2027-01-08 18:45", true},
		{berlin, "Fri 2027-07-09 17:45", true}, // summer time
		{berlin, "Sat 2027-01-09 08:59", true},
		{berlin, "Sat 2027-01-09 09:00", false},
		{berlin, "Sun 2027-01-10 12:00", true},
		{"monday – friday: 8.30 - 17 UTC", "Mon 2027-01-11 08:30", false},
		{"Sat,Sun 10-12 14-16 UTC", "Sun 2027-01-10 13:00", true},
		{"Sat,Sun 10-12 14-16 UTC", "Sat 2027-01-09 15:00", false},
		{"Fri-Sat 08:00-02:00 UTC", "Sun 2027-01-10 01:00", false},
		{"Mon-Fri UTC", "Tue 2027-01-12 23:55", false},
		{"Mon-Fri UTC", "Fri 2027-01-08 23:55", true},
		{"00:00-24:00 America/Port-au-Prince", "Fri 2027-01-08 04:55", false},
	} {
		hours, err := Parse(c.hours)
		if got := hours.Closing(utc(c.at)); err != nil || got != c.want {
			t.Errorf("%q at %s UTC: it is closing: %t, %v", c.hours, c.at, got, err)
		}
	}
}

func TestTheHabitOfATimetable(t *testing.T) {
	for text, want := range map[string]placement.Hours{"Mon-Fri 08:00-19:00 Europe/Berlin": 0xfc007f, "Mon-Fri UTC": 0xffffff, "00:00-24:00 UTC": 0} {
		hours, _ := Parse(text)
		if got := hours.Off(utc("Fri 2027-01-08 12:10")); got != want {
			t.Errorf("%q is off in %024b", text, got)
		}
	}
}

func TestALabTellsItsPresentOrNextClosure(t *testing.T) {
	minutes := func(text string) uint32 { return uint32(utc(text).Unix() / 60) }
	const never = "Thu 1970-01-01 00:00"
	for _, c := range []struct{ hours, at, from, until string }{
		{"Mon-Fri UTC", "Tue 2027-01-12 10:00", "Sat 2027-01-16 00:00", "Mon 2027-01-18 00:00"},
		{"Mon-Fri 08:00-20:00, Sat 10:10-15:45 UTC", "Sat 2027-01-09 12:07", "Sat 2027-01-09 15:45", "Mon 2027-01-11 08:00"},
		{"Mon-Fri 08:30-20:00 Europe/Berlin", "Sat 2027-03-27 12:00", never, "Mon 2027-03-29 06:30"}, // the clocks go forward
		{"00:00-24:00 UTC", "Tue 2027-01-12 10:00", never, never},
	} {
		hours, _ := Parse(c.hours)
		if got, want := hours.Closure(utc(c.at)), (placement.Closure{From: minutes(c.from), Until: minutes(c.until)}); got != want {
			t.Errorf("%q at %s: %v, and not %v", c.hours, c.at, got, want)
		}
	}
}

func TestMistakesInHoursAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"Mon-Fri 8am-6pm": "24-hour clock", "9-5": "closes before it opens", "08:00-26:00": "after midnight", "08:00-08:00": "whole day",
		"08:00-17:60": "17:60", "Mon-Fry 08:00-20:00": "Fry", "08:00-20:00 EST": "EST", "08:00-20:00 Europe/Berln": "Berln",
		"UTC": "no days and no hours", "08:00-20:00 UTC Asia/Tokyo": "two time zones", "08:00-20:00 Mon-Fri": "days before their hours",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("Mon-Fri 08:00-20:00, Sat 10-02 UTC")
	f.Fuzz(func(t *testing.T, text string) {
		hours, err := Parse(text)
		if hours.IsSet() != (err == nil) {
			t.Errorf("it is set: %t, with %v", hours.IsSet(), err)
		}
		hours.Off(time.Time{})
	})
}

// Each lab lives by a timetable that it is not told, for three weeks in which the clocks go forward.
func TestALabLearnsWhenToHandOver(t *testing.T) {
	for _, text := range []string{"07:30-18:40 Europe/Berlin", "Mon-Thu 08:00-20:00, Fri 08:00-15:00 Europe/Berlin", "Mon-Fri Europe/Berlin"} {
		hours, _ := Parse(text)
		var u placement.Uptime
		u.Hint(true)
		began := utc("Mon 2027-03-08 09:00").In(hours.zone)
		saved, open, voteless := began, 0, 0
		for now := began; now.Sub(began) < 4*week; now = now.Add(5 * time.Minute) {
			if hours.closed(now) {
				continue
			}
			u.Pass(now, now.Sub(saved), now.Sub(saved) <= 5*time.Minute)
			saved = now
			if now.Sub(began) < 2*week {
				continue
			}
			if hours.closed(now.Add(placement.HandOver/2)) && !u.Closing(now) {
				t.Errorf("%q still votes at %v", text, now)
			}
			open++
			if u.Closing(now) {
				voteless++
			}
		}
		if 5*voteless > open {
			t.Errorf("%q is without its votes for %d%% of its hours", text, 100*voteless/open)
		}
	}
}
