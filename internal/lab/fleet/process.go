package fleet

import (
	"context"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"driftwood/internal/lab/call"
	"driftwood/internal/lab/record"
)

// readyPoll is short beside a gossip round, so load meets a node as soon as it claims to be ready.
const readyPoll = 200 * time.Millisecond

type process struct {
	os     *os.Process
	client *call.Client
	since  time.Duration
	frozen bool
	gone   chan struct{}
}

// Start runs n, and ends its claim.
func (f *Fleet) Start(ctx context.Context, n *Node, join []netip.AddrPort) error {
	if err := f.issue(ctx, n); err != nil {
		return err
	}
	log, err := os.OpenFile(f.path(n, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	f.mu.Lock()
	slot := n.slot
	f.mu.Unlock()

	cmd, api := f.command(n, Address(f.Base, slot), join)
	cmd.Stdout, cmd.Stderr = log, log
	p := &process{client: call.New(api.String()), since: f.Now(), gone: make(chan struct{})}
	start := cmd.Start
	if f.Dense {
		cmd.Env, start = append(cmd.Env, "GOMAXPROCS=1"), func() error { return startWithLazyTimers(cmd) }
	}
	if err := start(); err != nil {
		return err
	}
	p.os = cmd.Process

	f.mu.Lock()
	defer f.mu.Unlock()
	n.process, n.claimed = p, false
	go f.awaitExit(n, p, cmd)
	started := record.Entry{Kind: record.Started, At: p.since, Node: n.Index, N: int64(slot), IDs: [3]record.ID{record.ID(n.Campus)}}
	if n.AlwaysOn {
		started.Flags = record.AlwaysOn
	}
	f.Record(started)
	go f.awaitReady(ctx, n, p, len(n.hits))
	return nil
}

func (f *Fleet) command(n *Node, addr netip.AddrPort, join []netip.AddrPort) (cmd *exec.Cmd, api netip.AddrPort) {
	api = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), addr.Port()+1)
	args := []string{
		"node", "--credential", f.path(n, "credential"), "--data", f.path(n, "data"),
		"--listen", listenOn(addr).String(), "--api", api.String(),
	}
	if listenOn(addr) != addr {
		args = append(args, "--advertise", addr.String())
	}
	var members []string
	for _, member := range join {
		members = append(members, member.String())
	}
	if len(members) > 0 {
		args = append(args, "--join", strings.Join(members, ","))
	}
	if n.AlwaysOn {
		args = append(args, "--always-on")
	}
	if hours := f.OpenHours(n); hours != "" {
		args = append(args, "--open-hours", hours)
	}
	line := slices.Concat([]string{f.Program}, args, f.Args)
	if f.Nice {
		line = slices.Concat([]string{"nice", "-n", "15"}, line)
	}
	cmd = exec.Command(line[0], line[1:]...)
	cmd.Env = slices.Concat(os.Environ(), []string{"DRIFTWOOD_RUN_DIR=" + f.runFolder(n)}, f.Env)
	dieWithLab(cmd)
	return cmd, api
}

// listenOn takes every interface on a real network, where the address that
// others dial may not be one of the machine's own.
func listenOn(addr netip.AddrPort) netip.AddrPort {
	if addr.Addr().IsLoopback() {
		return addr
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), addr.Port())
}

// awaitReady lets load reach n once it is ready, unless it is hit again first.
func (f *Fleet) awaitReady(ctx context.Context, n *Node, p *process, hits int) {
	for named := false; ctx.Err() == nil; time.Sleep(readyPoll) {
		if !named {
			named = f.learnID(n, p.client.Status(ctx).IDs[1])
		}
		ready := named && p.client.Ready(ctx)
		f.mu.Lock()
		current := len(n.hits) == hits
		if current && ready {
			f.ready = append(f.ready, n)
			f.note(record.Ready, n)
		}
		f.mu.Unlock()
		if ready || !current {
			return
		}
	}
}

func (f *Fleet) learnID(n *Node, id record.ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if id != 0 && id != n.id {
		n.id, f.byID[id] = id, n
		f.Record(record.Entry{Kind: record.Identity, At: f.Now(), Node: n.Index, IDs: [3]record.ID{id}})
	}
	return id != 0
}

func (f *Fleet) awaitExit(n *Node, p *process, cmd *exec.Cmd) {
	defer close(p.gone)
	cmd.Wait() // the process's state says more than the error
	p.client.Close()
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.process != p {
		return // the lab killed it
	}
	f.hit(n)
	n.process = nil
	log, _ := os.ReadFile(f.path(n, "log")) // evidence, if there is any
	text := cmd.ProcessState.String() + ": " + lastWords(log)
	f.Record(record.Entry{Kind: record.Exited, At: f.Now(), Node: n.Index, Text: text})
}

// goCrash begins the runtime's report of a crash, which ends in pages of stacks.
var goCrash = regexp.MustCompile(`(?m)^(panic|fatal error|runtime(/cgo)?): .*`)

func lastWords(log []byte) string {
	if cause := goCrash.Find(log); cause != nil {
		return string(cause)
	}
	text := strings.TrimSpace(string(log))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func (f *Fleet) hit(n *Node) {
	n.hits = append(n.hits, f.Now())
	f.ready = slices.DeleteFunc(f.ready, func(m *Node) bool { return m == n })
}

// Kill ends n without a goodbye. A process that dies closes its connections and
// its ports refuse, which tells its peers at once. So it is only frozen now,
// and lingers until Bury.
func (f *Fleet) Kill(n *Node, forGood bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.process == nil {
		return nil
	}
	killed := record.Entry{Kind: record.Killed, At: f.Now(), Node: n.Index}
	if forGood {
		killed.Flags = record.ForGood
	}
	f.Record(killed)
	f.hit(n)
	n.ghost, n.process = n.process, nil
	return freeze(n.ghost.os)
}

// Bury ends a killed node's process, which frees its ports and its disk.
func (f *Fleet) Bury(n *Node) {
	f.mu.Lock()
	p := n.ghost
	n.ghost = nil
	f.mu.Unlock()
	if p != nil {
		p.os.Kill() // fails only if it is dead already
		<-p.gone
	}
}

// Move gives a buried node a new address.
func (f *Fleet) Move(n *Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n.slot = f.freshSlot()
}

// Freeze stops n as a closed lid would.
func (f *Fleet) Freeze(n *Node) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !n.awake() {
		return nil
	}
	f.hit(n)
	f.note(record.Frozen, n)
	n.process.frozen = true
	return freeze(n.process.os)
}

// Wake undoes Freeze. The node stays claimed.
func (f *Fleet) Wake(ctx context.Context, n *Node) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.process == nil {
		return nil
	}
	f.note(record.Woken, n)
	n.process.frozen = false
	go f.awaitReady(ctx, n, n.process, len(n.hits))
	return thaw(n.process.os)
}
