package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/names"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// extent is the keys from first up to the position last.
type extent struct {
	first blob.Key
	last  ring.ID
}

func extentOf(arc ring.Arc) extent { return extent{names.FirstAt(arc.First), arc.Last} }
func (m extent) arc() ring.Arc     { return ring.Arc{First: m.first.Position(), Last: m.last} }

func (m extent) write(w *wire.Writer) { w.Raw(m.first[:]); w.U64(uint64(m.last)) }

func (m *extent) read(r *wire.Reader) {
	r.Fill(m.first[:])
	if m.last = ring.ID(r.U64()); m.last < m.first.Position() {
		r.Fail()
	}
}

func (m extent) holds(keys []blob.Key) bool {
	return !slices.ContainsFunc(keys, func(key blob.Key) bool { return key.Compare(m.first) < 0 || key.Position() > m.last })
}

// listing asks for the names of an extent, but for those that the asker has.
type listing struct {
	extent
	have []uint32 // fingerprints
}

const (
	// maxFingerprints take up three datagrams.
	maxFingerprints = 512
	// namesPerPage take up four. A node gives a page to whoever asks, and only then asks for a pause.
	namesPerPage = 108
)

// fingerprint is an eighth of a key. It only guesses that two keys are the same: see excerpt.withheld.
func fingerprint(key blob.Key) uint32 { return binary.BigEndian.Uint32(key[20:]) }

func (m listing) write(w *wire.Writer) {
	m.extent.write(w)
	w.Uvarint(uint64(len(m.have)))
	for _, f := range m.have {
		w.U32(f)
	}
}

func (m *listing) read(r *wire.Reader) {
	m.extent.read(r)
	for range r.Count(maxFingerprints) {
		m.have = append(m.have, r.U32())
	}
}

// excerpt is part of a node's names: either digests or keys.
type excerpt struct {
	life    uint32
	digests []names.Digest
	keys    []blob.Key

	pause    time.Duration // before a long merge should ask for more
	matched  []byte        // a bit for each fingerprint for which a key was left out
	withheld names.Digest  // of those keys, so that the asker can prove that it has them
}

func (m excerpt) write(w *wire.Writer) {
	w.U32(m.life)
	w.Uvarint(uint64(len(m.digests)))
	for _, d := range m.digests {
		writeDigest(w, d)
	}
	writeKeys(w, m.keys)
	w.U8(uint8(m.pause / time.Second))
	if w.Bytes(m.matched); len(m.matched) > 0 {
		writeDigest(w, m.withheld)
	}
}

func (m *excerpt) read(r *wire.Reader) {
	m.life = r.U32()
	for range r.Count(names.Fanout) {
		m.digests = append(m.digests, readDigest(r))
	}
	m.keys = readKeys(r, namesPerPage)
	m.pause = min(time.Duration(r.U8())*time.Second, longestPause)
	if m.matched = r.Bytes(); len(m.matched) > 0 {
		m.withheld = readDigest(r)
	}
}

// withheldOnly reports whether all that was left out is among the keys whose fingerprints were sent.
func (m excerpt) withheldOnly(have []blob.Key) bool {
	var mine names.Digest
	for i, key := range have {
		if i/8 < len(m.matched) && m.matched[i/8]&(1<<(i%8)) != 0 {
			mine = mine.With(key)
		}
	}
	return mine == m.withheld
}

func (n *Node) serveSplit(now peer.Time, _ peer.Identity, e extent, reply replier) {
	parts := excerpt{life: n.life, pause: n.pause(now, 0)}
	for _, arc := range names.Split(e.arc()) {
		parts.digests = append(parts.digests, n.names.Digest(arc))
	}
	reply(now, parts)
}

func (n *Node) serveList(now peer.Time, _ peer.Identity, l listing, reply replier) {
	unmatched := make(map[uint32]int, len(l.have))
	for i, f := range l.have {
		unmatched[f] = i
	}
	x := excerpt{life: n.life, matched: make([]byte, (len(l.have)+7)/8)}
	for key := range n.names.From(l.first, l.last) {
		if i, has := unmatched[fingerprint(key)]; has {
			delete(unmatched, fingerprint(key))
			x.matched[i/8] |= 1 << (i % 8)
			x.withheld = x.withheld.With(key)
		} else if x.keys = append(x.keys, key); len(x.keys) == namesPerPage {
			break
		}
	}
	x.pause = n.pause(now, len(x.keys)*len(blob.Key{}))
	reply(now, x)
}
