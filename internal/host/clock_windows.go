package host

import "time"

var started = time.Now()

// Steady reads a clock that never goes back and runs on while the machine sleeps, as Go's own does here.
func Steady() time.Duration { return time.Since(started) }
