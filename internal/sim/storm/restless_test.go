package storm

import (
	"fmt"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
)

// Each view used to follow any other's word on a peer's address, so that they never agreed.
func TestViewsSettleOnOneOfTwoAddresses(t *testing.T) {
	const labs, most = 50, 2000 // B/s
	s := story(t, shape{Campuses: 5})
	s.HasIPv6 = true
	for i := range labs {
		s.enrol(1, whole.Spec{AlwaysOn: true, JoinsByIPv6: i%2 == 1})
		s.Run(time.Second)
	}
	s.Run(2 * time.Minute)
	var bytes int64
	each(s.Machines, func(m *whole.Machine) { bytes -= m.WireBytes })
	s.Run(time.Minute)
	each(s.Machines, func(m *whole.Machine) { bytes += m.WireBytes })
	if rate := bytes / labs / 60; rate > most {
		t.Errorf("an idle lab takes %d B/s", rate)
	}
}

// The labs know each other by IPv4, so no list has an address that the laptop can dial.
func TestALaptopWithOnlyIPv6GetsAndPuts(t *testing.T) {
	t.Parallel()
	for labs, advertise := range map[int]bool{9: false, 20: true, 60: false} {
		for _, guest := range []bool{false, true} {
			t.Run(fmt.Sprint(labs, " labs, guest ", guest), func(t *testing.T) {
				s := story(t, shape{Campuses: 3})
				s.HasIPv6 = true
				for range labs {
					s.enrol(1, whole.Spec{AlwaysOn: true, Advertises: advertise})
					s.Run(time.Second)
				}
				s.Run(time.Minute)
				blobs := s.mustPut(s.Machines, 60)
				laptop := s.enrol(1, whole.Spec{LacksIPv4: true, Guest: guest})[0]
				for network := range 3 { // the second has only IPv4
					laptop.LacksIPv4, laptop.LacksIPv6 = network != 1, network == 1
					s.Run(40 * time.Second)
					for _, b := range blobs[20*network:][:20] {
						if err := s.answerOf(laptop.Get, b); err != nil {
							t.Errorf("on network %d a get fails: %v", network, err)
						}
						if err := s.answerOf(laptop.Put, s.NewBlob(smallBlob)); err != nil {
							t.Errorf("on network %d a put fails: %v", network, err)
						}
						s.Run(5 * time.Second)
					}
				}
			})
		}
	}
}

// Its campus's labs advertise IPv4, and their offers come by IPv6.
func TestALaptopWithOnlyIPv6BorrowsFromItsCampusInTime(t *testing.T) {
	s := story(t, shape{Campuses: 3})
	s.HasIPv6 = true
	for range 20 {
		s.enrol(1, whole.Spec{AlwaysOn: true, Advertises: true})
		s.Run(time.Second)
	}
	s.Run(time.Minute)
	laptop := s.enrol(1, whole.Spec{LacksIPv4: true})[0]
	s.Run(40 * time.Second)
	for range 40 {
		b := s.NewBlob(20_000)
		if err := s.answerOf(s.Machines[0].Put, b); err != nil {
			t.Fatal(err)
		}
		laptop.Get(b, func(a whole.Answer) {
			if a.Err != nil || a.Wait > 500*time.Millisecond { // to wait for one lab in vain takes longer
				t.Errorf("a get takes %v: %v", a.Wait, a.Err)
			}
		})
		s.Run(11 * time.Second)
	}
}

// Members that have both families can dial them back, so they do not become guests.
func TestLaptopsWithOnlyIPv6BreakNoRingOfLabsWithOnlyIPv4(t *testing.T) {
	known.Issue(t, "the ring is not right")
	s := story(t, shape{Campuses: 3})
	s.HasIPv6 = true
	for i := range 9 {
		s.enrol(1, whole.Spec{AlwaysOn: true, LacksIPv6: i%3 == 2})
		s.Run(time.Second)
	}
	s.Run(time.Minute)
	s.enrol(8, whole.Spec{LacksIPv4: true})
	if s.Run(2 * time.Minute); s.CheckRing() != nil {
		t.Error("the ring is not right: ", s.CheckRing())
	}
}
