package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
)

var absentKey = client.KeyOf([]byte("never stored"))

// patient keeps a slow machine from turning a young network's "retry later" into a failure.
var patient = "--retry=" + localtest.Patience.String()

// succeed runs a command that must succeed, and returns its output.
func succeed(t *testing.T, program localtest.Program, stdin string, args ...string) string {
	t.Helper()
	result := program.Run(t, stdin, args...)
	if result.Code != 0 {
		t.Fatalf("driftwood %v: %+v", args, result)
	}
	return result.Stdout
}

// fail runs a command that must fail with code, no output, and one line that contains advice.
func fail(t *testing.T, program localtest.Program, code int, advice string, args ...string) {
	t.Helper()
	result := program.Run(t, "", args...)
	if result.Code != code || result.Stdout != "" || strings.Count(result.Stderr, "\n") != 1 || !strings.Contains(result.Stderr, advice) {
		t.Errorf("driftwood %v: got %+v, want code %d and one line with %q", args, result, code, advice)
	}
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	return value
}

func TestBlobCommands(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 6)
	program, nodes := network.Program, network.Nodes()
	text := strings.Repeat("driftwood\x00\r\n", 20_000)
	key := client.KeyOf([]byte(text))

	if got := succeed(t, program, text, "put", "-", "--api", nodes[0].API, patient); got != key+"\n" {
		t.Fatalf("put printed %q, want the key %s", got, key)
	}
	if succeed(t, program, "", "get", key, "--api", nodes[1].API, patient) != text {
		t.Error("get printed other bytes than were put")
	}
	file := filepath.Join(t.TempDir(), "copy")
	succeed(t, program, "", "get", key, "-o", file, "--api", nodes[2].API, patient)
	receipt := decode[client.Receipt](t, succeed(t, program, "", "put", file, "--json", "--api", nodes[3].API, patient))
	if receipt.Key != key || receipt.Size != int64(len(text)) || len(receipt.Holders) < 3 {
		t.Fatalf("putting the fetched file gave %+v", receipt)
	}

	localtest.Eventually(t, func() error {
		table := succeed(t, program, "", "where", key, "--api", nodes[4].API, patient)
		for _, id := range receipt.Holders {
			if !strings.Contains(table, id+"  "+network.Node(id).Campus) {
				return fmt.Errorf("where lacks the holder %s and its campus:\n%s", id, table)
			}
		}
		return nil
	})
	status := decode[client.Status](t, succeed(t, program, "", "status", "--json", "--api", nodes[4].API))
	if plain := succeed(t, program, "", "status", "--api", nodes[4].API); status.ID != nodes[4].ID || !strings.Contains(plain, status.ID) {
		t.Errorf("the status of %s is %+v, or in words:\n%s", nodes[4].ID, status, plain)
	}

	fail(t, program, exitNotFound, "", "get", absentKey, "-o", file, "--api", nodes[5].API, patient)
	if kept, _ := os.ReadFile(file); string(kept) != text {
		t.Error("a failed get damaged the file at -o")
	}

	network.Kill(network.Node(receipt.Holders[0]))
	network.Kill(network.Node(receipt.Holders[1]))
	for _, node := range network.Nodes() {
		if succeed(t, program, "", "get", key, "--api", node.API, patient) != text {
			t.Errorf("after two crashes, %s printed other bytes", node.Name)
		}
	}
}

func TestPutsNeedThreeNodes(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 2)
	api := network.Nodes()[0].API
	fail(t, network.Program, exitRetryLater, "", "put", "-", "--retry=0s", "--api", api)
	network.Grow(1)
	succeed(t, network.Program, "", "put", "-", "--api", api, patient)
}

func TestMistakesGetOneLine(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 1)
	program, running, dir := network.Program, network.Nodes()[0], t.TempDir()

	fail(t, program, exitUsage, "`driftwood put --help`", "put", "file", "--colour")
	fail(t, program, exitUsage, "64 lower-case hex", "get", "lecture.mp4")
	fail(t, program, exitUsage, "-o FILE", "get", absentKey, "--json")
	fail(t, program, exitUsage, "from 0 to 100", "dev", "--churn=NaN")
	fail(t, program, exitUsage, "`driftwood course describe --help`", "course", "describe", "tides")
	fail(t, program, exitUsage, "not in UTF-8", "course", "describe", "tides", "--title", "Caf\xe9")
	fail(t, program, exitUsage, "--campus can be given only once", "ok-to-stop", "--campus", "north", "--campus=south")
	fail(t, program, exitUsage, "--campus can be given only once", "authority", "write-off", "authority", "--campus", "north", "--campus", "south")
	fail(t, program, exitUsage, "--edition can be given only once", "course", "withdraw", "tides", "--edition", "1", "--edition", "2")
	fail(t, program, exitUnreachable, "driftwood dev", "status", "--api", "127.0.0.1:1")
	fail(t, program, exitFailed, "absent.pdf", "put", filepath.Join(dir, "absent.pdf"))

	huge := filepath.Join(dir, "huge")
	if err := os.WriteFile(huge, make([]byte, client.MaxBlobSize+1), 0o600); err != nil {
		t.Fatal(err)
	}
	fail(t, program, exitRefused, "driftwood publish", "put", huge)

	foreign := filepath.Join(dir, "foreign.credential")
	succeed(t, program, "", "authority", "init", filepath.Join(dir, "authority"))
	succeed(t, program, "", "authority", "issue", filepath.Join(dir, "authority"), "--campus", "elsewhere", "--out", foreign)
	node := func(flags ...string) []string { // of a repeated flag, the last counts
		return append([]string{"node", "--credential", foreign, "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"}, flags...)
	}
	fail(t, program, exitUsage, "64MiB", node("--store-size", "plenty")...)
	fail(t, program, exitUsage, "IP:PORT", node("--join", "nowhere")...)
	fail(t, program, exitFailed, "authority issue", node("--credential", filepath.Join(dir, "absent"))...)
	fail(t, program, exitFailed, "--api", node("--api", running.API)...)
	fail(t, program, exitFailed, "--listen", node("--listen", running.Addr)...)
	fail(t, program, exitFailed, "--data", node("--data", running.DataDir())...)

	result := program.Run(t, "", node("--join", running.Addr)...)
	if lines := strings.Split(strings.TrimSpace(result.Stderr), "\n"); result.Code != exitFailed || !strings.Contains(lines[len(lines)-1], "credential") {
		t.Errorf("a foreign credential gave %+v", result)
	}
}

func TestEveryCommandHasExamples(t *testing.T) {
	for _, command := range newParser().Model.Children {
		if !command.Hidden && !strings.Contains(command.Detail, "driftwood "+command.Name) {
			t.Errorf("`driftwood %s --help` shows no example", command.Name)
		}
	}
}
