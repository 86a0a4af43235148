package roster

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// post is what a member is on the roster. Labs rank before stand-ins, and each kind ranks by id.
type post uint8

const (
	lab post = iota
	standIn
	struck // it is gone, or has resigned

	posts // how many there are
)

// most bounds each post's entries, since every member hears of every change of a lab. So many labs can send a gigabit each to the largest campus,
// of whose 12,000 members each reads 8 Mbit/s. Where labs are more, those with the lowest lots are homes, so that every copy has the same.
// Stand-ins are only so many in the middle of a copy.
var most = [posts]int{lab: 512, standIn: 4 * standIns, struck: 4096}

// lotOf is a lab's id backwards. Homes must lie all round the ring, so the first digits may not decide which labs are left out.
func lotOf(id ring.ID) uint64 { return bits.Reverse64(uint64(id)) }

// A word is what the roster says of one member. A struck one has no address.
type word struct {
	peer.Contact
	post post
}

func strike(id ring.ID) word { return word{peer.Contact{ID: id}, struck} }

func (w word) hash() uint32 {
	if w.post == struck {
		return 0
	}
	return uint32(gossip.Hash(&peer.Info{Contact: w.Contact}, uint16(w.post)))
}

func (w word) print(salt uint16) uint16 {
	return uint16(gossip.Hash(&peer.Info{Contact: w.Contact}, salt))
}

// accord is how an entry stands with the node's parent.
type accord uint8

const (
	agreed  accord = iota
	owed           // the parent has yet to hear it, so the parent's word is the older
	offered        // the parent lacks it, but may know better
)

type entry struct {
	peer.Contact
	serial uint32 // of the change that made it
	post   post
	accord accord
}

func (e *entry) word() word { return word{e.Contact, e.post} }

// list is one node's copy of the roster. It numbers its changes, so that a follower can ask for those that it lacks.
type list struct {
	byPost  [posts][]entry // each in order of id
	serial  uint32
	digest  uint32  // of all who are not struck
	lastLab ring.ID // the one with the highest lot
	past    []state // before each of the latest changes, the latest last
}

type state struct{ serial, digest uint32 }

// maxPast changes take a follower two pages. A comparison would cost about as much.
const maxPast = 2 * pageSize

// serialOf finds when the list last had a digest. If it cannot, it gives the present.
func (l *list) serialOf(digest uint32) uint32 {
	for _, s := range slices.Backward(l.past) {
		if s.digest == digest && digest != l.digest && digest != 0 {
			return s.serial
		}
	}
	return l.serial
}

func search(entries []entry, id ring.ID) (int, bool) {
	return slices.BinarySearchFunc(entries, id, func(e entry, id ring.ID) int { return cmp.Compare(e.ID, id) })
}

// find returns a member's entry, which is good until the next change, or nil.
func (l *list) find(id ring.ID) *entry {
	for _, entries := range l.byPost {
		if i, found := search(entries, id); found {
			return &entries[i]
		}
	}
	return nil
}

func (l *list) wordOn(id ring.ID) word {
	if e := l.find(id); e != nil {
		return e.word()
	}
	return strike(id)
}

func (l *list) has(id ring.ID) bool { return l.wordOn(id).post != struck }

// len counts the homes, and at is the one of a rank.
func (l *list) len() int { return len(l.byPost[lab]) + len(l.byPost[standIn]) }

func (l *list) at(rank int) *entry {
	if labs := l.byPost[lab]; rank >= len(labs) {
		return &l.byPost[standIn][rank-len(labs)]
	}
	return &l.byPost[lab][rank]
}

// rank counts the homes before a member. All are before one that is no home.
func (l *list) rank(id ring.ID) int {
	if i, found := search(l.byPost[lab], id); found {
		return i
	}
	if i, found := search(l.byPost[standIn], id); found {
		return len(l.byPost[lab]) + i
	}
	return l.len()
}

// from lists a post's entries from an id on.
func (l *list) from(p post, id ring.ID) []entry {
	i, _ := search(l.byPost[p], id)
	return l.byPost[p][i:]
}

func (l *list) all() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, entries := range l.byPost {
			for i := range entries {
				if !yield(&entries[i]) {
					return
				}
			}
		}
	}
}

// set makes a word the latest change.
func (l *list) set(w word, a accord) {
	l.past = append(l.past[max(0, len(l.past)+1-maxPast):], state{l.serial, l.digest})
	l.remove(w.ID)
	l.serial++
	if w.post == lab && len(l.byPost[lab]) == most[lab] && lotOf(w.ID) < lotOf(l.lastLab) {
		l.remove(l.lastLab)
	}
	if entries := l.byPost[w.post]; len(entries) < most[w.post] {
		i, _ := search(entries, w.ID)
		l.byPost[w.post] = slices.Insert(entries, i, entry{w.Contact, l.serial, w.post, a})
		l.digest ^= w.hash()
	}
	if labs := l.byPost[lab]; len(labs) > 0 {
		l.lastLab = slices.MaxFunc(labs, func(a, b entry) int { return cmp.Compare(lotOf(a.ID), lotOf(b.ID)) }).ID
	}
}

func (l *list) remove(id ring.ID) {
	for p, entries := range l.byPost {
		if i, found := search(entries, id); found {
			l.digest ^= entries[i].word().hash()
			l.byPost[p] = slices.Delete(entries, i, i+1)
		}
	}
}

// repeat makes a member's entry the latest change, so that followers hear it again.
func (l *list) repeat(id ring.ID) {
	l.serial++
	l.find(id).serial = l.serial
}

// since returns up to limit of the changes after a serial, the oldest first, and the serial up to which they are all.
func (l *list) since(serial uint32, limit int) (words []word, upTo uint32) {
	var changes []*entry
	upTo = l.serial
	for e := range l.all() {
		if e.serial > serial {
			changes = append(changes, e)
		}
	}
	slices.SortFunc(changes, func(a, b *entry) int { return cmp.Compare(a.serial, b.serial) })
	if len(changes) > limit {
		changes, upTo = changes[:limit], changes[limit-1].serial
	}
	for _, e := range changes {
		words = append(words, e.word())
	}
	return words, upTo
}

// forgetStruck drops the entries of those who were struck up to a serial.
func (l *list) forgetStruck(serial uint32) {
	l.byPost[struck] = slices.Clone(slices.DeleteFunc(l.byPost[struck], func(e entry) bool { return e.serial <= serial }))
}
