package core

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/link/fake"
	"driftwood/internal/peer"
	"driftwood/internal/storage"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

const patience = 8 * time.Second

var (
	key           = blob.KeyOf(nil)
	errUnanswered = errors.New("no answer yet")
)

// A bench is a node whose searches end when the test says so.
type bench struct {
	*Node
	t         *testing.T
	ends      []func(peer.Time, blobs.Got) // one for each search that was begun
	wireTime  time.Duration
	cancelled int
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, Node: New(0, Config{
		Link: fake.Config(1, "north", 1), Storage: new(storage.Config),
		Send: func(netip.AddrPort, []byte) {}, NewRand: func() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) },
	})}
	b.find = func(_ peer.Time, _ blob.Key, done func(peer.Time, blobs.Got)) blobs.Pending {
		b.ends = append(b.ends, done)
		return blobs.Pending{
			Unanswered: func() bool { return true },
			WireTime:   func() time.Duration { return b.wireTime },
			Cancel:     func(now peer.Time, why error) { b.cancelled++; done(now, blobs.Got{Err: why}) },
		}
	}
	return b
}

type client struct {
	Reader
	err error
}

func (b *bench) get(key blob.Key) *client {
	c := &client{err: errUnanswered}
	c.Reader = Reader{Key: key, Class: admission.Get, Deadline: patience, Done: func(_ peer.Time, got blobs.Got) {
		if c.err != errUnanswered {
			b.t.Errorf("a second answer: %v", got.Err)
		}
		c.err = got.Err
	}}
	b.Get(0, &c.Reader)
	return c
}

func (b *bench) expect(c *client, want error) {
	b.t.Helper()
	if !errors.Is(c.err, want) {
		b.t.Fatalf("got %v, want %v", c.err, want)
	}
}

func TestReadersOfOneKeyShareOneSearch(t *testing.T) {
	b := newBench(t)
	first, second := b.get(key), b.get(key)
	first.Leave(0)
	b.ends[0](0, blobs.Got{})
	b.alarms.Ring(patience)
	b.expect(first, errUnanswered)
	b.expect(second, nil)
	if len(b.ends) != 1 {
		t.Errorf("%d searches", len(b.ends))
	}
}

func TestASearchEndsWithItsLastReader(t *testing.T) {
	b := newBench(t)
	first, second := b.get(key), b.get(key)
	first.Leave(0)
	if b.cancelled != 0 {
		t.Fatal("it was cancelled while a reader waited")
	}
	second.Leave(0)
	second.Leave(0)
	if b.cancelled != 1 {
		t.Fatalf("it was cancelled %d times", b.cancelled)
	}
	third := b.get(key)
	b.ends[1](0, blobs.Got{})
	b.expect(second, errUnanswered)
	b.expect(third, nil)
}

func TestANotFoundFromBeforeThePutIsNotPassedOn(t *testing.T) {
	for _, verdict := range []error{env.ErrNotFound, env.ErrGapAfterReboots, env.ErrGapAfterWriteOff} {
		b := newBench(t)
		early, late, later := b.get(key), b.get(key), b.get(key)
		b.ends[0](0, blobs.Got{Err: verdict})
		b.expect(early, verdict)
		b.expect(late, errUnanswered)
		b.ends[1](0, blobs.Got{Err: verdict})
		b.expect(late, verdict)
		b.expect(later, verdict)
	}
}

// Waiting for the orders, for an earlier search and for its own, a get could add up to 18 s.
func TestAGetIsAnsweredHoweverLongItsSearchesTake(t *testing.T) {
	b := newBench(t)
	b.get(key)
	late := b.get(key)
	b.ends[0](patience-time.Second, blobs.Got{Err: env.ErrNotFound})
	b.alarms.Ring(patience)
	b.expect(late, ErrTooSlow)
	b.ends[1](patience, blobs.Got{})
}

func TestAReaderOutstaysItsDeadlineOnlyWhileItsBodyMayComeInTime(t *testing.T) {
	for _, then := range []time.Duration{0, 2 * time.Second} { // the transfer fails, or takes too long
		b := newBench(t)
		reader := b.get(key)
		b.wireTime = 2 * time.Second
		b.alarms.Ring(patience)
		b.expect(reader, errUnanswered)
		b.wireTime = then
		b.alarms.Ring(patience + max(then, overtimeStep))
		b.expect(reader, ErrTooSlow)
	}
}

func TestATakedownOvertakesASearch(t *testing.T) {
	b := newBench(t)
	reader := b.get(key)
	b.Storage.Inventory.Ban(key)
	b.ends[0](0, blobs.Got{})
	b.expect(reader, env.ErrGone)
}

func TestAFullNodeBeginsNoSearchButSharesThoseThatItHas(t *testing.T) {
	b := newBench(t)
	for i := range maxSearches {
		b.get(blob.Key{byte(i), byte(i >> 8)})
	}
	b.expect(b.get(key), ErrOverloaded)
	b.expect(b.get(blob.Key{}), errUnanswered)
}

func TestOnlyAnOverloadShedsALateSearchAndOnlyOneThatNothingHasComeOf(t *testing.T) {
	for name, c := range map[string]struct {
		lag, wireTime time.Duration
		class         admission.Class
		want          error
	}{
		"an overload":       {time.Second, 0, admission.Get, ErrOverloaded},
		"a busy machine":    {200 * time.Millisecond, 0, admission.Get, errUnanswered},
		"a body on its way": {time.Second, time.Second, admission.Get, errUnanswered},
		"a player":          {time.Second, 0, admission.Stream, errUnanswered},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			reader := b.get(key)
			b.wireTime, reader.Class = c.wireTime, c.class
			for now := inTime / 2; now < inTime; now += 200 * time.Millisecond {
				b.peers.NoteLag(now, c.lag)
			}
			b.alarms.Ring(inTime)
			b.expect(reader, c.want)
		})
	}
}
