package budget

import "time"

// Storage has five scales of time, and its waits are made of these.
const (
	// Beat is the grain of the upkeep, and of a first retry.
	Beat = 250 * time.Millisecond
	// Answer is how long a live node may take to answer, with one datagram lost on the way.
	Answer = 400 * time.Millisecond
	// Call is how long a call that takes one disk sync may last. After it, what was true is worth a second look.
	Call = 2 * time.Second
	// Settle is how long machines that start together take to find each other, and a view to show who is gone.
	Settle = 10 * time.Second
	// Refresh is how often things are compared although nothing seems to have changed.
	Refresh = time.Minute
)
