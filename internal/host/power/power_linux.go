package power

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"strings"
)

func read(ctx context.Context) State {
	return State{OnBattery: discharging(os.DirFS("/sys/class/power_supply")), Metered: metered(ctx)}
}

func discharging(supplies fs.FS) (found bool) {
	entries, _ := fs.ReadDir(supplies, ".")
	for _, entry := range entries {
		property := func(name string) string {
			text, _ := fs.ReadFile(supplies, path.Join(entry.Name(), name))
			return strings.TrimSpace(string(text))
		}
		switch {
		case property("scope") == "Device": // a mouse's battery is not the machine's
		case property("type") == "Mains" && property("online") == "1":
			return false
		case property("type") == "Battery" && property("status") == "Discharging":
			found = true
		}
	}
	return found
}

func metered(ctx context.Context) bool {
	if _, err := os.Stat("/run/NetworkManager"); err != nil {
		return false
	}
	const name = "org.freedesktop.NetworkManager"
	answer, _ := exec.CommandContext(ctx, "busctl", "get-property", name, "/org/freedesktop/NetworkManager", name, "Metered").Output()
	const yes, guessedYes = "u 1", "u 3" // of NMMetered; a phone's hotspot is a guess
	value := strings.TrimSpace(string(answer))
	return value == yes || value == guessedYes
}
