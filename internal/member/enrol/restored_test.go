package enrol

import (
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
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
