package roster

import (
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// pageSize is all the words that a message can hold with IPv6, and pollSize what it can beside the suspects.
const pageSize, pollSize = 30, 24

// A bookmark says how far a follower has got with one process's changes. The zero bookmark is nobody's.
type bookmark struct{ epoch, serial uint32 }

func (b bookmark) write(w *wire.Writer) {
	w.U32(b.epoch)
	w.Uvarint(uint64(b.serial))
}

func readBookmark(r *wire.Reader) bookmark { return bookmark{r.U32(), uint32(r.Uvarint())} }

// A poll gives a parent the follower's news, and asks for the parent's.
type poll struct {
	bookmark
	digest   *digest // unless the follower has had a whole copy from this parent
	words    []word
	suspects []ring.ID
}

func (p poll) write(w *wire.Writer) {
	p.bookmark.write(w)
	w.Flags(p.digest != nil)
	if p.digest != nil {
		for _, print := range p.digest {
			w.U16(print)
		}
	}
	writeWords(w, p.words)
	for _, id := range p.suspects {
		w.U64(uint64(id))
	}
}

func readPoll(m *gossip.Message) (poll, bool) {
	p := poll{bookmark: readBookmark(&m.Body)}
	var hasDigest bool
	m.Body.Flags(&hasDigest)
	if hasDigest {
		p.digest = new(digest)
		for i := range p.digest {
			p.digest[i] = m.Body.U16()
		}
	}
	p.words = readWords(m, pollSize)
	for m.Body.More() && len(p.suspects) < maxSuspects {
		p.suspects = append(p.suspects, ring.ID(m.Body.U64()))
	}
	return p, m.Body.OK()
}

// A page is a parent's changes from one serial up to a bookmark. It answers a poll, or comes unasked.
type page struct {
	bookmark
	from  uint32
	same  buckets       // left out, since the poll's digest had them right
	more  bool          // there are later changes
	busy  bool          // the parent has no room, and has ignored the poll
	pause time.Duration // until the next poll
	words []word
}

func (p page) write(w *wire.Writer) {
	p.bookmark.write(w)
	w.Uvarint(uint64(p.from))
	w.Uvarint(uint64(p.same))
	w.Flags(p.more, p.busy)
	w.U8(uint8(p.pause / time.Second))
	writeWords(w, p.words)
}

func readPage(m *gossip.Message) (page, bool) {
	p := page{bookmark: readBookmark(&m.Body), from: uint32(m.Body.Uvarint()), same: buckets(m.Body.Uvarint())}
	m.Body.Flags(&p.more, &p.busy)
	p.pause, p.words = time.Duration(m.Body.U8())*time.Second, readWords(m, pageSize)
	return p, m.Body.OK()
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
