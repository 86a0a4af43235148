package replica

import (
	"testing"
	"time"

	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
)

func TestARushOfCallsDoesNotPutOffTheNextReport(t *testing.T) {
	var r reporter
	for now := time.Second; now < 2*time.Second; now += 100 * time.Millisecond {
		r.spoke(now, placement.Everything)
	}
	if gap := r.cadence.At(0).gap; gap != firstReportGap {
		t.Errorf("after a second of calls the gap is %v", gap)
	}
	for range 6 {
		r.spoke(r.cadence.At(0).spokeAt+r.cadence.At(0).gap, placement.Everything)
	}
	if gap := r.cadence.At(0).gap; gap != lastReportGap {
		t.Errorf("after six reports in their turn the gap is %v", gap)
	}
}

func TestAFounderThatAloneHasTheLedgerReportsSoon(t *testing.T) {
	n := new(Node)
	first := ledger.Found(ledger.RosterID{Generation: 1}, []ledger.Seat{n.seat()})
	n.standings.Set(placement.Everything, ledger.Standing{Ledger: first, Warm: true})
	n.reporter.cadence.Set(placement.Everything, cadence{gap: lastReportGap})
	if _, at := n.reportTime(placement.Everything); at > coldReportGap {
		t.Errorf("it would report after %v", at)
	}
}
