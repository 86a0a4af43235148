//go:build unix

package drive_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"driftwood/internal/lab/check"
	"driftwood/internal/lab/drive"
	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/scenario"
)

// The phases are far longer than their work, by a pacedClock, and no limit on speed is judged.
const script = `{"name": "stand-in", "seed": 1,
	"fleet": {"nodes": 6, "campuses": 2, "survey_s": 0.5}, "blobs": {"small_bytes": 100, "large_bytes": 100000, "large_share": 0.1},
	"phases": [
		{"name": "fill", "seconds": 5, "load": {"puts_per_node_s": 1}},
		{"name": "faults", "seconds": 5, "load": {"gets_per_node_s": 5, "puts_per_node_s": 1, "recent_share": 0.3, "absent_share": 0.1},
		 "events": [{"at_s": 2, "do": "crash", "count": 1, "for_s": 0.5, "disk": "old", "new_address": true},
		            {"at_s": 1, "do": "pause", "count": 1, "for_s": 0.5}, {"at_s": 1, "do": "join", "count": 2}]},
		{"name": "power", "seconds": 3},
		{"name": "read", "seconds": 5, "load": {"gets_per_node_s": 5}, "expect": {"read_back_by_hosts": 2}}]}`

const (
	powerCut     = 12 * time.Second
	portsPerHost = 16
	quickExit    = "GORACE=atexit_sleep_ms=0" // or a process lingers for a second
)

// freePorts finds a run of ports below those that the system hands out, and
// holds the one before it as a sign to other tests.
func freePorts(t *testing.T) netip.AddrPort {
	for port := 21000; port < 22000; port += portsPerHost + 1 {
		if sign, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			t.Cleanup(func() { sign.Close() })
			return netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", port+1))
		}
	}
	t.Fatal("no free ports")
	return netip.AddrPort{}
}

// playTwoHosts has both hosts die once and resume, and returns what the checker finds broken.
func playTwoHosts(t *testing.T, defect string) []string {
	s, err := scenario.Parse([]byte(script))
	if err != nil {
		t.Fatal(err)
	}
	clock := startPacedClock(t)
	c := drive.Config{Scenario: s, Start: time.Now(), Clock: clock.now, Hosts: []netip.AddrPort{freePorts(t), freePorts(t)}, Out: t.TempDir()}
	c.Fleet = fleet.Config{Program: os.Args[0], Args: []string{"--shared", t.TempDir(), "--defect", defect}, Env: []string{quickExit}}
	var hosts sync.WaitGroup
	for host := range c.Hosts {
		c := c
		c.Host, c.Fleet.Dir = host, t.TempDir()
		hosts.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				defer cancel()
				clock.sleepUntil(powerCut)
			}()
			if err := drive.Run(ctx, c); err == nil {
				t.Error("the first run was not cut short")
			}
			if err := drive.Run(t.Context(), c); err != nil {
				t.Error(err)
			}
		})
	}
	hosts.Wait()
	run, err := check.Load(c.Out)
	if err != nil {
		t.Fatal(err)
	}
	report := run.Judge(time.Millisecond)
	t.Log(report)
	var crossed int64
	for _, phase := range report.Phases {
		crossed += phase.CrossedBytes
	}
	if crossed == 0 || crossed%crossedByEach != 0 {
		t.Errorf("%d bytes crossed, want %d for each process", crossed, crossedByEach)
	}
	return report.Broken()
}

func TestDefectsOfRealProcessesReachTheVerdict(t *testing.T) {
	const lost = check.NothingLost + " (read)"
	var runs sync.WaitGroup // not t.Parallel, which would queue them on a small machine
	for defect, want := range map[string][]string{
		"none":    {check.ThreeCopies},
		"flips":   {check.RightBytes, check.ThreeCopies, lost},
		"forgets": {check.NoFalseNotFound, check.ThreeCopies, lost},
	} {
		runs.Go(func() {
			t.Run(defect, func(t *testing.T) {
				if got := playTwoHosts(t, defect); !slices.Equal(got, want) {
					t.Errorf("broken: %q, want %q", got, want)
				}
			})
		})
	}
	runs.Wait()
}
