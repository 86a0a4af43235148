package enrol

import (
	"fmt"
	"strings"
	"testing"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
)

func openWithNames(t *testing.T) (*university, member.Credential) {
	u := openUniversity(t)
	u.logins.NameClaim = "preferred_username"
	must(t, u.Authority.SetLogins(u.logins))
	lecturer, err := u.root.Issue(member.Terms{Campus: "north", MayPublish: true})
	must(t, err)
	return u, lecturer
}

func (u *university) keyOf(t *testing.T, lecturer member.Credential, name string) authority.Reader {
	t.Helper()
	readers, err := Readers(t.Context(), lecturer, member.Doors{}, u.addr, []string{name})
	must(t, err)
	return readers[0]
}

func opens(c member.Credential, reader authority.Reader) bool {
	for _, key := range c.LoginKeys {
		if member.ReaderKeyOf(key) == reader.Key {
			return true
		}
	}
	return false
}

func TestAReaderKeyComesOnlyWithALoginAndIsTheSameOnEveryMachine(t *testing.T) {
	u, lecturer := openWithNames(t)
	listed := u.keyOf(t, lecturer, "ADA")
	laptop, tablet := u.signedIn("ada"), u.signedIn("ada")
	saved, err := member.ParseCredential(u.renewed(laptop).Marshal())
	if must(t, err); listed.HasSignedIn || !opens(saved, listed) || !opens(tablet, listed) || opens(u.signedIn("emmy"), listed) {
		t.Errorf("a name that was listed before its first login has %+v", listed)
	}
	if later := u.keyOf(t, lecturer, "North/ada"); later.Key != listed.Key || !later.HasSignedIn {
		t.Errorf("it then has %+v", later)
	}
	if laptop.LoginKeys = nil; len(u.renewed(laptop).LoginKeys) > 0 {
		t.Error("a renewal gives a key")
	}
	if opens(u.signedIn("emmy", tablet), listed) {
		t.Error("the next person at a machine keeps the last one's key")
	}
}

func TestAReaderKeyChangesWithItsHolderAndWithATheft(t *testing.T) {
	u, lecturer := openWithNames(t)
	first, emmy := u.signedIn("ada"), u.signedIn("emmy")
	firsts, emmys := u.keyOf(t, lecturer, "ada"), u.keyOf(t, lecturer, "emmy")
	second, err := u.signIn("ada", visit{claims: claims{"sub": "another"}})
	if must(t, err); opens(second, firsts) || opens(first, u.keyOf(t, lecturer, "ada")) || !opens(second, u.keyOf(t, lecturer, "ada")) {
		t.Error("a name that has passed to another person has not got a key of its own")
	}
	_, err = u.Authority.Bar(second.Login().Person, u.Now())
	if must(t, err); opens(second, u.keyOf(t, lecturer, "ada")) {
		t.Error("a revoked person opens later editions")
	}
	if u.openDoor(t, false); u.keyOf(t, lecturer, "emmy").Key != emmys.Key {
		t.Error("a routine change of door has changed a key")
	}
	u.openDoor(t, true)
	after := u.keyOf(t, lecturer, "emmy")
	if back := u.signedIn("emmy", emmy); opens(emmy, after) || !opens(back, after) || !opens(back, emmys) {
		t.Error("after a theft a reader must get a new key, and keep the old")
	}
}

func TestWhoMayAskForReadersAndByWhichNames(t *testing.T) {
	u, lecturer := openWithNames(t)
	south := u.logins
	south.Campus, south.Issuer = "south", "https://login.example.edu"
	east := u.logins
	east.Campus, east.NameClaim = "east", ""
	must(t, u.Authority.SetLogins(south))
	must(t, u.Authority.SetLogins(east))
	if u.keyOf(t, lecturer, "south/ada").Key == u.keyOf(t, lecturer, "ada").Key {
		t.Error("two providers' students share a key")
	}
	visitor, err := u.root.Issue(member.Terms{Campus: "west", MayPublish: true})
	must(t, err)
	impostor := lecturer
	impostor.PrivateKey = member.NewKey()
	for refusal, c := range map[string]struct {
		who  member.Credential
		name string
	}{
		"may publish": {u.signedIn("emmy"), "ada"}, "not the certificate": {impostor, "ada"}, "CAMPUS/NAME": {visitor, "ada"}, "--name-claim": {lecturer, "east/ada"},
	} {
		_, err := Readers(t.Context(), c.who, member.Doors{}, u.addr, []string{c.name})
		expectRefusal(t, refusal)(c.who, err)
	}
	var class []string
	for i := range 2*namesAtOnce + 1 {
		class = append(class, fmt.Sprintf("%s%03d", strings.Repeat("x", MaxReaderName-3), i))
	}
	readers, err := Readers(t.Context(), lecturer, member.Doors{}, u.addr, class)
	if must(t, err); len(readers) != len(class) || readers[namesAtOnce] != u.keyOf(t, lecturer, class[namesAtOnce]) {
		t.Error("a large class has other keys")
	}
}

func TestANameThatAPersonMayHaveChosenBringsNoKey(t *testing.T) {
	if keys := openUniversity(t).signedIn("ada").LoginKeys; len(keys) > 0 {
		t.Error("it brings one")
	}
}
