package reconfig

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/report"
)

func breaksInvariant(do func()) (broken bool) {
	defer func() { broken = recover() != nil }()
	do()
	return false
}

func TestEveryEventInEveryStageOfAChange(t *testing.T) {
	const illegal = stage(255)
	events := []event{heardAll, foundCause, foundNeedless, fellDue, putOff, madeProposal}
	for name, c := range map[string]struct {
		from change
		want []stage // after each of those
	}{
		"idle":                {change{}, []stage{idle, wanted, idle, confirming, idle, illegal}},
		"held":                {change{wantedAt: 1, cause: fragmented, hold: wouldShrink}, []stage{wanted, wanted, idle, confirming, wanted, illegal}},
		"wanted":              {change{wantedAt: 1, cause: fragmented}, []stage{wanted, wanted, idle, confirming, wanted, canvassing}},
		"confirming":          {change{wantedAt: 1, dueAt: 2, cause: fragmented}, []stage{confirming, confirming, confirming, confirming, wanted, canvassing}},
		"about to start anew": {change{dueAt: 2}, []stage{confirming, confirming, confirming, confirming, idle, illegal}},
		"canvassing":          {change{canvassing: true, cause: fragmented}, []stage{idle, illegal, illegal, illegal, illegal, illegal}},
	} {
		for i, e := range events {
			after, got := c.from, illegal
			if !breaksInvariant(func() { after.step(time.Minute, e) }) {
				got = after.stage()
			}
			if got != c.want[i] {
				t.Errorf("%s: event %d leads to stage %d", name, e, got)
			}
		}
	}
}

// The holds and the age of reports are measured from then.
func TestAChangeKeepsTheTimesAtWhichItWasFirstWantedAndDue(t *testing.T) {
	var c change
	for i, e := range []event{foundCause, foundCause, fellDue, foundCause, fellDue} {
		c.step(peer.Time(1+i), e)
	}
	if c.wantedAt != 1 || c.dueAt != 3 {
		t.Errorf("it is wanted since %d, and due since %d", c.wantedAt, c.dueAt)
	}
}

func TestEveryEventOnEveryLink(t *testing.T) {
	for _, from := range []link{unasked, announced, reported, silent, presumedGone} {
		for name, c := range map[string]struct {
			event  linkEvent
			theirs *report.Report
			want   link
		}{
			"an answer":       {callEnded, new(report.Report), reported},
			"no answer":       {callEnded, nil, silent},
			"an overdue call": {callOverdue, nil, silent},
		} {
			f := follower{link: from, calling: true, disbelieved: true, report: new(report.Report)}
			if f.step(c.event, c.theirs); f.link != c.want || f.report != c.theirs || f.disbelieved != (c.theirs == nil) {
				t.Errorf("%s on link %d leaves %+v", name, from, f)
			}
		}
		f := follower{link: from}
		if broken := breaksInvariant(func() { f.step(leftWithOthers, nil) }); broken != (from != silent) || !broken && !f.isSilent() {
			t.Errorf("from link %d it is presumed gone: %t", from, !broken)
		}
		if !breaksInvariant(func() { f.step(callOverdue, nil) }) {
			t.Errorf("on link %d a call is overdue that was never made", from)
		}
	}
}

func TestThePhaseOfEachSituation(t *testing.T) {
	for name, c := range map[string]struct {
		situation
		want Phase
	}{
		"nothing to do":                           {situation{}, Steady},
		"keepers multiply":                        {situation{pause: standingBy, lacking: true}, StandingBy},
		"a new leader has no history":             {situation{lacking: true, unheard: true}, Seeking},
		"the list moves":                          {situation{pause: awaitingList, unheard: true}, Settling},
		"a newcomer is being polled":              {situation{unheard: true}, Surveying},
		"a change is held":                        {situation{stage: wanted}, Settling},
		"old reports are renewed":                 {situation{stage: confirming}, Surveying},
		"its proposal is with the backers":        {situation{stage: canvassing, proposed: true, waiting: true}, Proposed},
		"another leader's proposal is on its way": {situation{proposed: true, retiring: true}, Proposed},
		"the old members have yet to hand off":    {situation{retiring: true}, Retiring},
		"too many of them are silent":             {situation{retiring: true, waiting: true}, Blocked},
		"one of those is back":                    {situation{retiring: true, waiting: true, unheard: true}, Surveying},
	} {
		if got := c.phase(); got != c.want {
			t.Errorf("%s: it is %s", name, got)
		}
	}
}
