package reconfig

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/storage/quorum"
)

func TestEachCauseOfAChangeAndWhatFallsJustShortOfIt(t *testing.T) {
	all, waits := members(30), DefaultWaits()
	full, shifted, short := config(1, true, all[:24]), config(2, false, all[1:25]), config(1, true, all[:20])
	twoCampuses := config(1, true, slices.DeleteFunc(slices.Clone(all), func(m quorum.Member) bool { return m.Campus > 1 }))
	seen := map[cause]bool{}
	for name, c := range map[string]struct {
		comparison
		want cause
	}{
		"the same members":               {comparison{old: full, next: full, sinceProposal: time.Hour}, noCause},
		"a proposal that is stuck":       {comparison{old: shifted, next: shifted}, "a proposal cannot open"},
		"an heir":                        {comparison{old: full, next: full, awaited: true}, "a member has rebooted or resigned"},
		"one dead lab":                   {comparison{old: full, next: shifted, dead: 1, amongLabs: true}, "members have died"},
		"two dead laptops":               {comparison{old: full, next: shifted, dead: 2}, noCause},
		"three dead laptops":             {comparison{old: full, next: shifted, dead: 3}, "members have died"},
		"one dead laptop of a few":       {comparison{old: config(1, true, all[:8]), next: config(2, false, all[1:8]), dead: 1}, "members have died"},
		"a write-off":                    {comparison{old: full, next: full, writtenOff: true}, "members are written off"},
		"a third campus of labs":         {comparison{old: twoCampuses, next: full, amongLabs: true, sinceMove: waits.Still}, "the margin would rise"},
		"while more of it is coming":     {comparison{old: twoCampuses, next: full, amongLabs: true}, noCause},
		"a rumour":                       {comparison{old: full, next: full, refused: true, sinceProposal: outbidGap}, "a rumour must be outbid"},
		"another, soon after":            {comparison{old: full, next: full, refused: true, sinceProposal: outbidGap - 1}, noCause},
		"the same, at a deputy":          {comparison{old: full, next: full, refused: true, standsIn: true}, "a rumour must be outbid"},
		"a newcomer to three":            {comparison{old: config(1, true, all[:3]), next: config(2, false, all[:4]), added: 1}, "newcomers have outrun it"},
		"many newcomers":                 {comparison{old: full, next: shifted, added: 1, outrun: true}, "newcomers have outrun it"},
		"all the newcomers are ready":    {comparison{old: short, next: full, added: 4, listed: 24, sinceMove: waits.Still}, "it has vacancies"},
		"some are still catching up":     {comparison{old: short, next: config(2, false, all[:22]), added: 2, listed: 24, sinceMove: waits.Still, sinceProposal: time.Hour}, noCause},
		"and have had their time":        {comparison{old: short, next: config(2, false, all[:22]), added: 2, listed: 24, sinceMove: waits.Stir}, "it has vacancies"},
		"one newcomer, after a while":    {comparison{old: full, next: shifted, added: 1, sinceProposal: waits.Drift}, "it has drifted from the list"},
		"one, after half of that":        {comparison{old: full, next: shifted, added: 1, sinceProposal: waits.Drift / 2}, noCause},
		"one and a dead laptop, by then": {comparison{old: full, next: shifted, added: 1, dead: 1, sinceProposal: waits.Drift / 2}, "it has drifted from the list"},
	} {
		c.waits = waits
		if seen[c.want] = true; c.cause() != c.want {
			t.Errorf("%s: the cause is %q", name, c.cause())
		}
	}
	for _, row := range causes {
		if !seen[row.cause] {
			t.Errorf("no case has the cause %q", row.cause)
		}
	}
}
