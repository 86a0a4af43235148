package trial

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// prices measures single calls, in a fleet that has no other clients.
func (f *fleet) prices() {
	const (
		mostDatagrams = 40
		// mostWork is half of what a 404 took in v0.2.0, on thousands of real nodes.
		mostWork = 16 * time.Millisecond
		settling = 20 * time.Second
	)
	s := f.strain()
	s.Run(phaseTime)
	s.begin("prices")
	// In a small fleet both sides of the usual split would have every blob, so there one campus is cut off and asks.
	small, island := len(s.Uplinks) == sites, s.firstCampusThatLacksABlob()
	client := func(m *whole.Machine) bool { return m.Serving() && !m.Process.Overlay.Self().Keeper }
	get := func(inReach bool) func(*tally) func() {
		return func(t *tally) func() {
			return func() {
				m, from := cmp.Or(s.Pick(client), s.Pick((*whole.Machine).Serving)), s.Rand.IntN(len(s.stored))
				if !inReach && small {
					cutOff := func(m *whole.Machine) bool { return m.Serving() && m.Campus == island } // its laptops may all have been drafted
					m = cmp.Or(s.Pick(func(m *whole.Machine) bool { return client(m) && cutOff(m) }), s.Pick(cutOff), m)
				}
				if i := slices.IndexFunc(s.stored[from:], func(b *whole.Blob) bool { return m.InReach(b) == inReach && !m.Has(b) }); i >= 0 {
					m.Get(s.stored[from+i], func(a whole.Answer) { t.waits = append(t.waits, a.Wait) })
				}
			}
		}
	}
	s.price("a get", get(true))
	var denied int
	_, work, calls := s.price("a 404", func(t *tally) func() {
		return func() {
			cmp.Or(s.Pick(client), s.Pick((*whole.Machine).Serving)).Get(s.NewBlob(0), func(a whole.Answer) {
				t.expect(env.ErrNotFound)(a)
				denied = t.good
			})
		}
	})
	s.judge(calls > 0 && denied == calls && work <= mostWork, "a 404 takes at most %v of processor time: %.1f ms, and %d of %d were given", mostWork, 1000*work.Seconds(), denied, calls)

	if small {
		s.Sever(func(from, to *whole.Machine) bool { return (from.Campus == island) != (to.Campus == island) })
	} else {
		s.Sever(acrossTheSplit)
	}
	s.begin("a split")
	s.Run(settling)
	datagrams, _, calls := s.price("a get whose holders are cut off", get(false))
	s.require(calls > 0, "some gets were of blobs out of reach")
	s.judge(datagrams <= mostDatagrams, "a get whose holders are cut off costs at most %d datagrams: %.1f, of %d gets", mostDatagrams, datagrams, calls)
}

func (s *strained) firstCampusThatLacksABlob() int {
	for campus := range s.Uplinks {
		if slices.ContainsFunc(s.stored, func(b *whole.Blob) bool { return isOffCampus(b, campus) }) {
			return campus
		}
	}
	return 0
}

// price takes what the kinds of work that serve clients cost with such calls, less what they cost without: the
// lesser of the spells before and after. The calls are so few that no node's allowances run out.
// Keepers' lookups are left out: in a split they search for lost partners in waves, which drown the calls' own.
func (s *strained) price(name string, call func(*tally) func()) (datagrams float64, work time.Duration, calls int) {
	const perNode, asking = 0.02, 5 * time.Second
	spell := func() (cost whole.Cost) {
		before, queries, clientQueries := s.Profile, s.Queries, s.ClientQueries
		s.Run(asking + lastAnswer)
		for _, cause := range []whole.Cause{whole.Calls, whole.Lookups, whole.Asks, whole.QuorumReads, whole.Puts} {
			share := 1.0
			if cause == whole.Lookups && s.Queries > queries {
				share = float64(s.ClientQueries-clientQueries) / float64(s.Queries-queries)
			}
			cost.Datagrams += int64(share * float64(s.Profile[cause].Datagrams-before[cause].Datagrams))
			cost.Bytes += int64(share * float64(s.Profile[cause].Bytes-before[cause].Bytes))
			cost.Work += time.Duration(share * float64(s.Profile[cause].Work-before[cause].Work))
		}
		return cost
	}
	var t tally
	before := spell()
	s.repeat(asking, max(10, perNode*float64(s.Nodes)), call(&t))
	with, after := spell(), spell()
	if calls = len(t.waits); calls > 0 {
		slices.Sort(t.waits)
		datagrams = float64(with.Datagrams-min(before.Datagrams, after.Datagrams)) / float64(calls)
		work = (with.Work - min(before.Work, after.Work)) / time.Duration(calls)
		bytes := (with.Bytes - min(before.Bytes, after.Bytes)) / int64(calls)
		s.say(" %s: %.1f datagrams, %d bytes besides bodies, %.1f ms of processor time, and a median wait of %.2f s (%d calls; %d datagrams with them, %d before, %d after)",
			name, datagrams, bytes, 1000*work.Seconds(), t.waits[calls/2].Seconds(), calls, with.Datagrams, before.Datagrams, after.Datagrams)
	}
	return datagrams, work, calls
}
