package folders

import (
	"path/filepath"
	"testing"
)

func TestEachPlatformsFolders(t *testing.T) {
	for _, c := range []struct {
		system         string
		isRoot         bool
		variable       string // set to /x
		settings, data string
	}{
		{"linux", false, "", "/home/.config/driftwood", "/home/.local/share/driftwood"},
		{"linux", false, "XDG_DATA_HOME", "/home/.config/driftwood", "/x/driftwood"},
		{"linux", true, "", "/etc/driftwood", "/var/lib/driftwood"},
		{"linux", true, HomeVariable, "/x", "/x/data"},
		{"darwin", false, "", "/home/Library/Application Support/driftwood", "/home/Library/Application Support/driftwood/data"},
		{"windows", false, "LocalAppData", "/x/driftwood", "/x/driftwood/data"},
	} {
		env := map[string]string{"HOME": "/home", c.variable: "/x"}
		got := choose(c.system, c.isRoot, func(name string) string { return env[name] })
		if filepath.ToSlash(got.Settings) != c.settings || filepath.ToSlash(got.Data) != c.data {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
