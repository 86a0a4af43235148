package fleet_test

import (
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/lab/fleet"
	"driftwood/internal/localnet/localtest"
)

// The manual has each of many hosts given a copy of one authority's folder.
func TestACopiedAuthorityFoundsTheNetworkOnce(t *testing.T) {
	program := localtest.Build(t)
	original, copied := filepath.Join(t.TempDir(), "authority"), filepath.Join(t.TempDir(), "authority")
	if r := program.Run(t, "", "authority", "init", original); r.Code != 0 {
		t.Fatal(r.Stderr)
	}
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	f := fleet.New(fleet.Config{Program: string(program), Authority: copied, Dir: t.TempDir()}, 2)
	if err := f.Found(t.Context(), f.Add(0, 0, 0, true)); err != nil {
		t.Fatal(err)
	}
	if f.Found(t.Context(), f.Add(1, 1, 0, true)) == nil {
		t.Error("it founded a second network")
	}
}
