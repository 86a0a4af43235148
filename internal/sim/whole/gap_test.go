package whole

import (
	"testing"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

func TestAGapIsCondemnedThatNothingExplains(t *testing.T) {
	t.Parallel()
	writeOff := func(count int) func(*scene) {
		return func(s *scene) {
			var gone []ring.ID
			for _, m := range s.labs[9-count:] {
				m.Destroy()
				gone = append(gone, m.ID)
			}
			s.asker.Process.WriteOff(gone)
		}
	}
	rebootAll := func(s *scene) { s.reboot(s.labs, untouched) }
	enlarge := func(s *scene) {
		for range smallFleet {
			s.Add(Spec{})
		}
	}
	for _, c := range []struct {
		name      string
		campuses  int
		play      func(*scene)
		gap       error
		explained bool
	}{
		{"two written off", 3, writeOff(2), env.ErrGapAfterWriteOff, false},
		{"two written off, and one rogue", 3, func(s *scene) { writeOff(2)(s); s.labs[0].Conduct = Sabotages }, env.ErrGapAfterWriteOff, false},
		{"no write-off in a large fleet", 3, enlarge, env.ErrGapAfterWriteOff, false},
		{"no restart in a large fleet", 3, enlarge, env.ErrGapAfterReboots, false},
		{"a quorum written off in a large fleet", 3, func(s *scene) { enlarge(s); writeOff(7)(s) }, env.ErrGapAfterWriteOff, true},
		{"a quorum written off", 3, writeOff(7), env.ErrGapAfterWriteOff, true},
		{"a reboot taken for a write-off", 1, rebootAll, env.ErrGapAfterWriteOff, false},
		{"a write-off taken for reboots", 3, writeOff(7), env.ErrGapAfterReboots, false},
		{"the only campus reboots", 1, rebootAll, env.ErrGapAfterReboots, true},
		{"spread keepers all reboot", 3, rebootAll, env.ErrGapAfterReboots, true},
		{"one campus of spread keepers reboots", 3, func(s *scene) { s.reboot(s.on(0), untouched) }, env.ErrGapAfterReboots, false},
		{"the founder reboots", 1, func(s *scene) { s.reboot(s.labs[:1], untouched) }, env.ErrGapAfterReboots, false},
		{"two reboot", 1, func(s *scene) { s.reboot(s.labs[7:], untouched) }, env.ErrGapAfterReboots, false},
		{"three reboot", 1, func(s *scene) { s.reboot(s.labs[6:], untouched) }, env.ErrGapAfterReboots, true},
		{"two reboot, and a third is written off", 1, func(s *scene) { writeOff(1)(s); s.reboot(s.labs[6:], untouched) }, env.ErrGapAfterReboots, true},
		{"three reboot, and are written off", 1, func(s *scene) { s.reboot(s.labs[6:], untouched); writeOff(3)(s) }, env.ErrGapAfterWriteOff, true},
		{"the reboots are vouched for", 1, func(s *scene) { rebootAll(s); s.asker.Process.Vouch() }, env.ErrGapAfterReboots, false},
		{"every process restarts", 1, func(s *scene) { restartAll(s.labs) }, env.ErrGapAfterReboots, false},
		{"they reboot one at a time", 1, func(s *scene) {
			for i := range s.labs {
				s.reboot(s.labs[i:i+1], untouched)
			}
		}, env.ErrGapAfterReboots, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := sceneApart(t, c.campuses)
			c.play(s)
			s.Run(5 * time.Second)
			if s.judgeGap(s.asker.Process.inquire(s.blob), c.gap); (s.Broken == nil) != c.explained {
				t.Errorf("the verdict is %v", s.Broken)
			}
		})
	}
}

// The copy of the founder is cut off. Its labs open lists only once it is vouched for.
func TestTheGapOfTwoFoundingsIsExcusedOnlyAfterAVouchForTheCopy(t *testing.T) {
	s := sceneApart(t, 1)
	s.isolate(s.labs)
	copied := []*Machine{s.Add(Spec{AlwaysOn: true})}
	copied[0].Prepared = true
	for range 2 {
		copied = append(copied, s.Add(Spec{AlwaysOn: true}, copied[0]))
	}
	restartAll(copied)
	s.Run(30 * time.Second)
	copied[0].Process.Vouch()
	s.Run(30 * time.Second)
	if s.judgeGap(s.asker.Process.inquire(s.blob), env.ErrGapAfterWriteOff); s.Broken != nil || s.Excused[TwoFoundings] != 1 {
		t.Fatalf("the verdict is %v, and excused are %v", s.Broken, s.Excused)
	}
	copied[0].run.onOldDisk, copied[1].run.onOldDisk = false, true
	if s.judgeGap(s.asker.Process.inquire(s.blob), env.ErrGapAfterWriteOff); s.Broken == nil {
		t.Error("a vouch for another old disk excuses it")
	}
}
