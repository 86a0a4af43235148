package attack

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member/keyfile"
)

// Each test here shows a hole that is still open. docs/design/security.md lists them as out of scope.

// The keeper needs no changed program: a file in its store is enough.
func TestAKeeperCannotHaveABlobStoredThatNoPublisherPut(t *testing.T) {
	known.Issue(t, `stores a blob that no publisher put`)
	n, ctx := start(t, 3), localtest.Context(t)
	spec := localnet.Spec{Name: "rogue", Campus: storer.Campus, AlwaysOn: true}
	folder := localnet.Node{Dir: filepath.Join(filepath.Dir(n.keepers[0].Dir), spec.Name)}
	if err := errors.Join(os.Mkdir(folder.Dir, 0o700), keyfile.Save(folder.CredentialFile(), n.issue(storer))); err != nil {
		t.Fatal(err)
	}
	rogue := must(n.Add(ctx, spec))
	n.Grow(0)
	n.Kill(rogue)
	body := []byte("contraband")
	key := blob.KeyOf(body).String()
	if err := os.WriteFile(filepath.Join(rogue.DataDir(), "store", fmt.Sprint(key, ".", len(body))), body, 0o600); err != nil {
		t.Fatal(err)
	}
	must(n.Add(ctx, spec))
	if localnet.Poll(localtest.Context(t), func() error {
		_, err := n.keepers[0].Client.GetLocal(t.Context(), key)
		return err
	}) == nil {
		t.Error("an honest keeper stores a blob that no publisher put")
	}
}
