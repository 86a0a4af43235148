package signin

import (
	"encoding/json"
	"slices"
	"testing"

	"driftwood/internal/member"
)

const sample = `{"sub": "7", "email": "ada@example.edu", "email_verified": false, "enrolled": true, "year": 20270901, "uid": ["al42"],
	"preferred_username": "ada\u001b[2J", "resource_access": {"dw.example.edu": {"roles": ["a"]}}, "realm_access": {"roles": ["student", "tutor"]}, "https://example.edu/role": "staff"}`

func TestClaimsComeInManyShapes(t *testing.T) {
	var c claims
	if err := json.Unmarshal([]byte(sample), &c); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string][]string{
		"enrolled": {"true"}, "year": {"20270901"}, "realm_access.roles": {"student", "tutor"}, "https://example.edu/role": {"staff"},
		"resource_access.dw.example.edu.roles": {"a"}, "realm_access": nil, "sub.x": nil, "absent": nil,
	} {
		if got := c.values(name); !slices.Equal(got, want) {
			t.Errorf("%s is %q", name, got)
		}
	}
	for claim, want := range map[string]string{"": "7", "uid": "al42", "email": "", "absent": ""} {
		if got, err := c.admit(Settings{NameClaim: claim}); got != want || (err != nil) != (want == "") {
			t.Errorf("by %q the name is %q (%v)", claim, got, err)
		}
	}
	if _, err := c.admit(Settings{Require: map[string][]string{"enrolled": {"true"}, "year": {"2026"}}}); err == nil {
		t.Error("one claim of two is enough")
	}
}

func FuzzClaimsGiveOnlyPrintableNames(f *testing.F) {
	f.Add(sample, "realm_access.roles")
	f.Fuzz(func(t *testing.T, text, claim string) {
		var c claims
		_ = json.Unmarshal([]byte(text), &c)
		s := Settings{NameClaim: claim}
		c.suffice(s)
		if name, err := c.admit(s); err == nil && !isName(name) {
			t.Errorf("%q", name)
		}
	})
}

// A door's thief writes these terms.
func TestAMachineListensOnlyOnLoopbackAndOpensOnlyWebPages(t *testing.T) {
	for _, terms := range []Terms{
		{AuthURL: "https://login.example.edu", Redirect: "http://0.0.0.0/callback"},
		{AuthURL: "https://login.example.edu", Redirect: "http://localhost.example.com/callback"},
		{AuthURL: "file://host/program", Redirect: DefaultRedirect},
		{AuthURL: "http://login.example.edu", Redirect: DefaultRedirect},
	} {
		if _, err := Listen(terms, member.PublicKey{}); err == nil {
			t.Errorf("it takes %+v", terms)
		}
	}
}
