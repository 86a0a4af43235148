package exchange

import (
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/wire"
)

// A leader of v0.3 sends its reports on the two ends of the ring in one call.

type pair [2]rpc.Raw

func (m pair) Write(w *wire.Writer) { w.Bytes(m[0]); w.Bytes(m[1]) }
func (m *pair) Read(r *wire.Reader) { m[0], m[1] = r.Bytes(), r.Bytes() }

func encode(m rpc.Message) rpc.Raw {
	var w wire.Writer
	m.Write(&w)
	return rpc.Raw(w)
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
