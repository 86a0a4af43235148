package trial

import (
	"cmp"
	"time"

	"driftwood/internal/sim/whole"
)

// refusals measures what a put costs once so many lab machines are lost that no key can be recorded.
func (f *fleet) refusals() {
	const survivors, settling = 0.08, 2 * time.Minute
	s := f.strain()
	s.Run(phaseTime)
	s.begin("prices")
	client := func() *whole.Machine {
		laptop := s.Pick(func(m *whole.Machine) bool { return m.Serving() && !m.Process.Overlay.Self().Keeper })
		return cmp.Or(laptop, s.Pick((*whole.Machine).Serving))
	}
	var refused []*whole.Blob
	putAt := func(m *whole.Machine, t *tally) {
		b := s.NewBlob(s.blobSize)
		m.Put(b, func(a whole.Answer) {
			t.waits = append(t.waits, a.Wait)
			if a.Err != nil {
				refused = append(refused, b)
			}
		})
	}
	put := func(t *tally) func() { return func() { putAt(client(), t) } }
	s.price("a get", func(t *tally) func() {
		return func() { client().Get(s.stored[s.Rand.IntN(len(s.stored))], t.expect(nil)) }
	})
	s.price("a put", put)
	s.require(len(refused) == 0, "a quiet fleet takes every put")

	s.begin("most labs are lost").unlimited = true
	keepers := s.Keepers()
	for _, i := range s.Rand.Perm(len(keepers))[max(3, int(survivors*float64(len(keepers)))):] {
		keepers[i].Destroy()
		s.add(true, s.anyThree()) // a newcomer in its place keeps the ring as it was, and has no vote
	}
	s.Run(settling)
	s.price("a node's first refusal", put)
	for _, m := range s.Select((*whole.Machine).Serving) {
		putAt(m, new(tally))
	}
	s.Run(phaseTime)
	s.price("a later refusal", put)
	copies := 0
	for _, b := range refused {
		copies += b.Sound
	}
	s.judge(len(refused) > 0 && copies == 0, "no refused put has moved its body: %d left %d copies", len(refused), copies)
}
