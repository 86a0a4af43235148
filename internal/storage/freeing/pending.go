package freeing

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

const (
	// polled is how many keepers are asked what is about to go. Any one would do, had it been running for long.
	polled = 6
	// maxRetirements fit one reply, whatever their titles.
	maxRetirements = 800
)

// ErrNoAnswer is a "retry later".
var ErrNoAnswer = errors.New("no keeper has said what is about to be freed: they may be out of reach, busy, or of an earlier version")

// A Question asks about one course, about all with a warrant, or else about the asker's own. Titles may be unlisted, so nobody learns another's.
type Question struct {
	Course  tag.Course
	Warrant []byte
}

func (m Question) Write(w *wire.Writer) {
	w.U64(uint64(m.Course.Owner))
	w.Bytes([]byte(m.Course.Title))
	w.Bytes(m.Warrant)
}

func (m *Question) Read(r *wire.Reader) {
	m.Course, m.Warrant = tag.Course{Owner: ring.ID(r.U64()), Title: string(r.Bytes())}, r.Bytes()
}

// A Retirement is a release, or a closure if Below is zero.
type Retirement struct {
	tag.Course
	Below  tag.Stamp
	Signed int64         // Unix milliseconds
	Age    time.Duration // how much of its wait has passed
}

// Pending is what is about to go.
type Pending struct {
	Waiting     int          // of all members
	Retirements []Retirement // the oldest first
}

func (m Pending) Write(w *wire.Writer) {
	w.Uvarint(uint64(m.Waiting))
	w.Uvarint(uint64(len(m.Retirements)))
	for _, row := range m.Retirements {
		w.U64(uint64(row.Owner))
		w.Bytes([]byte(row.Title))
		w.Uvarint(uint64(row.Below))
		w.U64(uint64(row.Signed))
		w.Uvarint(uint64(row.Age / time.Second))
	}
}

func (m *Pending) Read(r *wire.Reader) {
	m.Waiting = int(min(r.Uvarint(), maxReleases*(maxSteps+1)))
	for range r.Count(maxRetirements) {
		course := tag.Course{Owner: ring.ID(r.U64()), Title: string(r.Bytes())}
		m.Retirements = append(m.Retirements, Retirement{course, tag.Stamp(r.Uvarint()), int64(r.U64()), time.Duration(min(r.Uvarint(), 1<<32)) * time.Second})
		if course.Title != "" && !tag.IsTitle(course.Title) {
			r.Fail()
		}
	}
}

// LastOrder is the highest number of the orders that set the wait or close, as far as this node has them.
func (s *Service) LastOrder() uint32 { return s.lastOrder }

// Pending asks a few keepers, and believes the one that has waited longest. It calls done once.
func (s *Service) Pending(now peer.Time, q Question, done func(peer.Time, Pending, error)) {
	s.Directory.Fresh(now, partition.At(ring.ID(s.Rand.Uint64())), func(now peer.Time, list []peer.Info) {
		list = s.Peers.SilentLast(now, slices.Clone(placement.Core(list)))
		list = list[:min(len(list), polled)]
		var all Pending
		err := ErrNoAnswer
		one := rpc.Countdown(now, len(list), func(now peer.Time) {
			all.Retirements = oldestOfEach(all.Retirements)
			done(now, all, err)
		})
		for _, k := range list {
			rpc.Call(s.Calls, now, k.Contact, rpc.Pending, q, func(now peer.Time, m Pending, reply rpc.Reply) {
				if reply.OK {
					all, err = Pending{max(all.Waiting, m.Waiting), append(all.Retirements, m.Retirements...)}, nil
				}
				one(now)
			})
		}
	})
}

func oldestOfEach(rows []Retirement) []Retirement {
	compare := func(a, b Retirement) int {
		return cmp.Or(cmp.Compare(a.Owner, b.Owner), strings.Compare(a.Title, b.Title), cmp.Compare(a.Below, b.Below))
	}
	slices.SortFunc(rows, func(a, b Retirement) int { return cmp.Or(compare(a, b), cmp.Compare(b.Age, a.Age)) })
	rows = slices.CompactFunc(rows, func(a, b Retirement) bool { return compare(a, b) == 0 })
	slices.SortStableFunc(rows, func(a, b Retirement) int { return cmp.Compare(b.Age, a.Age) })
	return rows
}

func (s *Service) servePending(now peer.Time, from peer.Identity, q Question, respond rpc.Respond) {
	if !s.Budget.Grant(now, from.ID, budget.Scans, budget.ScansPerCall+s.releases.Len()) {
		respond(now, rpc.Raw{})
		return
	}
	var m Pending
	forOperator := len(q.Warrant) > 0 && s.Authority.Warranted(now, from.ID, q.Warrant)
	for row := range s.retirements {
		waits := s.wait.Length == 0 || row.Age < s.wait.Length
		if waits {
			m.Waiting++
		}
		isAsked := row.Owner == q.Course.Owner && (row.Title == q.Course.Title || row.Title == "")
		if isAsked || q.Course == (tag.Course{}) && waits && (forOperator || row.Owner == from.ID) {
			m.Retirements = append(m.Retirements, row)
		}
	}
	m.Retirements = oldestOfEach(m.Retirements)
	m.Retirements = m.Retirements[:min(len(m.Retirements), maxRetirements)]
	respond(now, m)
}

// retirements yields all that the book has.
func (b *book) retirements(yield func(Retirement) bool) {
	for _, r := range b.releases.On(ring.Whole) {
		for _, step := range r.steps {
			if !yield(Retirement{r.Course(), step.below, r.Issued, b.odometer - step.since}) {
				return
			}
		}
	}
	for _, c := range b.sortedClosures() {
		if c.isInForce() && !yield(Retirement{c.Course, 0, c.signed, b.odometer - c.since}) {
			return
		}
	}
}
