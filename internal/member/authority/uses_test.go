package authority

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"driftwood/internal/member"
)

func invite(t *testing.T, a *Authority, uses int) Secret {
	t.Helper()
	secret, err := a.Invite(Invitation{Campus: "north", Uses: uses, RedeemBy: time.Now().Add(time.Hour), Lease: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	return secret
}

// redeem is by a server that has just started.
func redeem(dir string, secret Secret) error {
	a, err := Open(dir)
	if err == nil {
		_, err = a.Redeem(secret, member.PublicKeyOf(member.NewKey()), time.Now())
	}
	return err
}

func TestARestoredFolderHonoursOnlyNewTokens(t *testing.T) {
	a, backup := found(t), filepath.Join(t.TempDir(), "backup")
	used, withdrawn := invite(t, a, 1), invite(t, a, 1)
	err := errors.Join(os.CopyFS(backup, os.DirFS(a.dir)), redeem(a.dir, used), os.RemoveAll(a.InvitationDir(withdrawn)),
		os.RemoveAll(a.dir), os.Rename(backup, a.dir))
	if err != nil {
		t.Fatal(err)
	}
	expectError(t, redeem(a.dir, used), "on hold")
	expectError(t, redeem(a.dir, withdrawn), "on hold")
	if err := redeem(a.dir, invite(t, a, 1)); err != nil {
		t.Error("a new token:", err)
	}
}

func TestATokenOutlastsARestartAndAfterARebootWaitsForTheOperator(t *testing.T) {
	a := found(t)
	secret := invite(t, a, 3)
	if err := errors.Join(redeem(a.dir, secret), redeem(a.dir, secret)); err != nil {
		t.Fatal(err)
	}
	path := a.sealPath(a.InvitationDir(secret))
	given, _ := os.ReadFile(path)
	_, change, _ := strings.Cut(string(given), " ")
	if err := os.WriteFile(path, []byte("an-earlier-boot "+change), 0o600); err != nil {
		t.Fatal(err)
	}
	expectError(t, redeem(a.dir, secret), "authority reopen")
	reopened, err := a.Reopen(time.Now())
	if err := errors.Join(err, redeem(a.dir, secret)); err != nil || len(reopened) != 1 {
		t.Errorf("it reopened %v: %v", reopened, err)
	}
	expectError(t, redeem(a.dir, secret), "spent")
}

func TestARunningServerNoticesThatItsFileSystemWasRolledBack(t *testing.T) {
	a := found(t)
	secret, key := invite(t, a, 1), member.PublicKeyOf(member.NewKey())
	dir := a.InvitationDir(secret)
	_, err := a.Redeem(secret, key, time.Now())
	if err := errors.Join(err, os.Remove(usePath(dir, 0)), a.seal(dir)); err != nil {
		t.Fatal(err)
	}
	_, err = a.Redeem(secret, key, time.Now())
	expectError(t, err, "on hold")
	expectError(t, redeem(a.dir, secret), "on hold")
}
