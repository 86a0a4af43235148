// Package localtest gives tests the real program, and networks of real processes.
//
// If the test runs under the race detector, so do the processes, and a race or a crash in any of them
// fails the test.
package localtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet"
)

// Patience bounds every wait. It only decides how soon a broken system fails, so it is generous.
const Patience = 2 * time.Minute

// logTail is how much of each node's log a failed test shows.
const logTail = 2000

// Program is the path of a driftwood executable.
type Program string

var raceOptions = os.Getenv("GORACE")

// built is where tests of this process have had the program. Linking takes seconds, so those that run together share one file.
var built struct {
	sync.Mutex
	paths []string
}

// Build compiles the program. It skips the test under -short.
func Build(t testing.TB) Program {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	path := filepath.Join(t.TempDir(), "driftwood.exe") // Windows needs the suffix, and no other system minds
	built.Lock()
	defer built.Unlock()
	others := built.paths
	built.paths = append(built.paths, path)
	for _, other := range others {
		err := os.Link(other, path) // which fails if that test has ended
		if err == nil {
			return Program(path)
		}
	}
	args := []string{"build", "-buildvcs=false", "-o", path}
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		args = append(args, "-race")
		os.Setenv("GORACE", raceOptions+" atexit_sleep_ms=0") // or every command would linger for a second
	}
	if output, err := exec.Command("go", append(args, "driftwood/cmd/driftwood")...).CombinedOutput(); err != nil {
		t.Fatalf("cannot build the program: %v\n%s", err, output)
	}
	return Program(path)
}

// Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// Run runs the program to its end, with stdin as its standard input.
func (p Program) Run(t testing.TB, stdin string, args ...string) Result {
	t.Helper()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(Context(t), string(p), args...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatalf("driftwood %s: %v", strings.Join(args, " "), err)
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// Network is a localnet.Network that ends with its test.
type Network struct {
	*localnet.Network
	Program Program

	t     testing.TB
	added int
}

// Start builds the program, and returns a network of size nodes that have formed their ring. As in any
// young network, a put or a get of an absent key may still be told to retry: see Put and Eventually.
func Start(t testing.TB, size int) *Network {
	t.Helper()
	program, dir := Build(t), t.TempDir()
	network, err := localnet.Open(Context(t), string(program), dir)
	if err != nil {
		t.Fatal(err)
	}
	n := &Network{Network: network, Program: program, t: t}
	t.Cleanup(func() { n.finish(dir) })
	n.Grow(size)
	return n
}

// Grow adds count nodes, on 40 campuses in turn, and waits for the ring to take them in.
func (n *Network) Grow(count int, flags ...string) (added []*localnet.Node) {
	n.t.Helper()
	for range count {
		n.added++
		node, err := n.Add(Context(n.t), localnet.Spec{Name: fmt.Sprint("node-", n.added), Campus: fmt.Sprint("campus-", n.added%40), Flags: flags})
		if err != nil {
			n.t.Fatal(err)
		}
		added = append(added, node)
	}
	if err := n.AwaitRing(Context(n.t)); err != nil {
		n.t.Fatal(err)
	}
	return added
}

// Put stores data through a node, riding out "retry later".
func (n *Network) Put(through *localnet.Node, data []byte) client.Receipt {
	n.t.Helper()
	ctx := Context(n.t)
	receipt, err := client.Retry(ctx, Patience, func() (client.Receipt, error) { return through.Client.Put(ctx, data) })
	if err != nil {
		n.t.Fatalf("put through %s: %v", through.Name, err)
	}
	return receipt
}

func (n *Network) finish(dir string) {
	for _, node := range n.Crashed() {
		n.t.Errorf("%s exited by itself", node.Name)
	}
	n.Close()
	logs, _ := filepath.Glob(filepath.Join(dir, "nodes", "*", "log"))
	for _, path := range logs {
		log, _ := os.ReadFile(path)
		name := filepath.Base(filepath.Dir(path))
		if bytes.Contains(log, []byte("WARNING: DATA RACE")) || bytes.Contains(log, []byte("\ngoroutine ")) {
			n.t.Errorf("%s raced or panicked:\n%s", name, log)
		} else if n.t.Failed() {
			n.t.Logf("the end of %s's log:\n%s", name, log[max(0, len(log)-logTail):])
		}
	}
}

// Context ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Eventually fails the test unless check comes to return nil.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	if err := localnet.Poll(Context(t), check); err != nil {
		t.Fatal(err)
	}
}
