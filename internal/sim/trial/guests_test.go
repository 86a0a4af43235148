package trial

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
)

// guestsComeByTCP has them come to six labs. The simulator has no TCP. But these guests have the addresses that a lab gives
// its tunnels, and so their datagrams have that price.
func (f *fleet) guestsComeByTCP(count int) (*phase, error) {
	f.labs(2, 2, 2)
	p := f.begin("the guests come")
	for i := range count {
		addr := peer.StandIns.Addr().As16()
		addr[14], addr[15] = byte((i+1)>>8), byte(i+1)
		m := f.Add(whole.Spec{Campus: 3, Guest: true}, f.Machines[i%3], f.Machines[3+i%3])
		m.MoveTo(netip.AddrPortFrom(netip.AddrFrom16(addr), 1))
		m.Start()
		f.Run(300 * time.Millisecond)
	}
	f.Run(2 * time.Minute)
	if left := f.Select(func(m *whole.Machine) bool { return !m.Process.Overlay.Ready() }); len(left) > 0 {
		return p, fmt.Errorf("%d nodes are not ready", len(left))
	}
	return p, nil
}

func TestUpkeepStaysUnderItsLimitAsSeventyGuestsComeByTCP(t *testing.T) {
	t.Parallel()
	search(t, func(f *fleet) error {
		p, err := f.guestsComeByTCP(70)
		if p.over > 0 {
			return fmt.Errorf("a node takes %.0f B/s", p.busiest.Rate())
		}
		return err
	})
}

// Each guest asks for new orders every five seconds, which is most of what is left.
func TestUpkeepStaysUnderItsLimitWithHundredsOfGuestsByTCP(t *testing.T) {
	t.Parallel()
	const asTheyCome, later = 12_500, 7500 // B/s
	var misses []known.Miss
	searchSeeds(t, 2, func(f *fleet) error {
		first, err := f.guestsComeByTCP(320)
		second := f.begin("they stay")
		f.Run(time.Minute)
		for p, bound := range map[*phase]float64{first: asTheyCome, second: later} {
			if p.over > 0 {
				misses = append(misses, known.Miss{What: fmt.Sprint(p.name, " on seed ", f.Seed), Figure: p.busiest.Rate(), Bound: bound})
			}
		}
		return err
	})
	known.Bounded(t, "known issue", true, misses)
}
