// Package witness brings a keeper that has restarted together with those who saw its disk's later life (rpc.Witness),
// before it speaks for its former runs. An old disk cannot know who those are, so they must come to it:
//
//  1. The keeper greets members, and tells them where its log began. It is an heir only once it has done so for a while.
//  2. That news spreads as a rumour (news.go). Whoever may have been passed over asks for it.
//  3. A node that holds a stamp from beyond that point greets the keeper, until it is heard. After a plain restart nobody does.
//  4. A node on a small ring that has lost its lab machines calls them without waiting for news (lost.go).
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
)

const (
	// greeted members are greeted at once, and one more at each beat.
	greeted = 16
	// hearing is how long a keeper goes on from its first answer. A node that has just started, or has been alone,
	// is deaf for two seconds. The rumour takes as long to reach a thousand, and a witness may have to look the keeper up.
	hearing = 3 * budget.Call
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

	greeting bool
	answered bool          // some member has answered a greeting
	heardFor time.Duration // since then, in beats: a pause does not count

	rumours         rumours
	lost            lost
	calling         map[ring.ID]bool
	view            []peer.Info
	askAt, askUntil peer.Time
	lastTurn        peer.Time // that it has given
}

// New begins to serve.
func New(e *env.Env, index *keyindex.Index, dir *directory.Directory) *Service {
	s := &Service{Env: e, index: index, directory: dir, calling: map[ring.ID]bool{}}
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
	s.askForNews(now)
	s.seekLost(now)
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
		if s.answered {
			s.heardFor += budget.Beat
		}
		if s.heardFor >= hearing {
			s.index.Inherit()
			return
		}
		s.greetSome(now, 1)
		s.Alarms.Set(now+budget.Beat, next)
	}
	s.Alarms.Set(now+budget.Beat, next)
}

// greetSome draws replies, and with them whatever stamps of its former runs those members have.
func (s *Service) greetSome(now peer.Time, count int) {
	asked := map[peer.Contact]bool{}
	hello := greeting{reply: true, news: news{{ID: s.Self.ID, began: s.index.Began()}}}
	for range count {
		if to, ok := s.Overlay.RandomMember(); ok && !asked[to.Contact] {
			asked[to.Contact] = true
			rpc.Call(s.Calls, now, to.Contact, rpc.Greet, hello, func(_ peer.Time, _ answer, reply rpc.Reply) { s.answered = s.answered || reply.OK })
		}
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
			s.hear(now, m.news)
		})
	}
}

func (s *Service) serve(now peer.Time, _ peer.Identity, m greeting, respond rpc.Respond) {
	s.hear(now, m.news)
	switch {
	case m.reply && m.withNews:
		s.lastTurn = min(max(s.lastTurn, now)+askGap, now+longestTurn)
		respond(now, answer{s.lastTurn - now, s.rumours.latest(now)})
	case m.reply:
		respond(now, answer{})
	}
}

func (s *Service) hear(now peer.Time, told news) {
	for _, r := range told {
		if r.ID == s.Self.ID {
			continue
		}
		if s.rumours.add(now, r) && !s.calling[r.ID] && s.hasProof(r) && s.Budget.Grant(now, r.ID, budget.Alarms, 1) {
			s.calling[r.ID] = true
			pause := min(time.Duration(s.Overlay.Population())*pausePerNode, longestPause)
			s.Alarms.Set(now+time.Duration(s.Rand.Int64N(int64(pause)+1)), func(now peer.Time) { s.testify(now, r, now+budget.Settle, false) })
		}
	}
}

// hasProof reports whether this node holds a stamp that a restarted keeper should see, and may not have seen.
func (s *Service) hasProof(r restart) bool { return s.Calls.SawBeyond(r.ID, r.began) }

// testify greets a keeper until it answers. Its address is never taken from the rumour, or any member could aim the crowd.
func (s *Service) testify(now peer.Time, r restart, until peer.Time, search bool) {
	if now >= until || !s.hasProof(r) {
		delete(s.calling, r.ID)
		return
	}
	again := func(now peer.Time) {
		s.Alarms.Set(now+budget.Beat, func(now peer.Time) { s.testify(now, r, until, !search) })
	}
	call := func(now peer.Time, to peer.Contact) {
		before, _ := s.Calls.LastRun(r.ID)
		rpc.Call(s.Calls, now, to, rpc.Greet, Hello, func(now peer.Time, _ answer, reply rpc.Reply) {
			if !reply.OK {
				again(now)
				return
			}
			delete(s.calling, r.ID)
			if run, _ := s.Calls.LastRun(r.ID); run != before { // it was no false alarm
				s.Budget.Charge(now, r.ID, budget.Alarms, -1)
			}
		})
	}
	if keeper, inView := s.directory.InView(r.ID); inView && !search {
		call(now, keeper.Contact)
		return
	}
	s.Calls.CountAsReconfiguration(now, budget.LookupBytes)
	s.Overlay.Search(now, r.ID, func(now peer.Time, found peer.Found) {
		if found.OK && found.Owner.ID == r.ID {
			call(now, found.Owner.Contact)
		} else {
			again(now)
		}
	})
}
