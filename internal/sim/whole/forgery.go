package whole

import (
	"time"

	"driftwood/internal/link/fake"
	"driftwood/internal/mux"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/wire"
)

// reportCall is the kind of call that carries a report (docs/protocol.md).
const reportCall = 8

// ForgeReport tells a victim, once and unasked, that this is the ledger of the whole ring.
func (p *Process) ForgeReport(victim *Machine, forged ledger.Ledger) {
	var w wire.Writer
	w.U64(1)     // tag and life
	w.Flags()    // it is no clerk, and has no copies
	w.Uvarint(0) // nor names
	w.U64(0)
	w.Uvarint(1) // one run
	w.U16(uint16(placement.Everything.First))
	w.U16(uint16(placement.Everything.Last))
	w.Flags(true) // warm
	forged.Write(&w, nil)
	w.Uvarint(0) // no patches
	p.Do(func(now peer.Time) {
		self := peer.Identity{Contact: peer.Contact{ID: p.m.ID}}
		calls := call.NewEndpoint(self, p.mux.Sender(mux.Storage), new(call.Alarms), p.m.w.Rand.Uint32(), nil)
		calls.Call(now, peer.Contact{ID: victim.ID, Addr: victim.addr}, reportCall, w, time.Second, func(peer.Time, call.Reply) {})
	})
}

// Calendar is what a right calendar clock reads.
func (w *World) Calendar() time.Time { return fake.Wall(w.now) }
