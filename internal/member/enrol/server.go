package enrol

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/signin"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// requestTimeout bounds the way to the authority: connecting, the handshake and the request.
	requestTimeout = 10 * time.Second
	// answerPatience is how long the authority may then take over its disk. It is long because a use of
	// the token is spent by then, and whoever hangs up has lost it.
	answerPatience = 5 * time.Minute
	// maxConnections lets a lecture hall join at once.
	maxConnections = 1024
	// renewalsPerMinute keeps one member from filling the authority's disk with the record of them. A lab of clones tries again.
	renewalsPerMinute = 10
	// loginsPerMinute does the like for one person.
	loginsPerMinute = 20
)

const errOtherKey = authority.Refusal("that is not the certificate of the key that was shown")

var errTooOften = errors.New("this credential is renewed too often: try again in a minute")

// Server redeems invitations and logins, and renews certificates.
type Server struct {
	Authority *authority.Authority
	Join      []netip.AddrPort // the members that every credential names
	// Draw, if set, finds a live member at random. Each newcomer is given a few, so that a crowd spreads out.
	Draw func(context.Context) (netip.AddrPort, error)
	Now  func() time.Time
	Log  *slog.Logger

	pool     [PoolSize]atomic.Pointer[draw]
	named    quota[netip.Addr] // each naming has cost a use of a token, or a login
	renewed  quota[ring.ID]
	signedIn quota[string]

	providers providers
}

// Serve answers on listener until ctx ends, and then finishes the calls that it has begun.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	config, err := showing(s.Authority.Signer().Key, s.Authority.Signer().Doors)
	if err != nil {
		return err
	}
	if serving, err := s.Authority.Serving(); err == nil { // or else a write-off from this folder takes the operator's word
		defer serving.Close()
	}
	config.ClientAuth = tls.RequireAnyClientCert
	mux := http.NewServeMux()
	mux.Handle("POST "+joinPath, s.granting("joined", s.join))
	mux.Handle("POST "+renewPath, s.granting("renewed", s.renew))
	mux.Handle("POST "+termsPath, s.answering(s.terms))
	mux.Handle("POST "+loginPath, s.granting("signed in", s.login))
	mux.Handle("POST "+readersPath, s.answering(s.readers))
	mux.Handle("POST "+barPath, s.answering(s.bar))
	server := &http.Server{
		Handler: mux, ReadTimeout: requestTimeout, WriteTimeout: answerPatience, MaxHeaderBytes: maxBody,
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug), // port scanners, mostly
	}
	failed := make(chan error, 1)
	go func() {
		failed <- server.Serve(tls.NewListener(netutil.LimitListener(listener, maxConnections), config))
	}()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		return server.Shutdown(context.WithoutCancel(ctx))
	}
}

// A call is a whole request, from whoever has proved to hold a key.
type call struct {
	*http.Request
	key  member.PublicKey
	body []byte
}

func (s *Server) join(c call) (authority.Grant, error) {
	var secret authority.Secret
	wire.NewReader(c.body).Fill(secret[:])
	return s.Authority.Redeem(secret, c.key, s.Now())
}

func (s *Server) renew(c call) (authority.Grant, error) {
	r := wire.NewReader(c.body)
	old := member.ReadCertificate(r)
	if !r.OK() || old.Key != c.key {
		return authority.Grant{}, errOtherKey
	}
	if s.Authority.Admitted(old) && !s.renewed.take(s.Now(), old.ID, renewalsPerMinute) {
		return authority.Grant{}, errTooOften
	}
	return s.Authority.Renew(old, r.Rest(), s.Now())
}

func (s *Server) granting(event string, decide func(call) (authority.Grant, error)) http.HandlerFunc {
	return s.answering(func(c call) ([]byte, error) {
		grant, err := decide(c)
		if err != nil {
			return nil, err
		}
		s.Log.Info(event, "node", grant.ID.String(), "campus", grant.Campus, "from", c.RemoteAddr)
		secret := s.Authority.Signer().Secret
		answer := wire.Writer(secret[:])
		grant.Write(&answer)
		enrolment := member.Enrolment{RenewAfter: grant.RenewAfter, Join: s.Join}
		if c.URL.Path != renewPath && s.Draw != nil { // A node that renews remembers members of its own.
			enrolment.Sample = s.sample(c.Context())
		}
		enrolment.Write(&answer)
		if c.URL.Path == loginPath {
			answer.Bytes(grant.ReaderKey)
		}
		answer.Raw(grant.Receipt)
		return answer, nil
	})
}

func (s *Server) answering(decide func(call) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		key, ok := shown(r.TLS)
		body, err := io.ReadAll(io.LimitReader(r.Body, maxBody))
		if !ok || err != nil {
			http.Error(w, "show an Ed25519 key, and send the whole request", http.StatusBadRequest)
			return
		}
		switch answer, err := decide(call{r, key, body}); {
		case err == nil:
			_, _ = w.Write(answer) // If this fails there is nobody to tell.
		case errors.Is(err, errTooOften): // which is not logged, for the same reason
			http.Error(w, err.Error(), http.StatusForbidden)
		case errors.As(err, new(authority.Refusal)), errors.As(err, new(signin.Refusal)):
			s.Log.Info("refused", "from", r.RemoteAddr, "why", err)
			http.Error(w, err.Error(), http.StatusForbidden)
		case errors.Is(err, signin.ErrUnavailable):
			s.Log.Warn("cannot check a login", "error", err)
			http.Error(w, err.Error(), http.StatusBadGateway)
		default:
			s.Log.Error("cannot use the authority's folder", "error", err)
			http.Error(w, "it cannot use its records", http.StatusServiceUnavailable)
		}
	}
}
