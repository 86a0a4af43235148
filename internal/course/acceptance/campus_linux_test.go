package acceptance

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// full tries courses at their real size, as in journal/decisions/courses.md. What more it finds was not measured. It is off because it is slow. Turn it on before a release.
var full = flag.Bool("full", false, "use a 2 GB file, 10,000 files and 20 nodes under steady churn")

// sized chooses between the size for every run and the size for -full.
func sized[T any](small, large T) T {
	if *full {
		return large
	}
	return small
}

// campus is a network in which the lecturer's node and the student's stay up, and any other may die.
type campus struct {
	*localtest.Network
	lecturer, student *localnet.Node
}

func startCampus(t *testing.T) campus {
	network := localtest.Start(t, sized(7, 20))
	nodes := network.Nodes()
	i := slices.IndexFunc(nodes, func(n *localnet.Node) bool { return n.Name == "node-1" })
	founder, others := nodes[i], slices.Delete(slices.Clone(nodes), i, i+1)
	c := campus{network, others[0], others[len(others)/2]}
	network.Put(c.lecturer, []byte("the network takes puts"))

	ctx, stop := context.WithCancel(context.Background())
	var churning sync.WaitGroup
	churning.Go(func() { c.churn(ctx, t, founder) })
	t.Cleanup(func() { stop(); churning.Wait() })
	return c
}

// churn replaces nodes with empty strangers, and first the founder, which a young network can spare least.
// At full size it takes 15% a minute throughout. A small run stops at two,
// which every blob survives however slow a loaded machine makes repair.
func (c campus) churn(ctx context.Context, t *testing.T, founder *localnet.Node) {
	for killed := 0; *full || killed < 2; killed++ {
		select {
		case <-time.After(sized(time.Second, 20*time.Second)):
		case <-ctx.Done():
			t.Logf("%d nodes were killed", killed)
			return
		}
		others := slices.DeleteFunc(c.Nodes(), func(n *localnet.Node) bool { return n == c.lecturer || n == c.student })
		victim := others[rand.N(len(others))]
		if killed == 0 {
			victim = founder
		}
		c.Kill(victim)
		os.RemoveAll(victim.DataDir())
		if _, err := c.Add(ctx, localnet.Spec{Name: "after-" + victim.ID, Campus: victim.Campus}); err != nil && ctx.Err() == nil {
			t.Error(err)
		}
	}
}

// user runs programs in a home of their own.
type user struct {
	*testing.T
	campus
	home string
	node *localnet.Node
}

func (c campus) user(t *testing.T, node *localnet.Node) user { return user{t, c, t.TempDir(), node} }

func (u user) path(elements ...string) string {
	return filepath.Join(append([]string{u.home}, elements...)...)
}

func (u user) command(program string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(u.Context(), sized(localtest.Patience, 10*time.Minute))
	u.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, args...)
	command.Dir, command.WaitDelay = u.home, time.Second
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + u.home, "DRIFTWOOD_API=" + u.node.Client.URL("")}
	return command
}

// run returns a program's standard output, and fails the test if the program fails.
func (u user) run(program string, args ...string) string {
	u.Helper()
	var stderr bytes.Buffer
	command, began := u.command(program, args...), time.Now()
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		u.Fatalf("%s: %v\n%s%s", command, err, output, &stderr)
	}
	if *full {
		peak := command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss << 10
		u.Logf("%5.1f s %4d MB  %s %.70s", time.Since(began).Seconds(), peak/1e6, filepath.Base(program), strings.Join(args, " "))
		if program == string(u.Program) && peak > 200e6 {
			u.Errorf("%s took %d bytes of memory", command, peak)
		}
	}
	return string(output)
}

// report is what publish and fetch print with --json.
type report struct {
	Key                  string
	Size, Sent, Received int64
}

func (u user) driftwood(args ...string) (r report) {
	u.Helper()
	if err := json.Unmarshal([]byte(u.run(string(u.Program), append(args, "--json")...)), &r); err != nil {
		u.Fatal(err)
	}
	return r
}

// fill writes size bytes that depend on seed alone into a file, at offset.
func (u user) fill(path string, seed int, offset, size int64) {
	u.Helper()
	os.MkdirAll(filepath.Dir(u.path(path)), 0o777)
	file, err := os.OpenFile(u.path(path), os.O_WRONLY|os.O_CREATE, 0o666)
	if err == nil {
		defer file.Close()
		_, err = io.CopyN(io.NewOffsetWriter(file, offset), rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), size)
	}
	if err != nil {
		u.Fatal(err)
	}
}
