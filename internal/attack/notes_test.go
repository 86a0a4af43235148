package attack

import (
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/member/notary"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

const title, editions, claims = "algebra", "course/algebra", "claim/course/algebra"

var storerAndPublisher = member.Terms{Campus: "elsewhere", MayStore: true, MayPublish: true}

// teach publishes an edition of the course, and returns its key.
func (n *network) teach(lecturer *localnet.Node, text string) string {
	key := n.Put(lecturer, []byte("driftwood folder 1\nfile "+blob.KeyOf(nil).String()+" 0 - "+text+"\n")).Key
	localtest.Eventually(n.t, func() error {
		_, err := lecturer.Client.SetCourse(localtest.Context(n.t), title, key)
		return err
	})
	return key
}

// expectCourse waits until the bare name is confirmed to lead to key. It never may lead elsewhere, or be refused.
func (n *network) expectCourse(node *localnet.Node, key string) {
	n.t.Helper()
	eventually(n.t, "the course is confirmed", func() bool {
		edition, err := node.Client.Course(localtest.Context(n.t), title)
		if err == nil && edition.Key != key || err != nil && !errors.Is(err, client.ErrRetryLater) {
			n.t.Fatalf("the course is %+v, %v", edition, err)
		}
		return edition.Confirmed
	})
}

func (n *network) revoke(id ring.ID) {
	order := must(must(authority.Open(n.AuthorityDir())).Order(member.Revocation(id), time.Now()))
	for _, node := range n.Nodes() {
		if !node.HasExited() {
			if err := node.Client.SubmitOrder(localtest.Context(n.t), order.Marshal()); err != nil {
				n.t.Fatal(err)
			}
		}
	}
}

// note makes the record of an empty note, with the signatures of some members as its proof.
func note(label string, author ring.ID, serial uint32, signers ...member.Credential) keyindex.Record {
	key := blob.NoteKey(blob.NewNote(blob.LabelFor(label), author, serial, nil))
	record := keyindex.Record{Key: key, Location: keyindex.NewLocation(1, nil)}
	for _, signer := range signers {
		record.Proof += notary.Notary{Self: signer}.Sign(key)
	}
	return record
}

// forgeries are a second claim, a third with no proof at all, and editions that would outrank the lecturer's.
func (c *caller) forgeries(lecturer *localnet.Node) keyindex.Records {
	signers := slices.Repeat([]member.Credential{c.credential}, 1+blob.NoteWitnesses)
	records := keyindex.Records{note(claims, 1, 0, signers...), note(claims, 2, 0)}
	for i := range uint32(blob.NotesPerPage) {
		records = append(records, note(editions, contactOf(lecturer).ID, math.MaxUint32-i, signers...))
	}
	return records
}

// plant hands records to every keeper, as a holder would. Each goes alone, so that none spoils another's chance.
func (n *network) plant(c *caller, records ...keyindex.Record) {
	var calls sync.WaitGroup
	for _, node := range n.keepers {
		for _, record := range records {
			calls.Go(func() { c.call(node, rpc.Publish, keyindex.Records{record}) })
		}
	}
	calls.Wait()
}

func (n *network) expectUnrecorded(c *caller, records ...keyindex.Record) {
	n.t.Helper()
	for _, node := range n.keepers {
		for _, record := range records {
			if len(c.read(node, record.Key).records) > 0 {
				n.t.Fatalf("%s has recorded %v", node.Name, record.Key)
			}
		}
	}
}

func TestNoMemberCanBlockACourseWithForgedNotes(t *testing.T) {
	for offence, terms := range map[string]member.Terms{"no right": reader, "forges notes": storer} {
		t.Run(offence, func(t *testing.T) {
			n := start(t, 4)
			lecturer, attacker := n.keepers[0], n.addCaller(terms)
			n.settle(attacker)
			first, forgeries := n.teach(lecturer, "week 1"), attacker.forgeries(lecturer)
			n.plant(attacker, forgeries...)
			n.expectCourse(n.keepers[1], first)
			n.expectUnrecorded(attacker, forgeries...)
			n.expectCourse(n.keepers[2], n.teach(lecturer, "week 2"))
			if !accuses(lecturer, attacker.ID, offence) {
				t.Error("the attacker was not named")
			}
		})
	}
}

func TestAKeeperCannotHaveForgedNotesPulledFromIt(t *testing.T) {
	n := start(t, 4)
	attacker := n.addCaller(storer)
	n.settle(attacker)
	key, claim := n.teach(n.keepers[0], "week 1"), attacker.forgeries(n.keepers[0])[0]
	attacker.do(func() {
		rpc.Handle(attacker.calls, rpc.List, func(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) {
			w := make(wire.Writer, 4) // serial
			keyindex.Records{claim}.Write(&w)
			w.Bytes(nil)
			keyset.Digest{}.Write(&w)
			respond(now, rpc.Raw(w))
		})
	})
	span := partition.Span{First: partition.Of(claim.Key), Last: partition.Of(claim.Key)}
	eventually(t, "a keeper has pulled, and named the attacker", func() bool {
		n.expectUnrecorded(attacker, claim)
		return slices.ContainsFunc(n.keepers, func(node *localnet.Node) bool {
			attacker.call(node, rpc.Report, histories(span, 2, quorum.History{}))
			return accuses(node, attacker.ID, "forges notes")
		})
	})
	n.expectCourse(n.keepers[1], key)
}

// The thief has the lecturer's credential, which may also store, and a keeper of its own. Whatever date its
// edition bore, no reader would learn of it.
func TestAThiefAndAKeeperCannotFileAnEditionAfterTheRevocation(t *testing.T) {
	n := start(t, 5)
	lecturer, attacker := n.keepers[4], n.addCaller(storer)
	n.settle(attacker)
	key, stolen, own := n.teach(lecturer, "week 1"), must(keyfile.Load(lecturer.CredentialFile())), attacker.credential
	n.Kill(lecturer)
	n.keepers = n.keepers[:4]
	n.revoke(stolen.ID)

	friend, late := n.issue(reader), keyindex.Records(nil)
	for _, signers := range [][]member.Credential{{stolen}, {stolen, own}, {stolen, own, own}, {stolen, stolen, own}, {stolen, own, friend}} {
		late = append(late, note(editions, stolen.ID, 2, signers...))
	}
	n.plant(attacker, late...)
	n.expectUnrecorded(attacker, late...)
	n.expectCourse(n.keepers[0], key)

	newcomer, first := n.Grow(1)[0], blob.LabelFor(editions).FirstKey(0)
	eventually(t, "a new keeper can prove the edition from before the revocation", func() bool {
		listed := attacker.poll(newcomer, rpc.Notes, rpc.Raw(append(first[:], 1))).records
		return len(listed) == 1 && notary.Notary{Self: own}.Verify(listed[0].Key, listed[0].Proof)
	})
}

// witnesses returns the signatures that some nodes give of a key.
func (c *caller) witnesses(nodes []*localnet.Node, key blob.Key) (signatures string) {
	for _, node := range nodes {
		r := c.insist(node, rpc.Attest, rpc.Key(key))
		r.Raw(2 * 4) // disk and incarnation
		keyindex.ReadState(r, new(quorum.Known))
		new(keyindex.Records).Read(r)
		new(fetch.Answer).Read(r)
		new(rpc.Contacts).Read(r) // leads
		new(rpc.Contacts).Read(r) // the lost
		signatures += string(r.Rest())
	}
	return signatures
}

func TestNobodyWitnessesASecondClaimOrAnothersNote(t *testing.T) {
	n := start(t, 4)
	attacker := n.addCaller(storerAndPublisher)
	n.settle(attacker)
	n.teach(n.keepers[0], "week 1")
	first := note(claims, contactOf(n.keepers[0]).ID, 0).Key
	for _, node := range n.keepers {
		eventually(t, "the first claim is known", func() bool { return len(attacker.read(node, first).records) > 0 })
	}
	for _, key := range []blob.Key{note(claims, attacker.ID, 0).Key, note(editions, first.Author(), 2).Key} {
		if attacker.witnesses(n.keepers, key) != "" {
			t.Errorf("%v was signed", key)
		}
	}
	if !accuses(n.keepers[0], attacker.ID, "another has claimed") {
		t.Error("the attacker was not named")
	}
}

// The attacker has its claim witnessed while the title is free, and files it only later.
func TestAHoardedClaimSparesACoursesReadersAndEndsWithItsAuthor(t *testing.T) {
	n := start(t, 4)
	student, stranger, attacker := n.keepers[1], n.keepers[2], n.addCaller(storerAndPublisher)
	n.settle(attacker)
	claim := note(claims, attacker.ID, 0, attacker.credential)
	claim.Proof += attacker.witnesses(n.keepers[:blob.NoteWitnesses], claim.Key)
	n.expectCourse(student, n.teach(n.keepers[0], "week 1"))

	n.plant(attacker, claim)
	second := n.teach(n.keepers[0], "week 2")
	n.expectCourse(student, second)
	n.expectCourse(n.keepers[3], second) // a claim with no edition is no rival
	edition := note(editions, attacker.ID, 1, attacker.credential)
	edition.Proof += attacker.witnesses(n.keepers[:blob.NoteWitnesses], edition.Key)
	n.plant(attacker, edition)
	n.expectCourse(student, second)
	if _, err := stranger.Client.Course(localtest.Context(t), title); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("a new reader, who cannot tell which claim came first, got %v", err)
	}
	n.revoke(attacker.ID)
	n.expectCourse(stranger, second)
}
