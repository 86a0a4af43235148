package env

import "driftwood/internal/wire"

// An Obstacle is why a partition cannot record a key, or prove one absent.
type Obstacle uint8

const (
	NoObstacle Obstacle = iota
	NoHistory
	NoQuorum
	Rebooted        // a vouch would remove it
	LostAndRebooted // it would not
)

// String says what has happened, and what to do.
func (o Obstacle) String() string {
	switch o {
	case NoHistory:
		return "no machine in reach knows who keeps this key (was the network founded? `driftwood status` tells)"
	case Rebooted:
		return "machines that keep this key have rebooted, and have no vote; " + VouchAdvice
	case LostAndRebooted:
		return "too many of the machines that keep this key are out of reach, and others have rebooted; try again, and " + VouchAdvice + "; " + WriteOffAdvice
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
