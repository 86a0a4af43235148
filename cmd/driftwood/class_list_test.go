package main

import (
	"path/filepath"
	"testing"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet/localtest"
)

func TestAClassListIsNeverPublishedWithItsCourseNorReplacedByASecond(t *testing.T) {
	t.Parallel()
	m, grades := members{localtest.Start(t, 0), t}, []byte("Login,Grade\nada,B\n")
	elsewhere := filepath.Join(coursetest.Tree{"grades.csv": grades}.Write(t), "grades.csv")
	folder := coursetest.Tree{"notes.txt": []byte("week 1"), "admin/grades.csv": grades}.Write(t)
	ignoring := coursetest.Tree{"notes.txt": []byte("week 1"), "grades.csv": grades, ".driftwoodignore": []byte("grades.csv\n")}.Write(t)
	publish := func(code int, says, path string, flags ...string) {
		t.Helper()
		m.expect(code, says, append([]string{"publish", path, "--name", "seminar", "--dry-run"}, flags...)...)
	}
	publish(exitUsage, "could then read its list", folder, "--readers", filepath.Join(folder, "admin", "grades.csv"))
	publish(exitUsage, "could then read its list", folder, "--readers", elsewhere)
	publish(exitUsage, "could then read its list", elsewhere, "--readers", elsewhere)
	publish(exitUsage, "could then read its list", folder) // an earlier command has read it
	publish(0, "notes.txt", ignoring, "--readers", filepath.Join(ignoring, "grades.csv"))
	publish(exitUsage, "only once", ignoring, "--readers", elsewhere, "--readers", elsewhere)
}
