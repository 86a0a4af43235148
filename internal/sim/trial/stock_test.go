package trial

import (
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// offTheList counts the copies whose holders are not on their key's list, and those of the holders that have its record.
func (f *fleet) offTheList(blobs []*whole.Blob) (copies, recorded float64) {
	all := peer.Keepers{Arc: ring.Whole}
	for _, m := range f.Keepers() {
		all.List = append(all.List, m.Process.Overlay.Self())
	}
	for _, b := range blobs {
		list, _ := placement.PreferenceList(all, partition.Of(b.Key))
		for _, m := range f.Select(func(m *whole.Machine) bool { return m.Stores(b) && !placement.Includes(list, m.ID) }) {
			copies++
			if _, has := m.Process.Storage.Index.Get(b.Key); has {
				recorded++
			}
		}
	}
	return copies / float64(len(blobs)), recorded / float64(len(blobs))
}

// Labs that close at night may send a fourth copy anywhere in view, as the stocking does.
func TestFullStoresAreAsPutsAndRepairLeaveThem(t *testing.T) { compareStocking(t, true) }

func TestFullStoresAreAsPutsLeaveThemAmongLabsThatStayOn(t *testing.T) {
	known.Issue(t, "the stocking is unlike what puts leave")
	compareStocking(t, false)
}

func compareStocking(t *testing.T, labsClose bool) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	play := func(f *fleet) {
		f.blobSize = 1000
		if labsClose {
			f.prepare = func(m *whole.Machine) { m.SetHours(f.Calendar().Add(8*time.Hour), f.Calendar().Add(-time.Hour)) }
		}
		f.assemble()
		f.Run(time.Minute)
		putCopies, putRecorded := f.offTheList(f.stored)

		f.Copies = 20
		f.furnish()
		copies, recorded := f.offTheList(f.stored)
		t.Logf("off the list for each blob: %.2f copies and %.2f records after puts, %.2f and %.2f when stocked", putCopies, putRecorded, copies, recorded)
		if putCopies < 0.3 || math.Abs(copies-putCopies) > 0.15 || math.Abs(recorded-putRecorded) > 0.15 {
			t.Error("the stocking is unlike what puts leave")
		}
		moved := slices.ContainsFunc(f.Keepers(), func(m *whole.Machine) bool { return m.Process.Storage.Stats().RepairedCopies > 0 })
		if moved || len(f.stored) != 400 || f.Broken != nil {
			t.Errorf("of %d blobs, repair moved some: %v; %v", len(f.stored), moved, f.Broken)
		}
	}
	_ = Trial{play: play}.Run(Config{Nodes: 80, AlwaysOn: 1, Blobs: 400, Campuses: 5, Seed: 1}, io.Discard) // its upkeep is not at issue
}

// The node's meter is what operators see, and what the lab believes.
func TestANodeCountsItsUpkeepAsTheWireDoes(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	var sum whole.Breakdown
	play := func(f *fleet) {
		f.shocks()
		for _, p := range f.phases {
			for _, m := range p.labs.worstFirst() {
				sum.Add(m, 1)
			}
		}
		if f.Broken != nil {
			t.Error(f.Broken)
		}
	}
	_ = Trial{play: play}.Run(Config{Nodes: 50, AlwaysOn: 0.6, Copies: 40, Crowd: 0.133, Seed: 1}, io.Discard) // its limits are not at issue
	// Only the node can tell repair's calls from upkeep's, and it counts stray datagrams with the ring.
	for _, work := range []whole.Work{whole.OnKeepers, whole.OnRoster, whole.OnOrders, whole.OnLists} {
		if ratio := sum.Own[work] / sum.Wire[work]; !(ratio > 0.9 && ratio < 1.1) {
			t.Errorf("%v: the nodes count %.0f, and the wire %.0f", work, sum.Own[work], sum.Wire[work])
		}
	}
}
