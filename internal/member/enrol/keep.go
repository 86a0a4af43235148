package enrol

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
)

const (
	// Renewal is tried ever less often while it fails, from firstRetry up to lastRetry apart.
	firstRetry = time.Second
	lastRetry  = time.Hour
	// clockCheck bounds a wait, since a timer does not count the time that a laptop sleeps, and a door may be handed out meanwhile.
	clockCheck = 5 * time.Second
)

// KeepRenewed renews the credential in the file at path whenever it falls due, until ctx ends, and
// passes each new certificate to use. It returns at once if the credential is not of the kind that renews.
//
// doors is what the node has heard of them. Once one is out, the root is about to go offline, so a member that needs it asks at once.
func KeepRenewed(ctx context.Context, path string, c member.Credential, doors func() member.Doors, log *slog.Logger, use func(member.Certificate)) {
	if c.Authority == "" {
		return
	}
	due, retry, hasAsked := c.RenewAfter.Time(), firstRetry, false
	isUrgent := func() bool { return !hasAsked && authority.IsShortLived(c, time.Now()) && doors().Latest > 0 }
	for sleepUntil(ctx, due, isUrgent) {
		heard := doors()
		hasAsked = heard.Latest > 0
		renewed, err := renew(ctx, c, heard)
		if err == nil {
			c, err = renewed, saveOver(path, renewed)
			use(renewed.Certificate)
		}
		if err != nil && ctx.Err() == nil && (retry == firstRetry || retry == lastRetry) {
			log.Warn("cannot renew the credential", "expires", c.Expires.String(), "error", err)
		}
		// A clock that is ahead makes even a new credential due, and must not make us hammer the authority.
		if due = c.RenewAfter.Time(); err == nil && time.Until(due) > 0 {
			retry = firstRetry
		} else {
			due, retry = time.Now().Round(0).Add(retry+rand.N(retry/2)), min(2*retry, lastRetry)
		}
	}
}

// saveOver spares a credential with another key, such as `join --replace` leaves while the node runs.
func saveOver(path string, renewed member.Credential) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return keyfile.SaveNew(path, renewed)
	}
	if there, err := keyfile.Load(path); err != nil { // it may be a new one, which root has written
		return err
	} else if there.Key != renewed.Key {
		return fmt.Errorf("%s is now the credential of %v: restart the node to use it", path, there.ID)
	}
	return keyfile.Save(path, renewed)
}

// sleepUntil goes by the wall clock, wakes early once that is urgent, and reports false if ctx ended.
func sleepUntil(ctx context.Context, due time.Time, isUrgent func() bool) bool {
	for time.Until(due) > 0 && ctx.Err() == nil && !isUrgent() {
		select {
		case <-ctx.Done():
		case <-time.After(min(time.Until(due), clockCheck)):
		}
	}
	return ctx.Err() == nil
}
