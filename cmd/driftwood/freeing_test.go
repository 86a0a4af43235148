package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/known"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// The keepers' side of retiring. Clocks, cuts and churn are among the stories of package storm.

// storedBytes looks on the disks.
func (d department) storedBytes() (bytes int64) {
	for _, node := range d.Nodes() {
		_ = filepath.WalkDir(filepath.Join(node.DataDir(), "store"), func(_ string, entry fs.DirEntry, err error) error { // files go meanwhile
			if err == nil && !entry.IsDir() {
				if info, err := entry.Info(); err == nil {
					bytes += info.Size()
				}
			}
			return nil
		})
	}
	return bytes
}

func (d department) awaitNoLosses(freed int) {
	d.Helper()
	localtest.Eventually(d, func() error {
		health, err := d.lab.Client.Health(d.Context())
		if err == nil && health.Blobs.Lost > health.Blobs.Awaited {
			d.Fatalf("health counts %+v", health.Blobs)
		}
		if err != nil || health.Blobs.Lost > 0 || health.Blobs.Freed < int64(freed) {
			return fmt.Errorf("health counts %+v: %v", health.Blobs, err)
		}
		return nil
	})
}

func TestAFullFleetTakesPutsAgainOnceACourseIsFreed(t *testing.T) {
	t.Parallel()
	known.Issue(t, spaceStays)
	d := department{T: t, Network: localtest.Start(t, 0)}
	d.lab = d.Grow(6, "--store-size", "16MiB", "--always-on")[0]
	d.Put(d.lab, nil)
	d.lecturer = d.lab
	d.setWait("1s")
	lectures := func(first, count int) string {
		tree := coursetest.Tree{}
		for i := first; i < first+count; i++ {
			tree[fmt.Sprint(i)] = coursetest.Random(byte(i), 200e3)
		}
		return tree.Write(t)
	}
	d.publish(d.lab, "tides", "stays")
	before := d.storedBytes()
	d.run(d.lab, 0, "", "publish", lectures(0, 60), "--name", "algebra")
	next := lectures(60, 90)
	if result := d.Program.Run(t, "", "publish", next, "--name", "algebra", "--retry", "5s", "--api", d.lab.API); !strings.Contains(result.Stderr, "full or failing") {
		t.Fatalf("the fleet is not full: %+v", result)
	}
	retired := d.storedBytes() - before
	d.run(d.lab, 0, "", "course", "retire", "algebra", "--all", "--yes")
	d.needFreeing()
	localtest.Eventually(t, func() error {
		if left := d.storedBytes() - before; left > retired/100 {
			return fmt.Errorf("%d of %d bytes are left", left, retired)
		}
		return nil
	})
	t.Logf("%d of %d bytes are left", d.storedBytes()-before, retired)
	d.run(d.lab, 0, "", "publish", next, "--name", "geometry")
	d.expectKept("stays")
	d.awaitNoLosses(60)
}

func TestHoldersThatAreRestoredOrDrainedAmidARetirementKeepWhatStaysAndNothingElse(t *testing.T) {
	d := newFreeingDepartment(t, 7, "5s")
	var going, staying, keys []string
	for i := range 30 {
		going, staying, keys = append(going, fmt.Sprint("goes ", i)), append(staying, fmt.Sprint("stays ", i)), append(keys, keyOf(fmt.Sprint("goes ", i)))
	}
	d.publish(d.lecturer, "algebra", slices.Concat(going, staying)...)
	others := slices.DeleteFunc(d.Nodes(), func(n *localnet.Node) bool { return n == d.lab || n == d.lecturer })
	restored, drained, backup := others[0], others[1], t.TempDir()
	d.Kill(restored)
	if err := os.CopyFS(backup, os.DirFS(restored.DataDir())); err != nil { // in which every stamp is one that will be dead
		t.Fatal(err)
	}
	restored = d.add(restored.Spec)
	d.publish(d.lecturer, "algebra", staying...)
	d.run(d.lecturer, 0, "", "course", "retire", "algebra", "--before", "2", "--yes")
	d.run(drained, 0, "", "drain")
	d.Kill(drained)
	d.awaitFreed(keys...)
	if err := errors.Join(d.PowerOff(restored), os.RemoveAll(restored.DataDir()), os.CopyFS(restored.DataDir(), os.DirFS(backup))); err != nil {
		t.Fatal(err)
	}
	d.add(restored.Spec)
	d.outlast()
	d.awaitFreed(keys...)
	d.expectKept(staying...)
	d.run(d.lecturer, 0, "It is sound", "check", "algebra")
	d.awaitNoLosses(len(keys))
}

func TestAFreedBlobThatIsPutAgainOutOfReachIsNeitherAbsentNorGone(t *testing.T) {
	d := newFreeingDepartment(t, 8, "1s")
	d.publish(d.lecturer, "algebra", "again")
	d.run(d.lecturer, 0, "", "course", "retire", "algebra", "--all", "--yes")
	d.awaitFreed(keyOf("again"))
	reader := d.add(localnet.Spec{Name: "reader", Campus: "south", NoStore: true})
	d.Put(d.lecturer, []byte("again"))
	var holders client.Placement
	localtest.Eventually(t, func() (err error) {
		if holders, err = d.lecturer.Client.Where(t.Context(), keyOf("again")); len(holders.Holders) < 4 {
			return fmt.Errorf("it is on %v: %v", holders, err)
		}
		return nil
	})
	var wakes []func()
	for _, holder := range holders.Holders {
		wakes = append(wakes, localtest.Freeze(t, d.Node(holder.ID)))
	}
	get := func() error {
		response, err := reader.Client.Do(t.Context(), http.MethodGet, "/v1/blobs/"+keyOf("again"), nil)
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	if err := get(); !errors.Is(err, client.ErrRetryLater) || errors.Is(err, client.ErrFreed) {
		t.Errorf("while its holders are out of reach a get says: %v", err)
	}
	for _, wake := range wakes {
		wake()
	}
	localtest.Eventually(t, get)
	d.outlast()
	d.expectKept("again")
}

func TestGitLFSOffersNoObjectThatOnlyACourseKeeps(t *testing.T) {
	d := newDepartment(t, 4, "1s")
	d.publish(d.lecturer, "algebra", "object")
	batch := func() string {
		body := fmt.Sprintf(`{"operation":"download","objects":[{"oid":%q,"size":6}]}`, keyOf("object"))
		response, err := d.lecturer.Client.Do(t.Context(), http.MethodPost, "/lfs/objects/batch", strings.NewReader(body))
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return string(text)
	}
	if got := batch(); !strings.Contains(got, "only a course has it") || strings.Contains(got, "href") {
		t.Errorf("a prune is told: %s", got)
	}
	if d.Put(d.lecturer, []byte("object")); !strings.Contains(batch(), "href") {
		t.Errorf("after a put it is told: %s", batch())
	}
}
