package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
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

func (a *Authority) orderPath(order member.Order) string {
	return filepath.Join(a.dir, "orders", strings.ReplaceAll(order.String(), " ", "-"))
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
