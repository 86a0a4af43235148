package check

import (
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

// Crossings is how often a large blob enters a campus that reads it. All that the campuses take in counts against it.
func (f *Figures) Crossings() float64 {
	if f.OpenedBytes == 0 {
		return 0
	}
	return float64(f.CrossedBytes) / float64(f.OpenedBytes)
}

// measureCrossings sums the bytes that nodes received from other campuses, and those of the large blobs that a campus read for the first time.
func (j *judge) measureCrossings() {
	type opening struct {
		campus int64
		blob   scenario.Blob
	}
	first := map[opening]time.Duration{}
	j.each(func(_ *host, e record.Entry) {
		o := opening{e.N, e.Blob}
		if at, seen := first[o]; !seen || e.At < at {
			first[o] = e.At
		}
	}, record.Opened)
	for o, at := range first {
		size, _ := j.Size(o.blob)
		j.report.Phases[j.PhaseAt(at)].OpenedBytes += int64(size)
	}
	j.each(func(_ *host, e record.Entry) {
		j.report.Phases[j.PhaseAt(e.At-time.Millisecond)].CrossedBytes += int64(e.IDs[1])
	}, record.Upkeep)
}
