package names

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/ring"
)

// refusing refuses one of a member's notes, and keeps it to turn up later.
type refusing struct {
	course.Store
	mu     sync.Mutex
	before int // the notes that are still to be taken first
	turnUp func()
}

func (s *refusing) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before--
	if s.before != -1 {
		return s.Store.PostNote(ctx, label, serial, text)
	}
	s.turnUp = func() { s.Store.PostNote(context.Background(), label, serial, text) }
	return client.ErrRetryLater
}

func TestARefusedClaimBlocksNoCourseOnceItsAuthorUsesItsFullName(t *testing.T) {
	const notesOfAFirstEdition = 5
	for before := range notesOfAFirstEdition {
		inWorld(t, func(w world) {
			first, second := w.member(true), w.member(true)
			store := &refusing{Store: first.Store, before: before}
			first.Store = store
			if _, err := first.Publish(w.Context(), algebra, blob.Key{9}); err == nil {
				w.Fatalf("note %d was not refused", before)
			}
			w.Outage(w.notesOf(store.turnUp)...)
			w.WriteOff() // so that a quorum answers without it
			_, err := second.Publish(w.Context(), algebra, blob.Key{2})
			w.Return()
			w.publish(first, algebra.by(first.Self.ID), 1)
			w.publish(second, algebra.by(second.Self.ID), 2)

			switch hadWon := before >= winningLead; {
			case hadWon && errors.Is(err, client.ErrConflict):
				w.expect(algebra, 1)
			case !hadWon && err == nil:
				w.expect(algebra, 2)
			default:
				w.Errorf("after note %d was refused, the second publisher got %v", before, err)
			}
		})
	}
}

// fickle is as unkind as a Store may be. Calls are slow, and a note that was refused shows in some listings and not in others.
type fickle struct {
	course.Store
	*luck
	self ring.ID
}

type luck struct {
	mu        sync.Mutex
	random    *rand.Rand
	refused   []blob.Key
	claimants map[ring.ID]bool
}

func (l *luck) draw(n int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.random.IntN(n)
}

func (l *luck) dawdle() { time.Sleep(time.Duration(l.draw(1000)<<l.draw(13)) * time.Microsecond) }

func (s fickle) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	s.dawdle()
	defer s.dawdle()
	s.mu.Lock()
	defer s.mu.Unlock()
	if label == claimsLabel(algebra.Title) {
		s.claimants[s.self] = true
	}
	if s.random.IntN(5) > 0 {
		return s.Store.PostNote(context.Background(), label, serial, text)
	}
	s.refused = append(s.refused, blob.NoteKey(blob.NewNote(blob.LabelFor(label), s.self, serial, text)))
	return client.ErrRetryLater
}

func (s fickle) Notes(ctx context.Context, label string, from ring.ID) (course.Listing, error) {
	s.dawdle()
	defer s.dawdle()
	listing, err := s.Store.Notes(ctx, label, from)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range s.refused {
		if s.random.IntN(2) == 0 {
			listing.Keys = append(listing.Keys, key)
		}
	}
	listing.Keys = blob.NotesPage(blob.LabelFor(label).FirstKey(from), listing.Keys)
	return listing, err
}

func TestExactlyOneOfManyRacersEverClaimsWhicheverCallsFail(t *testing.T) {
	seeds := uint64(500)
	if testing.Short() {
		seeds = 100
	}
	for seed := range seeds {
		inWorld(t, func(w world) {
			shared := &luck{random: rand.New(rand.NewPCG(seed, 0)), claimants: map[ring.ID]bool{}}
			var racers sync.WaitGroup
			for i := range ring.ID(2 + seed%3) {
				racer := New(Config{Store: fickle{w.As(1 + i), shared, 1 + i}, Node: w.Store})
				racer.Self.ID = 1 + i
				racers.Go(func() {
					err := client.ErrRetryLater
					for tries := 0; tries < 30 && errors.Is(err, client.ErrRetryLater); tries++ {
						err = racer.bid(w.Context(), algebra.Title, course.Listing{})
					}
					if err == nil {
						racer.post(w.Context(), claimsLabel(algebra.Title), 0, nil)
					}
				})
			}
			racers.Wait()
			synctest.Wait()
			if len(shared.claimants) != 1 {
				w.Fatalf("seed %d: %d have claimed the title", seed, len(shared.claimants))
			}
		})
	}
}

func TestATitleThatWasWonAndNeverClaimedIsFreedByTakingTheBidDown(t *testing.T) {
	inWorld(t, func(w world) {
		vanished, lecturer := w.member(true), w.member(true)
		bids := w.notesOf(func() { vanished.bid(w.Context(), algebra.Title, course.Listing{}) })
		if _, err := lecturer.Publish(w.Context(), algebra, blob.Key{1}); !errors.Is(err, client.ErrConflict) {
			w.Fatal(err)
		}
		w.TakeDown(bids[0])
		w.publish(lecturer, algebra, 1)
		w.expect(algebra, 1)
	})
}
