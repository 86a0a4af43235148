package antientropy

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
)

// A new keeper lacks whole stretches. Those come page after page, several at a time, and wait for no budget
// for as long as the pages pay for themselves.

const (
	// recordBytes is what the promise on maintenance allows for a key that is delivered: its bytes and a quarter.
	recordBytes = 40
	// maxUnspent is how much of that quarter a pull may save up for datagrams that are sent again.
	maxUnspent = 10_000
	// maxWindow bounds a node's calls beyond the first of each pull. All pages under way then take 200 KB.
	maxWindow = 16
	// leastPages is the shortest stretch that is cut in two. Each ends in a page that is not full.
	leastPages = 8
)

// worth is the bytes that count as repair when records are delivered. A note's proof is part of its key, and so are the wants.
func worth(records keyindex.Records) (bytes int) {
	for _, record := range records {
		if !record.IsFreed() { // freeing delivers nothing, so it is upkeep
			bytes += recordBytes + (len(record.Proof)+record.Wants.Size())*5/4
		}
	}
	return bytes
}

// settle returns how much of a listing's cost is maintenance.
func (next *pull) settle(l listing, cost int, news keyindex.Records) (wasted int) {
	search := l.sketchBytes()
	balance := next.unspent + worth(news) - max(0, cost-search)
	next.unspent = min(max(0, balance), maxUnspent)
	return search + max(0, -balance)
}

// noteDelay opens the window while full pages come before they are asked for again, and halves it otherwise.
// So a slow link or a busy source is left with little in its queue.
func (p *Puller) noteDelay(m page, reply rpc.Reply) {
	if reply.RTT == 0 {
		p.window /= 2
	} else if m.records.Full() {
		p.window = min(p.window+1, maxWindow)
	}
}

// widen has a pull that is flowing make more calls at once.
func (p *Puller) widen(now peer.Time, next *pull) {
	if !next.flowing || next.failed || next.depth != keyset.KeysAlone || next.turn > longestTurn {
		return
	}
	if p.Calls.Peers.Congested(now) || p.Budget.Left(now, next.ID, budget.Hearsay) <= lowQuota+maxWindow*keyset.MaxKeys {
		return
	}
	room := p.window
	for _, other := range p.pulls {
		room -= max(0, other.calls-1)
	}
	for ; room > 0 && !p.complete(next); room-- {
		p.ask(now, next)
	}
}

// goOn notes what a full page has left of a difference. It cuts a long rest in two, for two calls at once.
func (next *pull) goOn(d difference, full keyindex.Records) {
	after := keyset.After(full[len(full)-1].Key)
	if !d.contains(after) || after == d.first {
		return
	}
	rest := difference{extent: extent{after, d.last}, whole: d.whole, pageWidth: d.first.Position().DistanceTo(after.Position())}
	width := after.Position().DistanceTo(d.last)
	if rest.pageWidth > 0 && width/leastPages > rest.pageWidth && len(next.todo)+next.calls <= maxWindow {
		upper := rest
		rest.last = after.Position() + ring.ID(width/2)
		upper.first = keyset.FirstAt(rest.last + 1)
		next.todo = append(next.todo, upper)
	}
	next.todo = append(next.todo, rest)
}

// mayReach reports whether the next page of a difference may get as far as a position. Relays scatter new records
// over all that a new keeper has yet to pull, and their fingerprints are not to be sent with every page.
func (d difference) mayReach(position ring.ID) bool {
	return d.pageWidth == 0 || d.first.Position().DistanceTo(position)/5 <= d.pageWidth/4 // pages seldom differ by a quarter
}
