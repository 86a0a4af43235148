package enrol

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
)

const day = 24 * time.Hour

var quiet = slog.New(slog.DiscardHandler)

func noDoors() member.Doors { return member.Doors{} }

// office is a running server whose clock the test can move.
type office struct {
	Server
	t     testing.TB
	addr  string
	stop  context.CancelFunc
	ahead atomic.Int64
	stall atomic.Pointer[func()] // called whenever the server reads the clock
}

func openOffice(t *testing.T) *office {
	a, err := authority.Init(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return serveFolder(t, a)
}

func serveFolder(t testing.TB, a *authority.Authority) *office {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	o := &office{t: t, addr: listener.Addr().String(), stop: stop}
	o.Server = Server{Authority: a, Join: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7471")}, Log: quiet, Now: func() time.Time {
		if stall := o.stall.Load(); stall != nil {
			(*stall)()
		}
		return time.Now().Add(time.Duration(o.ahead.Load()))
	}}
	var serving sync.WaitGroup
	serving.Go(func() { _ = o.Serve(ctx, listener) })
	t.Cleanup(serving.Wait)
	return o
}

func (o *office) pass(d time.Duration) { o.ahead.Add(int64(d)) }

// invite is for readers, within a week, for a year, in leases of 90 days.
func (o *office) invite(uses int) Token {
	secret, err := o.Authority.Invite(authority.Invitation{
		Campus: "north", Uses: uses, RedeemBy: o.Now().Add(7 * day), Lease: 90 * day, Until: o.Now().Add(365 * day),
	})
	if err != nil {
		o.t.Fatal(err)
	}
	return Token{o.Authority.Network(), secret, o.addr}
}

func (o *office) member() member.Credential {
	c, err := Join(o.t.Context(), o.invite(1))
	if err != nil {
		o.t.Fatal(err)
	}
	return c
}

func expectRefusal(t *testing.T, want string) func(member.Credential, error) {
	return func(_ member.Credential, err error) {
		t.Helper()
		if _, ok := errors.AsType[authority.Refusal](err); !ok || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal that says %q", err, want)
		}
	}
}

func TestATokenMakesAMemberOnItsTerms(t *testing.T) {
	o := openOffice(t)
	c, err := member.ParseCredential(o.member().Marshal())
	if err != nil {
		t.Fatal(err)
	}
	if c.Campus != "north" || c.MayPublish || c.Authority != o.addr || !slices.Equal(c.Join, o.Join) ||
		c.Expires.Time().Sub(c.RenewAfter.Time()) != 60*day {
		t.Errorf("got %+v and %+v", c.Terms, c.Enrolment)
	}
}

func TestACrowdCostsFewLookupsAndALiarCannotAimIt(t *testing.T) {
	victim := netip.MustParseAddr("192.0.2.66")
	var draws atomic.Uint32
	now := time.Now()
	s := Server{Log: quiet, Now: func() time.Time { return now }, Draw: func(context.Context) (netip.AddrPort, error) {
		n := draws.Add(1)
		if n%2 == 0 {
			return netip.AddrPortFrom(victim, uint16(n)), nil
		}
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 7471), nil
	}}
	for range 2 {
		const crowd = 500
		lies, all, before := 0, 0, draws.Load()
		for range crowd {
			for _, addr := range s.sample(t.Context()) {
				if all++; addr.Addr() == victim {
					lies++
				}
			}
		}
		if lies != namingsPerMinute || all-lies < crowd {
			t.Errorf("in a minute the victim was named %d times, and others %d", lies, all-lies)
		}
		if drawn := draws.Load() - before; drawn < PoolSize/2 || drawn > crowd {
			t.Errorf("it took %d lookups", drawn)
		}
		now = now.Add(time.Minute)
	}
}

func TestANodeThatHangsHoldsNoNewcomerUp(t *testing.T) {
	s := Server{Log: quiet, Now: time.Now, Draw: func(ctx context.Context) (netip.AddrPort, error) {
		<-ctx.Done()
		return netip.AddrPort{}, ctx.Err()
	}}
	if sample := s.sample(t.Context()); sample != nil {
		t.Errorf("the sample is %v", sample)
	}
}

func TestATokenIsUsedNoMoreOftenThanItSaysEvenInARace(t *testing.T) {
	token := openOffice(t).invite(5)
	var joined atomic.Int32
	var racers sync.WaitGroup
	for range 12 {
		racers.Go(func() {
			if c, err := Join(t.Context(), token); err == nil {
				joined.Add(1)
			} else {
				expectRefusal(t, "spent")(c, err)
			}
		})
	}
	racers.Wait()
	if n := joined.Load(); n != 5 {
		t.Errorf("%d joined", n)
	}
}

// slowOffice holds its first call up until release is closed, as a stalled disk would.
func slowOffice(t *testing.T) (o *office, token Token, begun, release chan struct{}) {
	o, begun, release = openOffice(t), make(chan struct{}), make(chan struct{})
	token = o.invite(1)
	o.stall.Store(new(sync.OnceFunc(func() { close(begun); <-release })))
	return o, token, begun, release
}

func TestASlowDiskDoesNotWasteAToken(t *testing.T) {
	if testing.Short() {
		t.Skip("outwaits a timeout")
	}
	_, token, begun, release := slowOffice(t)
	go func() {
		<-begun
		time.Sleep(requestTimeout + time.Second)
		close(release)
	}()
	if _, err := Join(t.Context(), token); err != nil {
		t.Error(err)
	}
}

func TestStoppingTheServerDoesNotWasteAToken(t *testing.T) {
	o, token, begun, release := slowOffice(t)
	go func() {
		<-begun
		o.stop()
		for { // until it has stopped listening
			conn, err := net.Dial("tcp", o.addr)
			if err != nil {
				break
			}
			conn.Close()
		}
		close(release)
	}()
	if _, err := Join(t.Context(), token); err != nil {
		t.Error(err)
	}
}

func TestBadTokensAreRefusedWithTheReason(t *testing.T) {
	o := openOffice(t)
	token := o.invite(1)
	expectRefusal(t, "unknown")(Join(t.Context(), Token{token.Network, authority.Secret{}, token.Server}))
	o.pass(8 * day)
	expectRefusal(t, "expired")(Join(t.Context(), token))
}

func TestAnImpostorIsNotToldTheSecret(t *testing.T) {
	o := openOffice(t)
	token := o.invite(1)
	// To this token, the office is an impostor. If the secret reached it, the one use would be spent.
	_, err := Join(t.Context(), Token{member.NewIssuer().Network(), token.Secret, token.Server})
	if err == nil || !strings.Contains(err.Error(), "not the authority") {
		t.Errorf("got %v", err)
	}
	if _, err := Join(t.Context(), token); err != nil {
		t.Error(err)
	}
}

func TestRenewalKeepsTheIDUntilTheMembershipEnds(t *testing.T) {
	o := openOffice(t)
	first := o.member()
	o.pass(300 * day)
	last, err := Renew(t.Context(), first)
	if err != nil || last.ID != first.ID || last.Expires.Passed(o.Now()) || !last.Expires.Passed(o.Now().Add(66*day)) {
		t.Fatalf("got %+v, %v", last.Terms, err)
	}
	o.pass(66 * day)
	expectRefusal(t, "membership ended")(Renew(t.Context(), last))
}

func TestAMemberCannotRenewWithoutEnd(t *testing.T) {
	o := openOffice(t)
	greedy, other := o.member(), o.member()
	for range renewalsPerMinute {
		if _, err := Renew(t.Context(), greedy); err != nil {
			t.Fatal(err)
		}
	}
	expectRefusal(t, "too often")(Renew(t.Context(), greedy))
	if _, err := Renew(t.Context(), other); err != nil {
		t.Errorf("another member: %v", err)
	}
	o.pass(time.Minute)
	if _, err := Renew(t.Context(), greedy); err != nil {
		t.Errorf("a minute later: %v", err)
	}
}

func TestOnlyAMemberInGoodStandingCanRenew(t *testing.T) {
	o := openOffice(t)
	c := o.member()
	thief := c
	thief.PrivateKey = member.NewKey()
	expectRefusal(t, "not the certificate of the key")(Renew(t.Context(), thief))
	thief.Key = member.PublicKeyOf(thief.PrivateKey)
	expectRefusal(t, "another network")(Renew(t.Context(), thief))
	if _, err := o.Authority.Order(member.Revocation(c.ID), o.Now()); err != nil {
		t.Fatal(err)
	}
	expectRefusal(t, "revoked")(Renew(t.Context(), c))
}

func TestACredentialThatIsDueRenewsItself(t *testing.T) {
	o := openOffice(t)
	o.pass(-100 * day)
	expired := o.member()
	o.pass(100 * day)
	path := filepath.Join(t.TempDir(), "credential")
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var used member.Certificate
	KeepRenewed(ctx, path, expired, noDoors, quiet, func(c member.Certificate) { used = c; stop() })
	saved, err := keyfile.Load(path)
	if err != nil || saved.Certificate != used || saved.Expires.Passed(time.Now()) {
		t.Errorf("saved %+v, %v", saved.Terms, err)
	}
}

func FuzzParseToken(f *testing.F) {
	whole := Token{Server: "example.org:7472"}.String()
	if _, err := ParseToken(whole + "\n"); err != nil {
		f.Fatal(err)
	}
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(text); err == nil && token.String() != strings.TrimSpace(text) {
			t.Errorf("%q became %v", text, token)
		}
	})
}

func TestTheFolderThatIsServedIsTheOriginal(t *testing.T) {
	o := openOffice(t)
	o.member()
	_, err := o.Authority.Invite(authority.Invitation{Campus: "north", MayStore: true, Uses: 1, RedeemBy: o.Now().Add(day), Lease: day})
	if err != nil || !o.Authority.IsOriginal() {
		t.Errorf("it passes for a copy (%v)", err)
	}
}
