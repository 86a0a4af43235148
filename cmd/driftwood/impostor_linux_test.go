package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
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

// putToImpostor has a user put a blob through a port that another login has taken.
func putToImpostor(t *testing.T, uid uint32) {
	if os.Geteuid() != 0 {
		t.Skip("only root can be a second user")
	}
	impostor := make(chan *httptest.Server)
	go func() {
		runtime.LockOSThread() // for good, so the thread ends with its user
		_ = unix.Setfsuid(54321)
		impostor <- httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			w.WriteHeader(http.StatusCreated)
			_ = json.NewEncoder(w).Encode(client.Receipt{Key: client.KeyOf(body), Size: int64(len(body)), Holders: []string{"a", "b", "c"}})
		}))
	}()
	server := <-impostor
	defer server.Close()
	program := string(localtest.Build(t))
	_ = os.Chmod(filepath.Dir(filepath.Dir(program)), 0o755)
	put := exec.CommandContext(localtest.Context(t), program, "put", "-", "--api", server.Listener.Addr().String())
	put.Dir, put.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	if output, err := put.CombinedOutput(); err == nil {
		t.Error("the put succeeded")
	} else if put.ProcessState.ExitCode() != exitRefused {
		t.Errorf("%v: %s", err, output)
	}
}

func TestAnotherLoginAtTheAPIsPortAcknowledgesNoUsersPut(t *testing.T) { putToImpostor(t, 54322) }

func TestAnotherLoginAtTheAPIsPortAcknowledgesNoPutOfRoots(t *testing.T) {
	if os.Geteuid() == 0 {
		known.Issue(t, "the put succeeded")
	}
	putToImpostor(t, 0)
}
