package folders

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// Run is the current user's run folder, or "" on a platform that has none.
func Run() string { return chooseRun(runtime.GOOS, os.Geteuid(), os.Getenv) }

func chooseRun(system string, user int, env func(string) string) string {
	switch {
	case system == "darwin" && env("TMPDIR") != "": // it is the user's own, and no backup has it
		return filepath.Join(env("TMPDIR"), "driftwood")
	case system == "windows" && env("TEMP") != "": // likewise, and a note is void after a reboot all the same
		return filepath.Join(env("TEMP"), "driftwood-run")
	case system != "linux":
		return ""
	case user == 0 || env("USER") == ServiceUser:
		return "/run/driftwood"
	case env("XDG_RUNTIME_DIR") != "":
		return filepath.Join(env("XDG_RUNTIME_DIR"), "driftwood")
	}
	return fmt.Sprint("/dev/shm/driftwood-", user) // a node refuses it if another account has made it
}
