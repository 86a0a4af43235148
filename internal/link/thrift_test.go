package link_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"driftwood/internal/link"
)

// wireBytes counts the IP bytes of all that was ever sent.
func (w *world) wireBytes() (sum int) {
	for _, p := range w.record {
		sum += link.Cost(p.to, p.bytes)
	}
	return sum
}

// challengedCall returns a caller whose callee has just started, with the response to its challenge in hand.
func challengedCall(w *world, texts ...string) (a, b *node, response packet) {
	a, b = w.pair()
	b.restart()
	for _, text := range texts {
		a.say(b, text)
	}
	w.bring(w.take()...)
	w.bring(w.take()...)
	return a, b, w.take()[0]
}

func TestBothEndsCountEveryByteOfAChallengedHandshake(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	b.restart()
	hello := a.say(b, "question?")
	w.settle()
	welcome := w.record[len(w.record)-1]
	if caller, callee := hello+a.lastFrom.Cost, b.lastFrom.Cost+link.Cost(welcome.to, welcome.bytes); caller != w.wireBytes() || callee != caller {
		t.Errorf("of %d bytes the caller counts %d, and the callee %d", w.wireBytes(), caller, callee)
	}
}

func TestOneResponseBringsEveryChallengedMessageOnce(t *testing.T) {
	w := newWorld(t)
	_, b, response := challengedCall(w, "1", "2", "3")
	w.bring(response, response)
	w.settle()
	b.expect("1", "2", "3")
}

func TestAResponseIsGoodOnlyUnchangedFromItsAddressAndInTime(t *testing.T) {
	w := newWorld(t)
	_, b, response := challengedCall(w, "hello")
	for i := range response.bytes {
		changed := bytes.Clone(response.bytes)
		changed[i] ^= 0x41
		w.expectHarmless(packet{response.from, response.to, changed})
		w.expectHarmless(packet{response.from, response.to, response.bytes[:i]})
	}
	w.expectHarmless(packet{stranger, response.to, response.bytes})
	w.bring(response)
	b.expect("hello")

	w = newWorld(t)
	_, _, response = challengedCall(w, "hello")
	w.now += 4 * time.Second
	w.expectHarmless(response)
}

func TestARetryMakesUpForALostResponse(t *testing.T) {
	w := newWorld(t)
	a, b, _ := challengedCall(w, "lost")
	a.ask(b, direct)
}

func TestCallersBeyondThoseThatAreHeldSayHelloAgain(t *testing.T) {
	w := newFakeWorld(t)
	busy, members := w.crowd()
	busy.restart()
	for _, m := range members {
		m.say(busy, "?")
	}
	if trips := w.settle(); trips != challenged || len(busy.inbox) != len(members) {
		t.Errorf("%d trips brought %d messages", trips, len(busy.inbox))
	}
}

func TestAHelloGetsOneWelcomeAndMoreOnlyIfThatIsLost(t *testing.T) {
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost is ", lost), func(t *testing.T) {
			w := newWorld(t)
			a, b := w.pair()
			a.say(b, "hello")
			w.bring(w.take()...)
			if lost {
				w.take()
			}
			if cost := b.say(a, "1"); cost > 28+link.Overhead {
				t.Errorf("a second datagram cost %d bytes", cost)
			}
			b.say(a, "2")
			w.settle()
			a.expect("1", "2")
			if n := b.Stats().Handshakes; n != 1 {
				t.Errorf("%d handshakes", n)
			}
		})
	}
}

func TestACallerThatRestartsBeforeItsWelcomeIsCalledAfresh(t *testing.T) {
	w := newWorld(t)
	a, b := w.pair()
	a.say(b, "hello")
	w.bring(w.take()...)
	w.take()
	a.restart()
	b.say(a, "still there")
	w.settle()
	a.expect("still there")
}

func TestACertificateIsCheckedOnceWhileItHasASession(t *testing.T) {
	w := newWorld(t)
	suite := &countingSuite{Suite: w.suite}
	w.suite = suite
	a, b := w.pair()
	expectChecks := func(what string, want int) {
		t.Helper()
		if suite.verified != want {
			t.Errorf("%s took %d checks, want %d", what, suite.verified, want)
		}
		suite.verified, b.inbox = 0, nil
	}
	for range 3 {
		a.say(b, "hello")
	}
	w.bring(w.take()...)
	expectChecks("three hellos", 1+3)
	w.settle()
	expectChecks("their welcomes", 2)
	b.restart()
	w.now += time.Minute
	a.ask(b, bounced)
	expectChecks("meeting a restarted peer", 2+1)
}
