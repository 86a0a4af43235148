package enrol

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/sync/errgroup"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/member/signin"
	"driftwood/internal/ring"
)

func TestALoginRenewsItselfFor120DaysAndAsksFromDay90(t *testing.T) {
	u := openUniversity(t)
	first := u.signedIn("ada")
	if login := first.Login(); login.Name != "ada" || first.Campus != "north" || !first.IsReader() || first.Door != 1 {
		t.Fatalf("got %+v on %+v", login, first.Certificate)
	}
	c := first
	for days := range 130 {
		now := u.Now().Add(time.Minute)
		if c.RenewAfter.Passed(now) {
			c = u.renewed(c)
		}
		if login := c.Login(); login.IsDue(now) != (days >= 90) || login.HasLapsed(now) != (days >= 120) || c.Expires.Passed(now) != (days >= 120) {
			t.Fatalf("on day %d it has %+v, and expires at %v", days, login, c.Expires)
		}
		if days < 90 && c.Expires.Passed(now.Add(30*day)) {
			t.Fatalf("on day %d an outage of 30 days would expel it", days)
		}
		u.pass(day)
	}
	if !u.renewed(first).Expires.Passed(u.Now()) {
		t.Error("it is renewed after its end")
	}
	if again := u.signedIn("ada", c); again.ID != c.ID || again.Login().IsDue(u.Now().Add(89*day)) || again.Expires.Passed(u.Now()) {
		t.Errorf("after another login %v has %v and %+v", c.ID, again.ID, again.Login())
	}
}

func TestWhichLoginsCount(t *testing.T) {
	u := openUniversity(t)
	for name, c := range map[string]struct {
		visit
		refusal string
	}{
		"a list":               {visit{claims: claims{"affiliation": []string{"member", "staff"}}}, ""},
		"claims at userinfo":   {visit{claims: claims{"affiliation": nil}, userinfo: claims{"affiliation": []string{"student"}}}, ""},
		"one of two clients":   {visit{claims: claims{"aud": []string{"other", "driftwood"}, "azp": "driftwood"}}, ""},
		"a list of addresses":  {visit{claims: claims{"affiliation": nil}, userinfo: claims{"affiliation": "student", "email": []string{"a@example.edu"}}}, ""},
		"dated ahead":          {visit{claims: claims{"iat": time.Now().Unix() + 86400}}, "clock"},
		"joined values":        {visit{claims: claims{"affiliation": "member student"}}, "as one text"},
		"too many values":      {visit{claims: claims{"affiliation": nil, "_claim_names": claims{"affiliation": "a"}, "_claim_sources": claims{"a": claims{"endpoint": "http://127.0.0.1:1"}}}}, "too many to list"},
		"expired":              {visit{claims: claims{"exp": time.Now().Unix() - 1}}, "has expired"},
		"old":                  {visit{claims: claims{"iat": time.Now().Unix() - 3600}}, "has expired"},
		"another key":          {visit{claims: claims{"nonce": "Y2FybA"}}, "another machine"},
		"no key":               {visit{claims: claims{"nonce": nil}}, "another machine"},
		"another audience":     {visit{claims: claims{"aud": "moodle"}}, "expected audience"},
		"another party":        {visit{claims: claims{"aud": []string{"moodle", "driftwood"}, "azp": "moodle"}}, "another program"},
		"another issuer":       {visit{claims: claims{"iss": "https://login.example.com"}}, "different provider"},
		"forged":               {visit{forged: true}, "signature"},
		"nobody":               {visit{claims: claims{"sub": nil}}, "who signed in"},
		"a graduate":           {visit{claims: claims{"affiliation": []string{"alum", "ex-student"}}}, `is not student or staff (the provider says "alum" "ex-student")`},
		"a remembered account": {visit{claims: claims{"affiliation": "alum"}}, "private window"},
		"no claim":             {visit{claims: claims{"affiliation": nil}}, "says nothing of it"},
		"another's claims":     {visit{claims: claims{"affiliation": nil}, userinfo: claims{"sub": "id-emmy", "affiliation": "student"}}, "another person"},
		"the token goes over":  {visit{claims: claims{"affiliation": "alum", "preferred_username": nil}, userinfo: claims{"affiliation": "student"}}, "may not join"},
	} {
		t.Run(name, func(t *testing.T) {
			if got, err := u.signIn(name, c.visit); c.refusal != "" {
				expectRefusal(t, c.refusal)(got, err)
			} else {
				must(t, err)
			}
		})
	}
	if people, err := u.Authority.People(); err != nil || len(people) != 4 {
		t.Errorf("the door has recorded %+v (%v)", people, err)
	}
}

func TestAReplayedLoginIsRefused(t *testing.T) {
	u := openUniversity(t)
	for _, isLax := range []bool{false, true} {
		ada := u.signedIn("ada")
		login, err := LoginAgain(t.Context(), ada, member.Doors{})
		must(t, err)
		_, err = u.finish(login, func() string { return u.callback(login, "&error=access_denied&error_description=Cancelled") })
		if !errors.As(err, new(signin.Refusal)) || !strings.Contains(err.Error(), "access_denied Cancelled") {
			t.Errorf("a login that was cancelled gives %v", err)
		}
		address, _ := url.Parse(login.URL())
		_, code, _ := u.approve("/?nonce="+address.Query().Get("nonce")+"&code_challenge="+oauth2.S256ChallengeFromVerifier("v"), "ada", visit{reusable: isLax})
		request, _ := json.Marshal(loginRequest{u.publicToken().Secret, signin.Code{Code: code, Verifier: "v"}})
		replay := func(by member.Credential) (member.Credential, error) {
			return apply(t.Context(), by, member.Doors{}, loginPath, request)
		}
		_, err = replay(ada)
		must(t, err)
		expectRefusal(t, "used already")(replay(ada))
		if isLax {
			expectRefusal(t, "another machine")(replay(u.signedIn("carl")))
			u.pass(time.Minute)
			u.signedIn("ada", ada)
			expectRefusal(t, "used already")(replay(ada))
		}
	}
}

// callback is the address to which a login's browser comes back, with the right state.
func (u *university) callback(login *Login, more string) string {
	address, _ := url.Parse(login.URL())
	return address.Query().Get("redirect_uri") + "?state=" + address.Query().Get("state") + more
}

func TestOnlyTheLoginsOwnAnswerEndsIt(t *testing.T) {
	u := openUniversity(t)
	login, err := JoinByLogin(t.Context(), u.publicToken(), member.NewKey())
	must(t, err)
	c, err := u.finish(login, func() string {
		back, code, _ := u.approve(login.URL(), "carl", visit{})
		if response, err := http.Get(back + "?state=stale&code=" + code); err != nil || response.StatusCode != http.StatusBadRequest {
			t.Errorf("another's answer gets %v (%v)", response, err)
		}
		_, code, _ = u.approve(login.URL(), "ada", visit{})
		return u.callback(login, "&iss="+u.provider.URL+"&code="+code)
	})
	if err != nil || c.Login().Name != "ada" {
		t.Errorf("got %+v (%v)", c.Login(), err)
	}
	login, err = LoginAgain(t.Context(), c, member.Doors{})
	must(t, err)
	_, err = u.finish(login, func() string {
		_, code, _ := u.approve(login.URL(), "ada", visit{})
		return u.callback(login, "&iss=https://login.example.com&code="+code)
	})
	if err == nil || !strings.Contains(err.Error(), "another provider") {
		t.Errorf("got %v", err)
	}
}

func TestASecretIsUsedAndNeverShown(t *testing.T) {
	u := openUniversity(t)
	u.signedIn("ada")
	u.logins.Secret = "hush"
	wrong := u.logins
	wrong.Secret = "hushh"
	must(t, u.Authority.SetLogins(wrong))
	c, err := u.signIn("ada", visit{})
	expectRefusal(t, "invalid_client")(c, err)
	must(t, u.Authority.SetLogins(u.logins))
	u.signedIn("ada")
	var terms json.RawMessage
	must(t, ask(t.Context(), u.publicToken().applicant(member.NewKey()), member.Doors{}, termsPath, loginRequest{Public: u.publicToken().Secret}, &terms))
	if told := fmt.Sprint(err, string(terms)); strings.Contains(told, "hush") {
		t.Errorf("a stranger is told %s", told)
	}
}

func TestAProviderThatIsDownRefusesNobodyAndStopsNoRenewalOrToken(t *testing.T) {
	u := openUniversity(t)
	ada := u.signedIn("ada")
	u.provider.Close()
	for range 2 { // with its endpoints known, and without
		if _, err := u.signIn("emmy", visit{}); err == nil || errors.As(err, new(authority.Refusal)) || !strings.Contains(err.Error(), "provider does not answer") {
			t.Errorf("got %v", err)
		}
		u.pass(20 * day)
	}
	if u.renewed(ada).Expires <= ada.Expires || u.renewed(u.member()).Login().Exists() {
		t.Error("a renewal has gone wrong")
	}
	expectRefusal(t, "unknown here")(Join(t.Context(), u.publicToken()))
	must(t, u.Authority.RemoveLogins("north"))
	expectRefusal(t, "takes no logins")(u.signIn("emmy", visit{}))
}

func TestASixthMachineSignsOutTheOneThatIsLeastUsed(t *testing.T) {
	u := openUniversity(t)
	var machines []member.Credential
	for range 5 {
		machines = append(machines, u.signedIn("ada"))
		u.pass(day)
	}
	u.renewed(machines[0])
	if again, other := u.signedIn("ada", machines[4]), u.signedIn("emmy"); !again.Login().Displaced.IsZero() || !other.Login().Displaced.IsZero() {
		t.Error("a machine was signed out, though none was added")
	}
	if news := Welcome(u.signedIn("ada").Login()); !strings.Contains(news, machines[1].Login().At.Local().Format(time.DateOnly)+" is signed out") {
		t.Errorf("the sixth is told %q", news)
	}
	u.pass(20 * day)
	for i, old := range machines {
		c := u.renewed(old)
		if isOut := i == 1; (c.Expires == old.Expires) != isOut || c.Login().SignedOut != isOut || c.Login().IsDue(u.Now()) != isOut {
			t.Errorf("machine %d now has %+v", i, c.Login())
		}
	}
	for range 4 {
		u.signedIn("ada")
	}
	expectRefusal(t, "10 machines lately")(u.signIn("ada", visit{}))
	u.pass(30 * day)
	u.signedIn("ada")
	if !u.renewed(machines[1]).Login().HasLapsed(u.Now()) {
		t.Error("its first receipt has brought a machine back")
	}
	if back := u.signedIn("ada", machines[1]); back.ID != machines[1].ID || back.Login().IsDue(u.Now()) {
		t.Errorf("after another login it has %+v", back.Login())
	}
}

func TestAPersonIsTheirSubjectAndNotTheirName(t *testing.T) {
	u := openUniversity(t)
	ada := u.signedIn("ada")
	married, err := u.signIn("lovelace", visit{claims: claims{"sub": "id-ada"}})
	must(t, err)
	namesake := u.signedIn("lovelace")
	if married.Login().Person != ada.Login().Person || namesake.Login().Person == ada.Login().Person {
		t.Errorf("got %+v, %+v and %+v", ada.Login(), married.Login(), namesake.Login())
	}
	if _, err := u.Authority.Bar("Lovelace", u.Now()); err == nil || !strings.Contains(err.Error(), "2 people") {
		t.Errorf("got %v", err)
	}
}

func TestARevokedPersonStaysOutAtEveryLaterDoor(t *testing.T) {
	u := openUniversity(t)
	laptop, tablet, emmy := u.signedIn("ada"), u.signedIn("ada"), u.signedIn("emmy")
	_, err := Bar(t.Context(), member.Signer{Network: emmy.Network, Key: emmy.PrivateKey}, member.Doors{}, u.addr, "ada")
	expectRefusal(t, "only the network's root")(emmy, err)
	bar, err := Bar(t.Context(), u.root.Signer(), member.Doors{}, u.addr, "ADA")
	if must(t, errors.Join(err, u.root.KeepBar(bar))); !slices.Equal(bar.Machines, []ring.ID{laptop.ID, tablet.ID}) {
		t.Errorf("got %+v", bar)
	}
	expectRefusal(t, "revoked")(u.signIn("ada", visit{}))
	expectRefusal(t, "revoked")(Renew(t.Context(), tablet))
	u.renewed(emmy)

	must(t, os.Remove(filepath.Join(u.dir, "barred", bar.Person)))
	if u.signedIn("ada", laptop).ID == laptop.ID {
		t.Error("once the bar is lifted, a machine gets its revoked id again")
	}
	u.openDoor(t, true)
	expectRefusal(t, "revoked")(u.signIn("ada", visit{}, laptop))
	if back := u.signedIn("emmy", emmy); back.Door != 2 || back.Key != emmy.Key {
		t.Errorf("after the theft a login gives %+v", back.Certificate)
	}
	lab := member.DoorID(member.NewID()) // as one in a million from before doors is
	must(t, os.WriteFile(filepath.Join(u.rootDir, "members.log"), fmt.Appendf(nil, "2026-01-01T00:00:00Z node=%v campus=\"north\" publish=true store=true expires=never issued\n", lab), 0o600))
	for _, lie := range []authority.Bar{{Person: bar.Person, Machines: []ring.ID{lab}}, {Person: bar.Person, Machines: []ring.ID{member.NewID()}}, {Person: "../authority.key"}, {Person: bar.Person, Machines: slices.Repeat(bar.Machines, 50)}} {
		if u.root.KeepBar(lie) == nil {
			t.Errorf("the root believes %+v", lie)
		}
	}
}

func TestADoorThatHasLostItsPeopleLearnsThemAgain(t *testing.T) {
	u := openUniversity(t)
	ada := u.signedIn("ada")
	must(t, os.RemoveAll(filepath.Join(u.dir, "people")))
	u.pass(20 * day)
	if c := u.renewed(ada); c.Expires <= ada.Expires || !c.Login().Until.Equal(ada.Login().Until) {
		t.Errorf("got %+v", c.Login())
	}
	if bar, err := u.Authority.Bar("ada", u.Now()); err != nil || !slices.Equal(bar.Machines, []ring.ID{ada.ID}) {
		t.Errorf("got %+v (%v)", bar, err)
	}
}

func TestARunningNodeTakesUpALoginFromItsFile(t *testing.T) {
	var keeping sync.WaitGroup
	t.Cleanup(keeping.Wait)
	u, path, used := openUniversity(t), filepath.Join(t.TempDir(), "credential"), make(chan member.Certificate, 1)
	ada := u.signedIn("ada")
	must(t, keyfile.Save(path, ada))
	keeping.Go(func() { KeepRenewed(t.Context(), path, ada, noDoors, quiet, func(c member.Certificate) { used <- c }) })
	u.pass(100 * day)
	again := u.signedIn("ada", ada)
	must(t, SaveOver(path, again))
	select {
	case got := <-used:
		if got != again.Certificate {
			t.Errorf("got %+v", got)
		}
	case <-time.After(time.Minute):
		t.Error("it goes on with the old one")
	}
}

// BenchmarkACrowdSignsIn has 8,000 people join, 256 at a time. Their machines and the provider share the door's processor.
func BenchmarkACrowdSignsIn(b *testing.B) {
	const crowd = 8000
	for b.Loop() {
		u := openUniversity(b)
		var joining errgroup.Group
		joining.SetLimit(256)
		for i := range crowd {
			joining.Go(func() error { _, err := u.signIn(fmt.Sprint("student-", i), visit{}); return err })
		}
		must(b, joining.Wait())
		if people, err := u.Authority.People(); len(people) != crowd {
			b.Fatalf("the door knows %d people (%v)", len(people), err)
		}
	}
	b.ReportMetric(crowd*float64(b.N)/b.Elapsed().Minutes(), "logins/min")
}
