package storm

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// forge has a member tell all others a history, for the partitions of every leader, and then expels it.
func (s *storm) forge(forger *whole.Machine, h quorum.History) {
	for _, victim := range s.Select(func(m *whole.Machine) bool { return m != forger && m.Running() }) {
		forger.Process.ForgeReport(victim, partition.Everything, h)
		for _, own := range victim.Process.Storage.Role.Ranges() {
			forger.Process.ForgeReport(victim, own.Span, h)
		}
	}
	s.Run(5 * time.Second)
	s.Expel(forger)
	s.Run(20 * time.Second)
}

func TestAForgedHistoryDoesNoHarm(t *testing.T) {
	t.Parallel()
	for name, forged := range map[string]func(*storm) quorum.History{
		"a floor and no configuration": func(*storm) quorum.History { return quorum.History{Floor: math.MaxInt32} },
		"the last epoch":               func(s *storm) quorum.History { return s.Ghosts(math.MaxUint32) },
		"members that do not exist":    func(s *storm) quorum.History { return s.Ghosts(uint32(s.Calendar().Unix())) },
	} {
		t.Run(name, func(t *testing.T) {
			s := story(t, shape{Size: 40, Campuses: 3, AlwaysOn: 1})
			s.forge(s.Machines[39], forged(s))
			s.demand(PutsWork, s.checkService())
		})
	}
}

// The other two have taken it, as nodes do that have just started and cannot judge.
func TestAWriteOffEndsAForgeryOfTheHighestEpochThatIsBelieved(t *testing.T) {
	s := story(t, shape{Size: 3, Campuses: 3, AlwaysOn: 1})
	forged := s.Ghosts(uint32(s.Calendar().Unix()))
	forged.Active[0].Members[0] = quorum.Member{}
	for _, victim := range s.Machines[:2] {
		victim.Process.Do(func(peer.Time) { victim.Process.Storage.Index.Amend(partition.Everything, forged.Merge) })
	}
	s.forge(s.Machines[2], forged)
	s.newcomer()
	s.Run(20 * time.Second)
	if s.checkService() == nil {
		t.Fatal("the forgery no longer does any harm")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(time.Minute, s.checkService))
}

// A leader's proposal is known to nobody else, so one of real nodes must be taken on its word.
func TestAConfigurationThatNeedsItsForgerHarmsOnlyWhatThatLeads(t *testing.T) {
	s := story(t, shape{Size: 40, Campuses: 3, AlwaysOn: 1})
	forger := s.Machines[39]
	led := forger.Process.Storage.Stats().Reconfig.Partitions
	members := []quorum.Member{s.Machines[0].Process.Storage.Index.Member, forger.Process.Storage.Index.Member}
	s.forge(forger, quorum.Found(quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}, Members: members}))
	inDoubt := 0
	for _, m := range s.Members() {
		inDoubt += m.Process.Storage.Stats().Reconfig.InDoubt
	}
	if inDoubt > led {
		t.Errorf("%d partitions are in doubt, and the forger led %d", inDoubt, led)
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(time.Minute, s.checkService))
}

// A proposal of a leader that was cut off can reach one keeper alone. Nobody believes that one, but reads hear it.
func TestAProposalThatNobodyConfirmsIsOutbid(t *testing.T) {
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	absent := s.NewBlob(1 << 10)
	p, teller := partition.Of(absent.Key), s.recordersFrom(absent.Key)[3].Process
	teller.Do(func(peer.Time) {
		teller.Storage.Index.Amend(partition.Span{First: p, Last: p}, func(h quorum.History) quorum.History {
			proposal := s.Ghosts(h.Newest().Epoch + 3).Newest()
			proposal.Open = false
			return h.With(proposal)
		})
	})
	denied := func() error {
		if err := s.answerOf(s.Machines[0].Get, absent); !errors.Is(err, env.ErrNotFound) {
			return fmt.Errorf("an absent key gets: %w", err)
		}
		return nil
	}
	if denied() == nil {
		t.Fatal("the proposal causes no doubt")
	}
	s.demand(PutsWork, s.Await(2*serviceTime, denied))
}

// The forger is one of three keepers, and the only one on its campus. It is then revoked, and replaced.
func TestAForgedHistoryEndsWithItsForger(t *testing.T) {
	t.Parallel()
	forgeAndReplace := func(s *storm) {
		forged := s.Ghosts(uint32(s.Calendar().Unix()))
		forged.Active[0].Members[0] = quorum.Member{}
		s.forge(s.Machines[2], forged)
		s.newcomer()
	}
	t.Run("the others are on two campuses", func(t *testing.T) {
		campuses(t, []int{1, 1, 1}, func(t *testing.T, s *storm) {
			forgeAndReplace(s)
			s.Run(5 * time.Minute)
			s.expectDenials(t)
		})
	})
	// Their own list waits for it then, as for an honest keeper. No order names the ghosts.
	t.Run("the others are on one", func(t *testing.T) {
		s := story(t, shape{Size: 3, Campuses: 3, AlwaysOn: 1})
		forgeAndReplace(s)
		s.Machines[0].Process.WriteOff([]ring.ID{s.Machines[2].ID})
		s.Run(5 * time.Minute)
		s.expectDenials(t)
	})
}

// The rogue proposes a configuration of real nodes that cannot be retired without it.
func TestARogueLeadersDoubtEndsWithIt(t *testing.T) {
	s := story(t, shape{Size: 6, Campuses: 3, AlwaysOn: 1})
	leads := func(m *whole.Machine) int { return m.Process.Storage.Stats().Reconfig.Partitions }
	forger, other := s.Machines[0], s.Machines[1]
	for _, m := range s.Machines {
		if leads(m) > leads(forger) {
			forger, other = m, forger
		}
	}
	members := []quorum.Member{other.Process.Storage.Index.Member, forger.Process.Storage.Index.Member}
	s.forge(forger, quorum.Found(quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}, Members: members}))
	s.Run(5 * time.Minute)
	s.expectDenials(t)
}

// Lists of real keepers must be taken on a leader's word. These cannot be retired without it, or bring a gap if they are.
func TestNoListThatARogueLeaderMakesOutlastsIt(t *testing.T) {
	t.Parallel()
	type members = []quorum.Member
	ghosts := members{{ID: 1, Campus: 1}, {ID: 2, Campus: 2}}
	for name, forge := range map[string]func(self quorum.Member, others, reimaged members) quorum.Config{
		"it alone is off the campus": func(self quorum.Member, others, _ members) quorum.Config {
			return quorum.Config{Members: append(others[:4:4], self)}
		},
		"every put needs it": func(self quorum.Member, others, _ members) quorum.Config {
			return quorum.Config{Members: append(others[:4:4], self), Fixed: quorum.Threshold{Size: 3, Margin: 1}}
		},
		"it is a quorum": func(self quorum.Member, others, _ members) quorum.Config {
			return quorum.Config{Members: append(others[:2:2], self), Fixed: quorum.Threshold{Size: 1}}
		},
		"it is a quorum with ghosts": func(self quorum.Member, others, _ members) quorum.Config {
			return quorum.Config{Members: slices.Concat(others, ghosts, members{self})}
		},
		"a quorum is written off": func(_ quorum.Member, _, reimaged members) quorum.Config { return quorum.Config{Members: reimaged} },
	} {
		t.Run(name, func(t *testing.T) {
			campuses(t, []int{4, 4, 4}, func(t *testing.T, s *storm) {
				runsOn := func(campus int) (runs members) {
					each(s.onCampus(campus), func(m *whole.Machine) { runs = append(runs, m.Process.Storage.Index.Member) })
					return runs
				}
				forger := s.byRank()[0]
				lost, rest := (forger.Campus+1)%3, (forger.Campus+2)%3
				reimaged, desk := runsOn(lost), s.onCampus(rest)[0]
				s.reimage(s.onCampus(lost))
				s.Run(20 * time.Second)
				desk.Process.WriteOff(idsOf(s.onCampus(lost)))
				s.Run(20 * time.Second)
				forged := forge(forger.Process.Storage.Index.Member, runsOn(rest), reimaged)
				forged.Epoch = 1000
				if s.forge(forger, quorum.Found(forged)); forged.Fixed.Margin > 0 { // only a write-off stands in for a vote
					desk.Process.WriteOff([]ring.ID{forger.ID})
				}
				s.Run(time.Minute)
				s.mustAnswerAbsent(env.ErrNotFound)
			})
		})
	}
}

// The machines have died, and a write-off has left no gap. The others still remember having met them.
func TestARogueLeadersListOfDeadKeepersLeavesNoGap(t *testing.T) {
	campuses(t, []int{3, 3, 3}, func(t *testing.T, s *storm) {
		leader := s.byRank()[0]
		three := append(slices.DeleteFunc(s.onCampus(leader.Campus), func(m *whole.Machine) bool { return m == leader }), leader)
		forged := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1000}}
		each(three, func(m *whole.Machine) { forged.Members = append(forged.Members, m.Process.Storage.Index.Member) })
		each(three[:2], destroy)
		s.Run(20 * time.Second)
		s.onCampus((leader.Campus + 1) % 3)[0].Process.WriteOff(idsOf(three[:2]))
		s.Run(10 * time.Second)
		s.forge(three[2], quorum.Found(forged))
		s.Run(time.Minute)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// An honest leader's newcomers may die before anybody else has met them. Its proposal is then not believed.
func TestALeaderThatNobodyBelievesIsOutbidByItsDeputy(t *testing.T) {
	t.Parallel()
	for _, layout := range [][]int{{2, 2, 2}, {5}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			campuses(t, layout, func(t *testing.T, s *storm) {
				absent := s.NewBlob(1 << 10)
				p, leader := partition.Of(absent.Key), s.recordersFrom(absent.Key)[0].Process
				leader.Do(func(peer.Time) {
					leader.Storage.Index.Amend(partition.Span{First: p, Last: p}, func(h quorum.History) quorum.History {
						proposal := s.Ghosts(h.Newest().Epoch + 1).Newest()
						proposal.Open, proposal.Members = false, slices.Concat(h.Current().Members, proposal.Members[:4])
						return h.With(proposal)
					})
				})
				s.demand(PutsWork, s.Await(2*serviceTime, func() error {
					if err := s.answerOf(s.Machines[0].Get, absent); !errors.Is(err, env.ErrNotFound) {
						return fmt.Errorf("an absent key gets: %w", err)
					}
					return nil
				}))
				s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			})
		})
	}
}

// The list waits for it as for a dead machine, and says so.
func TestAWriteOffEndsTheWaitForARevokedKeeperThatWasAloneOffTheCampus(t *testing.T) {
	campuses(t, []int{4, 1}, func(t *testing.T, s *storm) {
		s.Expel(s.onCampus(1)[0])
		s.Run(time.Minute)
		s.mustPut(s.Members(), 10)
		s.OrderWriteOff()
		s.Run(20 * time.Second)
		s.mustAnswerAbsent(env.ErrNotFound)
	})
}

// A write-off would let the restored campus go on, and its signer is told the risk. A revocation must not.
func TestARevocationLetsNoSideGoOnWithoutAQuorum(t *testing.T) {
	campuses(t, []int{3, 1}, func(t *testing.T, s *storm) {
		first, lone := s.onCampus(0), s.onCampus(1)[0]
		rollBack := snapshot(first)
		for i := range 6 {
			s.Add(whole.Spec{Campus: 1 + i%2, AlwaysOn: true}, first...).Start()
		}
		s.Run(time.Minute)
		lone.Destroy()
		s.isolate(first, time.Hour)
		each(first, kill, rollBack, start)
		s.Run(20 * time.Second)
		for _, m := range first {
			m.Process.Do(func(now peer.Time) { m.Process.Storage.Revoke(now, lone.ID, s.Calendar()) })
		}
		s.Run(20 * time.Second)
		if taken := s.putThrough(first, 10); len(taken) > 0 {
			t.Errorf("the restored campus took %d puts", len(taken))
		}
	})
}

// The attacker may store, and only says that it keeps.
func TestAKeeperCannotFillTheKeyIndex(t *testing.T) {
	const quota, most = 400_000, 450_000
	university(t, 3, 1, func(t *testing.T, s *storm) {
		keepers := slices.Clone(s.Machines)
		attacker := s.enrol(1, whole.Spec{})[0]
		attacker.Process.Storage.Role.Draining = true // or so small a fleet would draft it
		s.Run(15 * time.Second)
		victim, span := widestLead(keepers)
		records := victim.Process.Storage.Index.Len
		accusation := fmt.Sprintf("%v says of %.4s: it passes on too many key records", victim, attacker.ID)
		for began, rest := s.Now(), span; !slices.Contains(s.Accusations, accusation) && records() <= most; s.Run(time.Second) {
			if s.Now()-began > 10*time.Minute || s.Broken != nil {
				t.Fatalf("the victim has %d records, and names nobody", records())
			}
			rest.First++ // a new pull can go on only where nothing has been fed yet
			attacker.Process.Feed(victim, rest)
		}
		if records() < quota || records() > most {
			t.Fatalf("the victim has %d records", records())
		}
		b := s.NewBlob(1 << 10)
		for !span.Contains(partition.Of(b.Key)) {
			b = s.NewBlob(1 << 10)
		}
		outcome := errors.New("the put has not ended")
		keepers[0].Put(b, func(a whole.Answer) { outcome = a.Err })
		s.demand(PutsWork, s.Await(serviceTime, func() error { return outcome }))
	})
}

// widestLead returns the most partitions in a row that one of the keepers leads, and that keeper.
func widestLead(keepers []*whole.Machine) (leader *whole.Machine, span partition.Span) {
	for _, m := range keepers {
		for _, own := range m.Process.Storage.Role.Ranges() {
			if own.Keepers[0].ID == m.ID && own.Len() > span.Len() {
				leader, span = m, own.Span
			}
		}
	}
	return leader, span
}
