package overlay

import (
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/roster"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Self describes the node as its peers see it.
func (o *Overlay) Self() peer.Info { return o.port.Self }

// Ready reports whether the node knows if it is a guest, and can route lookups. It never turns false again.
func (o *Overlay) Ready() bool { return o.ready }

// Guest reports whether the node has no place on the ring: others cannot dial it, or it is SetAside.
func (o *Overlay) Guest() bool { return o.port.Standing == gossip.Guest }

// SetAside reports whether the node has left its place to a clone: another process with its credential.
func (o *Overlay) SetAside() bool { return o.port.SetAside }

// Clones lists the addresses at which this node's credential has lately proved to be running too.
func (o *Overlay) Clones() []netip.AddrPort { return o.clones.Others() }

// Keepers is what the node believes about the keepers around it. It is cheap, and not to be changed.
// A keeper knows 26 on each side; any other node knows the 27 after it.
func (o *Overlay) Keepers() peer.Keepers { return o.keepers.Current() }

// KeepersVersion changes whenever Keepers does.
func (o *Overlay) KeepersVersion() uint64 { return o.keepers.Version() }

// Homes lists the homes of a position on this node's campus, the best first: up to eight labs, which are Stable,
// and then up to three laptops. This node may be one. The whole campus has the same list, but for a moment after a change.
func (o *Overlay) Homes(position ring.ID) []peer.Info { return o.roster.Homes(position) }

// Labs lists all the lab machines of this node's campus.
func (o *Overlay) Labs() []peer.Info { return o.roster.Labs() }

// CountHomes is how many labs and laptops are homes on this node's campus.
func (o *Overlay) CountHomes() (labs, laptops int) { return o.roster.Count() }

// SavedRoster is the campus's homes, for a node's disk.
type SavedRoster = roster.Saved

// SaveRoster is for Config.Roster. A host saves it every few minutes, and sooner if HasUnsavedLabs.
func (o *Overlay) SaveRoster(now peer.Time, date time.Time) SavedRoster {
	return o.roster.Save(now, date)
}

// HasUnsavedLabs is explained at SaveRoster. It holds twice a minute at most.
func (o *Overlay) HasUnsavedLabs(now peer.Time) bool { return o.roster.HasUnsavedLabs(now) }

// Population estimates the number of members, without guests.
func (o *Overlay) Population() float64 { return o.table.Population() }

// Neighbours lists the members around this one on the ring, all of which it has heard.
func (o *Overlay) Neighbours() []peer.Info { return o.table.Ring.Members().Infos() }

// Successor is the next member clockwise, or the node itself if it knows none.
func (o *Overlay) Successor() ring.ID { return o.table.Successor() }

// RandomMember picks a member that has been heard from lately, for other layers to gossip with.
// It is a neighbour or a finger, so news spreads over the ring in O(log N) steps.
func (o *Overlay) RandomMember() (peer.Info, bool) {
	return o.preferMember(func(peer.Info) bool { return true })
}

// IsAtTheDoor reports whether the node cannot route yet, and waits for a join address to answer its tap.
func (o *Overlay) IsAtTheDoor(now peer.Time) bool { return !o.routable && o.port.IsTapping(now) }

// Acquaintances lists the members that the node has heard from or of, those of an earlier run too. Some are dead, and some come twice.
func (o *Overlay) Acquaintances() (ids []ring.ID) {
	for _, e := range slices.Concat(o.table.Ring.Members(), o.table.Ring.Hearsay()) {
		ids = append(ids, e.ID)
	}
	for i := range o.samples.Len() {
		ids = append(ids, o.samples.At(i).ID)
	}
	return ids
}

// preferMember is RandomMember, but picks one that suits if it can.
func (o *Overlay) preferMember(suits func(peer.Info) bool) (peer.Info, bool) {
	d, ok := o.table.Prefer(suits)
	if ok && o.port.Ceiling.WasShort(o.now, d.ID) {
		d, ok = o.table.Prefer(suits)
	}
	return d.Info, ok
}

// Status is a snapshot for people and for metrics.
type Status struct {
	Self         peer.Info
	Ready, Guest bool
	Round        uint64
	RoundLength  time.Duration
	Population   float64
	Successors   []peer.Info // nearest first
	Predecessors []peer.Info // nearest first
	Fingers      []peer.Info // clockwise
	Samples      []peer.Info
	Traffic      Traffic
}

// Status takes a snapshot.
func (o *Overlay) Status() Status {
	s := Status{
		Self: o.Self(), Ready: o.Ready(), Guest: o.Guest(), Round: o.round, RoundLength: o.port.Round,
		Population: o.Population(), Fingers: o.table.Fingers.Members().Infos(), Traffic: o.Traffic(),
	}
	s.Successors, s.Predecessors = o.table.Neighbours()
	for i := range o.samples.Len() {
		s.Samples = append(s.Samples, o.samples.At(i).Info)
	}
	return s
}

// Traffic counts the IP bytes of messages, sent plus received, since the start. All is maintenance but Lookups, of which UpkeepLookups is.
type Traffic struct{ Sampling, Ring, Fingers, Keepers, Roster, Reach, Lookups, UpkeepLookups uint64 }

// Traffic reads the meters.
func (o *Overlay) Traffic() Traffic {
	sum := func(kinds ...gossip.Kind) (bytes uint64) {
		for _, kind := range kinds {
			bytes += o.port.Traffic[kind]
		}
		return bytes
	}
	return Traffic{
		Sampling: sum(gossip.Shuffle, gossip.ShuffleReply),
		Ring:     sum(gossip.Ring, gossip.RingReply, gossip.Notice),
		Fingers:  sum(gossip.Finger, gossip.FingerReply),
		Keepers:  sum(gossip.Keeper, gossip.KeeperReply, gossip.Copy, gossip.CopyReply, gossip.CopyNews),
		Roster:   sum(gossip.Roster, gossip.RosterReply, gossip.RosterNews, gossip.Compare, gossip.CompareReply, gossip.Hail, gossip.HailReply),
		Reach:    sum(gossip.DialAsk, gossip.DialRelay, gossip.DialSent, gossip.DialDone, gossip.DialCheck, gossip.DialChecked, gossip.CloneHint, gossip.CloneAsk, gossip.CloneAnswer),
		Lookups:  uint64(o.router.Bytes()),

		UpkeepLookups: uint64(o.router.UpkeepBytes()),
	}
}

// CountStray is mux.Mux.Stray.
func (o *Overlay) CountStray(now peer.Time, bytes int) { o.port.Count(now, gossip.Ring, bytes) }

// MaintenanceBytes is all of Traffic but clients' lookups.
func (o *Overlay) MaintenanceBytes() int64 {
	t := o.Traffic()
	return int64(t.Sampling + t.Ring + t.Fingers + t.Keepers + t.Roster + t.Reach + t.UpkeepLookups)
}
