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

// Call sends a request and decodes its reply. It calls done once, and later. A reply that is malformed
// counts as silence, and so does one that takes the callee longer than limit.
func Call[M any, P Readable[M]](e *Endpoint, now peer.Time, to peer.Contact, kind Kind, request Message,
	limit time.Duration, done func(peer.Time, M, Reply),
) {
	w := e.Witness.begin(e.Witness.latest(to.ID))
	request.Write(&w)
	e.call(now, to, kind, w, limit, func(now peer.Time, reply Reply) {
		var m M
		if reply.OK {
			r := wire.NewReader(reply.Body)
			e.Witness.take(now, reply.From, r)
			if P(&m).Read(r); !r.OK() {
				m, reply.OK = *new(M), false
			}
		}
		done(now, m, reply)
	})
}

// Tell sends a request once, and expects no reply.
func (e *Endpoint) Tell(now peer.Time, to peer.Contact, kind Kind, request Message) {
	w := wire.Writer{0, 0} // no stamps, for the peer could not send the last one back
	request.Write(&w)
	e.number++
	e.send(now, to, frameRequest, kind, e.number, w)
}

// Handle has serve answer the requests of one kind that are well formed, from those who may make them.
func Handle[M any, P Readable[M]](e *Endpoint, kind Kind, serve func(peer.Time, peer.Identity, M, Respond)) {
	e.handlers[kind] = func(now peer.Time, from peer.Identity, body []byte, respond func(peer.Time, []byte)) {
		var m M
		r := wire.NewReader(body)
		former := e.Witness.take(now, from, r)
		if P(&m).Read(r); !r.OK() {
			return
		}
		serve(now, from, m, func(now peer.Time, reply Message) {
			w := e.Witness.begin(former)
			reply.Write(&w)
			respond(now, w)
		})
	}
}

// Size is about the IP bytes that a message takes.
func Size(m Message) int {
	const envelope = 62 // of each datagram
	var w wire.Writer
	m.Write(&w)
	return len(w) + (len(w)/partSize+1)*envelope
}

// Raw is a message that its reader decodes later, or an empty one.
type Raw []byte

func (m Raw) Write(w *wire.Writer) { w.Raw(m) }
func (m *Raw) Read(r *wire.Reader) { *m = r.Rest() }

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
