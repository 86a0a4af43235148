package link_test

import (
	"testing"
	"time"

	"driftwood/internal/link/fake"
	"driftwood/internal/member"
)

func TestANodeThatNobodyCallsLearnsThatItsClockIsFarAhead(t *testing.T) {
	const day = 24 * time.Hour
	w := newWorld(t)
	endingIn := func(span time.Duration) member.Credential {
		return w.issue(member.Terms{Campus: "north", Expires: member.ExpiryAt(fake.Wall(w.now).Add(span))})
	}
	laptop, lab := w.start(endingIn(90*day)), w.start(endingIn(30*day))
	for _, c := range []struct {
		skew         time.Duration
		ours, theirs bool
	}{{365 * day, true, true}, {60 * day, false, true}, {0, false, false}} {
		w.now, laptop.skew = w.now+time.Minute, c.skew
		laptop.say(lab, "hello?")
		w.settle()
		if stats := laptop.Stats(); stats.WelcomedExpired != c.ours || stats.WelcomerExpired != c.theirs {
			t.Errorf("%v ahead: %+v", c.skew, stats)
		}
	}
}
