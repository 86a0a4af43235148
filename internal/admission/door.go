package admission

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
)

var glo, ghi, plo, phi, gain, late = 0.08, 0.2, 0.01, 0.05, 2.0, 1.5

func init() { fmt.Sscan(os.Getenv("DOOR"), &glo, &ghi, &plo, &phi, &gain, &late) }

type Class int

const (
	Put Class = iota
	Get
	Stream
)

type Door struct {
	Gauges interface {
		Congested(peer.Time) bool
		Lag(peer.Time) time.Duration
	}
	Rand  *rand.Rand
	late  float64
	until peer.Time
}

func (d *Door) Admit(now peer.Time, class Class) bool {
	lag := d.Gauges.Lag(now).Seconds()
	share := (lag - glo) / (ghi - glo)
	far := 0.0
	if d.Gauges.Congested(now) {
		far = min(0.9, gain*(d.late-0.2))
	}
	if share = max(share, far); share > 0 {
		d.until = now + 10*time.Second
	}
	if class == Put && now < d.until {
		share = max((lag-plo)/(phi-plo), 4*far)
	}
	if class == Stream || share <= 0 || d.Rand.Float64() >= share {
		return true
	}
	d.until = now + 10*time.Second
	return false
}

func (d *Door) NoteSearch(began, now peer.Time, got blobs.Got) {
	d.late *= 0.75
	if (cmp.Or(got.Offered, now) - began).Seconds() > late {
		d.late += 0.25
	}
}
