package quorum

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/peer"
)

// walk takes random steps through a world too large to search, with many keys and epochs.
type walk struct {
	*world
	*rand.Rand
	*walkTotals
	size     int   // of configurations
	side     []int // of the cut, for each node; a clone may be across it from its original
	backups  [][]run
	readable writes // acknowledged before the read began, and with none of its voters
	troubles
}

// troubles differ from walk to walk, since one kind hides another.
type troubles struct{ rollbacks, emptying, writeOffs, rashWriteOffs, forgetting bool }

type walkTotals struct {
	acknowledged, opened, retiredEpochs int
	replaced                            int                       // lost quorums
	reads                               [GapAfterWriteOff + 1]int // that were covered
	margins                             [MaxMargin + 1]int        // of the configurations that took a write
	excused                             map[excuse]int
}

func newWalk(seed uint64, size int, m mistake, totals *walkTotals) *walk {
	w := &walk{Rand: rand.New(rand.NewPCG(seed, uint64(size))), walkTotals: totals, size: size}
	campuses, share := make([]byte, size+1+w.IntN(size)), w.Float64()
	if size > 8 && w.IntN(4) > 0 { // most of the large ones are spread
		share /= 2
	}
	for i := range campuses {
		if campuses[i] = "ABC"[w.IntN(3)]; w.Float64() < share {
			campuses[i] = restoring
		}
	}
	w.world = newWorld(string(campuses), []int{1, size, size}[w.IntN(3)], m)
	w.writeOffs, w.emptying, w.forgetting = w.IntN(3) == 0, w.IntN(4) == 0, w.IntN(2) == 0
	w.rollbacks, w.rashWriteOffs = !w.writeOffs || w.IntN(2) == 0, w.writeOffs && w.IntN(2) == 0
	if m == "" && w.IntN(4) == 0 { // no disk is ever restored, and half of those networks say so
		w.rollbacks, w.orders.Standing = false, w.IntN(2) == 0
		w.orders.allVouched = w.orders.Standing // every call-up ends at once
	}
	w.backups = [][]run{slices.Clone(w.runs)}
	w.cut()
	return w
}

// cut draws new sides, at random or along the edge of the restoring campus, which may take a few others with it.
func (w *walk) cut() {
	share, byCampus := w.Float64(), w.IntN(3) == 0
	strays := w.Float64() * float64(w.IntN(2)) / 3
	w.side = w.side[:0]
	for _, r := range w.runs {
		side := 0
		if byCampus && (w.campuses[r.ID] == restoring || w.Float64() < strays) || !byCampus && w.Float64() < share {
			side = 1
		}
		w.side = append(w.side, side)
	}
}

// group is most or some of the runs on one side, one for each node.
func (w *walk) group() (group []int) {
	for len(w.side) < len(w.runs) {
		w.side = append(w.side, w.IntN(2))
	}
	side, share, across := w.IntN(2), min(1, 2*w.Float64()), w.IntN(4) == 0
	taken := make([]bool, len(w.campuses))
	for _, i := range w.Perm(len(w.runs)) {
		if r := &w.runs[i]; !r.stopped && !taken[r.ID] && (across || w.side[i] == side) && w.Float64() < share {
			group, taken[r.ID] = append(group, i), true
		}
	}
	return group
}

func (w *walk) step() error {
	group := w.group()
	if len(group) == 0 {
		return nil
	}
	switch first := group[0]; w.IntN(13) {
	case 0:
		if h := w.runs[first].History; len(group) >= MinMembers && !h.Empty() && len(h.Active) < 6 && w.proposals < maxProposals-1 {
			w.propose(first, w.members(group), w.Uint32N(4))
			w.lead(first, group)
		}
	case 1, 2:
		if i := slices.IndexFunc(group, func(i int) bool { return w.runs[i].leads() }); i >= 0 {
			w.lead(group[i], group)
		}
	case 3, 4:
		w.gossip(group)
	case 5, 6:
		w.putSome(group)
	case 7, 8, 9:
		return w.readSome(group)
	case 10, 12:
		w.trouble(group)
	case 11:
		for _, i := range group {
			if w.forgetting {
				w.forget(i)
			}
		}
	}
	return nil
}

// members names the runs of a group, now and then as they once were.
func (w *walk) members(group []int) (members []Member) {
	backup := w.backups[w.IntN(len(w.backups))]
	for _, i := range group[:min(len(group), w.size)] {
		if m := w.runs[i].Member; i < len(backup) && w.IntN(20) == 0 {
			members = append(members, backup[i].Member)
		} else {
			members = append(members, m)
		}
	}
	return members
}

func (w *walk) lead(leader int, group []int) {
	hasty := w.IntN(2) == 0
	for n, i := range group {
		if !hasVoted(w.runs[leader].ballots, w.runs[i]) {
			w.canvass(leader, i)
		}
		if (hasty || n == len(group)-1) && w.open(leader) {
			w.opened++
			return
		}
	}
}

func (w *walk) gossip(group []int) {
	views := append(w.views(), Orders{})
	for range 1 + w.IntN(2) {
		for _, i := range group {
			w.merge(i, group[0])
			w.runs[i].History = w.runs[i].HandOff(views[w.IntN(len(views))])
			w.merge(group[0], i)
		}
	}
	w.obey(group[0], w.orders)
	if w.confirm(group...) {
		w.replaced++
	}
	if w.IntN(3) == 0 {
		w.fold(group[0])
	}
}

func (w *walk) putSome(group []int) {
	for _, i := range group {
		if w.keys == maxKeys || hasVoted(w.put, w.runs[i]) {
			continue
		}
		w.store(i)
		if t := tally(w.put); t.Len() >= t.History.Current().Quorum() && w.IntN(2) == 0 && w.acknowledge() {
			w.walkTotals.acknowledged++
			return
		}
	}
	if w.put != nil && w.IntN(2) == 0 { // the client gives up
		w.keys, w.put = w.keys+1, nil
	}
}

// readSome goes on with a read of every key at once.
func (w *walk) readSome(group []int) error {
	if w.read == nil || w.IntN(2) == 0 {
		w.read, w.readable = nil, w.world.acknowledged
	}
	t, views := tally(w.read), w.views()
	t.Orders = views[w.IntN(len(views))]
	for _, i := range group {
		r := &w.runs[i]
		w.read = plus(w.read, r.Vote)
		for word := range r.keys {
			w.readable[word] &^= r.keys[word]
		}
		if t.Add(r.Vote); !t.Covered() {
			continue
		}
		gap := t.Gap()
		w.reads[gap]++
		for key := range w.keys {
			if w.readable.has(key) && gap == NoGap {
				w.excused[w.excuseFor(key, w.read)]++
			}
		}
		if w.read = nil; w.excused[inexcusable] > 0 {
			return errWrong404
		}
		break
	}
	return nil
}

func (w *walk) trouble(group []int) {
	switch w.IntN(11) {
	case 0:
		w.cut()
	case 1:
		w.backups = append(w.backups, slices.Clone(w.runs))
	case 2:
		for _, i := range group[:1+w.IntN(len(group))] {
			w.reboot(i)
		}
		w.restart(group[len(group)-1])
	case 7, 8, 9:
		w.vouch(group...)
	case 10:
		w.writeOffRestored()
	case 3, 4:
		if w.rollbacks && len(w.runs) < 5*len(w.campuses) {
			w.restore()
		}
	case 5:
		if w.emptying {
			w.empty(group[0])
		}
	case 6:
		missing := group[:w.IntN(len(group))]
		if w.IntN(2) == 0 { // as an operator would
			missing = slices.DeleteFunc(w.Perm(len(w.runs)), func(i int) bool { return w.side[i] == w.side[group[0]] })
		}
		for _, i := range missing {
			switch {
			case !w.writeOffs || len(w.orders.Gone) >= len(w.campuses)-MinMembers:
			case w.rashWriteOffs:
				w.name(w.runs[i].ID)
			default:
				w.writeOff(w.runs[i].ID)
			}
		}
		if inReach := w.inReachOf(group[0]); w.writeOffs && len(inReach) > 0 {
			w.callRoll(w.isWrittenOff, false, inReach...)
		}
	}
}

// inReachOf lists the runs on one's side of the cut.
func (w *walk) inReachOf(run int) []int {
	return slices.DeleteFunc(w.everybody(), func(i int) bool { return w.runs[i].stopped || w.side[i] != w.side[run] })
}

// writeOffRestored names the machines that were restored. Most of their runs hear of it.
func (w *walk) writeOffRestored() {
	for i, r := range w.runs {
		if w.restored>>r.ID&1 != 0 {
			w.name(r.ID)
		}
		if w.IntN(4) > 0 {
			w.resign(i)
		}
	}
}

// restore starts all or some of one campus, or of the whole network, from a backup, in place of the originals or beside them.
func (w *walk) restore() {
	backup, share, cloning := w.backups[w.IntN(len(w.backups))], min(1, 2*w.Float64()), w.IntN(2) == 0
	everywhere := w.IntN(2) == 0
	for i, disk := range backup {
		if (everywhere || w.campuses[disk.ID] == restoring) && !disk.stopped && (w.rashWriteOffs || w.orders.Gone[disk.ID] == 0) && w.Float64() < share {
			w.clone(disk)
			w.runs[i].stopped = w.runs[i].stopped || !cloning
		}
	}
}

func (w *walk) run(steps int) error {
	for step := range steps {
		err := w.step()
		// Write-offs can take all who know the floor, as emptied disks can, and then those who forgot are no help.
		if err == nil && step%50 == 49 && !w.emptying && !(w.forgetting && (w.orders.Gone != nil || w.restored != 0)) && !w.mistake.unsafe() {
			err = w.recovers()
		}
		if err != nil {
			return fmt.Errorf("step %d, with %+v: %w", step, w.troubles, err)
		}
	}
	for _, b := range w.backings {
		w.margins[b.in.Margin()]++
	}
	w.retiredEpochs += int(slices.MaxFunc(w.runs, func(a, b run) int { return int(a.History.Floor) - int(b.History.Floor) }).History.Floor)
	return nil
}

func walks(count, size, steps int, m mistake) (*walkTotals, error) {
	totals := &walkTotals{excused: map[excuse]int{}}
	for seed := range uint64(count) {
		if err := newWalk(seed, size, m, totals).run(steps); err != nil {
			return totals, fmt.Errorf("seed %d, %w", seed, err)
		}
	}
	return totals, nil
}

func TestRandomWalks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ count, size, steps, margin int }{
		{1000, 3, 100, 0}, {1000, 4, 100, 1}, {500, 5, 100, 1}, {100, 8, 200, 1},
		{200, 12, 200, 2}, {100, 18, 200, 3}, {4, peer.WindowSize, 1000, 0},
	} {
		t.Run(fmt.Sprint(c.size, " members"), func(t *testing.T) {
			t.Parallel()
			totals, err := walks(effort(c.count), c.size, c.steps, "")
			if t.Logf("%+v", *totals); err != nil {
				t.Fatal(err)
			}
			if totals.acknowledged == 0 || totals.reads[NoGap] == 0 || totals.opened == 0 || c.margin > 0 && totals.margins[c.margin] == 0 {
				t.Fatal("the walks went nowhere")
			}
		})
	}
}

// A configuration from an old data format may have any threshold.
func TestRandomWalksFromAFixedThreshold(t *testing.T) {
	t.Parallel()
	totals := &walkTotals{excused: map[excuse]int{}}
	for seed := range uint64(effort(2000)) {
		w := newWalk(seed, MinMembers+int(seed%4), "", totals)
		first := w.runs[0].History.Current()
		first.Fixed.Size = uint8(1 + w.IntN(first.Quorum()))
		for i := range w.runs {
			w.runs[i].History = Found(first)
		}
		w.backups = [][]run{slices.Clone(w.runs)}
		if err := w.run(100); err != nil {
			t.Fatalf("seed %d, %v", seed, err)
		}
	}
}

func TestTheWalksNoticeMistakes(t *testing.T) {
	t.Parallel()
	for _, m := range []mistake{mergeWithoutKeys, openAtOnce, heirsAsMembers, rebootAsRestart, vouchForWrittenOff, emptiedAsHeir, noMinEpoch} {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			_, err := walks(20_000, 4, 100, m)
			if t.Log(err); !errors.Is(err, errWrong404) {
				t.Fatal("unnoticed")
			}
		})
	}
}

func TestTheWalksNoticeAWriteWithoutItsMargin(t *testing.T) {
	t.Parallel()
	for _, size := range []int{6, 12, 18} {
		if _, err := walks(20_000, size, 200, noMargin); !errors.Is(err, errWrong404) {
			t.Errorf("unnoticed among %d members: %v", size, err)
		} else {
			t.Log(size, err)
		}
	}
}
