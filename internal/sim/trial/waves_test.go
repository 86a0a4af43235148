package trial

import (
	"io"
	"testing"
	"time"
)

// The first keepers serve all along, so a blob that is put early is never late.
func TestKeepersComeInWavesAsALargeFleetStarts(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 600 nodes")
	}
	t.Parallel()
	play := func(f *fleet) {
		var gets tally
		f.blobSize, f.Config.Blobs = 1000, 20
		f.After(20*time.Second, func() {
			for range f.Config.Blobs {
				f.putAndKeep()
			}
		})
		f.After(30*time.Second, func() { f.Poisson(2, f.get(&gets, f.stored)) })
		f.grow()
		first := len(f.Keepers())
		f.Run(time.Minute)
		f.awaitKeepers()
		f.judge(first < 48 && len(f.Keepers()) == 60, "%d keep at first, and then the 60 labs: %d", first, len(f.Keepers()))
		f.judge(len(f.stored) == f.Config.Blobs && gets.percent(inTime) == 100, "%d puts are taken, and no get is late: %v", len(f.stored), &gets)
	}
	verdicts, _ := Trial{play: play}.run(Config{Nodes: 600, AlwaysOn: 0.1, Seed: 1}, io.Discard)
	for _, v := range verdicts {
		if !v.met && (v.of != upkeepRate || v.value > assembled[v.phase]) {
			t.Error(v.line)
		}
	}
}
