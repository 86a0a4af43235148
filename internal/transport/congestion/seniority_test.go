package congestion

import (
	"testing"
	"time"

	"driftwood/internal/peer"
)

// rateBesideOthers is that of a trunk which has had a fifth of a full access point for a while.
func rateBesideOthers(seniority bool, busy time.Duration, lostOfTwenty int) float64 {
	const link, base, queue, step = 10_000, 5 * time.Millisecond, 30 * time.Millisecond, 10 * time.Millisecond
	t, start := NewTrunk(link), time.Minute
	t.Seniority = seniority
	t.Meet(start, &Floor{least: peer.Never}, base)
	t.Arrived(start, 1, 20, base, 0)
	for now := start + step; now < start+busy; now += step {
		for i := range lostOfTwenty {
			t.Lost(uint32(1+i%2), now, t.Level())
		}
		t.Arrived(now, uint32(1+now/step%2), 20-lostOfTwenty, base+queue, queue)
	}
	return t.Rate()
}

func TestSeniorityLastsAsLongAsAGetAndEndsAtAnOverflow(t *testing.T) {
	for name, c := range map[string]struct {
		busy  time.Duration
		lost  int
		gains bool
	}{
		"a large get":     {time.Second, 0, true},
		"a long download": {5 * time.Second, 0, false},
		"a full buffer":   {time.Second, 10, false},
	} {
		with, without := rateBesideOthers(true, c.busy, c.lost), rateBesideOthers(false, c.busy, c.lost)
		if c.gains && with < 3*without || !c.gains && with > 1.1*without {
			t.Errorf("%s has a rate of %.0f, and without seniority %.0f", name, with, without)
		}
	}
}
