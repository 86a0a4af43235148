package node

import (
	"testing"
	"time"

	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

func TestAnOverloadedNodeTakesOneThingAtATimeAndPutsLast(t *testing.T) {
	calm, lagging, overloaded := pressure{}, pressure{lag: lagForSearches}, pressure{overloaded: true}
	var d door
	expect := func(what string, admitted, want bool) {
		t.Helper()
		if admitted != want {
			t.Fatalf("%s: admitted is %v", what, admitted)
		}
	}
	for range 2 {
		expect("a search while none has failed", d.admitSearch(0, overloaded), true)
		d.endSearch(0, 0, blobs.Got{Err: env.ErrNotFound})
		expect("a search after a 404", d.admitSearch(0, overloaded), true)
	}
	d.endSearch(0, 0, blobs.Got{Err: errTooSlow})
	expect("a second search", d.admitSearch(0, overloaded), false)
	expect("a put beside a search", d.admitPut(0, overloaded), false)
	d.endSearch(0, 0, blobs.Got{})
	expect("a put alone", d.admitPut(0, overloaded), true)
	expect("a search beside a put", d.admitSearch(0, overloaded), true)
	d.endSearch(0, 0, blobs.Got{})
	d.endPut(0, 3*time.Second, nil)
	expect("a put soon after a slow one", d.admitPut(14*time.Second, overloaded), false)
	expect("a put after the rest", d.admitPut(15*time.Second, overloaded), true)
	for range 3 {
		expect("a put in the calm", d.admitPut(0, calm), true)
		expect("a put with some lag", d.admitPut(0, lagging), false)
		expect("a search with some lag", d.admitSearch(0, lagging), true)
	}
	expect("a put long after the last failure", d.admitPut(failureMemory, overloaded), true)
}

func TestOnePauseIsNoLagButAStandingQueueIs(t *testing.T) {
	var g lagGauge
	now := time.Now()
	for range 1000 { // what arrived while the lid was closed
		now = now.Add(time.Microsecond)
		g.note(now, time.Minute)
	}
	if g.recent() > lagForPuts {
		t.Errorf("one pause left a lag of %v", g.recent())
	}
	for range 20 {
		now = now.Add(time.Second)
		g.note(now, 2*lagForSearches)
	}
	if g.recent() <= lagForSearches {
		t.Errorf("a standing queue shows as %v", g.recent())
	}
}
