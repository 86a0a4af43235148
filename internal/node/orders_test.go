package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/core"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/held"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
)

func (f *fleet) order(order member.Order) {
	f.Helper()
	if err := f.nodes[0].Submit(f.issuer.Order(order, time.Now()).Marshal()); err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) expectGet(n *Node, data []byte, want error) {
	f.Helper()
	if err := f.retry(func() error { return getOnce(n, blob.KeyOf(data)) }); !errors.Is(err, want) {
		f.Fatalf("got %v, want %v", err, want)
	}
}

func TestATakedownSurvivesAPowerCutOfEverybodyAndEmptiesStoresAndCaches(t *testing.T) {
	f, data := newFleet(t).grow(6), randomBlob(1000)
	f.put(f.nodes[0], data)
	f.awaitCopies(data, 4)
	for _, n := range f.nodes {
		f.get(n, data)
	}
	witness := f.nodes[0]
	var resumes []func()
	for _, n := range f.nodes[1:] {
		resumes = append(resumes, f.interrupt(n))
	}
	f.order(member.TakedownOf(blob.KeyOf(data)))
	f.interrupt(witness)()
	for _, resume := range resumes {
		resume()
	}
	f.eventually(func() error {
		for _, n := range f.nodes {
			if status := n.Status(); status.Store.Blobs+status.Cache.Blobs > 0 {
				return fmt.Errorf("a node keeps %+v and %+v", status.Store, status.Cache)
			}
		}
		return nil
	})
	for _, n := range f.nodes {
		f.expectGet(n, data, client.ErrGone)
	}
}

func TestEveryKeyOfALargeTakedownIsGoneAlsoAfterARestart(t *testing.T) {
	f, parts := newFleet(t).grow(4), [][]byte{randomBlob(10), randomBlob(10), randomBlob(10)}
	var keys []blob.Key
	for _, part := range parts {
		f.put(f.nodes[0], part)
		keys = append(keys, blob.KeyOf(part))
	}
	before := len(f.nodes[0].Orders())
	f.order(member.TakedownOf(keys...))
	f.eventually(func() error {
		for _, n := range f.nodes {
			if blobs, listed := n.Status().Store.Blobs, len(n.Orders()); blobs > 0 || listed != before+len(keys) {
				return fmt.Errorf("a node keeps %d blobs, and lists %d orders", blobs, listed)
			}
		}
		return nil
	})
	f.interrupt(f.nodes[0])()
	for _, part := range parts {
		for _, n := range f.nodes {
			f.expectGet(n, part, client.ErrGone)
		}
	}
}

// awaitFullLists waits until every node knows all nodes to be on every key's current list.
func (f *fleet) awaitFullLists() {
	f.Helper()
	for _, n := range f.nodes {
		f.eventually(func() (err error) {
			n.loop.enter(func(peer.Time) {
				for _, run := range n.core.Storage.Index.In(partition.Everything) {
					if h := run.Value.History; h.Empty() || len(h.Current().Members) < len(f.nodes) {
						err = errors.New("a list lacks some keepers")
					}
				}
			})
			return err
		})
	}
}

func TestAWriteOffEndsTheDoubtAboutAbsentKeys(t *testing.T) {
	f, absent := newFleet(t).grow(8), randomBlob(10)
	f.awaitFullLists() // so that the survivors are a quorum, which a write-off with no roll call cannot replace
	f.expectGet(f.nodes[0], absent, client.ErrNotFound)
	f.put(f.nodes[0], randomBlob(10))
	var gone []ring.ID
	for _, n := range slices.Clone(f.nodes[:5]) { // the founder too, so no roster is left whole
		gone = append(gone, n.config.Credential.ID)
		f.cutPower(n)
	}
	f.eventually(f.checkRing)
	if err := getOnce(f.nodes[0], blob.KeyOf(absent)); !isRetryLater(err) {
		t.Fatalf("before the order: %v", err)
	}
	f.order(member.WriteOffsOf(gone)[0])
	f.awaitAbsent(client.ErrGapAfterWriteOff)
	f.put(f.nodes[0], randomBlob(10))
}

func TestHoldersRefuseAReaderWhoseOwnNodeDoesNot(t *testing.T) {
	f, data := newFleet(t).grow(5), randomBlob(1000)
	config := f.config()
	config.Credential = f.issuer.Issue(member.Terms{Campus: "north"})
	cheat := f.start(config)
	f.eventually(f.checkRing)
	f.put(f.nodes[0], randomBlob(10))
	cheat.loop.enter(func(peer.Time) { cheat.config.Credential.MayPublish = true })

	_, err := putOnce(cheat, data)
	if f.nodes = f.nodes[:5]; err == nil || f.copies(data) > 0 {
		t.Errorf("the put ended in %v, with %d copies on other nodes", err, f.copies(data))
	}
	t.Log(err)
}

func TestAMemberThatMayNotStoreKeepsNothing(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(1000)
	config := f.config()
	config.Credential, config.AlwaysOn = f.issuer.Issue(member.Terms{Campus: "north", MayPublish: true}), true
	reader := f.start(config)
	f.eventually(f.checkRing)
	f.put(reader, data)
	f.get(reader, data)
	if status := reader.Status(); status.Keeper || status.Store.Blobs > 0 || !slices.Contains(status.Troubles, "rights") {
		t.Errorf("its status is %+v", status)
	}
}

func TestANewcomerGetsBlobsBeforeItHasThousandsOfTakedowns(t *testing.T) {
	const count = 5000
	f, data, banned := newFleet(t).grow(4), randomBlob(1000), randomBlob(1000)
	f.put(f.nodes[0], data)
	f.put(f.nodes[0], banned)
	all := []member.Order{f.issuer.Order(member.TakedownOf(blob.KeyOf(banned)), time.UnixMilli(1))} // it comes last
	for i := range count {
		all = append(all, f.issuer.Order(member.TakedownOf(blob.Key{byte(i), byte(i >> 8)}), time.UnixMilli(int64(2+i))))
	}
	for _, n := range f.nodes {
		n.loop.enter(func(now peer.Time) {
			for _, order := range all {
				n.core.Orders.Restore(now, order)
			}
		})
	}
	newcomer := f.start(f.config())
	f.expectGet(newcomer, data, nil)
	f.expectGet(newcomer, banned, client.ErrGone)
	if has := len(newcomer.Orders()); has > count {
		t.Errorf("it waited for all %d orders", has)
	}
}

// The revocations are separate orders, as v0.3.1 signs them.
func TestANewcomerServesBeforeItHasAYearsRevocationsAndKnowsWhichAuthorsAreRevoked(t *testing.T) {
	const count = 12_500
	f, data := newFleet(t).grow(4), randomBlob(1000)
	f.put(f.nodes[0], data)
	lecturer, label := f.start(f.config()), blob.LabelFor("notices")
	if err := f.retry(func() error { _, err := lecturer.PostNote(t.Context(), label, 1, []byte("hello")); return err }); err != nil {
		t.Fatal(err)
	}
	f.awaitCopies(data, 3)
	expelled := f.cutPower(lecturer).Credential.ID
	all := []member.Order{f.issuer.Order(member.Revocation(expelled), time.Now())} // it comes last
	for i := range count {
		all = append(all, f.issuer.Order(member.Revocation(ring.ID(1+i)), time.Now().Add(time.Duration(1+i)*time.Millisecond)))
	}
	for _, n := range f.nodes {
		n.loop.enter(func(now peer.Time) {
			for _, order := range all {
				n.core.Orders.Restore(now, order)
			}
		})
	}
	newcomer := f.start(f.config())
	f.expectGet(newcomer, data, nil)
	f.eventually(func() error {
		if page, err := newcomer.List(t.Context(), label.FirstKey(0)); err != nil || len(page.Keys) == 0 {
			return fmt.Errorf("it lists %v: %v", page.Keys, err)
		}
		return nil
	})
	if newcomer.RevokedAt(expelled).IsZero() {
		t.Error("it takes the author of a note that it has listed for a member")
	}
	if has, status := newcomer.CountOrders(), newcomer.Status(); has > count || status.CatchingUp || slices.Contains(status.Troubles, "unfounded") {
		t.Errorf("it has %d orders, and the status %+v", has, status)
	}
}

func TestANodeThatHasYetToCompareOrdersSaysSoAndGivesNoAdviceToFound(t *testing.T) {
	f := newFleet(t)
	f.founded = true
	n := f.start(f.config())
	n.loop.enter(func(now peer.Time) { n.started = now - 2*joinPatience })
	if status := n.Status(); !status.CatchingUp || slices.Contains(status.Troubles, "unfounded") {
		t.Errorf("its status is %+v", status)
	}
	f.eventually(func() error { // it is alone, and nobody has founded the network
		if status := n.Status(); status.CatchingUp || !slices.Contains(status.Troubles, "unfounded") {
			return fmt.Errorf("its status is %+v", status)
		}
		return nil
	})
}

// No node ever has the revocation, and every clock says that the credential is good.
func TestALapseShutsAReaderOutWhateverTheClocksSay(t *testing.T) {
	f, data, end := newFleet(t).grow(3), randomBlob(1000), member.ExpiryAt(time.Now().Add(time.Hour))
	f.put(f.nodes[0], data)
	join := func(terms member.Terms) *Node {
		config := f.config()
		terms.Campus = "north"
		config.Credential = f.issuer.Issue(terms)
		return f.start(config)
	}
	leaver := join(member.Terms{Expires: end})
	stayers := []*Node{join(member.Terms{Expires: end + 1}), join(member.Terms{}), join(member.Terms{Expires: end, MayPublish: true})}
	f.get(leaver, data)
	f.order(member.LapseAt(end))
	f.eventually(func() error {
		if status := leaver.Status(); !slices.Contains(status.Troubles, "refused") {
			return fmt.Errorf("the leaver's status is %+v", status)
		}
		return nil
	})
	data = randomBlob(1000)
	f.put(f.nodes[0], data)
	for _, n := range stayers {
		f.get(n, data)
	}
}

func TestAHolderThatWasOffServesNoOwnCopyThatWasTakenDown(t *testing.T) {
	f, data := newFleet(t).grow(4), randomBlob(1000)
	f.put(f.nodes[0], data)
	f.awaitCopies(data, 4)
	resume := f.interrupt(f.nodes[3])
	f.order(member.TakedownOf(blob.KeyOf(data)))
	f.eventually(func() error {
		if slices.ContainsFunc(f.nodes, func(n *Node) bool { return !n.shelf.IsBanned(blob.KeyOf(data)) }) {
			return errors.New("a node lacks the order")
		}
		return nil
	})
	resume()
	n := f.nodes[len(f.nodes)-1]
	if _, err := n.Get(t.Context(), blob.KeyOf(data)); !errors.Is(err, client.ErrGone) {
		t.Errorf("its first get ends with %v", err)
	}
	if body, err := n.Local(t.Context(), blob.KeyOf(data)); err == nil {
		body.Close()
		t.Error("it serves its copy")
	}
}

func TestATakedownEndsTheAnswerThatIsSendingItsBlob(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(1000)
	f.put(f.nodes[0], data)
	var fetched api.Fetched
	if err := f.retry(func() (err error) { fetched, err = f.nodes[0].Get(t.Context(), blob.KeyOf(data)); return err }); err != nil {
		t.Fatal(err)
	}
	defer fetched.Body.Close()
	f.order(member.TakedownOf(blob.KeyOf(data)))
	if viewed := fetched.Body.(api.Buffered).Next(1); len(viewed) > 0 {
		t.Error("it sends on from memory")
	}
	if rest, err := io.ReadAll(fetched.Body); len(rest) > 0 || !errors.Is(err, client.ErrGone) {
		t.Errorf("it sends %d more bytes, and ends with %v", len(rest), err)
	}
}

func TestANodeThatStartsWithNoNetworkServesOnlyWhatItFollowsOrStores(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(1000)
	f.put(f.nodes[0], data)
	config := f.config()
	config.Credential = f.issuer.Issue(member.Terms{Campus: "north"})
	laptop, key := f.start(config), blob.KeyOf(data)
	f.eventually(func() error {
		if f.get(laptop, data); laptop.Status().Cache.Blobs == 0 {
			return errors.New("it has not cached the blob")
		}
		return nil
	})
	laptop.Close()
	keeper := f.cutPower(f.nodes[0])
	f.cutPower(f.nodes[0])
	f.cutPower(f.nodes[0])

	laptop = f.start(config)
	if err := getOnce(laptop, key); !errors.Is(err, core.ErrOffline) || !isRetryLater(err) {
		t.Errorf("a get of a cached blob ends with %v", err)
	}
	if _, err := laptop.TakenDown(t.Context(), key); !errors.Is(err, core.ErrOffline) { // which those ask that remember a folder
		t.Errorf("the question whether it is down ends with %v", err)
	}
	if _, err := laptop.TakenDown(held.InMemory(t.Context()), blob.Key{1}); !errors.Is(err, core.ErrOffline) {
		t.Errorf("the same, for a blob that is only in memory, ends with %v", err)
	}
	folder, _, err := pinned.Open(vfs.NewMem(1 << 30))
	if err != nil {
		t.Fatal(err)
	}
	if course, err := folder.Create("algebra"); err != nil || course.Put(key, data) != nil {
		t.Fatal("it cannot follow the blob:", err)
	}
	laptop.Follows(folder, func([]blob.Key) {}, nil)
	if err := getOnce(laptop, key); err != nil {
		t.Errorf("a get of a followed blob ends with %v", err)
	}
	laptop.Close()
	f.get(f.start(keeper), data)
}

func TestALocalReadWaitsForNoOrders(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(1000)
	f.put(f.nodes[0], data)
	f.cutPower(f.nodes[2])
	f.cutPower(f.nodes[1])
	f.interrupt(f.nodes[0])()
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	body, err := f.nodes[0].Local(impatient, blob.KeyOf(data))
	if err != nil {
		t.Fatal(err)
	}
	body.Close()
}

func TestARevokedNodeDoesNotPromiseToPassAnOrderOn(t *testing.T) {
	f := newFleet(t).grow(3)
	f.order(member.Revocation(f.nodes[0].config.Credential.ID))
	takedown := f.issuer.Order(member.TakedownOf(blob.KeyOf(nil)), time.Now())
	if err := f.nodes[0].Submit(takedown.Marshal()); !errors.Is(err, client.ErrRetryLater) {
		t.Errorf("got %v", err)
	}
}
