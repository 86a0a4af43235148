package authority

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/ring"
)

const day = 24 * time.Hour

func enrolled(t *testing.T, a *Authority, now time.Time) member.Certificate {
	t.Helper()
	secret, err := a.Invite(Invitation{Campus: "north", Uses: 1, RedeemBy: now.Add(day), Lease: 90 * day})
	if err != nil {
		t.Fatal(err)
	}
	grant, err := a.Redeem(secret, member.PublicKey{1}, now)
	if err != nil {
		t.Fatal(err)
	}
	return grant.Certificate
}

func endOf(t *testing.T, a *Authority, id ring.ID, now time.Time) member.Expiry {
	t.Helper()
	standings, err := a.Standings([]ring.ID{id}, now)
	if err != nil {
		t.Fatal(err)
	}
	return RevocationsOf([]ring.ID{id}, standings)[0].Ends()
}

func TestOnlyTheRevocationOfAReaderWhoseCredentialExpiresEnds(t *testing.T) {
	a, now := found(t), time.Now()
	soon := member.ExpiryAt(now.Add(day))
	for terms, want := range map[member.Terms]member.Expiry{
		{Expires: soon}: soon, {}: member.NeverExpires,
		{Expires: soon, MayPublish: true}: member.NeverExpires, {Expires: soon, MayStore: true}: member.NeverExpires,
	} {
		terms.Campus = "north side"
		credential, err := a.Issue(terms)
		if got := endOf(t, a, credential.ID, now); err != nil || got != want {
			t.Errorf("that of %+v ends at %v: %v", terms, got, err)
		}
	}
	if end := endOf(t, a, 7, now); end != member.NeverExpires {
		t.Errorf("that of an unknown member ends at %v", end)
	}
}

func TestARevocationOutlastsEveryCredentialDespiteAWrongClockOrABackup(t *testing.T) {
	now := time.Now()
	for name, c := range map[string]struct {
		renewedAt, revokedAt time.Duration
		isRestored           bool
	}{
		"the clock is behind":             {renewedAt: 30 * day, revokedAt: -365 * day},
		"the clock was ahead":             {renewedAt: 365 * day, revokedAt: 30 * day},
		"the backup lacks the last lease": {renewedAt: 60 * day, revokedAt: 61 * day, isRestored: true},
	} {
		a := found(t)
		first, path := enrolled(t, a, now), filepath.Join(a.dir, logFile)
		backup, _ := os.ReadFile(path)
		latest, err := a.Renew(first, nil, now.Add(c.renewedAt))
		if err == nil {
			_, err = a.Renew(first, nil, now)
		}
		if err == nil && c.isRestored {
			err = os.WriteFile(path, backup, 0o600)
		}
		if end := endOf(t, a, first.ID, now.Add(c.revokedAt)); err != nil || !latest.Expires.IsBy(end) {
			t.Errorf("%s: the revocation ends at %v, and a credential at %v: %v", name, end, latest.Expires, err)
		}
	}
}

func TestAMemberWhoseRevocationHasEndedIsNeverRenewed(t *testing.T) {
	for count := 1; count <= 2; count++ {
		a, now := found(t), time.Now()
		leaver := enrolled(t, a, now)
		end := endOf(t, a, leaver.ID, now)
		if _, err := a.Order(member.RevocationsOf([]ring.ID{7, leaver.ID}[2-count:], end)[0], now); err != nil {
			t.Fatal(err)
		}
		_, err := a.Renew(leaver, nil, now)
		expectError(t, err, "revoked")
		lapse, err := a.Lapse(end, now.Add(100*day))
		if final, _ := a.Final(); err != nil || len(final) != 1 || final[0] != lapse.Name() {
			t.Errorf("it would give the orders %v again: %v", final, err)
		}
		_, err = a.Renew(leaver, nil, now.Add(100*day))
		expectError(t, err, "revoked")
	}
}
