package quorum

import (
	"testing"

	"driftwood/internal/known"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

func oneCampus(size int) History {
	c := Config{ConfigID: ConfigID{Epoch: 1, Nonce: 1}}
	for i := range size {
		c.Members = append(c.Members, Member{ID: ring.ID(i + 1), Disk: 1, Incarnation: 1})
	}
	return Found(c)
}

// afterReboots has the first few members reboot. All then hand off to a new configuration.
func afterReboots(h History, count int) History { return afterRebootsOf(h, 1<<count-1) }

func afterRebootsOf(h History, rebooted Set) History {
	epoch := h.Newest().Epoch + 1
	next := Config{ConfigID: ConfigID{Epoch: epoch, Nonce: 1}, Open: true}
	for i, m := range h.Newest().Members {
		if rebooted.has(i) {
			m.Incarnation = 100*epoch + uint32(i)
		}
		next.Members = append(next.Members, m)
	}
	h = h.With(next)
	for _, m := range next.Members {
		h = Vote{Member: m, History: h}.HandOff(Orders{})
	}
	return h
}

// gapAfter is what a reader finds once these machines are written off, and the operator has perhaps vouched.
func gapAfter(h History, gone WriteOffs, vouch bool) Gap {
	o := Orders{Gone: gone, Vouched: map[uint32]bool{}}
	for _, run := range h.Reboots() {
		if vouch && o.MayVouchFor(run) {
			o.Vouched[run.Incarnation] = true
		}
	}
	reader := Tally{History: Vote{History: h}.HandOff(o).WriteOff(o)} // who has no orders
	return reader.Gap()
}

func TestWhatOrdersMakeOfAGapAfterReboots(t *testing.T) {
	for name, c := range map[string]struct {
		rebooted int
		gone     WriteOffs
		vouch    bool
		want     Gap
	}{
		"two of six reboot":                  {2, nil, false, NoGap},
		"three do":                           {3, nil, false, GapAfterReboots},
		"and are vouched for":                {3, nil, true, NoGap},
		"two of them are written off":        {3, WriteOffs{1: 1, 2: 1}, false, GapAfterReboots},
		"and the third is vouched for":       {3, WriteOffs{1: 1, 2: 1}, true, NoGap},
		"a vouch follows their write-off":    {3, WriteOffs{1: 1, 2: 1, 3: 1}, true, GapAfterWriteOff},
		"the others are written off instead": {3, WriteOffs{4: 1, 5: 1, 6: 1}, true, NoGap},
	} {
		if got := gapAfter(afterReboots(oneCampus(6), c.rebooted), c.gone, c.vouch); got != c.want {
			t.Errorf("%s: the gap is %d", name, got)
		}
	}
}

func TestAHistoryStaysSmallAndKeepsItsGapThoughNobodyVouches(t *testing.T) {
	h := oneCampus(6)
	var past []History
	for night := range uint32(97) { // the last night folds all into one
		h = afterReboots(h, 3).Folded(1_000_000 + 32*night)
		past = append(past, h)
		var w wire.Writer
		h.Write(&w, new(Known))
		if len(w) > 1000 || !Read(wire.NewReader(w), new(Known)).Equal(h) || gapAfter(h, nil, false) != GapAfterReboots {
			t.Fatalf("after night %d it has %d bytes: %s", night, len(w), describe(h))
		}
	}
	for _, stale := range past {
		if !stale.Merge(h).Equal(h) {
			t.Fatalf("an old history brought something back: %s", describe(stale.Merge(h)))
		}
	}
	if len(h.Active) != 2 || gapAfter(h, WriteOffs{1: 1, 2: 1, 7: 1, 8: 1}, true) != NoGap {
		t.Errorf("one vouch does not end the gap of %s", describe(h))
	}
	if gapAfter(h, WriteOffs{1: 1, 2: 1, 3: 1}, true) != GapAfterWriteOff {
		t.Error("a vouch ends it after the write-off of a quorum")
	}
}

func TestAStandInForTooManyMachinesTakesAnyWriteOffsForTheirs(t *testing.T) {
	h := oneCampus(6)
	for id := range ring.ID(30) {
		rebooted := Config{ConfigID: ConfigID{Epoch: h.Floor}, Members: []Member{{ID: 100 + id}}}
		h = h.With(rebooted.asGap(uint32(100 + id)))
	}
	h = h.Folded(1000)
	if len(h.Active) != 2 || gapAfter(h, nil, true) != NoGap || gapAfter(h, WriteOffs{129: 1}, true) != GapAfterWriteOff {
		t.Error(describe(h))
	}
}

// Each night another third of nine reboots. One of each third is written off, so every list could be retired without them.
// See journal/bugs/three-limits-of-a-history.md.
func TestFiveGapsAfterRebootsEndAsFourDo(t *testing.T) {
	h := oneCampus(9)
	for night := range uint32(100) {
		h = afterRebootsOf(h, 0b111<<(night%3*3)).Folded(1_000_000 + 32*night)
		if gapAfter(h, WriteOffs{1: 1, 4: 1, 7: 1}, true) != NoGap {
			t.Fatalf("after %d nights a vouch leaves a gap", night+1)
		}
		if len(h.Active) > 7 || len(h.Retired) > 8 || gapAfter(h, WriteOffs{1: 1, 2: 1, 3: 1}, true) != GapAfterWriteOff {
			t.Fatalf("after %d nights it has grown, or lost a gap: %s", night+1, describe(h))
		}
	}
}

// Each night another three of nine reboot, and never the three that are then written off. So every list could be retired without those.
func TestNineDifferentGapsAfterRebootsEndAsEightDo(t *testing.T) {
	known.Issue(t, "after 9 nights a vouch leaves a gap")
	h := oneCampus(9)
	for night, rebooted := range []Set{0o007, 0o070, 0o700, 0o016, 0o160, 0o601, 0o034, 0o340, 0o403} {
		h = afterRebootsOf(h, rebooted).Folded(1_000_000 + 32*uint32(night))
		if gapAfter(h, WriteOffs{1: 1, 4: 1, 7: 1}, true) != NoGap {
			t.Fatalf("after %d nights a vouch leaves a gap", night+1)
		}
	}
}

// See journal/bugs/a-second-founder.md.
func TestTwoFoundingsMergeOnlyWithAGap(t *testing.T) {
	first := afterReboots(oneCampus(3), 0)
	second := afterReboots(afterReboots(Found(Config{ConfigID: ConfigID{Epoch: 1, Nonce: 2}, Members: []Member{{ID: 7}, {ID: 8}, {ID: 9}}}), 0), 0)
	if merged := first.Merge(second); !merged.Knows(first.Current().ConfigID) && !merged.WrittenOff {
		t.Error("the first network's list is overruled, with no gap")
	}
}

// Storm 62000161. A former keeper brings a proposal after the order, which therefore does not name its emptied member.
func TestAHistoryInAPermanentGapWaitsForNoEmptiedDisk(t *testing.T) {
	next := Config{ConfigID: ConfigID{Epoch: 2}, Open: true, AsOf: 1, Members: []Member{{ID: 6, Disk: 3, Incarnation: 2}, {ID: 7}, {ID: 8}}}
	h, orders := oneCampus(6).With(next), Orders{Gone: WriteOffs{1: 1, 2: 1, 3: 1, 4: 1, 5: 1}}
	if h.WriteOff(orders, next.Members...).Unsettled() != 2 {
		t.Error("without a gap, it does not wait for a member that may still run elsewhere")
	}
	if h = h.Merge(History{WrittenOff: true}).WriteOff(orders, next.Members...); h.Unsettled() != 1 {
		t.Errorf("it still waits: %s", describe(h))
	}
}
