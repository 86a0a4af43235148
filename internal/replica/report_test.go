package replica

import (
	"testing"

	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
)

func TestAFounderThatAloneHasTheLedgerReportsSoon(t *testing.T) {
	n := new(Node)
	first := ledger.Found(ledger.RosterID{Generation: 1}, []ledger.Seat{n.seat()})
	n.standings.Set(placement.Everything, ledger.Standing{Ledger: first, Warm: true})
	n.reporter.cadence.Set(placement.Everything, cadence{gap: lastReportGap})
	if _, at := n.reportTime(placement.Everything); at > coldReportGap {
		t.Errorf("it would report after %v", at)
	}
}
