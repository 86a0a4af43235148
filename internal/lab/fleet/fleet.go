// Package fleet runs one host's node processes and does harm to them, without
// root. It records each step of each node's life.
package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"driftwood/internal/lab/call"
	"driftwood/internal/lab/record"
)

// Config says how to run nodes.
type Config struct {
	Program   string             // the driftwood program
	Authority string             // a copy of the network's authority folder
	Dir       string             // for credentials, data folders and logs
	Base      netip.AddrPort     // this host's address and first port
	Args, Env []string           // added to each node's
	Nice      bool               // nodes yield the processors to the lab
	Dense     bool               // nodes share the host with hundreds of others, so each has one thread and lazy timers
	OpenHours func(*Node) string // a node's --open-hours, or "" if it never closes
	Now       func() time.Duration
	Record    func(record.Entry)
}

// Address returns where the node in a host's slot listens. Its API has the next port.
func Address(base netip.AddrPort, slot int) netip.AddrPort {
	return netip.AddrPortFrom(base.Addr(), base.Port()+uint16(2*slot))
}

// A Node is one credential, through all its processes.
type Node struct {
	Index    int
	Campus   int
	AlwaysOn bool

	// The rest is guarded by the fleet's lock.
	slot    int
	id      record.ID
	process *process        // nil while it is down
	claimed bool            // a fault has it, or it has yet to start
	hits    []time.Duration // when it was frozen or killed; a few in a run
	ghost   *process        // killed, and not yet buried
}

// A Target is one process of a node, to be called.
type Target struct {
	*Node
	*call.Client
	Since time.Duration // when the process started
	PID   int
}

// A Fleet is this host's nodes. Any goroutine may use it.
type Fleet struct {
	Config
	issuing sync.Mutex // an authority's folder has one user at a time

	mu       sync.Mutex
	nodes    []*Node
	ready    []*Node
	byID     map[record.ID]*Node
	nextSlot int
}

// New returns a fleet whose first slots are kept for the nodes that it starts with.
func New(c Config, reserved int) *Fleet {
	return &Fleet{Config: c, byID: map[record.ID]*Node{}, nextSlot: reserved}
}

// Add makes a node in a slot of the caller's choice. It is claimed until it starts.
func (f *Fleet) Add(index, slot, campus int, alwaysOn bool) *Node {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := &Node{Index: index, Campus: campus, AlwaysOn: alwaysOn, slot: slot, claimed: true}
	f.nodes = append(f.nodes, n)
	f.nextSlot = max(f.nextSlot, slot+1)
	return n
}

// Newcomer makes a node in a slot that was never used.
func (f *Fleet) Newcomer(campus int, alwaysOn bool) *Node {
	f.mu.Lock()
	slot := f.freshSlot()
	f.mu.Unlock()
	return f.Add(slot, slot, campus, alwaysOn)
}

func (f *Fleet) freshSlot() int {
	f.nextSlot++
	return f.nextSlot - 1
}

// Claim reserves running nodes for one fault, at random among those that fit,
// until they start again or are released. howMany is told how many fit.
func (f *Fleet) Claim(r *rand.Rand, fits func(*Node) bool, howMany func(of int) int) []*Node {
	f.mu.Lock()
	defer f.mu.Unlock()
	var free []*Node
	for _, n := range f.nodes {
		if !n.claimed && n.process != nil && fits(n) {
			free = append(free, n)
		}
	}
	r.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	free = free[:min(len(free), howMany(len(free)))]
	for _, n := range free {
		n.claimed = true
	}
	return free
}

// Release ends a claim.
func (f *Fleet) Release(n *Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n.claimed = false
}

// Pick returns the ready node that a random number selects, if there is any.
func (f *Fleet) Pick(draw uint32) (Target, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.ready) == 0 {
		return Target{}, false
	}
	return f.ready[draw%uint32(len(f.ready))].target(), true
}

// Find returns the node with that id, if it is awake on this host.
func (f *Fleet) Find(id record.ID) (Target, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.byID[id]; n != nil && n.awake() {
		return n.target(), true
	}
	return Target{}, false
}

// Awake lists the nodes that run and are not frozen, ready or not.
func (f *Fleet) Awake() []Target {
	f.mu.Lock()
	defer f.mu.Unlock()
	var all []Target
	for _, n := range f.nodes {
		if n.awake() {
			all = append(all, n.target())
		}
	}
	return all
}

// AddressOf returns where n listens now.
func (f *Fleet) AddressOf(n *Node) netip.AddrPort {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Address(f.Base, n.slot)
}

// HitSince returns when n was first frozen or killed from t on, if it was.
func (f *Fleet) HitSince(n *Node, t time.Duration) (time.Duration, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i, _ := slices.BinarySearch(n.hits, t); i < len(n.hits) {
		return n.hits[i], true
	}
	return 0, false
}

func (n *Node) awake() bool    { return n.process != nil && !n.process.frozen }
func (n *Node) target() Target { return Target{n, n.process.client, n.process.since, n.process.os.Pid} }

func (f *Fleet) path(n *Node, name string) string {
	return filepath.Join(f.Dir, fmt.Sprintf("node-%d", n.Index), name)
}

func (f *Fleet) note(kind record.Kind, n *Node) {
	f.Record(record.Entry{Kind: kind, At: f.Now(), Node: n.Index})
}

// Found makes n, which has yet to start, the network's first node. An authority allows that once.
// On many hosts its folder is a copy, and whoever hands that to the lab says that it has founded nothing.
func (f *Fleet) Found(ctx context.Context, n *Node) error {
	return f.authority(ctx, "found", "--not-restored", "--data", f.path(n, "data"))
}

func (f *Fleet) authority(ctx context.Context, command string, flags ...string) error {
	f.issuing.Lock()
	defer f.issuing.Unlock()
	out, err := exec.CommandContext(ctx, f.Program, append([]string{"authority", command, f.Authority}, flags...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("authority %s: %w: %s", command, err, out)
	}
	return nil
}

// issue gives n its credential, unless it has one from an earlier start.
func (f *Fleet) issue(ctx context.Context, n *Node) error {
	file := f.path(n, "credential")
	if _, err := os.Stat(file); err == nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
		return err
	}
	if err := f.authority(ctx, "issue", "--campus", fmt.Sprintf("campus-%d", n.Campus), "--out", file); err != nil {
		return err
	}
	return syncFile(file) // a power cut is to test the node's writes, not the lab's
}

// Close ends every process, and records nothing of it. No Start may be under way.
func (f *Fleet) Close() {
	f.mu.Lock()
	for _, n := range f.nodes {
		if n.process != nil {
			f.hit(n)
			n.ghost, n.process = n.process, nil
			n.ghost.os.Kill() // all at once, before waiting for any
		}
	}
	f.mu.Unlock()
	for _, n := range f.nodes {
		f.Bury(n)
	}
	_ = os.RemoveAll(f.runFolders()) // or else the host's next boot does
}
