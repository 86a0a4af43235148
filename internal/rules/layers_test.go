package rules

import (
	"strings"
	"testing"
)

// ours lists the packages of this module that a file imports, as folders.
func ours(t *testing.T, name string) (folders []string) {
	t.Helper()
	for _, imported := range imports(parse(t, read(t, name))) {
		if folder, ok := strings.CutPrefix(imported, module); ok {
			folders = append(folders, folder)
		}
	}
	return folders
}

// A checker that shared the node's code would share its mistakes.
func TestTheLabImportsNothingThatItJudges(t *testing.T) {
	for _, folder := range []string{"internal/lab", "cmd/driftwood-lab"} {
		for _, name := range sources(t, folder) {
			for _, imported := range ours(t, name) {
				if !within(imported, "internal/lab") {
					t.Errorf("%s imports %s", name, imported)
				}
			}
		}
	}
}

// Courses are made of blobs and notes, through the calls that any client has.
func TestCoursesAndTheNodeKnowNothingOfEachOther(t *testing.T) {
	for folder, strangers := range map[string][]string{
		"internal/course": {"internal/node", "internal/storage", "internal/overlay", "internal/disk", "internal/transport"},
		"internal/node":   {"internal/course"},
	} {
		for _, name := range sources(t, folder) {
			for _, imported := range ours(t, name) {
				if within(imported, strangers...) {
					t.Errorf("%s imports %s", name, imported)
				}
			}
		}
	}
}
