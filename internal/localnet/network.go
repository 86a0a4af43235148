// Package localnet runs a network of real nodes on loopback, each a process with its own sockets and
// folder. It uses only the program's commands and HTTP API. `driftwood dev` and the tests build on it.
//
// No node outlives the process that started it, however that ends: each holds the end of a pipe, and
// exits when the pipe closes.
package localnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// joinCount is how many members a newcomer is told of: enough that some survive any test's crashes.
const joinCount = 3

// Network is safe for concurrent use.
type Network struct {
	program, dir string

	issuing   sync.Mutex  // the authority's folder takes one writer at a time
	unfounded atomic.Bool // no node has been enrolled yet

	mu     sync.Mutex
	nodes  []*Node // those that were started and have not been killed
	closed bool

	started sync.Map // the ids of all that it has ever run
}

// Spec describes a node to add.
type Spec struct {
	Name     string // of its folder, and so unique
	Campus   string
	AlwaysOn bool
	NoStore  bool     `json:",omitempty"`
	API      string   `json:"-"` // empty for any free port
	Flags    []string `json:"-"` // more for `driftwood node`
	Env      []string `json:"-"` // likewise; unlike flags, other users cannot read it
}

// Open makes a network's authority in dir, or takes up the one that is there. program is the driftwood executable.
func Open(ctx context.Context, program, dir string) (*Network, error) {
	n := &Network{program: program, dir: dir}
	_, err := os.Stat(filepath.Join(dir, "nodes"))
	n.unfounded.Store(err != nil)
	if _, err := os.Stat(n.AuthorityDir()); err == nil {
		return n, nil
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return n, n.authority(ctx, "init", n.AuthorityDir())
}

// AuthorityDir is the folder that `driftwood authority` commands take.
func (n *Network) AuthorityDir() string { return filepath.Join(n.dir, "authority") }

func (n *Network) authority(ctx context.Context, args ...string) error {
	n.issuing.Lock()
	defer n.issuing.Unlock()
	if output, err := exec.CommandContext(ctx, n.program, append([]string{"authority"}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("authority %s: %s", args[0], cmp.Or(lastLine(output), err.Error()))
	}
	return nil
}

// Add starts a node, and returns once it listens, which may be before it is ready. A name that was used
// before comes back with its credential and its disk, at a new address.
func (n *Network) Add(ctx context.Context, spec Spec) (*Node, error) {
	node := &Node{Spec: spec, Dir: filepath.Join(n.dir, "nodes", spec.Name)}
	if err := n.enrol(ctx, node); err != nil {
		return nil, err
	}
	if err := node.start(ctx, n.program, n.someAddrs()); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		node.kill()
		return nil, errors.New("the network has been closed")
	}
	n.nodes = append(n.nodes, node)
	n.started.Store(node.ID, true)
	return node, nil
}

// enrol gives a node its folder and credential, unless it has them. The first that is enrolled founds the network.
func (n *Network) enrol(ctx context.Context, node *Node) error {
	if _, err := os.Stat(node.CredentialFile()); err == nil {
		return nil
	}
	if err := os.MkdirAll(node.Dir, 0o700); err != nil {
		return err
	}
	saved, _ := json.Marshal(node.Spec) // strings and flags always encode
	if err := os.WriteFile(filepath.Join(node.Dir, "spec.json"), saved, 0o600); err != nil {
		return err
	}
	if n.unfounded.CompareAndSwap(true, false) {
		if err := n.authority(ctx, "found", n.AuthorityDir(), "--data", node.DataDir()); err != nil {
			return err
		}
	}
	return n.authority(ctx, "issue", n.AuthorityDir(), "--campus", node.Campus, "--out", node.CredentialFile(), fmt.Sprint("--no-store=", node.NoStore))
}

// Saved lists the nodes that have a folder, whether they run or not.
func (n *Network) Saved() ([]Spec, error) {
	folders, err := os.ReadDir(filepath.Join(n.dir, "nodes"))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	specs := make([]Spec, len(folders))
	for i, folder := range folders {
		saved, readErr := os.ReadFile(filepath.Join(n.dir, "nodes", folder.Name(), "spec.json"))
		if readErr == nil {
			readErr = json.Unmarshal(saved, &specs[i])
		}
		err = cmp.Or(err, readErr)
	}
	return specs, err
}

func (n *Network) someAddrs() (addrs []string) {
	nodes := n.Nodes()
	for _, i := range rand.Perm(len(nodes))[:min(joinCount, len(nodes))] {
		addrs = append(addrs, nodes[i].Addr)
	}
	return addrs
}

// Nodes lists the running nodes in ring order.
func (n *Network) Nodes() []*Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	running := slices.DeleteFunc(slices.Clone(n.nodes), (*Node).HasExited)
	slices.SortFunc(running, func(a, b *Node) int { return strings.Compare(a.ID, b.ID) })
	return running
}

// Node returns the running node with this id, or nil.
func (n *Network) Node(id string) *Node {
	for _, node := range n.Nodes() {
		if node.ID == id {
			return node
		}
	}
	return nil
}

// Crashed lists the nodes that have exited although nobody killed them.
func (n *Network) Crashed() []*Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.nodes), func(node *Node) bool { return !node.HasExited() })
}

// Kill ends a node's process without warning, and keeps its folders. Its next start is a restart.
func (n *Network) Kill(node *Node) {
	n.mu.Lock()
	n.nodes = slices.DeleteFunc(n.nodes, func(other *Node) bool { return other == node })
	n.mu.Unlock()
	node.kill()
}

// PowerOff is Kill for the whole machine. Its next start is a reboot.
func (n *Network) PowerOff(node *Node) error {
	n.Kill(node)
	return os.RemoveAll(node.RunDir())
}

// Destroy kills a node for good, disk and all, and notes its id for WriteOffDestroyed.
func (n *Network) Destroy(node *Node) error {
	n.Kill(node)
	if err := os.MkdirAll(filepath.Join(n.dir, destroyedDir, node.ID), 0o700); err != nil {
		return err
	}
	return os.RemoveAll(node.Dir)
}

// destroyedDir has an entry for each node that has been destroyed and not written off, and writtenOffDir for the others.
const destroyedDir, writtenOffDir = "destroyed", "written-off"

// WriteOffDestroyed does what an operator must if a small network was stopped before it had replaced those nodes.
func (n *Network) WriteOffDestroyed(ctx context.Context, at *Node) error {
	dir := filepath.Join(n.dir, destroyedDir)
	entries, _ := os.ReadDir(dir) // there may be none
	if len(entries) == 0 {
		return nil
	}
	done := filepath.Join(n.dir, writtenOffDir)
	earlier, _ := os.ReadDir(done) // the roll call must account for those too
	args := []string{"write-off", n.AuthorityDir(), "--they-are-gone", "--not-restored", "--api", at.API}
	for _, entry := range slices.Concat(entries, earlier) {
		args = append(args, entry.Name())
	}
	err := errors.Join(n.authority(ctx, args...), os.MkdirAll(done, 0o700))
	for _, entry := range entries {
		if err == nil {
			err = os.Rename(filepath.Join(dir, entry.Name()), filepath.Join(done, entry.Name()))
		}
	}
	return err
}

// Vouch does what an operator must after many machines have rebooted at once.
func (n *Network) Vouch(ctx context.Context, at *Node, flags ...string) error {
	return n.authority(ctx, append([]string{"vouch", n.AuthorityDir(), "--no-disk-was-restored", "--api", at.API}, flags...)...)
}

// Close kills every node.
func (n *Network) Close() {
	n.mu.Lock()
	nodes := n.nodes
	n.nodes, n.closed = nil, true
	n.mu.Unlock()

	var dying sync.WaitGroup
	for _, node := range nodes {
		dying.Go(node.kill)
	}
	dying.Wait()
}
