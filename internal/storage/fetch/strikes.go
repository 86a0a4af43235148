package fetch

import (
	"maps"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
)

// strike counts a source's part in failed transfers.
type strike struct {
	count int
	at    peer.Time
}

const (
	strikeMemory = 10 * time.Minute
	maxStruck    = 1024
)

func (n *Fetcher) strikesOf(now peer.Time, id ring.ID) int {
	if s := n.strikes[id]; now-s.at < strikeMemory {
		return s.count
	}
	return 0
}

func (n *Fetcher) strike(now peer.Time, id ring.ID, count int) {
	if len(n.strikes) >= maxStruck {
		maps.DeleteFunc(n.strikes, func(_ ring.ID, s strike) bool { return now-s.at >= strikeMemory })
	}
	if len(n.strikes) < maxStruck {
		n.strikes[id] = strike{n.strikesOf(now, id) + count, now}
	}
}

// convict shuns a source that sent a wrong block, and has it check its copy.
func (f *Fetch) convict(now peer.Time, liar peer.Contact) {
	const convicted = 10
	f.n.strike(now, liar.ID, convicted)
	f.liars = append(f.liars, liar.ID)
	rpc.Call(f.n.Calls, now, liar, rpc.Suspect, rpc.Key(f.key), func(peer.Time, rpc.Raw, rpc.Reply) {})
}
