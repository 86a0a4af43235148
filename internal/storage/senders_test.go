package storage

import (
	"context"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

func TestAHolderCountsNoCopyOnWordThatCanBeRepeated(t *testing.T) {
	b, key := newBench(), blob.KeyOf(nil)
	b.run(10 * time.Second)
	b.hosts[0].Blobs.Put(b.now, key, 1, false, func(peer.Time, []ring.ID, error) {})
	b.run(30 * time.Second)
	holder := b.hosts[slices.IndexFunc(b.hosts, func(h *host) bool { return h.store[key] })]
	liar := b.hosts[slices.IndexFunc(b.hosts, func(h *host) bool { return !h.store[key] })]
	request := intake.Request{Key: key, Size: 1, Reason: placement.Put, Holders: []fetch.Referral{{Contact: liar.self.Contact}}}
	for how, lie := range map[string]func(){
		"a record": func() {
			holder.intake.Written(b.now, liar.self.ID, keyindex.Record{Key: key, Location: keyindex.NewLocation(1, []ring.ID{liar.self.ID})})
		},
		"a request to store": func() { liar.env.Calls.Tell(b.now, holder.self.Contact, rpc.Store, request) },
	} {
		lie()
		for range 100 {
			if b.run(10 * time.Millisecond); slices.Contains(holder.Inventory.Others(key), liar.self.ID) {
				t.Errorf("it counts a copy that %s has named", how)
				break
			}
		}
		b.run(5 * time.Second)
	}
}

func TestOnePublisherCannotNameTheHoldersOfAnothersPut(t *testing.T) {
	b, key := newBench(), blob.KeyOf(nil)
	b.run(10 * time.Second)
	holder, publisher, liar := b.hosts[0], b.hosts[1], b.hosts[2]
	publisher.env.Calls.Tell(b.now, holder.self.Contact, rpc.Store, intake.Request{Key: key, Size: 1, Reason: placement.Put, Ticket: []byte{1}})
	b.run(time.Second)
	record := keyindex.Record{Key: key, Location: keyindex.NewLocation(1, []ring.ID{holder.self.ID, b.hosts[3].self.ID, b.hosts[4].self.ID})}
	if holder.intake.Written(b.now, liar.self.ID, record); len(holder.Inventory.Others(key)) > 0 || !holder.Inventory.Putting(key) {
		t.Errorf("it counts %v, on the word of a member that has not put the blob", holder.Inventory.Others(key))
	}
	if holder.intake.Written(b.now, publisher.self.ID, record); len(holder.Inventory.Others(key)) != 2 || holder.Inventory.Putting(key) {
		t.Error("the publisher's own record does not end its put")
	}
}

// dripping is a disk whose first transfer never ends.
type dripping struct {
	*host
	transfers int
}

func (d *dripping) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	if d.transfers++; d.transfers == 1 {
		return d.host
	}
	return d.host.Fetch(key, size, purpose, first, done)
}

func TestOneSendersTransferKeepsNoCopyFromAnother(t *testing.T) {
	ask := func(from, to *host, reason placement.Reason) {
		r := intake.Request{Key: blob.KeyOf(nil), Size: 1, Reason: reason, Ticket: []byte{1}}
		if reason == placement.Put {
			from.env.Calls.Tell(from.now, to.self.Contact, rpc.Store, r)
		} else {
			from.env.Calls.Tell(from.now, to.self.Contact, rpc.Copy, intake.Requests{r})
		}
	}
	for _, first := range []placement.Reason{placement.Put, placement.Urgent} {
		for _, second := range []placement.Reason{placement.Put, placement.Urgent} {
			b := newBench()
			b.run(10 * time.Second)
			keeper := b.hosts[0]
			keeper.env.Bodies = &dripping{host: keeper}
			ask(b.hosts[1], keeper, first)
			b.run(time.Second)
			ask(b.hosts[2], keeper, second)
			b.run(5 * time.Second)
			waits := first != placement.Put && second != placement.Put
			if keeper.store[blob.KeyOf(nil)] == waits {
				t.Errorf("reasons %d and %d: the second sender should wait: %t", first, second, waits)
			}
			if b.run(time.Minute); !keeper.store[blob.KeyOf(nil)] {
				t.Errorf("reasons %d and %d: the copy never came", first, second)
			}
		}
	}
}

// A publisher that keeps a copy of its refused put repairs it too, and a repair yields to all other traffic.
func TestAPutThatIsTriedAgainWaitsForNoRepairOfItsOwn(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	keeper, publisher := b.hosts[0], b.hosts[1]
	keeper.env.Bodies = &dripping{host: keeper}
	r := intake.Request{Key: blob.KeyOf(nil), Size: 1, Reason: placement.Urgent, Ticket: []byte{1}}
	publisher.env.Calls.Tell(b.now, keeper.self.Contact, rpc.Copy, intake.Requests{r})
	b.run(time.Second)
	r.Reason = placement.Put
	publisher.env.Calls.Tell(b.now, keeper.self.Contact, rpc.Store, r)
	if b.run(5 * time.Second); !keeper.store[r.Key] {
		t.Error("it waits")
	}
}

// large is a disk whose blobs are all of the largest size.
type large struct{ *host }

func (large) Size(blob.Key) int64 { return blob.MaxSize }

func TestAPublishersRequestsToStoreWhatIsStoredWaitForItsQuota(t *testing.T) {
	const seconds, atOnce = 20, 5
	b, key := newBench(), blob.KeyOf(nil)
	b.run(10 * time.Second)
	holder, publisher, hashed := b.hosts[0], b.hosts[1], 0
	holder.store[key], holder.env.Bodies = true, large{holder}
	holder.Inventory.Add(key)
	var ask func(peer.Time)
	ask = func(now peer.Time) {
		request := intake.Request{Key: key, Size: 1, Reason: placement.Put}
		rpc.Call(publisher.env.Calls, now, holder.self.Contact, rpc.Store, request, func(now peer.Time, receipt intake.Receipt, _ rpc.Reply) {
			if receipt != intake.Stored {
				t.Fatalf("the holder is %v", receipt)
			}
			hashed++
			ask(now)
		})
	}
	ask(b.now)
	if b.run(seconds * time.Second); hashed < seconds || hashed > seconds+atOnce {
		t.Errorf("in %d s the holder hashed 64 MiB %d times", seconds, hashed)
	}
}

// Two publishers ask for all the places that they can get, and send nothing.
func TestTwoPublishersCannotTakeAllOfAKeepersPlaces(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	keeper := b.hosts[0]
	store := func(from *host, n int) blob.Key {
		r := intake.Request{Key: blob.KeyOf([]byte{byte(n)}), Size: 1, Reason: placement.Put, Ticket: []byte{1}}
		from.env.Calls.Tell(b.now, keeper.self.Contact, rpc.Store, r)
		b.run(50 * time.Millisecond)
		return r.Key
	}
	for n := range 200 {
		keeper.env.Bodies = &dripping{host: keeper}
		store(b.hosts[1+n%2], n)
	}
	keeper.env.Bodies = keeper
	if !keeper.store[store(b.hosts[3], 200)] {
		t.Error("a third publisher's put finds no place")
	}
}

// A stalling store gets no byte of any body, until its transfer is cancelled.
type stalling struct {
	*host
	done func(peer.Time, env.Fetched)
}

func (s stalling) Fetch(_ blob.Key, _ int64, _ env.Purpose, _ env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	return stalling{s.host, done}
}

func (s stalling) Cancel() {
	s.later(func(now peer.Time) { s.done(now, env.Fetched{Err: context.Canceled}) })
}

func TestFortyPublishersCannotTakeAllOfAKeepersPlaces(t *testing.T) { takeAllPlaces(t, 40, 48, false) }

// Each has one place, so none has more than its share.
func TestSeventyPublishersCannotTakeAllOfAKeepersPlaces(t *testing.T) {
	known.Issue(t, "finds no place")
	takeAllPlaces(t, 70, 1, false)
}

func TestTheirPlacesAreFreeOnceSeventyPublishersAreRevoked(t *testing.T) {
	takeAllPlaces(t, 70, 1, true)
}

func takeAllPlaces(t *testing.T, publishers, putsEach byte, revoked bool) {
	b := newBench()
	b.run(10 * time.Second)
	keeper, honest := b.hosts[0], b.hosts[1]
	request := func(n ...byte) intake.Request {
		return intake.Request{Key: blob.KeyOf(n), Size: 1, Reason: placement.Put, Ticket: []byte{1}}
	}
	keeper.env.Bodies = stalling{host: keeper}
	for i := range publishers {
		self := peer.Identity{Contact: peer.Contact{ID: 100 + ring.ID(i), Addr: honest.self.Addr}, MayPublish: true}
		rogue := rpc.NewEndpoint(rpc.Config{Self: self, Sender: straightTo{keeper, self}, Alarms: new(rpc.Alarms), Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling)})
		for n := range putsEach {
			rogue.Tell(b.now, keeper.self.Contact, rpc.Store, request(i, n))
		}
		b.run(time.Second / time.Duration(publishers))
	}
	keeper.env.Bodies = keeper
	if revoked {
		for i := range publishers {
			keeper.Revoke(b.now, 100+ring.ID(i), keeper.env.Wall(b.now))
		}
		b.run(time.Second)
	}
	honest.env.Calls.Tell(b.now, keeper.self.Contact, rpc.Store, request())
	if b.run(time.Second); !keeper.store[request().Key] {
		t.Error("another publisher's put finds no place")
	}
}

// straightTo hands a host the messages of a member that is not on the bench.
type straightTo struct {
	to   *host
	from peer.Identity
}

func (s straightTo) Send(now peer.Time, _ peer.Contact, message []byte) int {
	s.to.env.Calls.Receive(now, s.from, slices.Clone(message))
	return len(message)
}

// It has asked for more than it has places for, so the rest wait in line.
func TestNoRepairOfARevokedKeeperGoesOnOrBegins(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	keeper, rogue := b.hosts[0], b.hosts[4]
	keeper.env.Bodies = stalling{host: keeper}
	for batch := range byte(10) {
		var requests intake.Requests
		for n := range byte(8) {
			requests = append(requests, intake.Request{Key: blob.KeyOf([]byte{batch, n}), Size: 1, Reason: placement.Critical, Ticket: []byte{1}})
		}
		rogue.env.Calls.Tell(b.now, keeper.self.Contact, rpc.Copy, requests)
	}
	if b.run(time.Second); keeper.intake.Idle() {
		t.Fatal("nothing is on its way")
	}
	keeper.Revoke(b.now, rogue.self.ID, keeper.env.Wall(b.now))
	if b.run(time.Second); !keeper.intake.Idle() {
		t.Error("it still waits for bodies")
	}
}
