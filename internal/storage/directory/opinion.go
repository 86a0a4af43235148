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

// SecondOpinions has other keepers look a preference list up, so that no one route decides who is asked.
// It returns how many: none if this node's own view has the list. Each calls done once, and later.
func (d *Directory) SecondOpinions(now peer.Time, p partition.ID, done func(peer.Time, []peer.Info)) (asked int) {
	const opinions = 2
	view := d.Overlay.Keepers()
	if _, firstHand := placement.PreferenceList(view, p); firstHand {
		return 0
	}
	asked = min(len(view.List), opinions)
	for _, i := range d.Rand.Perm(len(view.List))[:asked] {
		rpc.Call(d.Calls, now, view.List[i].Contact, rpc.Locate, locate(p), func(now peer.Time, list opinion, _ rpc.Reply) { done(now, list) })
	}
	return asked
}

// serveLocate aims a little before the partition, so that its lookup ends at another node than the asker's did.
func (d *Directory) serveLocate(now peer.Time, from peer.Identity, p locate, respond rpc.Respond) {
	if !d.Budget.Grant(now, from.ID, budget.Lookups, 1) {
		respond(now, opinion{})
		return
	}
	const maxLead = 6 // nodes; most of the list is still the partition's
	gap := float64(1<<64) / max(d.Overlay.Population(), peer.WindowSize)
	target := partition.ID(p).Start() - ring.ID(d.Rand.Float64()*maxLead*gap)
	d.Overlay.Lookup(now, target, true, func(now peer.Time, found peer.Found) { respond(now, opinion(found.Window)) })
}

type locate partition.ID

func (m locate) Write(w *wire.Writer) { w.U16(uint16(m)) }
func (m *locate) Read(r *wire.Reader) { *m = locate(r.U16()) }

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
