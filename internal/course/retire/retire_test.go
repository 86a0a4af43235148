package retire_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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
	"driftwood/internal/course/publish"
	"driftwood/internal/course/retire"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/tag"
)

// world has one course, and keepers that free a blob the moment that its stamp is released, and free is called.
type world struct {
	*testing.T
	*coursetest.Store
	issuer member.Issuer
	name   names.Name
	owner  *machine

	mu     sync.Mutex
	stamps map[blob.Key]tag.Stamp
	floor  tag.Stamp
	freed  map[blob.Key]bool
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, Store: coursetest.NewStore(), issuer: member.NewIssuer(), stamps: map[blob.Key]tag.Stamp{}, freed: map[blob.Key]bool{}}
		w.owner = w.member()
		w.name = w.owner.OwnUnlessFull(names.Name{Title: "algebra"})
		test(w)
		time.Sleep(3 * time.Hour) // for the jobs that nobody waits for
	})
}

type stamping struct {
	*coursetest.Store
	w *world
}

func (s stamping) stamp(ctx context.Context, keys ...blob.Key) (kept []blob.Key) {
	claim, _ := tag.ParseClaim(strings.TrimSuffix(client.TagOf(ctx), client.Unread))
	s.w.mu.Lock()
	defer s.w.mu.Unlock()
	for _, key := range keys {
		if !s.w.freed[key] {
			s.w.stamps[key], kept = max(s.w.stamps[key], cmp.Or(claim.Stamp, tag.ForEver)), append(kept, key)
		}
	}
	return kept
}

func (s stamping) Put(ctx context.Context, key blob.Key, body []byte) error {
	err := s.Store.Put(ctx, key, body)
	if err == nil {
		s.w.mu.Lock()
		delete(s.w.freed, key)
		s.w.mu.Unlock()
		s.stamp(ctx, key)
	}
	return err
}

func (s stamping) Verify(ctx context.Context, keys []blob.Key) ([]blob.Key, error) {
	safe, err := s.Store.Verify(ctx, keys)
	return s.stamp(ctx, safe...), err
}

func (s stamping) Get(ctx context.Context, key blob.Key, limit int64) ([]byte, error) {
	body, err := s.Store.Get(ctx, key, limit)
	if s.w.isFreed(key) {
		return nil, client.ErrFreed
	}
	return body, err
}

func (w *world) isFreed(key blob.Key) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.freed[key]
}

func (w *world) free() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for key, stamp := range w.stamps {
		if stamp < w.floor {
			w.freed[key] = true
			delete(w.stamps, key)
		}
	}
}

type machine struct {
	*names.Registry
	*retire.Retirer
	tagger *course.Tagger
	w      *world
}

func (w *world) member() *machine {
	return w.start(w.issuer.Issue(member.Terms{Campus: "north", MayPublish: true}))
}

func (w *world) start(self member.Credential) *machine {
	store := stamping{w.As(self.ID), w}
	library := course.NewLibrary(store)
	tagger := course.NewTagger(library)
	registry := names.New(names.Config{Store: store, Node: w.Store, Self: self, Disk: vfs.SmallFiles{FS: vfs.NewMem(1 << 30), Dir: "editions"}, Tag: tagger.Tag})
	return &machine{registry, retire.New(registry, library, func(_ context.Context, _ tag.Course, below tag.Stamp) (client.Released, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.floor = max(w.floor, below)
		return client.Released{}, nil
	}), tagger, w}
}

// upload stores a folder with one file, as a publisher does.
func (m *machine) upload(claim tag.Claim, text string) (blob.Key, error) {
	result, err := publish.Stream(client.WithTag(m.w.Context(), claim.String()), m.Store, "notes", strings.NewReader(text), publish.Options{})
	if err == nil {
		m.tagger.Tagged(result.Root.Key, claim)
	}
	return result.Root.Key, err
}

func (m *machine) publish(text string) (names.Resolved, error) {
	key, err := m.upload(m.NextClaim(m.w.Context(), m.w.name), text)
	if err != nil {
		return names.Resolved{}, err
	}
	return m.Publish(m.w.Context(), m.w.name, key)
}

func (m *machine) finish(record uint32) error {
	for {
		if isReleased, err := m.Finish(m.w.Context(), m.w.name, record); isReleased || err != nil {
			return err
		}
	}
}

func (m *machine) retire(which names.Which) error {
	record, err := m.Retire(m.w.Context(), m.w.name, which, nil)
	if err != nil {
		return err
	}
	return m.finish(record.Number)
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) publish(texts ...string) (editions []names.Resolved) {
	w.Helper()
	for _, text := range texts {
		edition, err := w.owner.publish(text)
		w.must(err)
		editions = append(editions, edition)
	}
	return editions
}

// expectFreed frees what is dead. Each letter stands for the file with that text.
func (w *world) expectFreed(want string) {
	w.Helper()
	w.free()
	got := slices.DeleteFunc([]byte("abcdefgh"), func(text byte) bool { return !w.isFreed(blob.KeyOf([]byte{text})) })
	if string(got) != want {
		w.Errorf("the files %q are freed, want %q", got, want)
	}
}

func TestARetirementFreesWhatWasWithdrawnAndNothingElse(t *testing.T) {
	for name, test := range map[string]struct {
		names.Which
		going []uint32
		freed string
	}{
		"before":            {names.Which{Before: 2}, []uint32{3, 1}, "ce"}, // edition 4 has the first one's files
		"an old edition":    {names.Which{Edition: 2}, []uint32{3, 2}, "bce"},
		"a withdrawn one":   {names.Which{Edition: 3}, []uint32{3}, "ce"},
		"one with a twin":   {names.Which{Edition: 1}, []uint32{4, 3, 1}, "ace"},
		"the newest":        {names.Which{Edition: 5}, []uint32{6, 5, 3}, "cde"},
		"all but the last":  {names.Which{Before: 6}, []uint32{5, 4, 3, 2, 1}, "abce"},
		"the course itself": {names.Which{All: true}, []uint32{6, 5, 4, 3, 2, 1}, "abcde"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.publish("a", "b", "c", "a", "d")
				_, err := w.owner.WithdrawEdition(w.Context(), w.name, 3, nil)
				w.must(err)
				_, err = w.owner.upload(w.owner.NextClaim(w.Context(), w.name), "e") // and never names it
				w.must(err)
				plan, err := w.owner.Plan(w.Context(), w.name, test.Which)
				w.must(err)
				w.expectFreed("")
				w.must(w.owner.retire(test.Which))
				w.expectFreed(test.freed)
				past, _, _, err := w.member().Ever(w.Context(), w.name)
				w.must(err)
				for what, editions := range map[string][]names.Past{"planned": plan.Going, "retired": slices.DeleteFunc(past, func(p names.Past) bool { return p.Retired.IsZero() })} {
					if !slices.EqualFunc(editions, test.going, func(p names.Past, number uint32) bool { return p.Number == number }) {
						t.Errorf("%s: %v, want %v", what, editions, test.going)
					}
				}
			})
		})
	}
}

func TestARevertUndoesARetirementUntilItsSpaceIsFreed(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.publish("a", "b", "c")
		w.must(w.owner.retire(names.Which{All: true}))
		if _, err := w.member().Resolve(w.Context(), w.name); !errors.Is(err, names.ErrWithdrawn) || !strings.Contains(err.Error(), "retired") {
			t.Errorf("by name it is %v", err)
		}
		_, err := w.owner.Publish(w.Context(), w.name, old[0].Key)
		w.must(err)
		w.expectFreed("bc")
		if _, err := w.owner.Publish(w.Context(), w.name, old[1].Key); !errors.Is(err, client.ErrFreed) || client.MayPass(err) {
			t.Errorf("after the wait a revert gets %v", err)
		}
		w.publish("b")
		w.expectFreed("c")
	})
}

func TestNothingIsReleasedWhileWhatStaysIsInDoubt(t *testing.T) {
	fileB := blob.KeyOf([]byte("b"))
	for name, harm := range map[string]func(*world, names.Resolved){
		"a lost manifest": func(w *world, e names.Resolved) { w.SetCopies(e.Key, 0) },
		"a lost file":     func(w *world, _ names.Resolved) { w.SetCopies(fileB, 0) },
		"a freed file":    func(w *world, _ names.Resolved) { w.freed[fileB] = true },
		"a lost record":   func(w *world, e names.Resolved) { w.SetCopies(e.Record, 0) },
		"no quorum":       func(w *world, _ names.Resolved) { w.Outage() },
		"a gap":           func(w *world, _ names.Resolved) { w.LeaveGap() },
	} {
		for _, early := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", before the record: ", early), func(t *testing.T) {
				inWorld(t, func(w *world) {
					staying := w.publish("a", "b", "c")[1]
					if early {
						harm(w, staying)
					}
					record, err := w.owner.Retire(w.Context(), w.name, names.Which{Before: 2}, nil)
					if !early {
						harm(w, staying)
					}
					if err == nil {
						err = w.owner.finish(record.Number)
					}
					if err == nil || w.floor != 0 {
						t.Errorf("stamps below %d are released: %v", w.floor, err)
					}
				})
			})
		}
	}
}

func TestDamageToWhatGoesStopsNoRetirement(t *testing.T) {
	inWorld(t, func(w *world) {
		editions := w.publish("a", "b", "c")
		w.SetCopies(editions[0].Key, 0)
		w.SetCopies(editions[0].Record, 0)
		w.TakeDown(blob.KeyOf([]byte("b")))
		w.must(w.owner.retire(names.Which{Before: 2}))
		w.expectFreed("ab")
	})
}

func TestOnlyTheProcessThatHadItAcknowledgedFinishesARetirement(t *testing.T) {
	inWorld(t, func(w *world) {
		w.publish("a", "b")
		record, err := w.owner.Retire(w.Context(), w.name, names.Which{Before: 2}, nil)
		w.must(err)
		restarted := w.start(w.owner.Self)
		for _, err := range []error{restarted.finish(record.Number), w.owner.finish(record.Number - 1), w.owner.finish(record.Number + 1)} {
			if !errors.Is(err, client.ErrPrecondition) {
				t.Errorf("Finish = %v", err)
			}
		}
		w.expectFreed("")
		w.must(restarted.retire(names.Which{Before: 2}))
		w.expectFreed("a")
	})
}

func TestTheUploadsOfACourseWithNoEditionAreRetired(t *testing.T) {
	inWorld(t, func(w *world) {
		bare := names.Name{Title: w.name.Title}
		_, err := w.owner.upload(w.owner.NextClaim(w.Context(), bare), "a")
		w.must(err)
		w.must(w.owner.retire(names.Which{All: true}))
		_, err = w.owner.upload(w.owner.NextClaim(w.Context(), bare), "b")
		w.must(err)
		w.expectFreed("a")
	})
}

func TestALostFileThatIsPublishedAgainWithADeadStampIsTaggedAnew(t *testing.T) {
	inWorld(t, func(w *world) {
		w.publish("a", "b")
		w.must(w.owner.retire(names.Which{Before: 2}))
		delete(w.stamps, blob.KeyOf([]byte("b")))
		key, err := w.owner.upload(tag.Claim{Course: w.name.Course(), Stamp: 1}, "b")
		w.must(err)
		_, err = w.owner.Publish(w.Context(), w.name, key)
		w.must(err)
		w.expectFreed("a")
	})
}

func TestARetiredEditionThatIsDamagedIsNotNamedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.publish("a", "b")[0]
		w.must(w.owner.retire(names.Which{Before: 2}))
		w.SetCopies(old.Key, 0) // its file would keep its dead stamp, and the manifest may come back
		if _, err := w.start(w.owner.Self).Publish(w.Context(), w.name, old.Key); !errors.Is(err, client.ErrConflict) {
			t.Errorf("a revert gets %v", err)
		}
	})
}

// Calls are delayed and fail at random, and whatever is dead is freed at once.
func TestNoAcknowledgedEditionThatIsListedIsEverFreed(t *testing.T) {
	var freed, checked int
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				c := chaos{world: w, random: rand.New(rand.NewPCG(seed, 0))}
				c.play()
				freed, checked = freed+len(w.freed), checked+c.check()
			})
		})
	}
	if t.Logf("%d blobs were freed, and %d editions checked", freed, checked); freed < 300 || checked < 300 {
		t.Error("that is too few to prove much")
	}
}

type chaos struct {
	*world
	randomMu     sync.Mutex
	random       *rand.Rand
	acknowledged sync.Map // editions, by their IDs
	newest       atomic.Uint32
	keys         sync.Map // by number
}

func (c *chaos) upTo(n int) int {
	c.randomMu.Lock()
	defer c.randomMu.Unlock()
	return c.random.IntN(n)
}

func (c *chaos) play() {
	assistant := c.member()
	c.note(c.owner.publish("first"))
	c.note(c.owner.Share(c.Context(), c.name, assistant.Self.ID, nil))
	c.Before(func(coursetest.Call) error {
		time.Sleep(time.Duration(c.upTo(20)*c.upTo(20)) * time.Millisecond)
		if c.free(); c.upTo(60) == 0 {
			return client.ErrRetryLater
		}
		return nil
	})
	var actors sync.WaitGroup
	for _, act := range []func(){
		func() { c.change(assistant) }, func() { c.change(c.owner) }, func() { c.retireSome(c.start(c.owner.Self)) },
	} {
		actors.Go(func() {
			for range 8 {
				time.Sleep(time.Duration(c.upTo(8000)) * time.Millisecond)
				act()
			}
		})
	}
	actors.Wait()
	time.Sleep(time.Hour)
	c.Before(nil)
	c.free()
}

func (c *chaos) note(e names.Resolved, err error) {
	if err == nil {
		c.acknowledged.Store(e.ID(), true)
		c.keys.Store(e.Number, e.Key)
		c.newest.Store(e.Number)
	}
}

func (c *chaos) someNumber() uint32 { return uint32(1 + c.upTo(int(c.newest.Load()))) }

func (c *chaos) change(m *machine) {
	if key, ok := c.keys.Load(c.someNumber()); ok && key != names.NoFiles && c.upTo(3) == 0 {
		c.note(m.Publish(c.Context(), c.name, key.(blob.Key)))
	} else {
		c.note(m.publish(string(bytes.Repeat([]byte{'x'}, 1+c.upTo(12)))))
	}
}

func (c *chaos) retireSome(m *machine) {
	which := []names.Which{{Before: c.someNumber()}, {Edition: c.someNumber()}, {}, {All: c.upTo(4) == 0}}[c.upTo(4)]
	record, err := m.Retire(c.Context(), c.name, which, nil)
	if c.note(record, err); err == nil && c.upTo(5) > 0 {
		_ = m.finish(record.Number) // it may be refused
	}
}

func (c *chaos) check() (checked int) {
	reader := c.member()
	past, _, _, err := reader.Ever(c.Context(), c.name)
	c.must(err)
	library := course.NewLibrary(reader.Store)
	for i, e := range past {
		if _, isAcknowledged := c.acknowledged.Load(e.ID()); e.Withdrawn || !isAcknowledged && i > 0 {
			continue
		}
		root, err := library.Root(c.Context(), e.Key)
		c.must(err)
		c.must(library.EachBlob(c.Context(), root, func(path string, key blob.Key, _ error) {
			if c.isFreed(key) {
				c.Errorf("%q of edition %d is freed", path, e.Number)
			}
		}))
		checked++
	}
	return checked
}
