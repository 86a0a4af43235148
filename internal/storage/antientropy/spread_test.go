package antientropy

import "testing"

func TestAPullIsWholeWhateverItsFellowsHave(t *testing.T) {
	for name, c := range map[string]struct {
		has      func(int) bool
		silent   bool
		fromMost int // bytes that the source itself may send
	}{
		"everything":   {has: all, fromMost: 0},
		"all but some": {has: func(i int) bool { return i%1000 != 0 }, fromMost: 10_000},
		"nothing":      {has: func(int) bool { return false }, fromMost: recordBytes * large},
		"no answer":    {has: all, silent: true, fromMost: recordBytes * large},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair()
			p.giver.stock(all)
			for range 2 {
				fellow := p.add()
				fellow.stock(c.has)
				fellow.silent, p.fellows = c.silent, append(p.fellows, fellow.Self.Contact)
			}
			if p.mustPull(t); p.giver.bytes > c.fromMost {
				t.Errorf("the source has sent %d bytes", p.giver.bytes)
			}
		})
	}
}
