package directory

import (
	"testing"

	"driftwood/internal/storage/partition"
	"driftwood/internal/wire"
)

func FuzzStretch(f *testing.F) {
	var w wire.Writer
	stretch{spans: []partition.Span{{First: 1, Last: 9}}, next: onwardFrom(10, keepersFrom(0), 1)}.Write(&w)
	f.Add([]byte(w), uint16(3))
	f.Fuzz(func(t *testing.T, body []byte, at uint16) {
		var s stretch
		s.Read(wire.NewReader(body))
		if span, has := s.from(partition.ID(at)); has && (span.First != partition.ID(at) || span.Last < span.First) {
			t.Errorf("a walk would go from %d to %v", at, span)
		}
	})
}
