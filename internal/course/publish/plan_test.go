package publish

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"driftwood/internal/course/coursetest"
)

func mustPlan(t *testing.T, path string, selection Selection) *Plan {
	t.Helper()
	plan, err := NewPlan(t.Context(), path, selection)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

// planned returns the files that would be published from the current folder, with spaces between.
func planned(t *testing.T, selection Selection) string {
	t.Helper()
	return filepath.ToSlash(strings.Join(slices.Collect(mustPlan(t, ".", selection).Paths()), " "))
}

func treeOf(paths string) coursetest.Tree {
	tree := coursetest.Tree{}
	for path := range strings.SplitSeq(paths, " ") {
		tree[path] = []byte(path)
	}
	return tree
}

func TestHiddenFilesAreLeftOutUnlessAskedFor(t *testing.T) {
	t.Chdir(treeOf(".env .git/config .site/.env .site/page notes w/.htaccess w/Icon\r w/Thumbs.db w/~$exam.docx").Write(t))
	store := coursetest.NewStore()
	if _, err := Path(t.Context(), store, ".", Options{}); err != nil || len(store.Keys()) != 3 {
		t.Errorf("%d blobs for one file and two folders, %v", len(store.Keys()), err)
	}
	if said := mustPlan(t, ".", VisibleOnly).LeftOut; len(said) != 7 || said[0] != (Remark{".env", WhyHidden}) {
		t.Errorf("it says %q", said)
	}
	if got := planned(t, HiddenToo); got != ".env .git/config .site/.env .site/page notes w/.htaccess w/Thumbs.db w/~$exam.docx" {
		t.Errorf("with hidden files: %q", got)
	}
	os.WriteFile(IgnoreFile, []byte("!*\n!*/\n!w\n!.htaccess\n!.site/"), 0o666)
	if got := planned(t, VisibleOnly); got != ".site/page notes w/.htaccess" {
		t.Errorf("with some let in: %q", got)
	}
}

func TestTheIgnoreFileMeansWhatItDoesToGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	tree := treeOf("#x z.log a/a/b/c a/b/c a/c.log b/keep.log b/x/a.log b/x/b c exam1.pdf examA.pdf {a,c}")
	tree["b/"+IgnoreFile] = []byte("!keep.log\n/x/b")
	t.Chdir(tree.Write(t))
	git := func(args ...string) string {
		out, err := exec.Command("git", append([]string{"--git-dir=.git"}, args...)...).Output()
		if err != nil {
			t.Fatal(err)
		}
		return strings.Join(strings.Fields(string(out)), " ")
	}
	git("init")
	for _, lines := range []string{
		"*.log", "/*.log", "*.log\n!a/", "c/", "c", "a/b", "**/a/b", "a/**\n!a/c.log", "a/**/c", "a\n!a/b/c", "*\n!*/\n!*.pdf",
		"exam[0-9].pdf", "exam[!0-9].pdf", "exam?.pdf  ", "#x", `\#x`, "{a,c}", "/*\n!/b", "*/c.log",
	} {
		os.WriteFile(IgnoreFile, []byte(lines), 0o666)
		if got, want := planned(t, VisibleOnly), git("ls-files", "--others", "--exclude=.*", "--exclude-per-directory="+IgnoreFile); got != want {
			t.Errorf("%q leaves %s, and in Git %s", lines, got, want)
		}
	}
}

func TestTheIgnoreFileIsReadAsPeopleSaveIt(t *testing.T) {
	t.Chdir(treeOf("lo\u0308sung notes").Write(t))
	for _, saved := range []string{"lösung\r\n", "\uFEFFlösung", "\xff\xfel\x00\xf6\x00*\x00", "x\rlösung\r", "./lösung", "  lösung\t"} {
		os.WriteFile(IgnoreFile, []byte(saved), 0o666)
		if got := planned(t, VisibleOnly); got != "notes" {
			t.Errorf("%q leaves %s", saved, got)
		}
	}
	for _, line := range []string{"l\xf6sung", `week-1\answers`, "exam[1"} {
		os.WriteFile(IgnoreFile, []byte("\n"+line), 0o666)
		if _, err := NewPlan(t.Context(), ".", VisibleOnly); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func FuzzIgnoreFile(f *testing.F) {
	f.Add("*.log\n!/a/**/[b-c]\\ ", "a/b")
	f.Fuzz(func(t *testing.T, text, path string) {
		parsed, err := parseRules(text+"\nsecret", &ignoreFile{})
		parsed.decide(path, true)
		if last := parsed.decide("a/secret", false); err == nil && (last == nil || last.letsIn) {
			t.Error("an earlier line has spoiled the last")
		}
	})
}

func TestNamesThatWillNotTravelAreToldOfTogether(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this system's disks cannot hold them")
	}
	t.Chdir(treeOf("Makefile aux.tex auxiliary cafe\u0301 café etc. makefile other/makefile why?/a").Write(t))
	var warned []string
	for _, remark := range mustPlan(t, ".", VisibleOnly).Unportable {
		warned = append(warned, remark.Path)
	}
	if got := strings.Join(warned, " "); got != "aux.tex café etc. makefile why?" {
		t.Errorf("it warns of %s", got)
	}
	_, err := NewPlan(t.Context(), treeOf("first\n w/second\xff").Write(t), VisibleOnly)
	if err == nil || !strings.Contains(err.Error(), "first") || !strings.Contains(err.Error(), "second") {
		t.Errorf("names that no manifest may have: %v", err)
	}
}

func TestAPartOfACourseLeavesOutWhatTheWholeWould(t *testing.T) {
	tree := treeOf("term/w1/.env term/w1/answers.pdf term/w1/exam term/w1/notes term/w1/run.log term/w1/shown.log")
	tree[IgnoreFile] = []byte("answers*\n/term/w1/exam\n/notes\n*.log\n!.env")
	tree["term/"+IgnoreFile] = []byte("!shown.log")
	t.Chdir(filepath.Join(tree.Write(t), "term", "w1"))
	if got := planned(t, VisibleOnly); got != "notes shown.log" {
		t.Errorf("it publishes %s", got)
	}
}

func TestAnIgnoreFileThatAnEditorHasMisnamedStopsThePublication(t *testing.T) {
	for _, name := range []string{IgnoreFile + ".txt", IgnoreFile + ".rtf", "driftwoodignore"} {
		_, err := NewPlan(t.Context(), treeOf("answers "+name).Write(t), VisibleOnly)
		if err == nil || !strings.Contains(err.Error(), "rename it") {
			t.Errorf("with %s: %v", name, err)
		}
	}
}
