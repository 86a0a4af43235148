package freeing

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

const (
	// maxReleases is one for each course of a hundred thousand, in about 25 MB. maxOfOwner keeps one publisher from taking that room.
	// To lack a release only keeps copies.
	maxReleases, maxOfOwner = 1 << 17, 1024
	// maxSteps is how many releases of one course wait side by side. Beyond it, some wait for a later one.
	maxSteps = 8
)

// A book is what ends tags, and since when this keeper has known of it.
type book struct {
	log *wal.Log
	// odometer is how long this disk's nodes have run under a wait. All waits are readings of it. A crash can only set it back.
	odometer, saved time.Duration
	wait            tag.Wait
	lastOrder       uint32
	revision        uint64 // changes with whatever may end a tag, or bring one back

	releases keyset.Table[*release] // by keyOf their courses
	byOwner  map[ring.ID][]*release // by title
	reviewed []ring.ID              // the owners whose releases may be void
	closures map[tag.Course]*closure
}

// A release is the highest of its course, which stands for the earlier ones.
type release struct {
	member.Release
	steps  []step // rising, up to its own
	isVoid bool   // by an order, and so about to be dropped
}

// A step is a release's arrival.
type step struct {
	below tag.Stamp
	since time.Duration
}

// Hash implements keyset.Value.
func (r *release) Hash() uint64 { return uint64(r.Below) }

// A closure is the highest order about its course.
type closure struct {
	tag.Closure
	signed    int64
	isRevoked bool // its owner is
	// The log remembers since when the order of some number has counted. The orders themselves come back after it.
	counted uint32
	since   time.Duration
}

func (c *closure) isInForce() bool {
	return c.Number > 0 && !c.Undone && (c.Title != "" || c.isRevoked)
}

func newBook(log *wal.Log) book {
	return book{log: log, byOwner: map[ring.ID][]*release{}, closures: map[tag.Course]*closure{}}
}

func keyOf(course tag.Course) blob.Key { return sha256.Sum256([]byte(course.String())) }

func (b *book) isEmpty() bool { return b.releases.Len()+len(b.closures) == 0 }

// advance counts running time, and saves it often enough that a node which keeps restarting gets to the end of a wait.
func (b *book) advance(ran time.Duration) {
	if b.isEmpty() {
		return
	}
	if b.odometer += ran; b.odometer-b.saved >= min(max(b.wait.Length/16, 2*time.Second), 10*time.Minute) {
		b.saved = b.odometer
		b.log.Append(b.entry(anOdometer, b.odometer))
	}
}

func (b *book) find(course tag.Course) (place int, _ *release) {
	own := b.byOwner[course.Owner]
	place, found := slices.BinarySearchFunc(own, course.Title, func(r *release, title string) int { return strings.Compare(r.Title, title) })
	if found {
		return place, own[place]
	}
	return place, nil
}

// has reports whether a release would end no tag that is not dead already.
func (b *book) has(m member.Release) bool {
	_, had := b.find(m.Course())
	return had != nil && !had.isVoid && had.Below >= m.Below
}

// add takes a genuine release that the book lacks, unless there is no room.
func (b *book) add(m member.Release) {
	r := &release{Release: m}
	if _, had := b.find(m.Course()); had != nil && !had.isVoid && had.Author().Key == m.Author().Key { // another key's may be a thief's, and must not lend its age
		r.steps = slices.Clone(had.steps)
	}
	if r.steps = append(r.steps, step{m.Below, b.odometer}); len(r.steps) > maxSteps {
		r.steps = slices.Delete(r.steps, maxSteps-1, maxSteps)
	}
	if b.put(r) {
		b.log.Append(b.releaseEntry(r))
	}
}

// put keeps the latest of an owner's releases, so that all keepers come to have the same.
func (b *book) put(r *release) (isKept bool) {
	course := r.Course()
	place, had := b.find(course)
	switch own := b.byOwner[course.Owner]; {
	case had != nil:
		own[place] = r
	case b.releases.Len() == maxReleases:
		return false
	default:
		b.byOwner[course.Owner] = slices.Insert(own, place, r)
	}
	b.releases.Put(keyOf(course), r)
	b.revision++
	if own := b.byOwner[course.Owner]; len(own) > maxOfOwner {
		oldest := slices.MinFunc(own, func(a, b *release) int { return cmp.Compare(a.Issued, b.Issued) })
		b.drop(course.Owner, func(r *release) bool { return r == oldest })
		return oldest != r
	}
	return true
}

// voidUnless is not logged, since the order that causes it is obeyed again at each start. It drops nothing yet:
// those orders come one by one, and an owner's first new key is not its last.
func (b *book) voidUnless(owner ring.ID, honours func(member.Certificate) bool) {
	for _, r := range b.byOwner[owner] {
		if r.isVoid = !honours(r.Author()); r.isVoid && !slices.Contains(b.reviewed, owner) {
			b.reviewed = append(b.reviewed, owner)
		}
	}
}

func (b *book) dropVoid() {
	for _, owner := range b.reviewed {
		b.drop(owner, func(r *release) bool { return r.isVoid })
	}
	b.reviewed = nil
}

func (b *book) drop(owner ring.ID, goes func(*release) bool) {
	for _, r := range b.byOwner[owner] {
		if goes(r) {
			b.releases.Remove(keyOf(r.Course()))
			b.revision++
		}
	}
	if b.byOwner[owner] = slices.DeleteFunc(b.byOwner[owner], goes); len(b.byOwner[owner]) == 0 {
		delete(b.byOwner, owner)
	}
}

func (b *book) closureAbout(course tag.Course) *closure {
	if b.closures[course] == nil {
		b.closures[course] = &closure{Closure: tag.Closure{Course: course}}
	}
	return b.closures[course]
}

// closureOf is nil unless one is in force.
func (b *book) closureOf(course tag.Course) *closure {
	if c := b.closures[course]; c != nil && c.isInForce() {
		return c
	}
	return nil
}

func (b *book) close(order tag.Closure, signed int64, isRevoked bool) {
	if c := b.closureAbout(order.Course); order.Outranks(c.Closure) {
		c.Closure, c.signed, c.isRevoked = order, signed, isRevoked
		b.beginWait(c)
	}
}

func (b *book) noteRevoked(owner ring.ID) {
	if c := b.closures[tag.Course{Owner: owner}]; c != nil {
		c.isRevoked = true
		b.beginWait(c)
	}
}

func (b *book) beginWait(c *closure) {
	if b.revision++; c.isInForce() && c.Number > c.counted {
		c.counted, c.since = c.Number, b.odometer
		b.log.Append(b.closureEntry(c))
	}
}

// A fate is what the book says of some tags.
type fate struct {
	isDead bool
	age    time.Duration // of the last of them to end, by the odometer
}

// judge finds a set dead if each of its tags is, and it is not permanent.
func (b *book) judge(tags tag.Set) (all fate) {
	if tags.IsPermanent() {
		return fate{}
	}
	for i, t := range tags.AppendTags(make([]tag.Tag, 0, tag.MaxTags)) {
		switch f := b.judgeTag(t); {
		case !f.isDead:
			return fate{}
		case i == 0:
			all = f
		default:
			all.age = min(all.age, f.age)
		}
	}
	return all
}

// judgeTag goes by whatever has ended it first. No release ends a stamp that is for ever, since none is above that.
func (b *book) judgeTag(t tag.Tag) (f fate) {
	endedBy := func(since time.Duration) {
		if age := b.odometer - since; !f.isDead || age > f.age {
			f = fate{true, age}
		}
	}
	for _, c := range b.closuresOf(t) {
		if c != nil {
			endedBy(c.since)
		}
	}
	if _, r := b.find(t.Course); r != nil && !r.isVoid && t.Stamp < r.Below {
		first := slices.IndexFunc(r.steps, func(s step) bool { return t.Stamp < s.below })
		endedBy(r.steps[first].since)
	}
	return f
}

// closuresOf has the two that could end a tag. A member's own closure does not end what it has put for others' courses.
func (b *book) closuresOf(t tag.Tag) [2]*closure {
	if t.IsRaw() {
		return [2]*closure{b.closureOf(tag.Course{Owner: t.Payer})}
	}
	return [2]*closure{b.closureOf(t.Course), b.closureOf(tag.Course{Owner: t.Owner})}
}

// The second byte of the book's records. Each then has the odometer's reading, and how long before that its wait began.
// Format 7 has a fourth sort, which is passed over.
const anOdometer, aRelease, aClosure = 0, 1, 2

func (b *book) entry(of uint8, since time.Duration) wire.Writer {
	w := wire.Writer{wal.Freeing, of}
	w.Uvarint(uint64(b.odometer))
	w.Uvarint(uint64(b.odometer - since))
	return w
}

func (b *book) releaseEntry(r *release) wire.Writer {
	last := len(r.steps) - 1
	w := b.entry(aRelease, r.steps[last].since)
	r.Write(&w)
	for _, s := range r.steps[:last] {
		w.U32(uint32(s.below))
		w.Uvarint(uint64(s.since))
	}
	return w
}

func (b *book) closureEntry(c *closure) wire.Writer {
	w := b.entry(aClosure, c.since)
	w.U64(uint64(c.Owner))
	w.Bytes([]byte(c.Title))
	w.U32(c.counted)
	return w
}

// Restore implements wal.Keeper.
func (b *book) Restore(kind wal.Kind, r *wire.Reader) {
	if kind != wal.Freeing {
		return
	}
	of, odometer := r.U8(), time.Duration(r.Uvarint())
	since := odometer - time.Duration(r.Uvarint())
	b.odometer = max(b.odometer, odometer)
	b.saved = b.odometer
	switch of {
	case aRelease:
		m := &release{Release: member.ReadRelease(r)}
		for r.More() {
			m.steps = append(m.steps, step{tag.Stamp(r.U32()), time.Duration(r.Uvarint())})
		}
		if m.steps = append(m.steps, step{m.Below, since}); r.OK() {
			b.put(m)
		}
	case aClosure:
		c := b.closureAbout(tag.Course{Owner: ring.ID(r.U64()), Title: string(r.Bytes())})
		c.counted, c.since = r.U32(), since
	}
}

// Snapshot implements wal.Keeper.
func (b *book) Snapshot(emit func(wire.Writer)) {
	if b.odometer > 0 {
		emit(b.entry(anOdometer, b.odometer))
	}
	for _, c := range b.sortedClosures() {
		emit(b.closureEntry(c))
	}
}

// Page implements wal.Table.
func (b *book) Page(first blob.Key, emit func(wire.Writer)) (last blob.Key, found bool) {
	for _, key := range b.releases.Keys(first, ring.Whole.Last, keyset.MaxKeys/2) {
		r, _ := b.releases.Get(key)
		emit(b.releaseEntry(r))
		last, found = key, true
	}
	return last, found
}

func (b *book) sortedClosures() []*closure {
	return slices.SortedFunc(maps.Values(b.closures), func(a, b *closure) int {
		return cmp.Or(cmp.Compare(a.Owner, b.Owner), strings.Compare(a.Title, b.Title))
	})
}
