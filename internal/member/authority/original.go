package authority

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"driftwood/internal/host/fileid"
	"driftwood/internal/host/filelock"
	"driftwood/internal/host/seal"
	"driftwood/internal/member/keyfile"
)

// A backup lacks the later members, and may lack the founding. So Init leaves two seals that only its own folder bears.
// A restore breaks them, and so does a reboot, which nothing can tell from the restore of an image.
const (
	originalSeal = "original"
	// unfoundedFile is deleted by the founding, so a restore in place must make it anew. Its seal has the same name.
	unfoundedFile = "unfounded"
	// tallySeal has a byte for each line of the list of members, which keeps its identity if an older one is written over it.
	tallySeal = "members"
	// servingSeal is locked while a server admits members from this folder.
	servingSeal = "serving"
)

// ErrMayBeACopy is why the folder's records prove nothing without the operator's word.
var ErrMayBeACopy = errors.New("the authority's folder may be an old copy, since it was copied, restored or altered, its machine has rebooted, or its tokens are not being redeemed here")

func (a *Authority) sealOriginal() error {
	unfounded := filepath.Join(a.dir, unfoundedFile)
	if _, err := createOrRead(filepath.Join(a.dir, logFile), nil); err != nil {
		return err
	}
	if err := keyfile.Replace(unfounded, nil); err != nil {
		return err
	}
	text, err := a.origin()
	return errors.Join(err, a.seal(unfounded), os.WriteFile(a.sealPath(originalSeal), []byte(text), 0o600), os.WriteFile(a.sealPath(tallySeal), nil, 0o600))
}

// tally counts a line once it is in the list of members. A folder that has no tally is no original anyway.
func (a *Authority) tally() error {
	file, err := os.OpenFile(a.sealPath(tallySeal), os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = file.WriteString(".")
	return errors.Join(err, file.Close())
}

// origin changes if the key is written over, or if the list of members is replaced by another file.
func (a *Authority) origin() (string, error) {
	key, keyErr := seal.Of(filepath.Join(a.dir, keyFile))
	members, err := fileid.At(filepath.Join(a.dir, logFile))
	return key + " " + string(members), errors.Join(keyErr, err)
}

// IsOriginal reports whether the folder is proved to be the one that Init made, so that MayStore lacks nobody.
func (a *Authority) IsOriginal() bool { return a.IsUncopied() && !a.admitsElsewhere() }

// IsUncopied reports whether the folder is proved to be the one that Init made, though a server may run on a copy.
func (a *Authority) IsUncopied() bool {
	given, _ := os.ReadFile(a.sealPath(originalSeal)) // what cannot be read matches nothing
	current, err := a.origin()
	tally, tallyErr := os.ReadFile(a.sealPath(tallySeal)) // before the list, which others may be adding to
	members, listErr := os.ReadFile(filepath.Join(a.dir, logFile))
	return errors.Join(err, tallyErr, listErr) == nil && string(given) == current && bytes.Count(members, []byte("\n")) >= len(tally)
}

// Serving marks the folder as the one that admits members, until the result is closed or the process ends.
func (a *Authority) Serving() (io.Closer, error) {
	file, err := os.OpenFile(a.sealPath(servingSeal), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.Lock(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// admitsElsewhere reports whether a server may run on a copy: the folder has invited machines to store,
// and is not being served now, or has never redeemed a token.
func (a *Authority) admitsElsewhere() bool {
	entries, err := os.ReadDir(filepath.Join(a.dir, "invitations"))
	invited, redeemed := err != nil && !errors.Is(err, fs.ErrNotExist), false
	for _, entry := range entries {
		dir := filepath.Join(a.dir, "invitations", entry.Name())
		terms, err := readInvitation(filepath.Join(dir, "terms"), "it was withdrawn")
		invited, redeemed = invited || err != nil || terms.MayStore, redeemed || err == nil && spent(dir, terms.Uses) > 0
	}
	return invited && !(redeemed && a.isServed())
}

func (a *Authority) isServed() bool {
	claim, err := a.Serving()
	if err == nil {
		defer claim.Close()
	}
	return errors.Is(err, filelock.ErrLocked)
}
