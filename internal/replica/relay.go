package replica

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
)

// A put takes a name only to the front of the line, for each keeper costs it a handshake and a sync. The first
// in line, who has sessions with them all, relays it to the rest (journal/cost.md). No verdict rests on that,
// and the next exchange of reports brings whatever is lost.
type relay struct {
	names []blob.Key
	at    peer.Time // the earliest time of the next batch
}

const (
	// frontOfLine is a full roster's quorum and two to spare.
	frontOfLine = 9
	// relayGap gathers a busy slice's names into batches. A quiet one's go at once.
	relayGap = 3 * time.Second
	// maxRelayed is more than a keeper can sync between two batches.
	maxRelayed = 16 * maxKeys
)

// splitLine divides a window into those who hear of a name from its publisher, and those who hear by relay.
func splitLine(line placement.Line) (front, back contacts) {
	cut := min(len(line), frontOfLine)
	return contactsOf(line[:cut]), contactsOf(line[cut:])
}

// relayLater is told of each name that a publisher brings.
func (n *Node) relayLater(key blob.Key) {
	s := n.duty.stretchAt(placement.SliceOf(key))
	if s != nil && n.isSelf(s.Line[0].ID) && len(n.relay.names) < maxRelayed {
		n.relay.names = append(n.relay.names, key)
	}
}

func (n *Node) relayNames(now peer.Time) {
	if len(n.relay.names) == 0 || now < n.relay.at {
		return
	}
	for _, s := range n.duty.stretches {
		names := slices.DeleteFunc(slices.Clone(n.relay.names), func(key blob.Key) bool { return !s.Contains(placement.SliceOf(key)) })
		_, back := splitLine(s.Line)
		for batch := range slices.Chunk(names, maxKeys) {
			for _, keeper := range back {
				n.calls.Tell(now, keeper, kindRelay, encode(keyList(batch)))
			}
		}
	}
	n.relay = relay{at: now + relayGap}
}

// serveRelay takes names from a fellow keeper, as a merge would. They are synced before they are testified to.
func (n *Node) serveRelay(now peer.Time, from peer.Identity, keys keyList, _ replier) {
	n.learnNames(now, slices.DeleteFunc(keys, func(key blob.Key) bool {
		s := n.duty.stretchAt(placement.SliceOf(key))
		return s == nil || !placement.Includes(s.Window, from.ID)
	})...)
}
