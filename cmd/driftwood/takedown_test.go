//go:build unix

package main

import (
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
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
