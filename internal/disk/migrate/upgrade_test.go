package migrate_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/disk/migrate/format1"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// The archives in testdata were written by the old programs themselves. testdata/record says what is in them.

var (
	lecture   = make([]byte, 5_000_000)
	tides     = coursetest.Tree{"lecture": lecture, "notes": []byte("second")}
	takenDown = keyOf(4)
	neverPut  = keyOf(5)
)

func keyOf(i int) string { return blob.KeyOf(fmt.Append(nil, "blob ", i)).String() }

// unpack returns the archive's root, and its data folders.
func unpack(t *testing.T, name string) (dir string, folders []string) {
	t.Helper()
	archive, err := zip.OpenReader(filepath.Join("testdata", name+".zip"))
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	if err := errors.Join(os.CopyFS(dir, archive), archive.Close()); err != nil {
		t.Fatal(err)
	}
	folders, _ = filepath.Glob(filepath.Join(dir, "nodes", "*", "data"))
	return dir, folders
}

func copiesOf(t *testing.T, dir, key string) []string {
	t.Helper()
	copies, _ := filepath.Glob(filepath.Join(dir, "nodes", "*", "data", "store", key+".*"))
	if len(copies) < 2 {
		t.Fatalf("the archive has %d copies of %s", len(copies), key)
	}
	return copies
}

func run(t *testing.T, program localtest.Program, code int, args ...string) localtest.Result {
	t.Helper()
	result := program.Run(t, "", args...)
	if result.Code != code {
		t.Fatalf("driftwood %q: %+v, want code %d", args, result, code)
	}
	return result
}

// await retries a get until it ends as wanted. A 404 on the way is a wrong answer.
func await(t *testing.T, node *localnet.Node, key string, want error) {
	t.Helper()
	localtest.Eventually(t, func() error {
		_, err := node.Client.Get(t.Context(), key)
		if errors.Is(err, want) {
			return nil
		}
		if errors.Is(err, client.ErrNotFound) {
			t.Fatalf("node %s denies %s", node.Name, key)
		}
		return fmt.Errorf("at node %s, %s gets %v, want %v", node.Name, key, err, want)
	})
}

func TestFoldersOfOldProgramsOpenWithNothingLost(t *testing.T) {
	t.Parallel()
	program := localtest.Build(t)
	for archive, absent := range map[string]error{ // what a key that nobody has put gets after the vouch
		"format-2":             client.ErrNotFound,
		"format-3":             client.ErrNotFound,
		"format-3-written-off": client.ErrGapAfterWriteOff,
		"format-4":             client.ErrNotFound,
		"format-4-restarted":   client.ErrNotFound,
		"format-4-night":       client.ErrNotFound,
		"format-4-written-off": client.ErrGapAfterWriteOff,
		"format-5":             client.ErrNotFound,
		"format-5-written-off": client.ErrGapAfterWriteOff,
		"format-6":             client.ErrNotFound,
		"format-6-written-off": client.ErrGapAfterWriteOff,
		"format-7-retiring":    client.ErrNotFound,
	} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			dir, folders := unpack(t, archive)
			for _, copy := range copiesOf(t, dir, keyOf(3)) { // so that only its record keeps it from a 404
				os.Remove(copy)
			}
			network, err := localnet.Open(t.Context(), string(program), dir)
			if err != nil {
				t.Fatal(err)
			}
			defer network.Close()
			for i := range folders {
				if _, err := network.Add(localtest.Context(t), localnet.Spec{Name: fmt.Sprint(i), AlwaysOn: true}); err != nil {
					t.Fatal(err)
				}
			}
			if err := network.AwaitRing(localtest.Context(t)); err != nil {
				t.Fatal(err)
			}
			for _, node := range network.Nodes() {
				for i := range 3 {
					await(t, node, keyOf(i), nil)
				}
				await(t, node, neverPut, client.ErrGap)
			}

			desk := network.Nodes()[0]
			run(t, program, 0, "authority", "vouch", network.AuthorityDir(), "--no-disk-was-restored", "--api", desk.API)
			for _, node := range network.Nodes() {
				await(t, node, neverPut, absent)
				await(t, node, keyOf(3), client.ErrRetryLater)
				await(t, node, takenDown, client.ErrGone)
			}
			run(t, program, 0, "put", "-", "--retry", "1m", "--api", desk.API)
			dest := t.TempDir()
			run(t, program, 0, "fetch", "tides", "-o", dest, "--api", desk.API)
			tides.Check(t, dest)
			if strings.HasSuffix(archive, "-retiring") {
				nodes := network.Nodes()
				owner := nodes[slices.IndexFunc(nodes, func(n *localnet.Node) bool { return n.Name == "0" })]
				pending, err := client.Retry(t.Context(), time.Minute, func() (client.Pending, error) { return owner.Client.Pending(t.Context(), client.PendingQuery{}) })
				if err != nil || len(pending.Retirements) != 1 || pending.WaitSeconds != 0 {
					t.Errorf("what is retired is %+v: %v", pending, err)
				}
				run(t, program, 0, "course", "revert", "tides", "1", "--api", owner.API)
				await(t, desk, blob.KeyOf([]byte("first")).String(), nil)
			}
		})
	}
}

func TestFoldersOfFormat1AreImportedWithEveryBlob(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 4)
	program, desk, reader := network.Program, network.Nodes()[0], network.Nodes()[1]
	dir, folders := unpack(t, "format-1")

	refusal := run(t, program, 1, "node", "--credential", desk.CredentialFile(), "--data", folders[0], "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
	if !strings.Contains(refusal.Stderr, "driftwood import") {
		t.Errorf("a node does not say what to do with such a folder: %s", refusal.Stderr)
	}
	run(t, program, 1, "import", desk.DataDir(), "--api", desk.API)

	// One node was off at the takedown, and all copies of a blob but one have rotted.
	os.WriteFile(filepath.Join(folders[0], "store", takenDown+".6"), []byte("blob 4"), 0o600)
	copies := copiesOf(t, dir, keyOf(0))
	for _, copy := range copies[:len(copies)-1] {
		os.WriteFile(copy, []byte("blub 0"), 0o600)
	}
	rotten := run(t, program, 1, "import", filepath.Dir(filepath.Dir(copies[0])), "--api", desk.API)
	if !strings.Contains(rotten.Stdout, keyOf(0)+"  unreadable") {
		t.Errorf("a rotten copy is not named: %s", rotten.Stdout)
	}

	var report format1.Report
	output := run(t, program, 0, append([]string{"import", "--json", "--api", desk.API}, folders...)...).Stdout
	if err := json.Unmarshal([]byte(output), &report); err != nil || len(report.Courses) != 1 || !strings.HasPrefix(report.Courses[0].Name, "tides@") {
		t.Fatalf("the report is %s: %v", output, err)
	}
	if len(report.Takedowns) != 1 || report.Takedowns[0] != takenDown {
		t.Errorf("the operator is told to take down %q", report.Takedowns)
	}
	for i := range 4 {
		await(t, reader, keyOf(i), nil)
	}
	await(t, reader, takenDown, client.ErrNotFound)
	dest := t.TempDir()
	run(t, program, 0, "fetch", report.Courses[0].Key, "-o", dest, "--api", reader.API)
	tides.Check(t, dest)
	run(t, program, 0, "fetch", blob.KeyOf(lecture).String(), "-o", filepath.Join(t.TempDir(), "lecture"), "--api", reader.API)
}
