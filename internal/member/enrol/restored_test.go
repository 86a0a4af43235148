package enrol

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
)

func TestAnAuthorityFromAnOldBackupRenewsOnTheSameTerms(t *testing.T) {
	o := openOffice(t)
	joined, other := o.member(), o.member()
	c, err := member.ParseCredential(joined.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Dir(filepath.Dir(o.Authority.InvitationDir(authority.Secret{})))
	if err := os.RemoveAll(filepath.Join(dir, "members")); err != nil {
		t.Fatal(err)
	}
	other.Receipt = c.Receipt
	expectRefusal(t, "no record")(Renew(t.Context(), other))
	o.pass(31 * day)
	if renewed, err := Renew(t.Context(), c); err != nil || renewed.Expires <= c.Expires || renewed.MayPublish {
		t.Errorf("got %+v, %v", renewed.Terms, err)
	}
	o.pass(365 * day)
	expectRefusal(t, "membership ended")(Renew(t.Context(), c))
}

func TestAnAuthorityFromAnOldBackupHonoursNoSpentToken(t *testing.T) {
	o := openOffice(t)
	token, backup := o.invite(1), filepath.Join(t.TempDir(), "backup")
	dir := o.Authority.InvitationDir(token.Secret)
	if err := os.CopyFS(backup, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if _, err := Join(t.Context(), token); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.RemoveAll(dir), os.Rename(backup, dir)); err != nil {
		t.Fatal(err)
	}
	if _, err := Join(t.Context(), token); err == nil {
		t.Error("a second machine has joined by a token for one")
	}
}

func TestARenewalSparesANewerCredential(t *testing.T) {
	o := openOffice(t)
	o.pass(-31 * day)
	running := o.member()
	o.pass(31 * day)
	newer, path := o.member(), filepath.Join(t.TempDir(), "credential")
	if err := keyfile.Save(path, newer); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	KeepRenewed(ctx, path, running, noDoors, quiet, func(member.Certificate) { stop() })
	if saved, err := keyfile.Load(path); err != nil || saved.ID != newer.ID {
		t.Errorf("the file is now that of %v, and not of %v: %v", saved.ID, newer.ID, err)
	}
}

// Root has joined anew, and the service's account cannot read the file, though it may replace it.
func TestARenewalSparesAFileThatItCannotRead(t *testing.T) {
	o := openOffice(t)
	o.pass(-31 * day)
	running, path := o.member(), filepath.Join(t.TempDir(), "credential")
	o.pass(31 * day)
	if err := keyfile.Replace(path, []byte("unreadable")); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	KeepRenewed(ctx, path, running, noDoors, quiet, func(member.Certificate) { stop() })
	if _, err := keyfile.Load(path); err == nil {
		t.Error("it has been overwritten")
	}
}
