package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/tag"
)

// Stories in which every holder that knew a blob to be wanted is gone, and those that are left see only dead tags.
// They hold with freeing on or off. See journal/bugs/the-judge-excused-the-freeing-of-wanted-blobs.md.

// mustOutlive goes by the disks alone, so it does not rest on the world's judge.
func (s *storm) mustOutlive(b *whole.Blob, span time.Duration) {
	if s.Run(span); b.Sound == 0 {
		s.Break(whole.OnlyTheDeadGo, "no copy of %v is left", b)
	}
}

func (s *storm) deskBeside(holders []*whole.Machine) *whole.Machine {
	return s.Pick(func(m *whole.Machine) bool { return m.Running() && !slices.Contains(holders, m) })
}

// retireNone gives the editions a new stamp, and releases the old one.
func (s *storm) retireNone(desk *whole.Machine, c *course) {
	s.retire(desk, c, func(*whole.Edition) bool { return false })
}

func TestABlobThatWasRepairedFromARestoredDiskOutlivesThatDisk(t *testing.T) {
	for name, leave := range map[string]func(*whole.Machine){
		"it is drained": func(m *whole.Machine) { m.Process.Drain() },
		"it dies":       (*whole.Machine).Destroy,
	} {
		t.Run(name, func(t *testing.T) {
			s := storyOf(t, 1, impatient, shape{Campuses: 4})
			s.enrol(16, whole.Spec{AlwaysOn: true})
			s.Run(30 * time.Second)
			s.openCourses(1, month)
			b := s.lecture(s.courses[0], 1)[0]
			holders := b.Holders()
			restored, image := holders[0], holders[0].Backup()
			s.retireNone(s.Machines[0], s.courses[0])
			s.Run(2 * month)
			each(holders, kill)
			each(holders[1:], destroy)
			restored.RollBack(image)
			restored.Start()
			s.Run(5 * time.Second)
			s.deskBeside(holders).Process.WriteOffAsAdvised(idsOf(holders))
			s.Run(2 * time.Minute)
			leave(restored)
			s.mustOutlive(b, 3*month)
		})
	}
}

func TestABlobOutlivesTheHoldersThatHadItsNewStamp(t *testing.T) {
	s := school(t, 16, whole.Spec{})
	b := s.lecture(s.courses[0], 1)[0]
	holders := b.Holders()
	stale, told := holders[0], holders[1:]
	stale.Kill()
	s.Run(15 * time.Second)
	s.retireNone(s.deskBeside(holders), s.courses[0])
	if s.Run(10 * time.Second); len(s.Releases()) != 1 {
		t.Fatal("nothing was released")
	}
	each(told, kill, wipe, start)
	stale.Start()
	s.mustOutlive(b, 3*month)
}

func TestARevertOutlivesARestoreWhateverTheOwnersClockSaid(t *testing.T) {
	s := school(t, 12, whole.Spec{})
	c := s.courses[0]
	reverted := s.lecture(c, 1)
	s.Machines[0].ClockError = time.Hour
	s.retireAll(c)
	s.Machines[0].ClockError = 0
	s.Run(month - 10*time.Second)
	holders, images := reverted[0].Holders(), map[*whole.Machine]whole.Image{}
	each(holders, func(m *whole.Machine) { images[m] = m.Backup() })
	s.publish(s.Machines[0], c, reverted, false)
	if s.Run(month); len(c.editions) != 2 {
		t.Fatal("the revert was refused")
	}
	each(holders, kill, func(m *whole.Machine) { m.RollBack(images[m]) }, start)
	s.Run(5 * time.Second)
	s.deskBeside(holders).Process.WriteOffAsAdvised(idsOf(holders))
	s.mustOutlive(reverted[0], 2*month)
}

// A thief, or records that were rolled back, can release stamps that the course has yet to use.
func TestAnEditionWhoseStampWasAlreadyReleasedIsRefusedOrKept(t *testing.T) {
	s := school(t, 16, whole.Spec{})
	c := s.courses[0]
	s.lecture(c, 1)
	s.Machines[0].Process.Release(c.Owner, c.title, tag.After(1000), true)
	s.Run(30 * time.Second)
	b := s.NewBlob(stockedBlob)
	s.publish(s.Machines[1], c, []*whole.Blob{b}, true)
	if s.Run(30 * time.Second); len(c.editions) == 2 {
		s.mustOutlive(b, 3*month)
	}
}

// The world's judge knows whether the operator was told that the order had succeeded.
func TestAnUndoThatSucceededAtALabThatIsCutOffSavesTheCourse(t *testing.T) {
	s := school(t, 16, whole.Spec{})
	c, desk := s.courses[0], s.Machines[5]
	s.lecture(c, 20)
	s.Machines[0].Process.Close(c.name())
	s.Run(30 * time.Second)
	s.Sever(func(from, to *whole.Machine) bool { return (from == desk) != (to == desk) })
	desk.Process.Reopen(c.name())
	s.Run(2 * month)
}
