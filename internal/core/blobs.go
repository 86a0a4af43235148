package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

const (
	// maxSearches bounds the keys that are being looked for at once.
	maxSearches = 1024
	// inTime is the wait that a get is promised.
	inTime = 2 * time.Second
	// restartTime is how long labs are silent if they are stopped for two seconds, and then start.
	restartTime = 3 * time.Second
	// overtimeStep is how often a reader that is past its deadline checks that the body is still on the wire.
	overtimeStep = 500 * time.Millisecond
)

var (
	// ErrOverloaded is the answer to a call that the node did not begin, or has shed.
	ErrOverloaded = admission.ErrOverloaded
	// ErrTooSlow is the answer at a call's deadline.
	ErrTooSlow = errors.New("the search is taking too long: retry in a moment")

	errCancelled = errors.New("nobody waits for the blob any more")
)

// Put is blobs.Service.PutAs, once the node can hear the answers.
func (n *Node) Put(now peer.Time, key blob.Key, size int64, isNote bool, aim blobs.Aim, done func(peer.Time, []ring.ID, error)) {
	// Until the node is briefed, storage would not hear the answers. If that takes long, the put's own retries cover it.
	until := now + putsPatience // however soon the wait would end by itself, since the put needs all of its own time
	n.awaitOrders(now, putsPatience, func(now peer.Time) bool { return n.Orders.Briefed(now) || now >= until }, func(now peer.Time, _ error) { n.Storage.Blobs.PutAs(now, key, size, isNote, aim, done) })
}

// A Reader is one client that waits for a blob.
type Reader struct {
	Key   blob.Key
	Class admission.Class
	// Deadline is outstayed only for as long as a body that is on the wire may need.
	Deadline peer.Time
	// Done is called once, unless the reader leaves first.
	Done func(peer.Time, blobs.Got)

	search *search // the one that it waits for, or nil once it has its answer or has left
	joined bool    // that search was under way before the reader came
	campus bool    // it stands for other nodes, which have their answers from package campus
}

// Leave ends the wait without an answer. If no other reader is left it ends the search too,
// whose body would only hold up what the client asks for next.
func (r *Reader) Leave(now peer.Time) {
	s := r.search
	r.search = nil
	if s != nil && !slices.ContainsFunc(s.readers, func(other *Reader) bool { return !other.gone() }) {
		s.Cancel(now, errCancelled)
	}
}

func (r *Reader) gone() bool { return r.search == nil }

func (r *Reader) answer(now peer.Time, got blobs.Got) {
	r.search = nil
	r.Done(now, got)
}

// A search is one get from the network. As in singleflight, all who want its key meanwhile share it.
type search struct {
	blobs.Pending
	readers []*Reader
	began   peer.Time
}

// Get has the network searched for a blob. The host first calls CatchUpOn, and then looks on its own disk.
func (n *Node) Get(now peer.Time, r *Reader) {
	_, r.joined = n.searches[r.Key]
	n.share(now, r)
	n.limit(r, r.Deadline)
}

// getForCampus has a key searched for as for a client, so that the search outlasts this node's own readers.
func (n *Node) getForCampus(now peer.Time, key blob.Key) (release func(peer.Time)) {
	r := &Reader{Key: key, Class: admission.Get, Done: func(peer.Time, blobs.Got) {}, campus: true}
	n.share(now, r)
	return r.Leave
}

// share adds a reader to the search for its key, and begins that if need be.
func (n *Node) share(now peer.Time, r *Reader) {
	if s := n.searches[r.Key]; s != nil {
		r.search, s.readers = s, append(s.readers, r)
		return
	}
	if door := &n.Storage.Blobs.Door; len(n.searches) >= maxSearches || !door.Admit(now, r.Class) && !door.Precedence.Take(now) {
		r.answer(now, blobs.Got{Err: ErrOverloaded})
		return
	}
	s := &search{readers: []*Reader{r}, began: now}
	r.search, n.searches[r.Key] = s, s
	pending := n.find(now, r.Key, func(now peer.Time, got blobs.Got) {
		if n.mayOutlast(now, s, got.Err) {
			n.tryAgain(r.Key, s)
		} else {
			n.end(now, r.Key, got)
		}
	})
	if s.Cancel == nil { // else it has failed at once, and pauses
		s.Pending = pending
	}
	n.alarms.SetUnless(now+inTime, func() bool { return n.searches[r.Key] != s }, func(now peer.Time) { n.shed(now, s) })
}

// mayOutlast reports whether a client's search has failed only because every lab is silent, or was while it ran, and that is news. They may all be restarting.
func (n *Node) mayOutlast(now peer.Time, s *search, err error) bool {
	if !n.peers.Unanswered(now) && n.silentAt <= s.began {
		n.silentFrom = 0
		return false
	}
	if !blobs.ReachedNobody(err) {
		return false
	}
	n.silentFrom = cmp.Or(n.silentFrom, s.began)
	return now < n.silentFrom+restartTime && slices.ContainsFunc(s.readers, func(r *Reader) bool { return !r.campus && !r.gone() })
}

// tryAgain has a search pause until the labs should be back, and then begin anew. It asks nobody meanwhile.
func (n *Node) tryAgain(key blob.Key, s *search) {
	end := func(now peer.Time, got blobs.Got) { n.end(now, key, got) }
	s.Pending = blobs.Pending{
		WireTime:   func() time.Duration { return 0 },
		Unanswered: func() bool { return false }, // it is no sign of an overload
		Cancel:     func(now peer.Time, why error) { end(now, blobs.Got{Err: why}) },
	}
	n.alarms.SetUnless(n.silentFrom+restartTime, func() bool { return n.searches[key] != s }, func(now peer.Time) { s.Pending = n.find(now, key, end) })
}

// countSearches is admission.Door.Searches.
func (n *Node) countSearches(now peer.Time, limit time.Duration) (stuck, others int) {
	for _, s := range n.searches {
		if now-s.began > limit && s.Unanswered() {
			stuck++
		}
	}
	return stuck, len(n.searches) - stuck
}

// shed ends a search that has missed its time in an overload, unless its body is on its way or a player waits for it.
// In its remaining seconds it would ask for as much as ten new gets, of machines that cannot keep up with those.
func (n *Node) shed(now peer.Time, s *search) {
	isPlayed := slices.ContainsFunc(s.readers, func(r *Reader) bool { return r.Class == admission.Stream })
	if !isPlayed && s.WireTime() == 0 && n.Storage.Blobs.Door.Overloaded(now) && n.peers.Lagging(now) {
		n.Storage.Blobs.Door.NoteMiss(now)
		s.Cancel(now, ErrOverloaded)
	}
}

// end gives a search's result to its readers.
func (n *Node) end(now peer.Time, key blob.Key, got blobs.Got) {
	readers := n.searches[key].readers
	delete(n.searches, key)
	if n.Storage.Inventory.Banned(key) { // the order came during the search
		got = blobs.Got{Err: env.ErrGone}
	}
	unknown := errors.Is(got.Err, env.ErrNotFound) || errors.Is(got.Err, env.ErrFreed) || env.InGap(got.Err)
	for _, r := range readers {
		switch {
		case r.gone(), r.campus:
		case errors.Is(got.Err, blobs.ErrLeftToReader):
			r.joined = false
			n.share(now, r)
		case r.joined && unknown:
			// A search that began before the reader came may have missed a put that was acknowledged in between.
			// Any that it shares from now on began later.
			r.joined = false
			n.share(now, r)
		default:
			r.answer(now, got)
		}
	}
}

// limit ends a reader's wait at the given time, unless a body that is on the wire may need longer.
// The search goes on, and may serve a retry.
func (n *Node) limit(r *Reader, at peer.Time) {
	n.alarms.SetUnless(at, r.gone, func(now peer.Time) {
		wireTime := r.search.WireTime()
		switch end := r.Deadline + wireTime; {
		case now < end:
			n.limit(r, min(end, now+overtimeStep))
		case wireTime > 0 && r.Class == admission.Stream: // its answer has begun, and could only be broken off
			n.limit(r, now+overtimeStep)
		default:
			r.answer(now, blobs.Got{Err: ErrTooSlow})
		}
	})
}
