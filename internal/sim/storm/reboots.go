package storm

import (
	"reflect"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/reconfig"
)

// These faults try the line between a restart and a reboot, and the operator's word on reboots.

// killEverybody ends every process at the instant of an acknowledgement, and leaves the machines on.
func (s *storm) killEverybody() {
	s.onAck(func([]*whole.Machine) { s.stopForAWhile(s.Machines, (*whole.Machine).Kill) })
}

// crashAfterSyncs kills processes when a sync has reached the disk and their note does not say so yet.
// Each dies so a few times in a row, so that some die at their very first sync.
func (s *storm) crashAfterSyncs() {
	for _, m := range s.some() {
		s.crashAfterSync(m, 1+s.Rand.IntN(3))
	}
}

func (s *storm) crashAfterSync(m *whole.Machine, times int) {
	if times == 0 || m.Process == nil {
		return
	}
	m.Process.AfterSync = func() {
		if !s.raging {
			return
		}
		m.Kill()
		s.lasting(s.Between(0, 2*time.Second), func() {
			m.Start()
			s.crashAfterSync(m, times-1)
		})
	}
}

// putFoldersBack replaces data folders by older copies, under machines that stay on.
func (s *storm) putFoldersBack() {
	after := s.Between(0, oneOf(s, time.Second, 40*time.Second))
	for _, m := range oneOf(s, s.some(), s.Keepers()) {
		image := m.Backup()
		s.After(after, func() {
			if s.raging && !m.Destroyed {
				m.Kill()
				m.PutBack(image)
				s.lasting(s.Between(0, 2*time.Second), m.Start)
			}
		})
	}
}

// restoreByTheManual has the operator write restored machines off, early or late, and vouch after a later power cut.
func (s *storm) restoreByTheManual() {
	restored := s.Between(time.Second, 20*time.Second)
	writtenOff := restored + s.aWhile()
	dark := writtenOff + s.Between(0, 20*time.Second)
	s.restoreAfter(restored, oneOf(s, s.some(), s.campus(), s.Keepers()))
	s.atADeskAfter(writtenOff, func(desk *whole.Machine) { desk.Process.WriteOff(s.Restored()) })
	s.atADeskAfter(dark, func(*whole.Machine) { s.reboot(s.Select((*whole.Machine).Running)) })
	s.atADeskAfter(dark+s.Between(0, 20*time.Second), s.vouchTruly)
}

// vouchForAWhile gives a standing vouch, and withdraws it.
func (s *storm) vouchForAWhile() {
	s.atADeskAfter(0, func(desk *whole.Machine) { desk.Process.VouchStanding(true) })
	s.atADeskAfter(s.aWhile(), func(desk *whole.Machine) { desk.Process.VouchStanding(false) })
}

// atADeskAfter has the operator act at some node, if the storm still lasts then and any node is up.
func (s *storm) atADeskAfter(d time.Duration, act func(desk *whole.Machine)) {
	s.After(d, func() {
		desk := s.Pick((*whole.Machine).Serving)
		if s.raging && desk != nil {
			act(desk)
		}
	})
}

// drawWaits gives each of the protocol's waits anything from next to nothing to eight times its length,
// since no answer may be right only because of a timer.
func (s *storm) drawWaits() reconfig.Waits {
	waits := reconfig.DefaultWaits()
	fields := reflect.ValueOf(&waits).Elem()
	for i := range fields.NumField() {
		shipped := time.Duration(fields.Field(i).Int())
		fields.Field(i).SetInt(int64(s.Between(time.Millisecond, oneOf(s, shipped/8, 2*shipped, 8*shipped))))
	}
	return waits
}
