package folders

import (
	"path/filepath"
	"testing"
)

func TestEachPlatformsRunFolder(t *testing.T) {
	for _, c := range []struct {
		system string
		user   int
		env    map[string]string
		want   string
	}{
		{"linux", 0, map[string]string{"XDG_RUNTIME_DIR": "/run/user/0"}, "/run/driftwood"},
		{"linux", 999, map[string]string{"USER": ServiceUser}, "/run/driftwood"},
		{"linux", 1000, map[string]string{"XDG_RUNTIME_DIR": "/run/user/1000"}, "/run/user/1000/driftwood"},
		{"linux", 1000, map[string]string{"TMPDIR": "/tmp"}, "/dev/shm/driftwood-1000"},
		{"darwin", 501, map[string]string{"TMPDIR": "/var/folders/x/T/"}, "/var/folders/x/T/driftwood"},
		{"windows", -1, map[string]string{"TEMP": "C:/Temp"}, "C:/Temp/driftwood-run"},
		{"windows", -1, nil, ""},
	} {
		if got := chooseRun(c.system, c.user, func(name string) string { return c.env[name] }); filepath.ToSlash(got) != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
