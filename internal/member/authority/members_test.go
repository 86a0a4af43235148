package authority

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"driftwood/internal/member"
	"driftwood/internal/ring"
)

func TestTheListOfMembersIsWholeOrRefused(t *testing.T) {
	for name, c := range map[string]struct {
		alter   func(line string) string
		refused bool
	}{
		"untouched":            {alter: func(line string) string { return line }},
		"saved by Notepad":     {alter: func(line string) string { return "\uFEFF" + strings.ReplaceAll(line, "\n", "\r\n\r\n") }},
		"no last line end":     {alter: strings.TrimSpace},
		"torn in the campus":   {alter: func(line string) string { return line[:strings.Index(line, "rth")] }, refused: true},
		"zeroed":               {alter: func(line string) string { return strings.Repeat("\x00", len(line)) }, refused: true},
		"rotten right":         {alter: func(line string) string { return strings.Replace(line, "store=true", "store=urue", 1) }, refused: true},
		"two lines run into 1": {alter: func(line string) string { return strings.TrimSpace(line) + line }, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			a := found(t)
			issue := func() ring.ID {
				credential, err := a.Issue(member.Terms{Campus: "north", MayStore: true})
				if err != nil {
					t.Fatal(err)
				}
				return credential.ID
			}
			first, path := issue(), filepath.Join(a.dir, "members.log")
			line, _ := os.ReadFile(path)
			if err := os.WriteFile(path, []byte(c.alter(string(line))), 0o600); err != nil {
				t.Fatal(err)
			}
			second := issue()
			got, err := a.MayStoreOn("north")
			if c.refused {
				expectError(t, err, "line 1 of "+path)
			} else if want := []ring.ID{min(first, second), max(first, second)}; err != nil || !slices.Equal(got, want) {
				t.Errorf("got %v and %v, want %v", got, err, want)
			}
		})
	}
}
