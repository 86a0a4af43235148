package blobs

import (
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// A poll is a quorum read or write. It puts one request to everybody who has a say in a key's partition: its
// preference list, whoever they point to, and the members that their histories name. Routing only tells it where
// to begin. Whether enough have answered is for the census to say.
type poll struct {
	*Service
	key     blob.Key
	kind    rpc.Kind
	request func(to peer.Contact) rpc.Message
	// heard is called with each ballot, and progress after every change, until the poll is closed.
	heard    func(peer.Time, ballot, rpc.Reply)
	progress func(peer.Time)

	census
	hops   int
	closed bool

	reserve rpc.Contacts // asked only if the others are slow, or do not suffice
	asked   map[peer.Contact]bool
	sought  map[ring.ID]bool
	routed  bool // it has only one lookup's word for the list
	waiting int  // calls and lookups
	lastAsk peer.Time
}

// maxPolled bounds the calls that rogues and old histories can add to a poll.
const maxPolled = 256

func (s *Service) newPoll(key blob.Key, kind rpc.Kind, request rpc.Message) *poll {
	return &poll{
		Service: s, key: key, kind: kind, request: func(peer.Contact) rpc.Message { return request },
		heard: func(peer.Time, ballot, rpc.Reply) {}, asked: map[peer.Contact]bool{}, sought: map[ring.ID]bool{},
	}
}

// start finds the preference list and asks it.
func (p *poll) start(now peer.Time) {
	p.lastAsk, p.routed = now, true
	p.waiting++
	p.Alarms.SetUnless(now+budget.Answer, p.isClosed, p.doubtRoute)
	p.Directory.Locate(now, partition.Of(p.key), func(now peer.Time, found directory.Located) {
		p.waiting--
		p.hops = found.Hops
		p.startWith(now, rpc.ContactsOf(found.Keepers), nil)
	})
}

// doubtRoute has others look the list up, if this node's own lookup has not led to the keepers.
func (p *poll) doubtRoute(now peer.Time) {
	if !p.routed || p.keepers >= quorum.MinMembers {
		return
	}
	p.routed = false
	p.waiting += p.Directory.SecondOpinions(now, partition.Of(p.key), func(now peer.Time, keepers []peer.Info) {
		p.waiting--
		p.ask(now, rpc.ContactsOf(keepers))
		p.step(now)
	})
}

// startWith asks keepers that the caller has just found.
func (p *poll) startWith(now peer.Time, first, reserve rpc.Contacts) {
	p.reserve = reserve
	p.ask(now, first)
	p.Alarms.SetUnless(now+budget.Beat, p.isClosed, p.nudge)
	p.step(now)
}

func (p *poll) isClosed() bool { return p.closed }

func (p *poll) ask(now peer.Time, list rpc.Contacts) {
	for _, to := range list {
		if p.closed || p.asked[to] || p.tally.Has(to.ID) || len(p.asked) == maxPolled || !to.Addr.IsValid() {
			continue
		}
		p.asked[to], p.lastAsk = true, now
		p.waiting++
		rpc.Call(p.Calls, now, to, p.kind, p.request(to), p.hear)
	}
}

func (p *poll) hear(now peer.Time, b ballot, reply rpc.Reply) {
	p.waiting--
	if reply.OK && !p.closed && p.Believable(now, b.state.History.Newest().Epoch) {
		first := p.add(reply.From, b)
		if p.heard(now, b, reply); first {
			p.ask(now, b.leads)
		}
	}
	p.step(now)
}

func (p *poll) nudge(now peer.Time) {
	if p.exhausted() {
		return
	}
	p.Alarms.SetUnless(now+budget.Beat/2, p.isClosed, p.nudge)
	if !p.Peers.Congested(now) {
		p.widen(now)
	}
	p.step(now)
}

func (p *poll) step(now peer.Time) {
	if !p.closed && p.exhausted() {
		p.doubtRoute(now)
		p.widen(now)
	}
	if !p.closed {
		p.progress(now)
	}
}

// widen turns to the reserve, and after that to the members.
func (p *poll) widen(now peer.Time) {
	switch {
	case len(p.reserve) > 0:
		p.ask(now, p.reserve)
		p.reserve = nil
	case !p.tally.Covered() && p.Budget.Allows(now, budget.Extra):
		// Members that only one voter names may be made up. If a few of them are found, they second it.
		named := p.tally.History.Pending()
		for _, m := range append(p.tally.Seconded().History.Pending(), named[:min(len(named), quorum.MinMembers)]...) {
			p.searchFor(now, m.ID)
		}
	}
}

// searchFor asks a node that is off the preference list, or has moved.
func (p *poll) searchFor(now peer.Time, id ring.ID) {
	if p.tally.Has(id) || p.sought[id] || len(p.sought) == maxPolled {
		return
	}
	p.sought[id] = true
	p.waiting++
	p.Directory.Search(now, id, func(now peer.Time, at peer.Contact, found bool) {
		if p.waiting--; found {
			p.ask(now, rpc.Contacts{at})
		} else {
			p.Budget.Spend(now, budget.Extra, budget.VainSearch)
		}
		p.step(now)
	})
}

// exhausted reports whether nothing more will be heard.
func (p *poll) exhausted() bool { return p.waiting == 0 }

// conclusive reports whether the voters know, between them, every key that was ever recorded here.
// A keeper counts as silent once it has been asked, and all who were asked have had their time.
func (p *poll) conclusive(now peer.Time) bool {
	return (p.exhausted() || now >= p.lastAsk+budget.Answer) && p.complete(func(k peer.Contact) bool { return p.asked[k] })
}
