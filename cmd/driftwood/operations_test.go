//go:build unix

package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"driftwood/internal/localnet/localtest"
)

// The script is the guide's shell blocks word for word, but for free ports in place of its fixed ones.
func TestTheOperationsGuideWorksAsWritten(t *testing.T) {
	bin := t.TempDir()
	if err := os.Symlink(string(localtest.Build(t)), filepath.Join(bin, "driftwood")); err != nil {
		t.Fatal(err)
	}
	guide, err := os.ReadFile("../../docs/guide/operators.md")
	if err != nil {
		t.Fatal(err)
	}
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(block[1])
	}
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()

	shell := exec.CommandContext(localtest.Context(t), "sh", "-exc", withFreePorts(t, script))
	shell.Dir, shell.Stdout, shell.Stderr = t.TempDir(), output, output
	shell.Env = append(os.Environ(), "HOME="+shell.Dir, "PATH="+bin+":"+os.Getenv("PATH"))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	err = shell.Run()
	if shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // the nodes that it left running
	}
	said, _ := os.ReadFile(output.Name())
	if err != nil || !strings.Contains(string(said), "\nWeek 1: groups\n") {
		t.Fatalf("%v:\n%s", err, said)
	}
	t.Logf("%s", said)
}

func withFreePorts(t *testing.T, script string) string {
	free := map[string]string{}
	var held []net.Listener
	script = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(script, func(addr string) string {
		// Below the range that the system hands out, and the lab's tests' too, so that nobody takes them meanwhile.
		for port := 10_000 + os.Getpid()%500*20; free[addr] == ""; port++ {
			if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
				free[addr], held = listener.Addr().String(), append(held, listener)
			} else if port == 65535 {
				t.Fatal(err)
			}
		}
		return free[addr]
	})
	for _, listener := range held {
		listener.Close()
	}
	return script
}
