package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"driftwood/internal/blob"
	"driftwood/internal/member/keyfile"
)

// A class list is never published. An export often has grades too, and only the operator could erase it.
// So the user's cache folder has an empty file for each list that a command has read, named by its size and its sum.

func classListsFolder() (string, error) {
	folder, err := os.UserCacheDir()
	return filepath.Join(folder, "driftwood", "class-lists"), err
}

func markOfList(list []byte) string { return fmt.Sprint(len(list), "-", blob.KeyOf(list)) }

// rememberList returns a list's mark. If that cannot be saved, only this command knows the list.
func rememberList(list []byte) (mark string) {
	if folder, err := classListsFolder(); err == nil {
		_ = keyfile.Replace(filepath.Join(folder, markOfList(list)), nil)
	}
	return markOfList(list)
}

// checkHasNoList reads only the files that have the size of some list.
func (m material) checkHasNoList(given string) error {
	marks, sizes := map[string]bool{given: true}, map[string]bool{}
	folder, err := classListsFolder()
	if err == nil {
		earlier, _ := os.ReadDir(folder) // there may be none
		for _, entry := range earlier {
			marks[entry.Name()] = true
		}
	}
	delete(marks, "")
	for mark := range marks {
		size, _, _ := strings.Cut(mark, "-")
		sizes[size] = true
	}
	if m.plan == nil || len(marks) == 0 {
		return nil
	}
	for file := range m.plan.Paths() {
		if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() || !sizes[fmt.Sprint(info.Size())] {
			continue
		}
		if content, _ := os.ReadFile(file); marks[markOfList(content)] {
			return usageError{fmt.Errorf("nothing was published, since the class could then read its list, %s: move that out of the course, or name it in .driftwoodignore; if it is meant for these readers, delete %s",
				file, filepath.Join(folder, markOfList(content)))}
		}
	}
	return nil
}
