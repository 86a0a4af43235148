package whole

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(300) // a fleet's heap is small, and collecting it takes a quarter of the time
	m.Run()
}
