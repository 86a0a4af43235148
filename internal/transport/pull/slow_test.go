package pull

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/traffic"
)

type slowLink struct {
	limit, cable  int64 // bytes a second
	readers, size int
}

func shareSlowLink(t *testing.T, c slowLink) {
	n := newNetwork(1)
	source := n.add(8*float64(c.cable), 10*ms)
	source.server, source.up.depth = NewServer(source, rand.NewChaCha8([32]byte{}), c.limit), 300*ms
	var repairs []*transfer
	for range c.readers {
		repairs = append(repairs, n.add(lab, 10*ms).start(c.size, traffic.Background, source))
	}
	for i, r := range repairs {
		if !r.wait().whole() {
			t.Errorf("repair %d was given up", i)
		}
	}
	n.runFor(5 * time.Second)
	sent := float64(source.server.BytesSent()) / float64(c.readers*c.size)
	if t.Logf("the source sent %.2f times their bytes", sent); sent > 1.25 {
		t.Fail()
	}
}

// Its buffer holds five datagrams, and the least windows of four repairs are sixteen.
func TestRepairsOnTheSlowestCableWasteLittle(t *testing.T) {
	t.Parallel()
	for _, c := range []slowLink{{0, 20_000, 4, 256 << 10}, {0, 20_000, 4, 2 << 20}, {0, 40_000, 4, 256 << 10}} {
		shareSlowLink(t, c)
	}
}

// But for the last, each has as many at once as a holder on such a link asks for.
func TestRepairsThatShareASlowLinkAllEndAndWasteLittle(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]slowLink{
		"large blobs on a cable": {0, 150_000, 4, 512 << 10},
		"small blobs on a cable": {0, 150_000, 9, 32 << 10},
		"a faster cable":         {0, 1_000_000, 32, 64 << 10},
		"a limit":                {20_000, lab / 8, 4, 256 << 10},
		"a crowd under a limit":  {20_000, lab / 8, 24, 32 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shareSlowLink(t, c)
		})
	}
}

func TestARepairGivesUpOnASourceThatFallsSilentOrDrips(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*node){
		"silent":   func(source *node) { source.gone = true },
		"dripping": func(source *node) { source.server = NewServer(source, rand.NewChaCha8([32]byte{}), 300) },
	} {
		n := newNetwork(1)
		source := n.add(lab, 10*ms)
		harm(source)
		r := n.add(lab, 10*ms).start(twoMB, traffic.Background, source)
		if n.runFor(2 * time.Minute); !r.Stalled() {
			t.Errorf("a %s source is still waited for", name)
		}
	}
}

// The source's disk reads a megabyte a second.
func TestARepairWaitsForASlowDiskToOpenTheLargestBody(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	source := n.add(lab, 10*ms)
	source.opensAt = 64 * time.Second
	r := n.add(lab, 10*ms).start(blob.MaxSize, traffic.Background, source)
	if n.runUntil(func() bool { return r.Stalled() || r.FirstByte() > 0 }); r.Stalled() {
		t.Errorf("it is given up after %v", n.now)
	}
}
