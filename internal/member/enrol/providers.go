package enrol

import (
	"context"
	"encoding/json"
	"reflect"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/signin"
)

// discoveryLife is how long a provider's endpoints are trusted, and any key that it has withdrawn.
const discoveryLife = time.Hour

var errMalformed = authority.Refusal("the server cannot read this request: upgrade Driftwood")

// providers has one for each campus whose people have signed in.
type providers struct {
	byCampus sync.Map // of discovered
	asking   singleflight.Group
}

type discovered struct {
	*signin.Provider
	settings signin.Settings
	at       time.Time
}

func (p *providers) of(ctx context.Context, logins authority.Logins, now time.Time) (*signin.Provider, error) {
	cached, _ := p.byCampus.Load(logins.Campus)
	if d, ok := cached.(discovered); ok && reflect.DeepEqual(d.settings, logins.Settings) && now.Sub(d.at).Abs() < discoveryLife {
		return d.Provider, nil
	}
	found, err, _ := p.asking.Do(logins.Campus, func() (any, error) {
		provider, err := signin.Discover(context.WithoutCancel(ctx), logins.Settings)
		if err == nil {
			p.byCampus.Store(logins.Campus, discovered{provider, logins.Settings, now})
		}
		return provider, err
	})
	return found.(*signin.Provider), err
}

// providerFor reads the folder each time, so that a change of settings needs no restart.
func (s *Server) providerFor(ctx context.Context, body []byte) (request loginRequest, logins authority.Logins, _ *signin.Provider, err error) {
	if json.Unmarshal(body, &request) != nil {
		return request, logins, nil, errMalformed
	}
	if logins, err = s.Authority.LoginsFor(request.Public); err != nil {
		return request, logins, nil, err
	}
	provider, err := s.providers.of(ctx, logins, s.Now())
	return request, logins, provider, err
}

func (s *Server) terms(c call) ([]byte, error) {
	_, logins, provider, err := s.providerFor(c.Context(), c.body)
	if err != nil {
		return nil, err
	}
	terms := provider.Terms()
	terms.Campus = logins.Campus
	return json.Marshal(terms)
}

func (s *Server) login(c call) (authority.Grant, error) {
	request, logins, provider, err := s.providerFor(c.Context(), c.body)
	if err != nil {
		return authority.Grant{}, err
	}
	proof, err := provider.Redeem(c.Context(), request.Code, c.key, s.Now())
	if err != nil {
		return authority.Grant{}, err
	}
	if !s.signedIn.take(s.Now(), authority.PersonID(proof.Person), loginsPerMinute) {
		return authority.Grant{}, errTooOften
	}
	return s.Authority.SignIn(logins, proof, c.key, s.Now())
}

func (s *Server) bar(c call) ([]byte, error) {
	var name string
	if c.key != member.PublicKey(s.Authority.Network()) {
		return nil, authority.Refusal("only the network's root may revoke a person")
	}
	if json.Unmarshal(c.body, &name) != nil {
		return nil, errMalformed
	}
	bar, err := s.Authority.Bar(name, s.Now())
	if err != nil {
		return nil, err
	}
	s.Log.Info("barred", "person", bar.Person, "from", c.RemoteAddr)
	return json.Marshal(bar)
}
