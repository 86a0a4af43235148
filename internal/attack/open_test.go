package attack

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/wire"
)

// Each test here shows a hole that is still open. docs/security.md lists them as out of scope.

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

// The attacker may store, but has never been a keeper of anything.
func TestAMemberThatKeepsNothingCannotListKeys(t *testing.T) {
	known.Issue(t, `lists a key that nobody gave it`)
	n := start(t, 3)
	exam, attacker := []byte("an exam whose key nobody has been given"), n.addCaller(storer)
	key := blob.KeyOf(exam)
	n.Put(n.keepers[0], exam)
	everything := wire.Writer(make([]byte, len(key)))
	everything.U64(1<<64 - 1)
	everything.Raw([]byte{0, 0}) // keys alone, and it has none
	if localnet.Poll(localtest.Context(t), func() error {
		var page keyindex.Records
		if reply := attacker.call(n.keepers[0], rpc.List, rpc.Raw(everything)); reply != nil {
			reply.U32() // serial
			page.Read(reply)
		}
		if !slices.ContainsFunc(page, func(r keyindex.Record) bool { return r.Key == key }) {
			return errors.New("not listed")
		}
		return nil
	}) == nil {
		t.Error("the attacker lists a key that nobody gave it")
	}
}
