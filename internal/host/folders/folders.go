// Package folders says where Driftwood keeps its files when no flag does: in the places that each
// platform has for the purpose.
//
//	          settings and credential                      data
//	Linux     ~/.config/driftwood                          ~/.local/share/driftwood
//	as root   /etc/driftwood                               /var/lib/driftwood
//	macOS     ~/Library/Application Support/driftwood      the same, in data/
//	Windows   %LocalAppData%\driftwood                     the same, in data\
//
// DRIFTWOOD_HOME puts both in one folder of the user's choice.
package folders

import (
	"cmp"
	"os"
	"path/filepath"
	"runtime"
)

// HomeVariable is the environment variable that overrides the platform's folders.
const HomeVariable = "DRIFTWOOD_HOME"

// ServiceUser is the account of a node that belongs to a Linux machine, and not to a person.
// It shares root's folders.
const ServiceUser = "driftwood"

// Folders may not exist yet.
type Folders struct{ Settings, Data string }

// Credential is the file that `driftwood join` writes.
func (f Folders) Credential() string { return filepath.Join(f.Settings, "credential") }

// Config is the file with the defaults of `driftwood node`'s flags.
func (f Folders) Config() string { return filepath.Join(f.Settings, "config.toml") }

// Default is the current user's folders.
func Default() Folders { return choose(runtime.GOOS, os.Geteuid() == 0, os.Getenv) }

func choose(system string, isRoot bool, env func(string) string) Folders {
	within := func(dir string) Folders { return Folders{dir, filepath.Join(dir, "data")} }
	switch {
	case env(HomeVariable) != "":
		return within(env(HomeVariable))
	case system == "windows": // not the roaming profile: an identity belongs to one machine
		return within(filepath.Join(env("LocalAppData"), "driftwood"))
	case system == "darwin":
		return within(filepath.Join(env("HOME"), "Library", "Application Support", "driftwood"))
	case isRoot || env("USER") == ServiceUser:
		return Folders{"/etc/driftwood", "/var/lib/driftwood"}
	}
	return Folders{
		Settings: filepath.Join(cmp.Or(env("XDG_CONFIG_HOME"), filepath.Join(env("HOME"), ".config")), "driftwood"),
		Data:     filepath.Join(cmp.Or(env("XDG_DATA_HOME"), filepath.Join(env("HOME"), ".local", "share")), "driftwood"),
	}
}
