package service

import (
	"encoding/xml"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/host/folders"
)

func planFor(t *testing.T, system, uid, program string) Plan {
	t.Helper()
	plan, err := For(Target{System: system, UID: uid, User: "ada", Home: t.TempDir(), Program: program,
		Folders: folders.Folders{Settings: "/100% odd"}, API: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7470"), netip.MustParseAddrPort("[::1]:7470")}})
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("this machine has no systemd")
	}
	dir := t.TempDir()
	program, unit := filepath.Join(dir, "100% drift wood"), filepath.Join(dir, "driftwood.service")
	os.WriteFile(program, nil, 0o755)
	for _, uid := range []string{"0", "1000"} {
		for _, file := range planFor(t, "linux", uid, program).Files {
			os.WriteFile(filepath.Join(dir, filepath.Base(file.Path)), []byte(file.Content), 0o644)
		}
		if output, err := exec.Command("systemd-analyze", "verify", unit, filepath.Join(dir, "driftwood.socket")).CombinedOutput(); err != nil || strings.Contains(string(output), "driftwood") {
			t.Errorf("for uid %s: %v: %s", uid, err, output)
		}
	}
}

// systemd stops a service with a mount that it requires, and does not start it when the mount returns.
func TestTheSystemsServiceWaitsForItsDiskButOutlivesIt(t *testing.T) {
	plan, err := For(Target{System: "linux", UID: "0", Data: "/srv/lab-1/100% data"})
	if err != nil {
		t.Fatal(err)
	}
	unit := plan.Files[0].Content
	if want := `After=srv-lab\x2d1-100\x25\x20data.mount srv-lab\x2d1.mount srv.mount`; !strings.Contains(unit, want) {
		t.Errorf("it lacks %s", want)
	}
	if tie := regexp.MustCompile(`(?m)^(RequiresMountsFor|StateDirectory|WorkingDirectory)=.*`).FindString(unit); tie != "" {
		t.Error("it has", tie)
	}
}

func TestAnOddPathSurvivesXML(t *testing.T) {
	const program = `/R&D/<drift> "wood"`
	for _, system := range []string{"darwin", "windows"} {
		var parsed struct {
			Arguments []string `xml:"dict>array>string"`
			Command   []string `xml:"Actions>Exec>Command"`
		}
		err := xml.Unmarshal([]byte(planFor(t, system, "501", program).Files[0].Content), &parsed)
		if found := append(parsed.Arguments, parsed.Command...); err != nil || len(found) == 0 || found[0] != program {
			t.Errorf("%s runs %q: %v", system, found, err)
		}
	}
}

func TestInstallAndUninstallDriveTheManager(t *testing.T) {
	bin := t.TempDir()
	calls := filepath.Join(bin, "calls")
	os.WriteFile(filepath.Join(bin, "systemctl"), []byte("#!/bin/sh\necho \"$*\" >>'"+calls+"'\n"), 0o755)
	t.Setenv("PATH", bin)
	plan := planFor(t, "linux", "1000", "/bin/driftwood")
	if err := plan.Install(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := plan.Uninstall(t.Context()); err != nil {
		t.Fatal(err)
	}
	const want = "--user daemon-reload\n--user enable driftwood\n--user restart driftwood.socket driftwood\n--user disable driftwood\n--user stop driftwood.*\n"
	if got, _ := os.ReadFile(calls); string(got) != want {
		t.Errorf("systemctl was asked to:\n%s", got)
	}
	if left, _ := os.ReadDir(filepath.Dir(plan.Files[0].Path)); len(left) > 0 {
		t.Errorf("%v are still there", left)
	}
}

func TestTheDebianPackageHasTheSameSocket(t *testing.T) {
	plan, err := For(Target{System: "linux", UID: "0", Folders: folders.Folders{Settings: "/etc/driftwood"},
		API: []netip.AddrPort{netip.MustParseAddrPort(client.DefaultAddr), netip.MustParseAddrPort("[::1]:7470")}})
	packaged, _ := os.ReadFile("../../../deploy/debian/driftwood.socket")
	if err != nil || string(packaged) != plan.Files[1].Content {
		t.Errorf("%v: it should be\n%s", err, plan.Files[1].Content)
	}
}

func TestTheMachinesServiceNeedsAProgramThatItsAccountCanRun(t *testing.T) {
	private := filepath.Join(t.TempDir(), "driftwood")
	os.WriteFile(private, nil, 0o700)
	for _, c := range []struct {
		uid, program string
		runs         bool
	}{{"0", private, false}, {"1000", private, true}, {"0", "/bin/sh", true}} {
		if err := planFor(t, "linux", c.uid, c.program).CheckProgram(); (err == nil) != c.runs {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestTheSystemsServiceMayReadTheKernelsLog(t *testing.T) {
	unit := planFor(t, "linux", "0", "/bin/driftwood").Files[0].Content
	for _, line := range []string{"CapabilityBoundingSet=CAP_SYSLOG", "AmbientCapabilities=CAP_SYSLOG", "DeviceAllow=/dev/kmsg r", "BindReadOnlyPaths=-/dev/kmsg"} {
		if !strings.Contains(unit, "\n"+line+"\n") {
			t.Errorf("the unit lacks %s", line)
		}
	}
}

// Root runs `authority found`, and a new file system belongs to root.
func TestTheSystemsServiceIsGivenWhatRootHasMadeInItsFolder(t *testing.T) {
	unit := planFor(t, "linux", "0", "/bin/driftwood").Files[0].Content
	for _, line := range []string{
		"ExecStartPre=-+/bin/chown -fh driftwood: /var/lib/driftwood/founding /var/lib/driftwood/founding.origin",
		"ExecStop=-+/bin/chown -fh driftwood: /var/lib/driftwood",
	} {
		if !strings.Contains(unit, "\n"+line+"\n") {
			t.Errorf("the unit lacks %s", line)
		}
	}
}

// The node holds store/ open, so a disk there can only be unmounted after its stop.
func TestTheSystemsServiceStopsBeforeADiskAtItsStoreIsUnmounted(t *testing.T) {
	for data, mount := range map[string]string{"": "var-lib-driftwood-store.mount", "/srv/data": "srv-data-store.mount", "/srv/data/": "srv-data-store.mount"} {
		plan, err := For(Target{System: "linux", UID: "0", Data: data})
		if err != nil {
			t.Fatal(err)
		}
		if !regexp.MustCompile(`(?m)^After=(.* )?` + mount + `( |$)`).MatchString(plan.Files[0].Content) {
			t.Error("it is not ordered after", mount)
		}
	}
}

func TestTheTaskIsInASCIIAndKeepsANodeRunningWithALog(t *testing.T) {
	const program = `C:\Users\Zoë 李\driftwood.exe`
	text := planFor(t, "windows", "S-1", program).Files[0].Content
	var task struct {
		Command   string `xml:"Actions>Exec>Command"`
		Arguments string `xml:"Actions>Exec>Arguments"`
		Again     string `xml:"Triggers>TimeTrigger>Repetition>Interval"`
		Priority  int    `xml:"Settings>Priority"`
	}
	err := xml.Unmarshal([]byte(text), &task)
	if err != nil || regexp.MustCompile(`[^\x00-\x7f]`).MatchString(text) || task.Command != program ||
		task.Again == "" || task.Priority != 4 || !strings.Contains(task.Arguments, `--log-file "/100% odd`) {
		t.Errorf("%v, %+v in\n%s", err, task, text)
	}
}
