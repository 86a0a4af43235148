package whole

import (
	"time"

	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
)

// A Cause is what work is done for. A handshake counts with the message that needed it.
type Cause uint8

const (
	Timers Cause = iota
	Calls        // of the API
	Bodies
	Syncs
	Ring // and the overlay's other gossip, but the keepers'
	KeeperViews
	Orders
	Lookups
	Asks
	QuorumReads
	Puts // and the copies that repair asks for
	Records
	Histories
	Holders

	Causes // how many there are
)

func (c Cause) String() string {
	return [Causes]string{"timers", "calls", "bodies", "syncs", "ring", "keepers", "orders",
		"lookups", "asks", "reads", "writes", "records", "histories", "holders"}[c]
}

// Cost is what one cause has taken so far. Only machines with a Host do work.
type Cost struct {
	Work, Handshakes time.Duration // the second is the part that went on public keys
	Datagrams        int64
}

func causeOf(layer mux.LayerID, message []byte) Cause {
	const frameBits = 3 << 6 // docs/protocol.md
	switch layer {
	case mux.Orders:
		return Orders
	case mux.Overlay:
		switch gossip.Kind(message[0]) {
		case gossip.Query, gossip.QueryAck, gossip.Answer, gossip.AnswerAck:
			return Lookups
		case gossip.Keeper, gossip.KeeperReply, gossip.KeeperNews, gossip.Copy, gossip.CopyReply:
			return KeeperViews
		}
		return Ring
	}
	switch rpc.Kind(message[0] &^ frameBits) {
	case rpc.Ask, rpc.Suspect:
		return Asks
	case rpc.Read, rpc.Notes, rpc.Locate:
		return QuorumReads
	case rpc.Write, rpc.Store:
		return Puts
	case rpc.Relay, rpc.Publish, rpc.Split, rpc.List:
		return Records
	case rpc.Report, rpc.Greet:
		return Histories
	}
	return Holders
}

// labelling makes a layer's message the cause of all that the link does to send it.
type labelling struct {
	peer.Sender
	layer mux.LayerID
	w     *World
}

func (l labelling) Send(now peer.Time, to peer.Contact, message []byte) int {
	outer := l.w.cause
	l.w.cause = causeOf(l.layer, message)
	cost := l.Sender.Send(now, to, message)
	l.w.cause = outer
	return cost
}
