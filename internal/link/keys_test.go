package link_test

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/link"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

var reader = member.Terms{Campus: "north"}

func admit(by member.Signer, id ring.ID, terms member.Terms) member.Credential {
	key := member.NewKey()
	return member.Credential{Network: by.Network, Secret: by.Secret, Certificate: by.Certify(id, member.PublicKeyOf(key), terms), PrivateKey: key, Doors: by.Doors}
}

// withRoot returns a world, and a member that has been up for a while and knows only the list of door keys.
func withRoot(t *testing.T) (*world, member.Issuer, *node) {
	w, root := newWorld(t), member.NewIssuer()
	b := w.start(admit(root.Root(), member.NewID(), reader))
	w.now += time.Minute
	return w, root, b
}

// expectRefusal checks both directions, and takes zero for a forgery, of which nobody is told.
func expectRefusal(w *world, a, b *node, want link.Refusal) {
	w.t.Helper()
	a.inbox, b.inbox = nil, nil
	a.say(b, "anybody?")
	w.settle()
	b.expect()
	if got := a.Stats().Refusal; got != want {
		w.t.Errorf("it was told: %v", got)
	}
	w.now += time.Minute
	b.say(a, "secret")
	w.settle()
	a.expect()
}

func TestEveryDoorsReaderIsMetWithTheSameHello(t *testing.T) {
	w, root, b := withRoot(t)
	sizeOf := func(c member.Credential) int {
		w.record = nil
		w.start(c).ask(b, direct)
		return len(w.record[0].bytes)
	}
	want := sizeOf(root.Issue(reader))
	for before := range uint8(member.MaxDoors) {
		if got := sizeOf(admit(root.Door(before+1, 0, time.Now()), member.DoorID(member.NewID()), reader)); got != want {
			t.Errorf("door %d's hello has %d bytes, and the root's %d", before+1, got, want)
		}
	}
}

func TestADoorKeyCertifiesOnlyReadersWithItsOwnIDs(t *testing.T) {
	w, root, b := withRoot(t)
	door, id := root.Door(1, 0, time.Now()), member.DoorID(member.NewID())
	asRoot, asNext := door, door
	asRoot.Number, asNext.Number = 0, 2
	for _, forged := range []member.Credential{
		admit(door, id, member.Terms{Campus: "north", MayPublish: true}),
		admit(door, id, member.Terms{Campus: "north", MayStore: true}),
		admit(door, member.NewID(), reader),
		admit(asRoot, id, reader),
		admit(asNext, id, reader),
	} {
		expectRefusal(w, w.start(forged), b, 0)
	}
}

func TestEndingADoorCutsOffItsReadersAndNoOthers(t *testing.T) {
	w, root, b := withRoot(t)
	next := root.Door(3, 2, time.Now())
	first := w.start(admit(root.Door(1, 0, time.Now()), member.DoorID(member.NewID()), reader))
	later := w.start(admit(next, member.DoorID(member.NewID()), reader))
	first.ask(b, direct)
	later.ask(b, direct)
	if ended := b.TakeKeys(next.Doors); !slices.Equal(ended, []ring.ID{first.credential.ID}) {
		t.Errorf("it has cut off %v", ended)
	}
	b.TakeKeys(first.credential.Doors) // an earlier order that comes late
	later.ask(b, direct)
	expectRefusal(w, first, b, link.DoorEnded)
}

func TestAMemberFromBeforeDoorsLearnsThemFromAnOrder(t *testing.T) {
	w, root, _ := withRoot(t)
	door, b := root.Door(1, 0, time.Now()), w.start(root.Issue(reader))
	a := w.start(admit(door, member.DoorID(member.NewID()), reader))
	w.now += time.Minute
	expectRefusal(w, a, b, link.DoorUnknown)
	w.now += time.Minute
	b.TakeKeys(door.Doors)
	a.ask(b, bounced) // it has a session from the call that b would not complete
}

func TestOnlyTheKeyWithTheHighestNumberIsMet(t *testing.T) {
	for _, sequence := range [][]int{{1, 2}, {2, 1}} {
		w, root, b := withRoot(t)
		id := member.NewID()
		var machines []*node
		for range 3 {
			machines = append(machines, w.start(admit(root.Root(), id, member.Terms{Campus: "north", MayPublish: true})))
		}
		machines[0].ask(b, direct)
		for _, number := range sequence { // dated by a clock that runs backwards
			b.TakeKeys(root.Order(member.RekeyOf(id, uint32(number), machines[number].credential.Key), time.Unix(int64(100-number), 0)))
		}
		expectRefusal(w, machines[0], b, link.Replaced)
		expectRefusal(w, machines[1], b, link.Replaced)
		w.now += time.Minute
		machines[2].ask(b, direct)
	}
}
