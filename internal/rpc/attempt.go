package rpc

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
)

// Attempt is Maintain for a caller in the midst of some work. It always calls done, once and later.
// If the exchange could not begin, the reply says Later.
func Attempt[M any, P Readable[M]](e *Endpoint, now peer.Time, to peer.Contact, kind Kind, priority upkeep.Priority,
	request Message, replyBytes int, done func(peer.Time, M, Reply),
) {
	const pause = 250 * time.Millisecond // for a caller that tries again at once
	begun := Maintain[M, P](e, now, to, kind, priority, request, replyBytes, done)
	if !begun {
		e.Alarms.Set(now+pause, func(now peer.Time) { done(now, *new(M), Reply{Later: true}) })
	}
}
