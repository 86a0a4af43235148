package rpc

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Message is a request or a reply.
type Message interface{ Write(*wire.Writer) }

// Readable is a pointer to the message M.
type Readable[M any] interface {
	*M
	Read(*wire.Reader)
}

// Respond sends a reply. A request that cannot be answered truthfully gets none.
type Respond func(peer.Time, Message)

// Progress is given to Respond ahead of the reply, by a handler with long work. For as long as its count grows,
// the caller neither gives up nor asks another.
type Progress func() int64

func (Progress) Write(*wire.Writer) {}

// Call sends a request, to this node itself if need be, and decodes its reply. It calls done once, and later: with the
// reply, after about a second of silence, or when the peer's work has stalled. A malformed reply counts as none.
func Call[M any, P Readable[M]](e *Endpoint, now peer.Time, to peer.Contact, kind Kind, request Message, done func(peer.Time, M, Reply)) {
	e.afterRing(now, newCall[M, P](e, peer.Info{Contact: to}, kind, request, done))
}

// CallNear is Call to a machine of this campus, which is given up after a silence of only patience.
// That is too short to count against it in Peers.
func CallNear[M any, P Readable[M]](e *Endpoint, now peer.Time, to peer.Contact, kind Kind, patience time.Duration,
	request Message, done func(peer.Time, M, Reply),
) {
	c := newCall[M, P](e, peer.Info{Contact: to}, kind, request, done)
	c.near = patience
	e.begin(now, c)
}

// CallNearAndLinger is CallNear, but a reply that comes within seconds after the call was given up is passed to late.
func CallNearAndLinger[M any, P Readable[M]](e *Endpoint, now peer.Time, to peer.Contact, kind Kind, patience time.Duration,
	request Message, done, late func(peer.Time, M, Reply),
) {
	c := newCall[M, P](e, peer.Info{Contact: to}, kind, request, func(now peer.Time, m M, reply Reply) {
		first := done
		done = late
		first(now, m, reply)
	})
	c.near, c.lingers = patience, true
	e.begin(now, c)
}

func newCall[M any, P Readable[M]](e *Endpoint, to peer.Info, kind Kind, request Message, done func(peer.Time, M, Reply)) *outgoing {
	w := opening(kind)
	e.writeProcess(&w)
	request.Write(&w)
	return &outgoing{to: to, kind: kind, request: w, done: func(now peer.Time, reply Reply) {
		var m M
		if reply.OK {
			r := wire.NewReader(reply.Body)
			e.readProcess(now, reply.From, r)
			if P(&m).Read(r); !r.OK() {
				m, reply.OK = *new(M), false
			}
		}
		done(now, m, reply)
	}}
}

// opening leaves room for the terms of upkeep.
func opening(kind Kind) wire.Writer {
	if rules[kind].class == Maintenance {
		return make(wire.Writer, termsSize)
	}
	return nil
}

// Tell sends a request once, and expects no reply.
func (e *Endpoint) Tell(now peer.Time, to peer.Contact, kind Kind, request Message) (cost int) {
	w := opening(kind)
	e.writeProcess(&w)
	request.Write(&w)
	e.number++
	cost = e.send(now, to, frameRequest, kind, e.number, w)
	e.count(now, kind, cost)
	return cost
}

// Handle has serve answer the requests of one kind that are well formed, from those who may make them.
func Handle[M any, P Readable[M]](e *Endpoint, kind Kind, serve func(peer.Time, peer.Identity, M, Respond)) {
	e.handlers[kind] = func(now peer.Time, from peer.Identity, body []byte, respond func(peer.Time, []byte), progress *Progress) {
		var m M
		r := wire.NewReader(body)
		r.Raw(len(opening(kind)))
		e.readProcess(now, from, r)
		if P(&m).Read(r); !r.OK() {
			return
		}
		serve(now, from, m, func(now peer.Time, reply Message) {
			if p, is := reply.(Progress); is {
				*progress = p
				return
			}
			var w wire.Writer
			e.writeProcess(&w)
			reply.Write(&w)
			respond(now, w)
		})
	}
}

// Size is about the IP bytes that a message takes.
func Size(m Message) int {
	var w wire.Writer
	m.Write(&w)
	return onTheWire(len(w))
}

// Raw is a message that its reader decodes later, or an empty one.
type Raw []byte

func (m Raw) Write(w *wire.Writer) { w.Raw(m) }
func (m *Raw) Read(r *wire.Reader) { *m = r.Rest() }

// Padding is a request of upkeep that fills one datagram.
func Padding() Raw { return make(Raw, partSize-termsSize-processSize) }

// Key is a message of one key.
type Key blob.Key

func (m Key) Write(w *wire.Writer) { w.Raw(m[:]) }
func (m *Key) Read(r *wire.Reader) { r.Fill(m[:]) }

// Yes is a message of one bit. Silence reads as no.
type Yes bool

func (m Yes) Write(w *wire.Writer) { w.Flags(bool(m)) }
func (m *Yes) Read(r *wire.Reader) { r.Flags((*bool)(m)) }

// Contacts is a list of up to a preference list's length. An address may be missing.
type Contacts []peer.Contact

// ContactsOf lists some keepers.
func ContactsOf(keepers []peer.Info) (list Contacts) {
	for _, k := range keepers {
		list = append(list, k.Contact)
	}
	return list
}

func (m Contacts) Write(w *wire.Writer) {
	m = m[:min(len(m), peer.WindowSize)]
	w.Uvarint(uint64(len(m)))
	for _, c := range m {
		w.U64(uint64(c.ID))
		w.Addr(c.Addr)
	}
}

func (m *Contacts) Read(r *wire.Reader) {
	for range r.Count(peer.WindowSize) {
		if c := (peer.Contact{ID: ring.ID(r.U64()), Addr: r.Addr()}); c.ID != 0 {
			*m = append(*m, c)
		}
	}
}
