package whole

import (
	"fmt"
	"time"
)

// AwaitTurns runs until the newcomers of a boom have all become keepers, and the lists have followed. If none waits, it lets no time pass.
func (w *World) AwaitTurns() error {
	const longest, following = 8 * time.Minute, 45 * time.Second
	check := func() error {
		if waiting := w.Select(func(m *Machine) bool { return m.Serving() && m.Process.Storage.Role.AwaitsTurn() }); len(waiting) > 0 {
			return fmt.Errorf("%d machines still wait to keep", len(waiting))
		}
		return nil
	}
	if check() == nil {
		return nil
	}
	err := w.Await(longest, check)
	w.Run(following)
	return err
}
