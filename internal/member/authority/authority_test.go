package authority

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/peer"
)

func found(t *testing.T) *Authority {
	t.Helper()
	a, err := Init(filepath.Join(t.TempDir(), "authority"))
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
		t.Errorf("got %v, want one line that says %q", err, want)
	}
}

func TestIssuedCredentialsLoadAndAreLogged(t *testing.T) {
	a := found(t)
	again, err := Open(a.dir)
	if err != nil {
		t.Fatal(err)
	}
	issued, err := again.Issue(member.Terms{Campus: "north"})
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "credential")
	if err := keyfile.Save(path, issued); err != nil {
		t.Fatal(err)
	}
	loaded, err := keyfile.Load(path)
	if err != nil || loaded.Network != a.Network() || loaded.Certificate != issued.Certificate {
		t.Errorf("loaded %+v, %v", loaded.Certificate, err)
	}
	if log, _ := os.ReadFile(filepath.Join(a.dir, "members.log")); !strings.Contains(string(log), issued.ID.String()) {
		t.Errorf("the log says %q", log)
	}
}

func TestMistakesAreExplained(t *testing.T) {
	a := found(t)
	_, err := Init(a.dir)
	expectError(t, err, "already holds a network")
	_, err = Open(t.TempDir())
	expectError(t, err, "authority init")
	_, err = a.Issue(member.Terms{Campus: "two\nlines"})
	expectError(t, err, "cannot name a campus")
	_, err = keyfile.Load(filepath.Join(a.dir, "absent"))
	expectError(t, err, "authority issue")
	_, err = keyfile.Load(filepath.Join(a.dir, keyFile))
	expectError(t, err, "not a credential")
}

func TestOnlyOneOfTwoNamesThatHashAlikeIsEverIssued(t *testing.T) {
	names := [2]string{"north"}
	for i := 0; names[1] == ""; i++ {
		if name := fmt.Sprint("campus-", i); peer.CampusOf(name) == peer.CampusOf(names[0]) {
			names[1] = name
		}
	}
	a := found(t)
	var issued [2]atomic.Int32
	var racers sync.WaitGroup
	for i := range 16 {
		racers.Go(func() {
			if _, err := a.Issue(member.Terms{Campus: names[i%2]}); err == nil {
				issued[i%2].Add(1)
			}
		})
	}
	racers.Wait()
	if x, y := issued[0].Load(), issued[1].Load(); min(x, y) != 0 || max(x, y) != 8 {
		t.Errorf("issued %d and %d of 8 each", x, y)
	}
}
