package roster

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// This file is how a node whose digest is not its parent's finds the difference. It walks the labs and then the stand-ins,
// in order of id. That needs no memory of the parent's, so it goes on where it was with another.

// A comparison is a node's place in that walk.
type comparison struct {
	underWay bool
	post     post
	from     ring.ID
	asked    []word // in the request in flight

	// Two copies can differ for good, as when a parent does not believe its follower, so walks come ever more rarely until they agree.
	pause     time.Duration
	notBefore peer.Time
}

// heedDigest follows a page after which the node should have the same roster as its parent.
func (r *Roster) heedDigest(now peer.Time, digest uint32) {
	u, c := &r.upstream, &r.upstream.comparison
	switch {
	case digest == r.list.digest:
		u.informed, *c = true, comparison{}
	case c.underWay:
	case now >= c.notBefore:
		c.underWay, c.post, c.from = true, lab, 0
	default:
		u.dueAt = min(u.dueAt, c.notBefore)
	}
}

func (r *Roster) sendExcerpt(now peer.Time) {
	c := &r.upstream.comparison
	x, entries := excerpt{post: c.post, from: c.from, to: math.MaxUint64}, r.list.from(c.post, c.from)
	if len(entries) > excerptSize {
		entries, x.to = entries[:excerptSize], entries[excerptSize-1].ID
	}
	c.asked = nil
	for i := range entries {
		c.asked, x.prints = append(c.asked, entries[i].word()), append(x.prints, entries[i].word().print(gossip.Stamp(now)))
	}
	r.port.Send(now, r.upstream.parent, gossip.Compare, x.write)
}

func (r *Roster) serveExcerpt(now peer.Time, m *gossip.Message) {
	x, ok := readExcerpt(m)
	if !ok {
		return
	}
	d := r.differences(x, m.Stamp)
	if !r.mayAnswer(now, m, len(d.words)) {
		d = difference{busy: true}
	}
	var w wire.Writer
	d.write(&w)
	r.port.Reply(now, m, w)
}

func (r *Roster) differences(x excerpt, salt uint16) difference {
	d := difference{from: x.from, to: x.to, shared: make([]byte, (len(x.prints)+7)/8)}
	for _, e := range r.list.from(x.post, x.from) {
		switch i := slices.Index(x.prints, e.word().print(salt)); {
		case e.ID > x.to:
			return d
		case i >= 0:
			d.shared[i/8] |= 1 << (i % 8)
		case len(d.words) == pageSize:
			d.to = e.ID - 1
			return d
		default:
			d.words = append(d.words, e.word())
		}
	}
	return d
}

func (r *Roster) takeDifference(now peer.Time, m *gossip.Message) {
	u, c := &r.upstream, &r.upstream.comparison
	d, ok := readDifference(m)
	if !ok || m.From.ID != u.parent.ID || u.tries == 0 || u.asking != gossip.Compare {
		return
	}
	r.endRequest(now, d.busy)
	if !d.busy && c.underWay && d.from == c.from {
		r.takeWords(now, d.words)
		r.offerUnshared(d)
		r.compareOn(now, d.to)
	}
	r.planRequest(now)
}

// offerUnshared marks the homes of the excerpt that the parent lacks.
func (r *Roster) offerUnshared(d difference) {
	for i, w := range r.upstream.comparison.asked {
		if w.ID > d.to || d.shares(i) {
			continue
		}
		if e := r.list.find(w.ID); e != nil && e.word() == w && e.accord == agreed {
			e.accord = offered
		}
	}
}

// compareOn moves the walk past an id.
func (r *Roster) compareOn(now peer.Time, past ring.ID) {
	c := &r.upstream.comparison
	c.from = past + 1
	if c.from == 0 {
		c.post++
	}
	if c.post == struck {
		r.upstream.informed, c.underWay, c.asked = true, false, nil
		c.notBefore, c.pause = now+c.pause, min(max(2*c.pause, time.Second), memory)
		r.trim(now)
	}
}
