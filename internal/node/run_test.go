package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestARunFolderThatCannotBeUsedStopsNoNode(t *testing.T) {
	f := newFleet(t)
	config := f.config()
	config.RunDir = filepath.Join(t.TempDir(), "a file")
	if err := os.WriteFile(config.RunDir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	n := f.start(config)
	f.grow(3).put(n, randomBlob(10))
	f.eventually(func() error {
		if status := n.Status(); !slices.Contains(status.Troubles, "run-folder") {
			return fmt.Errorf("its warnings are %q", status.Warnings)
		}
		return nil
	})
}
