package service

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// runKey lists what Windows starts at a user's login.
const runKey = `HKCU\Software\Microsoft\Windows\CurrentVersion\Run`

// AtLogin is for a user who cannot have a service: one who is no administrator of Windows, or whose Linux has no systemd.
// The desktop then starts the node at each later login. Nothing starts it now, or after its process has ended.
func AtLogin(t Target) (Plan, error) {
	switch t.System {
	case "linux":
		return Plan{Files: []File{{Path: filepath.Join(filepath.Dir(t.Folders.Settings), "autostart", "driftwood.desktop"), template: "autostart.desktop"}}}.filled(t)
	case "windows":
		return Plan{
			Files: []File{{Path: filepath.Join(t.Folders.Settings, "at-login.txt"), template: "at-login.txt"}},
			Start: [][]string{{"reg", "add", runKey, "/f", "/v", "Driftwood", "/d", `"` + t.Program + `" node --restart-itself --log-file "` + t.Folders.Settings + `\node.log"`}},
			Stop:  [][]string{{"reg", "delete", runKey, "/f", "/v", "Driftwood"}},
		}.filled(t)
	}
	return Plan{}, fmt.Errorf("on %s only a service can start the node at a login", t.System)
}

// IsInstalled goes by the plan's first file.
func (p Plan) IsInstalled() bool {
	_, err := os.Stat(p.Files[0].Path)
	return err == nil
}

// Settle returns a lasting path of the program. One that lies in the user's own folders, as a download does, may be deleted any day, so it is copied.
func Settle(t Target) (string, error) {
	isPassing := false
	for _, folder := range []string{t.Home, os.TempDir()} {
		isPassing = isPassing || strings.HasPrefix(t.Program, filepath.Clean(folder)+string(filepath.Separator))
	}
	if !isPassing {
		return t.Program, nil
	}
	lasting := filepath.Join(t.Folders.Settings, "bin", "driftwood")
	if t.System == "windows" {
		lasting += ".exe"
	}
	program, err := os.ReadFile(t.Program)
	if there, _ := os.ReadFile(lasting); err != nil || bytes.Equal(there, program) {
		return lasting, err
	}
	if err := os.MkdirAll(filepath.Dir(lasting), 0o700); err != nil {
		return "", err
	}
	if err := os.WriteFile(lasting+".new", program, 0o700); err != nil {
		return "", err
	}
	return lasting, os.Rename(lasting+".new", lasting)
}
