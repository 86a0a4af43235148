package operator

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/rollcall"
	"driftwood/internal/wire"
)

// summons asks for a page of a rollcall.Statement. The reply is that page, or empty.
type summons struct{ from partition.ID }

func (m summons) Write(w *wire.Writer) { w.U16(uint16(m.from)) }
func (m *summons) Read(r *wire.Reader) { m.from = partition.ID(r.U16()) }

// serveStatement states only what is on disk. A node whose disk fails says nothing, and so must be written off like a silent one.
func (o *Operator) serveStatement(now peer.Time, _ peer.Identity, m summons, respond rpc.Respond) {
	page := rollcall.StatementOf(o.Index, m.from).Marshal()
	o.log.Durably(now, func(now peer.Time, synced bool) {
		if !synced {
			page = nil
		}
		respond(now, rpc.Raw(page))
	})
}

// Summon asks a machine for a page of its statement. It calls done once, with nothing if there is no answer.
func (o *Operator) Summon(now peer.Time, id ring.ID, from partition.ID, done func(now peer.Time, page []byte)) {
	o.locate(now, id, func(now peer.Time, at peer.Contact, found bool) {
		if !found {
			at, found = o.guests[id]
		}
		if !found {
			done(now, nil)
			return
		}
		rpc.Call(o.Calls, now, at, rpc.Statement, summons{from}, func(now peer.Time, page rpc.Raw, _ rpc.Reply) { done(now, page) })
	})
}

// locate does not ask the directory, which remembers for a minute whom it has missed.
func (o *Operator) locate(now peer.Time, id ring.ID, done func(now peer.Time, at peer.Contact, found bool)) {
	if id == o.Self.ID {
		done(now, o.Overlay.Self().Contact, true)
	} else if k, inView := o.Directory.InView(id); inView {
		done(now, k.Contact, true)
	} else {
		o.Overlay.Search(now, id, func(now peer.Time, found peer.Found) {
			done(now, found.Owner.Contact, found.OK && found.Owner.ID == id)
		})
	}
}

const (
	// maxGuests is more than the largest network has.
	maxGuests = 1 << 16
	// attendances is how many times a guest calls, a budget.Settle apart. That keeps the way to it open while the roll call lasts.
	attendances = 4
)

// Attend has a guest that may store call the node that is calling the roll, since no lookup finds it and nobody can dial it.
// An order from its own disk is an old one.
func (o *Operator) Attend(now peer.Time, caller peer.Contact) {
	if !o.Self.MayStore || now == o.StartedAt {
		return
	}
	o.caller = caller.ID
	o.BringRecords(now)
	call := func(now peer.Time) {
		o.locate(now, caller.ID, func(now peer.Time, at peer.Contact, found bool) {
			if !found { // no lookup ends in time on a very slow link
				at = caller
			}
			if at.Addr.IsValid() {
				rpc.Call(o.Calls, now, at, rpc.Attend, rpc.Raw{}, func(peer.Time, rpc.Raw, rpc.Reply) {})
			}
		})
	}
	first := now + time.Duration(uint64(o.Self.ID)%uint64(budget.Call)) // so that they do not all come at once
	for i := range time.Duration(attendances) {
		o.Alarms.SetUnless(first+i*budget.Settle, func() bool { return o.caller != caller.ID || !o.Overlay.Guest() }, call)
	}
}

func (o *Operator) serveAttend(now peer.Time, from peer.Identity, _ rpc.Raw, respond rpc.Respond) {
	if _, known := o.guests[from.ID]; known || len(o.guests) < maxGuests {
		o.guests[from.ID] = from.Contact
	}
	respond(now, rpc.Raw{})
}
