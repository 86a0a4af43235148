package storm

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// A blow is what keepers must bear with no word of the operator's but those that the blow itself gives.
type blow struct {
	name   string
	strike func(s *storm, campus []*whole.Machine)
	margin int  // the least that every list must have
	away   bool // the campus takes no part afterwards
}

// fullMargin bears two dead machines on top of any blow.
const fullMargin = 3

var blows = []blow{
	{name: "every process restarts", strike: (*storm).restartAll},
	{name: "machines reboot one at a time", strike: (*storm).rebootSomeInTurn},
	{name: "everybody reboots, and is vouched for", strike: (*storm).rebootAllAndVouch},
	{name: "a campus reboots", strike: (*storm).reboot, margin: 1},
	{name: "a campus is reimaged", strike: (*storm).reimage, margin: fullMargin},
	{name: "a campus is lost", strike: (*storm).lose, margin: fullMargin, away: true},
	{name: "a campus is cut off", strike: (*storm).cutOffAndPut, margin: fullMargin, away: true},
}

// drill ends a storm with one blow that its keepers have the margin for. Puts and 404s must come back by themselves.
func (s *storm) drill() {
	// Until the keepers that the storm rebooted are members again, a blow would be a second event.
	_ = s.Await(serviceTime, func() error {
		if !s.Settled() {
			return errors.New("not yet")
		}
		return nil
	})
	s.finishVouch()
	if s.Broken != nil {
		return
	}
	lists := s.Lists()
	borne := slices.DeleteFunc(slices.Clone(blows), func(b blow) bool { return b.margin > lists.Margin() })
	if lists.Margin() == fullMargin && s.Chance(0.5) { // few fleets have it, so they try what only they can bear
		borne = slices.DeleteFunc(borne, func(b blow) bool { return b.margin == 0 })
	}
	s.bear(oneOf(s, borne...), lists)
}

func (s *storm) bear(b blow, lists whole.Lists) {
	const besides = 2
	campus, keepers, struck := s.campus(), s.Keepers(), s.Now()
	outside := func(m *whole.Machine) bool { return m.Running() && !(b.away && slices.Contains(campus, m)) }
	s.Tell("DRILL %s", b.name)
	for range besides {
		m := oneOf(s, keepers...)
		if lists.Margin() == fullMargin && !s.isLandmark(m) {
			m.Destroy()
		}
	}
	borne := s.MustBear(lists, outside)
	b.strike(s, campus)
	if b.margin > 0 { // the others take no votes for long, however many machines they strike
		borne = s.MustBear(lists, outside)
	}
	roomy := s.Select(func(m *whole.Machine) bool { return outside(m) && !m.Guest && m.StoreSize == 0 })
	if !borne || len(roomy) < placement.SafeCopies { // the blow comes on top of the storm's
		return
	}
	s.counts["drill: "+b.name]++
	complaint := s.Await(serviceTime, func() error { return s.checkUnaidedServiceAt(outside) })
	if complaint == nil {
		return
	}
	if b.margin > 0 && !s.MustBear(append(lists, s.RetiredUntold(struck, outside)...), outside) {
		s.counts["drill: not judged, for it destroyed hand-offs that were under a second old"]++
		return
	}
	s.TellDoubt()
	s.Miss(NoOperator, "%v", complaint)
	s.callTheOperator()
}

func (s *storm) restartAll([]*whole.Machine) {
	each(s.Machines, (*whole.Machine).Kill, (*whole.Machine).Start)
}

func (s *storm) rebootAllAndVouch([]*whole.Machine) {
	s.reboot(s.Machines)
	s.Run(s.Between(time.Second, 30*time.Second))
	s.Pick(member).Process.Vouch()
}

// rebootSomeInTurn is patch night by the manual, for more neighbours than any quorum has.
func (s *storm) rebootSomeInTurn([]*whole.Machine) {
	const most = 8
	keepers := s.Keepers()
	s.rebootInTurn(keepers[:min(most, len(keepers))], serviceTime)
}

// rebootInTurn reboots each machine once the last has its votes back.
func (s *storm) rebootInTurn(machines []*whole.Machine, limit time.Duration) {
	for _, m := range machines {
		m.ShutDown()
		s.Run(s.Between(0, 15*time.Second))
		m.Start()
		s.awaitVotes(m, limit)
	}
}

// awaitVotes waits as `/readyz?voting` lets an operator wait.
func (s *storm) awaitVotes(m *whole.Machine, limit time.Duration) {
	check := func() error { return checkVotes(m) }
	complaint := s.Await(limit, check)
	if complaint != nil {
		m.TellFormerSeats()
	}
	s.outwait(NoOperator, complaint, check)
}

func checkVotes(m *whole.Machine) error {
	if !m.Serving() || !m.Process.Storage.Voting() {
		return fmt.Errorf("%v has no votes", m)
	}
	return nil
}

func (s *storm) lose(machines []*whole.Machine) { each(machines, (*whole.Machine).CutPower) }

func each(machines []*whole.Machine, do ...func(*whole.Machine)) {
	for _, step := range do {
		for _, m := range machines {
			step(m)
		}
	}
}

func (s *storm) reboot(machines []*whole.Machine) {
	each(machines, (*whole.Machine).CutPower, (*whole.Machine).Start)
}

func (s *storm) reimage(machines []*whole.Machine) {
	each(machines, (*whole.Machine).CutPower, (*whole.Machine).Wipe, (*whole.Machine).Start)
}

// cutOffAndPut goes on putting inside the campus. The world judges every acknowledgement, and none is due.
func (s *storm) cutOffAndPut(campus []*whole.Machine) {
	s.isolate(campus, time.Hour)
	s.lastLoad = s.Poisson(0.5, func() {
		if m := s.Pick(func(m *whole.Machine) bool { return m.Running() && slices.Contains(campus, m) }); m != nil {
			m.Put(s.NewBlob(1<<10), func(whole.Answer) {})
		}
	})
	s.Run(10 * time.Second)
}
