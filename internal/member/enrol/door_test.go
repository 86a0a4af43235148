package enrol

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

// handOut makes the next door, and serves it at an address of its own.
func (o *office) handOut(stolen bool) *office {
	dir := o.t.TempDir()
	if _, err := o.Authority.HandOut(dir, stolen, authority.Heard{}, o.Now()); err != nil {
		o.t.Fatal(err)
	}
	return o.serveDoor(dir)
}

func (o *office) serveDoor(dir string) *office {
	a, err := authority.OpenToAdmit(dir)
	if err != nil {
		o.t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		o.t.Fatal(err)
	}
	door := &office{t: o.t, addr: listener.Addr().String(), Server: Server{Authority: a, Log: quiet, Now: o.Now}}
	var serving sync.WaitGroup
	serving.Go(func() { _ = door.Serve(o.t.Context(), listener) })
	o.t.Cleanup(serving.Wait)
	return door
}

// renews has the member's server's name lead to this office.
func (o *office) renews(c member.Credential) member.Credential {
	o.t.Helper()
	c.Authority = o.addr
	renewed, err := Renew(o.t.Context(), c)
	if err != nil {
		o.t.Fatal(err)
	}
	return renewed
}

func (o *office) turnsAway(c member.Credential, says string) {
	o.t.Helper()
	c.Authority = o.addr
	if _, err := Renew(o.t.Context(), c); err == nil || !strings.Contains(err.Error(), says) {
		o.t.Errorf("got %v, want %q", err, says)
	}
}

func TestTheRootsTokensAndReadersGoOnAtADoor(t *testing.T) {
	root := openOffice(t)
	token := root.invite(2)
	early, err := Join(t.Context(), token)
	if err != nil {
		t.Fatal(err)
	}
	noReceipt, revoked, unawares := root.member(), root.member(), root.member()
	noReceipt.Receipt, noReceipt.Doors = nil, member.Order{}
	dir := t.TempDir()
	_, orderErr := root.Authority.Order(member.Revocation(revoked.ID), root.Now())
	if _, err := root.Authority.HandOut(dir, false, authority.Heard{Revoked: []ring.ID{unawares.ID}}, root.Now()); err != nil || orderErr != nil {
		t.Fatal(err, orderErr)
	}
	door, late := root.serveDoor(dir), root.member()

	if _, err := Join(t.Context(), token); err == nil {
		t.Error("the root still takes a token that has moved")
	}
	token.Server = door.addr
	if c, err := Join(t.Context(), token); err != nil || c.Door != 1 {
		t.Errorf("its second use: door %d, %v", c.Door, err)
	}
	if _, err := Join(t.Context(), token); err == nil {
		t.Error("it had a third use")
	}
	root.pass(300 * day)
	for _, old := range []member.Credential{early, noReceipt, late} {
		renewed := door.renews(door.renews(old))
		if renewed.ID != member.DoorID(old.ID) || renewed.Expires.Passed(root.Now()) || !renewed.Expires.Passed(root.Now().Add(66*day)) {
			t.Errorf("%v, whose membership has 65 days left, is now %v until %v", old.ID, renewed.ID, renewed.Expires)
		}
	}
	door.turnsAway(revoked, "revoked")
	door.turnsAway(unawares, "revoked")
}

func TestNothingThatAnEndedDoorSignedIsRenewed(t *testing.T) {
	root := openOffice(t)
	first := root.handOut(false)
	c := first.member()
	root.turnsAway(c, "earlier key")
	second := root.handOut(false)
	carried := second.renews(c)
	if carried.ID != c.ID || carried.Door != 2 {
		t.Errorf("%v is now %v, of door %d", c.ID, carried.ID, carried.Door)
	}
	first.turnsAway(carried, "earlier key")
	ofRoot, third := root.member(), root.handOut(true)
	for _, server := range []*office{third, root} {
		server.turnsAway(c, "stolen")
		server.turnsAway(carried, "stolen")
	}
	second.turnsAway(third.member(), "door key 2, which was stolen")
	ofRoot.Authority = second.addr
	if _, err := renew(t.Context(), ofRoot, member.Doors{Ended: 2}); err == nil {
		t.Error("a member whose node has the order has turned to the thief")
	}
}

func TestATokenIsNotShownToAnotherNetworksDoor(t *testing.T) {
	token := openOffice(t).invite(1)
	token.Server = openOffice(t).handOut(false).addr
	if _, err := Join(t.Context(), token); err == nil || !strings.Contains(err.Error(), "not the authority") {
		t.Error(err)
	}
}

func TestOnceADoorIsOutALabGetsTenYearsFromTheRootAndNothingFromTheDoor(t *testing.T) {
	root := openOffice(t)
	secret, inviteErr := root.Authority.Invite(authority.Invitation{Campus: "north", MayStore: true, Uses: 1, RedeemBy: root.Now().Add(day), Lease: 90 * day})
	lab, err := Join(t.Context(), Token{root.Authority.Network(), secret, root.addr})
	if err != nil || inviteErr != nil {
		t.Fatal(err, inviteErr)
	}
	dir := t.TempDir()
	if _, err := root.Authority.HandOut(dir, false, authority.Heard{}, root.Now()); err != nil {
		t.Fatal(err)
	}
	// A thief may edit the door's records as it likes.
	if err := os.WriteFile(filepath.Join(dir, "members", lab.ID.String()), []byte(`{"campus":"north","lease_ns":9000000000000000}`), 0o600); err != nil {
		t.Fatal(err)
	}
	root.serveDoor(dir).turnsAway(lab, "renewed by the root")
	if waiting, _, err := root.Authority.AwaitingRoot(root.Now()); len(waiting) != 1 {
		t.Errorf("it awaits %v: %v", waiting, err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var got member.Certificate
	KeepRenewed(ctx, filepath.Join(t.TempDir(), "credential"), lab, func() member.Doors { return member.Doors{Latest: 1} }, quiet, func(c member.Certificate) { got = c; stop() })
	if waiting, _, err := root.Authority.AwaitingRoot(root.Now()); got.ID != lab.ID || got.Expires.Passed(time.Now().Add(9*365*day)) || len(waiting) > 0 {
		t.Errorf("it has %v until %v, and the root awaits %v: %v", got.ID, got.Expires, waiting, err)
	}
}
