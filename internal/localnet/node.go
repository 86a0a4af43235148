package localnet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"driftwood/client"
)

// anyPort lets the system choose, since a port that was free a moment ago may not be now.
const anyPort = "127.0.0.1:0"

// Node is one process of a node.
type Node struct {
	Spec
	Dir      string
	ID, Addr string
	API      string // where this run listens. Spec.API stays as it was asked for, so the next run needs no port that has been let go
	Client   *client.Client
	Process  *os.Process

	exited chan struct{}
}

// CredentialFile is the node's --credential.
func (n *Node) CredentialFile() string { return filepath.Join(n.Dir, "credential") }

// DataDir is the node's --data.
func (n *Node) DataDir() string { return filepath.Join(n.Dir, "data") }

// RunDir is the node's --run-dir.
func (n *Node) RunDir() string { return filepath.Join(n.Dir, "run") }

// LogFile collects the node's standard error.
func (n *Node) LogFile() string { return filepath.Join(n.Dir, "log") }

// HasExited reports whether the process has ended, for whatever reason.
func (n *Node) HasExited() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

func (n *Node) args(join []string) []string {
	args := []string{"node", "--json", "--exit-with-stdin", "--credential", n.CredentialFile(), "--data", n.DataDir(),
		"--listen", anyPort, "--api", cmp.Or(n.Spec.API, anyPort)}
	if len(join) > 0 {
		args = append(args, "--join", strings.Join(join, ","))
	}
	if n.AlwaysOn {
		args = append(args, "--always-on")
	}
	return append(args, n.Flags...)
}

// environment names the run folder, which a release that has none would refuse as a flag.
func (n *Node) environment() []string {
	return append(append(os.Environ(), "DRIFTWOOD_RUN_DIR="+n.RunDir()), n.Env...)
}

func (n *Node) start(ctx context.Context, program string, join []string) error {
	log, err := os.OpenFile(n.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	command := exec.Command(program, n.args(join)...)
	command.Env, command.Stderr, command.SysProcAttr = n.environment(), log, ownProcessGroup()
	_, lifelineErr := command.StdinPipe() // command keeps it open until Wait
	output, outputErr := command.StdoutPipe()
	if err := cmp.Or(lifelineErr, outputErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	n.Process, n.exited = command.Process, make(chan struct{})

	var listening client.Listening
	settled := context.AfterFunc(ctx, func() { _ = command.Process.Kill() })
	err = json.NewDecoder(output).Decode(&listening)
	go func() {
		_ = command.Wait() // the log says why
		close(n.exited)
	}()
	if !settled() || err != nil {
		n.kill()
		text, _ := os.ReadFile(n.LogFile())
		return cmp.Or(context.Cause(ctx), fmt.Errorf("%s did not start: %s", n.Name, lastLine(text)))
	}
	n.ID, n.Addr, n.API, n.Client = listening.ID, listening.Addr, listening.API, client.New(listening.API)
	return nil
}

func (n *Node) kill() {
	_ = n.Process.Kill() // fails only if it has ended already
	<-n.exited
}

// lastLine is the program's complaint, without its name.
func lastLine(output []byte) string {
	output = bytes.TrimSpace(output)
	return strings.TrimPrefix(string(output[bytes.LastIndexByte(output, '\n')+1:]), "driftwood: ")
}
