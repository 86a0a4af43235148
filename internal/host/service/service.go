// Package service has the system start a node by itself: systemd on Linux, launchd on macOS, and the
// Task Scheduler on Windows. The node runs as the user who installs it, or for root as an account of
// its own, and never with an administrator's rights.
//
// What to do is worked out as a Plan, apart from doing it, so it can be shown first and tested anywhere.
package service

import (
	"context"
	"embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"text/template"

	"driftwood/internal/host/folders"
)

//go:embed templates
var files embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"unit": strings.NewReplacer(`\`, `\\`, `"`, `\"`, "%", "%%").Replace,
}).ParseFS(files, "templates/*"))

// Target is the machine and the user to install for.
type Target struct {
	System  string // as runtime.GOOS
	Program string // the executable's absolute path
	User    string
	UID     string // "0" for root
	Home    string
	Folders folders.Folders
}

// Plan is one file, and the commands that put it in force and take it out.
type Plan struct {
	File, Content string
	Prepare       []string // may fail, for having been done before
	Start, Stop   [][]string
}

// For returns the plan for a target.
func For(t Target) (Plan, error) {
	var plan Plan
	var form string
	switch {
	case t.System == "linux" && t.UID == "0":
		form, plan = "system.service", systemd("/etc/systemd/system", "--system")
		plan.Prepare = []string{"useradd", "--system", "--user-group", "--home-dir", t.Folders.Data, "--shell", "/usr/sbin/nologin", folders.ServiceUser}
	case t.System == "linux":
		form, plan = "user.service", systemd(filepath.Join(t.Home, ".config", "systemd", "user"), "--user")
	case t.System == "darwin" && t.UID != "0":
		form, plan.File = "agent.plist", filepath.Join(t.Home, "Library", "LaunchAgents", "driftwood.node.plist")
		plan.Start = [][]string{{"launchctl", "bootstrap", "gui/" + t.UID, plan.File}}
		plan.Stop = [][]string{{"launchctl", "bootout", "gui/" + t.UID, plan.File}}
		plan.Prepare = plan.Stop[0]
	case t.System == "windows":
		form, plan.File = "task.xml", filepath.Join(t.Folders.Settings, "task.xml")
		plan.Start = [][]string{{"schtasks", "/create", "/f", "/tn", "Driftwood", "/xml", plan.File}, {"schtasks", "/run", "/tn", "Driftwood"}}
		plan.Stop = [][]string{{"schtasks", "/end", "/tn", "Driftwood"}, {"schtasks", "/delete", "/f", "/tn", "Driftwood"}}
	default:
		return plan, fmt.Errorf("there is no service for %s on %s: have the system run `driftwood node`", t.User, t.System)
	}
	var content strings.Builder
	err := templates.ExecuteTemplate(&content, form, t)
	plan.Content = content.String()
	return plan, err
}

func systemd(dir, scope string) Plan {
	systemctl := func(args ...string) []string { return append([]string{"systemctl", scope}, args...) }
	return Plan{
		File:  filepath.Join(dir, "driftwood.service"),
		Start: [][]string{systemctl("daemon-reload"), systemctl("enable", "driftwood"), systemctl("restart", "driftwood")},
		Stop:  [][]string{systemctl("disable", "--now", "driftwood")},
	}
}

// Install writes the file and starts the node. Doing it again does no harm.
func (p Plan) Install(ctx context.Context) error {
	if p.Prepare != nil {
		_ = run(ctx, p.Prepare)
	}
	if err := os.MkdirAll(filepath.Dir(p.File), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(p.File, []byte(p.Content), 0o644); err != nil {
		return err
	}
	return run(ctx, p.Start...)
}

// Uninstall stops the node and removes the file. It leaves the credential and the data.
func (p Plan) Uninstall(ctx context.Context) error {
	if err := run(ctx, p.Stop...); err != nil {
		return err
	}
	return os.Remove(p.File)
}

func run(ctx context.Context, commands ...[]string) error {
	for _, command := range commands {
		if output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("`%s` failed: %w: %s", strings.Join(command, " "), err, strings.TrimSpace(string(output)))
		}
	}
	return nil
}
