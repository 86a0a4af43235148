package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"driftwood/client"
	"driftwood/internal/known"
	"driftwood/internal/localnet/localtest"
)

const listeningUser = 54321

// putAs has a user put a blob to loopback, where a program of listeningUser's acknowledges anything. It returns the exit code.
func putAs(t *testing.T, program localtest.Program, uid uint32, listen, device string) int {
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
		body, _ := io.ReadAll(r.Body)
		w.WriteHeader(http.StatusCreated)
		_ = json.NewEncoder(w).Encode(client.Receipt{Key: client.KeyOf(body), Size: int64(len(body)), Holders: []string{"a", "b", "c"}})
	})}
	go server.Serve(listener)
	defer server.Close()
	_ = os.Chmod(filepath.Dir(filepath.Dir(string(program))), 0o755)
	put := exec.CommandContext(localtest.Context(t), string(program), "put", "-", "--api", fmt.Sprint("127.0.0.1:", listener.Addr().(*net.TCPAddr).Port))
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
	if os.Geteuid() == 0 {
		known.Issue(t, "the put succeeded")
	}
	if putAs(t, localtest.Build(t), 0, "127.0.0.1:0", "") == 0 {
		t.Error("the put succeeded")
	}
}
