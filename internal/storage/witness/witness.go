// Package witness brings a keeper that has restarted together with those who saw its disk's later life (rpc.Witness),
// before it speaks for its former runs. An old disk cannot know who those are, so they must come to it:
//
//  1. The keeper greets members, and tells them where its log began. It is an heir only once it has done so for a while.
//  2. That news spreads as a rumour (news.go). Whoever may have been passed over asks for it.
//  3. A node that holds a stamp from beyond that point greets the keeper, until it is heard. After a plain restart nobody does.
//  4. A node on a small ring that has lost its lab machines calls them without waiting for news (lost.go).
//  5. Where the news finds no room, witnesses call keepers by lot (sample.go).
//
// The last two are slow, so the keeper waits longer on any sign that it depends on them.
package witness

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

const (
	// greeted members are greeted at once, and one more at each beat.
	greeted = 16
	// hearing is how long a keeper goes on from its first answer. A node that has just started, or has been alone,
	// is deaf for two seconds. The rumour takes as long to reach a thousand, and a witness may have to look the keeper up.
	hearing = 3 * budget.Call
	// longHearing is for a sign that witnesses may be late, which a plain power cut can give too. Its heirs hand nothing off meanwhile.
	// longestHearing is for when some disk has proved old. It is longer than a sweep of the overlay's knocks.
	longHearing, longestHearing = 7 * budget.Call, 4 * budget.Settle
	// movedHearing is for labs at new addresses. Their witnesses tap at all the old ones in two rounds, so that is time for two tries.
	movedHearing = 5 * budget.Call
	// A witness waits up to pausePerNode for each member before it calls, so that a crowd does not come at once.
	pausePerNode, longestPause = 2 * time.Millisecond, time.Second
	// A node asks for the news once in askEvery while it may be passed over. Those who ask are given turns, so that
	// a member gets one call in each askGap however many guests there are.
	askEvery, askGap, longestTurn = budget.Call / 2, 600 * time.Millisecond, budget.Refresh / 2
)

// Service is one node's part, as a keeper and as a witness.
type Service struct {
	*env.Env
	index     *keyindex.Index
	directory *directory.Directory

	greeting         bool
	greeted          map[ring.ID]bool
	answers, crowded int           // to its greetings, and those of them whose senders had no room for the news
	heardFor         time.Duration // since the first, in beats: a pause does not count
	quietFor         time.Duration // the same, since the last sign that witnesses may be late
	metOld           bool          // an answer came from a disk that has proved old
	oldAt            peer.Time     // when it found its disk to be old, or zero

	rumours         rumours
	lost            lost
	sample          sample
	calling         map[ring.ID]bool
	view            []peer.Info
	askAt, askUntil peer.Time
	lastTurn        peer.Time // that it has given
}

// New begins to serve.
func New(e *env.Env, index *keyindex.Index, dir *directory.Directory) *Service {
	s := &Service{Env: e, index: index, directory: dir, calling: map[ring.ID]bool{}, greeted: map[ring.ID]bool{}}
	s.rumours.Env = e
	rpc.Handle(e.Calls, rpc.Greet, s.serve)
	return s
}

// Beat is called from when the node is on the ring, or knows that it is a guest.
func (s *Service) Beat(now peer.Time) {
	if s.askUntil == 0 {
		if s.askUntil = max(now, 1); s.Calls.HasStamps() { // a newcomer has witnessed nothing
			s.askUntil += hearing
		}
		s.greeting = s.index.Restarted() && s.index.Stamp() != nil
		if s.greeting {
			s.beginGreeting(now)
		} else if !s.index.Restarted() {
			s.index.Inherit()
		}
	}
	if !s.greeting && !s.index.Inheriting() && s.isHeir() { // its disk is from before it kept anything
		s.greeting = true
		s.beginGreeting(now)
	}
	if s.oldAt == 0 && s.index.FoundOld() {
		s.oldAt = now
	}
	s.askForNews(now)
	s.seekLost(now)
	s.sampleIfCrowded(now)
}

func (s *Service) isHeir() bool {
	return slices.ContainsFunc(s.index.In(partition.Everything), func(run partition.Run[keyindex.State]) bool {
		return slices.ContainsFunc(run.Value.History.Pending(), s.index.Member.HeirOf)
	})
}

func (s *Service) beginGreeting(now peer.Time) {
	s.greetSome(now, greeted)
	var next func(peer.Time)
	next = func(now peer.Time) {
		if s.answers > 0 {
			s.heardFor, s.quietFor = s.heardFor+budget.Beat, s.quietFor+budget.Beat
		}
		// A rumour spreads well while half pass it on, and is not needed where all have been greeted.
		if 2*s.crowded > s.answers && float64(len(s.greeted)+1) < s.Overlay.Population() {
			s.quietFor = 0
		}
		// Where labs have moved, a witness on another ring calls at the wrong doors.
		if s.quietFor >= hearing && (!s.Overlay.Moved() || s.heardFor >= movedHearing) || s.heardFor >= longHearing && !s.metOld || s.heardFor >= longestHearing {
			s.index.Inherit()
			return
		}
		if s.heardFor < hearing || s.heardFor%(budget.Call/2) == 0 && s.isHeir() && s.Ceiling.Fits(now, upkeep.Holders, budget.LookupBytes) {
			s.greetSome(now, 1)
		}
		s.Alarms.Set(now+budget.Beat, next)
	}
	s.Alarms.Set(now+budget.Beat, next)
}

// greetSome draws replies, and with them whatever stamps of its former runs those members have.
func (s *Service) greetSome(now peer.Time, count int) {
	hello := greeting{reply: true, news: news{{ID: s.Self.ID, began: s.index.Began()}}}
	for i := range count {
		if to, fresh := s.stranger(); fresh || i == 0 && to.ID != 0 {
			s.greeted[to.ID] = true
			rpc.Call(s.Calls, now, to.Contact, rpc.Greet, hello, s.noteAnswer)
		}
	}
}

// stranger picks a member that has not been greeted, if it can find one.
func (s *Service) stranger() (to peer.Info, fresh bool) {
	for range len(s.greeted) + 1 {
		var ok bool
		if to, ok = s.Overlay.RandomMember(); ok && !s.greeted[to.ID] {
			return to, true
		}
	}
	return to, false
}

func (s *Service) noteAnswer(_ peer.Time, m answer, reply rpc.Reply) {
	if !reply.OK {
		return
	}
	if s.answers++; m.crowded {
		s.crowded++
	}
	if m.old { // others may have been restored with it
		s.quietFor, s.metOld = 0, true
	}
}

// Follow takes up a change of the view. A keeper that comes back into it may have started on a ring of its own.
func (s *Service) Follow(now peer.Time) {
	view := s.Overlay.Keepers().List
	if s.askUntil != 0 && slices.ContainsFunc(view, func(k peer.Info) bool {
		_, witnessed := s.Calls.LastRun(k.ID)
		return witnessed && !placement.Includes(s.view, k.ID)
	}) {
		s.askUntil = now + hearing
	}
	s.noteLost(view)
	s.view = view
}

// askForNews is for a witness that has just started or has found a keeper again, and for a guest, whom nobody can tell.
func (s *Service) askForNews(now peer.Time) {
	if now < s.askAt || now >= s.askUntil && !s.Overlay.Guest() || !s.Calls.HasStamps() || s.greeting && !s.index.Inheriting() {
		return
	}
	if to, ok := s.Overlay.RandomMember(); ok && s.rumours.affordable(now) {
		s.askAt = now + askEvery
		rpc.Call(s.Calls, now, to.Contact, rpc.Greet, greeting{reply: true, withNews: true}, func(now peer.Time, m answer, _ rpc.Reply) {
			s.askAt = max(s.askAt, now+min(m.pause, longestTurn))
			if s.hear(now, m.news); m.crowded || len(m.news) == maxTold {
				s.rumours.noteCrowd(now)
			}
		})
	}
}

func (s *Service) serve(now peer.Time, _ peer.Identity, m greeting, respond rpc.Respond) {
	s.hear(now, m.news)
	reply := answer{crowded: s.rumours.crowded(now), old: s.index.FoundOld() && (s.oldAt == 0 || now-s.oldAt < longestHearing)}
	if m.reply && m.withNews {
		s.lastTurn = min(max(s.lastTurn, now)+askGap, now+longestTurn)
		reply.pause, reply.news = s.lastTurn-now, s.rumours.latest(now)
	}
	if m.reply {
		respond(now, reply)
	}
}

func (s *Service) hear(now peer.Time, told news) {
	for _, r := range told {
		if r.ID == s.Self.ID {
			continue
		}
		if s.rumours.add(now, r) && !s.calling[r.ID] && s.hasProof(now, r) && s.Budget.Grant(now, r.ID, budget.Alarms, 1) {
			s.calling[r.ID] = true
			pause := min(time.Duration(s.Overlay.Population())*pausePerNode, longestPause)
			s.Alarms.Set(now+time.Duration(s.Rand.Int64N(int64(pause)+1)), func(now peer.Time) { s.testify(now, r, now+budget.Settle, false) })
		}
	}
}

// hasProof reports whether this node holds a stamp that a restarted keeper should see, and may not have seen.
func (s *Service) hasProof(now peer.Time, r restart) bool {
	return s.Calls.SawBeyond(now, r.ID, r.began)
}

// testify greets a keeper until it answers. Its address is never taken from the rumour, or any member could aim the crowd.
func (s *Service) testify(now peer.Time, r restart, until peer.Time, search bool) {
	if now >= until || !s.hasProof(now, r) {
		delete(s.calling, r.ID)
		return
	}
	before, _ := s.Calls.LastRun(r.ID)
	s.call(now, r.ID, search, func(now peer.Time, answered bool) {
		if !answered {
			s.Alarms.Set(now+budget.Beat, func(now peer.Time) { s.testify(now, r, until, !search) })
			return
		}
		delete(s.calling, r.ID)
		if run, _ := s.Calls.LastRun(r.ID); run != before { // it was no false alarm
			s.Budget.Charge(now, r.ID, budget.Alarms, -1)
			if s.Calls.HasLate(r.ID) { // which only the answer has shown
				s.call(now, r.ID, search, func(peer.Time, bool) {})
			}
		}
	})
}

// call shows a keeper this node's stamps of it. It takes the view's address, unless it is told to search.
func (s *Service) call(now peer.Time, id ring.ID, search bool, done func(now peer.Time, answered bool)) {
	greet := func(now peer.Time, to peer.Contact) {
		before, _ := s.Calls.LastRun(id)
		rpc.Call(s.Calls, now, to, rpc.Greet, Hello, func(now peer.Time, m answer, reply rpc.Reply) {
			if run, _ := s.Calls.LastRun(id); reply.OK && m.old && run != before {
				s.foundOld(now)
			}
			done(now, reply.OK)
		})
	}
	if keeper, inView := s.directory.InView(id); inView && !search {
		greet(now, keeper.Contact)
		return
	}
	s.Calls.CountAsReconfiguration(now, budget.LookupBytes)
	s.Overlay.Search(now, id, func(now peer.Time, found peer.Found) {
		if found.OK && found.Owner.ID == id {
			greet(now, found.Owner.Contact)
		} else {
			done(now, false)
		}
	})
}
