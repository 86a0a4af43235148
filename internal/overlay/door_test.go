package overlay_test

import (
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/upkeep"
)

// It has nobody to name to the first of them.
func TestAFounderThatTwoHundredCallAtOnceKeepsToItsLimit(t *testing.T) {
	w := newWorld(t, 0, 0)
	founder := w.NewMember()
	w.Start(founder, nil, nil)
	for range 200 {
		w.Start(w.NewMember(), []netip.AddrPort{founder.Host.Addr()}, nil)
	}
	w.within(20*w.Round, "all have joined", w.ringRight)
	w.Run(time.Minute - w.Now())
	if spent := founder.Maintenance(); spent > 60*upkeep.Limit {
		t.Errorf("it spent %d B/s: %+v", spent/60, founder.Overlay.Traffic())
	}
}

func TestOnlyAMemberIsToldOfOthersInATap(t *testing.T) {
	w := grown(t, 12, 0, 0)
	door := w.Running()[0]
	before := door.Overlay.Traffic()
	enquiry := append([]byte("\x7cabcd\x05\x03"), make([]byte, 80)...)
	door.Overlay.ReceiveTap(w.Now(), w.NewMember().Host.Addr(), enquiry)
	if after := door.Overlay.Traffic(); after != before {
		t.Errorf("an enquiry without the network's tag was served as a member's: %+v", after)
	}
}
