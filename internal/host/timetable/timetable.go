// Package timetable reads the hours in which a lab machine is on, as its operator gives them.
package timetable

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // Windows and small containers have no time zones of their own

	"driftwood/internal/storage/placement"
)

const day, week = 24 * time.Hour, 7 * 24 * time.Hour

// A Timetable is the hours of the week in which a lab is open, on the clocks of its own time zone. The zero one is never closed.
type Timetable struct {
	open []opening
	zone *time.Location
}

// An opening begins so long after the midnight that begins Sunday.
type opening struct{ from, length time.Duration }

// IsSet reports whether it names any hours.
func (t Timetable) IsSet() bool { return t.zone != nil }

func (t Timetable) closed(at time.Time) bool {
	if !t.IsSet() {
		return false
	}
	intoWeek := t.intoWeek(at)
	return !slices.ContainsFunc(t.open, func(o opening) bool { return (intoWeek-o.from+week)%week < o.length })
}

func (t Timetable) intoWeek(at time.Time) time.Duration {
	at = at.In(t.zone)
	return time.Duration(at.Weekday())*day + time.Duration(at.Hour())*time.Hour + time.Duration(at.Minute())*time.Minute
}

// Closure is the one that the lab is in, or else its next.
func (t Timetable) Closure(now time.Time) (c placement.Closure) {
	at := now.Truncate(time.Minute)
	if t.IsSet() && !t.closed(at) {
		at = t.nextChange(at)
		c.From = uint32(at.Unix() / 60)
	}
	if !t.closed(at) {
		return placement.Closure{}
	}
	c.Until = uint32(t.nextChange(at).Unix() / 60)
	return c
}

// nextChange is when the lab next opens or closes, or else a time over a week ahead.
func (t Timetable) nextChange(from time.Time) time.Time {
	at, closed := from, t.closed(from)
	for t.closed(at) == closed && at.Sub(from) <= week+day {
		intoWeek := t.intoWeek(at)
		step := time.Hour - intoWeek%time.Hour // the clocks may be changed on the hour
		for _, o := range t.open {
			for _, edge := range []time.Duration{o.from, o.from + o.length} {
				if ahead := (edge - intoWeek + week) % week; ahead > 0 {
					step = min(step, ahead)
				}
			}
		}
		at = at.Add(step)
	}
	return at
}

// Closing reports whether the lab is closed, or should be handing over.
func (t Timetable) Closing(now time.Time) bool {
	for ahead := time.Duration(0); ahead <= placement.HandOver; ahead += time.Minute {
		if t.closed(now.Add(ahead)) {
			return true
		}
	}
	return false
}

// Off is the hours in which the lab is closed on most days of the coming week, or else on any.
func (t Timetable) Off(now time.Time) placement.Hours {
	var mostly, ever placement.Hours
	var days [24]int
	for ahead := time.Hour / 2; ahead < week; ahead += time.Hour {
		at := now.UTC().Truncate(time.Hour).Add(ahead)
		if t.closed(at) {
			days[at.Hour()]++
			ever |= 1 << at.Hour()
		}
		if days[at.Hour()] >= 4 {
			mostly |= 1 << at.Hour()
		}
	}
	if mostly != 0 {
		return mostly
	}
	return ever
}

const example = `"Mon-Fri 08:00-20:00, Sat 10:00-16:00 Europe/Berlin"`

var (
	dash      = regexp.MustCompile(`\s*[-–—]\s*`)
	timeRange = regexp.MustCompile(`^(\d\d?)(?:[:.]([0-5]\d))?-(\d\d?)(?:[:.]([0-5]\d))?$`)
)

// Parse reads days, each followed by their hours, and perhaps a time zone. Hours without days are for every day,
// and days without hours are open throughout.
func Parse(text string) (t Timetable, err error) {
	zone, hasHours, hasDays := "Local", true, false
	days := []time.Weekday{0, 1, 2, 3, 4, 5, 6}
	text = strings.NewReplacer(",", " ", ";", " ").Replace(dash.ReplaceAllString(text, "-"))
	for word := range strings.FieldsSeq(text) {
		named, isZone := parseDays(word), word == "UTC" || strings.Contains(word, "/")
		switch {
		case isZone && zone != "Local":
			return Timetable{}, fmt.Errorf("there are two time zones, %s and %s: give one", zone, word)
		case isZone:
			zone = word
		case named != nil && !hasDays && len(t.open) > 0:
			return Timetable{}, fmt.Errorf("%q follows hours that have no days: write the days before their hours, like %s", word, example)
		case named != nil && hasHours:
			days, hasHours, hasDays = named, false, true
		case named != nil:
			days = append(days, named...)
		default:
			hours, err := parseHours(word)
			if err != nil {
				return Timetable{}, err
			}
			t.add(days, hours)
			hasHours = true
		}
	}
	if !hasHours {
		t.add(days, opening{0, day})
	}
	if len(t.open) == 0 {
		return Timetable{}, errors.New("there are no days and no hours: write them like " + example)
	}
	t.zone, err = time.LoadLocation(zone)
	if err != nil {
		return Timetable{}, fmt.Errorf("%q is no time zone: name one like Europe/Berlin or UTC, or leave it out for this machine's", zone)
	}
	return t, nil
}

func (t *Timetable) add(days []time.Weekday, hours opening) {
	for _, d := range days {
		t.open = append(t.open, opening{time.Duration(d)*day + hours.from, hours.length})
	}
}

// parseDays takes "Sat" or "Monday-Friday". It returns nil for anything else.
func parseDays(word string) []time.Weekday {
	from, to, isRange := strings.Cut(strings.TrimSuffix(word, ":"), "-")
	if !isRange {
		to = from
	}
	first, last := parseDay(from), parseDay(to)
	if first < 0 || last < 0 {
		return nil
	}
	days := []time.Weekday{first}
	for d := first; d != last; days = append(days, d) {
		d = (d + 1) % 7
	}
	return days
}

func parseDay(word string) time.Weekday {
	for d := range time.Weekday(7) {
		if len(word) >= 2 && strings.HasPrefix(strings.ToLower(d.String()), strings.ToLower(word)) {
			return d
		}
	}
	return -1
}

// parseHours takes "08:00-20:00", or "08:00-02:00" for a lab that closes after midnight.
func parseHours(word string) (opening, error) {
	parts := timeRange.FindStringSubmatch(word)
	if parts == nil {
		return opening{}, fmt.Errorf("%q is no day, no hours of the 24-hour clock and no time zone: write them like %s", word, example)
	}
	clock := func(hour, minute string) time.Duration {
		h, _ := strconv.Atoi(hour)
		m, _ := strconv.Atoi(minute) // zero if it is left out
		return time.Duration(h)*time.Hour + time.Duration(m)*time.Minute
	}
	from, to := clock(parts[1], parts[2]), clock(parts[3], parts[4])
	switch {
	case from >= day || to > day:
		return opening{}, fmt.Errorf("%q has a time after 24:00: for a lab that closes after midnight, write it like 08:00-02:00", word)
	case from == to:
		return opening{}, fmt.Errorf("%q opens and closes at once: for the whole day, write 00:00-24:00", word)
	case to < from && len(parts[3]) == 1:
		return opening{}, fmt.Errorf("%q closes before it opens: use the 24-hour clock, with two digits for an hour after midnight", word)
	case to < from:
		to += day
	}
	return opening{from, to - from}, nil
}
