package scenario

import "time"

// handOver is how long before its closing time a lab gives up its votes, as the manual says.
const handOver = 15 * time.Minute

// Closes reports whether such a node is a lab that closes at night.
func (f Fleet) Closes(campus int, alwaysOn bool) bool {
	return f.Evening > 0 && alwaysOn && campus%2 == 1
}

// OpenHours is the setting for the labs that close, in a run that began at start. Hours are told to the minute,
// so their hand-over begins up to a minute after Evening.
func (f Fleet) OpenHours(start time.Time) string {
	opens, closes := start.Add(-time.Hour), start.Add(f.Evening.Duration()+handOver+time.Minute)
	return opens.UTC().Format("15:04-") + closes.UTC().Format("15:04 UTC")
}

// Hits reports whether such a node may be a victim of e.
func (f Fleet) Hits(e Event, campus int, alwaysOn bool) bool {
	switch {
	case e.Campus != nil && campus != *e.Campus:
		return false
	case e.Closing:
		return f.Closes(campus, alwaysOn)
	}
	return alwaysOn || !e.AlwaysOn
}
