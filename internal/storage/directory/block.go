package directory

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// Only the keepers near a block know where it ends, and so who leads it. Others ask one of those.

// maxTold is the ranges that a node remembers.
const maxTold = 64

// A toldRange is a keeper's answer: a block's list, and the partitions that have it.
type toldRange struct {
	keepers opinion
	span    partition.Span
	at      peer.Time
	// isAnswer is false if the keeper could not tell. An answer without keepers is from v0.3, in which the preference list has the records.
	isAnswer bool
}

func (m toldRange) Write(w *wire.Writer) { m.keepers.Write(w); m.span.Write(w) }

func (m *toldRange) Read(r *wire.Reader) {
	if r.More() {
		m.keepers.Read(r)
	}
	if !r.More() {
		*m = toldRange{isAnswer: true}
		return
	}
	m.span, m.isAnswer = partition.ReadSpan(r), len(m.keepers) > 0
}

// Range finds the keepers of a partition's records, and the partitions from it on that have the same. If no keeper says,
// it makes do with the preference list. It may call done before it returns.
func (d *Directory) Range(now peer.Time, p partition.ID, done func(peer.Time, partition.Span, []peer.Info)) {
	view := d.Overlay.Keepers()
	if r, complete := placement.RangeFrom(view, p); complete && !view.Copied {
		done(now, partition.Span{First: p, Last: r.Last}, r.Keepers)
		return
	}
	d.told = slices.DeleteFunc(d.told, func(r toldRange) bool { return now-r.at >= budget.Call })
	if i := slices.IndexFunc(d.told, func(r toldRange) bool { return r.span.Contains(p) }); i >= 0 {
		done(now, partition.Span{First: p, Last: d.told[i].span.Last}, d.told[i].keepers)
		return
	}
	kind := rpc.Locate
	if d.Calls.Ceiling.Billing() {
		kind = rpc.Greet // which counts as upkeep at both ends
	}
	d.Leader(now, p, func(now peer.Time, found Located) { d.askRange(now, p, found.Keepers, kind, done) })
}

// askRange is Range for one who has the preference list.
func (d *Directory) askRange(now peer.Time, p partition.ID, list []peer.Info, kind rpc.Kind, done func(peer.Time, partition.Span, []peer.Info)) {
	const tries = 3
	if len(list) == 0 {
		done(now, partition.Span{First: p, Last: p}, nil)
		return
	}
	var told toldRange
	witnesses := slices.Clone(placement.Core(list))
	d.Rand.Shuffle(len(witnesses), func(a, b int) { witnesses[a], witnesses[b] = witnesses[b], witnesses[a] })
	d.Peers.SilentLast(now, witnesses)
	c := &rpc.Canvass[toldRange, *toldRange]{
		Endpoint: d.Calls, Kind: kind, Request: func(peer.Contact) rpc.Message { return locate{p, ofBlock} },
		Width: func() int { return 1 },
		Heard: func(_ peer.Time, _ peer.Info, m toldRange, _ rpc.Reply) { told = m },
	}
	c.Ranked = func(peer.Time) []peer.Info {
		if told.isAnswer {
			return nil
		}
		return witnesses[:min(len(witnesses), tries)]
	}
	c.Changed = func(now peer.Time) {
		if !told.isAnswer && len(c.Waiting()) > 0 {
			return
		}
		c.Close()
		if told.at = now; len(told.keepers) == 0 || !told.span.Contains(p) {
			done(now, partition.LedFrom(p, list[0].ID), list)
			return
		}
		d.told = append(d.told[max(0, len(d.told)+1-maxTold):], told)
		done(now, partition.Span{First: p, Last: told.span.Last}, told.keepers)
	}
	c.Advance(now)
}

// serveRange says nothing of a list that this node has not verified.
func (d *Directory) serveRange(now peer.Time, p partition.ID, respond rpc.Respond) {
	view := d.Overlay.Keepers()
	if r, complete := placement.RangeFrom(view, p); complete && !view.Copied {
		respond(now, toldRange{keepers: r.Keepers, span: r.Span})
	} else {
		respond(now, toldRange{})
	}
}

// serveGreeting answers a sign of life, which may also ask for a range or a stretch.
func (d *Directory) serveGreeting(now peer.Time, from peer.Identity, body rpc.Raw, respond rpc.Respond) {
	var m locate
	switch m.Read(wire.NewReader(body)); m.how {
	case ofBlock:
		d.serveRange(now, m.partition, respond)
	case ofStretch:
		respond(now, d.stretchFrom(m.partition, from.ID))
	default:
		respond(now, rpc.Raw{})
	}
}
