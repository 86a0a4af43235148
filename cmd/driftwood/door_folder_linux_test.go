package main

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
)

func (m members) doorFolder() string {
	m.Helper()
	dir := filepath.Join(m.TempDir(), "door")
	root, err := authority.Open(m.AuthorityDir())
	if err == nil {
		_, err = root.HandOut(dir, false, authority.Heard{}, time.Now())
	}
	if err != nil {
		m.Fatal(err)
	}
	return dir
}

func TestRootWritesNoBarIntoTheFolderOfAnotherAccountsDoor(t *testing.T) {
	t.Parallel()
	m, node := members{localtest.Start(t, 0), t}, httptest.NewServer(new(clerk))
	defer node.Close()
	door := m.doorFolder()
	if err := os.Chown(door, 65534, 65534); err != nil {
		t.Skip("only root can do this:", err)
	}
	m.expect(exitUsage, "another account's", "authority", "revoke", m.AuthorityDir(), "--person", "ada", "--door", door, "--api", node.URL)
}

func TestADoorLearnsTheRevocationsThatItsNodeHas(t *testing.T) {
	t.Parallel()
	door, err := authority.OpenToAdmit(members{localtest.Start(t, 0), t}.doorFolder())
	if err != nil {
		t.Fatal(err)
	}
	desk := &answering{
		answers: map[string][]any{"/v1/orders/lacking": {client.OrderNames{Room: &client.OrderRoom{Revocations: member.MaxOfKind - 1}}}},
		listed:  []client.Order{{Text: member.Revocation(9).String()}},
	}
	node := httptest.NewServer(desk)
	defer node.Close()
	_, err = learnRevocations(t.Context(), door, apiFlags{API: node.URL}.client(), member.MaxOfKind)
	if isRevoked, _ := door.HasRevoked(9); err != nil || !isRevoked {
		t.Errorf("the door would give that id again: %v", err)
	}
}

// Go ends with status 2 after a panic, as the program does after wrong options.
func TestTheDoorsUnitRestartsItAfterACrash(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/debian/driftwood-door.service")
	if err != nil || !strings.Contains(string(unit), "Restart=on-failure") || strings.Contains(string(unit), "RestartPreventExitStatus") {
		t.Errorf("the unit is %s (%v)", unit, err)
	}
}
