//go:build linux

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet/localtest"
)

func TestCheckFindsThatACoursesRecordHasNoCopies(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 3)
	lecturer, folder := network.Nodes()[0], coursetest.Tree{"notes": []byte("ebb")}.Write(t)
	succeed(t, network.Program, "", "publish", folder, "--name", "tides", "--api", lecturer.API)
	records, err := lecturer.Client.NotesBelow(t.Context(), "course/tides", lecturer.ID, 1)
	if err != nil {
		t.Fatal(err)
	}
	succeed(t, network.Program, "", "check", "tides", "--api", lecturer.API, patient)
	for _, node := range network.Nodes() {
		copies, _ := filepath.Glob(filepath.Join(node.DataDir(), "store", records.Keys[0]+"*"))
		if len(copies) != 1 || os.Remove(copies[0]) != nil {
			t.Fatalf("%s has %v", node.Name, copies)
		}
	}
	if got := network.Program.Run(t, "", "check", "tides", "--api", lecturer.API, patient); got.Code != exitFailed || !strings.Contains(got.Stdout, "record of edition 1") {
		t.Errorf("check gives %+v", got)
	}
}
