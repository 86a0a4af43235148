package storm

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
)

// What the operator had to do in a calm, where the contract lets the fleet wait for it.
const (
	NeededWriteOff whole.Excuse = "calms in which a list waited for lost disks, until a write-off"
	PutsNeedVouch  whole.Excuse = "calms in which puts waited for a vouch"
	GapNeedsVouch  whole.Excuse = "calms in which only 404s waited for a vouch"
)

// An operator is how a fleet is looked after while the storm lasts.
type operator string

const (
	absent    operator = "absent"
	attentive operator = "vouching truly whenever asked"
	trusting  operator = "with a standing vouch"
)

// attend sets the storm's operator to work, until stop is called.
func (s *storm) attend() (stop func()) {
	const looksPerSecond = 0.1
	if s.operator == trusting {
		s.Pick(member).Process.VouchStanding(true)
	}
	return s.Poisson(looksPerSecond, func() {
		desk := s.Pick((*whole.Machine).Serving)
		if s.operator == attentive && desk != nil && s.AsksForAVouch() {
			s.counts["storm: the operator was asked for a vouch, and gave it"]++
			s.vouchTruly(desk)
		}
	})
}

// vouchTruly does as the manual says: it writes off the machines that were restored or cloned, and vouches for the rest.
func (s *storm) vouchTruly(desk *whole.Machine) {
	desk.Process.WriteOffAsAdvised(s.Restored())
	desk.Process.Vouch()
}

// restoreService waits for puts and 404s. The operator gives at most one vouch and one write-off of the missing, and
// only where the contract lets the fleet wait for them. To need more is a miss, after which they are given again.
func (s *storm) restoreService() {
	vouched, wroteOff, deadline := false, false, peer.Never
	for s.Broken == nil {
		began, complaint := s.Now(), s.awaitService()
		excusable := complaint == nil || s.DoubtIsFinal()
		switch {
		case excusable && !vouched && s.AsksForAVouch():
			vouched = true
			s.JudgeCallForAVouch()
			s.Excused[s.whatWaitsForAVouch()]++
			s.counts[fmt.Sprint("calm: a vouch was needed, after an operator who was ", s.operator)]++
			s.vouchTruly(s.Pick(member))
		case excusable && !wroteOff && complaint != nil:
			wroteOff = true
			s.Excused[NeededWriteOff]++
			s.writeOffMissing()
		case complaint != nil && s.Now() >= deadline:
			s.TellDoubt()
			s.giveUp(PutsWork, complaint)
		case complaint != nil:
			s.TellDoubt()
			s.Miss(PutsWork, "%v", complaint)
			vouched, wroteOff, deadline = false, false, min(deadline, s.Now()+recoveryTime)
		default:
			s.counts[fmt.Sprintf("calm: puts and 404s were back within %2.0f s", (s.Now()-began).Truncate(15*time.Second).Seconds()+15)]++
			return
		}
	}
}

func (s *storm) whatWaitsForAVouch() whole.Excuse {
	refuses := func(m *whole.Machine) bool { return m.Process.Storage.Stats().Reconfig.RefusingPuts > 0 }
	if slices.ContainsFunc(s.Members(), refuses) {
		return PutsNeedVouch
	}
	return GapNeedsVouch
}

// writeOffMissing does as `authority write-off` does, which looks again after five seconds. Less is allowed here:
// the second order may name only disks that were found to be old meanwhile, so it cannot hide an incomplete first one.
func (s *storm) writeOffMissing() {
	if s.HistoryIsLost() { // then no node can tell who is missing, and the operator names those that are to start afresh too
		s.Pick(member).Process.WriteOffAsAdvised(slices.Concat(s.Missing(), s.LostDisks(), idsOf(s.Keepers())))
		return
	}
	named, disks := s.Missing(), map[ring.ID]uint32{}
	for _, m := range s.Members() {
		disks[m.ID] = m.Process.Storage.Index.Member.Disk
	}
	s.OrderWriteOff()
	s.After(5*time.Second, func() {
		var late []ring.ID
		missing := s.Missing()
		for _, m := range s.Members() {
			if disks[m.ID] != m.Process.Storage.Index.Member.Disk && slices.Contains(missing, m.ID) && !slices.Contains(named, m.ID) {
				late = append(late, m.ID)
			}
		}
		if len(late) > 0 {
			s.counts["calm: a disk was found old just after the order, and named too"]++
			s.Pick(member).Process.WriteOffAsAdvised(late)
		}
	})
}

func idsOf(machines []*whole.Machine) (ids []ring.ID) {
	for _, m := range machines {
		ids = append(ids, m.ID)
	}
	return ids
}

func (s *storm) countWriteOffs() {
	s.counts["write-off: it replaced a lost quorum, or started afresh"] += s.WriteOffs.Replaced
	s.counts["write-off: its roll was incomplete, so puts went on waiting"] += s.WriteOffs.Incomplete
	s.counts["write-off: it had to name more dead machines than were missing"] += s.WriteOffs.Widened
}
