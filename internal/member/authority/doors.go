package authority

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// DoorFile is all that changes in a door's folder when its key is replaced.
	DoorFile = "door.key"
	doorType = "DRIFTWOOD DOOR KEY 1"
	movedDir = "moved"
	// syncsAtOnce lets the disk take the records of a consortium in batches.
	syncsAtOnce = 64
)

func isDoor(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, DoorFile))
	return err == nil
}

// IsDoor reports whether the folder has only a door key. It can then invite, admit and renew readers, and sign nothing else.
func (a *Authority) IsDoor() bool { return a.issuer == nil }

// OpenToAdmit takes up the root's folder or a door's.
func OpenToAdmit(dir string) (*Authority, error) {
	if !isDoor(dir) {
		return Open(dir)
	}
	path := filepath.Join(dir, DoorFile)
	if _, err := os.Lstat(filepath.Join(dir, keyFile)); err == nil {
		return nil, fmt.Errorf("%s has both the root key and a door key: keep the root's folder off the server, and %s in a folder of its own", dir, DoorFile)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the door key: %w", err)
	}
	signer, ok := parseDoor(text)
	if !ok {
		return nil, fmt.Errorf("%s is damaged, or from a newer Driftwood: restore it from a backup, or make the next with `driftwood authority door`", path)
	}
	door := &Authority{dir: dir, spent: map[string]int{}, signer: signer}
	return door, door.keep(signer.Doors) // so that it is given to a node that lacks it
}

func marshalDoor(s member.Signer) []byte {
	var w wire.Writer
	w.Raw(s.Network[:])
	w.Raw(s.Secret[:])
	w.Raw(s.Key.Seed())
	w.Raw(s.Readers[:])
	w.Raw(s.Doors.Marshal())
	return pem.EncodeToMemory(&pem.Block{Type: doorType, Bytes: w, Headers: map[string]string{"Network": s.Network.String(), "Door": fmt.Sprint(s.Number)}})
}

func parseDoor(text []byte) (s member.Signer, ok bool) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != doorType {
		return s, false
	}
	var seed [ed25519.SeedSize]byte
	r := wire.NewReader(block.Bytes)
	r.Fill(s.Network[:])
	r.Fill(s.Secret[:])
	r.Fill(seed[:])
	r.Fill(s.Readers[:])
	s.Doors, ok = s.Network.ParseOrder(r.Rest())
	s.Number, s.Key = s.Doors.Doors().Latest, ed25519.NewKeyFromSeed(seed[:])
	listed, isListed := s.Doors.Doors().Key(s.Number)
	return s, ok && isListed && listed == member.PublicKeyOf(s.Key)
}

func (a *Authority) keep(order member.Order) error {
	if _, err := createOrRead(a.orderPath(order), order.Marshal()); err != nil {
		return fmt.Errorf("cannot record the order: %w", err)
	}
	return nil
}

// Doors is what the folder knows of the doors. One that was restored may not know the latest.
func (a *Authority) Doors() (member.Doors, error) {
	keys, err := a.keyring("door")
	return keys.Doors, err
}

// keyring has taken the orders about doors, and those about members' keys whose names begin in some way.
func (a *Authority) keyring(prefix string) (keys member.Keyring, _ error) {
	names, err := a.namesIn("", "door", "rekey")
	for _, name := range names {
		if strings.HasPrefix(name, "door") || strings.HasPrefix(name, prefix) {
			writ, err := a.Kept(name)
			if err != nil {
				return keys, err
			}
			keys.Take(writ.Order)
		}
	}
	return keys, err
}

// A Handout is a door that has been made.
type Handout struct {
	Order member.Order
	Moved int // the open invitations for readers that it has taken over
}

// Heard is what the network's orders say, which a folder that was restored may lack.
type Heard struct {
	member.Doors
	Revoked []ring.ID
}

// HandOut puts the next door key in a folder: a new one, or else that of a door which was not stolen, whose tokens then go on.
func (a *Authority) HandOut(out string, stolen bool, heard Heard, now time.Time) (Handout, error) {
	doors, err := a.Doors()
	if err != nil {
		return Handout{}, err
	}
	switch doors = doors.Merge(heard.Doors); {
	case doors.Latest >= member.MaxDoors:
		return Handout{}, fmt.Errorf("all %d door keys have been handed out: keep the last, or serve the root's folder, and if the last was stolen end it with `driftwood authority door DIR --stolen`", member.MaxDoors)
	case stolen:
		doors.Ended = doors.Latest
	}
	if err := a.checkPlaceForDoor(out, stolen, doors); err != nil {
		return Handout{}, err
	}
	door := &Authority{dir: out, signer: a.issuer.Door(doors.Latest+1, doors.Ended, now)}
	if err := keyfile.Replace(filepath.Join(out, DoorFile), marshalDoor(door.signer)); err != nil {
		return Handout{}, fmt.Errorf("cannot write the door key: %w", err)
	}
	if err := a.keep(door.signer.Doors); err != nil {
		return Handout{}, fmt.Errorf("%w: repeat the command before you use %s", err, out)
	}
	moved, err := a.furnish(door, heard.Revoked, now)
	if err != nil {
		return Handout{}, fmt.Errorf("cannot copy the readers' records to %s, so put that right and repeat the command: %w", out, err)
	}
	return Handout{door.signer.Doors, moved}, nil
}

// EndDoors signs the order that ends every door so far, and hands out none.
func (a *Authority) EndDoors(heard member.Doors, now time.Time) (member.Order, error) {
	doors, err := a.Doors()
	if err != nil {
		return member.Order{}, err
	}
	latest := doors.Merge(heard).Latest
	if latest == 0 {
		return member.Order{}, errors.New("no door key has been handed out, so there is none to end")
	}
	return a.Order(a.issuer.Door(latest, latest, now).Doors, now)
}

func (a *Authority) checkPlaceForDoor(out string, stolen bool, doors member.Doors) error {
	if way, err := filepath.Rel(out, a.dir); err == nil && filepath.IsLocal(way) {
		return fmt.Errorf("%s holds the root, which must not go to the server: name a new folder", out)
	}
	entries, err := os.ReadDir(out)
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && len(entries) == 0:
		return nil
	case err != nil:
		return fmt.Errorf("cannot make a door there: %w", err)
	case !isDoor(out):
		return fmt.Errorf("%s is not empty, and is no door: name a new folder", out)
	}
	switch old, err := OpenToAdmit(out); {
	case err != nil:
		return err
	case old.Network() != a.Network():
		return fmt.Errorf("%s is a door of another network, %v: name a new folder", out, old.Network())
	case stolen, doors.HasEnded(old.signer.Number):
		return fmt.Errorf("the thief may have added tokens to %s: name a new folder", out)
	}
	return nil
}

// furnish gives a door what it needs to take over the root's readers. To the door all revocations have ended, since it gives none to a node.
func (a *Authority) furnish(door *Authority, revoked []ring.ID, now time.Time) (moved int, _ error) {
	ended := filepath.Join("orders", endedDir)
	for _, part := range []struct{ from, to, prefix string }{
		{"campuses", "campuses", ""}, {"members", "members", ""}, {barredDir, barredDir, ""}, {"orders", ended, "revo"}, {ended, ended, "revo"},
	} {
		if err := copyFiles(filepath.Join(a.dir, part.from), filepath.Join(door.dir, part.to), part.prefix); err != nil {
			return 0, err
		}
	}
	if err := errors.Join(door.NoteRevoked(revoked), a.noteLastDoor(door.dir)); err != nil {
		return 0, err
	}
	dirs, err := a.openInvitations(now, Invitation.isForReaders)
	for _, dir := range dirs {
		if err := a.move(dir, door); err != nil {
			return moved, err
		}
		moved++
	}
	return moved, err
}

// NoteRevoked has a server renew some members no more. The name of each file says all.
func (a *Authority) NoteRevoked(ids []ring.ID) error {
	for _, id := range ids {
		if _, err := createOrRead(filepath.Join(a.dir, "orders", endedDir, member.Revocation(id).Name()), nil); err != nil {
			return err
		}
	}
	return nil
}

// move leaves an invitation open in one folder only, so that no use is spent twice. One that was on hold stays so.
func (a *Authority) move(dir string, door *Authority) error {
	wasSealed := a.isSealed(dir)
	aside, to := filepath.Join(a.dir, movedDir, filepath.Base(dir)), filepath.Join(door.dir, "invitations", filepath.Base(dir))
	if err := errors.Join(os.MkdirAll(filepath.Dir(aside), 0o700), os.Rename(dir, aside)); err != nil {
		return err
	}
	if err := copyFiles(aside, to, ""); err != nil {
		return errors.Join(err, os.RemoveAll(to), os.Rename(aside, dir))
	}
	if err := keyfile.SyncFolder(filepath.Dir(dir)); err != nil || !wasSealed {
		return err
	}
	return door.seal(to)
}

// copyFiles copies those whose names begin in some way, unless they are there already.
func copyFiles(from, to, prefix string) error {
	entries, err := os.ReadDir(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var copying errgroup.Group
	copying.SetLimit(syncsAtOnce)
	for _, entry := range entries {
		if name := entry.Name(); !entry.IsDir() && strings.HasPrefix(name, prefix) && !strings.HasPrefix(name, ".") {
			copying.Go(func() error {
				text, err := os.ReadFile(filepath.Join(from, name))
				if err == nil {
					_, err = createOrRead(filepath.Join(to, name), text)
				}
				return err
			})
		}
	}
	return errors.Join(err, copying.Wait())
}
