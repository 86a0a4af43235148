//go:build ignore

// Package admission decides which of its clients' calls a node begins when there is an overload. It does no I/O.
//
// This version holds the rival policies, to be measured against each other. DOOR chooses one.
package admission

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"driftwood/internal/peer"
)

var (
	policy = "window"
	a, b   = 0.3, 1.0
)

func init() { fmt.Sscan(os.Getenv("DOOR"), &policy, &a, &b) }

// Class is a kind of call.
type Class int

const (
	Put Class = iota
	Get
	Stream
)

// Door is admission control.
type Door struct {
	Gauge interface {
		Congested(peer.Time) bool
		Delays() (lag, reply time.Duration)
	}
	open      int
	began     []peer.Time
	window    float64
	restUntil peer.Time
	cutAt     peer.Time
	refusedAt peer.Time
}

// Admit reports whether a call may begin. If so, End must follow.
func (d *Door) Admit(now peer.Time, class Class) bool {
	lag, reply := d.Gauge.Delays()
	admit := true
	switch policy {
	case "lag":
		admit = rand.Float64() > min(0.97, (lag.Seconds()-a)/(b-a))
	case "reply":
		admit = rand.Float64() > min(0.97, (reply.Seconds()-a)/(b-a))
	case "age":
		admit = d.open == 0 || (now-d.began[0]).Seconds() < a || !d.Gauge.Congested(now)
	case "fixed":
		admit = float64(d.open) < a
	case "window":
		if now-d.refusedAt > 5*time.Second && !d.Gauge.Congested(now) {
			d.window = 0
		}
		admit = d.window == 0 || float64(d.open) < d.window && now >= d.restUntil
	}
	if admit {
		d.open++
		d.began = append(d.began, now)
	} else {
		d.refusedAt = now
	}
	return admit
}

// End notes how long a call waited for other machines.
func (d *Door) End(now peer.Time, class Class, began peer.Time, waited time.Duration) {
	d.open--
	i := slices.Index(d.began, began)
	d.began = slices.Delete(d.began, i, i+1)
	switch w := waited.Seconds(); {
	case class == Put:
	case d.window == 0:
		if w > b && d.Gauge.Congested(now) {
			d.window, d.cutAt, d.refusedAt = 1, now, now
		}
	case w < a:
		d.window += 0.1 / max(1, d.window)
	case began >= d.cutAt:
		d.window, d.cutAt = max(0.1, d.window*max(0.5, a/w)), now
	}
	if d.window > 0 && d.window < 1 {
		d.restUntil = now + time.Duration(float64(min(waited, time.Second))*(1/d.window-1))
	}
}
