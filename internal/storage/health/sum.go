package health

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// These bound a Sum, so that it fits one reply whatever it stands for.
const maxCampuses, maxGroups, maxNamed, maxName = 128, 8, 8, 64

// MaxResigned is how many of those a Sum names.
const MaxResigned = 64

// A Sum stands for some keepers, and the partitions that they lead.
type Sum struct {
	// Age is that of its oldest figure.
	Age time.Duration
	// Partitions is how many were audited. Those of a keeper that has not answered are left out.
	Partitions int64
	// These count partitions, as in reconfig.Stats.
	RefusingPuts, InDoubt, AwaitingVouch int64
	// Starting are those whose leader has just started, and is not yet in those counts.
	Starting int64

	Blobs Blobs
	// Stranded are the blobs that are short only of copies that are away, as their holders last found.
	Stranded int64
	// Freed are the blobs that were deleted on purpose. Blobs leaves them out.
	Freed    int64
	Campuses []Campus
	Troubles Groups
	// Resigned are former lab machines that run and still have copies, as in a drain.
	Resigned []peer.Info

	life time.Duration // for which it may still be reused
}

// Blobs counts them by their copies on machines that answer.
type Blobs struct {
	None, One, Two, More int64
	// Awaited are those of None that a silent machine may have.
	Awaited int64
	// Unsure are records that no copy accounts for, where the holders disagree too much to tell why.
	Unsure int64
}

// Campus is the keepers of one, and its lab machines that do not answer, or cannot keep.
type Campus struct {
	ID          peer.Campus
	Name        string // may be unknown, if all are down
	Keepers     int64
	Closed      int64 // are off at their usual hours
	Down        Group
	Dark        bool // some of those are away, with the labs of another campus
	Used, Limit int64
	Versions    Groups
}

// A Group is machines that have something in common.
type Group struct {
	Name  string
	Count int64
	Some  []ring.ID
}

// Groups have different names.
type Groups []Group

func (b *Blobs) count(copies int) {
	switch copies {
	case 1:
		b.One++
	case 2:
		b.Two++
	default:
		b.More++
	}
}

// Held counts those that have a copy.
func (b Blobs) Held() int64 { return b.One + b.Two + b.More }

func (b *Blobs) numbers() []*int64 {
	return []*int64{&b.None, &b.One, &b.Two, &b.More, &b.Awaited, &b.Unsure}
}

func (c *Campus) numbers() []*int64 { return []*int64{&c.Keepers, &c.Closed, &c.Used, &c.Limit} }

func (s *Sum) numbers() []*int64 {
	return append(s.Blobs.numbers(), &s.Partitions, &s.RefusingPuts, &s.InDoubt, &s.AwaitingVouch, &s.Starting)
}

// most is a bound on every number, under which no sum overflows.
const most = 1 << 60

func addNumbers(to, from []*int64) {
	for i := range to {
		*to[i] = min(*to[i]+*from[i], most)
	}
}

// add changes nothing that it shares with the other sum.
func (s *Sum) add(other Sum) {
	addNumbers(s.numbers(), other.numbers())
	s.Troubles, s.Stranded = s.Troubles.plus(other.Troubles), min(s.Stranded+other.Stranded, most)
	s.Freed = min(s.Freed+other.Freed, most)
	s.Resigned = slices.Concat(s.Resigned, other.Resigned[:min(len(other.Resigned), MaxResigned-len(s.Resigned))])
	for _, theirs := range other.Campuses {
		i := slices.IndexFunc(s.Campuses, func(c Campus) bool { return c.ID == theirs.ID })
		if i >= 0 {
			c := &s.Campuses[i]
			addNumbers(c.numbers(), theirs.numbers())
			c.Dark = c.Dark || theirs.Dark
			c.Name, c.Down, c.Versions = cmp.Or(c.Name, theirs.Name), c.Down.plus(theirs.Down), c.Versions.plus(theirs.Versions)
		} else if len(s.Campuses) < maxCampuses {
			s.Campuses = append(s.Campuses, theirs)
		}
	}
}

func (g Group) plus(other Group) Group {
	some := slices.Concat(g.Some, other.Some)
	slices.Sort(some)
	return Group{g.Name, min(g.Count+other.Count, most), some[:min(len(some), maxNamed)]}
}

func (list Groups) plus(others Groups) Groups {
	list = slices.Clone(list)
	for _, other := range others {
		i := slices.IndexFunc(list, func(g Group) bool { return g.Name == other.Name })
		switch {
		case i >= 0:
			list[i] = list[i].plus(other)
		case len(list) < maxGroups:
			list = append(list, other)
		default:
			list[maxGroups-1] = list[maxGroups-1].plus(other)
			list[maxGroups-1].Name = "others"
		}
	}
	return list
}

func writeNumbers(w *wire.Writer, numbers ...*int64) {
	for _, n := range numbers {
		w.Uvarint(uint64(max(0, *n)))
	}
}

func readNumbers(r *wire.Reader, numbers ...*int64) {
	for _, n := range numbers {
		*n = int64(min(r.Uvarint(), most))
	}
}

func writeName(w *wire.Writer, name string) { w.Bytes([]byte(name[:min(len(name), maxName)])) }

// readName drops what a terminal would act on.
func readName(r *wire.Reader) string {
	printable := func(c rune) rune {
		if !strconv.IsPrint(c) {
			return -1
		}
		return c
	}
	return strings.Map(printable, string(r.Raw(r.Count(maxName))))
}

// writeTags is for the ids of machines too.
func writeTags[T ~uint64](w *wire.Writer, ids []T) {
	w.Uvarint(uint64(len(ids)))
	for _, id := range ids {
		w.U64(uint64(id))
	}
}

func readTags[T ~uint64](r *wire.Reader, limit int) (ids []T) {
	for range r.Count(limit) {
		ids = append(ids, T(r.U64()))
	}
	return ids
}

func (g Group) write(w *wire.Writer) {
	writeName(w, g.Name)
	writeNumbers(w, &g.Count)
	writeTags(w, g.Some)
}

func readGroup(r *wire.Reader) Group {
	g := Group{Name: readName(r)}
	readNumbers(r, &g.Count)
	g.Some = readTags[ring.ID](r, maxNamed)
	return g
}

func (list Groups) write(w *wire.Writer) {
	w.Uvarint(uint64(len(list)))
	for _, g := range list {
		g.write(w)
	}
}

func readGroups(r *wire.Reader) (list Groups) {
	for range r.Count(maxGroups) {
		list = append(list, readGroup(r))
	}
	return list
}

// A Sum has no room for more fields. So Stranded and Freed travel as the first of its troubles, and Dark as the name of a campus's Down.
const strandedName, freedName, darkName = "stranded", "freed", "dark"

func (s Sum) Write(w *wire.Writer) {
	writeNumbers(w, (*int64)(&s.Age), (*int64)(&s.life))
	writeNumbers(w, s.numbers()...)
	for _, rider := range []Group{{Name: strandedName, Count: s.Stranded}, {Name: freedName, Count: s.Freed}} {
		if rider.Count > 0 {
			s.Troubles = Groups{rider}.plus(s.Troubles)
		}
	}
	s.Troubles.write(w)
	w.Uvarint(uint64(len(s.Campuses)))
	for _, c := range s.Campuses {
		w.U16(uint16(c.ID))
		writeName(w, c.Name)
		writeNumbers(w, c.numbers()...)
		if c.Dark {
			c.Down.Name = darkName
		}
		c.Down.write(w)
		c.Versions.write(w)
	}
	for _, machine := range s.Resigned {
		machine.Write(w)
	}
}

func (s *Sum) Read(r *wire.Reader) {
	readNumbers(r, (*int64)(&s.Age), (*int64)(&s.life))
	readNumbers(r, s.numbers()...)
	s.Troubles = readGroups(r)
	take := func(name string) (count int64) {
		if i := slices.IndexFunc(s.Troubles, func(g Group) bool { return g.Name == name }); i >= 0 {
			count, s.Troubles = s.Troubles[i].Count, slices.Delete(slices.Clone(s.Troubles), i, i+1)
		}
		return count
	}
	s.Stranded, s.Freed = take(strandedName), take(freedName)
	for range r.Count(maxCampuses) {
		c := Campus{ID: peer.Campus(r.U16()), Name: readName(r)}
		readNumbers(r, c.numbers()...)
		c.Down, c.Versions = readGroup(r), readGroups(r)
		c.Dark, c.Down.Name = c.Down.Name == darkName, ""
		s.Campuses = append(s.Campuses, c)
	}
	for r.More() && len(s.Resigned) < MaxResigned {
		s.Resigned = append(s.Resigned, peer.ReadInfo(r))
	}
}
