package roster

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

var someDate = time.Date(2027, 1, 10, 8, 0, 0, 0, time.UTC)

func TestOnlyAFreshRosterOfTheSameCampusIsRecalled(t *testing.T) {
	for name, c := range map[string]struct {
		down     time.Duration
		spoil    func(*Saved)
		recalled bool
	}{
		"a restart":                        {time.Minute, func(*Saved) {}, true},
		"a night, or a restored disk":      {memory, func(*Saved) {}, false},
		"a clock that has gone back":       {-time.Hour, func(*Saved) {}, false},
		"an image from another campus":     {time.Minute, func(s *Saved) { s.Campus++ }, false},
		"an emptied disk":                  {time.Minute, func(s *Saved) { *s = Saved{} }, false},
		"a file that is cut short":         {time.Minute, func(s *Saved) { s.Words = s.Words[:100] }, false},
		"a file that has more at the back": {time.Minute, func(s *Saved) { s.Words = append(s.Words, 0) }, false},
	} {
		before, after := withLabs(t, 20, rand.New(rand.NewPCG(1, 2))), withLabs(t, 0, rand.New(rand.NewPCG(3, 4)))
		dead := before.list.at(3).ID
		before.Drop(0, dead)
		saved := before.Save(time.Second, someDate)
		c.spoil(&saved)
		after.Recall(0, someDate.Add(c.down), saved)
		if c.recalled && (after.list.digest != before.list.digest || after.list.find(dead) == nil) || !c.recalled && after.list.len() > 0 {
			t.Errorf("after %s it has %d homes of %d", name, after.list.len(), before.list.len())
		}
	}
}

// A node that is cut off and keeps restarting must not pass an old roster on from run to run.
func TestARestartMakesNoRosterYounger(t *testing.T) {
	r, date := withLabs(t, 20, rand.New(rand.NewPCG(1, 2))), someDate
	for range 3 {
		saved := r.Save(0, date)
		r, date = withLabs(t, 0, rand.New(rand.NewPCG(3, 4))), date.Add(memory*2/5)
		r.Recall(0, date, saved)
	}
	if r.list.len() > 0 {
		t.Errorf("it still lists %d homes", r.list.len())
	}
}

func TestAFollowerThatIsOnlyBehindIsSentTheChanges(t *testing.T) {
	r, sent := withLabs(t, 200, rand.New(rand.NewPCG(1, 2))), new(recorder)
	r.Tick(0)
	had, dead := r.list.digest, r.list.at(70).ID
	r.Drop(0, dead)
	var w wire.Writer
	poll{bookmark: bookmark{serial: had}}.write(&w)
	r.port.Sender, r.upstream.nextAt = sent, peer.Never
	r.servePoll(0, message(gossip.Roster, w))
	var reply gossip.Message
	r.port.Open(0, peer.Identity{}, sent.latest, &reply)
	if p, ok := readPage(&reply); !ok || len(p.words) != 1 || p.words[0] != strike(dead) {
		t.Errorf("it is sent %v", p.words)
	}
}

func TestCopiesOfAFullRosterAgreeInWhateverOrderItsLabsCame(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var labs []word
	for range most[lab] + 500 {
		labs = append(labs, word{peer.Contact{ID: ring.ID(dice.Uint64()), Addr: someAddr}, lab})
	}
	copies := [2]*Roster{withLabs(t, 0, dice), withLabs(t, 0, dice)}
	for _, r := range copies {
		dice.Shuffle(len(labs), func(i, j int) { labs[i], labs[j] = labs[j], labs[i] })
		for _, w := range labs {
			r.list.set(w, agreed)
		}
	}
	r := copies[0]
	if r.list.digest != copies[1].list.digest || r.list.len() != most[lab] {
		t.Errorf("they differ, and one has %d labs", r.list.len())
	}
	if r.port.Self.ID = ring.Whole.Last; r.ownWord().post != struck {
		t.Error("a lab for which there is no place claims one")
	}
}

func FuzzRecall(f *testing.F) {
	f.Add(withLabs(f, 3, rand.New(rand.NewPCG(1, 2))).Save(0, someDate).Words)
	f.Fuzz(func(t *testing.T, words []byte) {
		r := withLabs(t, 0, rand.New(rand.NewPCG(1, 2)))
		r.Recall(0, someDate, Saved{Heard: someDate, Words: words})
		if r.Tick(startTime); !r.list.has(r.port.Self.ID) {
			t.Error("the node is no home")
		}
	})
}
