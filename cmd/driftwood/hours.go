package main

import "driftwood/internal/host/timetable"

// openHours is a flag. An empty one leaves the node to learn its hours.
type openHours struct{ timetable timetable.Timetable }

func (h *openHours) UnmarshalText(text []byte) (err error) {
	*h = openHours{}
	if len(text) > 0 {
		h.timetable, err = timetable.Parse(string(text))
	}
	return err
}
