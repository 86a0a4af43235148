package known

import "testing"

func TestOnlyTheSymptomIsExpected(t *testing.T) {
	for _, run := range []struct {
		output           string
		failed, expected bool
	}{
		{"x_test.go:9: 2 rings", true, true},
		{"x_test.go:9: 2 rings", false, false},
		{"x_test.go:5: no port is free", true, false},
		{"x_test.go:9: 2 rings\npanic: nil map", true, false},
		{"WARNING: DATA RACE\nx_test.go:9: 2 rings", true, false},
	} {
		if surprise := judge(`\d rings`, run.output, run.failed); (surprise == "") != run.expected {
			t.Errorf("%+v: %q", run, surprise)
		}
	}
}

func TestAMarkedTestThatFailsIsSkipped(t *testing.T) {
	t.Run("within another", func(t *testing.T) {
		Issue(t, `\d rings`)
		t.Fatal("2 rings")
	})
}

func TestAMissIsExpectedOnlyWithinItsBound(t *testing.T) {
	within, beyond := Miss{Figure: 6, Bound: 7}, Miss{Figure: 8, Bound: 7}
	for _, run := range []struct {
		misses                []Miss
		onEverySeed, expected bool
	}{
		{[]Miss{within}, true, true},
		{[]Miss{within, beyond}, true, false},
		{[]Miss{beyond}, false, false},
		{nil, true, false},
		{nil, false, true},
	} {
		if surprise := judgeBounds(run.onEverySeed, run.misses); (surprise == "") != run.expected {
			t.Errorf("%+v: %q", run, surprise)
		}
	}
}
