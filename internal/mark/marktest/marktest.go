// Package marktest lets a test demand that it reaches a special case which package mark has named.
package marktest

import (
	"runtime"
	"strings"
	"sync"
	"testing"

	"driftwood/internal/mark"
)

// A need belongs to a goroutine. A simulated world runs on its test's, so the hits of parallel tests stay apart.
type need struct{ name, goroutine string }

var (
	wanted sync.Map // the names that any test has needed, so that other hits cost little
	unmet  sync.Map // of needs
)

func init() {
	mark.Observer = func(name string) {
		if _, ok := wanted.Load(name); ok {
			unmet.Delete(need{name, goroutine()})
		}
	}
}

// Need fails the test unless the calling goroutine reaches the mark between now and the test's end.
// So it goes in the subtest that plays the story, and it does not see code that runs on goroutines of its own.
func Need(t testing.TB, name string) {
	t.Helper()
	n := need{name, goroutine()}
	wanted.Store(name, true)
	unmet.Store(n, true)
	t.Cleanup(func() {
		t.Helper()
		if _, missed := unmet.LoadAndDelete(n); missed && !t.Skipped() {
			t.Errorf("it never reached the mark %q", name)
		}
	})
}

// goroutine returns the caller's number, which the runtime tells only at the top of a stack: "goroutine 7 [running]:".
func goroutine() string {
	var top [32]byte
	return strings.Fields(string(top[:runtime.Stack(top[:], false)]))[1]
}
