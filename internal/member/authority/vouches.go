package authority

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// StandingVouches names all that it has signed, withdrawn or not.
func (a *Authority) StandingVouches() (names []int64, _ error) {
	folder := os.DirFS(a.dir)
	paths, _ := fs.Glob(folder, "orders/standing-*") // fails only for a bad pattern
	for _, path := range paths {
		text, err := fs.ReadFile(folder, path)
		if err != nil {
			return nil, err
		}
		order, ok := a.Network().ParseOrder(text)
		if !ok {
			return nil, fmt.Errorf("%s is damaged: remove it, and try again", filepath.Join(a.dir, path))
		}
		names = append(names, order.Issued)
	}
	return names, nil
}
