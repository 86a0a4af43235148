package restricted_test

import (
	"testing"

	"driftwood/internal/blob"
)

// These add one event to a short term of property_test.go.

func TestAGapThatHidesTheNewestRecordOpensNothing(t *testing.T) {
	playTerms(t, 12, func(p *term) {
		p.playSteps(3)
		p.eraseRecord(func(notes []blob.Key) bool {
			p.tell("they are written off, which leaves a gap")
			p.Outage(notes...)
			p.LeaveGap()
			p.isNewToGap = true
			return true
		})
	})
}

func TestAWithdrawalTakesTheSameFilesFromEitherPublisher(t *testing.T) {
	playTerms(t, 4, func(p *term) {
		p.do(command{by: p.lecturer, verb: shareVerb})
		solutions := p.publication(p.lecturer, true)
		solutions.seals = false
		p.do(solutions)
		solutions.by = p.assistant
		p.do(solutions)
		p.do(command{by: p.lecturer, verb: withdrawVerb, edition: p.newest})
	})
}
