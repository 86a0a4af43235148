package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/ring"
)

// await repeats a command until it ends with a code, and has said all of some things.
func (l labs) await(code int, said []string, args ...string) {
	l.t.Helper()
	localtest.Eventually(l.t, func() error {
		result := l.run(args...)
		for _, text := range said {
			if result.Code != code || !strings.Contains(result.Stdout+result.Stderr, text) {
				return fmt.Errorf("%v gives %+v", args, result)
			}
		}
		return nil
	})
}

func TestALostBlobIsNamedWithItsCourseAndMendedByPublishing(t *testing.T) {
	t.Parallel()
	l, folder := startLabs(t, 8, 4), t.TempDir()
	for _, name := range []string{"ebb.txt", "flood.txt"} {
		os.WriteFile(filepath.Join(folder, name), []byte(name), 0o666)
	}
	key := client.KeyOf([]byte("ebb.txt"))
	l.await(0, []string{""}, "publish", folder, "--name", "tides")
	l.await(0, []string{"(3 in all)"}, "check", "tides")
	l.await(0, []string{"No blob is lost"}, "authority", "lost", l.AuthorityDir())

	l.erase(key, l.awaitHolders(key))
	l.await(0, []string{key + "  lost\n    tides@" + l.reader.ID, `"ebb.txt"`}, "authority", "lost", l.AuthorityDir())
	l.await(exitFailed, []string{"lost                ebb.txt\ndriftwood:"}, "check", "tides")
	l.await(exitRetryLater, []string{"has lost it", "publish"}, "get", key, "--retry", "0")
	if _, err := l.reader.Client.Lost(t.Context(), client.LossQuery{First: key[:16], Last: key[:16]}); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("with no warrant: %v", err)
	}

	l.await(0, []string{""}, "publish", folder, "--name", "tides")
	l.await(0, []string{"sound"}, "check", "tides")
	l.awaitHealth(func(h client.Health) bool { return h.Verdict == client.Well })
}

func (l labs) erase(key string, holders []*localnet.Node) {
	for _, n := range holders {
		l.Kill(n)
	}
	for _, n := range holders {
		filepath.WalkDir(n.DataDir(), func(path string, _ os.DirEntry, _ error) error {
			if strings.Contains(path, key[8:]) {
				os.Remove(path)
			}
			return nil
		})
		l.add(n.Spec)
	}
}

func TestALostClaimIsNamedWithItsCourseAndAWarning(t *testing.T) {
	t.Parallel()
	l, folder := startLabs(t, 4, 4), t.TempDir()
	os.WriteFile(filepath.Join(folder, "ebb.txt"), nil, 0o666)
	l.await(0, []string{""}, "publish", folder, "--name", "Tides")
	author, _ := ring.ParseID(l.reader.ID)
	claim := blob.NoteKey(blob.NewNote(blob.LabelFor("claim/course/tides"), author, 0, nil)).String()
	l.erase(claim, slices.DeleteFunc(l.Nodes(), func(n *localnet.Node) bool { return n == l.reader }))
	l.await(0, []string{claim + "  lost\n    tides@" + l.reader.ID, "do not take that down"}, "authority", "lost", l.AuthorityDir())
	l.await(0, []string{""}, "publish", folder, "--name", "tides")
	l.await(0, []string{"No blob is lost"}, "authority", "lost", l.AuthorityDir())
}

func TestLostNotesAreNamedAndNoTakedownOfThemIsAdvised(t *testing.T) {
	t.Parallel()
	l, folder, lecture := startLabs(t, 4, 4), t.TempDir(), coursetest.Random(1, 5<<20)
	os.WriteFile(filepath.Join(folder, "empty.py"), nil, 0o666)
	l.await(0, []string{""}, "publish", folder, "--name", "draft", "--unlisted")
	os.WriteFile(filepath.Join(folder, "lecture"), lecture, 0o666)
	l.await(0, []string{""}, "publish", folder, "--name", "tides")
	store := course.Patient(course.Remote(l.reader.Client), time.Minute)
	noteUnder := func(label string) string { return course.ListAuthors(t.Context(), store, label).Keys[0].String() }
	claim, hint := noteUnder("claim/course/draft"), noteUnder("sha256/"+client.KeyOf(lecture))
	for _, key := range []string{claim, hint} {
		l.erase(key, slices.DeleteFunc(l.Nodes(), func(n *localnet.Node) bool { return n == l.reader }))
	}
	l.await(0, []string{claim + "  lost\n    the claim", hint + "  lost\n    tides@", `"lecture"`, "never for a note"}, "authority", "lost", l.AuthorityDir())

	// Neither that note nor an empty file can stop a publisher.
	l.await(0, []string{"empty files stay"}, "authority", "takedown", l.AuthorityDir(), hint, "tides/empty.py", "--retry=0")
	l.await(exitRefused, []string{"taken down"}, "where", hint)
	l.await(0, []string{""}, "publish", folder, "--name", "tides")
}

func TestCheckNamesAFileThatLostAPartToAnothersTakedown(t *testing.T) {
	t.Parallel()
	l, folder, lecture := startLabs(t, 3, 3), t.TempDir(), coursetest.Random(1, 9<<20)
	for _, name := range []string{"innocent", "pirated"} {
		os.WriteFile(filepath.Join(folder, "lecture"), append(lecture, name...), 0o666)
		l.await(0, []string{""}, "publish", folder, "--name", name)
	}
	l.await(0, []string{"Erasing"}, "authority", "takedown", l.AuthorityDir(), "pirated/lecture", "--erase-parts")
	l.await(exitFailed, []string{"part taken down     lecture"}, "check", "innocent")
	l.await(0, []string{"sound"}, "check", "pirated")
}

func TestAListOfTakedownsMayComeFromWindowsButNamesNoCourseByABlankLine(t *testing.T) {
	t.Parallel()
	l, folder := startLabs(t, 3, 3), t.TempDir()
	for _, name := range []string{"ebb", "flood", "neap"} {
		os.WriteFile(filepath.Join(folder, name), []byte(name), 0o666)
	}
	root, takedown := strings.TrimSpace(l.run("publish", folder).Stdout), []string{"authority", "takedown", l.AuthorityDir()}
	if result := l.run(append(takedown, root+"/ebb", root+"/")...); result.Code != exitUsage {
		t.Fatalf("with a blank line: %+v", result)
	}
	l.await(0, []string{""}, append(takedown, "\ufeff"+root+"/ebb\r", "\r", strings.ToUpper(client.KeyOf([]byte("flood")))+"\r")...)
	for name, code := range map[string]int{"ebb": exitRefused, "flood": exitRefused, "neap": 0} {
		l.await(code, []string{""}, "where", client.KeyOf([]byte(name)))
	}
}

// Root has copied such files in, say, and a takedown would erase them.
func TestABlobWhoseFilesCannotBeReadIsOutOfReachAndNotLost(t *testing.T) {
	t.Parallel()
	l := startLabs(t, 4, 2)
	key := l.Put(l.reader, []byte("tides")).Key
	var files []string
	for _, holder := range l.awaitHolders(key) {
		file := filepath.Join(holder.DataDir(), "store", key+".5")
		if err := errors.Join(os.Rename(file, file+".away"), os.Symlink(file, file)); err != nil { // which root cannot read either
			t.Fatal(err)
		}
		files = append(files, file)
	}
	localtest.Eventually(t, func() error {
		l.run("get", key, "--retry", "0")
		var losses []client.Loss
		if said := l.run("authority", "lost", l.AuthorityDir(), "--json").Stdout; json.Unmarshal([]byte(said), &losses) != nil || len(losses) != 1 || !losses[0].Awaited {
			return errors.New("the losses are " + said)
		}
		return nil
	})
	for _, file := range files {
		if err := os.Rename(file+".away", file); err != nil {
			t.Fatal(err)
		}
	}
	l.await(0, []string{"tides"}, "get", key, "--retry", "0")
}
