package attack

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member/keyfile"
)

// This hole is still open, and docs/design/security.md lists it as out of scope.

// The keeper needs no changed program: a file in its store is enough.
func TestAKeeperCannotHaveABlobStoredThatNoPublisherPut(t *testing.T) {
	known.Issue(t, `stores a blob that no publisher put`)
	n, _, key := plant(t)
	if localnet.Poll(localtest.Context(t), func() error { return stores(t, n.keepers[0], key) }) == nil {
		t.Error("an honest keeper stores a blob that no publisher put")
	}
}

func TestABlobThatNobodyPutGoesWithARevocationAndATakedown(t *testing.T) {
	n, rogue, key := plant(t)
	localtest.Eventually(t, func() error { return stores(t, n.keepers[0], key) })
	api := must(url.Parse(n.keepers[0].Client.URL("/"))).Host
	for _, order := range [][]string{{"revoke", n.AuthorityDir(), rogue.ID, "--now"}, {"takedown", n.AuthorityDir(), key}} {
		if result := n.Program.Run(t, "", slices.Concat([]string{"authority"}, order, []string{"--api", api})...); result.Code != 0 {
			t.Fatal(result.Stderr)
		}
	}
	eventually(t, "no honest keeper has its file", func() bool {
		return !slices.ContainsFunc(n.keepers, func(k *localnet.Node) bool {
			return len(must(filepath.Glob(filepath.Join(k.DataDir(), "store", key+"*")))) > 0
		})
	})
}

func stores(t *testing.T, keeper *localnet.Node, key string) error {
	_, err := keeper.Client.GetLocal(t.Context(), key)
	return err
}

// plant starts a keeper that may not publish, with a file in its store.
func plant(t *testing.T) (_ *network, rogue *localnet.Node, key string) {
	n, ctx := start(t, 3), localtest.Context(t)
	spec := localnet.Spec{Name: "rogue", Campus: storer.Campus, AlwaysOn: true}
	folder := localnet.Node{Dir: filepath.Join(filepath.Dir(n.keepers[0].Dir), spec.Name)}
	if err := errors.Join(os.Mkdir(folder.Dir, 0o700), keyfile.Save(folder.CredentialFile(), n.issue(storer))); err != nil {
		t.Fatal(err)
	}
	rogue = must(n.Add(ctx, spec))
	n.Grow(0)
	n.Kill(rogue)
	body := []byte("contraband")
	key = blob.KeyOf(body).String()
	if err := os.WriteFile(filepath.Join(rogue.DataDir(), "store", fmt.Sprint(key, ".", len(body))), body, 0o600); err != nil {
		t.Fatal(err)
	}
	return n, must(n.Add(ctx, spec)), key
}
