//go:build unix

package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestDotDotNamesWhatItDoesForOtherPrograms(t *testing.T) {
	top, _ := filepath.EvalSymlinks(t.TempDir())
	if err := errors.Join(os.MkdirAll(top+"/share/desk", 0o700), os.Symlink("share/desk", top+"/desk")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(top + "/desk")
	for path, want := range map[string]string{"../notes": "/share/notes", top + "/desk/../notes": "/share/notes", "..": "/share", "..notes": "/desk/..notes"} {
		line, err := newParser().Parse([]string{"put", path})
		if err != nil {
			t.Fatal(err)
		}
		if got := line.Selected().Target.Interface().(putCommand).File; got != top+want {
			t.Errorf("%s is %s, and not %s", path, got, top+want)
		}
	}
}

func TestAVariableThatIsNotSetNamesNothing(t *testing.T) {
	for _, args := range [][]string{
		{"publish", ""}, {"publish", ".", "--name", ""}, {"dev", "--dir", ""}, {"node", "--data", ""},
		{"authority", "init", ""}, {"authority", "write-off", "dir", "--they-are-gone", "--campus", ""},
	} {
		if _, err := newParser().Parse(args); err == nil {
			t.Errorf("%q is taken", args)
		}
	}
}
