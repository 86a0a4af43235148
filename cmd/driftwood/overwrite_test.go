package main

import (
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/host/folders"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member/keyfile"
)

func TestIssueOverwritesNothing(t *testing.T) {
	t.Parallel()
	m, other := members{localtest.Start(t, 1), t}, t.TempDir()
	credential, notes := filepath.Join(other, "lab.credential"), filepath.Join(other, "notes")
	m.expect(0, "", "authority", "init", other)
	if err := os.WriteFile(notes, []byte("mine"), 0o600); err != nil {
		t.Fatal(err)
	}
	id := m.expect(0, "", "authority", "issue", other, "--campus", "north", "--out", credential)
	for _, taken := range []string{credential, notes} {
		m.expect(exitFailed, "exists", "authority", "issue", other, "--campus", "north", "--out", taken)
	}
	m.expect(0, "", "authority", "issue", m.AuthorityDir(), "--campus", "north", "--out", credential)
	if kept, err := keyfile.Load(credential + "." + id); err != nil || kept.ID.String() != id {
		t.Errorf("the other network's credential was not set aside: %v", err)
	}
}

func TestRootLeavesNoFilesInTheServicesFolder(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a folder away")
	}
	m, home := members{localtest.Start(t, 1), t}, t.TempDir()
	server, _ := m.serveAuthority()
	token := m.expect(0, "dw1_", "authority", "invite", m.AuthorityDir(), "--campus", "north", "--server", server)
	data := filepath.Join(home, "data")
	if os.Mkdir(data, 0o700) != nil || os.Chown(data, 64999, 64999) != nil {
		t.Fatal("cannot make the service's folder")
	}
	t.Setenv(folders.HomeVariable, home)
	t.Setenv("DRIFTWOOD_API", m.Nodes()[0].API) // which is taken, so that a node that does start ends
	m.expect(0, "systemctl start", "join", token)
	m.expect(exitFailed, "another account", "node")
	if files, err := os.ReadDir(data); len(files) > 0 || err != nil {
		t.Errorf("it has %v, %v", files, err)
	}
}
