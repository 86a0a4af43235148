package storm

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/freeing"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
)

// RetiringSeeds is the first of those whose storms have courses that are retired. Earlier ones keep their stories.
const RetiringSeeds = 1_000_000_000

// SpaceReturns is the promise that dead copies go.
const SpaceReturns whole.Promise = "dead copies go"

const (
	// MarkDestroyed is no more than befalls any record.
	MarkDestroyed whole.Excuse = "freed blobs that look lost, since every disk that had their mark was destroyed"
	// NothingFreed is no limit of the promises, but a row of docs/known-issues.md.
	NothingFreed whole.Excuse = "calms in which dead copies stayed since freeing is off, which is a known issue"
)

// A course is published and retired by the rules of docs/design/space.md. Its records are a number here, which is the promise of the names.
type course struct {
	*whole.Owner
	title     string
	records   uint32
	editions  []*whole.Edition
	isRevoked bool
}

func (c *course) name() tag.Course { return tag.Course{Owner: c.ID, Title: c.title} }

func (c *course) nextClaim() tag.Claim {
	return tag.Claim{Course: c.name(), Stamp: tag.After(c.records)}
}

// library is the courses of a storm.
type library struct {
	courses []*course
	wait    time.Duration
}

func (s *storm) openCourses(count int, wait time.Duration) {
	for i := range count {
		s.courses = append(s.courses, &course{Owner: s.NewOwner(ring.ID(10 + i)), title: fmt.Sprint("course-", i)})
	}
	s.wait, s.MustKeepAll = wait, freeing.IsOff
	s.Pick(member).Process.SetWait(wait)
}

// teach sets the lecturers, a thief and the operator to work, until stop is called.
func (s *storm) teach() (stop func()) {
	if s.seed < RetiringSeeds {
		return func() {}
	}
	s.openCourses(3, oneOf(s, time.Second, 10*time.Second, 30*time.Second))
	s.counts["fleet: with courses that are retired"]++
	onACourse := func(perSecond float64, act func(*whole.Machine, *course)) func() {
		return s.Poisson(perSecond, func() {
			if m := s.Pick((*whole.Machine).Serving); m != nil {
				act(m, oneOf(s, s.courses...))
			}
		})
	}
	stops := []func(){
		onACourse(0.4, s.publishSome), onACourse(0.2, s.revertSome), onACourse(0.2, s.retireSome), onACourse(0.1, s.uploadLate),
		onACourse(oneOf(s, 0.001, 0.03), s.closeForAWhile), onACourse(oneOf(s, 0.001, 0.03), s.steal),
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// someBlob favours those of courses, whatever has become of them.
func (s *storm) someBlob() *whole.Blob {
	if c := oneOf(s, s.courses...); len(c.editions) > 0 && s.Chance(0.4) {
		return oneOf(s, oneOf(s, c.editions...).Blobs...)
	}
	if s.Chance(0.05) {
		return oneOf(s, append(s.Blobs, s.NewBlob(stockedBlob+1))...)
	}
	return s.NewBlob(oneOf[int64](s, stockedBlob+1, stockedBlob+1, smallBlob))
}

func (s *storm) publishSome(m *whole.Machine, c *course) {
	var some []*whole.Blob
	for range 1 + s.Rand.IntN(4) {
		if b := s.someBlob(); !slices.Contains(some, b) {
			some = append(some, b)
		}
	}
	s.publish(m, c, some, true)
}

func (s *storm) revertSome(m *whole.Machine, c *course) {
	if len(c.editions) > 0 {
		s.publish(m, c, oneOf(s, c.editions...).Blobs, false)
	}
}

// publish tags some blobs, puts them if it has their bodies and need be, and commits if no record has come meanwhile.
func (s *storm) publish(m *whole.Machine, c *course, some []*whole.Blob, hasBodies bool) {
	claim, began, p := c.nextClaim(), s.Now(), m.Process
	commit := func() {
		if claim != c.nextClaim() {
			s.counts["course: an edition had to be tagged again"]++
			if m.Process == p {
				s.publish(m, c, some, hasBodies)
			}
			return
		}
		if slices.ContainsFunc(some, (*whole.Blob).WasFreed) {
			s.counts["course: an edition has a blob of which copies were freed"]++
		}
		s.counts[fmt.Sprint("course: an edition was acknowledged, of a revert: ", !hasBodies)]++
		c.records, c.editions = c.records+1, append(c.editions, s.Publish(claim, some, began))
	}
	m.Tag(some, blobs.Aim{Claim: claim, Unread: !hasBodies}, func(tagged int) {
		if tagged == len(some) {
			commit()
		} else if hasBodies && m.Process == p {
			s.putAll(m, some, claim, commit)
		}
	})
}

func (s *storm) putAll(m *whole.Machine, some []*whole.Blob, claim tag.Claim, then func()) {
	left := len(some)
	for _, b := range some {
		m.PutFor(b, claim, func(a whole.Answer) {
			if a.Err != nil {
				return
			}
			if s.acked, left = append(s.acked, b), left-1; left == 0 {
				then()
			}
		})
	}
}

// uploadLate has the stamp of a publisher that could not look its course up, which may be dead already.
func (s *storm) uploadLate(m *whole.Machine, c *course) {
	s.putAll(m, []*whole.Blob{s.someBlob()}, tag.Claim{Course: c.name(), Stamp: 1}, func() { s.counts["course: an upload had the first stamp"]++ })
}

func (s *storm) retireSome(m *whole.Machine, c *course) {
	stay := oneOf(s, 0, 0.3, 0.6)
	s.retire(m, c, func(*whole.Edition) bool { return !s.Chance(stay) })
}

// retire takes the three steps of `course retire`, and stops wherever one fails.
func (s *storm) retire(m *whole.Machine, c *course, goes func(*whole.Edition) bool) {
	var staying []*whole.Blob
	for _, e := range c.editions {
		if goes(e) {
			s.Retire(e)
		}
		for _, b := range e.Blobs {
			if !e.IsRetired() && !b.TakenDown() && !slices.Contains(staying, b) {
				staying = append(staying, b)
			}
		}
	}
	c.records++
	claim, p := c.nextClaim(), m.Process
	m.Tag(staying, blobs.Aim{Claim: claim, Unread: true}, func(tagged int) {
		if tagged == len(staying) && m.Process == p && !c.isRevoked {
			s.counts["course: a retirement was released"]++
			p.Release(c.Owner, c.title, claim.Stamp, false)
		}
	})
}

// inTimeOrNot has the operator act before the wait is over, or a little after.
func (s *storm) inTimeOrNot(act func(*whole.Process)) {
	s.lasting(s.Between(0, s.wait+s.wait/2), func() {
		if desk := s.Pick((*whole.Machine).Running); desk != nil {
			act(desk.Process)
		}
	})
}

func (s *storm) closeForAWhile(m *whole.Machine, c *course) {
	s.counts["course: the operator closed one, and undid that"]++
	m.Process.Close(c.name())
	s.inTimeOrNot(func(p *whole.Process) { p.Reopen(c.name()) })
}

func (s *storm) steal(m *whole.Machine, c *course) {
	if c.isRevoked {
		return
	}
	s.counts["course: a thief released one"]++
	m.Process.Release(c.Owner, c.title, tag.ForEver, true)
	s.inTimeOrNot(func(p *whole.Process) {
		if c.isRevoked = c.isRevoked || s.Chance(0.3); c.isRevoked {
			p.RevokeOwner(c.Owner)
		} else {
			p.Rekey(c.Owner)
		}
	})
}

// finishRetirements demands that the dead copies go, and that gets then say so. Orders and releases are given again, since all their disks may be lost.
func (s *storm) finishRetirements() {
	if len(s.courses) == 0 || s.Broken != nil {
		return
	}
	desk := s.Pick(member).Process
	desk.Replay()
	s.Run(5 * time.Second)
	for _, release := range s.Releases() {
		desk.Repeat(release)
	}
	if s.Run(s.wait); freeing.IsOff { // then any freeing has failed the storm already
		if s.checkFreed() != nil {
			s.Excused[NothingFreed]++
		}
		return
	}
	s.expect(SpaceReturns, 2*mendTime, s.checkFreed)
	s.expect(SpaceReturns, mendTime, s.checkFreedAnswers)
	s.counts["freeing: copies were freed"] += s.FreedCopies
	for _, b := range s.Blobs {
		switch {
		case !b.MayGo() || b.TakenDown():
		case len(b.Holders()) == 0 && b.HasLostItsMark():
			s.Excused[MarkDestroyed]++
		case len(b.Holders()) == 0:
			s.counts["freeing: retired blobs that are gone"]++
		case b.IsPermanent():
			s.counts["freeing: retired blobs that have become permanent"]++
		case len(b.DueOn()) > 0:
			s.counts["freeing: retired blobs that wait for a holder"]++
		default:
			s.counts["freeing: retired blobs that have another tag, or whose release is void"]++
		}
	}
}

// checkFreed spares a blob while a holder waits for a lab that is silent, since all that repair counts must agree.
func (s *storm) checkFreed() error {
	if len(s.Keepers()) < placement.SafeCopies {
		return nil
	}
	for _, b := range s.Blobs {
		due := slices.DeleteFunc(b.DueOn(), func(m *whole.Machine) bool { return !member(m) })
		if len(due) > 0 && !slices.ContainsFunc(b.Holders(), func(m *whole.Machine) bool { return member(m) && s.awaitsALab(m, b) }) {
			return fmt.Errorf("%v is dead, and still on %v", b, due)
		}
	}
	return nil
}

func (s *storm) awaitsALab(holder *whole.Machine, b *whole.Blob) bool {
	isSilent := func(id ring.ID) bool {
		return !slices.ContainsFunc(s.Machines, func(m *whole.Machine) bool { return m.ID == id && member(m) })
	}
	return (s.OutAfter == 0 || s.AwaitsMorning(b)) && slices.ContainsFunc(holder.Process.Storage.Inventory.Others(b.Key), isSilent)
}

// checkFreedAnswers reads the blobs of which every copy was freed. The record that says so may be lost with all its disks, like any other.
func (s *storm) checkFreedAnswers() (complaint error) {
	waiting := 0
	for _, b := range s.Blobs {
		if !b.WasFreed() || len(b.Holders()) > 0 || b.TakenDown() || !b.MayGo() || b.HasLostItsMark() {
			continue
		}
		waiting++
		s.Pick(member).Get(b, func(a whole.Answer) {
			if waiting--; a.Err != nil && !errors.Is(a.Err, env.ErrFreed) {
				complaint = fmt.Errorf("%v was freed, and gets: %w", b, a.Err)
			}
		})
		s.awaitAnswers(&waiting)
	}
	return complaint
}
