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
	// loginCheck is how soon a node takes up a login, for which a person is waiting.
	loginCheck = time.Second
)

// KeepRenewed renews the credential in the file at path whenever it falls due, until ctx ends, and
// passes each new certificate to use, also one that a login has left there. It returns at once if the credential is not of the kind that renews.
//
// doors is what the node has heard of them. Once one is out, the root is about to go offline, so a member that needs it asks at once.
func KeepRenewed(ctx context.Context, path string, c member.Credential, doors func() member.Doors, log *slog.Logger, use func(member.Certificate)) {
	if c.Authority == "" {
		return
	}
	r := renewer{path: path, credential: c, doors: doors, log: log, use: use, due: c.RenewAfter.Time(), retry: firstRetry}
	check := clockCheck
	if c.Login().Exists() {
		check = loginCheck
	}
	for sleepUntil(ctx, r.due, check, func() bool { return r.isUrgent() || r.seesNewLogin() }) {
		if r.seesNewLogin() {
			r.credential, r.due, r.retry = r.inFile, r.inFile.RenewAfter.Time(), firstRetry
			use(r.credential.Certificate)
		} else {
			r.renew(ctx)
		}
	}
}

// A renewer is the state of KeepRenewed.
type renewer struct {
	path       string
	credential member.Credential
	doors      func() member.Doors
	log        *slog.Logger
	use        func(member.Certificate)

	due      time.Time
	retry    time.Duration
	hasAsked bool // since it heard of a door

	file   fs.FileInfo // as it was when inFile was read
	inFile member.Credential
}

func (r *renewer) isUrgent() bool {
	return !r.hasAsked && authority.IsShortLived(r.credential, time.Now()) && r.doors().Latest > 0
}

// seesNewLogin reports whether somebody has signed in again, which leaves another login for the same key in the file.
func (r *renewer) seesNewLogin() bool {
	login := r.credential.Login()
	if !login.Exists() {
		return false
	}
	if file, err := os.Stat(r.path); err == nil && (r.file == nil || !os.SameFile(file, r.file) || !file.ModTime().Equal(r.file.ModTime())) {
		if there, err := keyfile.Load(r.path); err == nil {
			r.file, r.inFile = file, there
		}
	}
	return r.inFile.Key == r.credential.Key && !r.inFile.Login().At.Equal(login.At)
}

func (r *renewer) renew(ctx context.Context) {
	heard := r.doors()
	r.hasAsked = heard.Latest > 0
	renewed, err := renew(ctx, r.credential, heard)
	if r.seesNewLogin() { // which this must not write over
		return
	}
	if err == nil {
		r.credential, r.inFile, err = renewed, renewed, SaveOver(r.path, renewed)
		r.use(renewed.Certificate)
	}
	if err != nil && ctx.Err() == nil && (r.retry == firstRetry || r.retry == lastRetry) {
		r.log.Warn("cannot renew the credential", "expires", r.credential.Expires.String(), "error", err)
	}
	// A clock that is ahead makes even a new credential due, and must not make us hammer the authority.
	if r.due = r.credential.RenewAfter.Time(); err == nil && time.Until(r.due) > 0 {
		r.retry = firstRetry
	} else {
		r.due, r.retry = time.Now().Round(0).Add(r.retry+rand.N(r.retry/2)), min(2*r.retry, lastRetry)
	}
}

// SaveOver spares a credential with another key, such as `join --replace` leaves while the node runs.
func SaveOver(path string, renewed member.Credential) error {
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
func sleepUntil(ctx context.Context, due time.Time, check time.Duration, isUrgent func() bool) bool {
	for time.Until(due) > 0 && ctx.Err() == nil && !isUrgent() {
		select {
		case <-ctx.Done():
		case <-time.After(min(time.Until(due), check)):
		}
	}
	return ctx.Err() == nil
}
