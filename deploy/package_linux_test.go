package deploy_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

// install builds this platform's package and unpacks it under a new root. The package's scripts would
// change this machine's accounts and services, so they are only parsed.
func install(t *testing.T) (root string) {
	dir := t.TempDir()
	const script = `../tools/dist "$1/dist" "linux/$2"; cd "$1/dist"; sha256sum --check SHA256SUMS
		dpkg-deb --raw-extract *.deb ../root; sh -n ../root/DEBIAN/postinst; sh -n ../root/DEBIAN/prerm`
	output, err := exec.Command("sh", "-ec", script, "sh", dir, runtime.GOARCH).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return filepath.Join(dir, "root")
}

func TestThePackagedProgramPutsAndGets(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the package, and starts real processes")
	}
	root := install(t)
	t.Chdir(root)
	for path, want := range map[string]string{
		"lib/systemd/system/driftwood.service":           `ExecStart="/usr/bin/driftwood" node`,
		"lib/systemd/system/driftwood.socket":            "ListenStream=",
		"lib/systemd/system/driftwood-door.service":      "authority serve /var/lib/driftwood-door",
		"usr/share/doc/driftwood/notices.txt":            "Mozilla Public License",
		"usr/share/doc/driftwood/README.md":              "# Driftwood",
		"usr/share/doc/driftwood/docs/guide/recovery.md": "vouch",
	} {
		text, err := os.ReadFile(path)
		if !strings.Contains(string(text), want) || strings.Contains(string(text), "{{") {
			t.Errorf("%s lacks %q, or is still a template: %v", path, want, err)
		}
	}

	ctx, program := localtest.Context(t), localtest.Program(filepath.Join(root, "usr/bin/driftwood"))
	network, err := localnet.Open(ctx, string(program), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	for i := range 4 {
		if _, err := network.Add(ctx, localnet.Spec{Name: fmt.Sprint("lab-", i), Campus: "north"}); err != nil {
			t.Fatal(err)
		}
	}
	nodes, patience := network.Nodes(), localtest.Patience.String()
	put := program.Run(t, "a lecture", "put", "-", "--retry", patience, "--api", nodes[0].API)
	got := program.Run(t, "", "get", strings.TrimSpace(put.Stdout), "--retry", patience, "--api", nodes[3].API)
	if put.Code != 0 || got.Stdout != "a lecture" {
		t.Errorf("put: %+v\nget: %+v", put, got)
	}
}
