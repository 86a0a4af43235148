package node_test

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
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
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

var copiesEach = flag.Int("copies", 500_000, "for BenchmarkFullLabMachines: the mean number of copies on a node")

// BenchmarkFullLabMachines runs one window of always-on processes, first empty and then as full as the
// consortium's: each has the names of all the blobs, and a sixth of their bodies. It takes 14 GB of disk, and long to delete.
//
//	go test -run - -bench FullLab -benchtime 1x -timeout 2h -v ./internal/node
func BenchmarkFullLabMachines(b *testing.B) {
	lab := &lab{B: b, Network: localtest.Start(b, 0)}
	lab.Grow(peer.WindowSize, "--always-on")
	probes := make([]string, 600)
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
	lab.restart(nodes[0])
	var starting errgroup.Group // together, or the first few would take themselves for the holders of everything
	for _, node := range nodes[1:] {
		starting.Go(func() error {
			_, err := lab.Add(b.Context(), node.Spec)
			return err
		})
	}
	lab.must(starting.Wait())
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
	lab.measureUpkeep("at rest", typical)
	lab.timeAnswers("full", typical, probes[200:400])
	lab.Kill(lab.Nodes()[(slices.Index(lab.Nodes(), typical)+1)%len(nodes)])
	survivors := lab.Nodes()
	lab.Grow(1, "--always-on")
	replacement := slices.DeleteFunc(lab.Nodes(), func(n *localnet.Node) bool { return slices.Contains(survivors, n) })[0]
	for minute := range 5 {
		lab.measureUpkeep(fmt.Sprint("minute ", minute+1, " after a neighbour's replacement"), replacement)
	}
	lab.timeAnswers("beside the replacement", typical, probes[400:])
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
			window, _ := placement.Window(keepers, partition.Of(keys[i]))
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

func addNames(dataDir string, keys []blob.Key) error {
	folder, err := vfs.OS(dataDir)
	if err != nil {
		return err
	}
	log, _, err := journal.Open(folder, "journal", func([]byte) {})
	if err != nil {
		return err
	}
	defer log.Close()
	for batch := range slices.Chunk(keys, 100_000) { // a journal bounds what waits for a sync
		replica.WriteNames(batch, log.Append)
		err = cmp.Or(err, log.Sync())
	}
	return err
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

// measureUpkeep reads one minute, and tells one node from the rest. Messages are all that is not a body, so they include
// the censuses and offers that arrange repairs, which the node does not count as maintenance.
func (l *lab) measureUpkeep(when string, apart *localnet.Node) {
	names := []string{"maintenance_bytes_total", "name_bytes_total", "message_bytes_total", "repaired_copies_total"}
	rates := l.rates(time.Minute, names...)
	i := slices.Index(l.Nodes(), apart)
	for _, name := range names {
		own, others := rates[name][i], slices.Concat(rates[name][:i], rates[name][i+1:])
		slices.Sort(others)
		l.Logf("%s, %s a second: %.0f on the one; on the others, median %.0f and highest %.0f", when, name, own, others[len(others)/2], slices.Max(others))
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
