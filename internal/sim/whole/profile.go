package whole

import (
	"fmt"
	"time"

	"driftwood/internal/mux"
	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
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
	Questions // an operator's

	Causes // how many there are
)

func (c Cause) String() string {
	return [Causes]string{"timers", "calls", "bodies", "syncs", "ring", "keepers", "orders",
		"lookups", "asks", "reads", "writes", "records", "histories", "holders", "questions"}[c]
}

// Cost is what one cause has taken so far. Only machines with a Host do work.
type Cost struct {
	Work, Handshakes time.Duration // the second is the part that went on public keys
	Datagrams, Bytes int64
	SessionEnds      int64 // two for each handshake
}

func causeOf(layer mux.LayerID, message []byte) Cause {
	const frameBits = 3 << 6 // as in rpc/frame.go
	switch layer {
	case mux.Orders:
		return Orders
	case mux.Lookups:
		return Lookups
	case mux.Overlay:
		switch gossip.Kind(message[0]) {
		case gossip.Keeper, gossip.KeeperReply, gossip.Copy, gossip.CopyReply, gossip.CopyNews:
			return KeeperViews
		}
		return Ring
	}
	switch rpc.Kind(message[0] &^ frameBits) {
	case rpc.Ask, rpc.Borrow, rpc.Suspect, rpc.Confirm, rpc.Want, rpc.Have, rpc.Hail, rpc.Stock:
		return Asks
	case rpc.Read, rpc.Notes, rpc.Locate:
		return QuorumReads
	case rpc.Write, rpc.Store, rpc.Turn, rpc.Outlook, rpc.Survey, rpc.Rehash:
		return Puts
	case rpc.Relay, rpc.Publish, rpc.Split, rpc.List:
		return Records
	case rpc.Report, rpc.Reports, rpc.Post, rpc.Poster, rpc.Greet:
		return Histories
	case rpc.Health, rpc.Tally, rpc.Losses, rpc.Stop, rpc.Muster:
		return Questions
	}
	return Holders
}

// A label is a cause, and the kind of message if it is one.
type label struct {
	Cause
	message bool
	kind    uint8
	repairs bool // it may be done for repair
}

func labelOf(layer mux.LayerID, message []byte) label {
	const frameBits = 3 << 6
	l := label{Cause: causeOf(layer, message), message: true, kind: message[0]}
	l.repairs = l.Cause == Lookups
	if layer == mux.Storage || layer == mux.Lookups {
		l.kind &^= frameBits
		switch rpc.Kind(l.kind) {
		case rpc.Ask, rpc.Borrow, rpc.Locate, rpc.Copy, rpc.Relay, rpc.Publish, rpc.List, rpc.Share, rpc.Vouch:
			l.repairs = true
		}
	}
	return l
}

// serves reports whether clients' calls send such messages.
func (l label) serves() bool {
	return l.Cause == Lookups || l.Cause == Asks || l.Cause == QuorumReads || l.Cause == Puts || l.Cause == Questions
}

// String gives a kind of message the number that it has in its own layer.
func (l label) String() string {
	if !l.message {
		return l.Cause.String()
	}
	return fmt.Sprintf("%v#%d", l.Cause, l.kind)
}

// labelling makes a layer's message the cause of all that the link does to send it.
type labelling struct {
	peer.Sender
	layer mux.LayerID
	w     *World
}

func (l labelling) Send(now peer.Time, to peer.Contact, message []byte) int {
	if l.layer == mux.Lookups && rpc.Kind(message[0]) == rpc.Query {
		l.w.noteQuery(message)
	}
	outer := l.w.cause
	l.w.cause = labelOf(l.layer, message)
	cost := l.Sender.Send(now, to, message)
	l.w.cause = outer
	return cost
}

// noteQuery finds a query's origin by the layout in lookup/messages.go.
func (w *World) noteQuery(message []byte) {
	const targetAndFlags, idAttemptAndHops = 9, 10
	r := wire.NewReader(message[min(len(message), queryTarget+targetAndFlags):])
	r.Raw(8*r.Count(len(message)) + idAttemptAndHops)
	w.Queries++
	if m := w.byID[ring.ID(r.U64())]; m == nil || m.Process == nil || m.Process.Node == nil || !m.Process.Overlay.Self().Keeper {
		w.ClientQueries++
	}
}
