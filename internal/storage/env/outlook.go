package env

import "driftwood/internal/wire"

// An Obstacle is why a partition cannot record a key, or prove one absent.
type Obstacle uint8

const (
	NoObstacle Obstacle = iota
	NoHistory
	NoQuorum
)

// String says what has happened, and what to do.
func (o Obstacle) String() string {
	if o == NoHistory {
		return "no machine in reach knows who keeps this key (was the network founded? `driftwood status` tells)"
	}
	return "too many of the machines that keep this key are out of reach or still catching up; try again, and " + WriteOffAdvice
}

// An Outlook is a keeper's word on whether a put is worth trying. No acknowledgement rests on it.
type Outlook struct {
	Obstacle Obstacle
	Passing  bool // it may be gone within seconds
}

func (m Outlook) Write(w *wire.Writer) { w.U8(uint8(m.Obstacle)); w.Flags(m.Passing) }
func (m *Outlook) Read(r *wire.Reader) { m.Obstacle = Obstacle(r.U8()); r.Flags(&m.Passing) }
