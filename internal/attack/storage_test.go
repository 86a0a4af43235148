package attack

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

func hasForgedEpoch(c quorum.Config) bool { return c.Epoch >= forgedEpoch }

// isForgedAndNoOutbid lets pass the true keepers' own configuration, by which their leader sooner or later outbids one that it has refused.
func (n *network) isForgedAndNoOutbid(c quorum.Config) bool {
	isMadeUp := func(m quorum.Member) bool {
		return !slices.ContainsFunc(n.keepers, func(node *localnet.Node) bool { return contactOf(node).ID == m.ID })
	}
	isOutbid := c.Epoch > forgedEpoch && len(c.Members) > 0 && !slices.ContainsFunc(c.Members, isMadeUp)
	return hasForgedEpoch(c) && !isOutbid
}

// expectUnharmed checks that no keeper has taken a forged history of a span, and that it still serves clients.
func (n *network) expectUnharmed(c *caller, span partition.Span, isForged func(quorum.Config) bool) {
	n.t.Helper()
	body, key := bodyIn(span)
	for _, node := range n.keepers {
		if slices.ContainsFunc(c.read(node, key).History.Active, isForged) {
			n.t.Fatalf("%s has taken a forged history", node.Name)
		}
	}
	eventually(n.t, "an absent key is not found", func() bool {
		_, err := n.keepers[0].Client.Get(localtest.Context(n.t), key.String())
		return errors.Is(err, client.ErrNotFound)
	})
	n.Put(n.keepers[0], body)
	if _, err := n.keepers[1].Client.Get(localtest.Context(n.t), key.String()); err != nil {
		n.t.Fatal(err)
	}
}

func TestAReaderCanChangeNothing(t *testing.T) {
	n := start(t, 4)
	attacker := n.addCaller(reader)
	victim, span := n.widest()
	_, key := bodyIn(span)
	records := keyindex.Records{{Key: key, Location: keyindex.NewLocation(1, nil)}}
	var write wire.Writer
	records.Write(&write)
	write.Flags()
	var calls sync.WaitGroup
	for _, c := range []struct {
		kind    rpc.Kind
		request rpc.Message
	}{
		{rpc.Report, histories(span, 0, attacker.forged(n.keepers[0], peer.WindowSize))},
		{rpc.Store, intake.Request{Key: key, Size: 1, Reason: placement.Critical}},
		{rpc.Copy, intake.Requests{{Key: key, Size: 1, Reason: placement.Critical}}},
		{rpc.Store, intake.Request{Key: key, Size: 1, Reason: placement.Put}},
		{rpc.Write, rpc.Raw(write)},
		{rpc.Publish, records},
		{rpc.Relay, records},
		{rpc.Vouch, rpc.Key(key)},
	} {
		calls.Go(func() {
			if attacker.call(victim, c.kind, c.request) != nil {
				t.Errorf("a call of kind %d was answered", c.kind)
			}
		})
	}
	calls.Wait()
	if len(attacker.read(victim, key).records) > 0 || !accuses(victim, attacker.ID, "no right") {
		t.Error("the key was recorded, or the attacker was not named")
	}
	n.expectUnharmed(attacker, span, hasForgedEpoch)
}

// Every keeper is told of many runs of made-up members, and then of thirty more configurations for them all.
func TestAKeeperCannotBloatOrWedgeHistories(t *testing.T) {
	n := start(t, 6)
	attacker := n.addCaller(storer)
	n.settle(attacker)
	var runs []quorum.History
	fat := attacker.forged(n.keepers[0], peer.WindowSize)
	for range 30 {
		runs, fat = append(runs, attacker.forged(n.keepers[0], 1)), fat.Merge(attacker.forged(n.keepers[0], peer.WindowSize))
	}
	leader, span := n.widest()
	for _, node := range n.keepers {
		for _, told := range []partition.Span{partition.Everything, span} {
			attacker.insist(node, rpc.Report, histories(told, 0, runs...))
			attacker.insist(node, rpc.Report, histories(told, 0, fat))
		}
	}
	eventually(t, "the leader has named the attacker", func() bool {
		attacker.insist(leader, rpc.Report, histories(span, 0, fat))
		return accuses(leader, attacker.ID, "nobody confirms") || attacker.read(leader, keyset.FirstAt(span.Last.Start())).History.Floor >= forgedEpoch
	})
	n.expectUnharmed(attacker, span, n.isForgedAndNoOutbid)
}

// The members are real, so the history would do no harm, but the attacker has nothing to do with the whole ring.
// Up to 24 keepers are one block, and among four any of them may lead it.
func TestAKeeperIsNotHeardOnTheWholeRing(t *testing.T) {
	t.Parallel()
	for _, keepers := range []int{4, peer.WindowSize + 2} {
		t.Run(fmt.Sprint(keepers), func(t *testing.T) {
			n := start(t, keepers)
			attacker := n.addCaller(storer)
			victim, span := n.widest()
			var members []quorum.Member
			eventually(t, "the victim's configuration is full", func() bool {
				members = attacker.read(victim, keyset.FirstAt(span.First.Start())).History.Current().Members
				return len(members) == min(keepers, peer.WindowSize)
			})
			attacker.insist(victim, rpc.Report, histories(partition.Everything, 0, attacker.forged(victim, 0, members...)))
			n.expectUnharmed(attacker, span, n.isForgedAndNoOutbid)
		})
	}
}

// The attacker first slips the keepers a page of made-up notes, all newer than the true one. Then it becomes
// a keeper itself, and lists them to whoever asks.
func TestAKeeperCannotCrowdOutANote(t *testing.T) {
	n := start(t, 3)
	const label = "course/algebra"
	lecturer, attacker := n.keepers[0], n.addCaller(storer)
	eventually(t, "the note is filed", func() bool { return lecturer.Client.PostNote(localtest.Context(t), label, 1, nil) == nil })
	var junk keyindex.Records
	for serial := range uint32(blob.NotesPerPage) {
		key := blob.NoteKey(blob.NewNote(blob.LabelFor(label), contactOf(lecturer).ID, 2+serial, nil))
		junk = append(junk, keyindex.Record{Key: key, Proof: "trust me"})
	}
	for _, node := range n.keepers {
		attacker.call(node, rpc.Publish, junk)
	}
	attacker.vote(rpc.Notes, quorum.History{}, junk)
	laptop := n.addLaptop()
	eventually(t, "the laptop has caught the attacker out", func() bool {
		attacker.announce(n.keepers)
		listed, err := laptop.Client.Notes(localtest.Context(t), label, "")
		if err == nil && len(listed.Keys) > 1 {
			t.Fatalf("the listing is %v", listed.Keys)
		}
		return len(listed.Keys) == 1 && accuses(laptop, attacker.ID, "forges notes")
	})
}

// The attacker is the only keeper in reach. It names two bystanders as its fellows, and they truly lack the key.
func TestAKeeperThatHasCapturedALaptopCannotProveAKeyAbsent(t *testing.T) {
	n := start(t, 3)
	key, laptop := n.Put(n.keepers[0], []byte("it exists")).Key, n.addLaptop()
	attacker, bystanders := n.addCaller(storer), []*caller{n.addCaller(storer), n.addCaller(storer)}
	members, leads := []quorum.Member{attacker.member()}, rpc.Contacts{}
	var votes *atomic.Int64
	for _, b := range bystanders {
		members, leads, votes = append(members, b.member()), append(leads, b.Contact), b.vote(rpc.Read, quorum.History{}, nil)
	}
	attacker.vote(rpc.Read, attacker.forged(n.keepers[0], 0, members...), nil, leads...)
	eventually(t, "the laptop lists the attacker", func() bool {
		attacker.announce(n.keepers)
		return slices.Contains(attacker.window(contactOf(laptop), contactOf(laptop).ID), attacker.ID)
	})
	for _, node := range n.keepers {
		n.Kill(node)
	}
	eventually(t, "the bystanders have voted", func() bool {
		if _, err := laptop.Client.Get(localtest.Context(t), key); errors.Is(err, client.ErrNotFound) {
			t.Fatal(err)
		}
		return votes.Load() > 0
	})
}

// A lab machine that is merely silent would be waited for, for an hour.
func TestARevokedKeepersCopiesAreReplacedAtOnce(t *testing.T) {
	n := start(t, 1)
	labs := n.Grow(5, "--always-on")
	receipt := n.Put(labs[0], []byte("kept by a rogue"))
	key := receipt.Key
	holders := func() []*localnet.Node {
		return slices.DeleteFunc(n.Nodes(), func(node *localnet.Node) bool {
			_, err := node.Client.GetLocal(localtest.Context(t), key)
			return err != nil
		})
	}
	eventually(t, "there are four copies", func() bool { return len(holders()) >= placement.Copies })
	before := slices.DeleteFunc(slices.Clone(labs), func(lab *localnet.Node) bool { return !slices.Contains(receipt.Holders, lab.ID) })
	rogue := before[1]
	if result := n.Program.Run(t, "", "authority", "revoke", n.AuthorityDir(), rogue.ID, "--api", must(url.Parse(before[0].Client.URL("/"))).Host); result.Code != 0 {
		t.Fatal(result.Stderr)
	}
	eventually(t, "there are four without the rogue's", func() bool {
		return len(slices.DeleteFunc(holders(), func(node *localnet.Node) bool { return node == rogue })) >= placement.Copies
	})
}

func TestAReaderCannotListKeys(t *testing.T) {
	n := start(t, 3)
	exam, attacker := []byte("an exam whose key nobody has been given"), n.addCaller(reader)
	key := blob.KeyOf(exam)
	n.Put(n.keepers[0], exam)
	everything := wire.Writer(make([]byte, len(key)))
	everything.U64(1<<64 - 1)
	everything.Raw([]byte{0, 0}) // keys alone, and it has none
	for _, node := range n.keepers {
		if attacker.call(node, rpc.List, rpc.Raw(everything)) != nil {
			t.Error("a listing was answered")
		}
		for _, from := range []blob.Key{{}, keyset.FirstAt(partition.Of(key).Start()), keyset.FirstAt(key.Position())} {
			if listed := attacker.poll(node, rpc.Notes, rpc.Raw(append(from[:], 0))).records; len(listed) > 0 {
				t.Errorf("the notes from %v are %v", from, listed)
			}
		}
	}
}

func (c *caller) ask(node *localnet.Node, key blob.Key) (a fetch.Answer) {
	a.Read(c.insist(node, rpc.Borrow, fetch.Question{Key: key})) // which a reader is sent too
	return a
}

func TestAReaderCannotProbeWhatAnotherHasRead(t *testing.T) {
	n := start(t, 3)
	leaflet, attacker, laptop := []byte("a counselling leaflet"), n.addCaller(reader), n.addLaptop()
	n.Put(n.keepers[0], leaflet)
	eventually(t, "the laptop has read it", func() bool {
		_, err := laptop.Client.Get(localtest.Context(t), client.KeyOf(leaflet))
		return err == nil
	})
	var read, unread wire.Writer
	attacker.ask(laptop, blob.KeyOf(leaflet)).Write(&read)
	attacker.ask(laptop, blob.KeyOf(nil)).Write(&unread)
	if !bytes.Equal(read, unread) {
		t.Errorf("the laptop answers %x for what it has read, and else %x", read, unread)
	}
	for _, node := range n.keepers {
		if others := attacker.ask(node, blob.KeyOf(leaflet)).Others; len(others) > 0 {
			t.Errorf("%s names %v", node.Name, others)
		}
	}
}

// Whoever is asked for a blob learns who reads it. Package campus tests whom a home names.
func TestAPrivateNodeAsksNoOtherReader(t *testing.T) {
	n := start(t, 3)
	leaflet := []byte("a counselling leaflet")
	n.Put(n.keepers[0], leaflet)
	neighbour, private := n.addLaptop(), n.addLaptop("--private")
	cached := func(node *localnet.Node) int64 { return must(node.Client.Status(localtest.Context(t))).Cache.Blobs }
	read := func(node *localnet.Node, body []byte) bool {
		_, err := node.Client.Get(localtest.Context(t), client.KeyOf(body))
		return err == nil
	}
	later, round := n.addLaptop(), 0
	eventually(t, "the campus shares what it reads", func() bool {
		round++
		notes := fmt.Append(nil, "notes ", round)
		n.Put(n.keepers[0], notes)
		return read(neighbour, notes) && read(later, notes) && must(later.Client.Status(localtest.Context(t))).Read.Campus > 0
	})
	eventually(t, "both have cached all that", func() bool { return cached(neighbour) == int64(round) && cached(later) == int64(round) })
	eventually(t, "the private laptop has read the leaflet", func() bool { return read(private, leaflet) && cached(private) == 1 })
	if cached(neighbour)+cached(later) > 2*int64(round) {
		t.Error("another reader has fetched it for the private laptop")
	}
}

func TestTheLogNamesAMemberThatUsesUpAQuota(t *testing.T) {
	const beyondQuota = 32
	n := start(t, 3)
	victim, attacker := n.keepers[0], n.addCaller(storer)
	eventually(t, "the attacker is named", func() bool {
		for range beyondQuota {
			attacker.call(victim, rpc.Suspect, rpc.Key{})
		}
		return accuses(victim, attacker.ID, "sound copies are bad")
	})
}
