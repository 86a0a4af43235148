package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/client"
	"driftwood/internal/host/folders"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// stoppedNode returns the arguments that start it again.
func stoppedNode(t *testing.T) (members, *localnet.Node, []string) {
	t.Parallel()
	m := members{localtest.Start(t, 1), t}
	n := m.Nodes()[0]
	m.Kill(n)
	return m, n, []string{"node", "--credential", n.CredentialFile(), "--data", n.DataDir(), "--run-dir", n.RunDir(),
		"--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--json", "--exit-with-stdin"}
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	_, _, args := stoppedNode(t)
	reader, writer, _ := os.Pipe()
	reader.Close()
	defer writer.Close()
	node := exec.CommandContext(localtest.Context(t), string(localtest.Build(t)), args...)
	node.Stderr = writer
	if out, err := node.Output(); err != nil || json.Unmarshal(out, new(client.Listening)) != nil {
		t.Errorf("it printed %q, and ended in %v", out, err)
	}
}

func TestRootIsKeptOutOfAnyFolderOfAnotherAccountsNode(t *testing.T) {
	m, n, args := stoppedNode(t)
	if os.Chown(filepath.Join(n.DataDir(), "lock"), 7470, 7470) != nil {
		t.Skip("needs root")
	}
	m.expect(exitFailed, "another account", args...)
}

func TestANodeStartsThoughItsFollowedCoursesCannotBeRead(t *testing.T) {
	m, n, args := stoppedNode(t)
	followed := filepath.Join(n.DataDir(), "followed")
	if err := errors.Join(os.RemoveAll(followed), os.WriteFile(followed, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	m.expect(0, "without the followed courses", args...)
}

func TestEnrolmentGoesOnWhileNobodyReadsItsLog(t *testing.T) {
	m := members{localtest.Start(t, 1), t}
	reader, writer, _ := os.Pipe()
	defer reader.Close()
	defer writer.Close()
	server := exec.Command(string(m.Program), "authority", "serve", m.AuthorityDir(), "--listen", "127.0.0.1:0", "--join", m.Nodes()[0].Addr)
	server.Stderr = writer
	room, err := unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1)
	if err := errors.Join(err, server.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	line, _ := bufio.NewReader(reader).ReadString('\n')
	_, addr, _ := strings.Cut(strings.TrimSpace(line), " addr=")
	writer.Write(make([]byte, room))

	token := m.expect(0, "dw1_", "authority", "invite", m.AuthorityDir(), "--campus", "north", "--server", addr)
	t.Setenv(folders.HomeVariable, t.TempDir())
	m.expect(0, "on campus north", "join", token, "--no-start")
}
