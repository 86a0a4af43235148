// Package service has the system start a node by itself: systemd on Linux, launchd on macOS, and the
// Task Scheduler on Windows. The node runs as the user who installs it, or for root as an account of
// its own, and never with an administrator's rights.
//
// What to do is worked out as a Plan, apart from doing it, so it can be shown first and tested anywhere.
package service

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"text/template"
	"unicode/utf8"

	"github.com/coreos/go-systemd/v22/unit"

	"driftwood/internal/host/folders"
)

//go:embed templates
var files embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"unit":    strings.NewReplacer(`\`, `\\`, `"`, `\"`, "%", "%%").Replace,
	"path":    strings.NewReplacer("%", "%%").Replace,
	"mounts":  mountUnits,
	"desktop": strings.NewReplacer(`\`, `\\\\`, `"`, `\\"`, "$", `\\$`, "`", "\\\\`", "%", "%%").Replace,
	"ascii":   asciiXML,
}).ParseFS(files, "templates/*"))

// asciiXML escapes a text so that it reads the same in any code page. schtasks takes no UTF-8.
func asciiXML(text string) string {
	var escaped strings.Builder
	for _, r := range template.HTMLEscapeString(text) {
		if r < utf8.RuneSelf {
			escaped.WriteRune(r)
		} else {
			fmt.Fprintf(&escaped, "&#%d;", r)
		}
	}
	return escaped.String()
}

// mountUnits names the mounts on which a data folder or its store can lie.
func mountUnits(data string) string {
	var units []string
	for folder := data; folder != path.Dir(folder); folder = path.Dir(folder) {
		units = append(units, unit.UnitNamePathEscape(folder)+".mount")
	}
	return strings.Join(append(units, unit.UnitNamePathEscape(path.Join(data, "store"))+".mount"), " ")
}

// Target is the machine and the user to install for.
type Target struct {
	System  string // as runtime.GOOS
	Program string // the executable's absolute path
	User    string
	UID     string // "0" for root
	Home    string
	Folders folders.Folders
	Data    string           // the data folder, whose volume the service waits for
	API     []netip.AddrPort // the addresses that systemd is to hold
}

// A File is a unit, or its like on another system.
type File struct {
	Path, Content string
	template      string
}

// Plan is the service's files, and the commands that put them in force and take them out.
type Plan struct {
	Files       []File
	Prepare     []string // may fail, for having been done before
	Start, Stop [][]string

	sharedProgram string // the program, if another account than the installer's is to run it
}

// For returns the plan for a target.
func For(t Target) (Plan, error) {
	var plan Plan
	switch {
	case t.System == "linux" && t.UID == "0":
		plan = systemd("/etc/systemd/system", "system")
		plan.sharedProgram = t.Program
		plan.Prepare = []string{"useradd", "--system", "--user-group", "--home-dir", t.Folders.Data, "--shell", "/usr/sbin/nologin", folders.ServiceUser}
	case t.System == "linux":
		plan = systemd(filepath.Join(t.Home, ".config", "systemd", "user"), "user")
	case t.System == "darwin" && t.UID != "0":
		agent := filepath.Join(t.Home, "Library", "LaunchAgents", "driftwood.node.plist")
		plan.Files = []File{{Path: agent, template: "agent.plist"}}
		plan.Start = [][]string{{"launchctl", "bootstrap", "gui/" + t.UID, agent}}
		plan.Stop = [][]string{{"launchctl", "bootout", "gui/" + t.UID, agent}}
		plan.Prepare = plan.Stop[0]
	case t.System == "windows":
		task := filepath.Join(t.Folders.Settings, "task.xml")
		plan.Files = []File{{Path: task, template: "task.xml"}}
		plan.Start = [][]string{{"schtasks", "/create", "/f", "/tn", "Driftwood", "/xml", task}, {"schtasks", "/run", "/tn", "Driftwood"}}
		plan.Stop = [][]string{{"schtasks", "/change", "/disable", "/tn", "Driftwood"}, {"schtasks", "/end", "/tn", "Driftwood"}, {"schtasks", "/delete", "/f", "/tn", "Driftwood"}}
	default:
		return plan, fmt.Errorf("there is no service for %s on %s: have the system run `driftwood node`", t.User, t.System)
	}
	return plan.filled(t)
}

func (p Plan) filled(t Target) (Plan, error) {
	for i, file := range p.Files {
		var content strings.Builder
		if err := templates.ExecuteTemplate(&content, file.template, t); err != nil {
			return p, err
		}
		p.Files[i].Content = content.String()
	}
	return p, nil
}

// systemd restarts the socket and the service in one step, so that a changed address is taken up.
func systemd(dir, scope string) Plan {
	systemctl := func(args ...string) []string { return append([]string{"systemctl", "--" + scope}, args...) }
	return Plan{
		Files: []File{
			{Path: filepath.Join(dir, "driftwood.service"), template: scope + ".service"},
			{Path: filepath.Join(dir, "driftwood.socket"), template: "api.socket"},
		},
		Start: [][]string{systemctl("daemon-reload"), systemctl("enable", "driftwood"), systemctl("restart", "driftwood.socket", "driftwood")},
		Stop:  [][]string{systemctl("disable", "driftwood"), systemctl("stop", "driftwood.*")},
	}
}

// Install writes the files and starts the node. Doing it again does no harm.
func (p Plan) Install(ctx context.Context) error {
	if p.Prepare != nil {
		_ = run(ctx, p.Prepare)
	}
	for _, file := range p.Files {
		if err := os.MkdirAll(filepath.Dir(file.Path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(file.Path, []byte(file.Content), 0o644); err != nil {
			return err
		}
	}
	return run(ctx, p.Start...)
}

// Uninstall stops the node and removes the files. It leaves the credential and the data.
func (p Plan) Uninstall(ctx context.Context) error {
	if err := run(ctx, p.Stop...); err != nil {
		return err
	}
	return p.RemoveFiles()
}

// RemoveFiles tells the system nothing.
func (p Plan) RemoveFiles() error {
	for _, file := range p.Files {
		if err := os.Remove(file.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func run(ctx context.Context, commands ...[]string) error {
	for _, command := range commands {
		if output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("`%s` failed: %w: %s", strings.Join(command, " "), err, strings.TrimSpace(string(output)))
		}
	}
	return nil
}
