// Package planted shows that the checks can fail. Each bug is planted in a copy of one source file, which
// the compiler is given in place of the real one, so the code that ships has no switches.
package planted

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"driftwood/internal/sim/storm"
	"driftwood/internal/sim/whole"
)

const root = "../../.."

type bug struct{ file, right, wrong string }

// needs is the fault without which a bug hardly shows. Only the seeds that have it are played.
var needs = map[string]string{"heed no witness": "every keeper rolled back"}

func TestStormsCatchPlantedBugs(t *testing.T) {
	for name, c := range map[string]struct {
		bug
		breaks whole.Promise
	}{
		"acknowledge at two copies": {
			bug{"storage/placement/rank.go", "SafeCopies = 3", "SafeCopies = 2"}, whole.ThreeCopies},
		"skip the sync": {
			bug{"storage/wal/wal.go", "if l.synced == upTo || l.waiting >= maxWaiting {", "if l.synced = upTo; true {"}, whole.ThreeCopies},
		"404 in doubt": {
			bug{"storage/quorum/vote.go", "return !c.heard(t.count(c, func(Vote) bool { return true })).retired()", "return false"}, whole.NoFalse404},
		"a put needs no margin": {
			bug{"storage/quorum/rule.go", "(s &^ campus).len() < r.margin", "false"}, whole.PutHasQuorum},
		"wait for lab machines with one copy left": {
			bug{"storage/placement/need.go", "if c.State >= Leaving {", "if c.State >= Down {"}, whole.NothingLost},
		"drained with copies left": {
			bug{"storage/storage.go", "n.Role.Draining && n.Inventory.Len() == 0 && ", "n.Role.Draining && "}, whole.FreeDrain},
		"drained with a vote left": {
			bug{"storage/storage.go", " && !n.Role.KeptLately() && n.reconfig.Released()", ""}, whole.FreeDrain},
		"heed no witness": {
			bug{"storage/keyindex/identity.go", "if later &&", "if later && false &&"}, whole.NoFalse404},
		"leave no gap after a restart": {
			bug{"storage/quorum/gap.go", "if heirs == 0 ||", "if heirs >= 0 ||"}, whole.NoFalse404},
		"leave a gap after every restart": {
			bug{"storage/quorum/gap.go", " || !c.mayHide() {", " {"}, whole.NoNeedlessGap},
		"skip the hash": {
			bug{"blob/blob.go", "if sum == key {", "if true {"}, whole.RightBytes},
		"never merge rings": {
			bug{"overlay/round.go", "o.knock(now)", ""}, storm.OneRing},
		"take a history without its records": {
			bug{"storage/antientropy/pull.go", "from.Keys.Count == 0 || p.isAhead(next) {\n\t\tp.pullLocations(now, from)", "true {"}, storm.SameRecords},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bugs := []bug{c.bug}
			if c.breaks == storm.SameRecords { // the node's own assertion would stop it first
				bugs = append(bugs, bug{"storage/keyindex/index.go", "env.Assert(x.MayInclude(span, theirKeys), ", "env.Assert(true, "})
			}
			simulator := filepath.Join(t.TempDir(), "sim.exe")
			if out, err := goCommand("build", "-overlay", plant(t, bugs...), "-o", simulator, "./cmd/driftwood-sim"); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			const seeds, patience = 1000, 15 * time.Second // a seed with a large catalogue can take minutes, and is passed over
			batch, fault := 8, needs[name]
			if fault != "" {
				batch = 1
			}
			verdict := `seed \d+:`
			if batch == 1 { // one seed alone tells its story, and ends with the program's error
				verdict = `sim\.exe: error:`
			}
			caught := regexp.MustCompile(fmt.Sprintf(`(?m)^%s "%s" broken at .*`, verdict, c.breaks))
			for first := 1; first <= seeds; first += batch {
				if fault != "" && !storm.Has(uint64(first), fault) {
					continue
				}
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				out, _ := exec.CommandContext(ctx, simulator, "storm", fmt.Sprint("--seed=", first), fmt.Sprint("--seeds=", batch)).CombinedOutput()
				cancel()
				if line := caught.Find(out); line != nil {
					t.Logf("from seed %d: %s", first, line)
					return
				}
			}
			t.Errorf("none of %d seeds broke %q", seeds, c.breaks)
		})
	}
}

// Storms model the store, so its syncs are for its own crash test to guard. And they catch the others here
// only once in many hundred seeds, so stories set those up.
func TestScriptedTestsCatchPlantedBugs(t *testing.T) {
	const crashes = "TestAcknowledgedCopiesSurviveAFaultAtEveryOperation"
	for name, c := range map[string]struct {
		bug
		in, test, says string
	}{
		"skip the sync of a file": {
			bug{"disk/vfs/vfs.go", "errors.Join(file.Sync(), file.Close())", "file.Close()"}, "disk/store", crashes, ""},
		"skip the sync of a folder": {
			bug{"disk/vfs/vfs.go", "return fsys.SyncDir(path.Dir(name))", "_ = path.Dir\n\treturn nil"}, "disk/store", crashes, ""},
		"404 without asking the fallback": {
			bug{"storage/blobs/absence.go", "partition.Fallback(s.question.Key)", "[]blob.Key{s.question.Key, partition.Fallback(s.question.Key)}[0]"},
			"sim/storm", "TestAKeyThatOnlyItsFallbackKnowsIsNotDenied", string(whole.NoFalse404)},
		"no witnesses": {
			bug{"storage/keyindex/identity.go", "if later &&", "if later && false &&"},
			"sim/storm", "TestTheJudgeAloneGuardsAWitnessedRollback", "does not exist, which was recorded by"},
		"an emptied disk is an heir": {
			bug{"storage/quorum/config.go", "m.ID == other.ID && m.Disk == other.Disk && ", "m.ID == other.ID && "},
			"sim/storm", "TestEmptiedDisksDenyNothingWithThoseThatMissedThePut", string(whole.NoFalse404)},
		"one write-off retires a whole configuration": {
			bug{"storage/quorum/history.go", "others == 0 || others&c.members() == 0 && !c.mayHide() {\n\t\t\tgaps = gaps.Merge(c.gapWithout(named))\n\t\t\tc.HandedOff |= named", "named&^others != 0 {\n\t\t\tc.HandedOff = c.all()"},
			"sim/storm", "TestAWriteOffOfADeadKeeperDeniesNothingAcrossACut", string(whole.NoFalse404)},
		"delete the last surplus copies together": {
			bug{"storage/repair/shed.go", " && !r.Inventory.Leaving(key) && ", " && "},
			"sim/storm", "TestTwoSurplusCopiesAreNotDeletedOnEachOthersWord", string(whole.SafeDeletion)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out, _ := goCommand("test", "-overlay", plant(t, c.bug), "-vet=off", "-count=1", "-run", c.test, "./internal/"+c.in)
			if !strings.Contains(string(out), "--- FAIL: "+c.test) || !strings.Contains(string(out), c.says) {
				t.Errorf("it was not caught:\n%s", out)
			}
		})
	}
}

// plant returns the name of a file for the go command's -overlay.
func plant(t *testing.T, bugs ...bug) string {
	if testing.Short() {
		t.Skip("it builds a program for each bug")
	}
	replace := map[string]string{}
	for _, b := range bugs {
		original, pathErr := filepath.Abs(filepath.Join(root, "internal", b.file))
		source, readErr := os.ReadFile(original)
		if count := strings.Count(string(source), b.right); count != 1 {
			t.Fatalf("%s has %q %d times: plant the bug anew (%v)", b.file, b.right, count, readErr)
		}
		replace[original] = filepath.Join(t.TempDir(), "spoilt.go")
		if err := errors.Join(pathErr, os.WriteFile(replace[original], []byte(strings.Replace(string(source), b.right, b.wrong, 1)), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	text, jsonErr := json.Marshal(map[string]any{"Replace": replace})
	if err := errors.Join(jsonErr, os.WriteFile(overlay, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlay
}

func goCommand(args ...string) ([]byte, error) {
	cmd := exec.Command("go", args...)
	cmd.Dir = root
	return cmd.CombinedOutput()
}
