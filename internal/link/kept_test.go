package link_test

import (
	"strings"
	"testing"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/link/fake"
	"driftwood/internal/member"
)

// labs returns two members that keep their sessions, and have one.
func (w *world) labs() (a, b *node) {
	a, b = w.add("north"), w.start(w.issue(member.Terms{Campus: strings.Repeat("s", member.MaxCampusName), MayStore: true}))
	for _, n := range []*node{a, b} {
		n.records = new(fake.Records)
		n.restart()
	}
	w.now += time.Minute
	a.ask(b, 2)
	a.ask(b, 2)
	return a, b
}

func TestASessionOutlivesTheProcessesAtBothEnds(t *testing.T) {
	w := newWorld(t)
	a, b := w.labs()
	before := a.lastFrom
	for range 3 {
		a.restart()
		b.restart()
		a.ask(b, 2)
		b.ask(a, 2)
	}
	if opened := a.Stats().Handshakes + b.Stats().Handshakes; opened > 0 || b.Stats().Resumed != 1 {
		t.Errorf("%d sessions were opened, and %d resumed", opened, b.Stats().Resumed)
	}
	if got := a.lastFrom; got.Contact != before.Contact || got.CampusName != before.CampusName || !got.MayStore || got.MayPublish {
		t.Errorf("the peer was %+v, and is %+v", before, got)
	}
}

func TestARestartRepeatsNoNonceAndTakesNoReplay(t *testing.T) {
	w := newWorld(t)
	a, b := w.labs()
	for range 3 {
		a.say(b, "secret") // the last thing that either does is to send, or to receive
		w.settle()
		b.expect("secret")
		a.restart()
		b.restart()
		for _, p := range w.record {
			w.expectHarmless(p)
		}
	}
}

func TestOnlyASoundRecordOfALiveSessionIsResumed(t *testing.T) {
	for name, spoil := range map[string]func(w *world, a, b *node){
		"torn":                func(_ *world, _, b *node) { b.records.(*fake.Records).At(1)[46]++ },
		"idle":                func(w *world, _, _ *node) { w.now += time.Hour },
		"revoked":             func(_ *world, a, b *node) { b.Revoke(a.credential.ID) },
		"another certificate": func(w *world, _, b *node) { b.credential = w.issue(member.Terms{Campus: "south"}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a, b := w.labs()
			spoil(w, a, b)
			if b.restart(); b.Stats().Sessions > 0 || b.records.Get(1) != (link.Record{}) {
				t.Error("the session, or its key, is still there")
			}
		})
	}
}

func TestARestartedLabChallengesOnlyHellosThatItMayHaveTaken(t *testing.T) {
	w := newWorld(t)
	_, b := w.labs()
	early, late := w.add("east"), w.add("west")
	early.say(b, "once")
	hello := w.take()
	w.bring(hello...)
	b.expect("once")
	w.take()
	w.now += time.Second
	b.restart()
	w.expectHarmless(hello[0])
	late.ask(b, 2)
}
