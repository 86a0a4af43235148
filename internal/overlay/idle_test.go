package overlay_test

import (
	"testing"
	"time"
)

func TestAnAnswerSparesTheWakeUpForItsTimeout(t *testing.T) {
	b := newBare(8, func([]byte) {})
	o := b.nodes[1]
	for range time.Minute / beat {
		b.now += beat
		o.Tick(b.now)
		unanswered := o.Deadline()
		b.deliver()
		if o.Deadline() > unanswered {
			return
		}
		b.run(beat)
	}
	t.Error("no answer put the deadline off")
}
