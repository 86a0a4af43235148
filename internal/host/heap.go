package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// garbageAllowance is how much a large heap may grow between collections.
	garbageAllowance = 24 << 20
	// minGCPercent keeps a heap that is far larger than any foreseen from being collected without pause.
	minGCPercent = 10
	// A small heap gets the whole allowance only if it would use that up within busyCycle. An idle node stays small.
	busyCycle = time.Second
	// leastHeap is the size below which Go does not collect, at 100%.
	leastHeap = 4 << 20
)

// KeepHeapTight stops Go from letting a large heap double before it collects. A full lab machine's is
// nearly all keys, which hold no pointers and so cost a collection nothing. It also stops Go from collecting
// a small busy heap a hundred times a second. GOGC, if set, overrides this.
func KeepHeapTight() {
	if os.Getenv("GOGC") == "" {
		tightenHeap(cycle{percent: 100})
	}
}

// A cycle is the time from one collection to the next.
type cycle struct {
	percent uint64
	began   time.Time
}

// tightenHeap runs after each collection, as the cleanup of an object that is garbage from birth.
func tightenHeap(last cycle) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	next := cycle{max(minGCPercent, 100*garbageAllowance/max(live[0].Value.Uint64(), leastHeap)), time.Now()}
	if next.began.Sub(last.began) > busyCycle*time.Duration(last.percent)/time.Duration(next.percent) {
		next.percent = min(next.percent, 100)
	}
	if next.percent != last.percent {
		debug.SetGCPercent(int(next.percent)) // which stops the world
	}
	runtime.AddCleanup(new(*int), tightenHeap, next)
}
