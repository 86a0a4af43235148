package repair

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// round begins as many small copies as there is room for, and has them stored 50 ms later.
func (p *pace) round(now peer.Time) (count int) {
	for ; count < window/leastLoad && p.hasRoom(now); count++ {
		p.begin(now, trip{key: blob.Key{byte(count), byte(count >> 8)}}, 1)
	}
	for i := range count {
		p.end(now+50*time.Millisecond, trip{key: blob.Key{byte(i), byte(i >> 8)}}, true)
	}
	return count
}

func TestAFastLinkIsSoonFullEvenBehindCopiesThatNeverEnd(t *testing.T) {
	for stuck, now := range map[int]peer.Time{0: 0, fewCopies: overdue, 200: longestWait} {
		p, count := pace{underWay: map[trip]*sending{}}, 0
		for i := range stuck {
			p.begin(0, trip{key: blob.Key{31: byte(i + 1)}}, 1)
		}
		for range 15 {
			count, now = p.round(now), now+50*time.Millisecond
		}
		if count < window/leastLoad {
			t.Errorf("behind %d, only %d go at once", stuck, count)
		}
	}
}

func TestOneSmallCopyStartsThePaceBehindCopiesThatNeverEnd(t *testing.T) {
	var p pace
	for i := range fewCopies {
		p.begin(0, trip{key: blob.Key{31: byte(i + 1)}}, 1)
	}
	count := 0
	for now := overdue; now < overdue+2*time.Second; now += 50*time.Millisecond + rest {
		count = p.round(now)
	}
	if count < window/leastLoad {
		t.Errorf("only %d go at once", count)
	}
}
