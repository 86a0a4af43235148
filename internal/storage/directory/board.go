package directory

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/wire"
)

// A board is where a member that has a partition's history meets a leader that has none, however far apart they are.
// The ring is cut into blocks of three sizes, and the first keeper of each half keeps a board. A poster uses the smallest
// blocks of which a few cover its span, and a reader tries one board of each size. A board is kept in memory alone.

// blockSizes are in partitions. The smallest is about what one preference list keeps among 6,000 keepers.
var blockSizes = [...]int{1 << 8, 1 << 12, 1 << 16}

// leastClaims leave each board a few dozen readers.
var leastClaims = [len(blockSizes)]int{1, 1 << 7, 1 << 12}

const (
	maxBlocks = 3
	// A block has two boards, since one node's stale list of keepers can send posters to another node than readers.
	boardsEach = 2
	// maxNotices is the members of ten configurations.
	maxNotices = 256
	// noticeLife outlasts the longest pause between two posts.
	noticeLife = budget.Refresh
)

// A notice is a member's word that some partitions of a span wait for it.
type notice struct {
	span   partition.Span
	poster peer.Contact
	at     peer.Time
}

// spanMessage is the request both to post and to read.
type spanMessage struct{ partition.Span }

func (m *spanMessage) Read(r *wire.Reader) { m.Span = partition.ReadSpan(r) }

// Post tells the leaders of some spans where to find this node. It must be repeated, since boards change hands,
// and since it posts only the longest span and one other.
func (d *Directory) Post(now peer.Time, spans []partition.Span) {
	slices.SortStableFunc(spans, func(a, b partition.Span) int { return b.Len() - a.Len() })
	d.post(now, spans[0])
	if len(spans) > 1 {
		d.post(now, spans[1+d.Rand.IntN(len(spans)-1)])
	}
}

func (d *Directory) post(now peer.Time, span partition.Span) {
	for _, size := range blockSizes {
		first, last := int(span.First)/size, int(span.Last)/size
		if last-first >= maxBlocks {
			continue
		}
		for place := first * size; place < (last+1)*size; place += size / boardsEach {
			d.findBoard(now, place, func(now peer.Time, board peer.Contact) {
				rpc.Call(d.Calls, now, board, rpc.Post, spanMessage{span}, func(peer.Time, rpc.Raw, rpc.Reply) {})
			})
		}
		return
	}
}

// Posters calls found with one member from each board that has a notice of a partition. Tries take a block's boards in turn.
// claim is for how many partitions the caller would act.
func (d *Directory) Posters(now peer.Time, p partition.ID, claim, try int, found func(peer.Time, peer.Contact)) {
	for i, size := range blockSizes {
		if claim < leastClaims[i] {
			return
		}
		d.findBoard(now, int(p)/size*size+try%boardsEach*size/boardsEach, func(now peer.Time, board peer.Contact) {
			rpc.Call(d.Calls, now, board, rpc.Poster, spanMessage{partition.Span{First: p, Last: p}}, func(now peer.Time, posters rpc.Contacts, reply rpc.Reply) {
				if len(posters) > 0 {
					found(now, posters[0])
				} else if reply.OK && size < partition.Everything.Len() { // it may have fetched its whole block's history
					found(now, board)
				}
			})
		})
	}
}

func (d *Directory) findBoard(now peer.Time, first int, found func(peer.Time, peer.Contact)) {
	take := func(now peer.Time, list Located) {
		if len(list.Keepers) > 0 {
			found(now, list.Keepers[0].Contact)
		}
	}
	d.Calls.Ceiling.Bill(func() { d.Leader(now, partition.ID(first), take) })
}

func (d *Directory) servePost(now peer.Time, from peer.Identity, m spanMessage, respond rpc.Respond) {
	d.board = slices.DeleteFunc(d.board, func(n notice) bool { return n.poster.ID == from.ID })
	d.board = append(d.board[max(0, len(d.board)+1-maxNotices):], notice{m.Span, from.Contact, now})
	respond(now, rpc.Raw{})
}

// servePoster draws lots, which spreads the readers over the posters, and leads past one that is dead or lies.
func (d *Directory) servePoster(now peer.Time, _ peer.Identity, m spanMessage, respond rpc.Respond) {
	var posters rpc.Contacts
	for _, n := range d.board {
		if now-n.at < noticeLife && n.span.Overlaps(m.Span) {
			posters = append(posters, n.poster)
		}
	}
	if len(posters) > 0 {
		posters = rpc.Contacts{posters[d.Rand.IntN(len(posters))]}
	}
	respond(now, posters)
}
