package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"time"

	"driftwood/internal/host/seal"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/ring"
)

// A backup has neither the later uses of an invitation nor its withdrawal. So an invitation is honoured only while its folder bears
// the seal that this program last gave it. A restore breaks that seal. So does a reboot, which nothing can tell from the restore of an image.

var errOnHold = Refusal("this token is on hold, since the authority's machine has rebooted, or its folder was restored or altered: " +
	"ask the network's operator to run `driftwood authority reopen`, or for a new invitation")

func (a *Authority) sealPath(dir string) string {
	return filepath.Join(a.dir, "seals", filepath.Base(dir))
}

// seal needs no sync, since a crash of the machine breaks it anyway.
func (a *Authority) seal(dir string) error {
	text, err := seal.Of(dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(a.sealPath(dir)), 0o700); err != nil {
		return err
	}
	return os.WriteFile(a.sealPath(dir), []byte(text), 0o600)
}

func (a *Authority) isSealed(dir string) bool {
	given, _ := os.ReadFile(a.sealPath(dir))
	current, err := seal.Of(dir)
	return err == nil && string(given) == current
}

func usePath(dir string, use int) string { return filepath.Join(dir, "use-"+strconv.Itoa(use+1)) }

// spent counts an invitation's uses, which are numbered without gaps.
func spent(dir string, uses int) int {
	return sort.Search(uses, func(use int) bool {
		_, err := os.Stat(usePath(dir, use))
		return err != nil
	})
}

// spend takes one use of an invitation, for good. It syncs outside the lock, so that a crowd can join at once.
func (a *Authority) spend(dir string, uses int, id ring.ID) error {
	use, err := a.claimUse(dir, uses)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(use, id)
	return errors.Join(err, use.Sync(), use.Close(), keyfile.SyncFolder(dir))
}

func (a *Authority) claimUse(dir string, uses int) (*os.File, error) {
	a.spending.Lock()
	defer a.spending.Unlock()
	next := spent(dir, uses)
	if next == uses {
		return nil, refuse("this token is spent (it was for %d machine(s))", uses)
	}
	if next < a.spent[dir] { // the file system was rolled back under this process, seal and all
		if err := os.RemoveAll(a.sealPath(dir)); err != nil {
			return nil, err
		}
		delete(a.spent, dir)
	}
	if !a.isSealed(dir) {
		return nil, errOnHold
	}
	use, err := os.OpenFile(usePath(dir, next), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	a.spent[dir] = next + 1
	if err := a.seal(dir); err != nil {
		return nil, errors.Join(err, use.Close())
	}
	return use, nil
}

// OnHold returns the folders of the invitations that could be used, but for a broken seal.
func (a *Authority) OnHold(now time.Time) ([]string, error) {
	dirs, err := a.openInvitations(now, func(Invitation) bool { return true })
	return slices.DeleteFunc(dirs, a.isSealed), err
}

// openInvitations returns the folders of those of some kind that are neither spent nor expired.
func (a *Authority) openInvitations(now time.Time, isWanted func(Invitation) bool) (dirs []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(a.dir, "invitations"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		dir := filepath.Join(a.dir, "invitations", entry.Name())
		terms, err := readInvitation(filepath.Join(dir, "terms"), "it was withdrawn")
		isOpen := err == nil && !now.After(terms.RedeemBy) && spent(dir, terms.Uses) < terms.Uses
		if isOpen && isWanted(terms) {
			dirs = append(dirs, dir)
		}
	}
	return dirs, nil
}

// Reopen takes the operator's word that the folder was not restored. It returns the invitations that were on hold.
func (a *Authority) Reopen(now time.Time) ([]string, error) {
	dirs, err := a.OnHold(now)
	for _, dir := range dirs {
		err = errors.Join(err, a.seal(dir))
	}
	return dirs, err
}
