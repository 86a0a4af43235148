package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet/localtest"
)

const listeningUser = 54321

// putAs has a user put a blob to loopback, where a program of listeningUser's acknowledges anything. It returns the exit code.
func putAs(t *testing.T, program localtest.Program, uid uint32, listen, device string, flags ...string) int {
	if os.Geteuid() != 0 {
		t.Skip("only root can be a second user")
	}
	listeners := make(chan net.Listener)
	go func() {
		runtime.LockOSThread() // for good, so the thread ends with its user
		_ = unix.Setfsuid(listeningUser)
		config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) { _ = unix.BindToDevice(int(fd), device) })
		}}
		listener, _ := config.Listen(t.Context(), "tcp", listen)
		listeners <- listener
	}()
	listener := <-listeners
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Error("it was shown the token")
		}
		body, _ := io.ReadAll(r.Body)
		w.WriteHeader(http.StatusCreated)
		_ = json.NewEncoder(w).Encode(client.Receipt{Key: client.KeyOf(body), Size: int64(len(body)), Holders: []string{"a", "b", "c"}})
	})}
	go server.Serve(listener)
	defer server.Close()
	_ = os.Chmod(filepath.Dir(filepath.Dir(string(program))), 0o755)
	put := exec.CommandContext(localtest.Context(t), string(program), "put", "-", "--api", fmt.Sprint("127.0.0.1:", listener.Addr().(*net.TCPAddr).Port))
	put.Args = append(put.Args, flags...)
	put.Dir, put.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	output, _ := put.CombinedOutput()
	t.Logf("%s", output)
	return put.ProcessState.ExitCode()
}

func TestAnotherLoginAtTheAPIsPortAcknowledgesNoUsersPut(t *testing.T) {
	t.Parallel()
	program := localtest.Build(t)
	for _, c := range []struct {
		uid            uint32
		listen, device string
		exit           int
	}{
		{listeningUser, "127.0.0.1:0", "", 0},
		{listeningUser, ":0", "", 0},
		{listeningUser + 1, "127.0.0.1:0", "", exitRefused},
		{listeningUser + 1, "127.0.0.1:0", "lo", exitRefused}, // which hides it from a plain question
	} {
		if exit := putAs(t, program, c.uid, c.listen, c.device); exit != c.exit {
			t.Errorf("%+v: it exits with %d", c, exit)
		}
	}
}

func TestAnotherLoginAtTheAPIsPortAcknowledgesNoPutOfRoots(t *testing.T) {
	t.Parallel()
	if putAs(t, localtest.Build(t), 0, "127.0.0.1:0", "") == 0 {
		t.Error("the put succeeded")
	}
}

func TestAnotherLoginAtTheAPIsPortGetsNeitherThePutNorTheTokenOfItsHolder(t *testing.T) {
	t.Parallel()
	for _, uid := range []uint32{0, listeningUser + 1} {
		if exit := putAs(t, localtest.Build(t), uid, "127.0.0.1:0", "", "--token", "secret"); exit != exitRefused {
			t.Errorf("user %d's put exits with %d", uid, exit)
		}
	}
}

// A serviceNode is a node that runs as listeningUser.
type serviceNode struct {
	program localtest.Program
	home    string
}

func newServiceNode(t *testing.T) serviceNode {
	if os.Geteuid() != 0 {
		t.Skip("only root can be a second user")
	}
	m := members{localtest.Start(t, 3), t}
	s := serviceNode{m.Program, t.TempDir()}
	credential := filepath.Join(s.home, "credential")
	m.expect(0, "", "authority", "issue", m.AuthorityDir(), "--campus", "north", "--out", credential)
	settings := fmt.Sprintf("listen = '127.0.0.1:0'\njoin = %q\n", m.Nodes()[0].Addr)
	err := errors.Join(os.WriteFile(filepath.Join(s.home, "config.toml"), []byte(settings), 0o644),
		os.Chown(s.home, listeningUser, listeningUser), os.Chown(credential, listeningUser, listeningUser),
		os.Chmod(filepath.Dir(s.home), 0o755), os.Chmod(filepath.Dir(filepath.Dir(string(s.program))), 0o755))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// start passes it sockets as systemd does, and returns its API's address and a way to kill it.
func (s serviceNode) start(t *testing.T, api string, sockets ...*os.File) (string, func()) {
	node := exec.Command("/bin/sh", "-c", `LISTEN_PID=$$ exec "$0" node --json --api "$1"`, string(s.program), api)
	node.Env = []string{"HOME=" + filepath.Join(s.home, "account"), "DRIFTWOOD_HOME=" + s.home, "DRIFTWOOD_RUN_DIR=" + filepath.Join(s.home, "run"), fmt.Sprint("LISTEN_FDS=", len(sockets))}
	node.Dir, node.ExtraFiles, node.Stderr = "/", sockets, t.Output()
	node.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: listeningUser, Gid: listeningUser}}
	output, _ := node.StdoutPipe()
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	kill := sync.OnceFunc(func() { _, _ = node.Process.Kill(), node.Wait() })
	t.Cleanup(kill)
	var listening client.Listening
	if err := json.NewDecoder(output).Decode(&listening); err != nil {
		t.Fatal(err)
	}
	return listening.API, kill
}

func (s serviceNode) putAsRoot(t *testing.T, api string, env ...string) int {
	put := exec.CommandContext(localtest.Context(t), string(s.program), "put", "-", "--api", api, "--retry", localtest.Patience.String())
	put.Env = append([]string{"DRIFTWOOD_HOME=" + t.TempDir()}, env...)
	output, _ := put.CombinedOutput()
	t.Logf("%s", output)
	return put.ProcessState.ExitCode()
}

func TestAnotherUsersNodeTakesPutsIfItIsTheServicesOrHasTheToken(t *testing.T) {
	t.Parallel()
	s := newServiceNode(t)
	addr, _ := s.start(t, "127.0.0.1:0")
	token, err := api.LoadToken(filepath.Join(s.home, "data"))
	if err != nil {
		t.Fatal(err)
	}
	for variable, want := range map[string]int{"DRIFTWOOD_HOME=" + s.home: 0, "DRIFTWOOD_TOKEN=" + token: 0, "DRIFTWOOD_TOKEN=wrong": exitRefused, "NOTHING=": exitRefused} {
		if exit := s.putAsRoot(t, addr, variable); exit != want {
			t.Errorf("with %s the put exits with %d", variable, exit)
		}
	}
	succeed(t, s.program, "", "status", "--api", addr, "--token", "another node's")
}

func TestThePortThatTheServiceManagerHoldsIsNeverFree(t *testing.T) {
	t.Parallel()
	s := newServiceNode(t)
	held, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	socket, _ := held.File()
	defer socket.Close()
	for range 2 {
		addr, kill := s.start(t, held.Addr().String(), socket)
		if exit := s.putAsRoot(t, addr); exit != 0 || addr != held.Addr().String() {
			t.Fatalf("a put at %s exits with %d", addr, exit)
		}
		kill()
		if impostor, err := net.Listen("tcp", addr); err == nil {
			impostor.Close()
			t.Fatal("the port is free while the node is down")
		}
	}
}
