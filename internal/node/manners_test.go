package node

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

func TestARestingNodeWorksOnlyForItsOwnUser(t *testing.T) {
	f, cached := newFleet(t).grow(4), randomBlob(1000)
	var why atomic.Value
	why.Store("on battery")
	config := f.config()
	config.MustRest = func() string { return why.Load().(string) }
	laptop := f.start(config)
	awaitStatus := func(resting, keeper bool) {
		f.eventually(func() error {
			if status := laptop.Status(); (status.Resting != "") != resting || status.Keeper != keeper {
				return fmt.Errorf("status %+v", status)
			}
			return nil
		})
	}
	offers := func() bool {
		_, ok := laptop.shelf.Offer(blob.KeyOf(cached), peer.Identity{Contact: peer.Contact{ID: 1, Addr: f.nodes[0].sockets.main.Addr()}})
		return ok
	}
	f.grow(5)
	awaitStatus(true, false)

	f.put(f.nodes[0], cached)
	f.get(laptop, cached)
	for range 10 {
		if holders := f.put(laptop, randomBlob(1000)).Holders; slices.Contains(holders, laptop.Status().ID) {
			t.Fatal("a resting node stored a copy")
		}
	}
	if offers() {
		t.Error("a resting node offered what it had read")
	}

	why.Store("")
	awaitStatus(false, true)
	if !offers() {
		t.Error("it does not offer that once it is plugged in")
	}
}

// Only a lower bound on the time is asserted, which a slow machine cannot break.
func TestTheCapsSlowTransfersDown(t *testing.T) {
	const limit, size = 500_000, 1_000_000
	f := newFleet(t).grow(3)
	config := f.config()
	config.StoreSize, config.CacheSize, config.UploadLimit, config.DownloadLimit = 0, 0, limit, limit
	capped, theirs := f.start(config), randomBlob(size)
	f.grow(4).put(f.nodes[0], theirs)
	for name, transfer := range map[string]func(){
		"put": func() { f.put(capped, randomBlob(size)) },
		"get": func() { f.get(capped, theirs) },
	} {
		began := time.Now()
		if transfer(); time.Since(began) < size*time.Second/limit*3/4 {
			t.Errorf("a %s of %d bytes took only %v", name, size, time.Since(began))
		}
	}
}

func TestDrainingNeverLeavesABlobWithUnderThreeCopies(t *testing.T) {
	f := newFleet(t).grow(3)
	blobs := make([][]byte, 30)
	for i := range blobs {
		blobs[i] = randomBlob(1000)
		f.put(f.nodes[0], blobs[i])
	}
	retiring := slices.Clone(f.nodes[:2])
	for _, n := range retiring {
		n.Drain() // with nowhere to go yet
	}
	f.grow(5)
	f.eventually(func() error {
		for _, data := range blobs {
			// The retiring nodes are counted first, so a copy that moves during the count is not missed.
			if copies := f.copies(data); copies < 3 {
				t.Fatalf("a blob is down to %d copies", copies)
			}
		}
		if retiring[0].Status().Store.Blobs+retiring[1].Status().Store.Blobs > 0 {
			return errors.New("copies are left")
		}
		return nil
	})
}

func TestTheAlertsAndTheDashboardUseOnlyMetricsThatExist(t *testing.T) {
	var page strings.Builder
	n := newFleet(t).grow(1).nodes[0]
	n.WriteMetrics(&page)
	n.WriteFleetMetrics(&page, client.Health{})
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		text, err := os.ReadFile("../../deploy/monitoring/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`driftwood_\w+`).FindAllString(string(text), -1) {
			if !strings.HasPrefix(name, "driftwood_api_") && !strings.Contains(page.String(), "# TYPE "+name+" ") {
				t.Errorf("%s uses %s, which no node has", file, name)
			}
		}
	}

	t.Run("promtool", func(t *testing.T) {
		if _, err := exec.LookPath("promtool"); err != nil {
			t.Skip("needs promtool, which comes with Prometheus")
		}
		for _, args := range [][]string{{"check", "metrics"}, {"check", "rules", "alerts.yml"}, {"test", "rules", "alerts_test.yml"}} {
			promtool := exec.Command("promtool", args...)
			promtool.Dir, promtool.Stdin = "../../deploy/monitoring", strings.NewReader(page.String())
			if output, err := promtool.CombinedOutput(); err != nil {
				t.Errorf("promtool %v: %v\n%s", args, err, output)
			}
		}
	})
}
