package directory

import (
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
)

// gap is between the keepers of a ring of about 4,000.
const gap = 1 << 52

func keepersFrom(first ring.ID) (list []peer.Info) {
	for i := range ring.ID(peer.WindowSize) {
		list = append(list, peer.Info{Contact: peer.Contact{ID: first + (i+1)*gap}})
	}
	return list
}

// overlay is that of a node at zero, whose lookups bring whatever answer says.
type overlay struct {
	env.Overlay
	answer  func(target ring.ID) []peer.Info
	hearsay bool
}

func (overlay) Self() peer.Info { return peer.Info{} }

func (overlay) Keepers() peer.Keepers {
	return peer.Keepers{Arc: ring.Arc{Last: peer.WindowSize * gap}, List: keepersFrom(0)}
}

func (o overlay) Lookup(now peer.Time, target ring.ID, _ bool, done func(peer.Time, peer.Found)) {
	done(now, peer.Found{OK: true, Hearsay: o.hearsay, Window: o.answer(target)})
}

func TestOneAnswerCannotSpeakForTheWholeRing(t *testing.T) {
	const asked, far partition.ID = 0x4000, 0xc000
	o := &overlay{answer: keepersFrom}
	d := &Directory{Env: &env.Env{Overlay: o, Peers: new(rpc.Peers)}}
	if d.Locate(0, asked, func(peer.Time, Located) {}); d.Guess(0, asked+1) == nil {
		t.Error("a true list was not remembered")
	}
	o.answer = func(target ring.ID) []peer.Info {
		list := keepersFrom(target)
		list[len(list)-1].ID = target - 1
		return list
	}
	if d.Locate(0, asked, func(peer.Time, Located) {}); d.Guess(0, far) != nil {
		t.Error("a made-up list is used for a partition that it was never asked about")
	}
}

func TestCopiesAreNotSentOnAReadersWord(t *testing.T) {
	const asked partition.ID = 0x4000
	truth := keepersFrom(asked.Start())
	steered := append([]peer.Info{truth[0]}, keepersFrom(0xc000 << 48)[1:]...)
	// The first keeper on the reader's list is reached without a network, and knows the true one.
	alarms, self := new(rpc.Alarms), peer.Identity{Contact: truth[0].Contact, MayStore: true}
	calls := rpc.NewEndpoint(rpc.Config{Self: self, Alarms: alarms, Peers: new(rpc.Peers)})
	rpc.Handle(calls, rpc.Locate, func(now peer.Time, _ peer.Identity, _ locate, respond rpc.Respond) { respond(now, opinion(truth)) })
	d := &Directory{Env: &env.Env{Calls: calls, Overlay: overlay{answer: func(ring.ID) []peer.Info { return steered }, hearsay: true}}}

	var got []peer.Info
	d.Fresh(0, asked, func(_ peer.Time, list []peer.Info) { got = list })
	if alarms.Ring(0); len(got) != len(truth) || got[1].ID != truth[1].ID {
		t.Errorf("copies would go to %v", got)
	}
}

func TestAnOwnerThatHasNoListYetIsPassedOver(t *testing.T) {
	const asked partition.ID = 0x4000
	d := &Directory{Env: &env.Env{Overlay: overlay{answer: func(target ring.ID) []peer.Info {
		if target == asked.Start() {
			return nil
		}
		return keepersFrom(asked.Start())
	}}}}
	var found Located
	d.Locate(0, asked, func(_ peer.Time, located Located) { found = located })
	if len(found.Keepers) != peer.WindowSize {
		t.Errorf("it found %d keepers", len(found.Keepers))
	}
}

func TestRememberedAddressesServeOnlyWhileTheViewForms(t *testing.T) {
	holder := peer.Info{Contact: peer.Contact{ID: 7, Addr: netip.MustParseAddrPort("192.0.2.1:1")}}
	d := &Directory{Env: &env.Env{Overlay: overlay{}}}
	d.Recall(time.Hour, []peer.Info{holder})
	if addr, gone := d.AddressForReader(time.Hour+time.Second, holder.ID); addr != holder.Addr || !gone {
		t.Errorf("at first it is at %v, and gone is %v", addr, gone)
	}
	if addr, _ := d.AddressForReader(time.Hour+time.Minute, holder.ID); addr.IsValid() {
		t.Errorf("a minute later it is at %v", addr)
	}
}
