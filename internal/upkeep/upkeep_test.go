package upkeep

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Five kinds of work want far more than there is, with answers that come up to a second late.
func TestNoMinutePassesTheLimitHoweverMuchIsWanted(t *testing.T) {
	const step, minute = 10 * time.Millisecond, 6000
	random := rand.New(rand.NewPCG(1, 2))
	var c Ceiling
	charged := make([]int, 5*minute+100)
	answers := map[int][]int{}
	inMinute, busiest := 0, 0
	for i := range 5 * minute {
		now := time.Duration(i) * step
		for _, answer := range answers[i] {
			c.Settle(answer)
			c.Charge(now, answer)
			charged[i] += answer
		}
		quiet := i/minute == 2 // so that the bucket fills again
		request, answer := random.IntN(1000), random.IntN(MaxExchange-1000)
		if !quiet && c.Fits(now, Ring+Priority(random.IntN(int(Routine))), request+answer) {
			c.Charge(now, request)
			charged[i] += request
			c.Invite(answer)
			due := i + 1 + random.IntN(100)
			answers[due] = append(answers[due], answer)
		}
		if inMinute += charged[i]; i >= minute {
			inMinute -= charged[i-minute]
		}
		busiest = max(busiest, inMinute)
	}
	if busiest > perMinute || busiest < perMinute*9/10 {
		t.Errorf("the busiest minute took %d B/s", busiest/60)
	}
}

func TestUrgentWorkHasRoomWhenTheRestHasTakenAllItMay(t *testing.T) {
	var c Ceiling
	for p := Routine; p > Ring; p-- {
		c.Charge(0, c.Room(0, p))
		if c.Fits(0, p, 1) || !c.Fits(0, p-1, 5000) {
			t.Errorf("after priority %d has taken its room, it has %d and the next %d", p, c.Room(0, p), c.Room(0, p-1))
		}
	}
}
