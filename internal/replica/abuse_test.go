package replica

import (
	"errors"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/ring"
)

// answerWith has one of the three other keepers answer each kind of call in its own way, or not at all.
func (b *bench) answerWith(other int, replies map[call.Kind]message) {
	self := peer.Identity{Contact: b.keepers[1+other].Contact, MayPublish: true}
	b.others[other] = call.NewEndpoint(self, post{b, self}, &b.alarms, 0,
		func(now peer.Time, _ peer.Identity, kind call.Kind, _ []byte, respond call.Respond) {
			if reply := replies[kind]; reply != nil {
				respond(now, encode(reply))
			}
		})
}

// trickle is a host whose transfers run until they are cancelled, but for those of one size.
type trickle struct {
	*bench
	trueSize int64
}

type endless struct {
	*bench
	done func(peer.Time, Fetched)
}

func (t trickle) Fetch(_ blob.Key, size int64, _ Purpose, _ Source, done func(peer.Time, Fetched)) Transfer {
	if size != t.trueSize {
		return &endless{t.bench, done}
	}
	t.later(func(now peer.Time) { done(now, Fetched{}) })
	return t.bench
}

func (e *endless) Cancel() {
	if done := e.done; done != nil {
		e.done = nil
		e.later(func(now peer.Time) { done(now, Fetched{Err: errNoSource}) })
	}
}

func TestStandInOrdersLeaveRoomForPuts(t *testing.T) {
	b, known := newBench(nil), blob.KeyOf(nil)
	b.node.Bodies = trickle{b, 1}
	b.answerWith(0, map[call.Kind]message{kindAsk: answer{has: true, offer: Offer{Size: blob.MaxSize}}})
	b.answerWith(1, map[call.Kind]message{kindAsk: answer{has: true, offer: Offer{Size: 1}}})
	b.node.names.Add(known)
	b.node.Start(0, Boot{Stable: true})
	for range maxStoring {
		o := order{key: known, sources: contacts{b.keepers[1].Contact}, standIn: true}
		b.others[0].Call(0, b.keepers[0].Contact, kindStore, encode(o), time.Minute, func(peer.Time, call.Reply) {})
	}
	b.run(time.Second)
	var got receipt
	b.others[1].Call(b.now, b.keepers[0].Contact, kindStore, encode(order{key: blob.Key{1}, size: 1}), time.Minute,
		func(_ peer.Time, reply call.Reply) { got, _ = decode[receipt](reply.Body) })
	if b.run(time.Second); got != granted {
		t.Errorf("the put was answered %q", got)
	}
}

func TestAStandInTakesAnUnknownNameOnlyOnAnotherKeepersWord(t *testing.T) {
	const asker, another = 0, 1
	for witness, want := range map[int]receipt{asker: refusedNoRight, another: granted} {
		b, key := newBench(nil), blob.KeyOf(nil)
		b.node.Bodies = trickle{b, 1}
		for _, i := range []int{asker, another} {
			answers := map[call.Kind]message{kindAsk: answer{has: true, offer: Offer{Size: 1}}, kindInquire: testimony{}}
			if i == witness {
				answers[kindInquire] = testimony{names: []blob.Key{key}}
			}
			b.answerWith(i, answers)
		}
		b.node.Start(0, Boot{Stable: true})
		var got receipt
		o := order{key: key, sources: contacts{b.keepers[2].Contact}, standIn: true}
		b.others[asker].Call(0, b.keepers[0].Contact, kindStore, encode(o), time.Minute,
			func(_ peer.Time, reply call.Reply) { got, _ = decode[receipt](reply.Body) })
		if b.run(10 * time.Second); got != want {
			t.Errorf("with witness %d the order was answered %q", witness, got)
		}
	}
}

func TestOneLiarAboutTheSizeCannotHoldUpTheLastCopy(t *testing.T) {
	for _, liar := range []int{0, 1} { // the first to answer, and the second
		b, key := newBench(nil), blob.KeyOf(nil)
		b.node.Bodies = trickle{b, 1}
		b.answerWith(liar, map[call.Kind]message{kindAsk: answer{has: true, offer: Offer{Size: blob.MaxSize}}})
		b.answerWith(1-liar, map[call.Kind]message{kindAsk: answer{has: true, offer: Offer{Size: 1}}})
		b.node.Start(0, Boot{Stable: true})
		b.node.fetchCopy(0, key, ForRepair, contactsOf(b.keepers[1:3]), func(peer.Time, int64, error) {})
		if b.run(5 * time.Second); !b.node.Holds(key) {
			t.Errorf("with keeper %d lying, the copy was not fetched", liar)
		}
	}
}

func TestVouchesFromBeforeASleepDeleteNothing(t *testing.T) {
	for sleep, wantKept := range map[time.Duration]bool{0: false, time.Hour: true} {
		b, key := newBench(encode(granted)), blob.KeyOf(nil)
		b.keepers = b.keepers[1:]
		b.node.Stored(key)
		b.node.Drain()
		b.node.Start(0, Boot{})
		b.run(30 * time.Millisecond) // the vouches are on their way
		b.now += sleep
		b.keepers = nil // and nobody will vouch again
		if b.run(time.Second); b.node.Holds(key) != wantKept {
			t.Errorf("after a sleep of %v, the copy is kept: %v", sleep, !wantKept)
		}
	}
}

func TestOneForgedTestimonyCannotBlockAPut(t *testing.T) {
	b := newBench(nil)
	var seats []ledger.Seat
	for _, k := range b.keepers {
		seats = append(seats, ledger.Seat{ID: k.ID, Tag: 7})
	}
	honest := ledger.Found(ledger.RosterID{Generation: 1}, seats)
	forged := ledger.Found(ledger.RosterID{Generation: 9}, []ledger.Seat{{ID: 9, Tag: 9}})
	for i, l := range []ledger.Ledger{forged, honest, honest} { // the liar answers first
		b.answerWith(i, map[call.Kind]message{kindStore: granted, kindName: testimony{tag: 7, standing: ledger.Standing{Ledger: l, Warm: true}}})
	}
	b.node.Start(0, Boot{Stable: true})
	result := errors.New("no answer")
	b.node.Put(0, blob.KeyOf(nil), 1, func(_ peer.Time, _ []ring.ID, err error) { result = err })
	if b.run(10 * time.Second); result != nil {
		t.Error(result)
	}
}

// hungJournal never ends a sync.
type hungJournal struct {
	*bench
	waiting int
}

func (j *hungJournal) Sync(func(peer.Time, error)) { j.waiting++ }

func TestAHungDiskDoesNotGatherWaitersWithoutBound(t *testing.T) {
	const asked = 100_000
	b, refused := newBench(nil), 0
	journal := &hungJournal{bench: b}
	b.node.Journal = journal
	b.node.Start(0, Boot{})
	for range asked {
		b.node.durably(0, func(_ peer.Time, synced bool) {
			if !synced {
				refused++
			}
		})
	}
	if journal.waiting > asked/10 || journal.waiting+refused != asked {
		t.Errorf("of %d, %d wait and %d were told that nothing is synced", asked, journal.waiting, refused)
	}
}
