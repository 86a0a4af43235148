package storm

import (
	"errors"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/tag"
)

func (s *storm) put() {
	m := s.Pick((*whole.Machine).Serving)
	if m == nil {
		return
	}
	b := s.NewBlob(oneOf[int64](s, smallBlob, smallBlob, largeBlob))
	if s.Chance(0.1) { // again, whatever became of it
		b = oneOf(s, s.Blobs...)
	}
	m.PutFor(b, s.claim(), func(a whole.Answer) {
		if a.Err != nil {
			s.counts["answer: put refused"]++
			return
		}
		s.counts["answer: put acknowledged"]++
		s.acked = append(s.acked, b)
		if strike := s.afterAck; strike != nil {
			s.afterAck = nil
			strike(b)
		}
		s.read(b)
	})
}

// claim is for ever, or for one of two courses. Its stamps mostly rise, but a publisher may be late.
func (s *storm) claim() tag.Claim {
	stamp := tag.Stamp(1 + s.Now()/(10*time.Second) + time.Duration(s.Rand.IntN(3)))
	return oneOf(s, tag.Claim{}, tag.Claim{Course: tag.Course{Owner: 1, Title: "algebra"}, Stamp: stamp}, tag.Claim{Course: tag.Course{Owner: 2, Title: "tides"}, Stamp: stamp})
}

// republish tags some blobs that are there already, as a new edition or a revert does.
func (s *storm) republish() {
	m := s.Pick((*whole.Machine).Serving)
	if m == nil || len(s.acked) == 0 {
		return
	}
	some := []*whole.Blob{oneOf(s, s.acked...), oneOf(s, s.acked...), oneOf(s, s.acked...)}
	m.Tag(some, blobs.Aim{Claim: s.claim(), Unread: s.Chance(0.5)}, func(tagged int) { s.counts["answer: blob tagged again"] += tagged })
}

// get favours the latest blobs, whose names have had the least time to spread.
func (s *storm) get() {
	if len(s.acked) > 0 {
		recent := oneOf(s, min(5, len(s.acked)), len(s.acked))
		s.read(oneOf(s, s.acked[len(s.acked)-recent:]...))
	}
}

func (s *storm) getAbsent() { s.read(s.NewBlob(smallBlob)) }

func (s *storm) read(b *whole.Blob) {
	if m := s.Pick((*whole.Machine).Serving); m != nil {
		s.readAt(m, b)
	}
}

// readDuringPut has one node ask for a blob twice while it is put, and at the instant of its
// acknowledgement. Those gets share searches, and the last must not take a 404 from one that began before it.
func (s *storm) readDuringPut() {
	publisher, reader := s.Pick((*whole.Machine).Serving), s.Pick((*whole.Machine).Serving)
	if publisher == nil {
		return
	}
	b := s.NewBlob(smallBlob)
	read := func() {
		if reader.Serving() {
			s.readAt(reader, b)
		}
	}
	for range 2 {
		s.After(s.Between(0, 200*time.Millisecond), read)
	}
	publisher.Put(b, func(whole.Answer) { read() })
}

func (s *storm) readAt(m *whole.Machine, b *whole.Blob) {
	m.Get(b, func(a whole.Answer) {
		switch {
		case a.Err == nil:
			s.counts["answer: get served"]++
			s.counts["source: "+a.From.String()]++
		case errors.Is(a.Err, env.ErrNotFound):
			s.counts["answer: get not found"]++
		case errors.Is(a.Err, env.ErrGone):
			s.counts["answer: get taken down"]++
		case errors.Is(a.Err, env.ErrFreed):
			s.counts["answer: get freed"]++
		default:
			s.counts["answer: get in doubt"]++
		}
	})
}
