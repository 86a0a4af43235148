package main

import (
	"os"
	"path/filepath"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet"
)

func TestAPathThatHasNamedAnotherFileIsNotTakenDownByName(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 3)
	seen := f.publish(coursetest.Tree{"exam": []byte("what the operator saw"), "notes": []byte("the same")})
	f.publish(coursetest.Tree{"exam": []byte("a part of another's lecture"), "notes": []byte("the same")})
	takedown := func(code int, says, source string) {
		f.expect(code, says, "authority", "takedown", f.AuthorityDir(), source, "--api", f.labs[0].API)
	}
	takedown(exitFailed, "nothing was taken down", "algebra/exam")
	takedown(0, blob.KeyOf([]byte("what the operator saw")).String(), seen.Key+"/exam")
	takedown(0, blob.KeyOf([]byte("the same")).String(), "algebra/notes")
}

func TestARepeatedErasureGivesAllItsOrdersOrFails(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 3)
	tree := coursetest.Tree{"erased": coursetest.Random(1, 5<<20), "hidden": coursetest.Random(2, 5<<20)}
	f.publish(tree)
	takedown := func(code int, says, file string, flags ...string) {
		f.expect(code, says, append([]string{"authority", "takedown", f.AuthorityDir(), blob.KeyOf(tree[file]).String(), "--api", f.labs[0].API}, flags...)...)
	}
	signed := filepath.Join(f.AuthorityDir(), "orders")
	takedown(0, "Erasing", "erased", "--erase-parts")
	first, _ := filepath.Glob(filepath.Join(signed, "takedown*"))
	for _, order := range first { // as if it had not come so far
		os.Remove(order)
	}
	takedown(0, "Erasing", "erased", "--erase-parts")
	if again, _ := filepath.Glob(filepath.Join(signed, "takedown*")); len(again) != len(first) {
		t.Errorf("%d orders, and then %d", len(first), len(again))
	}
	takedown(0, "Its parts stay", "hidden")
	takedown(exitRefused, "cannot be listed", "hidden", "--erase-parts")
}

func TestEveryVersionOfAFileIsErasedThoughItWasWithdrawn(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 3)
	first := f.publish(coursetest.Tree{"marks": []byte("41"), "notes": []byte("week 1")})
	second := f.publish(coursetest.Tree{"marks": []byte("42"), "notes": []byte("week 1")})
	f.publish(coursetest.Tree{"notes": []byte("week 1")})
	at := func(node *localnet.Node, code int, says string, args ...string) string {
		t.Helper()
		return f.expect(code, says, append(args, "--api", node.API)...)
	}
	takedown := func(code int, says string, args ...string) {
		t.Helper()
		at(f.labs[0], code, says, append([]string{"authority", "takedown", f.AuthorityDir()}, args...)...)
	}
	at(f.lecturer, 0, "", "course", "withdraw", "algebra", "--edition", "1")
	takedown(exitNotFound, second.Key+"/marks (edition 2), "+first.Key+"/marks (edition 1, withdrawn)", "algebra/marks")

	at(f.lecturer, 0, "", "course", "withdraw", "algebra", "--all")
	takedown(exitRefused, first.Key+"/marks", "algebra/marks")
	at(f.lecturer, exitRefused, "--withdrawn", "course", "editions", "algebra")
	at(f.lecturer, 0, second.Key+"  withdrawn", "course", "editions", "algebra", "--withdrawn")
	takedown(exitNotFound, "no edition", "algebra/mark", "--all-editions")
	takedown(exitUsage, "is a folder", "algebra/", "--all-editions")
	takedown(exitUsage, "NAME/PATH", first.Key+"/marks", "--all-editions")
	at(f.labs[0], 0, "41", "get", blob.KeyOf([]byte("41")).String())

	for range 2 { // it can be repeated
		takedown(0, first.Key+"/marks", "algebra/marks", "--all-editions")
	}
	for _, marks := range []string{"41", "42"} {
		at(f.labs[0], exitRefused, "", "get", blob.KeyOf([]byte(marks)).String())
	}
	at(f.labs[0], 0, "week 1", "get", blob.KeyOf([]byte("week 1")).String())
}

func TestNoTakedownOfAllEditionsPassesOverAFileThatHadNoName(t *testing.T) {
	t.Parallel()
	f := newFaculty(t, 3)
	path := filepath.Join(t.TempDir(), "marks")
	if err := os.WriteFile(path, []byte("41"), 0o600); err != nil {
		t.Fatal(err)
	}
	nameless := blob.KeyOf([]byte("41")).String()
	f.expect(0, nameless, "put", path, "--api", f.lecturer.API)
	if _, err := client.New(f.lecturer.API).SetCourse(t.Context(), "algebra", nameless); err != nil { // as v0.3.1 published a single file
		t.Fatal(err)
	}
	f.publish(coursetest.Tree{"marks": []byte("42")})
	f.expect(exitFailed, nameless+" (edition 1, a single file", "authority", "takedown", f.AuthorityDir(), "algebra/marks", "--all-editions", "--api", f.labs[0].API)
	f.expect(0, "42", "get", blob.KeyOf([]byte("42")).String(), "--api", f.labs[0].API)
}
