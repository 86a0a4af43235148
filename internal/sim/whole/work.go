package whole

import (
	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/rpc"
)

// A Work is a part of maintenance that both the world and the node count, so that the two counts can be compared.
type Work uint8

const (
	OnRing Work = iota // with samples, fingers and probes
	OnKeepers
	OnRoster
	OnOrders
	OnLookups
	OnLists // of keepers: their configurations
	OnHolders
	OnPulls // of key records
	OnRelays
	OnCopies
	OnOther

	Works // how many there are
)

func (w Work) String() string {
	return [Works]string{"ring", "keepers", "roster", "orders", "lookups", "lists", "holders", "pulls", "relays", "copies", "other"}[w]
}

// storageWork groups the kinds of call as storage.Stats does.
var storageWork = map[rpc.Kind]Work{
	rpc.Report: OnLists, rpc.Reports: OnLists, rpc.Post: OnLists, rpc.Poster: OnLists, rpc.Greet: OnLists,
	rpc.Heartbeat: OnHolders, rpc.Compare: OnHolders, rpc.Sift: OnHolders, rpc.Check: OnHolders, rpc.Share: OnHolders,
	rpc.Split: OnPulls, rpc.List: OnPulls,
	rpc.Relay: OnRelays, rpc.Publish: OnRelays,
	rpc.Copy: OnCopies, rpc.Vouch: OnCopies,
}

func (l label) work() Work {
	switch l.Cause {
	case Ring:
		switch gossip.Kind(l.kind) {
		case gossip.Roster, gossip.RosterReply, gossip.RosterNews, gossip.Compare, gossip.CompareReply, gossip.Hail, gossip.HailReply:
			return OnRoster
		}
		return OnRing
	case KeeperViews:
		return OnKeepers
	case Orders:
		return OnOrders
	case Lookups:
		return OnLookups
	}
	if work, listed := storageWork[rpc.Kind(l.kind)]; listed && l.message {
		return work
	}
	return OnOther
}

// claims is the node's own count of its maintenance since it started.
func (p *Process) claims() [Works]int64 {
	overlay, storage := p.Maintenance()
	t, u, orders := p.Overlay.Traffic(), p.Storage.Stats().Upkeep, p.Mux.Meter(mux.Orders)
	return [Works]int64{
		OnRing: overlay - int64(t.Keepers+t.Roster+t.UpkeepLookups), OnKeepers: int64(t.Keepers), OnRoster: int64(t.Roster),
		OnOrders: int64(orders.Sent + orders.Received), OnLookups: int64(t.UpkeepLookups),
		OnLists: u.Configurations, OnHolders: u.Holders, OnPulls: u.Pulls, OnRelays: u.Relays, OnCopies: u.Copies,
		OnOther: storage - u.Configurations - u.Holders - u.Pulls - u.Relays - u.Copies,
	}
}

// A Breakdown says what a minute's maintenance went on, in bytes a second.
type Breakdown struct {
	// Wire is before anything is forgiven. Own is the node's count, which is up to claimEvery seconds older.
	Wire, Own [Works]float64
	Forgiven  float64
	// These are parts of Wire: the datagrams that open sessions, and those sent to the dead or across a cut.
	Handshakes, InVain float64
}

// Add adds a minute, with a weight.
func (b *Breakdown) Add(m *Minute, weight float64) {
	t, scale := &m.traffic, weight/minuteSeconds
	for i, kind := range m.Machine.w.kinds {
		b.Wire[kind.work()] += scale * float64(t.kinds[i])
	}
	b.Wire[OnCopies] += scale * float64(t.again)
	for work, bytes := range t.claimed {
		b.Own[work] += scale * float64(bytes)
	}
	b.Forgiven += weight * m.Forgiven
	b.Handshakes += scale * float64(t.handshakes)
	b.InVain += scale * float64(t.inVain)
}
