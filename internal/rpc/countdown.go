package rpc

import "driftwood/internal/peer"

// Countdown returns a function for each of so many calls to call as it ends. It calls done after the last, or at once if there are none.
func Countdown(now peer.Time, calls int, done func(peer.Time)) (one func(peer.Time)) {
	if calls == 0 {
		done(now)
	}
	return func(now peer.Time) {
		calls--
		if calls == 0 {
			done(now)
		}
	}
}
