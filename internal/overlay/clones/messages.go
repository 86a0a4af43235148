package clones

import (
	"math"
	"net/netip"
	"time"

	"driftwood/internal/wire"
)

// age is how long one process has run, by its steady clock. It is the whole body of an ask.
type age struct {
	run    uint64
	uptime time.Duration
}

func (a age) write(w *wire.Writer) {
	w.U64(a.run)
	w.U64(uint64(a.uptime))
}

func readAge(r *wire.Reader) age { return age{r.U64(), time.Duration(min(r.U64(), math.MaxInt64))} }

type answer struct {
	own, asker age
	pause      time.Duration  // until the next ask
	elder      netip.AddrPort // valid if the sender is itself set aside
}

func (a answer) write(w *wire.Writer) {
	a.own.write(w)
	a.asker.write(w)
	w.U8(uint8(a.pause / time.Second))
	w.Addr(a.elder)
}

func readAnswer(r *wire.Reader) answer {
	return answer{readAge(r), readAge(r), max(time.Duration(r.U8())*time.Second, pollGap), r.Addr()}
}
