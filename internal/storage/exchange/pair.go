package exchange

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/report"
	"driftwood/internal/wire"
)

// A span does not wrap, so the keeper with the lowest id leads two, with the same followers, and would be the busiest
// by half. Most of a report's bytes are its envelope. So two that leave for one node at the same instant share a call.

type pair [2]rpc.Raw

func (m pair) Write(w *wire.Writer) { w.Bytes(m[0]); w.Bytes(m[1]) }
func (m *pair) Read(r *wire.Reader) { m[0], m[1] = r.Bytes(), r.Bytes() }

// A letter is a report that waits for company.
type letter struct {
	body rpc.Raw
	done func(peer.Time, rpc.Raw, rpc.Reply)
}

func encode(m rpc.Message) rpc.Raw {
	var w wire.Writer
	m.Write(&w)
	return rpc.Raw(w)
}

// post is rpc.Call for a report.
func (x *Exchanger) post(now peer.Time, to peer.Contact, mine report.Report, done func(peer.Time, rpc.Raw, rpc.Reply)) {
	const company = 50 * time.Millisecond // each waits for a sync of its own
	l := &letter{encode(mine), done}
	if wraps := mine.Span.First == 0 || mine.Span.Last == partition.Everything.Last; !mine.AsLeader || !wraps || len(l.body) > peer.MaxMessage {
		rpc.Call(x.Calls, now, to, rpc.Report, l.body, done)
		return
	}
	if first := x.outbox[to]; first != nil {
		delete(x.outbox, to)
		rpc.Call(x.Calls, now, to, rpc.Reports, pair{first.body, l.body}, func(now peer.Time, replies pair, reply rpc.Reply) {
			first.done(now, replies[0], reply)
			done(now, replies[1], reply)
		})
		return
	}
	x.outbox[to] = l
	x.Alarms.SetUnless(now+company, func() bool { return x.outbox[to] != l }, func(now peer.Time) {
		delete(x.outbox, to)
		rpc.Call(x.Calls, now, to, rpc.Report, l.body, done)
	})
}

// servePair answers once it has both answers.
func (x *Exchanger) servePair(now peer.Time, from peer.Identity, requests pair, respond rpc.Respond) {
	var replies pair
	for i, body := range requests {
		x.serve(now, from, body, func(now peer.Time, m rpc.Message) {
			if replies[i] = encode(m); replies[1-i] != nil {
				respond(now, replies)
			}
		})
	}
}
