package node

import (
	"testing"
	"time"

	"driftwood/internal/member"
)

func TestACredentialThatIsNotRenewedIsATroubleLongBeforeItEnds(t *testing.T) {
	const day = 24 * time.Hour
	f := newFleet(t)
	config := f.config()
	terms := config.Credential.Terms
	terms.Expires = member.ExpiryAt(time.Now().Add(50 * day))
	config.Credential = f.issuer.Issue(terms)
	config.Credential.Authority, config.Credential.RenewAfter = "127.0.0.1:7472", member.ExpiryAt(time.Now().Add(-10*day))
	n := f.start(config)
	f.eventually(func() error { return demand(troubled(n, "unrenewed"), "it reports nothing") })

	terms.Expires = member.ExpiryAt(time.Now().Add(90 * day))
	if n.Renew(f.issuer.Certify(config.Credential.ID, config.Credential.Key, terms)); troubled(n, "unrenewed") {
		t.Error("the trouble outlasts a renewal")
	}
}
