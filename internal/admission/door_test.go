package admission

import (
	"errors"
	"testing"
	"time"

	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

func TestAnOverloadedNodeTakesOneThingAtATimeAndPutsLast(t *testing.T) {
	calm, lagging, overloaded := Pressure{}, Pressure{Lag: lagForSearches}, Pressure{Overloaded: true}
	var d Door
	expect := func(what string, admitted, want bool) {
		t.Helper()
		if admitted != want {
			t.Fatalf("%s: admitted is %v", what, admitted)
		}
	}
	for range 2 {
		expect("a search while none has failed", d.AdmitSearch(0, overloaded), true)
		d.EndSearch(0, 0, blobs.Got{Err: env.ErrNotFound})
		expect("a search after a 404", d.AdmitSearch(0, overloaded), true)
	}
	d.EndSearch(0, 0, blobs.Got{Err: errors.New("too slow")})
	expect("a second search", d.AdmitSearch(0, overloaded), false)
	expect("a put beside a search", d.AdmitPut(0, overloaded), false)
	d.EndSearch(0, 0, blobs.Got{})
	expect("a put alone", d.AdmitPut(0, overloaded), true)
	expect("a search beside a put", d.AdmitSearch(0, overloaded), true)
	d.EndSearch(0, 0, blobs.Got{})
	d.EndPut(0, 3*time.Second, nil)
	expect("a put soon after a slow one", d.AdmitPut(14*time.Second, overloaded), false)
	expect("a put after the rest", d.AdmitPut(15*time.Second, overloaded), true)
	for range 3 {
		expect("a put in the calm", d.AdmitPut(0, calm), true)
		expect("a put with some lag", d.AdmitPut(0, lagging), false)
		expect("a search with some lag", d.AdmitSearch(0, lagging), true)
	}
	expect("a put long after the last failure", d.AdmitPut(failureMemory, overloaded), true)
}

func TestOnePauseIsNoLagButAStandingQueueIs(t *testing.T) {
	var g LagGauge
	var now time.Duration
	for range 1000 { // what arrived while the lid was closed
		now += time.Microsecond
		g.Note(now, time.Minute)
	}
	if g.Recent() > lagForPuts {
		t.Errorf("one pause left a lag of %v", g.Recent())
	}
	for range 20 {
		now += time.Second
		g.Note(now, 2*lagForSearches)
	}
	if g.Recent() <= lagForSearches {
		t.Errorf("a standing queue shows as %v", g.Recent())
	}
}
