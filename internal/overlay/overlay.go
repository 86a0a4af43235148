// Package overlay keeps a Chord ring by gossip alone.
package overlay

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Overlay is one node's part in the ring. It is a peer.Layer.
type Overlay struct{ config Config }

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

// Traffic counts IP bytes, sent plus received, since the start.
type Traffic struct{ Sampling, Ring, Fingers, Keepers, Reach, Lookups uint64 }

func New(now peer.Time, config Config) *Overlay { return &Overlay{config} }

// IsProbe picks out the datagrams that go to ReceiveProbe, and not to the link.
func IsProbe(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == 0x7f }

func (o *Overlay) ReceiveProbe(now peer.Time, datagram []byte)               {}
func (o *Overlay) Receive(now peer.Time, from peer.Identity, message []byte) {}
func (o *Overlay) Tick(now peer.Time)                                        {}
func (o *Overlay) Deadline() peer.Time                                       { return peer.Never }
func (o *Overlay) Self() peer.Info {
	return peer.Info{Contact: peer.Contact{ID: o.config.ID, Addr: o.config.Listen}, Campus: o.config.Campus, Role: o.config.Role}
}
func (o *Overlay) Ready() bool                           { return false }
func (o *Overlay) Guest() bool                           { return false }
func (o *Overlay) SetRole(now peer.Time, role peer.Role) { o.config.Role = role }
func (o *Overlay) Keepers() peer.Keepers                 { return peer.Keepers{} }
func (o *Overlay) KeepersVersion() uint64                { return 0 }
func (o *Overlay) Population() float64                   { return 1 }
func (o *Overlay) Doubt(now peer.Time, id ring.ID)       {}
func (o *Overlay) Forget(now peer.Time, id ring.ID)      {}
func (o *Overlay) NetworkChanged(now peer.Time)          {}
func (o *Overlay) RandomMember() (peer.Info, bool)       { return peer.Info{}, false }
func (o *Overlay) Remember() []peer.Info                 { return nil }
func (o *Overlay) Status() Status                        { return Status{Self: o.Self()} }
func (o *Overlay) Lookup(now peer.Time, target ring.ID, withWindow bool, done func(peer.Time, peer.Found)) {
	done(now, peer.Found{})
}
