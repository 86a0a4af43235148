package enrol

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/internal/known"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/signin"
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

func TestAnUnverifiedAddressMeetsNoRequirementAndNamesNobody(t *testing.T) {
	u := openUniversity(t)
	u.logins.Require = map[string][]string{"email": {"guest@example.org"}}
	must(t, u.Authority.SetLogins(u.logins))
	expectRefusal(t, "not verified")(u.signIn("carl", visit{claims: claims{"email": "guest@example.org", "email_verified": false}}))
	u.logins.Require, u.logins.NameClaim = nil, "email"
	must(t, u.Authority.SetLogins(u.logins))
	expectRefusal(t, "not verified")(u.signIn("carl", visit{claims: claims{"email": "ada@example.edu"}, userinfo: claims{"email_verified": false}}))
	_, err := u.signIn("ada", visit{claims: claims{"email": "ada@example.edu"}, userinfo: claims{"email_verified": true}})
	must(t, err)
	_, err = u.signIn("emmy", visit{claims: claims{"email": "emmy@example.edu"}, noInfo: true})
	must(t, err)
}

func TestOneWhoHasTakenAnotherNameLosesTheKeyOfTheFormer(t *testing.T) {
	u, lecturer := openWithNames(t)
	first := u.signedIn("ada")
	renamed, err := u.signIn("CS/2021/044", visit{claims: claims{"sub": "id-ada"}})
	if must(t, err); opens(first, u.keyOf(t, lecturer, "ada")) || u.keyOf(t, lecturer, "ada").HasSignedIn {
		t.Error("she opens what is meant for the name's next holder")
	}
	if !opens(renamed, u.keyOf(t, lecturer, "north/CS/2021/044")) {
		t.Error("her new name does not open")
	}
}

// restoreNames returns a function that puts the door's names back as they are now.
func (u *university) restoreNames(t *testing.T) func() {
	names, backup := filepath.Join(u.dir, "names"), filepath.Join(t.TempDir(), "names")
	must(t, os.CopyFS(backup, os.DirFS(names)))
	return func() { must(t, errors.Join(os.RemoveAll(names), os.CopyFS(names, os.DirFS(backup)))) }
}

func TestARestoredDoorThatHasItsBarsRevivesNoRevokedKey(t *testing.T) {
	u, lecturer := openWithNames(t)
	stolen, restore := u.signedIn("ada"), u.restoreNames(t)
	_, err := u.Authority.Bar("ada", u.Now())
	must(t, err)
	if restore(); opens(stolen, u.keyOf(t, lecturer, "ada")) {
		t.Error("the next edition is encrypted to the revoked key")
	}
}

func TestARestoredDoorGivesNoNameBackToItsFormerHolder(t *testing.T) {
	known.Issue(t, "the former holder opens")
	u, lecturer := openWithNames(t)
	first, restore := u.signedIn("ada"), u.restoreNames(t)
	_, err := u.signIn("ada", visit{claims: claims{"sub": "another"}})
	must(t, err)
	if restore(); opens(first, u.keyOf(t, lecturer, "ada")) {
		t.Error("the former holder opens the next edition")
	}
}

func TestARevokedPersonStaysOutWhereEachClientHasItsOwnSubjects(t *testing.T) {
	known.Issue(t, "has joined again")
	u, _ := openWithNames(t)
	u.signedIn("ada")
	_, err := u.Authority.Bar("ada", u.Now())
	must(t, err)
	if u.logins.Client = "second"; u.Authority.SetLogins(u.logins) != nil {
		return
	}
	proof := signin.Proof{Person: signin.Person{Issuer: u.logins.Issuer, Subject: "ada-at-the-second", Name: "ada"}, Digest: "1"}
	if _, err := u.Authority.SignIn(u.logins, proof, member.PublicKeyOf(member.NewKey()), u.Now()); err == nil {
		t.Error("she has joined again")
	}
}

func TestTheFolderOfADoorThatWasEndedGetsNoNewKey(t *testing.T) {
	u := openUniversity(t)
	_, err := u.root.EndDoors(member.Doors{}, u.Now())
	must(t, err)
	if _, err := u.root.HandOut(u.dir, false, authority.Heard{}, u.Now()); err == nil || !strings.Contains(err.Error(), "thief") {
		t.Errorf("it gives %v", err)
	}
}

func TestJoiningAgainAfterATheftKeepsTheEarlierReaderKeys(t *testing.T) {
	u, lecturer := openWithNames(t)
	old, earlier := u.signedIn("ada"), u.keyOf(t, lecturer, "ada")
	u.openDoor(t, true)
	login, err := JoinAgain(t.Context(), u.publicToken(), old)
	must(t, err)
	again, err := u.finish(login, func() string {
		_, code, _ := u.approve(login.URL(), "ada", visit{})
		return u.callback(login, "&code="+code)
	})
	if must(t, err); !opens(again, earlier) || !opens(again, u.keyOf(t, lecturer, "ada")) {
		t.Errorf("she has %d keys", len(again.LoginKeys))
	}
}

func TestARestoredRootHandsOutNoKeyThatWasUsed(t *testing.T) {
	known.Issue(t, "is the stolen one")
	u, backup := openUniversity(t), filepath.Join(t.TempDir(), "root")
	must(t, os.CopyFS(backup, os.DirFS(u.rootDir)))
	told, err := u.root.Doors()
	must(t, err)
	u.openDoor(t, false) // with no node in reach
	restored, err := authority.Open(backup)
	must(t, err)
	if next, err := restored.HandOut(t.TempDir(), true, authority.Heard{Doors: told}, u.Now()); err == nil && !next.Order.Doors().HasEnded(u.signedIn("thief").Door) {
		t.Error("the new key is the stolen one")
	}
}
