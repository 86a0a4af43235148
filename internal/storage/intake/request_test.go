package intake

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// The numbers are those of v0.3.1, which takes a stranded copy for a routine one.
func TestEachReasonKeepsItsNumberOnTheWire(t *testing.T) {
	for reason, number := range map[placement.Reason]uint8{
		placement.MakeRoom: 1, placement.Routine: 2, placement.Stranded: 2, placement.Night: 3, placement.Drain: 4,
		placement.Spread: 5, placement.Urgent: 6, placement.Critical: 7, placement.Put: 8,
	} {
		sent := Request{Size: 1, Reason: reason, Holders: fetch.Referrals{{Contact: peer.Contact{ID: 1}}, {Contact: peer.Contact{ID: 2}}}, Away: []partners.Absence{{}, {Campus: 7, For: time.Hour}}}
		var w wire.Writer
		var got Request
		sent.Write(&w)
		got.Read(wire.NewReader(w))
		if w[len(blob.Key{})+1] != number || got.Reason != reason || reason != placement.Routine && !slices.Equal(got.Away, sent.Away) {
			t.Errorf("reason %d went as %x, and came as %+v", reason, w, got)
		}
	}
}
