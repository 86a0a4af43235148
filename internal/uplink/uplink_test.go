package uplink

import (
	"math"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Package pull has the tests with real transfers.

const ms, link = time.Millisecond, 8000

// useOf is a lab's that moves a rate for ClaimEvery, through a queue.
func useOf(rate float64, queue time.Duration, campuses ...peer.Campus) (u Use) {
	u.Moved = int(rate * ClaimEvery.Seconds())
	u.Arrived = u.Moved
	u.Meet(queue, campuses...)
	return u
}

type bench struct {
	Usher
	now peer.Time
}

// play has some labs claim for a while, and returns their last shares of what comes in.
func (b *bench) play(span time.Duration, uses ...Use) []float64 {
	shares := make([]float64, len(uses))
	for until := b.now + span; b.now < until; b.now += ClaimEvery {
		for i, u := range uses {
			shares[i] = b.Serve(b.now, ring.ID(i+1), Claim{ClaimEvery, [directions]Use{In: u}})[In]
		}
	}
	return shares
}

func fullLink() *bench {
	b := &bench{now: time.Hour}
	b.play(time.Second, useOf(link/2, 30*ms, 1), useOf(link/2, 30*ms, 2))
	return b
}

func isNear(rate, want float64) bool { return math.Abs(rate-want) <= 0.07*link }

func TestOnlyAQueueThatAllMeetShowsAFullLink(t *testing.T) {
	for name, c := range map[string]struct {
		uses []Use
		full bool
	}{
		"two campuses":          {[]Use{useOf(link/2, 30*ms, 1), useOf(link/2, 30*ms, 2)}, true},
		"one campus":            {[]Use{useOf(link/2, 30*ms, 1), useOf(link/2, 30*ms, 1)}, false},
		"a third that is clear": {[]Use{useOf(link/2, 30*ms, 1, 2), useOf(link/2, 0, 3)}, false},
		"a crawl":               {[]Use{useOf(leastPeak/2, 30*ms, 1, 2)}, false},
	} {
		if shares := new(bench).play(time.Second, c.uses...); shares[0] > 0 != c.full {
			t.Errorf("%s: the shares are %v", name, shares)
		}
	}
}

func TestAShortQueueFarBelowWhatTheLinkHasCarriedIsSomebodyElses(t *testing.T) {
	b := new(bench)
	b.play(time.Second, useOf(10*link, 0, 1))
	b.now += time.Minute
	for range 5 { // a queue that never ran down would end all shares anyway
		if shares := b.play(2*time.Second, useOf(link, 10*ms, 1, 2)); shares[0] != 0 {
			t.Errorf("the share is %v", shares[0])
		}
		b.play(step*2, useOf(link, 0, 1))
	}
	if shares := b.play(2*time.Second, useOf(link, 40*ms, 1, 2)); !isNear(shares[0], link) {
		t.Errorf("once the link has become narrow, the share is %v", shares[0])
	}
}

func TestTheOldestGetGoesFirstAndTheRestHaveWhatItLeaves(t *testing.T) {
	young, old, download := useOf(link*3/4, 10*ms, 1), useOf(link/4, 10*ms, 2), useOf(0, 10*ms, 3)
	young.Age, old.Age = 100*ms, time.Second
	shares := fullLink().play(3*ClaimEvery, young, old, download)
	if !isNear(shares[0], link*3/4) || !isNear(shares[1], link) || !isNear(shares[2], 0) || shares[2] == 0 {
		t.Errorf("the shares are %v", shares)
	}
}

func TestLongDownloadsShareAlike(t *testing.T) {
	greedy, starved, modest := useOf(link*0.7, 10*ms, 1), useOf(link*0.1, 10*ms, 2), useOf(link*0.2, 10*ms, 3)
	greedy.Held, starved.Held = true, true
	if shares := fullLink().play(3*ClaimEvery, greedy, starved, modest); !isNear(shares[0], link*0.4) || !isNear(shares[1], link*0.4) {
		t.Errorf("the shares are %v", shares)
	}
}

func TestALinkThatMeetsNoQueueAtItsPaceIsSoonLetGo(t *testing.T) {
	clear := useOf(link, 0, 3)
	clear.Held = true
	if shares := fullLink().play(1100*ms, clear); shares[0] != 0 {
		t.Errorf("the share is still %v", shares[0])
	}
}

// claimsIn counts those of a lab whose transfers go on for a while.
func claimsIn(span time.Duration, u Use, answer func(now peer.Time, l *Lab)) (claims int) {
	var l Lab
	l.Wake(time.Hour)
	for now := time.Hour; now < time.Hour+span; {
		_, send, next := l.Look(now, u, Use{})
		if send {
			claims++
			answer(now, &l)
		}
		now = next
	}
	return claims
}

func TestALabSeldomClaimsOnAClearLinkOrOfASilentUsher(t *testing.T) {
	const span = 10 * time.Second
	open := func(now peer.Time, l *Lab) { l.Hear(now, Share{}) }
	clear, queued := claimsIn(span, useOf(link, 0, 1), open), claimsIn(span, useOf(link, 30*ms, 1), open)
	unheard := claimsIn(span, useOf(link, 30*ms, 1), func(peer.Time, *Lab) {})
	if clear != int(span/askEvery) || unheard != clear || queued != int(span/ClaimEvery) {
		t.Errorf("it claims %d times on a clear link, %d in a queue, and %d with no answer", clear, queued, unheard)
	}
}

func TestAnUsherCannotStarveALabForLong(t *testing.T) {
	starved, heeded := useOf(100, 0, 1), 0
	starved.Held = true
	claims := claimsIn(time.Minute, starved, func(now peer.Time, l *Lab) {
		if l.Hear(now, Share{In: 100}) != (Share{}) {
			heeded++
		}
	})
	if heeded == 0 || heeded > claims/3 {
		t.Errorf("it heeds %d shares of %d", heeded, claims)
	}
}

func TestALimitLapsesAndForgivesWhenTheTurnComes(t *testing.T) {
	var l Limit
	l.Set(time.Hour, 1)
	if l.Take(time.Hour, 10); l.ReadyAt() != time.Hour+shareLife {
		t.Errorf("with no further share it is ready after %v", l.ReadyAt()-time.Hour)
	}
	if l.Set(time.Hour+ClaimEvery, link); l.ReadyAt() > time.Hour+ClaimEvery+2*ms {
		t.Errorf("with the whole link it is ready after %v", l.ReadyAt()-time.Hour)
	}
}

func FuzzClaims(f *testing.F) {
	var seed wire.Writer
	Claim{ClaimEvery, [directions]Use{useOf(link, 30*ms, 1, 2), useOf(link, 0)}}.Write(&seed)
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, message []byte) {
		var c, again Claim
		c.Read(wire.NewReader(message))
		var w wire.Writer
		c.Write(&w)
		if again.Read(wire.NewReader(w)); again != c {
			t.Fatalf("%+v comes back as %+v", c, again)
		}
		b := fullLink()
		share := b.Serve(b.now, 9, c)
		if rate := b.play(ClaimEvery, useOf(link, 0, 1))[0]; !(rate >= 0 && share[In] >= 0) {
			t.Fatalf("the shares are %v and %v", share, rate)
		}
		new(Share).Read(wire.NewReader(message))
	})
}

// The queue is TCP's, and runs down now and then. The lab sends all that it may.
func TestThePaceDoesNotSpiralDownInAQueueOfOthers(t *testing.T) {
	b, rate := new(bench), float64(link)
	for ; b.now < time.Minute; b.now += ClaimEvery {
		u := useOf(rate, 40*ms, 1, 2)
		if u.Held = rate < link; b.now%(2*time.Second) < step {
			u.Queue = 0
		}
		if share := b.Serve(b.now, 1, Claim{ClaimEvery, [directions]Use{Out: u}})[Out]; share > 0 {
			rate = min(share, link)
		}
	}
	if rate < link*3/4 || rate >= link {
		t.Errorf("the share is %.0f", rate)
	}
}

func TestALinkThatNarrowsAbruptlyIsGaugedAnewWithinTwoSeconds(t *testing.T) {
	b := new(bench)
	b.play(time.Second, useOf(10*link, 0, 1))
	if shares := b.play(2*time.Second, useOf(link, 40*ms, 1, 2)); !isNear(shares[0], link) {
		t.Errorf("the share is %v", shares[0])
	}
}
