package fetch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/member/keyfile"
)

var errOvertaken = errors.New("another fetch may have written a newer edition")

// order keeps a fetch by name from undoing a newer edition. Each notes its edition's number among the user's Receipts before it
// writes. One that finds a higher number there than when it looked the name up has been overtaken, and begins again.
// That needs no lock, so it holds for single files, for a copy inside another, and on any disk. The zero value is for a key.
type order struct {
	edition *client.Edition
	lookUp  func() (client.Edition, error)
	note    string // the file that has the number
	before  uint32 // a number that is known to be no news
}

func newOrder(options Options) *order {
	o := &order{edition: options.Edition, lookUp: options.LookUp}
	if o.edition != nil && options.Receipts != "" {
		o.note = filepath.Join(string(options.Receipts), "edition-"+hashName(o.edition.FullName()))
		if o.edition.InDoubt { // it only adds, and a second lookup would be as slow as the first
			o.before = o.noted()
		}
	}
	return o
}

func (o *order) noted() uint32 {
	text, _ := os.ReadFile(o.note)
	number, _ := strconv.ParseUint(string(text), 10, 32) // with no note, the quorum's word is all there is
	return uint32(number)
}

func (o *order) check() error {
	if o.lookUp != nil && o.noted() > max(o.edition.Number, o.before) {
		return errOvertaken
	}
	return nil
}

// begin notes the edition, and reports whether what is on the disk may be newer: the edition is in doubt, or lies in a gap and
// is older than one that this user has fetched.
func (o *order) begin() (mayBeStale bool, _ error) {
	fetched := o.noted()
	switch err := o.check(); {
	case err != nil || o.edition == nil:
		return false, err
	case !o.edition.Confirmed && o.edition.Number < fetched:
		return true, nil
	case o.note != "" && o.edition.Number != fetched:
		_ = keyfile.Replace(o.note, fmt.Append(nil, o.edition.Number)) // the copy's receipt fails too, and that is reported
	}
	return o.edition.InDoubt, nil
}

// catchUp looks the name up again, and returns the key to fetch.
func (o *order) catchUp() (blob.Key, error) {
	o.before = o.noted()
	edition, err := o.lookUp()
	if err != nil {
		return blob.Key{}, err
	}
	o.edition = &edition
	return blob.ParseKey(edition.Key)
}

// checkMayChange comes before anything at path is replaced or removed.
func (j *job) checkMayChange(path string) error {
	if !j.mayBeStale {
		return j.order.check()
	}
	return fmt.Errorf("%w: %q may be of a newer edition than the one in reach, so it stays: try again later, or fetch to another place", client.ErrRetryLater, filepath.Join(j.root.Name(), path))
}
