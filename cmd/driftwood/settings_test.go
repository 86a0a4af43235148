package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/internal/host/folders"
)

func parseNode(t *testing.T, config string, args ...string) (nodeSettings, error) {
	t.Setenv(folders.HomeVariable, t.TempDir())
	os.WriteFile(folders.Default().Config(), []byte(config), 0o600)
	line, err := newParser().Parse(append([]string{"node"}, args...))
	if err != nil {
		return nodeSettings{}, err
	}
	return line.Selected().Target.Interface().(nodeCommand).nodeSettings, nil
}

func TestFlagsBeatTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	t.Setenv("DRIFTWOOD_STORE_SIZE", "2")
	t.Setenv("DRIFTWOOD_LOG_LEVEL", "warn")
	const config = `
		store-size = 1
		cache-size = "1KiB"
		log-level = "debug"
		always-on = true
		join = ["192.0.2.1:7471", "[2001:db8::1]:7471"]`
	s, err := parseNode(t, config, "--log-level=error")
	if err != nil || s.LogLevel.String() != "ERROR" || s.StoreSize != 2 || s.CacheSize != 1024 || !s.AlwaysOn || len(s.Join) != 2 ||
		s.Credential != folders.Default().Credential() || s.Data != folders.Default().Data {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestANodeInAFolderOfItsOwnIgnoresTheMachinesFile(t *testing.T) {
	if s, err := parseNode(t, `join = ["192.0.2.1:7471"]`, "--data", t.TempDir()); err != nil || len(s.Join) > 0 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestMistakesInTheFileAreNamed(t *testing.T) {
	for config, want := range map[string]string{`store_size = 1`: "store_size", `store-size = "plenty"`: "plenty", `join = [`: "config.toml"} {
		if _, err := parseNode(t, config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", config, err)
		}
	}
	if _, err := parseNode(t, "", "--config", filepath.Join(t.TempDir(), "absent")); err == nil {
		t.Error("a missing --config was passed over")
	}
}
