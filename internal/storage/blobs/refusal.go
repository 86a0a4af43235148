package blobs

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
)

// A put that cannot be recorded is refused before its body moves, and a good one pays nothing for that:
//
//  1. A keeper that is asked to store a body first guesses whether its partition can record the key, and says so if it doubts that.
//  2. If all three doubt it, the put asks the leaders of the key's partition and of its fallback, who have called the members.
//  3. If both see an obstacle it is refused, or asks again if that may pass. On any other answer, or none, it insists.
//
// A node whose last put was refused begins the next at step 2.

const (
	// waryFor is how long a refusal makes a node ask first, unless a leader gives hope sooner.
	waryFor = 5 * budget.Refresh
	// A leader's no stands for as long as a client is told to wait, so one that does not wait costs the fleet nothing more.
	noStands = budget.Call / 2
	maxNoes  = 256
)

// wariness is what a node remembers of its puts' refusals.
type wariness struct {
	until peer.Time
	noes  []no // the latest last
}

// A no is a leader's word that it sees a lasting obstacle.
type no struct {
	leader   ring.ID
	obstacle env.Obstacle
	until    peer.Time
}

func (s *Service) serveOutlook(now peer.Time, _ peer.Identity, name rpc.Key, respond rpc.Respond) {
	respond(now, s.Outlook(now, partition.Of(blob.Key(name))))
}

// inquire goes on to next, unless neither of the key's partitions can record it.
func (p *put) inquire(now peer.Time, next func(peer.Time)) {
	decide := func(now peer.Time, own, fallback env.Outlook) {
		p.obstacle = own.Obstacle
		switch {
		case own.Obstacle == env.NoObstacle, fallback.Obstacle == env.NoObstacle:
			p.obstacle, p.insists, p.wary.until = env.NoObstacle, true, 0
			next(now)
		case own.Passing, fallback.Passing:
			p.again(now, func(now peer.Time) { p.inquire(now, next) })
		default:
			p.fail(now)
		}
	}
	p.askLeader(now, p.key, func(now peer.Time, own env.Outlook) {
		if own.Obstacle == env.NoObstacle || p.note {
			decide(now, own, own)
			return
		}
		p.askLeader(now, partition.Fallback(p.key), func(now peer.Time, fallback env.Outlook) { decide(now, own, fallback) })
	})
}

// askLeader calls done once, unless the put is over. A leader that is not found, or is silent, sees no obstacle.
func (p *put) askLeader(now peer.Time, name blob.Key, done func(peer.Time, env.Outlook)) {
	answer := func(now peer.Time, outlook env.Outlook) {
		if !p.over {
			done(now, outlook)
		}
	}
	p.Directory.Range(now, partition.Of(name), func(now peer.Time, _ partition.Span, keepers []peer.Info) {
		first := slices.IndexFunc(keepers, func(k peer.Info) bool { return !k.Failing })
		if first < 0 {
			answer(now, env.Outlook{})
			return
		}
		leader, wary := keepers[first], &p.wary
		if i := slices.IndexFunc(wary.noes, func(n no) bool { return n.leader == leader.ID && now < n.until }); i >= 0 {
			answer(now, env.Outlook{Obstacle: wary.noes[i].obstacle})
			return
		}
		rpc.Call(p.Calls, now, leader.Contact, rpc.Outlook, rpc.Key(name), func(now peer.Time, outlook env.Outlook, _ rpc.Reply) {
			if outlook.Obstacle != env.NoObstacle && !outlook.Passing {
				wary.noes = append(wary.noes[max(0, len(wary.noes)+1-maxNoes):], no{leader.ID, outlook.Obstacle, now + noStands})
			}
			answer(now, outlook)
		})
	})
}

// overruleDoubters has those who doubted asked again, since another keeper has taken the body.
func (p *put) overruleDoubters() {
	for _, k := range p.doubters {
		p.stores.Again(k.Contact)
	}
	p.doubters, p.insists = nil, true
}
