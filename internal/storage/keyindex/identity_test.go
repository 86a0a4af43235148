package keyindex

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

type noDisk struct{}

func (noDisk) Append([]byte)               {}
func (noDisk) Rewrite([][]byte)            {}
func (noDisk) Sync(func(peer.Time, error)) {}

// start runs a node on a copy of another's identity, as from an image of its disk, or as the founder.
func start(now peer.Time, image *Index) *Index {
	wall := func(now peer.Time) time.Time { return time.Unix(1_800_000_000, 0).Add(now) }
	x := New(&env.Env{Rand: rand.New(rand.NewPCG(uint64(now), 2)), Wall: wall}, wal.New(noDisk{}))
	if image != nil {
		x.identity.read(wire.NewReader(image.identity.entry()[1:]))
		x.states.Set(partition.Everything, image.states.At(0))
	}
	x.Open(now, image == nil)
	return x
}

// Its witnesses then have only the stamps of the life that followed the first proof.
func TestASecondRollbackToTheSameImageIsProvedToo(t *testing.T) {
	image := start(0, nil)
	first := start(time.Minute, image)
	first.reset(time.Minute, 0)
	second := start(2*time.Minute, image)
	if second.Shown(2*time.Minute, first.Stamp(), false); second.Member.Disk == image.Member.Disk {
		t.Fatal("it still takes itself for the image's heir")
	}
	restarted := start(3*time.Minute, second)
	if restarted.Shown(3*time.Minute, first.Stamp(), false); restarted.Member.Disk != second.Member.Disk {
		t.Error("the same stamp made a plain restart look like a third rollback")
	}
}

func TestClonesDoNotResetEachOtherForEver(t *testing.T) {
	image := start(0, nil)
	a, b := start(time.Minute, image), start(2*time.Minute, image)
	a.reset(2*time.Minute, 0)
	for range 5 {
		b.Shown(3*time.Minute, a.Stamp(), false)
		a.Shown(3*time.Minute, b.Stamp(), false)
	}
	if a.Resets != 1 || b.Resets != 1 {
		t.Errorf("they were reset %d and %d times", a.Resets, b.Resets)
	}
}

// It is then not even the heir of the member that it was, and a second write-off used to be needed.
func TestANodeThatResignsAndThenFindsItsDiskOldStillHandsOff(t *testing.T) {
	x := start(0, nil)
	x.Resign(1)
	x.reset(0, 0)
	next := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 2}, Members: []quorum.Member{x.Member}, Open: true}
	x.Amend(partition.Everything, func(h quorum.History) quorum.History { return h.With(next) })
	if active := x.Vote(0).History.Active; len(active) != 1 {
		t.Errorf("still active are %v", active)
	}
}

// An older program dates no runs. It may use the disk again after a short run of this one, and its stamps are then of the same life.
func TestGoingBackToAnOlderProgramMakesNoDiskOld(t *testing.T) {
	known.Issue(t, "it takes its disk for old")
	first := start(0, nil)
	undated := first.entry()[:len(first.entry())-4]
	short := restart(first, time.Minute, undated).entry()
	last := restart(first, 2*time.Minute, undated, short, short, short)
	if last.Shown(2*time.Minute, first.seal(rpc.Mark{Run: 7, Synced: 4}.Text()), false); last.FoundOld() {
		t.Error("it takes its disk for old")
	}
}

// restart runs the founder again, on a log of these records.
func restart(first *Index, now peer.Time, records ...wire.Writer) *Index {
	x := New(first.env, wal.New(noDisk{}))
	for _, record := range records {
		x.log.Restore(record)
	}
	x.states.Set(partition.Everything, first.states.At(0))
	x.Open(now, false)
	return x
}

func TestACrashLoopTakesNoProofFromAWitness(t *testing.T) {
	first := start(0, nil)
	log := []wire.Writer{first.entry()}
	var stamps [][]byte
	for i := range 2 * maxFormer {
		short := restart(first, time.Duration(i+1)*time.Minute, log...)
		log, stamps = append(log, short.entry()), append(stamps, short.seal(short.mark(uint64(len(log)+1)).Text()))
	}
	last := restart(first, 24*time.Hour, log...)
	for _, stamp := range stamps {
		if last.Shown(0, stamp, false); last.FoundOld() {
			t.Fatal("one of the short runs is taken for proof")
		}
	}
	if last.Shown(0, first.seal(rpc.Mark{Run: 7, Synced: 2}.Text()), false); !last.FoundOld() {
		t.Error("the lost life proves nothing")
	}
}

// Any member may keep old stamps, and say what it likes of when they came.
func TestAWitnessesClockProvesOnlyALostLifeAndOnlyOnce(t *testing.T) {
	first := start(0, nil)
	log := []wire.Writer{first.entry()}
	var own, lost [][]byte
	run := func(now peer.Time) *Index {
		x := restart(first, now, log...)
		own = append(own, x.seal(x.mark(x.startedAt+1).Text()))
		return x
	}
	lose := func(now peer.Time) {
		x := restart(first, now, log[0])
		lost = append(lost, x.seal(x.mark(2).Text()))
	}
	log = append(log, run(time.Minute).entry())
	lose(2 * time.Minute)
	lose(4 * time.Minute)
	found := run(3 * time.Minute)
	if found.Shown(3*time.Minute, lost[1], false); !found.FoundOld() {
		t.Fatal("a later life proves nothing")
	}
	log = append(log, found.entry())

	for i, want := range []bool{true, false, false} {
		now := time.Duration(1+i) * time.Hour
		x := run(now)
		for _, stamp := range append(own, lost[1]) {
			x.Shown(now, stamp, true)
		}
		if x.Shown(now, lost[0], false); x.FoundOld() {
			t.Fatalf("start %d: a life that it had, or has paid for, is taken for proof", i)
		}
		if x.Shown(now, lost[0], true); x.FoundOld() != want {
			t.Fatalf("start %d: found old: %v", i, x.FoundOld())
		}
		log = append(log, x.entry())
	}
}

// The image is from before the upgrade, and its first run is cut short. A witness of the lost life must still be drawn by the next one's news.
func TestASecondStartOfAnOlderProgramsImageDrawsItsWitnesses(t *testing.T) {
	first := start(0, nil)
	undated := first.entry()[:len(first.entry())-4]
	lost := restart(first, time.Minute, undated).mark(2)
	short := restart(first, 2*time.Minute, undated).entry()
	last := restart(first, 3*time.Minute, undated, short, short)
	if !lost.After(last.Began()) {
		t.Error("its witness sees no reason to call")
	}
	if last.Shown(3*time.Minute, first.seal(lost.Text()), false); !last.FoundOld() {
		t.Error("it proves nothing")
	}
}

// The lost life ran under that program too, and the short run has written more than was lost.
func TestALifeThatWasLostUnderAnOlderProgramIsProvedAtASecondStart(t *testing.T) {
	first := start(0, nil)
	undated := first.entry()[:len(first.entry())-4]
	short := restart(first, time.Minute, undated)
	before := restart(first, time.Minute, undated) // as 5c20fcf noted it
	before.former[0].end |= openEnd
	for i, entry := range []wire.Writer{short.entry(), before.entry()} {
		last := restart(first, 2*time.Minute, undated, entry, entry, entry)
		for _, own := range []rpc.Mark{{Run: 6, Synced: 1}, short.mark(1), short.mark(4)} {
			if last.Shown(2*time.Minute, first.seal(own.Text()), false); last.FoundOld() {
				t.Fatalf("log %d: %+v, which it has lived through, is taken for proof", i, own)
			}
		}
		if last.Shown(2*time.Minute, first.seal(rpc.Mark{Run: 7, Synced: 2}.Text()), false); !last.FoundOld() {
			t.Errorf("log %d: it proves nothing", i)
		}
	}
}

// The lost life ran under that program too, so only the length of the log tells its stamps from the image's.
func TestAnOlderProgramsImageDrawsTheWitnessesOfThatProgram(t *testing.T) {
	first := start(0, nil)
	undated := first.entry()[:len(first.entry())-4]
	upgraded := restart(first, time.Minute, undated)
	for i, x := range []*Index{upgraded, restart(first, 2*time.Minute, undated, upgraded.entry())} {
		if began := x.Began(); !(rpc.Mark{Synced: 2}).After(began) || (rpc.Mark{Synced: 1}).After(began) {
			t.Errorf("start %d says that its log began at %+v", i+1, began)
		}
	}
}

// provesAfter reports whether a life that had a restart in it still proves a disk old, once that has been started so many times more.
func provesAfter(starts int, cutShort bool) bool {
	first := start(0, nil)
	log := []wire.Writer{first.entry()}
	lost := restart(first, time.Minute, log...).mark(2)
	for i := range starts {
		run := restart(first, time.Duration(i+2)*time.Minute, log...)
		run.heard = !cutShort
		log = append(log, run.entry())
	}
	last := restart(first, 24*time.Hour, log...)
	last.Shown(24*time.Hour, first.seal(lost.Text()), false)
	return last.FoundOld()
}

func TestALostLifeIsProvedAfterSixtyStarts(t *testing.T) {
	if !provesAfter(60, false) || !provesAfter(60, true) {
		t.Error("it proves nothing")
	}
}

// So it is dated if the clock was far behind in that life.
func TestALostLifeIsProvedThoughItIsDatedBeforeAllThatTheDiskRemembers(t *testing.T) {
	known.Issue(t, "it proves nothing")
	if !provesAfter(2*maxFormer, false) {
		t.Error("it proves nothing")
	}
}

func TestALostLifeWithARestartInItIsProvedAfterACrashLoop(t *testing.T) {
	known.Issue(t, "it proves nothing")
	if !provesAfter(2*maxFormer, true) {
		t.Error("it proves nothing")
	}
}
