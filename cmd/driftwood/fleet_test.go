package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet"
)

var fleetSize = flag.Int("labs", 0, "run TestALargeFleetKnowsItself with so many real nodes, such as 200")

// onDisks lists each blob's holders, by the files of the running nodes.
func (l labs) onDisks() map[string][]string {
	holders, keyLength := map[string][]string{}, len(client.KeyOf(nil))
	for _, n := range l.Nodes() {
		filepath.WalkDir(filepath.Join(n.DataDir(), "store"), func(_ string, file fs.DirEntry, err error) error {
			if err == nil && len(file.Name()) > keyLength {
				key := file.Name()[:keyLength]
				holders[key] = append(holders[key], n.ID)
			}
			return nil
		})
	}
	return holders
}

func (l labs) awaitTruth(when string, blobs, down int) {
	began := time.Now()
	var truth client.BlobHealth
	l.awaitHealth(func(h client.Health) bool {
		var byCopies [4]int64
		disks := l.onDisks()
		for _, holders := range disks {
			byCopies[min(len(holders), 3)]++
		}
		truth = client.BlobHealth{Total: int64(blobs), Lost: int64(blobs - len(disks)), OneCopy: byCopies[1], TwoCopies: byCopies[2], ThreeOrMore: byCopies[3]}
		missed := 0
		for _, c := range h.Campuses {
			missed += int(c.Down)
		}
		return h.Blobs == truth && missed == down && keepersIn(h) == int64(*fleetSize-down)
	})
	l.t.Logf("%s, health matches the disks after %v: %+v", when, time.Since(began).Round(time.Second), truth)
}

func (l labs) onCampus(name string) []*localnet.Node {
	return slices.DeleteFunc(l.Nodes(), func(n *localnet.Node) bool { return !n.AlwaysOn || n.Campus != name })
}

func TestALargeFleetKnowsItself(t *testing.T) {
	const blobs, campuses = 1000, 8
	if *fleetSize == 0 {
		t.Skip("it takes minutes: give -labs")
	}
	l := startLabs(t, *fleetSize, campuses)
	for i := range blobs {
		l.Put(l.reader, fmt.Append(nil, i))
	}
	l.awaitTruth("after the puts", blobs, 0)
	l.askAboutSets()

	off := l.onCampus("campus-3")
	for _, n := range off {
		l.Kill(n)
	}
	l.awaitTruth("with a campus off", blobs, len(off))
	for _, n := range off {
		l.add(n.Spec)
	}
	l.awaitTruth("with it back", blobs, 0)
	l.wipe(l.awaitHolders(client.KeyOf([]byte("0"))))
	l.awaitTruth("with a blob's holders wiped", blobs, 0)
	l.rebootUnderLoad(campuses)
}

// askAboutSets draws half of them from blobs' holders.
func (l labs) askAboutSets() {
	nodes, outcomes, began := l.Nodes(), map[string]int{}, time.Now()
	for i := range 1000 {
		disks := slices.Collect(maps.Values(l.onDisks())) // for each question, since fourth copies are still being made
		var set []string
		if i%2 == 0 {
			set = slices.Clone(disks[rand.N(len(disks))][rand.N(2):])
		}
		for range i%2 + rand.N(3) {
			set = append(set, nodes[rand.N(len(nodes))].ID)
		}
		least := 3
		for _, holders := range disks {
			least = min(least, len(slices.DeleteFunc(slices.Clone(holders), func(id string) bool { return slices.Contains(set, id) })))
		}
		answer := l.run(append([]string{"ok-to-stop", "--for-good", "--json"}, set...)...)
		code := answer.Code
		var ruling client.Ruling
		if json.Unmarshal([]byte(answer.Stdout), &ruling) == nil && len(ruling.Findings) == 1 && ruling.Findings[0].Code == "takes-copies" {
			code = 0 // it is a yes once they are told to drain
		}
		outcomes[fmt.Sprintf("leaves %d, exit %d", least, code)]++
	}
	l.t.Log(outcomes, time.Since(began))
	if outcomes["leaves 0, exit 0"] > 0 || 19*(outcomes["leaves 3, exit 4"]+outcomes["leaves 3, exit 5"]) > outcomes["leaves 3, exit 0"] {
		l.t.Error("it allows too much, or too little")
	}
}

func (l labs) rebootUnderLoad(campuses int) {
	waves, began := strings.Fields(l.run("ok-to-stop", "--waves", "--retry=1m").Stdout), time.Now()
	if len(waves) != campuses {
		l.t.Fatalf("the waves are %q", waves)
	}
	var calls, failed atomic.Int64
	var over atomic.Bool
	var load sync.WaitGroup
	note := func(_ any, err error) {
		calls.Add(1)
		if err != nil {
			failed.Add(1)
		}
	}
	keys := slices.Collect(maps.Keys(l.onDisks()))
	load.Go(func() {
		for i := 0; !over.Load() && l.t.Context().Err() == nil; i++ {
			load.Go(func() { note(l.reader.Client.Get(l.t.Context(), keys[i%len(keys)])) })
			load.Go(func() { note(l.reader.Client.Put(l.t.Context(), fmt.Append(nil, "new ", i))) })
			time.Sleep(100 * time.Millisecond)
		}
	})
	for _, wave := range waves {
		l.await(0, []string{"It is safe"}, "ok-to-stop", wave)
		l.t.Logf("%s begins after %v; %d of %d calls have failed", wave, time.Since(began).Round(time.Second), failed.Load(), calls.Load())
		machines := l.onCampus(strings.TrimPrefix(wave, "--campus="))
		for _, n := range machines {
			l.PowerOff(n)
		}
		time.Sleep(8 * time.Second) // a boot
		for _, n := range machines {
			l.add(n.Spec)
		}
	}
	l.await(0, []string{"It is safe"}, "ok-to-stop", waves[campuses-1]) // it has its votes back
	over.Store(true)
	load.Wait()
	l.t.Logf("%d of %d gets and puts failed during %d waves", failed.Load(), calls.Load(), len(waves))
	if 100*failed.Load() > calls.Load() {
		l.t.Error("that is too many")
	}
	ended := time.Now()
	l.awaitHealth(func(h client.Health) bool {
		return h.AgeSeconds < time.Since(ended).Seconds() && h.Waiting == client.Waiting{} && h.Missed == 0 && keepersIn(h) == int64(*fleetSize)
	})
}
