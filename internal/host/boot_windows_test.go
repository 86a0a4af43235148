package host

import (
	"testing"

	"golang.org/x/sys/windows/registry"
)

func TestABootKeepsItsName(t *testing.T) {
	first, err := Boot()
	if again, _ := Boot(); err != nil || first == "" || again != first {
		t.Errorf("%q, and then %q: %v", first, again, err)
	}
}

func TestAKeyThatWouldOutlastARebootIsRefused(t *testing.T) {
	const path = `Software\Driftwood-test`
	key, _, err := registry.CreateKey(registry.CURRENT_USER, path, registry.ALL_ACCESS)
	if err != nil {
		t.Fatal(err)
	}
	defer registry.DeleteKey(registry.CURRENT_USER, path)
	defer key.Close()
	if _, err := openVolatile(path); err == nil {
		t.Error("it is used")
	}
}
