package journal

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"driftwood/internal/disk/vfs"
)

// countCompacting is countWithDrafts for rewrites that may come to nothing.
func countCompacting(j *Journal) (synced int) {
	for n := 1; n <= 22; n++ {
		record := []byte(strconv.Itoa(n))
		j.Append(record)
		if n > 5 && n%5 == 0 {
			j.Compact([][]byte{record})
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

func TestSyncedRecordsSurviveAFaultAtEveryOperationOfACompaction(t *testing.T) {
	failEveryOperation(t, countCompacting)
	disk := vfs.NewMem(1 << 20)
	j, _, _ := open(t, disk)
	countCompacting(j)
	if _, records, _ := open(t, disk); fmt.Sprint(records) != "[15 16 17 18 19 20 21 22]" {
		t.Errorf("with no fault, it has %v", records)
	}
}

func TestAJournalThatCannotBeCompactedGoesOnTakingRecords(t *testing.T) {
	for _, failing := range []vfs.Op{"create", vfs.OpWrite, vfs.OpSync, "rename"} {
		for _, file := range []string{name + draftSuffix, name + markSuffix + vfs.TempSuffix} {
			disk := written(t, "0")
			j, _, _ := open(t, disk)
			told := 0
			j.Uncompacted = func(error) { told++ }
			disk.Inject(func(op vfs.Op, name string) error {
				if op == failing && name == file {
					return syscall.ENOSPC
				}
				return nil
			})
			synced := countCompacting(j)
			if _, records, damaged := open(t, disk.Crash(nil)); synced != 22 || len(records) != 23 || damaged > 0 || told != 3 {
				t.Errorf("with no %s of %s it synced up to %d, told of %d failures, and has %v", failing, file, synced, told, records)
			}
		}
	}
}

func TestACompactionBringsBackAJournalThatHasGoneOrOverrun(t *testing.T) {
	for how, harm := range map[string]func(*Journal, *vfs.Mem){
		"gone": func(_ *Journal, disk *vfs.Mem) { _ = disk.Remove(name) },
		"overrun": func(j *Journal, _ *vfs.Mem) {
			for range maxBacklog/MaxRecord + 2 {
				j.Append(make([]byte, MaxRecord))
			}
		},
	} {
		disk := written(t, "old")
		j, _, _ := open(t, disk)
		harm(j, disk)
		disk.Inject(vfs.FailEvery("rename"))
		if j.Compact([][]byte{[]byte("new")}); j.Sync() == nil {
			t.Errorf("%s: it has synced to neither file", how)
		}
		disk.Inject(nil)
		j.Compact([][]byte{[]byte("new")})
		err := j.Sync()
		if _, records, damaged := open(t, disk.Crash(nil)); err != nil || fmt.Sprint(records) != "[new]" || damaged > 0 {
			t.Errorf("%s: %v, and it has %d records", how, err, len(records))
		}
	}
}

func TestNoSyncOfARewriteHasMuchToWrite(t *testing.T) {
	const size = 32 << 10
	disk := written(t, "old")
	j, _, _ := open(t, disk)
	var unsynced, most int
	disk.Inject(func(op vfs.Op, file string) error {
		if op == vfs.OpSync && file == name+draftSuffix {
			unsynced = 0
		}
		return nil
	})
	for range 3 * maxUnsynced / size {
		j.Draft([][]byte{[]byte(strings.Repeat("x", size))})
		unsynced += size
		most = max(most, unsynced)
		if err := j.Sync(); err != nil {
			t.Fatal(err)
		}
	}
	if most > maxUnsynced {
		t.Errorf("%d bytes waited for one sync", most)
	}
}
