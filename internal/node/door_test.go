package node

import "testing"

func TestAnOverloadedNodeTakesOneThingAtATimeAndPutsLast(t *testing.T) {
	const calm, overloaded = false, true
	var d door
	expect := func(what string, admitted, want bool) {
		t.Helper()
		if admitted != want {
			t.Fatalf("%s: admitted is %v", what, admitted)
		}
	}
	expect("the first search", d.admitSearch(overloaded), true)
	expect("a second", d.admitSearch(overloaded), false)
	expect("a put beside a search", d.admitPut(0, overloaded), false)
	d.endSearch()
	expect("a put alone", d.admitPut(0, overloaded), true)
	expect("a search beside a put", d.admitSearch(overloaded), true)
	d.endSearch()
	d.endPut(0, true)
	expect("a put just after a failure", d.admitPut(putRest-1, overloaded), false)
	expect("a put after the rest", d.admitPut(putRest, overloaded), true)
	for range 3 {
		expect("a put in the calm", d.admitPut(0, calm), true)
		expect("a search in the calm", d.admitSearch(calm), true)
	}
}
