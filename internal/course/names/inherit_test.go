package names

import (
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
)

func TestANodeNeverGoesBackAnEditionWhenItChangesFolders(t *testing.T) {
	inWorld(t, func(w world) {
		alice, behind, alsoBehind, ahead, empty := w.member(true), w.member(false), w.member(false), w.member(false), w.member(false)
		w.publish(alice, algebra, 1)
		w.expectAt(behind, algebra, 1, true)
		w.expectAt(alsoBehind, algebra, 1, true)
		w.publish(alice, algebra, 2)
		w.expectAt(ahead, algebra, 2, true)
		w.Before(func(coursetest.Call) error { return client.ErrRetryLater })
		for to, from := range map[*Registry]*Registry{behind: ahead, empty: ahead, ahead: alsoBehind} {
			if err := to.Inherit(w.Context(), from); err != nil {
				w.Fatal(err)
			}
			w.expectAt(New(to.Config), algebra, 2, false)
		}
	})
}
