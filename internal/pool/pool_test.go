package pool

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPoolKeepsWhatIsInDemandAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Of[[1024]byte]
		idle, busy := p.Get(), p.Get()
		p.Put(idle)
		for range 30 {
			p.Put(busy)
			runtime.GC()
			time.Sleep(keepFor / 7)
			if p.Get() != busy {
				t.Fatal("a buffer in demand was dropped")
			}
		}
		if p.Get() == idle {
			t.Error("an idle buffer was kept")
		}
	})
}
