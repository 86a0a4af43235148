package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"driftwood/internal/gateway/api"
	"driftwood/internal/host/folders"
	"driftwood/internal/member/enrol"
	"driftwood/internal/member/keyfile"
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

func TestWhatCouldBeMisreadIsRefused(t *testing.T) {
	for config, want := range map[string]string{
		`cache-size = "1,5GB"`: "comma", `cache-size = "1,500"`: "comma", `cache-size = "500.000"`: "whole", `cache-size = 500.000`: "whole",
		`cache-size = [1, 5]`: "cache-size", `upload-limit = "10Mb"`: "bits", `download-limit = "10 mbit"`: "bits",
		`data = "D:\node"`: "single quotes", `data = "$HOME/data"`: "not expanded", `data = '%AppData%\data'`: "not expanded",
		`data = "~ann/data"`: "not expanded", `data = "/data "`: "space", `data = ["a", "b"]`: "one path", `[data]`: "one path", `config = "other"`: "no setting",
	} {
		if _, err := parseNode(t, config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", config, err)
		}
	}
	if s, err := parseNode(t, "cache-size = ' 1.5 gb'\nupload-limit = '2MB'\njoin = []"); err != nil || s.CacheSize != 1.5e9 || s.UploadLimit != 2e6 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestAPathInTheFileDoesNotFollowTheCurrentFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	s, err := parseNode(t, `data = "disk"`)
	if want := filepath.Join(folders.Default().Settings, "disk"); err != nil || s.Data != want {
		t.Errorf("the data is in %s, and not %s: %v", s.Data, want, err)
	}
	os.Mkdir("disk", 0o700)
	if s, err := parseNode(t, `data = "disk"`); err == nil {
		t.Errorf("it would start on the empty %s, though the current folder has what may have been meant", s.Data)
	}
}

func TestFilesAreReadAsWindowsSavesThem(t *testing.T) {
	dir := t.TempDir()
	authority, path := filepath.Join(dir, "authority"), filepath.Join(dir, "credential")
	for _, args := range [][]string{{"authority", "init", authority}, {"authority", "issue", authority, "--campus", "north", "--out", path}} {
		if err := run(t.Context(), args); err != nil {
			t.Fatal(err)
		}
	}
	credential, _ := os.ReadFile(path)
	for _, charset := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		saved := func(text string) []byte {
			data, _ := charset.NewEncoder().Bytes([]byte(strings.ReplaceAll(text, "\n", "\r\n")))
			return data
		}
		if s, err := parseNode(t, string(saved("data = 'größe'\n"))); err != nil || filepath.Base(s.Data) != "größe" {
			t.Errorf("the config in %v: %q, %v", charset, s.Data, err)
		}
		os.WriteFile(path, saved(string(credential)), 0o600)
		if _, err := keyfile.Load(path); err != nil {
			t.Errorf("the credential in %v: %v", charset, err)
		}
		os.WriteFile(filepath.Join(dir, api.TokenFile), saved("SECRET\n"), 0o600)
		if token, err := api.LoadToken(dir); token != "SECRET" {
			t.Errorf("the token in %v: %q, %v", charset, token, err)
		}
	}
}

func TestVariablesMayHaveWindowsLineEnds(t *testing.T) {
	data := t.TempDir()
	t.Setenv("DRIFTWOOD_DATA", data+"\r")
	t.Setenv("DRIFTWOOD_TOKEN", "\uFEFFSECRET\r")
	if s, err := parseNode(t, ""); s.Data != data {
		t.Errorf("the data is in %q, %v", s.Data, err)
	}
	line, err := newParser().Parse([]string{"put", "-"})
	if err != nil {
		t.Fatal(err)
	}
	if token := line.Selected().Target.Interface().(putCommand).Token; token != "SECRET" {
		t.Errorf("the token is %q", token)
	}
}

func TestAnInvitationSurvivesMail(t *testing.T) {
	sent := enrol.Token{Server: "127.0.0.1:7472"}
	text := sent.String()
	if got, err := enrol.ParseToken("\uFEFF" + text[:40] + "\r\n " + text[40:]); got != sent {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestSettingsThatAnEditorHasMisnamedStopTheNode(t *testing.T) {
	for name, stops := range map[string]bool{"config.toml.txt": true, "config.toml.toml": true, "config.txt": true, "config.toml.bak": false} {
		t.Setenv(folders.HomeVariable, t.TempDir())
		os.WriteFile(filepath.Join(filepath.Dir(folders.Default().Config()), name), []byte("private = true"), 0o600)
		if _, err := newParser().Parse([]string{"node"}); (err != nil) != stops || stops && !strings.Contains(err.Error(), name) {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestADamagedTokenIsReplaced(t *testing.T) {
	for _, damaged := range []string{"\x00\x00\x00", "AB\x00\x00", "\xff\xff\xff"} {
		dir := t.TempDir()
		os.WriteFile(filepath.Join(dir, api.TokenFile), []byte(damaged), 0o600)
		token, err := api.LoadToken(dir)
		if kept, _ := os.ReadFile(filepath.Join(dir, api.TokenFile)); len(token) < 20 || string(kept) != token+"\n" {
			t.Errorf("%q became %q, %v", damaged, kept, err)
		}
	}
}

func TestABadValueIsTracedToTheFile(t *testing.T) {
	const config = `log-level = "loud"`
	if _, err := parseNode(t, config); err == nil || !strings.Contains(err.Error(), "config.toml") {
		t.Error(err)
	}
	if _, err := parseNode(t, config, "--log-level", "warn"); err != nil {
		t.Error("a flag does not overrule it:", err)
	}
}
