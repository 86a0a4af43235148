package check

import (
	"cmp"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

const (
	// bucket is the time that one tally of gets covers, and one step of the plot.
	bucket = 5 * time.Second
	// binsPerDoubling rounds a wait up by 9% at most.
	binsPerDoubling = 8
	// stageBinsPerDoubling is coarser, since each of its bins takes six entries.
	stageBinsPerDoubling = 2
	leastWait            = time.Millisecond
)

// A folding shrinks one host's record by counting the gets that no other host's
// record can show to be wrong: the right bytes in time, or 404 in time for a key
// that is never put. All else is kept, for the merged record to decide.
type folding struct {
	s        *scenario.Scenario
	kept     []record.Entry
	tallies  map[record.Entry]int64
	last     time.Duration // the latest sign of life
	finished bool
}

// readFolded reads a record or a digest.
func readFolded(r io.Reader) (record.Header, []record.Entry, error) {
	var header record.Header
	f := folding{tallies: map[record.Entry]int64{}}
	_, err := record.Read(r, func(h record.Header) func(record.Entry) {
		header, f.s = h, h.Scenario
		if h.Digest {
			f.finished = true
			return f.keep
		}
		return f.add
	})
	if !f.finished {
		f.keep(record.Entry{Kind: record.Died, At: f.last})
	}
	for _, tally := range slices.SortedFunc(maps.Keys(f.tallies), byTally) {
		tally.N = f.tallies[tally]
		f.keep(tally)
	}
	return header, f.kept, err
}

func byTally(a, b record.Entry) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.At, b.At), cmp.Compare(a.Blob, b.Blob),
		cmp.Compare(a.Flags, b.Flags), cmp.Compare(a.Wait, b.Wait), cmp.Compare(a.Node, b.Node))
}

func (f *folding) keep(e record.Entry) { f.kept = append(f.kept, e) }

func (f *folding) add(e record.Entry) {
	switch e.Kind {
	case record.Resumed:
		f.keep(record.Entry{Kind: record.Died, At: f.last})
		f.finished = false
	case record.Finished:
		f.finished = true
	}
	if f.last = max(f.last, e.At); e.Kind.IsRequest() {
		f.last = max(f.last, e.Done())
	}
	if e.Kind == record.Get && e.Outcome == record.OK {
		f.addStages(e)
		e.IDs = [3]record.ID{}
	}
	inTime := e.Kind == record.Get && e.Wait <= record.Deadline
	at := bucketOf(f.s, e.At)
	switch {
	case inTime && e.Outcome == record.OK && !e.Blob.Absent():
		f.tallies[record.Entry{Kind: record.Waits, At: at, Wait: roundUp(e.Wait), Flags: e.Flags & (record.First | record.Large)}]++
		if e.N > 0 {
			from, _ := f.s.Span(f.s.PhaseAt(e.At))
			f.tallies[record.Entry{Kind: record.Hops, At: from, Node: int(e.N)}]++
		}
	case inTime && e.Outcome == record.NotFound && e.Blob.Absent():
		f.tallies[record.Entry{Kind: record.Waits, At: at, Blob: -1}]++
	default:
		f.keep(e)
	}
}

func (f *folding) addStages(get record.Entry) {
	from, _ := f.s.Span(f.s.PhaseAt(get.At))
	tally := record.Entry{Kind: record.Staged, At: from, Wait: roundUpTo(get.Wait, stageBinsPerDoubling), Flags: get.Flags & record.Large}
	for stage, spent := range get.Stages() {
		tally.Node = stage
		f.tallies[tally] += spent
	}
	tally.Node = int(record.Stages)
	f.tallies[tally]++
}

// bucketOf counts from the phase's start, so that no bucket lies in two phases.
func bucketOf(s *scenario.Scenario, t time.Duration) time.Duration {
	from, _ := s.Span(s.PhaseAt(t))
	return from + (t - from).Truncate(bucket)
}

// roundUp returns the upper edge of a wait's bin. The deadline is an edge.
func roundUp(wait time.Duration) time.Duration { return roundUpTo(wait, binsPerDoubling) }

func roundUpTo(wait time.Duration, bins float64) time.Duration {
	doublings := math.Log2(float64(max(wait, leastWait)) / float64(record.Deadline))
	return time.Duration(float64(record.Deadline) * math.Exp2(math.Ceil(doublings*bins)/bins))
}

// Digest writes a record that is small enough to gather from hundreds of hosts.
// Besides folding gets it drops detail from sound answers, always against the
// system: with no holders named, no loss can be excused.
func Digest(w io.Writer, r io.Reader) error {
	header, entries, err := readFolded(r)
	if err != nil {
		return err
	}
	for i, e := range entries {
		entries[i] = abridge(header.Scenario, e)
	}
	// Like beside like compresses best. A node's life keeps its order.
	slices.SortStableFunc(entries, func(a, b record.Entry) int {
		if a.Kind.IsRequest() && a.Kind == b.Kind {
			return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Blob, b.Blob))
		}
		return cmp.Compare(group(a.Kind), group(b.Kind))
	})
	header.Digest = true
	return record.Write(w, header, entries)
}

// isOfLife says whether entries of this kind tell when a node or its host ran, so that their order matters.
func isOfLife(k record.Kind) bool {
	return k >= record.Started && k <= record.Exited || k == record.Died || k == record.Resumed
}

func group(k record.Kind) record.Kind {
	if isOfLife(k) {
		return record.Started
	}
	return k
}

func abridge(s *scenario.Scenario, e record.Entry) record.Entry {
	if !e.Kind.IsRequest() || isOverdue(s, e) {
		return e
	}
	switch {
	case e.Outcome != record.OK:
	case e.Kind == record.Put && e.N >= minHolders:
		return record.Entry{Kind: e.Kind, At: e.At, Wait: e.Wait, Blob: e.Blob, Flags: e.Flags, N: minHolders}
	case e.Kind == record.ReadBack:
		from, _ := s.Span(s.PhaseAt(e.At))
		return record.Entry{Kind: e.Kind, At: from, Blob: e.Blob}
	}
	return e
}
