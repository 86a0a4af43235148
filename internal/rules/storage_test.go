package rules

import (
	"path"
	"strings"
	"testing"
)

const storage = "internal/storage"

// storageLayers reads the table in package storage's comment, and gives each package's line. The top one is 1.
func storageLayers(t *testing.T) map[string]int {
	layers := map[string]int{storage: 0}
	for i, names := range matches(`(?m)^//\t((?:[a-z]+  +)+)`, read(t, storage+"/storage.go")) {
		for name := range strings.FieldsSeq(names) {
			layers[path.Join(storage, name)] = i + 1
		}
	}
	return layers
}

func TestStorageImportsOnlyDownward(t *testing.T) {
	layers := storageLayers(t)
	for _, name := range sources(t, storage) {
		own, listed := layers[path.Dir(name)]
		if !listed {
			t.Errorf("the package of %s is not in the table in storage.go", name)
		}
		for _, imported := range ours(t, name) {
			if within(imported, storage) && layers[imported] <= own {
				t.Errorf("%s imports %s, which is not below it", name, imported)
			}
		}
	}
}

func TestEveryTokenBucketOfStorageIsInItsBudget(t *testing.T) {
	inBudget := false
	for _, name := range sources(t, storage) {
		switch has := strings.Contains(read(t, name), "peer.Allowance"); {
		case within(name, storage+"/budget"):
			inBudget = inBudget || has
		case has:
			t.Errorf("%s has a token bucket: make it an account in package budget", name)
		}
	}
	if !inBudget {
		t.Error("found no token bucket in package budget")
	}
}
