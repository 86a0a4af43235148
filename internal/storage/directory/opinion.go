package directory

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// SecondOpinions has other keepers look a preference list up, for when this node's own lookup has not led to the keepers.
// It returns how many: none if this node's own view has the list. Each calls done once, and later.
func (d *Directory) SecondOpinions(now peer.Time, p partition.ID, done func(peer.Time, []peer.Info)) (asked int) {
	const opinions = 2
	view := d.Overlay.Keepers()
	if _, firstHand := placement.PreferenceList(view, p); firstHand {
		return 0
	}
	asked = min(len(view.List), opinions)
	for _, i := range d.Rand.Perm(len(view.List))[:asked] {
		rpc.Call(d.Calls, now, view.List[i].Contact, rpc.Locate, locate{p, byLookup}, func(now peer.Time, list opinion, _ rpc.Reply) { done(now, list) })
	}
	return asked
}

// confirm asks those whom a reader has named for the list as they themselves see it. It brings none if they are not on it.
func (d *Directory) confirm(now peer.Time, p partition.ID, named []peer.Info, done func(peer.Time, []peer.Info)) {
	c := &rpc.Canvass[opinion, *opinion]{
		Endpoint: d.Calls, Kind: rpc.Locate, Request: func(peer.Contact) rpc.Message { return locate{p, fromView} },
		Width: func() int { return 1 },
	}
	var confirmed []peer.Info
	c.Heard = func(_ peer.Time, _ peer.Info, list opinion, _ rpc.Reply) { confirmed = list }
	c.Changed = func(now peer.Time) {
		if confirmed != nil || len(c.Waiting()) == 0 {
			c.Close()
			d.learn(now, p.Start(), confirmed, false)
			done(now, confirmed)
		}
	}
	c.Ranked = func(peer.Time) []peer.Info {
		if confirmed != nil {
			return nil
		}
		return named[:min(len(named), placement.Copies)]
	}
	c.Advance(now)
}

// serveLocate answers from this node's own view, or else looks the list up if it is asked to. That lookup aims
// a little before the partition, so that it ends at another node than the asker's did.
func (d *Directory) serveLocate(now peer.Time, from peer.Identity, m locate, respond rpc.Respond) {
	if m.how == ofBlock {
		d.serveRange(now, m.partition, respond)
		return
	}
	view := d.Overlay.Keepers()
	if list, complete := placement.PreferenceList(view, m.partition); !view.Copied && (complete || m.how == fromView) {
		respond(now, opinion(list))
		return
	}
	if m.how == fromMemory && from.Campus == d.Self.Campus { // what it remembers shows what its campus reads
		respond(now, opinion(d.lately(now, m.partition)))
		d.survey(now, m.partition)
		return
	}
	if m.how != byLookup || !d.Budget.Grant(now, from.ID, budget.Lookups, 1) {
		respond(now, opinion{})
		return
	}
	const maxLead = 6 // nodes; most of the list is still the partition's
	gap := float64(1<<64) / max(d.Overlay.Population(), peer.WindowSize)
	target := m.partition.Start() - ring.ID(d.Rand.Float64()*maxLead*gap)
	d.Overlay.Lookup(now, target, true, func(now peer.Time, found peer.Found) { respond(now, opinion(found.Window)) })
}

type locate struct {
	partition partition.ID
	how       means
}

// means is how a list may be found that is not all in the callee's view.
type means uint8

const (
	fromView means = iota
	byLookup
	fromMemory
	ofBlock   // it is the block's list that is wanted: see block.go
	ofStretch // only the callee's own ranges are: see stretch.go
)

func (m locate) Write(w *wire.Writer) { w.U16(uint16(m.partition)); w.U8(uint8(m.how)) }
func (m *locate) Read(r *wire.Reader) { m.partition = partition.ID(r.U16()); m.how = means(r.U8()) }

type opinion []peer.Info

func (m opinion) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, k := range m {
		k.Write(w)
	}
}

func (m *opinion) Read(r *wire.Reader) {
	for range r.Count(peer.WindowSize) {
		if k := peer.ReadInfo(r); k.ID != 0 {
			*m = append(*m, k)
		}
	}
}
