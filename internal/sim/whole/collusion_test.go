package whole

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"driftwood/internal/mux"
	"driftwood/internal/overlay/lookup"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/partition"
	"driftwood/internal/wire"
)

// A wiretap keeps all that a layer is sent.
type wiretap struct {
	peer.Layer
	heard []byte
}

func (t *wiretap) Receive(now peer.Time, from peer.Identity, message []byte) {
	t.heard = append(t.heard, message...)
	t.Layer.Receive(now, from, message)
}

// One reader answers the lookups that end at it with the other as a keeper. The fleet is too large for a laptop to know all keepers.
func TestTwoReadersCannotLearnAKey(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const keepers, laptops = 70, 10
	w := New(1)
	join := func(id ring.ID, spec Spec) *Machine {
		m := w.AddWithID(id, spec, w.Machines[:min(3, len(w.Machines))]...)
		m.Start()
		w.Run(100 * time.Millisecond)
		return m
	}
	for i := range keepers {
		join(ring.ID(w.Rand.Uint64()), Spec{Campus: i % 5, AlwaysOn: true})
	}
	exam := w.NewBlob(1 << 10)
	liar, listener := join(partition.Of(exam.Key).Start()+1, Spec{Reader: true}), join(ring.ID(w.Rand.Uint64()), Spec{Reader: true})
	for range laptops {
		join(ring.ID(w.Rand.Uint64()), Spec{Reader: true})
	}
	w.Run(time.Minute)
	w.Machines[0].Put(exam, func(Answer) {})
	if w.Run(15 * time.Second); !exam.Acked {
		t.Fatal("the put was refused")
	}

	router, tap := liar.Process.Overlay.Router().(*lookup.Router), &wiretap{Layer: listener.Process.Storage}
	window := slices.Clone(router.Window(liar.ID))
	window[0].Contact = listener.Process.Overlay.Self().Contact
	window = window[:1]
	router.Window = func(ring.ID) []peer.Info { return window }
	listener.Process.Mux.Attach(mux.Storage, listener.Process.incoming(mux.Storage, tap))
	for _, m := range w.Machines[len(w.Machines)-laptops:] {
		m.Get(exam, func(Answer) {})
	}
	if w.Run(15 * time.Second); w.Broken != nil {
		t.Fatal(w.Broken)
	}
	if bytes.Contains(tap.heard, exam.Key[:]) {
		t.Error("a reader has been sent the key of a blob that others read")
	}
}

func TestAKeeperCanListOnlyTheKeysNearItsPlace(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const keepers = 70
	w := New(1)
	for i := range keepers {
		w.AddWithID(ring.ID(1+i)*(1<<64/(keepers+1)), Spec{Campus: i % 5, AlwaysOn: true}, w.Machines[:min(3, i)]...)
	}
	rogue, near, far := w.Machines[keepers/2], w.Machines[keepers/2+1], w.Machines[0]
	for _, m := range w.Machines {
		if m != rogue { // which comes last, since in a small network everybody is near
			m.Start()
			w.Run(100 * time.Millisecond)
		}
	}
	w.Run(time.Minute)
	rogue.Start()
	w.Run(time.Minute)
	blobs := w.Stock(200, 1<<10)
	w.Run(15 * time.Second)
	tap := &wiretap{Layer: rogue.Process.Storage}
	rogue.Process.Mux.Attach(mux.Storage, rogue.Process.incoming(mux.Storage, tap))
	learnt := func(from *Machine) (keys int) {
		everything := wire.Writer{byte(rpc.List), 0, 0, 0, 0, 0, 1, 0} // a frame of one part, from no process
		everything.Raw(make([]byte, 32))
		everything.U64(1<<64 - 1)
		everything.Raw([]byte{0, 0}) // keys alone, and it has none
		tap.heard = nil
		rogue.Process.Do(func(now peer.Time) {
			rogue.Process.Mux.Sender(mux.Storage).Send(now, from.Process.Overlay.Self().Contact, everything)
		})
		w.Run(time.Second)
		for _, b := range blobs {
			if bytes.Contains(tap.heard, b.Key[4:]) {
				keys++
			}
		}
		return keys
	}
	if learnt(near) == 0 {
		t.Fatal("its neighbour tells it no key")
	}
	if keys := learnt(far); keys > 0 {
		t.Errorf("a keeper on the far side of the ring has told it %d keys", keys)
	}
	far.Kill()
	far.Start()
	for range 10 {
		if keys := learnt(far); keys > 0 {
			t.Fatalf("that keeper has told it %d keys while it made its view anew", keys)
		}
	}
}
