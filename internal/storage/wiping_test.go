package storage

import (
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/outage"
	"driftwood/internal/verdict"
)

func (b *bench) okToWipe(hosts ...*host) client.Ruling {
	plan := outage.Plan{ForGood: true}
	for _, h := range hosts {
		plan.Machines = append(plan.Machines, h.self.ID)
	}
	return answerTo(b, func(now peer.Time, done func(peer.Time, client.Ruling)) {
		b.hosts[len(b.hosts)-1].Outage.Ask(now, plan, func(now peer.Time, r outage.Ruling) { done(now, verdict.OnOutage(r)) })
	})
}

// Any of five holders may be the one that deletes its copy, at any moment after the answer.
func TestNoDisksMayBeWipedOnTheStrengthOfASurplusCopy(t *testing.T) {
	// Among three campuses the four are on all. Among two, the fifth is on one of theirs.
	for _, campuses := range []int{3, 2} {
		b := benchOf(24, campuses)
		b.restartWith(1, 0)
		key, fifth := blob.KeyOf([]byte("0")), b.hosts[4]
		fifth.store[key] = true
		fifth.Inventory.Add(key)
		for _, h := range b.hosts[:4] {
			h.partners.Note(key, fifth.self.ID, true)
			fifth.partners.Note(key, h.self.ID, true)
		}
		if ruling := b.okToWipe(b.hosts[:4]...); ruling.Safety != client.Unsafe {
			t.Errorf("on %d campuses, for four of its five holders: %+v", campuses, ruling)
		}
		if ruling := b.okToWipe(b.hosts[:3]...); ruling.Safety != client.Safe {
			t.Errorf("on %d campuses, for three of them: %+v", campuses, ruling)
		}
	}
}

func TestNoDiskMayBeWipedUntilACopyThatStaysHasBeenRead(t *testing.T) {
	for name, fault := range diskFaults {
		b := benchOf(8, 4)
		b.restartWith(1, 0)
		b.hosts[1].readsFail, b.hosts[2].readsFail = true, true
		if ruling := b.okToWipe(b.hosts[0]); ruling.Safety != client.Safe {
			t.Fatalf("with one sound copy left: %+v", ruling)
		}
		fault(b.hosts[3])
		if ruling := b.okToWipe(b.hosts[0]); ruling.Safety == client.Safe || ruling.Safety == "" {
			t.Errorf("with that disk %s: %+v", name, ruling)
		}
	}
}

func TestAReadingThatOutlastsACallGoesOnAndServesOneRuling(t *testing.T) {
	b := benchOf(8, 4)
	b.restartWith(2000, 0)
	for _, h := range b.hosts {
		h.hashTime = time.Second
	}
	for range 2 {
		calls, ruling := 1, b.okToWipe(b.hosts[:2]...)
		for ; ruling.Safety == client.Unknown && ruling.Findings[0].Code == "reading" && calls < 20; calls++ {
			ruling = b.okToWipe(b.hosts[:2]...)
		}
		if ruling.Safety != client.Safe || calls == 1 {
			t.Errorf("after %d calls: %+v", calls, ruling)
		}
	}
}

// unmount restarts the host with an empty store, and its journal whole.
func (h *host) unmount() {
	clear(h.store)
	warranted := h.Health.Warranted
	h.start(Boot{})
	h.VouchAlways(1)
	h.Health.Warranted = warranted
}

func TestAStoreThatIsNotMountedMayBeWipedOnlyIfOthersHaveItsBlobs(t *testing.T) {
	for _, away := range []int{1, 4} {
		b := benchOf(16, 4)
		b.restartWith(100, 0)
		for _, h := range b.hosts[:away] {
			h.unmount()
		}
		b.run(2 * time.Minute)
		if ruling := b.okToWipe(b.hosts[:away]...); (ruling.Safety == client.Safe) != (away == 1) {
			t.Errorf("with %d stores away: %+v", away, ruling)
		}
	}
}
