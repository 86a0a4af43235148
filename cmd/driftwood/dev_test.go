//go:build linux

package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
)

var curlLine = regexp.MustCompile(`curl (http://[^/]+)/v1/blobs/(\w+)`)

// devRun is a `driftwood dev` that has finished its tour.
type devRun struct {
	*exec.Cmd
	node *client.Client
	key  string
}

func startDev(t *testing.T, program localtest.Program, dir string) devRun {
	t.Helper()
	command := exec.CommandContext(localtest.Context(t), string(program), "dev", "--nodes=6", "--churn=0", "--api=127.0.0.1:0", "--dir", dir)
	output, err := command.StdoutPipe()
	command.Stderr = command.Stdout
	if err != nil || command.Start() != nil {
		t.Fatal("cannot start it", err)
	}
	var story strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(output, &story)); lines.Scan(); {
		if offer := curlLine.FindStringSubmatch(lines.Text()); offer != nil {
			if !strings.Contains(story.String(), "Killing") || !strings.Contains(story.String(), "gets verified") || !strings.Contains(story.String(), "gets 403") {
				t.Errorf("the tour left something out:\n%s", &story)
			}
			return devRun{command, client.New(offer[1]), offer[2]}
		}
	}
	t.Fatalf("it offered no curl line:\n%s", &story)
	return devRun{}
}

// processesIn counts the processes whose command line names dir.
func processesIn(dir string) (count int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(dir)) {
			count++
		}
	}
	return count
}

func TestDevLeavesNoProcessAndResumes(t *testing.T) {
	t.Parallel()
	program, dir := localtest.Build(t), t.TempDir()
	noneLeft := func() error {
		if count := processesIn(dir); count > 0 {
			return fmt.Errorf("%d processes are left", count)
		}
		return nil
	}

	first := startDev(t, program, dir)
	if _, err := first.node.Get(t.Context(), first.key); err != nil || processesIn(dir) < 5 {
		t.Fatalf("the curl line gives %v, with %d processes", err, processesIn(dir))
	}
	localtest.Eventually(t, func() error {
		if health := program.Run(t, "", "health", "--api", first.node.URL("")); health.Code != 0 {
			return fmt.Errorf("after the tour: %v", health)
		}
		return nil
	})
	key := strings.TrimSpace(succeed(t, program, "kept", "put", "-", "--api", first.node.URL(""), patient))
	first.Process.Kill() // so that it can clean up nothing
	first.Wait()
	localtest.Eventually(t, noneLeft)

	second := startDev(t, program, dir)
	if got := succeed(t, program, "", "get", key, "--api", second.node.URL(""), patient); got != "kept" {
		t.Errorf("the second run has %q for the first one's blob", got)
	}
	second.Process.Signal(os.Interrupt)
	if err := second.Wait(); err != nil {
		t.Errorf("Ctrl-C is the normal end, but gave %v", err)
	}
	localtest.Eventually(t, noneLeft)
}
