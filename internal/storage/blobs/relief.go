package blobs

import (
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
)

// awaitRelief holds a young network's first puts back until its founder is no more needed than any other node.
// To a newcomer every network looks young, since it has no history yet. So it asks the holders, who know better.
func (p *put) awaitRelief(now peer.Time) {
	if !p.Settling(now) {
		p.record(now)
		return
	}
	settled, movedOn := 0, p.movedOn()
	for _, holder := range p.holders {
		rpc.Call(p.Calls, now, holder.Contact, rpc.Settled, rpc.Raw{}, func(now peer.Time, yes rpc.Yes, _ rpc.Reply) {
			if yes {
				settled++
			}
			if 2*settled > len(p.holders) && !movedOn() {
				p.endWait(now)
			}
		})
	}
	p.lookAgain(now)
}

// lookAgain gives the others time to hear of the relief, since this node may be the first to know.
func (p *put) lookAgain(now peer.Time) {
	p.Alarms.SetUnless(now+budget.Answer, p.movedOn(), func(now peer.Time) {
		switch {
		case !p.Settling(now):
			p.Alarms.SetUnless(now+budget.Answer, p.movedOn(), p.endWait)
		case now-p.began < timeLimit-3*budget.Answer: // one to look again, one for the others to hear, and one to record
			p.lookAgain(now)
		default:
			p.endWait(now)
		}
	})
}

func (p *put) endWait(now peer.Time) {
	p.stage++
	p.record(now)
}

func (s *Service) serveSettled(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) {
	respond(now, rpc.Yes(now-s.StartedAt > 2*budget.Call && !s.Settling(now)))
}
