package trial

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
)

// half checks promise T6.
func (f *fleet) half() {
	f.assemble()
	keepers := f.Keepers()
	for _, i := range f.Rand.Perm(f.Nodes)[:f.Nodes/2] {
		f.Machines[i].Destroy()
	}
	f.say("  %.1f%% of the ring has lost all but six or fewer of its window, and so depends on its annex", 100*wipedOut(keepers))
	lostAt := f.Now()
	measure := func(at, d time.Duration) (puts, gets, absent *tally) {
		f.Run(max(0, lostAt+at-f.Now()))
		puts, gets, absent = new(tally), new(tally), new(tally)
		f.load(d, 50, f.put(puts), f.get(gets, f.stored), f.getAbsentOrInGap(absent))
		f.say("  from %3.0f s for %.0f s: puts %.1f%%, gets %.1f%%, 404s or gaps %.1f%% (about %d of each)",
			at.Seconds(), d.Seconds(), puts.percent(forEver), gets.percent(forEver), absent.percent(forEver), len(puts.waits))
		return puts, gets, absent
	}
	measure(0, 10*time.Second)
	puts, gets, _ := measure(40*time.Second, 20*time.Second)
	f.require(puts.percent(forEver) >= 99, "99% of puts work within a minute")
	f.require(gets.percent(forEver) >= 99, "99% of gets of surviving blobs work within a minute")

	f.say("  at %.0f s the operator orders a write-off", (f.Now() - lostAt).Seconds())
	f.OrderWriteOff()
	puts, _, absent := measure(f.Now()-lostAt+10*time.Second, 10*time.Second)
	f.require(puts.percent(forEver) == 100 && absent.percent(forEver) == 100, "the write-off ends all doubt")
}

// wipedOut is the share of the ring whose window has fewer survivors than a full roster's quorum.
func wipedOut(keepers []*whole.Machine) (share float64) {
	const quorum = 7
	at := func(i int) *whole.Machine { return keepers[i%len(keepers)] }
	for i, before := range keepers {
		survivors := 0
		for j := range min(peer.WindowSize, len(keepers)) {
			if !at(i + 1 + j).Destroyed {
				survivors++
			}
		}
		if survivors < quorum {
			share += ring.Arc{First: before.ID + 1, Last: at(i + 1).ID}.Share()
		}
	}
	return share
}

// hostile has members turn once they hold their share of blobs, votes and fingers. Every other hostile keeper is
// a saboteur, and the rest take the conducts in turn.
func (f *fleet) hostile() {
	const takeHold = time.Minute
	f.assemble()
	measure := func(when string) (puts, gets *tally) {
		puts, gets, absent := new(tally), new(tally), new(tally)
		get := f.get(gets, f.stored)
		f.load(2*time.Minute, 20, f.put(puts), f.getAbsent(absent), get, get, get) // three gets to each put
		f.say("  %s\n    gets %v\n    puts %v\n    404s %v", when, gets, puts, absent)
		return puts, gets
	}
	measure("all honest")
	f.begin("hostile").unlimited = true // nobody can help what is sent to it
	keepers := f.Keepers()
	others := f.Select(func(m *whole.Machine) bool { return !slices.Contains(keepers, m) })
	conduct := func(turn int) whole.Conduct { return 1 + whole.Conduct(turn)%(whole.Conducts-1) }
	for turn, i := range f.Rand.Perm(len(others))[:len(others)/10] {
		m := others[i]
		m.Kill()
		m.Reader, m.Conduct = true, conduct(turn)
		m.Start()
	}
	rogues := f.Rand.Perm(len(keepers))[:(len(keepers)+49)/50]
	for turn, i := range rogues {
		if keepers[i].Conduct = whole.Sabotages; turn%2 == 1 {
			keepers[i].Conduct = conduct(turn / 2)
		}
	}
	f.Run(takeHold)
	puts, gets := measure(fmt.Sprintf("%d of %d readers and %d of %d keepers hostile", len(others)/10, len(others), len(rogues), len(keepers)))
	f.require(gets.percent(inTime) >= 99.9, "99.9% of gets succeed in time")
	f.require(puts.percent(forEver) >= 99, "99% of puts are taken")

	for _, i := range rogues {
		keepers[i].Destroy() // as a revocation cuts it off
	}
	for _, m := range others {
		if m.Reader {
			m.Destroy()
		}
	}
	f.Run(takeHold)
	var absent tally
	f.load(20*time.Second, 50, f.getAbsent(&absent))
	f.say("  once the rogues are gone, with no write-off\n    404s %v", &absent)
	f.require(absent.percent(forEver) == 100, "no doubt outlasts the rogues")
}

// busySplit is a fault that real machines found. While puts pour in, keepers' names never quite agree,
// and the clerks must get through their rounds all the same.
func (f *fleet) busySplit() {
	const putsPerSecond, cutFor, lostShare = 24, 50 * time.Second, 6
	f.assemble()
	defer f.Poisson(putsPerSecond, func() { f.Pick((*whole.Machine).Serving).Put(f.NewBlob(32_000), func(whole.Answer) {}) })()
	f.Run(2 * time.Minute)
	west := map[*whole.Machine]bool{}
	for _, m := range f.Machines[:f.Nodes/2] {
		west[m] = true
	}
	heal := f.Sever(func(from, to *whole.Machine) bool { return west[from] != west[to] })
	f.Run(cutFor)
	heal()
	f.Run(2 * time.Second)
	for _, m := range f.Machines[f.Nodes-f.Nodes/lostShare:] {
		m.Destroy()
	}
	f.Run(40 * time.Second)
	f.OrderWriteOff()
	f.Run(70 * time.Second)
	var puts, absent tally
	f.load(10*time.Second, 50, f.put(&puts), f.getAbsentOrInGap(&absent))
	f.say("  after the write-off\n    puts %v\n    404s or gaps %v", &puts, &absent)
	f.require(puts.percent(forEver) == 100 && absent.percent(forEver) == 100, "the write-off ends all doubt")
}
