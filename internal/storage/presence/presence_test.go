package presence

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// A scene has three labs on each of the campuses A to D, which are named a1 to d3. The judge is on a fifth. It begins at noon.
type scene struct {
	Table
	now    Moment
	labs   []*Peer
	lit    []peer.Campus
	wanted []*Peer
}

func newScene() *scene {
	s := &scene{now: Moment{time.Hour, time.Date(2030, 3, 5, 12, 0, 0, 0, time.UTC)}}
	for i := range 12 {
		p := &Peer{Info: peer.Info{Campus: peer.Campus(1 + i/3), Role: peer.Role{Keeper: true, Stable: true}}}
		p.Addr = netip.MustParseAddrPort("192.0.2.1:1")
		p.Heard(s.now)
		s.labs = append(s.labs, p)
	}
	s.Table = Table{Peers: slices.Values(s.labs), OutAfter: placement.OutAfter}
	s.pass(time.Second)
	return s
}

// named takes a lab's name, or a campus's letter.
func (s *scene) named(name string) []*Peer {
	campus := s.labs[3*(name[0]-'a'):][:3]
	if number, err := strconv.Atoi(name[1:]); err == nil {
		return campus[number-1 : number]
	}
	return campus
}

func (s *scene) pass(d time.Duration) {
	s.now = Moment{s.now.Running + d, s.now.Wall.Add(d)}
	s.wanted = s.Survey(s.now, slices.Values(s.lit))
	for _, p := range s.labs {
		s.Judge(s.now, p)
	}
}

// restart keeps only what a log would. The judge is off for some time, and its running time stands still.
func (s *scene) restart(off time.Duration) {
	s.now.Wall = s.now.Wall.Add(off)
	for _, p := range s.labs {
		var w wire.Writer
		if p.HasSilence() {
			p.WriteSilence(&w)
		}
		*p = Peer{Info: p.Info, Off: p.Off, HeardAt: p.HeardAt, AbsentFrom: p.AbsentFrom}
		p.ReadSilence(wire.NewReader(w))
		p.Resume(s.now)
	}
}

// play takes steps such as "miss a b1; 2m; hear a1".
func (s *scene) play(t *testing.T, script string) {
	const nights placement.Hours = 0xfc007f
	acts := map[string]func(*Peer){
		"miss": func(p *Peer) { p.Missed(s.now) }, "hear": func(p *Peer) { p.Heard(s.now) }, "seems-back": (*Peer).SeemsBack,
		"write-off": func(p *Peer) { p.WrittenOff = true }, "wiped": func(p *Peer) { p.DiskGone = true },
		"laptop": func(p *Peer) { p.Stable = false }, "nightly": func(p *Peer) { p.Off = nights },
		"lit":       func(p *Peer) { s.lit = append(s.lit, p.Campus) },
		"stranger":  func(p *Peer) { p.HeardAt = time.Time{}; p.Missed(s.now) },
		"said-away": func(p *Peer) { p.SaidAway(p.Campus, s.now.Wall.Add(-11*time.Hour)) },
	}
	for step := range strings.SplitSeq(script, ";") {
		words := strings.Fields(step)
		d, err := time.ParseDuration(words[len(words)-1])
		switch {
		case words[0] == "restart":
			s.restart(d)
		case words[0] == "clock":
			s.now.Wall = s.now.Wall.Add(d)
		case err == nil:
			s.pass(d)
		case acts[words[0]] == nil:
			t.Fatalf("no such step: %q", step)
		default:
			for _, name := range words[1:] {
				for _, p := range s.named(name) {
					acts[words[0]](p)
				}
			}
		}
		s.pass(time.Millisecond)
	}
}

// String has a letter for each lab: its State's first, but a dot if it is alive, and ? if it is in doubt.
func (s *scene) String() string {
	var text []byte
	for i, p := range s.labs {
		if i > 0 && i%3 == 0 {
			text = append(text, ' ')
		}
		switch {
		case p.InDoubt():
			text = append(text, '?')
		case p.State == Alive:
			text = append(text, '.')
		default:
			text = append(text, p.State.String()[0])
		}
	}
	return string(text)
}

func TestWhatHasBecomeOfEachLab(t *testing.T) {
	for _, c := range []struct{ why, script, want string }{
		{"one crash", "miss a1", "l.. ... ... ..."},
		{"a laptop is not waited for", "laptop a1; miss a1", "g.. ... ... ..."},
		{"one silent campus", "miss a", "lll ... ... ..."},
		{"two silent campuses", "miss a b", "aaa aaa ... ..."},
		{"one lab answers there", "miss a b1 b2; hear b3", "lll ll. ... ..."},
		{"a lab that is only in view does too", "lit b1; miss a b", "lll lll ... ..."},
		{"two crashes darken nothing", "laptop a2 a3 b2 b3; miss a1 b1", "l.. l.. ... ..."},
		{"three do, if they silence two campuses", "laptop a2 a3 b3; miss a1 b1 b2", "a.. aa. ... ..."},
		{"but not if they are minutes apart", "laptop a2 a3 b3; miss a1; 70s; miss b1; 70s; miss b2", "l.. ll. ... ..."},
		{"a lab that was silent before stays late", "miss a1; 3m; miss a b", "laa aaa ... ..."},
		{"a campus that was does too", "miss a; 1h; hear b; miss b", "lll aaa ... ..."},
		{"a crash on this side is no part of it", "miss a b c1; hear c2", "aaa aaa l.. ..."},

		{"a loss is in doubt while its campus may be cut off", "miss a1 b1", "?.. ?.. ... ..."},
		{"an answer from there ends that", "miss a1 b1; hear a2", "l.. ?.. ... ..."},
		{"and so does time", "miss a1 b1; 10s", "l.. l.. ... ..."},

		{"a night is no darkness", "nightly a b; 8h; hear a b; miss a b; 1m", "rrr rrr ... ..."},
		{"nor is one with a lost campus", "nightly a; 8h; hear a b; miss a b; 1m", "rrr lll ... ..."},

		{"it lasts twelve hours", "miss a b; 11h59m", "aaa aaa ... ..."},
		{"and no more", "miss a b; 12h", "ggg ggg ... ..."},
		{"it outlasts a restart", "miss a b; 1h; restart 1h; 9h", "aaa aaa ... ..."},
		{"which does not prolong it", "miss a b; 1h; restart 10h; 1h", "lll lll ... ..."},
		{"nor does a clock that is set back", "miss a b; clock -24h", "lll lll ... ..."},
		{"a write-off ends it", "miss a b; write-off a1", "gaa aaa ... ..."},
		{"a wiped disk is never away", "wiped a1; miss a b", "laa aaa ... ..."},
		{"not after a restart either", "wiped a1; restart 1m; miss a1", "l.. ... ... ..."},

		{"when the darkness ends, the rest may be starting", "miss a b; 1h; hear a1; 4m59s", ".aa aaa ... ..."},
		{"for five minutes", "miss a b; 1h; hear a1; 5m", ".ll lll ... ..."},
		{"campuses that stay dark stay away", "miss a b c; 1h; hear a1; 1h", ".ll aaa aaa ..."},
		{"a darkness may come back", "miss a b; 1h; hear a1; 1m; miss a1; 1h", "laa aaa ... ..."},
		{"but not for those that have been late", "miss a b; 1h; hear a1 b1; 6m; miss a1 b1", "lll lll ... ..."},

		{"labs may be starting with the judge", "restart 1h; miss a1 b1 c1; 4m59s", "a.. a.. a.. ..."},
		{"for five minutes", "restart 1h; miss a1; 5m", "l.. ... ... ..."},
		{"which another restart does not renew", "restart 1m; miss a1; 3m; restart 1s; 2m", "l.. ... ... ..."},
		{"nor does another's word", "restart 1m; miss a1; 3m; seems-back a1; restart 1s; miss a1; 2m", "l.. ... ... ..."},
		{"an answer does", "restart 1m; miss a1; 3m; hear a1; restart 1s; miss a1; 4m", "a.. ... ... ..."},
		{"a lab that has answered has started", "restart 1m; hear a1; miss a1", "l.. ... ... ..."},
		{"one that was late before is not starting", "miss a1; 1m; restart 1m", "l.. ... ... ..."},
		{"nor is one that last answered long ago", "restart 13h; miss a1", "l.. ... ... ..."},
		{"a darkness takes nothing of the five minutes", "restart 1m; miss a b; 1h; hear a1; 4m", ".aa aaa ... ..."},
		{"and renews nothing", "restart 1m; miss a1; 4m; miss a2 a3 b; restart 1s; 1h; hear a2; 2m", "l.l lll ... ..."},

		{"a stranger is late", "stranger c; miss a b", "aaa aaa lll ..."},
		{"unless another holder says that it is away", "stranger c; miss a b; said-away c1; 59m", "aaa aaa all ..."},
		{"which ends twelve hours after that holder heard it", "stranger c; miss a b; said-away c1; 61m", "aaa aaa lll ..."},
		{"its word does not overrule the judge's own", "miss a1; said-away a1", "l.. ... ... ..."},

		{"labs that die all over are not waited for", "miss a1 b1 c1; 11s", "g.. g.. g.. ..."},
	} {
		t.Run(c.why, func(t *testing.T) {
			s := newScene()
			if s.play(t, c.script); s.String() != c.want {
				t.Errorf("%s\n got %s\nwant %s", c.script, s, c.want)
			}
		})
	}
}

func TestOnlyTheFellowsOfALabInDoubtAreCalled(t *testing.T) {
	s := newScene()
	if s.play(t, "miss a1"); len(s.wanted) > 0 {
		t.Error("one crash has others called")
	}
	if s.play(t, "miss b1; hear a2"); !slices.Equal(s.wanted, s.named("b")[1:]) {
		t.Errorf("%d are called", len(s.wanted))
	}
}

func FuzzReadSilence(f *testing.F) {
	f.Add([]byte{0, 1, 9, 1, 2, 3})
	f.Fuzz(func(t *testing.T, saved []byte) {
		s := newScene()
		s.labs[0].Missed(s.now)
		s.labs[0].ReadSilence(wire.NewReader(saved))
		if s.pass(placement.OutAfter); s.labs[0].State == Away {
			t.Error("it is away for over twelve hours")
		}
	})
}
