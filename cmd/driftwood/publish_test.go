//go:build unix

package main

import (
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet/localtest"
)

func TestALecturerLooksBeforePublishingAndAReaderKeepsUp(t *testing.T) {
	f := newFaculty(t, 3)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	source := coursetest.Tree{"a.csv": {1}, "answers": {2}, ".env": {3}, ".driftwoodignore": []byte("answers")}.Write(t)
	dest, empty := t.TempDir(), coursetest.Tree{"unmounted": nil, ".DS_Store": {4}}.Write(t)
	publish := func(code int, says string, args ...string) {
		t.Helper()
		f.expect(code, says, append([]string{"publish", "--name", "algebra", "--api", f.lecturer.API}, args...)...)
	}
	fetch := func(says string, want coursetest.Tree) {
		t.Helper()
		f.expect(0, says, "fetch", "algebra", "-o", dest, "--api", f.labs[0].API)
		want.Check(t, dest)
	}
	if listed := f.expect(0, "Nothing was sent", "publish", source, "--dry-run", "--api", f.lecturer.API); listed != filepath.Join(source, "a.csv") {
		t.Errorf("the dry run lists %q", listed)
	}
	f.expect(exitNotFound, "", "get", blob.KeyOf([]byte{1}).String(), "--api", f.lecturer.API)
	publish(0, `.env": it is hidden`, source)
	fetch("", coursetest.Tree{"a.csv": {1}})

	os.Rename(filepath.Join(source, "a.csv"), filepath.Join(source, "b.csv"))
	publish(0, "", source)
	publish(exitFailed, "--allow-empty", empty)
	publish(exitFailed, "--allow-empty", os.DevNull) // which, like the pipe of a command that has failed, has no size to go by
	if piped := f.Program.Run(t, "", "publish", "-", "--name", "algebra", "--api", f.lecturer.API); !strings.Contains(piped.Stderr, "--allow-empty") {
		t.Errorf("with empty input: %+v", piped)
	}
	fetch("removed", coursetest.Tree{"b.csv": {1}})

	publish(0, "", empty, "--allow-empty")
	fetch("removed", coursetest.Tree{})
}

func TestWithoutHOMETheDefaultFoldersDoNotFollowTheCurrentOne(t *testing.T) {
	t.Parallel()
	program := string(localtest.Build(t))
	help := exec.Command(program, "node", "--help")
	help.Env, help.Dir = []string{}, "/"
	account, err := user.Current()
	if os.Geteuid() == 0 { // whose folders lie in no home
		const nobody = 65534
		account, err = user.LookupId(strconv.Itoa(nobody))
		help.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody}}
		os.Chmod(filepath.Dir(filepath.Dir(program)), 0o755)
	}
	if err != nil {
		t.Skip(err)
	}
	said, err := help.Output()
	if err != nil || !strings.Contains(string(said), account.HomeDir+"/") {
		t.Errorf("%v: no default is in %s: %s", err, account.HomeDir, said)
	}
}

func TestASingleFileKeepsItsNameInACourse(t *testing.T) {
	t.Parallel()
	f, tree := newFaculty(t, 3), coursetest.Tree{"week-1.pptx": coursetest.Random(1, 5<<20)}
	slides := filepath.Join(tree.Write(t), "week-1.pptx")
	f.expect(0, "", "publish", slides, "--name", "algebra", "--api", f.lecturer.API)
	f.expect(0, "week-1.pptx", "ls", "algebra", "--api", f.labs[0].API)
	f.fetch(f.labs[0], tree, "")
}
