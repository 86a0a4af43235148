package node_test

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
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
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/replica"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

var copiesEach = flag.Int("copies", 500_000, "for BenchmarkFullLabMachines: the mean number of copies on a node")

// BenchmarkFullLabMachines runs one window of always-on processes, first empty and then as full as the
// consortium's: each has the names of all the blobs, and a sixth of their bodies. It takes 14 GB of disk.
//
//	go test -run - -bench FullLab -benchtime 1x -timeout 1h -v ./internal/node
func BenchmarkFullLabMachines(b *testing.B) {
	lab := &lab{B: b, Network: localtest.Start(b, 0)}
	lab.Grow(peer.WindowSize, "--always-on")
	probes := make([]string, 400)
	for i := range probes {
		probes[i] = lab.Put(lab.Nodes()[0], fmt.Append(nil, "probe ", i)).Key
	}
	time.Sleep(30 * time.Second) // for the rosters to settle
	lab.timeAnswers("empty", lab.Nodes()[1], probes[:200])

	nodes := lab.Nodes()
	for _, node := range nodes {
		lab.Kill(node)
	}
	lab.fill(nodes, *copiesEach*peer.WindowSize/placement.Copies)
	for _, node := range nodes {
		lab.restart(node)
	}
	lab.must(lab.AwaitRing(localtest.Context(b)))
	typical := lab.typical()
	lab.Kill(typical)
	began := time.Now()
	typical = lab.restart(typical)
	localtest.Eventually(b, func() error { return typical.Client.Ready(b.Context()) })
	took := time.Since(began)
	b.Logf("a node with %.0f copies and %.0f names is ready %v after a restart",
		lab.metric(typical, `copies{in="store"}`), lab.metric(typical, "names"), took)

	time.Sleep(30 * time.Second)
	lab.measureUpkeep("at rest", time.Minute)
	lab.timeAnswers("full", typical, probes[200:])
	lab.Kill(lab.Nodes()[(slices.Index(lab.Nodes(), typical)+1)%len(nodes)])
	lab.Grow(1, "--always-on")
	for minute := range 3 {
		lab.measureUpkeep(fmt.Sprint("minute ", minute+1, " after a neighbour's replacement"), time.Minute)
	}
	b.Logf("its memory: %s", memoryOf(typical))
	for _, node := range lab.Nodes() {
		b.Logf("%.0f copies, %.0f names: %s", lab.metric(node, `copies{in="store"}`), lab.metric(node, "names"), memoryOf(node))
	}
}

type lab struct {
	*testing.B
	*localtest.Network
}

func (l *lab) must(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

func (l *lab) restart(old *localnet.Node) *localnet.Node {
	node, err := l.Add(localtest.Context(l), old.Spec)
	l.must(err)
	return node
}

// typical is the node with the fewest copies that has at least the mean.
func (l *lab) typical() *localnet.Node {
	excess := func(n *localnet.Node) uint { return uint(int(l.metric(n, `copies{in="store"}`)) - *copiesEach) }
	return slices.MinFunc(l.Nodes(), func(a, b *localnet.Node) int { return cmp.Compare(excess(a), excess(b)) })
}

// fill writes blobs straight into the stopped nodes' folders, where placement would have put them.
func (l *lab) fill(nodes []*localnet.Node, count int) {
	keepers, stores := peer.Keepers{Arc: ring.Whole}, map[ring.ID]string{}
	for _, node := range nodes {
		id, _ := ring.ParseID(node.ID)
		keepers.List = append(keepers.List, peer.Info{Contact: peer.Contact{ID: id}, Campus: peer.CampusOf(node.Campus), Role: peer.Role{Keeper: true, Stable: true}})
		stores[id] = filepath.Join(node.DataDir(), "store")
	}
	keys := make([]blob.Key, count)
	var group errgroup.Group
	group.SetLimit(8)
	for i := range keys {
		group.Go(func() error {
			body := strconv.AppendInt(nil, int64(i), 10)
			keys[i] = blob.KeyOf(body)
			window, _ := placement.Window(keepers, placement.SliceOf(keys[i]))
			var paths []string
			for _, holder := range placement.LineOf(window).Holders(keys[i]) {
				paths = append(paths, filepath.Join(stores[holder.ID], disk.CopyName(keys[i], int64(len(body)))))
			}
			err := os.WriteFile(paths[0], body, 0o600)
			for _, path := range paths[1:] {
				err = cmp.Or(err, os.Link(paths[0], path))
			}
			return err
		})
	}
	l.must(group.Wait())
	for _, node := range nodes {
		group.Go(func() error { return addNames(node.DataDir(), keys) })
	}
	l.must(group.Wait())
}

// addNames has storage write the records itself, as it does for copies that it finds at a start.
func addNames(dataDir string, keys []blob.Key) error {
	folder, err := vfs.OS(dataDir)
	if err != nil {
		return err
	}
	neverAnswers := []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")} // so it never becomes ready, and starts no upkeep
	random, log := rand.New(rand.NewPCG(1, 1)), new(eagerJournal)
	storage := replica.New(replica.Config{Overlay: overlay.New(0, overlay.Config{Rand: random, Join: neverAnswers}), Journal: log, Rand: random})
	if log.Journal, _, err = journal.Open(folder, "journal", storage.Restore); err != nil {
		return err
	}
	defer log.Close()
	for _, key := range keys {
		storage.Stored(key)
	}
	storage.Start(0, replica.Boot{})
	return log.Journal.Sync()
}

type eagerJournal struct{ *journal.Journal }

func (j *eagerJournal) Sync(func(peer.Time, error)) {}

func (j *eagerJournal) Append(record []byte) {
	if j.Journal.Append(record); rand.N(100) == 0 {
		_ = j.Journal.Sync() // the last one reports
	}
}

func (l *lab) timeAnswers(state string, node *localnet.Node, probes []string) {
	for name, call := range map[string]func(i int) error{
		"first gets": func(i int) error {
			_, err := node.Client.Get(l.Context(), probes[i])
			return err
		},
		"puts": func(i int) error {
			_, err := node.Client.Put(l.Context(), fmt.Append(nil, state, i))
			return err
		},
		"absent keys": func(i int) error {
			if _, err := node.Client.Get(l.Context(), client.KeyOf(fmt.Append(nil, "absent", state, i))); client.StatusOf(err) != 404 {
				return fmt.Errorf("not 404: %w", err)
			}
			return nil
		},
	} {
		waits, failed := make([]time.Duration, len(probes)), 0
		for i := range waits {
			began := time.Now()
			if call(i) != nil {
				failed++
			}
			waits[i] = time.Since(began).Round(10 * time.Microsecond)
		}
		slices.Sort(waits)
		l.Logf("%s, %s: median %v, p99 %v, %d failed", state, name, waits[len(waits)/2], waits[len(waits)*99/100], failed)
	}
}

func (l *lab) measureUpkeep(when string, period time.Duration) {
	for name, rates := range l.rates(period, "maintenance_bytes_total", "name_bytes_total", "repaired_copies_total") {
		slices.Sort(rates)
		l.Logf("%s, %s a second: median %.0f, second highest %.0f, highest %.0f", when, name, rates[len(rates)/2], rates[len(rates)-2], rates[len(rates)-1])
	}
}

func (l *lab) rates(period time.Duration, names ...string) map[string][]float64 {
	rates := map[string][]float64{}
	for _, name := range names {
		for _, node := range l.Nodes() {
			rates[name] = append(rates[name], l.metric(node, name))
		}
	}
	time.Sleep(period)
	for _, name := range names {
		for i, node := range l.Nodes() {
			rates[name][i] = (l.metric(node, name) - rates[name][i]) / period.Seconds()
		}
	}
	return rates
}

// metric sums the samples that begin with name.
func (l *lab) metric(node *localnet.Node, name string) (sum float64) {
	response, err := node.Client.Do(l.Context(), "GET", "/metrics", nil)
	l.must(err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if sample, text, _ := strings.Cut(lines.Text(), " "); strings.HasPrefix(sample, "driftwood_"+name) {
			value, _ := strconv.ParseFloat(text, 64)
			sum += value
		}
	}
	return sum
}

func memoryOf(node *localnet.Node) (figures []string) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.Process.Pid))
	for line := range strings.Lines(string(status)) {
		if strings.HasPrefix(line, "VmHWM") || strings.HasPrefix(line, "VmRSS") {
			figures = append(figures, strings.Join(strings.Fields(line), " "))
		}
	}
	return figures
}
