package node_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/journal"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
)

var (
	blobCount   = flag.Int("blobs", 500_000, "for the benchmarks of a large catalogue: the blobs")
	blobSize    = flag.Int("size", 1000, "for the benchmarks of a large catalogue: the bytes of each")
	recordCount = flag.Int("records", 1_600_000, "for the benchmarks of a large catalogue: the key records, of the blobs and of others that are never asked for")
	keeperCount = flag.Int("keepers", 12, "for the benchmarks of a large catalogue: the keepers at the start, at most 24")
	campusCount = flag.Int("campuses", 4, "for the benchmarks of a large catalogue: the campuses")
)

// What is promised.
const (
	repairWithin, repairRate = time.Minute, 25e6 // bytes a second on each keeper
	keysWithin               = 5 * time.Minute
	getWithin, getsInTime    = 2 * time.Second, 0.999
	maintenanceRate          = 5000 // bytes a second, in any minute, on any node
)

// BenchmarkLargeCatalogue takes real processes with a full lab machine's keys through the death of two keepers,
// their replacement, and a fourfold growth. Clients ask all along. It fails if a promise is missed.
// It takes about six minutes, and 25 GB of memory with the disks:
//
//	TMPDIR=/dev/shm go test -run - -bench LargeCatalogue -benchtime 1x -timeout 30m -v ./internal/node
func BenchmarkLargeCatalogue(b *testing.B) {
	withLargeCatalogue(b, func(l *lab) {
		l.phase("two keepers die", time.Minute, l.killTwo)
		l.phase("they are replaced", time.Minute, func() { l.replace(2) })
		l.phase("the keepers quadruple", 90*time.Second, func() { l.add(3 * *keeperCount) })
	})
}

// BenchmarkReplacement replaces one keeper as it dies, so that its records come while its copies are repaired.
func BenchmarkReplacement(b *testing.B) {
	withLargeCatalogue(b, func(l *lab) {
		l.phase("one keeper is replaced", 90*time.Second, func() {
			l.kill(l.Nodes()[0])
			l.replace(1)
		})
	})
}

func withLargeCatalogue(b *testing.B, play func(*lab)) {
	l := &lab{B: b, Network: localtest.Start(b, 0), readings: map[*localnet.Node][]reading{}}
	l.add(1)
	l.add(*keeperCount - 1)
	l.stock()
	ctx, stop := context.WithCancel(b.Context())
	defer l.watchers.Wait()
	defer stop()
	l.watchers.Go(func() { l.every(ctx, 5*time.Millisecond, l.ask) })
	l.watchers.Go(func() { l.every(ctx, 2*time.Second, l.readMeters) })

	l.phase("after a restart of all", time.Minute, func() {})
	play(l)
	l.countCopies()
}

type lab struct {
	*testing.B
	*localtest.Network
	added    int
	keys     []blob.Key // blob i has the body bodyOf(i)
	watchers sync.WaitGroup

	mu       sync.Mutex
	ready    []*localnet.Node // clients ask these
	readings map[*localnet.Node][]reading
	tally    // of this phase
}

type tally struct {
	waits            []time.Duration // of gets that found their blob
	missed           int
	lastMiss         error
	absent, doubted  int // gets of keys that were never put, and those of them that got no 404
	puts, refused    int
	maintenance      float64 // the most that any node has spent in a minute, a second
	maintenanceParts string
}

// A reading is one node's metrics at some time.
type reading struct {
	at      time.Time
	samples map[string]float64
}

func (l *lab) must(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

// add starts empty keepers, all at once. Clients ask each as soon as it says that it is ready.
func (l *lab) add(count int) []*localnet.Node {
	specs := make([]localnet.Spec, count)
	for i := range specs {
		l.added++
		specs[i] = localnet.Spec{
			Name: fmt.Sprint("node-", l.added), Campus: fmt.Sprint("campus-", l.added%*campusCount),
			AlwaysOn: true, Flags: []string{"--store-size", "20GB"},
		}
	}
	return l.start(specs)
}

func (l *lab) start(specs []localnet.Spec) []*localnet.Node {
	nodes, ctx := make([]*localnet.Node, len(specs)), localtest.Context(l)
	var starting errgroup.Group
	for i, spec := range specs {
		starting.Go(func() (err error) {
			if nodes[i], err = l.Add(ctx, spec); err != nil {
				return err
			}
			err = localnet.Poll(ctx, func() error { return nodes[i].Client.Ready(ctx) })
			l.mu.Lock()
			defer l.mu.Unlock()
			l.ready = append(l.ready, nodes[i])
			return err
		})
	}
	l.must(starting.Wait())
	return nodes
}

func (l *lab) kill(node *localnet.Node) {
	l.mu.Lock()
	l.ready = slices.DeleteFunc(l.ready, func(other *localnet.Node) bool { return other == node })
	l.mu.Unlock()
	l.Kill(node)
}

func bodyOf(i int) []byte {
	body := make([]byte, *blobSize)
	binary.BigEndian.PutUint64(body, uint64(i))
	return body
}

func copyPath(node *localnet.Node, key blob.Key) string {
	return filepath.Join(node.DataDir(), "store", disk.CopyName(key, int64(*blobSize)))
}

// stock stops the keepers, writes into their folders what puts would have left there, and starts them again.
func (l *lab) stock() {
	l.must(l.AwaitRing(localtest.Context(l)))
	nodes := l.Nodes()
	l.Put(nodes[0], []byte("the network takes puts"))
	time.Sleep(10 * time.Second) // for all to be in the configurations, and to remember each other
	var keepers []peer.Info
	var specs []localnet.Spec
	byID := map[ring.ID]*localnet.Node{}
	for _, node := range nodes {
		l.kill(node)
		id, _ := ring.ParseID(node.ID)
		role := peer.Role{Keeper: true, Stable: true, Weight: 1}
		keepers, byID[id] = append(keepers, peer.Info{Contact: peer.Contact{ID: id}, Campus: peer.CampusOf(node.Campus), Role: role}), node
		node.Flags = append(node.Flags, "--listen", node.Addr)
		specs = append(specs, node.Spec)
	}

	l.keys = make([]blob.Key, *blobCount)
	records := make(keyindex.Records, max(*recordCount, *blobCount))
	l.must(inParallel(len(records), func(i int) error {
		key := blob.KeyOf(bodyOf(i))
		var holders []ring.ID
		for _, keeper := range placement.Rank(key, keepers, nil, placement.Copies) {
			holders = append(holders, keeper.ID)
		}
		if records[i] = (keyindex.Record{Key: key, Location: keyindex.NewLocation(2, holders)}); i >= len(l.keys) {
			return nil
		}
		l.keys[i] = key
		first := copyPath(byID[holders[0]], key)
		err := os.WriteFile(first, bodyOf(i), 0o600)
		for _, id := range holders[1:] {
			err = cmp.Or(err, os.Link(first, copyPath(byID[id], key)))
		}
		return err
	}))
	byKey := func(a, b keyindex.Record) int { return a.Key.Compare(b.Key) }
	stored := slices.SortedFunc(slices.Values(records[:len(l.keys)]), byKey)
	slices.SortFunc(records, byKey)
	l.must(inParallel(len(keepers), func(i int) error { return stockJournal(nodes[i].DataDir(), keepers[i].ID, records, stored) }))

	began := time.Now()
	l.start(specs)
	l.Logf("%d keepers with %d blobs and %d key records are ready %.1f s after a restart", len(nodes), len(l.keys), len(records), time.Since(began).Seconds())
}

func inParallel(count int, do func(i int) error) error {
	const workers = 6
	var group errgroup.Group
	for first := range workers {
		group.Go(func() (err error) {
			for i := first; i < count && err == nil; i += workers {
				err = do(i)
			}
			return err
		})
	}
	return group.Wait()
}

func stockJournal(dataDir string, self ring.ID, records, stored keyindex.Records) error {
	folder, err := vfs.OS(dataDir)
	if err != nil {
		return err
	}
	log, _, err := journal.Open(folder, "journal", func([]byte) {})
	if err != nil {
		return err
	}
	defer log.Close()
	for page := range slices.Chunk(records, keyset.MaxKeys) {
		log.Append(keyindex.RecordsEntry(page))
		err = cmp.Or(err, log.Sync()) // a journal bounds what waits for a sync
	}
	for page := range slices.Chunk(stored, keyset.MaxKeys) {
		for _, record := range page {
			if i := slices.Index(record.Holders(), self); i >= 0 {
				log.Append(inventory.Entry(record.Key, slices.Delete(slices.Clone(record.Holders()), i, i+1)))
			}
		}
		err = cmp.Or(err, log.Sync())
	}
	return err
}

// phase does something, lets at least some time pass, and judges what the clients and the meters saw meanwhile.
func (l *lab) phase(name string, least time.Duration, do func()) {
	l.Logf("%s:", name)
	began := time.Now()
	do()
	time.Sleep(least - time.Since(began))
	l.mu.Lock()
	t := l.tally
	l.tally = tally{}
	l.mu.Unlock()

	slices.Sort(t.waits)
	gets := len(t.waits) + t.missed
	l.judge(float64(len(t.waits)) >= getsInTime*float64(gets), "%d of %d gets missed (the last: %v); the rest took %v in the median, and %v at most",
		t.missed, gets, t.lastMiss, t.waits[len(t.waits)/2].Round(time.Millisecond/10), slices.Max(t.waits).Round(time.Millisecond))
	l.Logf("    %d of %d puts refused, %d of %d absent keys in doubt", t.refused, t.puts, t.doubted, t.absent)
	l.judge(t.maintenance <= maintenanceRate, "maintenance at most %.0f B/s (%s)", t.maintenance, t.maintenanceParts)
}

func (l *lab) judge(kept bool, format string, figures ...any) {
	if l.Helper(); kept {
		l.Logf("    "+format, figures...)
	} else {
		l.Errorf("    MISSED: "+format, figures...)
	}
}

func (l *lab) killTwo() {
	nodes := l.Nodes()
	// Two campuses, for machines of one share few blobs.
	second := slices.IndexFunc(nodes, func(n *localnet.Node) bool { return n.Campus != nodes[0].Campus })
	var short []blob.Key
	for _, key := range l.keys {
		if copiesOn([]*localnet.Node{nodes[0], nodes[second]}, key) == 2 {
			short = append(short, key)
		}
	}
	l.kill(nodes[0])
	l.kill(nodes[second])
	began, survivors := time.Now(), l.Nodes()
	allowed := repairWithin + time.Duration(float64(len(short)**blobSize)/(repairRate*float64(len(survivors)))*float64(time.Second))
	for _, key := range short {
		for copiesOn(survivors, key) < placement.SafeCopies && time.Since(began) < 3*allowed {
			time.Sleep(100 * time.Millisecond)
		}
	}
	took := time.Since(began)
	l.judge(took <= allowed, "the %d blobs that lost two copies have three after %.1f s, of %.1f allowed", len(short), took.Seconds(), allowed.Seconds())
	l.countCopies()
}

func copiesOn(nodes []*localnet.Node, key blob.Key) (copies int) {
	for _, node := range nodes {
		if _, err := os.Stat(copyPath(node, key)); err == nil {
			copies++
		}
	}
	return copies
}

// countCopies lists the running nodes' stores, and reads one copy in a hundred.
func (l *lab) countCopies() {
	copies := make(map[blob.Key]int, len(l.keys))
	for _, node := range l.Nodes() {
		store, err := os.Open(filepath.Join(node.DataDir(), "store"))
		l.must(err)
		names, err := store.Readdirnames(0)
		l.must(errors.Join(err, store.Close()))
		for i, name := range names {
			key, _, sound := disk.ParseCopyName(name)
			if sound && i%100 == 0 {
				body, _ := os.ReadFile(filepath.Join(store.Name(), name))
				sound = blob.KeyOf(body) == key
			}
			if sound {
				copies[key]++
			}
		}
	}
	blobsWith := map[int]int{}
	for _, key := range l.keys {
		blobsWith[copies[key]]++
	}
	l.judge(blobsWith[0]+blobsWith[1]+blobsWith[2] == 0, "blobs by their copies on the disks: %v", blobsWith)
}

func (l *lab) replace(count int) {
	began, all := time.Now(), max(*recordCount, *blobCount)
	for _, node := range l.add(count) {
		for int(l.read(node).samples["key_records"]) < all && time.Since(began) < keysWithin {
			time.Sleep(200 * time.Millisecond)
		}
		took := time.Since(began)
		l.judge(took < keysWithin, "%s has %.0f key records after %.1f s, in %s", node.Name, l.read(node).samples["key_records"], took.Seconds(), memoryOf(node))
	}
}

func memoryOf(node *localnet.Node) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.Process.Pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	peak, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(peak)
}

// every calls do on a schedule that no slow answer delays.
func (l *lab) every(ctx context.Context, gap time.Duration, do func(due time.Time)) {
	for due := time.Now(); ctx.Err() == nil; due = due.Add(gap) {
		time.Sleep(time.Until(due))
		l.watchers.Go(func() { do(due) })
	}
}

// ask makes one client's request, and checks the answer.
func (l *lab) ask(due time.Time) {
	l.mu.Lock()
	node := l.ready[rand.IntN(len(l.ready))]
	l.mu.Unlock()
	var note func()
	switch i, novel := rand.IntN(len(l.keys)), fmt.Append(nil, "novel ", rand.Uint64()); rand.IntN(100) {
	case 0:
		_, err := node.Client.Put(l.Context(), novel)
		note = func() { l.puts, l.refused = l.puts+1, l.refused+count(err != nil) }
	case 1:
		_, err := node.Client.Get(l.Context(), client.KeyOf(novel))
		if err == nil {
			l.Errorf("%s served a blob that was never put", node.Name)
		}
		note = func() { l.absent, l.doubted = l.absent+1, l.doubted+count(client.StatusOf(err) != 404) }
	default:
		body, err := node.Client.Get(l.Context(), l.keys[i].String())
		if client.StatusOf(err) == 404 || err == nil && !bytes.Equal(body.Data, bodyOf(i)) {
			l.Errorf("%s gave a wrong answer for %v: %v", node.Name, l.keys[i], err)
		}
		took := time.Since(due)
		note = func() { l.waits = append(l.waits, took) }
		if err != nil || took > getWithin {
			note = func() { l.missed, l.lastMiss = l.missed+1, cmp.Or(err, fmt.Errorf("it took %v", took)) }
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Contains(l.ready, node) { // else it was killed meanwhile
		note()
	}
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// readMeters notes the most maintenance of the last minute. A node's first minute counts too.
func (l *lab) readMeters(time.Time) {
	for _, node := range l.Nodes() {
		now := l.read(node)
		l.mu.Lock()
		var then reading
		for _, r := range l.readings[node] {
			if now.at.Sub(r.at) > time.Minute-time.Second {
				then = r
			}
		}
		l.readings[node] = append(l.readings[node], now)
		total, parts := 0.0, []string{node.Name}
		for sample, value := range now.samples {
			if part, is := strings.CutPrefix(sample, "maintenance_bytes_total{part="); is {
				rate := (value - then.samples[sample]) / 60
				total, parts = total+rate, append(parts, fmt.Sprintf("%s %.0f", strings.Trim(part, `"}`), rate))
			}
		}
		if slices.Sort(parts[1:]); total > l.maintenance {
			l.maintenance, l.maintenanceParts = total, strings.Join(parts, ", ")
		}
		l.mu.Unlock()
	}
}

// read has no samples if the node is gone.
func (l *lab) read(node *localnet.Node) reading {
	r := reading{samples: map[string]float64{}}
	if response, err := node.Client.Do(l.Context(), "GET", "/metrics", nil); err == nil {
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if sample, text, _ := strings.Cut(lines.Text(), " "); sample != "#" {
				r.samples[strings.TrimPrefix(sample, "driftwood_")], _ = strconv.ParseFloat(text, 64)
			}
		}
	}
	r.at = time.Now()
	return r
}
