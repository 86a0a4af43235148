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

func TestCallersHoldBackForAPeerThatSaysThatItHasNoRoom(t *testing.T) {
	const callee = 7
	var mine, theirs Ceiling
	theirs.Charge(0, theirs.Room(0, Routine))
	mine.NoteShortage(0, callee, theirs.Shortage(0))
	if mine.Welcomes(0, callee, Routine) || !mine.Welcomes(0, callee, Absence) || !mine.Welcomes(0, callee+1, Routine) {
		t.Error("just the routine work with that peer must wait")
	}
	if !mine.Welcomes(6*time.Second, callee, Routine) {
		t.Error("a peer that lacked little is still shunned when its room has grown by a large exchange")
	}
	theirs.Charge(0, perMinute)
	mine.NoteShortage(0, callee, theirs.Shortage(0))
	if mine.Welcomes(0, callee, Absence) || !mine.Welcomes(0, callee, Holders) {
		t.Error("a full minute must stop changes of configuration, and not the watch on the copies")
	}
	if !mine.Welcomes(30*time.Second, callee, Routine) {
		t.Error("a peer that says no more is shunned for good")
	}
}

// Each of a view's peers, and a hundred strangers a second, begin whatever they may.
func TestOthersTakeNoMinutePastTheLimit(t *testing.T) {
	const callee, exchange, watch = 7, 400, 400
	for p := Holders; p <= Routine; p++ {
		var c Ceiling
		var callers [52]Ceiling
		var totals []int64
		for now := time.Duration(0); now < 5*time.Minute; now += time.Second {
			c.Charge(now, watch)
			for range 100 {
				if c.LetIn(now, p) {
					c.Charge(now, FirstContact)
				}
			}
			for i := range callers {
				for p > Holders && callers[i].Welcomes(now, callee, p) {
					cost := exchange / 3 // of a refusal
					if granted := c.GrantAnswer(now, p, exchange); granted {
						cost = exchange
					}
					c.Charge(now, cost)
					callers[i].NoteShortage(now, callee, c.Shortage(now))
				}
			}
			totals = append(totals, c.Total())
		}
		for i, total := range totals {
			if i >= 60 {
				total -= totals[i-60]
			}
			if total > 60*Limit {
				t.Fatalf("priority %d: %d B/s up to second %d", p, total/60, i)
			}
		}
		if c.Total() < 5*60*Limit/2 {
			t.Errorf("priority %d: only %d B/s are used", p, c.Total()/300)
		}
	}
}

func TestOverdueWorkTakesNoMinutePastTheLimit(t *testing.T) {
	var c Ceiling
	var totals []int64
	for now := time.Duration(0); now < 5*time.Minute; now += time.Second {
		c.Charge(now, calmRate)
		for c.MayOverdraw(now, 500) {
			c.Charge(now, 500)
		}
		totals = append(totals, c.Total())
	}
	if totals[0] < perMinute*2/3 || totals[59] > 60*Limit {
		t.Errorf("it took %d bytes at once, and %d in the first minute", totals[0], totals[59])
	}
	for i, total := range totals[60:] {
		if total-totals[i] > 60*Limit {
			t.Fatalf("%d B/s from second %d", (total-totals[i])/60, i)
		}
	}
}

func TestARestartDoesNotRenewTheRoomButTheViewsStillFill(t *testing.T) {
	date := time.Unix(1<<30, 0)
	var first, second, later Ceiling
	if _, isNews := first.Statement(0, date); isNews {
		t.Error("a calm node saves statements")
	}
	first.Charge(0, first.Room(0, Ring))
	spent, _ := first.Statement(0, date)
	second.Resume(time.Hour, date.Add(5*time.Second), spent)
	later.Resume(time.Hour, date.Add(time.Minute), spent)
	if second.Fits(time.Hour, Routine, 1) || !later.Fits(time.Hour, Routine, MaxExchange) {
		t.Error("the last process's bytes must count for a minute, and no longer")
	}
	second.Charge(time.Hour, perMinute)
	for met := range 52 {
		if granted := second.Grant(time.Hour, Ring, 800); !granted {
			t.Fatalf("it can meet only %d keepers", met)
		}
	}
}

// Gossip goes on at its pace whatever the room, so a change of configurations that took all the rest at once would pass the limit.
func TestConfigurationsLeaveRoomForGossipInTrouble(t *testing.T) {
	const gossip, rest = 2000, 600
	var c Ceiling
	var totals []int64
	for now := time.Duration(0); now < 3*time.Minute; now += time.Second {
		c.ChargeGossip(now, gossip)
		if c.Charge(now, rest); now >= 30*time.Second {
			c.Charge(now, max(0, c.Room(now, Puts)))
		}
		if totals = append(totals, c.Total()); len(totals) > 60 && c.Total()-totals[len(totals)-61] > 60*Limit {
			t.Fatalf("%d B/s up to %v", (c.Total()-totals[len(totals)-61])/60, now)
		}
	}
}

func TestAFullNodeKeepsEvenUrgentChangesAway(t *testing.T) {
	var mine, theirs Ceiling
	theirs.Charge(0, theirs.Room(0, Holders))
	if mine.NoteShortage(0, 1, theirs.Shortage(0)); mine.Welcomes(0, 1, Puts) {
		t.Error("it is still called")
	}
}

// Two keepers that are beyond each other's share both refuse, and both say that they have room for the watch on the copies.
func TestARefusalOutlastsThePeersNextRequest(t *testing.T) {
	const callee = 7
	var mine, theirs Ceiling
	theirs.Charge(0, theirs.Room(0, Routine))
	mine.HoldBack(0, callee, Holders)
	mine.NoteShortage(time.Second, callee, theirs.Shortage(0))
	if mine.Welcomes(time.Second, callee, Holders) {
		t.Error("a peer that has just refused is asked again at once")
	}
	if !mine.Welcomes(time.Second, callee, Ring) || !mine.Welcomes(watchHold, callee, Holders) {
		t.Error("the ring must not wait, nor the watch for longer than its hold")
	}
}
