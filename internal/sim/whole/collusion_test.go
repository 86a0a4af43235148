package whole

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/mux"
	"driftwood/internal/overlay/lookup"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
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
	t.Parallel()
	known.Issue(t, `a reader has been sent the key`)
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
	listener.Process.attach(mux.Storage, tap)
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
