package main

import (
	"context"
	"errors"
	"fmt"
	"html"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/pkg/browser"
	"golang.org/x/term"

	"driftwood/client"
	"driftwood/internal/gateway/welcome"
	"driftwood/internal/host/folders"
	"driftwood/internal/host/service"
	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
)

// welcomePatience ends a program that nobody can see, once its page has been forgotten.
const welcomePatience = time.Hour

var errNobodyJoined = errors.New("nobody has joined for an hour: start Driftwood again")

type openCommand struct {
	nodeSettings
	browserFlag
}

func (openCommand) Help() string {
	return `This is what a double click on the program does. It starts the node if none runs. On a machine that has not joined,
the page asks for your university's link, signs you in, and has the node start whenever you log in.

Example:

	driftwood open`
}

// isDoubleClick tells that from a bare "driftwood" in a shell or a script, which asks for help. Only Linux shows the difference.
func isDoubleClick() bool {
	return runtime.GOOS != "linux" || !hasTerminal() && os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != ""
}

func hasTerminal() bool {
	return slices.ContainsFunc([]*os.File{os.Stdin, os.Stdout, os.Stderr}, func(f *os.File) bool { return term.IsTerminal(int(f.Fd())) })
}

func (c openCommand) Run(ctx context.Context) error {
	err := c.open(ctx)
	if err != nil && ctx.Err() == nil && err != errNobodyJoined && !hasTerminal() && !c.NoBrowser {
		showProblem(err)
	}
	return err
}

// showProblem has the browser say what nobody would see otherwise.
func showProblem(problem error) {
	path := filepath.Join(folders.Default().Settings, "problem.html")
	page := `<!doctype html><meta charset="utf-8"><title>Driftwood</title><body style="font:1rem/1.6 system-ui;max-width:34rem;margin:15vh auto">` +
		`<h1>Driftwood cannot start</h1><p>` + html.EscapeString(explain(problem))
	if keyfile.Replace(path, []byte(page)) == nil {
		_ = browser.OpenFile(path) // there is no other way to tell
	}
}

func (c openCommand) open(ctx context.Context) error {
	addr := dialable(netip.AddrPort(c.API))
	page := "http://" + addr.String() + "/"
	if answers(ctx, addr) {
		fmt.Fprintln(os.Stderr, "Driftwood's page is at", page)
		return c.browse(page)
	}
	show := func() {
		fmt.Fprintf(os.Stderr, "Driftwood's page is at %s\nFor its commands, run: driftwood --help\n", page)
		go func() { _ = c.browse(page) }() // it may last as long as the browser, and the address is printed
	}
	if _, err := os.Lstat(c.Credential); !errors.Is(err, fs.ErrNotExist) { // one that is damaged must not be replaced
		return c.keepRunning(ctx, false, show)
	}
	return c.welcome(ctx, show)
}

// welcome serves the first page until the machine has joined, and then gives the port to a node.
func (c openCommand) welcome(ctx context.Context, show func()) error {
	port, err := net.Listen("tcp", netip.AddrPort(c.API).String())
	if err != nil {
		return fmt.Errorf("cannot serve the page: %w (stop what has that port, or choose another with the setting `api`)", err)
	}
	defer port.Close()
	joined, isUp := make(chan bool, 1), make(chan struct{})
	waiting, stop := context.WithTimeoutCause(ctx, welcomePatience, errNobodyJoined)
	defer stop()
	server := welcome.New(waiting, func(credential member.Credential, atEveryLogin bool) error {
		if err := keyfile.SaveNew(c.Credential, credential); err != nil {
			return err
		}
		joined <- atEveryLogin // which happens once, since a second credential cannot be saved
		<-isUp
		return nil
	})
	go func() { _ = server.Serve(waiting, port) }() // it ends with its port, and finishes what it has begun
	show()
	select {
	case <-waiting.Done():
		return context.Cause(waiting)
	case atEveryLogin := <-joined:
		port.Close()
		defer time.Sleep(time.Second) // for the last page to leave
		return c.keepRunning(ctx, atEveryLogin, func() { close(isUp) })
	}
}

// keepRunning leaves the node to a service if it can, or else runs it here. It calls isUp once the node answers.
func (c openCommand) keepRunning(ctx context.Context, atEveryLogin bool, isUp func()) error {
	if _, err := keyfile.Load(c.Credential); err != nil {
		return err
	}
	addr := dialable(netip.AddrPort(c.API))
	if c.startService(ctx, atEveryLogin) && awaitNode(ctx, addr, startPatience) {
		isUp()
		return nil
	}
	go func() {
		if awaitNode(ctx, addr, time.Minute) {
			isUp()
		}
	}()
	if c.LogFile == "" && !hasTerminal() {
		c.LogFile = filepath.Join(filepath.Dir(c.Credential), "node.log")
	}
	return nodeCommand{nodeSettings: c.nodeSettings, RestartItself: true}.Run(ctx)
}

// startService reports whether the system has taken the node on. It installs only what was asked for, now or before, and only
// for a person's own node: not for root's, which is the machine's, nor for one that flags or variables have set apart.
func (c openCommand) startService(ctx context.Context, isAsked bool) bool {
	target, err := serviceTarget()
	if err != nil || target.UID == "0" || c.Credential != target.Folders.Credential() || c.Data != target.Data || netip.AddrPort(c.API) != target.API[0] {
		return false
	}
	if plan, err := service.For(target); err != nil || !isAsked && !plan.IsInstalled() {
		return false
	}
	if target.Program, err = service.Settle(target); err != nil {
		fmt.Fprintln(os.Stderr, "Driftwood will not start at your next login:", err)
		return false
	}
	plan, err := service.For(target)
	if err == nil && plan.Install(ctx) == nil {
		return true
	}
	_ = plan.RemoveFiles() // they are in force nowhere
	if plan, err = service.AtLogin(target); err == nil {
		err = plan.Install(ctx)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "Driftwood will not start at your next login:", err)
	}
	return false
}

func dialable(addr netip.AddrPort) netip.AddrPort {
	if addr.Addr().IsUnspecified() {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), addr.Port())
	}
	return addr
}

// answers reports whether Driftwood has a port, even if only to refuse.
func answers(ctx context.Context, addr netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	_, err := client.New(addr.String()).Status(ctx)
	return err == nil || errors.As(err, new(*client.Error))
}

func awaitNode(ctx context.Context, addr netip.AddrPort, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(min(patience/100, time.Second/10)) {
		if answers(ctx, addr) {
			return true
		}
	}
	return false
}
