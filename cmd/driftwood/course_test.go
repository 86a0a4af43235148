package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

func TestALecturerLooksAfterACourseAndAStudentFindsIt(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 4)
	program, nodes, folder := network.Program, network.Nodes(), t.TempDir()
	lecturer, assistant, student := nodes[0], nodes[1], nodes[2]
	at := func(node *localnet.Node, args ...string) string {
		t.Helper()
		return strings.TrimSpace(succeed(t, program, "", append(args, "--api", node.API, patient)...))
	}
	publish := func(node *localnet.Node, text string, flags ...string) (key string) {
		t.Helper()
		os.WriteFile(filepath.Join(folder, "notes.txt"), []byte(text), 0o666)
		return at(node, append([]string{"publish", folder, "--name", "tides-101"}, flags...)...)
	}
	expectNotes := func(want string) {
		t.Helper()
		notes := filepath.Join(t.TempDir(), "notes")
		at(student, "fetch", "http://courses.example.edu/#/course/tides-101/notes.txt", "-o", notes)
		if got, _ := os.ReadFile(notes); string(got) != want {
			t.Errorf("the student reads %q, want %q", got, want)
		}
	}
	awaitFound := func(want string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			found := program.Run(t, "", "search", "CURENTS", "muller", "--api", student.API)
			if first, _, _ := strings.Cut(found.Stdout, " "); first != want || found.Code != 0 {
				return fmt.Errorf("the search gives %+v", found)
			}
			return nil
		})
	}
	fullName := "tides-101@" + lecturer.ID

	first := publish(lecturer, "week 1", "--title", "Tides and Currents", "--lecturer", "Dr Müller")
	awaitFound(fullName)
	answers := publish(lecturer, "the answers")
	fail(t, program, exitUsage, "--edition", "course", "withdraw", "tides-101", "--api", lecturer.API)
	at(lecturer, "course", "withdraw", "tides-101", "--edition", "2")
	expectNotes("week 1")
	if listed := at(student, "course", "editions", "tides-101"); strings.Contains(listed, answers) || strings.Count(listed, "\n") != 1 {
		t.Errorf("the editions are:\n%s", listed)
	}
	if exec.Command("sh", "-c", `"$@" >/dev/full`, "sh", string(program), "course", "editions", "tides-101", "--api", student.API).Run() == nil {
		t.Error("the editions were listed to a full disk")
	}
	if _, err := student.Client.Do(t.Context(), "GET", "/files/tides-101/notes.txt?edition=2-"+answers[:12], nil); client.StatusOf(err) != 410 {
		t.Errorf("the withdrawn edition gives %v", err)
	}

	fail(t, program, exitRefused, "share", "publish", folder, "--name", "tides-101", "--api", assistant.API)
	at(lecturer, "course", "share", "tides-101", assistant.ID)
	if _, err := lecturer.Client.ShareCourse(t.Context(), "tides-101", "0000000000000000"); client.StatusOf(err) != 400 {
		t.Errorf("an id of zeros gives %v", err)
	}
	publish(assistant, "week 2")
	localtest.Eventually(t, func() error {
		if own := succeed(t, program, "", "course", "list", "--api", lecturer.API); !strings.Contains(own, "edition 5") {
			return fmt.Errorf("after the assistant's edition, the lecturer's list is %q", own)
		}
		return nil
	})
	expectNotes("week 2")
	pinned, notes := "http://courses.example.edu/files/tides-101/notes.txt?edition=", filepath.Join(t.TempDir(), "notes")
	at(student, "fetch", pinned+"1-"+first[:12]+".", "-o", notes)
	if got, _ := os.ReadFile(notes); string(got) != "week 1" {
		t.Errorf("a link to edition 1 fetches %q", got)
	}
	if found, err := student.Client.Search(t.Context(), pinned+"1-"+first[:12], 1); found.Opens != first+"/notes.txt" {
		t.Errorf("a search for that link opens %q, %v", found.Opens, err)
	}
	fail(t, program, exitUsage, "no edition's ID", "ls", pinned+"1", "--api", student.API)
	fail(t, program, exitUsage, "pinned", "follow", pinned+"1-"+first[:12], "--api", student.API)
	for _, noName := range []string{"", "."} { // either could become DELETE /v1/courses/shared
		fail(t, program, exitUsage, "no course name", "course", "unshare", noName, "--api", lecturer.API)
		if _, err := lecturer.Client.UnshareCourse(t.Context(), noName); client.StatusOf(err) != 400 {
			t.Errorf("unsharing %q: %v", noName, err)
		}
	}
	at(lecturer, "course", "unshare", "tides-101")
	fail(t, program, exitRefused, "only its owner", "course", "revert", "tides-101", "1", "--api", assistant.API, patient)
	at(lecturer, "course", "revert", "tides-101", "1")
	expectNotes("week 1")

	at(lecturer, "course", "describe", "tides-101", "--unlisted")
	awaitFound("")
	at(lecturer, "course", "describe", "tides-101", "--listed")
	awaitFound(fullName)

	at(student, "follow", "tides-101")
	at(lecturer, "course", "withdraw", "tides-101", "--all")
	fail(t, program, exitRefused, "withdrawn", "ls", "tides-101", "--api", student.API, patient)
	awaitFound("")
	localtest.Eventually(t, func() error {
		if followed := succeed(t, program, "", "following", "--api", student.API); !strings.Contains(followed, "withdrawn") {
			return fmt.Errorf("the student is told %q", followed)
		}
		return nil
	})
	if own := succeed(t, program, "", "courses", "--api", lecturer.API); !strings.HasPrefix(own, fullName) || !strings.Contains(own, "withdrawn") {
		t.Errorf("her courses are %q", own)
	}

	publish(lecturer, "a draft", "--description", "slander")
	newestOf := func(label string) (keys []string) {
		notes, err := lecturer.Client.Notes(t.Context(), label, "")
		if err != nil {
			t.Fatal(err)
		}
		return notes.Keys
	}
	at(lecturer, "authority", "takedown", network.AuthorityDir(), newestOf("course/tides-101")[0])
	if text, err := lecturer.Client.ReadNote(t.Context(), newestOf("number/tides-101")[0]); !errors.Is(err, client.ErrGone) {
		t.Errorf("the reservation of a record that was taken down has %.60q, %v", text, err)
	}

	unlawful := publish(lecturer, "another term")
	awaitFound(fullName)
	at(lecturer, "authority", "takedown", network.AuthorityDir(), unlawful)
	awaitFound("")
}

func TestAFileFetchedByALinkGetsItsOwnName(t *testing.T) {
	t.Parallel()
	network, folder := localtest.Start(t, 3), t.TempDir()
	api := network.Nodes()[0].API
	os.WriteFile(filepath.Join(folder, "week 1.txt"), []byte("ebb"), 0o666)
	succeed(t, network.Program, "", "publish", folder, "--name", "tides", "--api", api, patient)
	fetch := exec.Command(string(network.Program), "fetch", "https://courses.example.edu/files/Tides/week%201.txt?download", "--api", api)
	fetch.Dir = t.TempDir()
	said, _ := fetch.CombinedOutput()
	if got, err := os.ReadFile(filepath.Join(fetch.Dir, "week 1.txt")); string(got) != "ebb" {
		t.Errorf("%v: %s", err, said)
	}
}

func TestANumberWithLeadingZerosIsDecimal(t *testing.T) {
	for text, want := range map[string]uint32{"010": 10, "09": 9, "0x10": 0, "4294967296": 0} {
		var got uint32
		if line, err := newParser().Parse([]string{"course", "withdraw", "algebra", "--edition", text}); err == nil {
			got = line.Selected().Target.Interface().(courseWithdrawCommand).Edition
		} else if want != 0 {
			t.Error(err)
		}
		if got != want {
			t.Errorf("%s is edition %d", text, got)
		}
	}
}
