package authority

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
)

func deliverNowhere(member.Order) error { return nil }

func TestABackupFromBeforeTheFoundingFoundsOnlyOnTheOperatorsWord(t *testing.T) {
	a, dir := found(t), filepath.Join(t.TempDir(), "backup")
	if err := errors.Join(os.CopyFS(dir, os.DirFS(a.dir)), a.Found(time.Now(), false, deliverNowhere)); err != nil {
		t.Fatal(err)
	}
	backup, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	expectError(t, backup.Found(time.Now(), false, deliverNowhere), "--not-restored")
	if err := backup.Found(time.Now(), true, deliverNowhere); err != nil {
		t.Error(err)
	}
	expectError(t, backup.Found(time.Now(), true, deliverNowhere), "has been founded")

	// A restore in place, which touches only the files that differ.
	if err := os.Remove(filepath.Join(a.dir, "orders", "found")); err != nil {
		t.Fatal(err)
	}
	expectError(t, a.Found(time.Now(), false, deliverNowhere), "--not-restored")
}

func TestAFolderIsTheOriginalUntilItsListOfMembersIsPutBack(t *testing.T) {
	a := found(t)
	if _, err := a.Issue(member.Terms{Campus: "north", MayStore: true}); err != nil || !a.IsOriginal() {
		t.Fatalf("the folder that was just made passes for a copy (%v)", err)
	}
	if err := keyfile.Replace(filepath.Join(a.dir, logFile), nil); err != nil || a.IsOriginal() {
		t.Errorf("it passes for the original with an old list (%v)", err)
	}
}

func TestAListOfMembersThatIsPutBackInPlaceIsNoOriginal(t *testing.T) {
	a := found(t)
	issue := func(count int) {
		for range count {
			if _, err := a.Issue(member.Terms{Campus: "north", MayStore: true}); err != nil {
				t.Fatal(err)
			}
		}
	}
	path := filepath.Join(a.dir, logFile)
	issue(1)
	backup, err := os.ReadFile(path)
	issue(2)
	if err := errors.Join(err, os.WriteFile(path, backup, 0o600)); err != nil {
		t.Fatal(err)
	}
	if issue(3); a.IsOriginal() { // though it is longer than ever
		t.Error("it passes for the original, and lacks two members")
	}
}

func TestAFolderWhoseTokensMayBeRedeemedAtACopyIsNoOriginal(t *testing.T) {
	a := found(t)
	terms := Invitation{Campus: "north", Uses: 20, RedeemBy: time.Now().Add(time.Hour), Lease: time.Hour}
	if _, err := a.Invite(terms); err != nil || !a.IsOriginal() {
		t.Fatalf("a token for readers has cast doubt on it (%v)", err)
	}
	serving, err := a.Serving()
	if err != nil {
		t.Fatal(err)
	}
	terms.MayStore = true
	secret, err := a.Invite(terms)
	if err != nil || a.IsOriginal() {
		t.Fatalf("it passes for the folder that admits the members (%v)", err)
	}
	if _, err := a.Redeem(secret, member.PublicKey{1}, time.Now()); err != nil || !a.IsOriginal() {
		t.Errorf("it admits them, and passes for a copy (%v)", err)
	}
	if serving.Close(); a.IsOriginal() {
		t.Error("its server has moved to a copy, where the token has 19 uses left, and it passes for the original")
	}
}

func TestAFolderThatServedBeforeItWasCopiedIsNoOriginal(t *testing.T) {
	a := found(t)
	terms := Invitation{Campus: "north", MayStore: true, Uses: 20, RedeemBy: time.Now().Add(time.Hour), Lease: time.Hour}
	secret, err := a.Invite(terms)
	if err != nil {
		t.Fatal(err)
	}
	_, refusal := a.Redeem(secret, member.PublicKey{1}, time.Now())
	if _, err := a.Invite(terms); err != nil || refusal != nil { // this one is for the copy
		t.Fatal(err, refusal)
	}
	if a.IsOriginal() {
		t.Error("it passes for the folder that admits the members")
	}
}
