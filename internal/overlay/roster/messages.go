package roster

import (
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// pageSize is all the words that a message can hold with IPv6, and pollSize what it can beside the suspects.
const pageSize, pollSize = 30, 24

// excerptSize keeps a false match of two fingerprints to one home in 500. The next comparison finds that one.
const excerptSize = 128

// A bookmark says how far a follower has got with one process's changes. With no epoch it is nobody's,
// and a poll then has the follower's digest in place of the serial.
type bookmark struct{ epoch, serial uint32 }

func (b bookmark) write(w *wire.Writer) {
	w.U32(b.epoch)
	w.Uvarint(uint64(b.serial))
}

func readBookmark(r *wire.Reader) bookmark { return bookmark{r.U32(), uint32(r.Uvarint())} }

// A poll gives a parent the follower's news, and asks for the parent's.
type poll struct {
	bookmark
	words    []word
	offers   []word // for the parent to take only if it has no word of its own
	suspects []ring.ID
}

func (p poll) write(w *wire.Writer) {
	p.bookmark.write(w)
	writeWords(w, p.words)
	writeWords(w, p.offers)
	for _, id := range p.suspects {
		w.U64(uint64(id))
	}
}

func readPoll(m *gossip.Message) (poll, bool) {
	p := poll{bookmark: readBookmark(&m.Body)}
	p.words = readWords(m, pollSize)
	p.offers = readWords(m, pollSize-len(p.words))
	for m.Body.More() && len(p.suspects) < maxSuspects {
		p.suspects = append(p.suspects, ring.ID(m.Body.U64()))
	}
	return p, m.Body.OK()
}

// A page is a parent's changes from one serial up to a bookmark. It answers a poll, or comes unasked.
type page struct {
	bookmark
	from   uint32
	digest uint32
	more   bool          // there are later changes
	busy   bool          // the parent has no room, and has ignored the poll
	pause  time.Duration // until the next poll
	words  []word
}

func (p page) write(w *wire.Writer) {
	p.bookmark.write(w)
	w.Uvarint(uint64(p.from))
	w.U32(p.digest)
	w.Flags(p.more, p.busy)
	w.U8(uint8(p.pause / time.Second))
	writeWords(w, p.words)
}

func readPage(m *gossip.Message) (page, bool) {
	p := page{bookmark: readBookmark(&m.Body), from: uint32(m.Body.Uvarint()), digest: m.Body.U32()}
	m.Body.Flags(&p.more, &p.busy)
	p.pause, p.words = time.Duration(m.Body.U8())*time.Second, readWords(m, pageSize)
	return p, m.Body.OK()
}

// An excerpt has a fingerprint of each home of one post, between two ids.
type excerpt struct {
	post     post
	from, to ring.ID
	prints   []uint16
}

func (x excerpt) write(w *wire.Writer) {
	w.U8(uint8(x.post))
	w.U64(uint64(x.from))
	w.U64(uint64(x.to))
	for _, print := range x.prints {
		w.U16(print)
	}
}

func readExcerpt(m *gossip.Message) (excerpt, bool) {
	x := excerpt{post: post(m.Body.U8()), from: ring.ID(m.Body.U64()), to: ring.ID(m.Body.U64())}
	for m.Body.More() && len(x.prints) < excerptSize {
		x.prints = append(x.prints, m.Body.U16())
	}
	return x, m.Body.OK() && x.post < struck
}

// A difference answers an excerpt, as far as one message can.
type difference struct {
	busy     bool
	from, to ring.ID
	words    []word // that the excerpt lacks
	shared   []byte // a bit for each of its fingerprints that the parent has too
}

func (d difference) shares(i int) bool { return i/8 < len(d.shared) && d.shared[i/8]>>(i%8)&1 == 1 }

func (d difference) write(w *wire.Writer) {
	w.Flags(d.busy)
	w.U64(uint64(d.from))
	w.U64(uint64(d.to))
	writeWords(w, d.words)
	w.Raw(d.shared)
}

func readDifference(m *gossip.Message) (d difference, ok bool) {
	m.Body.Flags(&d.busy)
	d.from, d.to = ring.ID(m.Body.U64()), ring.ID(m.Body.U64())
	d.words = readWords(m, pageSize)
	d.shared = m.Body.Rest()
	return d, m.Body.OK() && d.from <= d.to
}

func writeWords(w *wire.Writer, words []word) {
	w.Uvarint(uint64(len(words)))
	for _, word := range words {
		w.U8(uint8(word.post))
		w.U64(uint64(word.ID))
		if word.post != struck {
			w.Addr(word.Addr)
		}
	}
}

// readWords leaves out homes that nobody could dial. A founder may not know its own address, which the message then gives.
func readWords(m *gossip.Message, limit int) (words []word) {
	for range m.Body.Count(limit) {
		w := word{post: post(m.Body.U8())}
		w.ID = ring.ID(m.Body.U64())
		if w.post >= posts || w.ID == 0 {
			m.Body.Fail()
		}
		if w.post != struck {
			w.Addr = m.Body.Addr()
			if w.ID == m.From.ID && !gossip.Dialable(w.Addr) {
				w.Addr = m.From.Addr
			}
		}
		if w.post == struck || gossip.Dialable(w.Addr) {
			words = append(words, w)
		}
	}
	return words
}
