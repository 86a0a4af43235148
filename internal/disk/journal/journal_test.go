package journal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"driftwood/internal/disk/vfs"
)

const name = "journal"

func open(t *testing.T, fsys vfs.FS) (j *Journal, records []string, damaged int64) {
	t.Helper()
	j, damaged, err := Open(fsys, name, func(record []byte) { records = append(records, string(record)) })
	if err != nil {
		t.Fatal(err)
	}
	return j, records, damaged
}

func written(t *testing.T, records ...string) *vfs.Mem {
	t.Helper()
	disk := vfs.NewMem(1 << 30)
	j, _, _ := open(t, disk)
	for _, record := range records {
		j.Append([]byte(record))
	}
	if err := j.Sync(); err != nil {
		t.Fatal(err)
	}
	return disk
}

// count appends the numbers from 1 up, syncing and rewriting now and then. A rewrite stands for all
// so far with the latest alone. It returns the last number that a Sync covered.
func count(j *Journal) (synced int) {
	for n := 1; n <= 12; n++ {
		record := []byte(strconv.Itoa(n))
		if j.Append(record); n%5 == 0 {
			j.Rewrite([][]byte{record})
		}
		if n%2 == 0 && j.Sync() == nil {
			synced = n
		}
	}
	return synced
}

// countWithDrafts is count, but each rewrite has the five numbers before it too, of which four were drafted as they came.
func countWithDrafts(j *Journal) (synced int) {
	j.Draft([][]byte{[]byte("77")})
	_ = j.Sync()
	j.DropDraft()
	for n := 1; n <= 22; n++ {
		record := []byte(strconv.Itoa(n))
		j.Append(record)
		if n > 5 && n%5 == 0 {
			j.Rewrite([][]byte{record})
		}
		if n >= 5 {
			j.Draft([][]byte{record})
		}
		if n%2 == 0 && j.Sync() == nil {
			synced = n
		}
	}
	return synced
}

func TestSyncedRecordsSurviveAFaultAtEveryOperation(t *testing.T) { failEveryOperation(t, count) }

func TestSyncedRecordsSurviveAFaultAtEveryOperationOfADraft(t *testing.T) {
	failEveryOperation(t, countWithDrafts)
	disk := vfs.NewMem(1 << 20)
	j, _, _ := open(t, disk)
	countWithDrafts(j)
	if len(j.draft.waiting) > 0 {
		t.Error("a sync has left drafted records in memory")
	}
	if _, records, _ := open(t, disk); fmt.Sprint(records) != "[15 16 17 18 19 20 21 22]" {
		t.Errorf("with no fault, it has %v", records)
	}
	if _, err := disk.Open(name + draftSuffix); err == nil {
		t.Error("a start has left the unfinished draft")
	}
}

func failEveryOperation(t *testing.T, count func(*Journal) int) {
	for _, lasting := range []bool{true, false} {
		for at, reached := 0, true; reached; at++ {
			disk := vfs.NewMem(1 << 20)
			j, _, _ := open(t, disk)
			reached = false
			disk.Inject(vfs.FailAt(at, lasting, &reached))
			synced := count(j)
			for seed := range uint64(30) {
				_, records, damaged := open(t, disk.Crash(rand.New(rand.NewPCG(seed, 0))))
				last := 0
				for i, record := range records {
					n, _ := strconv.Atoi(record)
					if n != last+1 && (i > 0 || n%5 != 0) {
						t.Fatalf("fault at %d (lasting: %v): a gap in %v", at, lasting, records)
					}
					last = n
				}
				if last < synced || damaged > 0 {
					t.Fatalf("fault at %d (lasting: %v): synced %d, but found %v and %d damaged bytes", at, lasting, synced, records, damaged)
				}
			}
		}
	}
}

func TestEveryFlippedByteIsReportedAndCostsOneRecord(t *testing.T) {
	all := []string{"first", "", "a third, which is longer", "last"}
	sound := written(t, all...)
	file, _ := vfs.ReadFile(sound, name, 1<<20)
	for at := range int64(len(file)) {
		disk := sound.Crash(nil)
		disk.Flip(name, at)
		j, records, damaged := open(t, disk)
		if damaged == 0 || len(records) != len(all)-1 {
			t.Fatalf("byte %d flipped: %q with %d damaged bytes", at, records, damaged)
		}
		j.Append([]byte("later"))
		if err := j.Sync(); err != nil {
			t.Fatal(err)
		}
		if _, again, damaged := open(t, disk.Crash(nil)); damaged == 0 || !slices.Equal(again, append(records, "later")) {
			t.Fatalf("byte %d flipped, then appended to: %q with %d damaged bytes", at, again, damaged)
		}
	}
}

// overwrite changes the journal behind its back.
func overwrite(disk *vfs.Mem, change func(file []byte) []byte) {
	file, _ := vfs.ReadFile(disk, name, 1<<20)
	vfs.WriteFile(disk, name, change(file))
}

func TestATornEndIsNotDamage(t *testing.T) {
	next := func(file []byte) []byte { return appendFrame(file, int64(len(file)), []byte("never synced")) }
	for tear, change := range map[string]func([]byte) []byte{
		"zeros":                func(file []byte) []byte { return append(file, make([]byte, 60)...) },
		"an old file's bytes":  func(file []byte) []byte { return append(file, file...) },
		"half a frame":         func(file []byte) []byte { return next(file)[:len(file)+headerSize+2] },
		"a header, then zeros": func(file []byte) []byte { return append(next(file)[:len(file)+headerSize], make([]byte, 60)...) },
		"a hole, then a frame": func(file []byte) []byte { return next(append(file, make([]byte, 60)...)) },
	} {
		disk := written(t, "first", "last")
		overwrite(disk, change)
		for _, disk := range []*vfs.Mem{disk.Crash(nil), disk} { // whether or not the mark has reached the disk
			j, records, damaged := open(t, disk)
			if damaged > 0 || !slices.Equal(records, []string{"first", "last"}) {
				t.Fatalf("%s: %q with %d damaged bytes", tear, records, damaged)
			}
			j.Append([]byte("later"))
			j.Sync()
			if _, records, damaged = open(t, disk); damaged > 0 || len(records) != 3 {
				t.Fatalf("%s, then appended to: %q with %d damaged bytes", tear, records, damaged)
			}
		}
	}
}

func TestASyncedEndThatIsZeroedOrMissingIsDamage(t *testing.T) {
	const last = headerSize + len("last")
	for harm, change := range map[string]func([]byte) []byte{
		"zeroed":  func(file []byte) []byte { return append(file[:len(file)-last], make([]byte, last)...) },
		"missing": func(file []byte) []byte { return file[:len(file)-last] },
	} {
		disk := written(t, "first")
		j, _, _ := open(t, disk)
		j.Append([]byte("last"))
		j.Sync()
		overwrite(disk, change)
		for start := range 2 {
			if _, records, damaged := open(t, disk); damaged == 0 || len(records) != 1 {
				t.Errorf("%s, start %d: %q with %d damaged bytes", harm, start, records, damaged)
			}
		}
	}
}

func TestWithoutItsMarkAllOfAJournalCountsAsSynced(t *testing.T) {
	disk := written(t, "first", "last")
	disk.Flip(name+markSuffix, 7)
	disk.Flip(name, 2*headerSize+6)
	if _, _, damaged := open(t, disk); damaged == 0 {
		t.Error("the damage was taken for a torn end")
	}
}

func TestAFrameInsideARecordIsNotSalvaged(t *testing.T) {
	disk := written(t, string(appendFrame(nil, 0, []byte("forged"))))
	disk.Flip(name, 0)
	if _, records, _ := open(t, disk); len(records) > 0 {
		t.Errorf("salvaged %q", records)
	}
}

func TestOpenMakesWhatItReplaysDurable(t *testing.T) {
	disk := written(t, "synced")
	file, _ := disk.Open(name)
	size, _ := file.Size()
	file.WriteAt(appendFrame(nil, size, []byte("left by a killed process")), size)
	_, replayed, _ := open(t, disk)
	if _, durable, _ := open(t, disk.Crash(nil)); len(replayed) != 2 || !slices.Equal(durable, replayed) {
		t.Errorf("replayed %q, but a power cut left %q", replayed, durable)
	}
}

func TestAnOverrunFailsEverySyncUntilARewrite(t *testing.T) {
	j, _, _ := open(t, vfs.NewMem(1<<30))
	for range maxBacklog/MaxRecord + 2 {
		j.Append(make([]byte, MaxRecord))
	}
	if err := j.Sync(); !errors.Is(err, ErrOverrun) {
		t.Fatalf("Sync = %v", err)
	}
	j.Rewrite([][]byte{[]byte("all")})
	if err := j.Sync(); err != nil {
		t.Fatal(err)
	}
}

func TestConcurrentSyncsEachCoverTheirOwnRecord(t *testing.T) {
	disk := vfs.NewMem(1 << 20)
	j, _, _ := open(t, disk)
	var writers sync.WaitGroup
	for i := range 50 {
		writers.Go(func() {
			record := fmt.Appendf(nil, "<%d>", i)
			j.Append(record)
			err := j.Sync()
			if file, _ := vfs.ReadFile(disk.Crash(nil), name, 1<<20); err != nil || !bytes.Contains(file, record) {
				t.Errorf("%s is not durable after Sync = %v", record, err)
			}
		})
	}
	writers.Wait()
}

func FuzzScan(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, 0, []byte("one")), headerSize+3, []byte("two")))
	f.Fuzz(func(t *testing.T, file []byte) {
		var sound int64
		end, damaged := scan(bytes.NewReader(file), int64(len(file)), int64(len(file)), func(record []byte) { sound += headerSize + int64(len(record)) })
		if sound+damaged != end || end > int64(len(file)) {
			t.Fatalf("%d sound and %d damaged bytes end at %d of %d", sound, damaged, end, len(file))
		}
		var last string
		file = appendFrame(file[:end:end], end, []byte("next"))
		scan(bytes.NewReader(file), int64(len(file)), int64(len(file)), func(record []byte) { last = string(record) })
		if last != "next" {
			t.Fatalf("a record appended after recovery was lost")
		}
	})
}

func TestNothingIsSyncedToAFileThatWasDeleted(t *testing.T) {
	disk := written(t, "first")
	j, _, _ := open(t, disk)
	disk.Remove(j.name)
	j.Append([]byte("second"))
	if check, sync := j.Check(), j.Sync(); check != ErrGone || sync != ErrGone {
		t.Errorf("got %v and %v", check, sync)
	}
	j.Rewrite([][]byte{[]byte("first"), []byte("second")})
	if err := errors.Join(j.Check(), j.Sync(), j.Check()); err != nil {
		t.Error(err)
	}
}

func TestNothingIsSyncedToAFileThatWasCutShort(t *testing.T) {
	disk := written(t, "first")
	j, _, _ := open(t, disk)
	j.file.Truncate(0)
	j.Append([]byte("second"))
	if err := j.Sync(); err != ErrGone {
		t.Errorf("got %v", err)
	}
}

func TestAJournalThatWasCutShortLooksSoUntilItHasBeenRewritten(t *testing.T) {
	for _, losesMark := range []bool{true, false} {
		for at, reached := 0, true; reached; at++ {
			disk := written(t, "first", "last")
			overwrite(disk, func(file []byte) []byte { return file[:headerSize+len("first")] })
			if losesMark {
				vfs.WriteFile(disk, name+markSuffix, nil)
			}
			j, _, _ := open(t, disk)
			reached = false
			disk.Inject(vfs.FailAt(at, true, &reached))
			j.Rewrite([][]byte{[]byte("anew")})
			j.Sync()
			if j, records, damaged := open(t, disk.Crash(nil)); records[0] == "first" && damaged == 0 && !j.Unmarked() {
				t.Fatalf("it passes for sound after a crash at step %d (its mark lost: %v)", at, losesMark)
			}
		}
	}
}

func TestWhatAFailedSyncLeftReadableIsWrittenAgainAtTheNextStart(t *testing.T) {
	disk := written(t, "synced")
	j, _, _ := open(t, disk)
	j.Append([]byte("in memory only"))
	disk.Inject(vfs.FailEvery(vfs.OpSync))
	j.Sync()
	disk.Inject(nil)
	_, replayed, _ := open(t, disk)
	if _, durable, _ := open(t, disk.Crash(nil)); !slices.Equal(durable, replayed) {
		t.Errorf("replayed %q, but a power cut left %q", replayed, durable)
	}
}

func TestNothingIsSyncedToAFileThatWasSwappedForALongerOne(t *testing.T) {
	other, _ := vfs.ReadFile(written(t, "another journal, which is longer than this one will be"), name, 1<<20)
	for _, inPlace := range []bool{true, false} {
		disk := written(t, "first")
		j, _, _ := open(t, disk)
		if inPlace {
			j.file.WriteAt(other, 0)
		} else {
			vfs.WriteFile(disk, name, other)
		}
		j.Append([]byte("second"))
		if err := j.Sync(); err != ErrGone {
			t.Errorf("in place %v: got %v", inPlace, err)
		}
	}
}
