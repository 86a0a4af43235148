package catalogue

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Checkpoints are found through a tree of labels. Each level has signposts to sixteen labels of the next, but for the top, which has any number.
const (
	topLevel  = 3
	digitBits = 4
	// signposters is how many members repeat a signpost. Two make it count, and the third is for when one is revoked.
	signposters = 3
)

// A checkpoint has three tiers, so that a fold seldom writes much. Tier t ends at the last multiple of 16^t batches.
const (
	tiers    = 3
	baseTier = tiers - 1
	// tierVolumes is the most in one tier, so that the keys of all fit a note.
	tierVolumes = 40
)

// A checkpoint is the newest drawer of everybody who has posted to the batches before its end. The zero one begins the log.
type checkpoint struct {
	end   uint32
	tiers [tiers][]blob.Key // of volumes, the newest tier first
}

func (c checkpoint) endOf(tier int) uint32 { return c.end >> (digitBits * tier) << (digitBits * tier) }

func (c checkpoint) encode() (w wire.Writer) {
	for _, keys := range c.tiers {
		w.Uvarint(uint64(len(keys)))
		for _, key := range keys {
			w.Raw(key[:])
		}
	}
	return w
}

func decodeCheckpoint(end uint32, text []byte) (checkpoint, bool) {
	c, r := checkpoint{end: end}, wire.NewReader(text)
	for tier := range c.tiers {
		c.tiers[tier] = make([]blob.Key, r.Count(tierVolumes))
		for i := range c.tiers[tier] {
			r.Fill(c.tiers[tier][i][:])
		}
	}
	return c, r.OK()
}

// A place is where the notes about some checkpoints lie: those whose ends, without so many last digits, are the serial.
type place struct {
	level  int
	serial uint32
}

func placeOf(end uint32, level int) place { return place{level, end >> (digitBits * level)} }

func (p place) label() string {
	if p.level == topLevel {
		return "catalogue/checkpoints"
	}
	return fmt.Sprintf("catalogue/checkpoints/%d/%d", p.level, p.serial>>digitBits)
}

// A descent walks the tree, to the newest checkpoint first. It heeds only what two members say.
type descent struct {
	network
	// accept chooses among the checkpoints. sighted is told of a base tier on the way, so that its fetch can begin early.
	accept  func(checkpoint) bool
	sighted func(at place, notes []blob.Key)

	listings map[string]<-chan course.Listing // that have begun, by label. A descent comes to each label once.
	authors  map[place][]ring.ID
	doubt    error // why it may have missed a checkpoint
}

func (n network) newDescent() *descent {
	return &descent{
		network: n, accept: func(checkpoint) bool { return true }, sighted: func(place, []blob.Key) {},
		listings: map[string]<-chan course.Listing{}, authors: map[place][]ring.ID{},
	}
}

func (d *descent) newest(ctx context.Context) checkpoint {
	found, _ := d.among(ctx, place{level: topLevel})
	return found
}

// expect lists all the labels on the way to a checkpoint at once. If the newest is near it, the descent then takes one round trip.
func (d *descent) expect(ctx context.Context, end uint32) {
	for level := range topLevel + 1 {
		d.listing(ctx, placeOf(end, level))
	}
}

func (d *descent) listing(ctx context.Context, at place) <-chan course.Listing {
	label, list := at.label(), course.ListAuthors
	if begun := d.listings[label]; begun != nil {
		return begun
	}
	if at.level >= baseTier { // a newcomer's fetch waits for these, and their signposts may fill a page and a half
		list = course.ListManyAuthors
	}
	listed := make(chan course.Listing, 1)
	go func() { listed <- list(ctx, d.store, label) }()
	d.listings[label] = listed
	return listed
}

// among searches the label that has a place.
func (d *descent) among(ctx context.Context, first place) (checkpoint, bool) {
	notes := d.notesBySerial(ctx, first)
	for _, serial := range slices.Backward(slices.Sorted(maps.Keys(notes))) {
		at := place{first.level, serial}
		if len(d.authors[at]) < 2 {
			continue
		}
		if found, ok := d.follow(ctx, at, notes[serial]); ok {
			return found, true
		}
	}
	return checkpoint{}, false
}

func (d *descent) follow(ctx context.Context, at place, notes []blob.Key) (checkpoint, bool) {
	if at.level == 0 {
		found := d.agreed(ctx, at, notes)
		return found, found.end > 0 && d.accept(found)
	}
	if at.serial == 0 { // the log is young
		d.expect(ctx, 0)
	} else if at.level == baseTier {
		d.sighted(at, notes)
	}
	return d.among(ctx, place{at.level - 1, at.serial << digitBits})
}

func (d *descent) notesBySerial(ctx context.Context, first place) map[uint32][]blob.Key {
	label := first.label()
	listing := <-d.listing(ctx, first)
	if !listing.Final() {
		d.doubt = listing.Err()
	}
	notes := map[uint32][]blob.Key{}
	for _, key := range listing.Keys {
		at := place{first.level, key.Serial()}
		if at.label() == label && d.isMember(key.Author()) {
			notes[at.serial] = append(notes[at.serial], key)
			d.authors[at] = slices.Compact(append(d.authors[at], key.Author()))
		}
	}
	return notes
}

// agreed returns a checkpoint that two authors have posted, or the zero one. The second's key shows that it has the first's text.
func (n network) agreed(ctx context.Context, at place, notes []blob.Key) checkpoint {
	for _, key := range notes {
		text, err := n.store.ReadNote(ctx, key)
		if err != nil {
			continue
		}
		repeats := func(other blob.Key) bool {
			return other.Author() != key.Author() && other == blob.NoteKey(blob.NewNote(key.Label(), other.Author(), at.serial, text))
		}
		if found, ok := decodeCheckpoint(at.serial<<(digitBits*at.level), text); ok && slices.ContainsFunc(notes, repeats) {
			return found
		}
	}
	return checkpoint{}
}

// post stores a checkpoint, and the signposts to it that the descent has found too few of.
func (d *descent) post(ctx context.Context, c checkpoint) error {
	texts := map[int][]byte{0: c.encode(), baseTier: checkpoint{tiers: [tiers][]blob.Key{baseTier: c.tiers[baseTier]}}.encode()}
	for level := range topLevel + 1 {
		at := placeOf(c.end, level)
		isMarked := len(d.authors[at]) >= signposters || slices.Contains(d.authors[at], d.self)
		if level > 0 && isMarked {
			continue
		}
		if err := d.patient.PostNote(ctx, at.label(), at.serial, texts[level]); err != nil {
			return err
		}
	}
	return nil
}
