package publish

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var ignoreSeeds = flag.Uint64("ignore-seeds", 8, "how many random trees to compare with Git")

// Half of the trees have only what Git and the writer read alike, and there the two must agree exactly.
func TestNothingIsPublishedThatGitLeavesOut(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil || runtime.GOOS != "linux" {
		t.Skip("it needs Git, and a disk that holds any name")
	}
	repository := t.TempDir()
	git := func(args ...string) []string {
		out, err := exec.Command("git", append([]string{"--git-dir", repository, "--work-tree=."}, args...)...).Output()
		if err != nil {
			t.Fatal(err)
		}
		return strings.FieldsFunc(string(out), func(c rune) bool { return c == 0 })
	}
	git("init")
	for seed := range *ignoreSeeds {
		random, exact := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		join := func(pieces []string, most int) (text string) {
			for range 1 + random.IntN(most) {
				text += pieces[random.IntN(len(pieces))]
			}
			return text
		}
		letters := strings.Fields("a a b A 1 - ]")
		pieces := strings.Fields(`a a b A 1 - * * ** *** ? a/ */ **/ b/ [ab] [!a] [^A] [a-b] [A-Z] []a] [a-] [--1] [b-a] [\]] [[:digit:]] [[:upper:]-] [![:alpha:]] [[:punct:][:lower:]] [[:a]`)
		if !exact {
			letters = append(letters, "é", "e\u0301", "É", " ", "#", "!", "[", "{")
			pieces = append(pieces, "é", "e\u0301", "[é]", "[!é]", "??", " ", `\ `, "\t", "#", `\#`, `\!`, "!", `\[`, "[", "{", "/", "./", `\/`, `\\`)
		}
		t.Chdir(t.TempDir())
		os.Mkdir("a", 0o777)
		var offers []Offer
		for range 80 {
			path := join(letters, 3)
			for range random.IntN(4) {
				path = join(letters, 1) + "/" + path
			}
			os.MkdirAll(filepath.Dir(path), 0o777)
			if _, err := os.Stat(path); err != nil && os.WriteFile(path, nil, 0o666) == nil {
				offers = append(offers, Offer{Path: path})
			}
		}
		compared := 0
		for range 30 {
			offers, said := slices.Clip(offers), ""
			for _, path := range []string{IgnoreFile, "a/" + IgnoreFile} {
				text := ""
				for range 1 + random.IntN(4) {
					text += join([]string{"", "", "", "/", "!", "!/"}, 1) + join(pieces, 3) + join([]string{"\n", "\r\n"}, 1)
				}
				os.WriteFile(path, []byte(text), 0o666)
				offers, said = append(offers, Offer{Path: path, Text: []byte(text)}), said+fmt.Sprintf(" %q", text)
			}
			for _, anyCase := range []bool{false, true} {
				plan, err := NewPlan(t.Context(), ".", VisibleOnly)
				if anyCase {
					plan, err = PlanUpload(t.Context(), offers)
				}
				if err != nil && !exact {
					continue
				} else if err != nil {
					t.Fatal(err)
				}
				compared++
				got := slices.Collect(plan.Paths())
				want := git("-c", fmt.Sprint("core.ignoreCase=", anyCase), "ls-files", "-z", "--others", "--exclude=.*", "--exclude-per-directory="+IgnoreFile)
				if exact && !anyCase && len(got) < len(want) {
					t.Errorf("seed %d:%s leave %d files, and in Git %d", seed, said, len(got), len(want))
				}
				if leaked := slices.DeleteFunc(got, func(path string) bool { return slices.Contains(want, path) }); len(leaked) > 0 {
					t.Errorf("seed %d, any case %v:%s publish %q", seed, anyCase, said, leaked)
				}
			}
		}
		if compared < 20 {
			t.Errorf("seed %d: all but %d of 60 were refused", seed, compared)
		}
	}
}

func TestALineFromWindowsIsObeyedOrRefused(t *testing.T) {
	t.Chdir(treeOf("notes solutions/exam.pdf 答案").Write(t))
	utf16 := func(text string) string {
		saved, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		return saved
	}
	for _, saved := range []string{"\uFEFF答案\r\n\uFEFFsolutions/\r\n", "\uFEFF答案\uFEFFsolutions/", utf16("答案\r\n") + utf16("solutions/\r\n")} {
		os.WriteFile(IgnoreFile, []byte(saved), 0o666)
		if got := planned(t, VisibleOnly); got != "notes" {
			t.Errorf("%q leaves %s", saved, got)
		}
	}
	for saved, cause := range map[string]string{
		`solutions\*`: "divide folders", `solutions\*.pdf`: "divide folders", `solutions\????.pdf`: "divide folders",
		utf16("*.tmp\r\n") + "solutions/\n": "UTF-8", utf16("*.tmp\r\n") + "solutions/\r\n": "UTF-8", utf16("*.tmp\r\n") + "solutions/": "UTF-8",
		"*.tmp\n" + utf16("solutions/\r\n"): "UTF-8",
	} {
		os.WriteFile(IgnoreFile, []byte(saved), 0o666)
		if _, err := NewPlan(t.Context(), ".", VisibleOnly); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %v", saved, err)
		}
	}
}

func TestWhatIsListedAboveIsNotPublishedByItself(t *testing.T) {
	tree := treeOf("notes solutions/w1/exam")
	tree[IgnoreFile] = []byte("solutions/")
	t.Chdir(tree.Write(t))
	mustPlan(t, "notes", VisibleOnly)
	for _, path := range []string{"solutions", "solutions/w1", "solutions/w1/exam"} {
		if _, err := NewPlan(t.Context(), path, VisibleOnly); err == nil || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestAMisnamedIgnoreFileAboveIsNamed(t *testing.T) {
	t.Chdir(treeOf("w1/solutions .driftwoodignore.txt").Write(t))
	if _, err := NewPlan(t.Context(), "w1", VisibleOnly); err == nil || !strings.Contains(err.Error(), "rename it") {
		t.Error(err)
	}
}

func TestALinkedFolderKeepsTheRulesAboveTheLink(t *testing.T) {
	tree := treeOf("disk/w1/notes.pdf disk/w1/solutions.pdf disk/w1/draft course/a")
	tree[IgnoreFile], tree["course/"+IgnoreFile] = []byte("*\n!*/\n!*.pdf"), []byte("/w1/solutions.pdf")
	t.Chdir(tree.Write(t))
	if err := os.Symlink("../disk/w1", "course/w1"); err != nil {
		t.Fatal(err)
	}
	if got := slices.Collect(mustPlan(t, "course/w1", VisibleOnly).Paths()); !slices.Equal(got, []string{"course/w1/notes.pdf"}) {
		t.Errorf("it publishes %q", got)
	}
}

func TestALinkLetsNothingInThatIsListedAboveItsTarget(t *testing.T) {
	tree := treeOf("2027/algebra/notes.pdf 2027/algebra/exam.pdf")
	tree[IgnoreFile], tree["2027/"+IgnoreFile] = []byte("*.*\n!*.pdf"), []byte("exam*")
	t.Chdir(tree.Write(t))
	if err := os.Symlink("2027/algebra", "current"); err != nil {
		t.Fatal(err)
	}
	if got := slices.Collect(mustPlan(t, "current", VisibleOnly).Paths()); !slices.Equal(got, []string{"current/notes.pdf"}) {
		t.Errorf("it publishes %q", got)
	}
}

func TestAnIgnoreFileMayBeALinkToAFile(t *testing.T) {
	tree := treeOf("course/notes course/solutions course/week/solutions shared/folder/a")
	tree["shared/ignore"] = []byte("solutions")
	t.Chdir(tree.Write(t))
	for target, want := range map[string]string{"ignore": "[course/notes]", "gone": "leads nowhere", "folder": "must be a plain file"} {
		os.Remove("course/" + IgnoreFile)
		if err := os.Symlink("../shared/"+target, "course/"+IgnoreFile); err != nil {
			t.Fatal(err)
		}
		plan, err := NewPlan(t.Context(), "course", VisibleOnly)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(slices.Collect(plan.Paths()))
		}
		if !strings.Contains(got, want) {
			t.Errorf("a link to %s gives %s", target, got)
		}
	}
}

func TestWhatAFetchHasSetAsideIsLeftOut(t *testing.T) {
	t.Chdir(treeOf("sheet sheet.~1~").Write(t))
	if got := planned(t, VisibleOnly); got != "sheet" {
		t.Errorf("it publishes %s", got)
	}
}

func TestEachLineThatMatchedNothingIsNamed(t *testing.T) {
	tree := treeOf("run.log w/solutions/exam")
	tree[IgnoreFile] = []byte("# mine\n  # too\n*.log\nrun.*\nsolutions/ # answers")
	tree["w/"+IgnoreFile] = []byte(`"solutions"`)
	t.Chdir(tree.Write(t))
	want := []Remark{{IgnoreFile, "line 5, `solutions/ # answers`, matches nothing"}, {filepath.Join("w", IgnoreFile), "line 1, `\"solutions\"`, matches nothing"}}
	if got := mustPlan(t, ".", VisibleOnly).Unmatched; !slices.Equal(got, want) {
		t.Errorf("it says %q", got)
	}
}

func TestAnUploadLeavesOutWhatEitherKindOfDiskWould(t *testing.T) {
	for _, text := range []string{"*.pdf\n!L*.pdf", "[!L]a*.pdf", "LAB*"} {
		plan, err := PlanUpload(t.Context(), []Offer{{Path: IgnoreFile, Text: []byte(text)}, {Path: "Lecture.pdf"}, {Path: "lab-solutions.pdf"}})
		if err != nil {
			t.Fatal(err)
		}
		if got := slices.Collect(plan.Paths()); !slices.Equal(got, []string{"Lecture.pdf"}) {
			t.Errorf("%q publishes %q", text, got)
		}
	}
}
