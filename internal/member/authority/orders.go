package authority

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/ring"
)

// Order signs an order and keeps it. Given the same one again it returns what it signed before, so a
// command can be repeated until some node has taken it.
func (a *Authority) Order(order member.Order, now time.Time) (member.Order, error) {
	order = a.issuer.Order(order, now)
	path := a.orderPath(order)
	text, err := createOrRead(path, order.Marshal())
	if err != nil {
		return member.Order{}, fmt.Errorf("cannot record the order: %w", err)
	}
	order, ok := a.Network().ParseOrder(text)
	if !ok {
		return member.Order{}, fmt.Errorf("%s is damaged: remove it and try again", path)
	}
	return order, nil
}

// Give signs a revocation or a takedown, and has deliver hand it to a node. If that is surely refused, a new order is forgotten.
func (a *Authority) Give(order member.Order, now time.Time, deliver func(member.Order) (refused bool, _ error)) error {
	_, err := os.Stat(a.orderPath(order))
	isNew := errors.Is(err, fs.ErrNotExist)
	if order, err = a.Order(order, now); err != nil {
		return err
	}
	switch refused, err := deliver(order); {
	case err == nil:
		return a.NoteGiven(order)
	case refused && isNew:
		return errors.Join(err, os.Remove(a.orderPath(order)))
	default:
		return err
	}
}

// NoteGiven records that a node has had an order. One that was only signed may never have arrived, and been thought better of.
func (a *Authority) NoteGiven(order member.Order) error {
	if _, err := createOrRead(a.givenPath(order), nil); err != nil {
		return fmt.Errorf("the order stands, but that cannot be recorded: %w", err)
	}
	return nil
}

// WasGiven reports whether NoteGiven has recorded an order.
func (a *Authority) WasGiven(order member.Order) bool {
	_, err := os.Stat(a.givenPath(order))
	return err == nil
}

func (a *Authority) givenPath(order member.Order) string {
	return filepath.Join(a.dir, "given", filepath.Base(a.orderPath(order)))
}

// HasRevoked reports whether it has signed the order that expels a member.
func (a *Authority) HasRevoked(id ring.ID) (bool, error) {
	_, err := os.Stat(a.orderPath(member.Revocation(id)))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Found signs the order that founds the network, and has deliver put it where the first node will find
// it. Once that has succeeded it never does so again. A deliver that fails must leave no trace of the order.
func (a *Authority) Found(now time.Time, deliver func(member.Order) error) error {
	order := a.issuer.Order(member.Order{Kind: member.Found}, now)
	path := a.orderPath(order)
	if err := keyfile.Create(path, order.Marshal()); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("network %v has been founded, and a second founding would deny its blobs: start further nodes with --join", a.Network())
	} else if err != nil {
		return fmt.Errorf("cannot record the founding: %w", err)
	}
	if err := deliver(order); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// LastWriteOff is the latest date on a write-off that it has kept, or the zero time.
func (a *Authority) LastWriteOff() (last time.Time) {
	dir := filepath.Join(a.dir, "orders")
	entries, _ := os.ReadDir(dir) // there may be none
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), "write-off-") {
			continue
		}
		text, _ := os.ReadFile(filepath.Join(dir, entry.Name())) // one that cannot be read is as one that was lost
		if order, ok := a.Network().ParseOrder(text); ok && order.Time().After(last) {
			last = order.Time()
		}
	}
	return last
}

// Standing returns the orders that it has signed about members and blobs, and last the one that founded the network.
func (a *Authority) Standing() ([]member.Order, error) {
	dir := filepath.Join(a.dir, "orders")
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var standing, founding []member.Order
	for _, entry := range entries {
		text, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		switch order, ok := a.Network().ParseOrder(text); {
		case ok && order.Kind == member.Found:
			founding = append(founding, order)
		case strings.HasPrefix(entry.Name(), "revoke"), strings.HasPrefix(entry.Name(), "takedown"):
			if !ok {
				return nil, fmt.Errorf("%s is damaged: remove it, and give that order again", filepath.Join(dir, entry.Name()))
			}
			standing = append(standing, order)
		}
	}
	return append(standing, founding...), nil
}

func (a *Authority) orderPath(order member.Order) string {
	name := strings.ReplaceAll(order.String(), " ", "-")
	if kind := order.Kind; kind == member.WriteOff || kind == member.LegacyWriteOff || kind == member.Vouch || kind == member.RollCall || kind == member.StandingVouch { // these are given again and again
		verb, _, _ := strings.Cut(order.String(), " ")
		name = fmt.Sprintf("%s-%s-%v", verb, order.Time().Format("20060102T150405.000Z"), order.Node())
	}
	if order.IsTakedown() && len(order.Keys()) > 1 { // too many for a name
		name = fmt.Sprintf("takedowns-%v", blob.KeyOf([]byte(name)))
	}
	return filepath.Join(a.dir, "orders", name)
}

// createOrRead returns the content of the file, which is the given one unless there was one already.
func createOrRead(path string, content []byte) ([]byte, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = keyfile.Create(path, content); err == nil || errors.Is(err, fs.ErrExist) {
			return os.ReadFile(path)
		}
	}
	return text, err
}

// KeepPlan records which keys an erasure is of, for they cannot be listed again once it has begun.
func (a *Authority) KeepPlan(subject string, plan any) error {
	text, err := json.Marshal(plan)
	if err != nil {
		return err
	}
	return keyfile.Replace(a.planPath(subject), text)
}

// Plan reads what KeepPlan has recorded, if anything.
func (a *Authority) Plan(subject string, plan any) error {
	text, err := os.ReadFile(a.planPath(subject))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(text, plan)
}

func (a *Authority) planPath(subject string) string {
	return filepath.Join(a.dir, "plans", fmt.Sprintf("%x", sha256.Sum256([]byte(subject))))
}
