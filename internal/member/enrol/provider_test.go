package enrol

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/signin"
)

var providerKeys = sync.OnceValue(func() (keys [2]*rsa.PrivateKey) {
	for i := range keys {
		keys[i], _ = rsa.GenerateKey(rand.Reader, 2048)
	}
	return keys
})

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type claims = map[string]any

// A visit is what a stand-in provider answers for one code. tools/provider is a real one, which cannot be made to misbehave.
type visit struct {
	claims    claims // of the ID token
	userinfo  claims
	forged    bool // it is signed with a key that the provider does not list
	reusable  bool // the provider takes its code any number of times
	challenge string
	noInfo    bool // the userinfo refuses its token
}

// A university is a door with logins, and its provider.
type university struct {
	*office
	root     *authority.Authority
	rootDir  string
	dir      string // the door's
	provider *httptest.Server
	logins   authority.Logins
	visits   sync.Map // by code, which is also the access token
}

func openUniversity(t testing.TB) *university {
	rootDir := t.TempDir()
	root, err := authority.Init(rootDir)
	must(t, err)
	u := &university{root: root, rootDir: rootDir}
	mux := http.NewServeMux()
	u.provider = httptest.NewServer(mux)
	t.Cleanup(u.provider.Close)
	at := u.provider.URL
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		reply(w, 200, claims{"issuer": at, "authorization_endpoint": at + "/auth", "token_endpoint": at + "/token", "jwks_uri": at + "/keys", "userinfo_endpoint": at + "/me"})
	})
	mux.HandleFunc("/keys", func(w http.ResponseWriter, _ *http.Request) {
		reply(w, 200, jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: &providerKeys()[0].PublicKey}}})
	})
	mux.HandleFunc("/token", u.token)
	mux.HandleFunc("/me", func(w http.ResponseWriter, r *http.Request) {
		found, _ := u.visits.Load("used " + r.Header.Get("Authorization")[len("Bearer "):])
		if found.(visit).noInfo {
			reply(w, 401, claims{})
			return
		}
		info := claims{"sub": found.(visit).claims["sub"]}
		maps.Copy(info, found.(visit).userinfo)
		reply(w, 200, info)
	})
	u.logins = authority.Logins{Campus: "north", Membership: 120 * day, Settings: signin.Settings{
		Issuer: at, Client: "driftwood", Redirect: signin.DefaultRedirect, Require: map[string][]string{"affiliation": {"student", "staff"}},
	}}
	u.openDoor(t, false)
	return u
}

func (u *university) openDoor(t testing.TB, stolen bool) {
	u.dir = t.TempDir()
	_, err := u.root.HandOut(u.dir, stolen, authority.Heard{}, time.Now())
	must(t, err)
	door, err := authority.OpenToAdmit(u.dir)
	must(t, err)
	must(t, door.SetLogins(u.logins))
	u.office = serveFolder(t, door)
}

func reply(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(value)
}

// token wants a secret in the form, which is where the library tries last.
func (u *university) token(w http.ResponseWriter, r *http.Request) {
	code := r.FormValue("code")
	if r.FormValue("client_id") != "driftwood" || r.FormValue("client_secret") != u.logins.Secret {
		reply(w, 401, claims{"error": "invalid_client", "error_description": "not " + r.FormValue("client_secret")})
		return
	}
	found, exists := u.visits.LoadAndDelete(code)
	v, _ := found.(visit)
	if !exists || oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) != v.challenge {
		reply(w, 400, claims{"error": "invalid_grant"})
		return
	}
	if u.visits.Store("used "+code, v); v.reusable {
		u.visits.Store(code, v)
	}
	key := providerKeys()[0]
	if v.forged {
		key = providerKeys()[1]
	}
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: key}, nil)
	payload, _ := json.Marshal(v.claims)
	signed, _ := signer.Sign(payload)
	token, _ := signed.CompactSerialize()
	reply(w, 200, claims{"access_token": code, "token_type": "Bearer", "id_token": token})
}

// approve is a person's signing in at an address. The visit's claims are laid over a student's, and nil removes one.
func (u *university) approve(address, name string, v visit) (back, code, state string) {
	parsed, _ := url.Parse(address)
	asked, now := parsed.Query(), u.Now()
	all := claims{
		"iss": u.provider.URL, "aud": "driftwood", "sub": "id-" + name, "iat": now.Unix(), "exp": now.Add(time.Hour).Unix(), "jti": rand.Text(),
		"nonce": asked.Get("nonce"), "preferred_username": name, "affiliation": "student",
	}
	maps.Copy(all, v.claims)
	maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
	v.claims, v.challenge, code = all, asked.Get("code_challenge"), rand.Text()
	u.visits.Store(code, v)
	return asked.Get("redirect_uri"), code, asked.Get("state")
}

// finish plays the browser, which comes back with a query.
func (u *university) finish(login *Login, query func() string) (c member.Credential, _ error) {
	var browsing sync.WaitGroup
	defer browsing.Wait()
	browsing.Go(func() {
		if response, err := http.Get(query()); err == nil {
			response.Body.Close()
		}
	})
	err := login.Await(u.t.Context(), "", func(got member.Credential) (err error) {
		c, err = member.ParseCredential(got.Marshal())
		return err
	})
	return c, err
}

func (u *university) publicToken() Token {
	return Token{u.root.Network(), authority.PublicSecret("north"), u.addr}
}

// signIn does so on a new machine, or on the one that has a credential.
func (u *university) signIn(name string, v visit, old ...member.Credential) (member.Credential, error) {
	begin := func() (*Login, error) { return JoinByLogin(u.t.Context(), u.publicToken(), member.NewKey()) }
	if len(old) > 0 {
		old[0].Authority = u.addr
		begin = func() (*Login, error) { return LoginAgain(u.t.Context(), old[0], member.Doors{}) }
	}
	login, err := begin()
	if err != nil {
		return member.Credential{}, err
	}
	return u.finish(login, func() string {
		back, code, state := u.approve(login.URL(), name, v)
		return back + "?code=" + code + "&state=" + state
	})
}

func (u *university) signedIn(name string, old ...member.Credential) member.Credential {
	u.t.Helper()
	c, err := u.signIn(name, visit{}, old...)
	must(u.t, err)
	return c
}

func (u *university) renewed(old member.Credential) member.Credential {
	u.t.Helper()
	c, err := Renew(u.t.Context(), old)
	must(u.t, err)
	return c
}
