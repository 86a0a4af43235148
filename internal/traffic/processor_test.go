package traffic

import (
	"testing"
	"time"

	"driftwood/internal/peer"
)

// copiesBeside counts the copies of one size that begin in a minute, beside ten gets of 2 MB a second whose messages wait so long.
func copiesBeside(class Class, size int64, wait time.Duration) (copies int) {
	var p Processor
	may := map[Class]func(peer.Time) bool{Stranded: p.Spares, ThirdCopy: p.OwesCopy}[class]
	for now := time.Hour; now < time.Hour+time.Minute; now += 100 * time.Millisecond {
		p.Waited(wait)
		for p.Serve(now, 2*Request+Body(2<<20)); may(now); copies++ {
			p.Copy(class, size)
		}
	}
	return copies
}

func TestCopiesAreChargedByTheirBytes(t *testing.T) {
	const gets, busy = 600, 5 * time.Millisecond
	for _, c := range []struct {
		why         string
		class       Class
		size        int64
		wait        time.Duration
		least, most int
	}{
		{"blobs at risk have half", ThirdCopy, 2 << 20, busy, gets * 9 / 10, gets * 11 / 10},
		{"which is many tiny ones", ThirdCopy, 100, busy, 10 * gets, 20 * gets},
		{"stranded ones have a tenth", Stranded, 2 << 20, busy, gets / 10, gets / 8},
		{"and what is idle", Stranded, 2 << 20, 0, 10 * gets, 30 * gets},
	} {
		if copies := copiesBeside(c.class, c.size, c.wait); copies < c.least || copies > c.most {
			t.Errorf("%s: %d copies beside %d gets", c.why, copies, gets)
		}
	}
}
