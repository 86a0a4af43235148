package whole

import "testing"

// The node is misled as a faulty note would mislead it, behind the judge's back.
func TestAStartThatIsTakenForTheOtherKindIsCondemned(t *testing.T) {
	t.Parallel()
	for name, mislead := range map[string]func(*Machine){
		"a restart loses its votes": func(m *Machine) {
			m.Kill()
			m.note = nil
		},
		"a reboot keeps them": func(m *Machine) {
			note := m.note
			m.CutPower()
			m.note = note
		},
	} {
		s := newScene(t, 1)
		mislead(s.asker)
		s.asker.Start()
		if s.Broken == nil || s.Broken.Promise != SameRun {
			t.Errorf("%s, and the verdict is %v", name, s.Broken)
		}
	}
}

// The judge is told of an acknowledgement that all the keepers had answered, after they had all rebooted.
func TestAPutOnTheWordOfRebootedKeepersIsCondemnedUnlessTheyAreVouchedFor(t *testing.T) {
	t.Parallel()
	for _, vouched := range []bool{false, true} {
		s := newScene(t, 3)
		s.put()
		s.reboot(s.labs, untouched)
		putter := s.labs[0].Process
		if vouched {
			putter.Vouch()
		}
		for _, m := range s.labs {
			putter.confirmedAt[m] = s.now
		}
		s.judgeQuorum(putter, s.blob, s.now)
		if (s.Broken == nil) != vouched {
			t.Errorf("vouched for: %v; the verdict is %v", vouched, s.Broken)
		}
	}
}
