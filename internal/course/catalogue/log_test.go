package catalogue

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/ring"
)

func (w world) countCalls() *atomic.Int64 {
	synctest.Wait()
	var calls atomic.Int64
	w.Before(func(coursetest.Call) error {
		calls.Add(1)
		return nil
	})
	return &calls
}

func (w world) checkpoint() checkpoint { return w.as(1).newDescent().newest(w.Context()) }

func TestANodeMakesNoCallUnlessSomebodyPublishesOrSearches(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member()
		w.publish(alice, "algebra", "Groups")
		w.expect(w.member(), "groups", "algebra")
		calls := w.countCalls()
		w.member()
		w.start(w.Context(), alice.names.Config)
		time.Sleep(30 * 24 * time.Hour)
		if calls.Load() > 0 {
			w.Errorf("they made %d", calls.Load())
		}
	})
}

func TestANewcomerReadsACheckpointAndNotTheLog(t *testing.T) {
	inWorld(t, func(w world) {
		regular, filled, published := w.member(), uint32(0), 0
		for _, batches := range []uint32{3, 1, 14, 1, 260, 1} { // past the ends of every tier
			w.fill(filled, batches)
			filled += batches
			w.must(w.as(1).fold(w.Context()))
			w.must(w.as(2).fold(w.Context()))
			published++
			w.publish(w.member(), fmt.Sprint("course-", published), "")
			w.expectCount(regular, int(filled)*batchAuthors+published)

			calls := w.countCalls()
			w.expectCount(w.member(), int(filled)*batchAuthors+published)
			if calls.Load() > 40 || w.checkpoint().end != filled-1 {
				w.Errorf("after %d batches a newcomer makes %d calls, from checkpoint %d", filled, calls.Load(), w.checkpoint().end)
			}
		}
	})
}

func TestACheckpointTakesTwoMembers(t *testing.T) {
	inWorld(t, func(w world) {
		w.fill(0, 3)
		for _, end := range []uint32{2, 3, 1 << 20} {
			w.must(w.as(1).newDescent().post(w.Context(), checkpoint{end: end}))
		}
		w.publish(w.member(), "first", "")
		student := w.member()
		w.expectCount(student, 3*batchAuthors+1)

		w.must(w.as(2).newDescent().post(w.Context(), checkpoint{end: 3}))
		deceived := w.member()
		w.expectCount(deceived, 1)
		w.Revoke(2)
		time.Sleep(distrustAfter)
		w.expectCount(deceived, 3*batchAuthors+1)
	})
}

func TestWhatIsLostShowsAsIncompleteUntilPublishersHaveMendedIt(t *testing.T) {
	inWorld(t, func(w world) {
		twoFold := func() {
			w.must(w.as(1).fold(w.Context()))
			w.must(w.as(2).fold(w.Context()))
		}
		expectIncomplete := func(at *Catalogue, total int) {
			w.Helper()
			if found := w.search(at, ""); found.Freshness != Incomplete || found.Total != total {
				w.Fatalf("it finds %d, with freshness %v", found.Total, found.Freshness)
			}
		}
		w.fill(0, 4)
		twoFold()
		regular := w.member()
		w.expectCount(regular, 4*batchAuthors)
		w.Outage(w.Keys()...)
		expectIncomplete(regular, 4*batchAuthors)
		expectIncomplete(w.member(), 0)
		w.Return()

		w.SetCopies(w.checkpoint().tiers[0][0], 0)
		expectIncomplete(w.member(), batchAuthors)
		twoFold()
		w.expectCount(w.member(), 4*batchAuthors)

		w.SetCopies(w.as(1).batch(w.Context(), 3).Keys[0], 0)
		expectIncomplete(w.member(), 4*batchAuthors-1)
		w.fill(4, maxDelay+1)
		twoFold()
		w.expectCount(w.member(), (5+maxDelay)*batchAuthors-1)
	})
}

// wanting notes which members have put or verified each blob.
type wanting struct {
	course.Store
	id ring.ID
	by map[blob.Key][]ring.ID
}

func (s wanting) Put(ctx context.Context, key blob.Key, body []byte) error {
	s.by[key] = append(s.by[key], s.id)
	return s.Store.Put(ctx, key, body)
}

func (s wanting) Verify(ctx context.Context, keys []blob.Key) ([]blob.Key, error) {
	for _, key := range keys {
		s.by[key] = append(s.by[key], s.id)
	}
	return s.Store.Verify(ctx, keys)
}

func TestItStaysWholeWhenThePutsOfMembersWhoHaveLeftAreFreed(t *testing.T) {
	inWorld(t, func(w world) {
		wanted := map[blob.Key][]ring.ID{}
		as := func(id ring.ID) network {
			store := wanting{w.As(id), id, wanted}
			return network{store, store, w.Store, id}
		}
		w.fill(0, 18)
		w.must(errors.Join(as(1).fold(w.Context()), as(2).fold(w.Context())))
		for i, leaver := range []ring.ID{1, 2} { // one after the other, so that the signposts are kept up
			w.fill(18+uint32(i), 1)
			w.must(errors.Join(as(3).fold(w.Context()), as(4).fold(w.Context())))
			w.Revoke(leaver)
		}
		var many []Card
		for i := range 200 {
			many = append(many, madeUp(5, fmt.Sprint("course-", i), names.About{}))
		}
		text, err := as(5).noteOf(w.Context(), newDrawer(5, many))
		w.must(errors.Join(err, w.As(5).PostNote(w.Context(), batchLabel(20), 1, text)))
		w.Revoke(5)

		w.Before(func(call coursetest.Call) error {
			if by := wanted[call.Key]; len(by) > 0 && !slices.Contains(by, 3) && !slices.Contains(by, 4) {
				return client.ErrFreed
			}
			return nil
		})
		w.expectCount(w.member(), 20*batchAuthors)
	})
}

func TestNoCourseIsMissedWhenManyPublishAtOnceAndCallsFail(t *testing.T) {
	inWorld(t, func(w world) {
		const count = 10 * batchAuthors
		var publishers []*Catalogue
		for i := range count {
			publishers = append(publishers, w.member())
			_, err := publishers[i].names.Publish(w.Context(), names.Name{Title: fmt.Sprint("course-", i)}, randomKey())
			w.must(err)
		}
		w.Before(func(call coursetest.Call) error {
			time.Sleep(rand.N(200 * time.Millisecond))
			if call.Method == "PostNote" && rand.N(10) == 0 { // the log moves on meanwhile, and is folded
				time.Sleep(rand.N(time.Minute))
			}
			if rand.N(30) == 0 {
				return client.ErrRetryLater
			}
			return nil
		})
		var all sync.WaitGroup
		for _, publisher := range publishers {
			all.Go(func() {
				time.Sleep(rand.N(time.Minute))
				publisher.Announce(w.Context())
			})
		}
		all.Wait()
		time.Sleep(5 * time.Minute)
		w.Before(nil)
		time.Sleep(2 * longestPause)
		w.expectCount(w.member(), count)
		if w.checkpoint().end == 0 {
			w.Error("nothing was folded")
		}
	})
}

// An earlier version leaves the same as a crash does: editions that the node remembers, and has not announced.
func TestCoursesThatWereNotAnnouncedAreAtTheNextStart(t *testing.T) {
	inWorld(t, func(w world) {
		config, student := w.config(), w.member()
		_, err := names.New(config).Publish(w.Context(), names.Name{Title: "tides-101"}, randomKey())
		w.must(err)
		w.expect(student, "tides")
		w.expect(student, "Tides-101", "tides-101")

		w.Outage()
		w.start(w.Context(), config)
		time.Sleep(time.Hour)
		w.Return()
		time.Sleep(longestPause)
		w.expect(student, "tides", "tides-101")
	})
}

func TestAPublisherHasItsCoursesOnANewMachineAndAnOldDiskUndoesNothing(t *testing.T) {
	inWorld(t, func(w world) {
		old := w.config()
		ctx, stop := context.WithCancel(w.Context())
		alice := w.start(ctx, old)
		w.publish(alice, "first", "")
		ended := w.publish(alice, "ended", "")
		w.change(alice)(alice.names.Revise(ctx, names.Name{Title: "secret-exam"}, names.Revision{Key: &blob.Key{1}, Unlisted: new(true)}))
		stop()

		fresh := old
		fresh.Disk = w.config().Disk
		alice = w.start(w.Context(), fresh)
		w.change(alice)(alice.names.Withdraw(w.Context(), ended.Name, nil))
		cards, complete, _ := alice.Own(w.Context())
		if got := slices.Sorted(slices.Values(namesOf(Results{Cards: cards}))); !complete || !slices.Equal(got, []string{"ended", "first", "secret-exam"}) {
			w.Errorf("her new machine lists %v", got)
		}
		time.Sleep(time.Minute)
		w.publish(w.start(w.Context(), old), "third", "")
		w.expect(w.member(), "", "third", "first")
	})
}

func TestADrawerIsGivenUpOnlyIfItIsLost(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		inWorld(t, func(w world) {
			config := w.config()
			ctx, stop := context.WithCancel(w.Context())
			old := w.start(ctx, config)
			w.publish(old, "algebra", "")
			drawers, _ := old.announcer.open.versions(ctx)
			stop()
			w.Before(func(call coursetest.Call) error {
				switch {
				case call.Method != "ReadNote" || call.Key != drawers[0]:
					return nil
				case isLost:
					return client.ErrLost
				}
				return client.ErrRetryLater
			})

			time.Sleep(time.Minute)
			config.Disk = w.config().Disk
			fresh := w.start(w.Context(), config)
			_, err := fresh.names.Publish(w.Context(), names.Name{Title: "topology"}, randomKey())
			w.must(err)
			if err := fresh.Announce(w.Context()); isLost {
				w.must(err)
				w.expect(w.member(), "topo", "topology")
				return
			}
			time.Sleep(time.Hour)
			w.Before(nil)
			time.Sleep(longestPause)
			w.expect(w.member(), "", "topology", "algebra")
		})
	}
}

func TestTwoMachinesThatAnnounceAtOnceDropNoCourse(t *testing.T) {
	for range 10 {
		inWorld(t, func(w world) {
			config := w.config()
			var machines []*Catalogue
			for _, title := range []string{"algebra", "topology"} {
				config.Disk = w.config().Disk
				machine := w.start(w.Context(), config)
				_, err := machine.names.Publish(w.Context(), names.Name{Title: title}, randomKey())
				w.must(err)
				machines = append(machines, machine)
			}
			w.Before(func(coursetest.Call) error {
				time.Sleep(rand.N(100 * time.Millisecond))
				return nil
			})
			for _, machine := range machines {
				go machine.Announce(w.Context())
			}
			time.Sleep(time.Hour)
			w.Before(nil)
			w.expectCount(w.member(), 2)
		})
	}
}
