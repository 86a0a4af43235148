// Package planted shows that the checks can fail. Each bug is planted in a copy of one source file, which
// the compiler is given in place of the real one, so the code that ships has no switches.
package planted

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"driftwood/internal/sim/storm"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/freeing"
)

const root = "../../.."

type bug struct{ file, right, wrong string }

// A stormPlant is a bug that random storms must catch.
type stormPlant struct {
	bugs   []bug
	breaks whole.Promise
	needs  string // if set, the fault without which it hardly shows. Only the seeds that have it are played
}

var stormPlants = map[string]stormPlant{
	"acknowledge at two copies": {
		[]bug{{"storage/placement/rank.go", "SafeCopies = 3", "SafeCopies = 2"}}, whole.ThreeCopies, ""},
	"skip the sync": {
		[]bug{{"storage/wal/wal.go", "if l.synced == upTo || l.waiting >= maxWaiting {", "if l.synced = upTo; true {"}}, whole.ThreeCopies, ""},
	"404 in doubt": {
		[]bug{{"storage/quorum/vote.go", "return !c.retired() && !c.Settled()", "return false"}}, whole.NoFalse404, ""},
	"a put needs no margin": {
		[]bug{{"storage/quorum/rule.go", "(s &^ campus).len() < r.margin", "false"}}, whole.PutHasQuorum, ""},
	"wait for lab machines with one copy left": {
		[]bug{{"storage/placement/need.go", "if c.State >= Leaving {", "if c.State >= Down {"}}, whole.NothingLost, ""},
	"count a wiped disk as away": {
		[]bug{{"storage/partners/heartbeat.go", "\t\tcase reply.OK:\n", `case reply.OK && m.shared.Count == 0 && w.Inventory.Shared(p.ID).Count > 0:
			p.DiskGone, p.AbsentFrom = false, 0
			p.Resume(w.moment(now))
			w.missed(now, p)
		case reply.OK:
`}}, whole.AwayIsTrue, "empty disks"},
	"drained with copies left": {
		[]bug{{"storage/storage.go", "n.Role.Draining && n.isEmpty() && n.Health.HasLeft() && ", "n.Role.Draining && "}}, whole.FreeDrain, "drain"},
	"drained with a vote left": {
		[]bug{{"storage/storage.go", " && n.Released()", ""}}, whole.FreeDrain, "drain"},
	"count an heir without a vouch": {
		[]bug{{"storage/quorum/vote.go", "case o.vouchesFor(v.Incarnation, c, i):", "case true:"}}, whole.PutHasQuorum, "power cut of everybody"},
	"leave no gap after reboots": {
		[]bug{{"storage/quorum/gap.go", "\treturn GapAfterReboots\n", "\treturn NoGap\n"}}, whole.NoFalse404, "every keeper rolled back"},
	"leave a gap after any reboot": {
		[]bug{{"storage/quorum/gap.go", " || !c.rule().quorum(named|c.Inherited):", ":"}}, whole.NoNeedlessGap, "restarts and reboots"},
	"take every restart for a reboot": {
		[]bug{{"storage/keyindex/run.go", "return sameLog && ", "return false && sameLog && "}}, whole.SameRun, "every process killed"},
	"forget the process before": {
		[]bug{{"storage/keyindex/run.go", " || n.writer == x.writers.before", ""}}, whole.SameRun, "crashes between a sync and its note"},
	"take a shorter log for a restart": {
		[]bug{{"storage/keyindex/run.go", " && x.log.Appended() >= n.synced", ""}}, whole.SameRun, "data folders put back"},
	"heed no standing vouch": {
		[]bug{{"storage/quorum/vote.go", "orders.allVouched || orders.Standing", "orders.allVouched && !orders.Standing"}}, storm.PutsWork, "power cut of everybody"},
	"serve from the cache after a takedown": {
		[]bug{{"core/orders.go", "n.config.Host.Ban(banned)", ""}}, whole.TakedownsHold, ""},
	"keep a copy after a takedown": {
		[]bug{{"storage/inventory/inventory.go", "v.banned[key] = true; v.Has(key)", "v.banned[key] = true; false"}}, whole.TakedownsHold, ""},
	"skip the hash": {
		[]bug{{"blob/blob.go", "if sum == key {", "if true {"}}, whole.RightBytes, "foul weather"},
	"believe a home's bytes": {
		[]bug{{"blob/blob.go", "if sum == key {", "if true {"}}, whole.RightBytes, "homes that lie"},
	"leave a copy that is already stored untagged": {
		[]bug{{"storage/intake/intake.go", "n.keep(now, r, done)", "done(now, receipt)"}}, whole.TagsHold, ""},
	"verify without tagging": {
		[]bug{{"storage/blobs/verify_serve.go", "if m.Untagged {", "if true {"}}, whole.TagsHold, ""},
	"answer for a tag before its sync": {
		[]bug{{"storage/inventory/tags.go", "if v.log.Synced() >= v.tagsDue {", "if true {"}}, whole.TagsHold, ""},
	"vouch without the tags": {
		[]bug{{"storage/repair/shed.go", "m.tags = r.Inventory.TagsOf(m.keys)", "m.tags = slices.Repeat(tag.Sets{tag.Nothing}, len(m.keys))"}}, whole.TagsHold, ""},
	"leave the tags out of the digests": {
		[]bug{{"tag/set.go", "return binary.BigEndian.Uint64(sum[:])", "return 0 * binary.BigEndian.Uint64(sum[:])"}}, whole.TagsHold, ""},
	"retire without tagging the editions that stay": {
		[]bug{{"sim/storm/retire.go", "if !e.IsRetired() && !b.TakenDown() && ", "if false && "}}, whole.OnlyTheDeadGo, ""},
	"lose a tag, unseen until its blob is freed": {
		[]bug{
			{"storage/blobs/verify_serve.go", "if m.Untagged {", "if true {"},
			{"sim/whole/tags.go", "b.keptFor(tags, began) < promised && ", "b.keptFor(tags, began) < -promised && "},
		}, whole.OnlyTheDeadGo, ""},
	"release one stamp too many": {
		[]bug{{"storage/freeing/book.go", "judgeTag(t tag.Tag) (f fate) {\n", "judgeTag(t tag.Tag) (f fate) {\nt.Stamp--\n"}}, whole.OnlyTheDeadGo, ""},
	"free before the wait is over": {
		[]bug{{"storage/freeing/book.go", "b.odometer += ran;", "b.odometer += 4 * ran;"}}, whole.OnlyTheDeadGo, ""},
	"honour a replaced key's release": {
		[]bug{{"core/authority.go", "a.Link.Keys.IsCurrent(c) && ", ""}}, whole.OnlyTheDeadGo, ""},
	"never merge rings": {
		[]bug{{"overlay/round.go", "o.knock(now)", ""}}, storm.OneRing, "cut"},
	"take a history without its records": {
		[]bug{
			{"storage/antientropy/pull.go", "from.Keys.Count == 0 || p.isAhead(next) {\n\t\tp.pullLocations(now, from)", "true {"},
			{"storage/keyindex/index.go", "env.Assert(x.MayInclude(span, theirKeys), ", "env.Assert(true, "}, // which would stop the node first
		}, storm.SameRecords, ""},
}

func TestStormsCatchPlantedBugs(t *testing.T) {
	t.Parallel()
	for name, p := range stormPlants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if p.breaks == whole.OnlyTheDeadGo && freeing.IsOff {
				t.Skip("known issue: nothing is freed, so this bug can do no harm")
			}
			simulator := filepath.Join(t.TempDir(), "sim.exe")
			if out, err := goCommand("build", "-overlay", plant(t, p.bugs...), "-o", simulator, "./cmd/driftwood-sim"); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			const seeds, maxEvents = 1000, 300_000 // about two core-seconds. Larger storms are passed over
			caught := regexp.MustCompile(fmt.Sprintf(`"%s" broken at .*`, p.breaks))
			first := uint64(1)
			if p.breaks == whole.OnlyTheDeadGo {
				first = storm.RetiringSeeds
			}
			for seed := first; seed < first+seeds; seed++ {
				if p.needs != "" && !storm.Has(seed, p.needs) {
					continue
				}
				out, _ := exec.CommandContext(t.Context(), simulator, "storm", fmt.Sprint("--seed=", seed), fmt.Sprint("--max-events=", maxEvents)).CombinedOutput()
				if line := caught.Find(out); line != nil {
					t.Logf("seed %d: %s", seed, line)
					return
				}
			}
			t.Errorf("none of %d seeds broke %q", seeds, p.breaks)
		})
	}
}

// A scriptedPlant is a bug that one test of some package must catch, with certain words.
type scriptedPlant struct {
	bug
	in, test, says string
}

const crashes = "TestAcknowledgedCopiesSurviveAFaultAtEveryOperation"

// Storms model the store, so its syncs are for its own crash test to guard. And they catch the others here
// only once in many hundred seeds, so stories set those up.
var scriptedPlants = map[string]scriptedPlant{
	"skip the sync of a file": {
		bug{"disk/vfs/vfs.go", "errors.Join(file.Sync(), file.Close())", "file.Close()"}, "disk/store", crashes, ""},
	"skip the sync of a folder": {
		bug{"disk/vfs/vfs.go", "return fsys.SyncDir(path.Dir(name))", "_ = path.Dir\n\treturn nil"}, "disk/store", crashes, ""},
	"404 without asking the fallback": {
		bug{"storage/blobs/absence.go", "partition.Fallback(s.question.Key), nil, func", "s.question.Key, nil, func"},
		"sim/storm", "TestAKeyThatOnlyItsFallbackKnowsIsNotDenied", string(whole.NoFalse404)},
	"an emptied disk is an heir": {
		bug{"storage/quorum/config.go", "m.ID == other.ID && m.Disk == other.Disk && ", "m.ID == other.ID && "},
		"sim/storm", "TestEmptiedDisksDenyNothingWithThoseThatMissedThePut", string(whole.NoFalse404)},
	"one write-off retires a whole configuration": {
		bug{"storage/quorum/orders.go", "others := c.pending() &^ named\n", "others := c.pending() &^ named\nif named != 0 { return c.merge(Config{HandedOff: c.all()}) }\n"},
		"sim/storm", "TestAWriteOffOfADeadKeeperDeniesNothingAcrossACut", string(whole.NoFalse404)},
	"a vouch covers machines that were written off": {
		bug{"storage/quorum/orders.go", "func (w WriteOffs) Among(c Config) Set {\n", "func (w WriteOffs) Among(c Config) Set {\nclear(w)\n"},
		"sim/storm", "TestTheJudgeAloneGuardsARestoreByTheManual", string(whole.NoFalse404)},
	"delete the last surplus copies together": {
		bug{"storage/repair/shed.go", "\tif placement.Hash(key, to) < ", "\treturn true\n\tif placement.Hash(key, to) < "},
		"sim/storm", "TestTwoSurplusCopiesAreNotDeletedOnEachOthersWord", string(whole.SafeDeletion)},
	"drop repair's late replies in an overload": {
		bug{"admission/inbox.go", "const StaleAfter = 10 * time.Second", "const StaleAfter = OverdueAfter"},
		"sim/trial", "TestRepairGainsInEveryMinuteOfAnEndlessOverload", "under two thirds"},
	// These tests miss on some seeds anyway, and are judged by their rate.
	"lists of keepers are copied too seldom": {
		bug{"overlay/keepers/serve.go", "minPause = 2 * time.Second", "minPause = 12 * time.Second"},
		"overlay", "TestWhenAllKeepersDieTheListsEmptyAndFillAgain", "misses its limits more often"},
	"a rated story acknowledges at two copies": {
		bug{"storage/placement/rank.go", "SafeCopies = 3", "SafeCopies = 2"},
		"sim/storm", "TestNoGetTakesOverEightDatagramsOfOffers", `no seed may ("` + string(whole.ThreeCopies)},
}

func TestScriptedTestsCatchPlantedBugs(t *testing.T) {
	t.Parallel()
	for name, p := range scriptedPlants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out, _ := goCommand("test", "-overlay", plant(t, p.bug), "-vet=off", "-count=1", "-run", p.test, "./internal/"+p.in)
			if !strings.Contains(string(out), "--- FAIL: "+p.test) || !strings.Contains(string(out), p.says) {
				t.Errorf("it was not caught:\n%s", out)
			}
		})
	}
}

// This builds nothing, so whoever changes such a line hears of it at once.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	for _, p := range stormPlants {
		for _, b := range p.bugs {
			b.spoil(t)
		}
	}
	for _, p := range scriptedPlants {
		p.spoil(t)
	}
}

// spoil returns the source file with the bug in it.
func (b bug) spoil(t *testing.T) []byte {
	source, err := os.ReadFile(filepath.Join(root, "internal", b.file))
	if count := strings.Count(string(source), b.right); count != 1 {
		t.Errorf("%s has %q %d times: plant the bug anew (%v)", b.file, b.right, count, err)
	}
	return []byte(strings.Replace(string(source), b.right, b.wrong, 1))
}

// plant returns the name of a file for the go command's -overlay.
func plant(t *testing.T, bugs ...bug) string {
	if testing.Short() {
		t.Skip("it builds a program for each bug")
	}
	replace := map[string]string{}
	for _, b := range bugs {
		original, pathErr := filepath.Abs(filepath.Join(root, "internal", b.file))
		replace[original] = filepath.Join(t.TempDir(), "spoilt.go")
		if err := errors.Join(pathErr, os.WriteFile(replace[original], b.spoil(t), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if t.Failed() {
		t.FailNow()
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
