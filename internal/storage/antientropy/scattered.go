package antientropy

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/keyset"
)

// A keeper that has been away lacks a few keys among very many. To find each by splits would cost ten times its
// record. So it sends a sketch of what it has, and the others leave the search to it.

const (
	// maxSketched bounds the records under one sketch, which take each side a few milliseconds.
	maxSketched = 1 << 16
	// Counts show too little where each side has keys that the other lacks. So a sketch that fails is followed by one
	// that is so many times larger, and after maxSketches the extent is split.
	sketchGrowth, maxSketches = 4, 2
	// A sketch may fail, so it is used only where there are so many records for each that it expects.
	sketchGain = 8
)

// scattered counts how many of the next differences, which adjoin, one sketch should cover, and the keys that it should expect.
func (p *Puller) scattered(next *pull) (count, expected int) {
	if next.depth != keyset.KeysAlone { // counts say nothing about locations
		return 0, 0
	}
	records := 0
	for i, d := range slices.Backward(next.todo) {
		adjoins := count == 0 || d.last+1 == next.todo[i+1].arc().First && d.last < next.todo[i+1].last
		if d.theirs.Count == 0 || d.sketches == maxSketches || !adjoins {
			break
		}
		mine, theirs := int(p.index.Count(d.arc())), int(d.theirs.Count)
		gap := max(mine-theirs, theirs-mine, 1)
		if d.sketches > 0 {
			gap = (gap + 1) * sketchGrowth
		}
		if expected+gap > keyset.MaxDifferences || records+mine > maxSketched {
			break
		}
		count, expected, records = count+1, expected+gap, records+mine
	}
	if records <= min(listBelow+sketchGain*expected, maxFingerprints) {
		return 0, 0
	}
	return count, expected
}

// sendSketch asks for the records that some adjoining differences come to. They are settled only if the digest of all
// the source's other keys there is that of keys which this node had.
func (p *Puller) sendSketch(began peer.Time, next *pull, group []difference, expected int) {
	l := listing{extent: extent{group[0].first, group[len(group)-1].last}, sketch: keyset.NewSketch(expected, p.Rand.Uint32())}
	p.toggleOwn(l)
	shared := p.index.Sum(l.arc())
	p.list(began, next, l, func(m page, news int) bool {
		if len(m.unknown) > 0 {
			for record := range p.index.From(l.first, l.last) {
				if _, found := slices.BinarySearch(m.unknown, l.sketch.Tag(record.Key)); found {
					shared.Remove(record.Key, 0)
				}
			}
		}
		if shared.Digest() == m.withheld {
			return true
		}
		for _, d := range group {
			if !m.records.Full() || news == 0 { // else it was the page that was too small
				d.sketches++
			}
			next.todo = append(next.todo, d)
		}
		return true
	})
}

func (p *Puller) toggleOwn(l listing) {
	for record := range p.index.From(l.first, l.last) {
		l.sketch.Toggle(l.sketch.Tag(record.Key))
	}
}

// answerSketch has no records if the sketch is too small, and the asker then sees that by the digest.
func (p *Puller) answerSketch(l listing) (m page) {
	withheld := p.index.Sum(l.arc())
	if withheld.Count <= 2*maxSketched {
		p.toggleOwn(l)
		m.unknown, _ = l.sketch.Drain()
	}
	for record := range p.index.From(l.first, l.last) {
		if len(m.unknown) == 0 || m.records.Full() {
			break
		}
		if i, found := slices.BinarySearch(m.unknown, l.sketch.Tag(record.Key)); found {
			m.records, m.unknown = append(m.records, record), slices.Delete(m.unknown, i, i+1)
			withheld.Remove(record.Key, 0)
		}
	}
	m.withheld = withheld.Digest()
	return m
}
