package authority

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
)

// Order is Sign for an order that names no list.
func (a *Authority) Order(order member.Order, now time.Time) (member.Order, error) {
	writ, err := a.Sign(member.Writ{Order: order}, now)
	return writ.Order, err
}

// Sign signs an order and keeps it, for good. Given the same one again it returns what it signed before, so a
// command can be repeated.
func (a *Authority) Sign(writ member.Writ, now time.Time) (member.Writ, error) {
	writ.Order = a.issuer.Order(writ.Order, now)
	path := a.orderPath(writ.Order)
	if _, err := createOrRead(path, writ.Marshal()); err != nil {
		return member.Writ{}, fmt.Errorf("cannot record the order: %w", err)
	}
	return a.Kept(filepath.Base(path))
}

// Kept returns the order that it has signed under a name.
func (a *Authority) Kept(name string) (member.Writ, error) {
	path := filepath.Join(a.dir, "orders", name)
	text, err := os.ReadFile(path)
	if err != nil {
		return member.Writ{}, unreadable(err)
	}
	writ, ok := a.Network().ParseWrit(text)
	if !ok {
		return member.Writ{}, fmt.Errorf("%s is damaged: put that one file back from a backup, or else remove it and give that order again before any other", path)
	}
	return writ, nil
}

// Found signs the order that founds the network, and has deliver put it where the first node will find
// it. Once that has succeeded it never does so again. A deliver that fails must leave no trace of the order.
// A folder that may be a copy from before a founding takes the operator's word that it is not.
func (a *Authority) Found(now time.Time, notRestored bool, deliver func(member.Order) error) error {
	order := a.issuer.Order(member.Order{Kind: member.Found}, now)
	path, unfounded := a.orderPath(order), filepath.Join(a.dir, unfoundedFile)
	if _, err := os.Stat(path); err != nil && !notRestored && !a.isSealed(unfounded) {
		return fmt.Errorf("%w, and a second founding would deny the network's blobs: if it has never been founded, add --not-restored; else start nodes with --join", ErrMayBeACopy)
	}
	if err := keyfile.Create(path, order.Marshal()); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("network %v has been founded, and a second founding would deny its blobs: start further nodes with --join", a.Network())
	} else if err != nil {
		return fmt.Errorf("cannot record the founding: %w", err)
	}
	if err := deliver(order); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return os.RemoveAll(unfounded)
}

// WriteOffs returns all that it has signed.
func (a *Authority) WriteOffs() ([]member.Order, error) { return a.signed("write") }

// Quotas returns all that it has signed.
func (a *Authority) Quotas() ([]member.Order, error) { return a.signed("quota") }

// StandingVouches names all that it has signed, withdrawn or not.
func (a *Authority) StandingVouches() (names []int64, _ error) {
	orders, err := a.signed("standing")
	for _, order := range orders {
		names = append(names, order.Issued)
	}
	return names, err
}

// Final returns the names of its revocations, takedowns, withdrawals, lapses, quotas, waits, retirements and orders about keys, sorted. Those mean the same whenever they are given,
// so every node must have them. A vouch or a write-off is the operator's word about one moment, and is not among them.
func (a *Authority) Final() ([]string, error) {
	return a.namesIn("", "revoke", "revocations", "lapse", "takedown", "takedowns", "withdrawal", "door", "rekey", "quota", "wait", "retire")
}

// signed returns every order whose name begins with one of some words, or an error: an order that cannot be read still binds.
func (a *Authority) signed(words ...string) (orders []member.Order, _ error) {
	names, err := a.namesIn("", words...)
	for _, name := range names {
		writ, err := a.Kept(name)
		if err != nil {
			return nil, err
		}
		orders = append(orders, writ.Order)
	}
	return orders, err
}

// namesIn lists the orders whose names begin with one of some words, sorted. The folder is "" or endedDir.
func (a *Authority) namesIn(dir string, words ...string) (names []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(a.dir, "orders", dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, unreadable(err)
	}
	for _, entry := range entries {
		if first, _, _ := strings.Cut(entry.Name(), "-"); slices.Contains(words, first) {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

func unreadable(err error) error {
	return fmt.Errorf("cannot read the authority's earlier orders: %w: all of its folder must be readable by this account, also what was made under sudo", err)
}

func (a *Authority) orderPath(order member.Order) string {
	name := order.Name()
	switch order.Kind {
	case member.WriteOff, member.LegacyWriteOff, member.Vouch, member.RollCall, member.StandingVouch,
		member.Abandon, member.Replace, member.Afresh, member.Summons: // these are given again and again
		verb, _, _ := strings.Cut(order.String(), " ")
		name = fmt.Sprintf("%s-%s-%v", verb, order.Time().Format("20060102T150405.000Z"), order.Node())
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
