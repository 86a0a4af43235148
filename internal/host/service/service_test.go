package service

import (
	"encoding/xml"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func planFor(t *testing.T, system, uid, program string) Plan {
	t.Helper()
	plan, err := For(Target{System: system, UID: uid, User: "ada", Home: t.TempDir(), Program: program})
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
		os.WriteFile(unit, []byte(planFor(t, "linux", uid, program).Content), 0o644)
		if output, err := exec.Command("systemd-analyze", "verify", unit).CombinedOutput(); err != nil || strings.Contains(string(output), "driftwood") {
			t.Errorf("for uid %s: %v: %s", uid, err, output)
		}
	}
}

func TestAnOddPathSurvivesXML(t *testing.T) {
	const program = `/R&D/<drift> "wood"`
	for _, system := range []string{"darwin", "windows"} {
		var parsed struct {
			Arguments []string `xml:"dict>array>string"`
			Command   []string `xml:"Actions>Exec>Command"`
		}
		err := xml.Unmarshal([]byte(planFor(t, system, "501", program).Content), &parsed)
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
	const want = "--user daemon-reload\n--user enable driftwood\n--user restart driftwood\n--user disable --now driftwood\n"
	if got, _ := os.ReadFile(calls); string(got) != want {
		t.Errorf("systemctl was asked to:\n%s", got)
	}
	if _, err := os.Stat(plan.File); err == nil {
		t.Error("the unit is still there")
	}
}
