package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// garbageAllowance is how much a large heap may grow between collections.
	garbageAllowance = 24 << 20
	// minGCPercent keeps a heap that is far larger than any foreseen from being collected without pause.
	minGCPercent = 10
)

// KeepHeapTight stops Go from letting a large heap double before it collects. A full lab machine's is
// nearly all keys, which hold no pointers and so cost a collection nothing. GOGC, if set, overrides this.
func KeepHeapTight() {
	if os.Getenv("GOGC") == "" {
		tightenHeap(100)
	}
}

// tightenHeap runs after each collection, as the cleanup of an object that is garbage from birth.
func tightenHeap(percent uint64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	if wanted := min(100, max(minGCPercent, 100*garbageAllowance/(live[0].Value.Uint64()+1))); wanted != percent {
		percent = wanted
		debug.SetGCPercent(int(percent)) // which stops the world
	}
	runtime.AddCleanup(new(*int), tightenHeap, percent)
}
