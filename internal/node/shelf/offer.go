package shelf

import (
	"bytes"
	"context"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/schedule"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/bulk"
)

// maxEnclosing bounds the small bodies that wait for the disk. Further readers get tickets.
const maxEnclosing = 128

// So do readers whose offers would wait over longestEnclosing for it, or they would take this node for silent.
const longestEnclosing = 100 * time.Millisecond

// Rest stops offering bodies to others, with two exceptions. The user's own puts must still leave.
// And a durable copy may be the last within reach, so it is offered to those whom nobody else can help.
func (s *Shelf) Rest(resting bool) { s.resting.Store(resting) }

// Holds implements env.Bodies.
func (s *Shelf) Holds(key blob.Key) (env.Holding, bool) {
	holding, _, ok := s.find(key)
	return holding, ok
}

// find prefers a whole body. It has a relay only for one that is arriving.
func (s *Shelf) find(key blob.Key) (env.Holding, bulk.Relay, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.banned[key] {
		return env.Holding{}, nil, false
	}
	if size, ok := s.sizeOf(key); ok {
		return env.Holding{Size: size, Proven: size}, nil, true
	}
	if a := s.arriving[key]; a != nil && a.size > 0 {
		return env.Holding{Size: a.size, Proven: a.proven}, a.relay, true
	}
	return env.Holding{}, nil, false
}

func (s *Shelf) sizeOf(key blob.Key) (int64, bool) {
	if entry := s.inHand[key]; entry != nil {
		return entry.body.Size(), true
	}
	if size, ok := s.Store.Size(key); ok && s.deleting[key] == nil {
		return size, true
	}
	return s.spareSize(key)
}

// Offer implements env.Bodies.
func (s *Shelf) Offer(key blob.Key, reader peer.Identity) (env.Offer, bool) {
	holding, relay, ok := s.find(key)
	reluctant := s.reluctant(key)
	if !ok || reluctant && !s.keeps(key) {
		return env.Offer{}, false
	}
	offer := env.Offer{Size: holding.Size, Arriving: !holding.Whole(), Busy: reluctant || s.disk.Hangs() || s.Transport.Busy()}
	offer.Engaged = s.Transport.Engaged()
	if relay == nil {
		offer.Wait, offer.Swamped = s.diskWait(key, holding.Size)
		offer.Busy = offer.Busy || offer.Swamped
	}
	if relay != nil {
		s.noteOffered(key)
		offer.Ticket = relay.Grant(reader)
	} else {
		offer.Ticket = s.Transport.Grant(key, blob.ChainSize(holding.Size), reader)
	}
	return offer, true
}

// diskWait is env.Offer's Wait and Swamped. A crowd shares one read, so a body that is being read is refused to nobody.
func (s *Shelf) diskWait(key blob.Key, size int64) (wait time.Duration, swamped bool) {
	s.mu.Lock()
	inHand, beingRead := s.inHand[key] != nil, s.opening[wanted{key, schedule.Get}] != nil
	s.mu.Unlock()
	if inHand {
		return 0, false
	}
	backlog, own := s.delay(key, size)
	return backlog + own, backlog > schedule.Swamped && !beingRead
}

func (s *Shelf) reluctant(key blob.Key) bool {
	if !s.resting.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inHand[key] == nil || !s.inHand[key].publishing
}

// Enclose implements env.Bodies.
func (s *Shelf) Enclose(now peer.Time, key blob.Key, reader peer.Identity, most int64, done func(peer.Time, env.Offer, bool)) {
	byTicket := func(now peer.Time) {
		offer, ok := s.Offer(key, reader)
		done(now, offer, ok)
	}
	if !s.encloses(key, most) {
		byTicket(now)
		return
	}
	if body := s.peekBytes(key); body != nil {
		done(now, env.Offer{Size: int64(len(body)), Body: body}, true)
		return
	}
	s.enclosing.Add(1)
	s.work.Go(func() {
		defer s.enclosing.Add(-1)
		body, err := s.readSmall(key)
		s.Enter(func(now peer.Time) {
			if err != nil || s.IsBanned(key) {
				byTicket(now)
			} else {
				done(now, env.Offer{Size: int64(len(body)), Body: body}, true)
			}
		})
	})
}

// encloses reports whether a body is to go in its offer, and if so charges it to the uplink.
func (s *Shelf) encloses(key blob.Key, most int64) bool {
	holding, relay, ok := s.find(key)
	small := ok && relay == nil && holding.Size > 0 && holding.Size <= most
	if !small || s.enclosing.Load() >= maxEnclosing || s.disk.Hangs() || s.reluctant(key) {
		return false
	}
	wait, _ := s.diskWait(key, holding.Size)
	return wait <= longestEnclosing && s.Transport.Enclose(holding.Size)
}

func (s *Shelf) readSmall(key blob.Key) ([]byte, error) {
	handle, err := s.Open(s.ctx, key)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	body := make([]byte, handle.Size())
	_, err = handle.ReadAt(body, 0)
	return body, err
}

// UploadRate implements env.Bodies.
func (s *Shelf) UploadRate() int64 { return s.Transport.UploadRate() }

// Upload is bulk.Config.Open.
func (s *Shelf) Upload(ctx context.Context, key blob.Key, class traffic.Class) (bulk.Body, int64, error) {
	part := s.arrivingBody(key) // first, for it may become whole and leave the hand at any moment
	handle, err := s.open(ctx, wanted{key, schedule.OfRead(class)}, toSend)
	switch {
	case part == nil && err != nil:
		return nil, 0, err
	case err != nil:
		handle = part
	case part != nil:
		part.Close()
	}
	return chain{handle}, blob.ChainSize(handle.Size()), nil
}

// A chain is a body in the form in which it travels.
type chain struct{ *Handle }

// ReadAt goes on into the links, which the transport asks for only once the body is whole.
func (c chain) ReadAt(p []byte, offset int64) (int, error) {
	if past := offset - blob.ChainSize(c.Size()); past >= 0 {
		return bytes.NewReader(c.Links().Bytes()).ReadAt(p, past)
	}
	return c.ReadChainAt(p, offset)
}
