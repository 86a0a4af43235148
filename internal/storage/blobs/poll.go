package blobs

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// A poll is a quorum read or write. It puts one request to everybody who has a say in a key's partition: its
// preference list, whoever they point to, and the members that their histories name. Routing only tells it where
// to begin. Whether enough have answered is for the census to say.
type poll struct {
	*Service
	census
	calls rpc.Canvass[ballot, *ballot]
	key   blob.Key
	// heard is called with each ballot, and progress after every change, until the poll is closed.
	heard    func(peer.Time, ballot, rpc.Reply)
	progress func(peer.Time)
	locate   func(peer.Time, partition.ID, func(peer.Time, directory.Located))

	hops    int
	reserve rpc.Contacts // asked only if the others are overdue, or do not suffice
	lost    rpc.Contacts // asked in case a cut has just healed
	givenUp rpc.Contacts // those of them that have had their time
	sought  []ring.ID
	isCut   bool // manySilent have been
	routed  bool // it has only one lookup's word for the list
	lookups int  // under way
}

// maxPolled bounds the calls that rogues and old histories can add to a poll, and maxLost those to machines that are thought gone.
const maxPolled, maxLost = 256, 12

// manySilent is more of a list than loss or churn explains.
const manySilent = peer.WindowSize / 4

func (s *Service) newPoll(key blob.Key, kind rpc.Kind, request rpc.Message) *poll {
	p := &poll{Service: s, key: key, locate: s.Directory.Locate, heard: func(peer.Time, ballot, rpc.Reply) {}}
	p.tally.Orders = s.Index.OrdersOn(partition.Of(key))
	p.calls = rpc.Canvass[ballot, *ballot]{
		Endpoint: s.Calls, Kind: kind, Request: func(peer.Contact) rpc.Message { return request }, Heard: p.hear, Changed: p.step,
	}
	return p
}

// start asks the preference list, and first finds it unless the caller has a whole one.
func (p *poll) start(now peer.Time, keepers []peer.Info) {
	p.routed = true
	p.Alarms.SetUnless(now+budget.Answer, p.calls.Closed, p.doubtRoute)
	if len(keepers) == peer.WindowSize {
		p.startWith(now, rpc.ContactsOf(keepers), nil)
		return
	}
	p.lookups++
	p.locate(now, partition.Of(p.key), func(now peer.Time, found directory.Located) {
		p.lookups--
		p.hops = found.Hops
		p.startWith(now, rpc.ContactsOf(found.Keepers), nil)
	})
}

// startWith asks keepers that the caller has just found.
func (p *poll) startWith(now peer.Time, first, reserve rpc.Contacts) {
	p.reserve = reserve
	p.ask(now, first)
	p.calls.Advance(now)
}

func (p *poll) ask(now peer.Time, list rpc.Contacts) {
	for _, to := range list {
		if !p.tally.Has(to.ID) && p.calls.Count() < maxPolled {
			p.calls.Ask(now, peer.Info{Contact: to})
		}
	}
}

func (p *poll) hear(now peer.Time, _ peer.Info, b ballot, reply rpc.Reply) {
	if reply.OK && p.Believable(now, b.state.History.Newest().Epoch) {
		first := p.add(reply.From, b)
		if p.heard(now, b, reply); first {
			p.ask(now, b.leads)
			p.askLost(now, b.lost)
		}
	}
}

// askLost gives machines that have fallen silent a moment to answer. They may have recorded keys beyond a cut.
func (p *poll) askLost(now peer.Time, list rpc.Contacts) {
	for _, to := range list {
		if len(p.lost) < maxLost && !p.tally.Has(to.ID) && !slices.Contains(p.givenUp, to) && p.calls.Ask(now, peer.Info{Contact: to}) {
			p.lost = append(p.lost, to)
			p.calls.Doubt(to)
			p.Alarms.SetUnless(now+budget.Answer, p.calls.Closed, func(now peer.Time) {
				p.givenUp = append(p.givenUp, to)
				p.calls.Advance(now)
			})
		}
	}
}

// step widens the poll once all who were asked have had their time: to the reserve, and after that to the members.
func (p *poll) step(now peer.Time) {
	p.metBacklog = p.metBacklog || p.Peers.KeepersBehind(now)
	if p.lull() {
		p.ask(now, p.reserve)
		p.reserve = nil
	}
	if p.lull() && p.lookups == 0 {
		p.doubtRoute(now)
	}
	if p.lull() && !p.tally.Covered() {
		p.widenToMembers(now)
	}
	p.progress(now)
}

// widenToMembers looks for the members that are off the list. But where many keepers are silent there is a cut or an outage,
// and each of those would cost a lookup only to be found silent too. A read then neither looks nor asks the silent a third time.
func (p *poll) widenToMembers(now peer.Time) {
	if silent := p.calls.Waiting(); p.calls.Kind != rpc.Write && len(silent) >= manySilent {
		p.isCut = true
		for _, k := range silent {
			p.calls.Doubt(k.Contact)
		}
	}
	// Members that only one voter names may be made up. If a few of them are found, they second it.
	named := p.tally.History.Pending()
	for _, m := range append(p.tally.Seconded().History.Pending(), named[:min(len(named), quorum.MinMembers)]...) {
		if !p.isCut || !p.Directory.NeedsLookup(now, m.ID) {
			p.searchFor(now, m.ID)
		}
	}
}

// doubtRoute has others look the list up, if this node's own lookup has not led to the keepers.
func (p *poll) doubtRoute(now peer.Time) {
	if !p.routed || p.keepers >= quorum.MinMembers || p.Peers.Troubled(now) {
		return
	}
	p.routed = false
	p.lookups += p.Directory.SecondOpinions(now, partition.Of(p.key), func(now peer.Time, keepers []peer.Info) {
		p.lookups--
		p.ask(now, rpc.ContactsOf(keepers))
		p.calls.Advance(now)
	})
}

// searchFor asks a node that is off the preference list, or has moved.
func (p *poll) searchFor(now peer.Time, id ring.ID) {
	if p.tally.Has(id) || slices.Contains(p.sought, id) || len(p.sought) == maxPolled {
		return
	}
	if p.Directory.SearchForClient(now, id, func(now peer.Time, at peer.Contact, found bool) {
		if p.lookups--; found {
			p.ask(now, rpc.Contacts{at})
		}
		p.calls.Advance(now)
	}) {
		p.sought, p.lookups = append(p.sought, id), p.lookups+1
	}
}

// lull reports whether all who were asked have answered or are overdue, and exhausted whether nothing more will be heard.
func (p *poll) lull() bool { return !slices.ContainsFunc(p.calls.Expected(), p.awaits) }
func (p *poll) exhausted() bool {
	return p.lookups == 0 && !slices.ContainsFunc(p.calls.Waiting(), p.awaits)
}

// awaits leaves out the lost that have had their time, unless a keeper has them on its list.
func (p *poll) awaits(k peer.Info) bool {
	return !slices.Contains(p.givenUp, k.Contact) || slices.Contains(p.named, k.Contact)
}

// gapError is nil if there is no gap. It offers no vouch where that would not end it.
func gapError(gap quorum.Gap) error {
	switch gap {
	case quorum.GapAfterWriteOff:
		return env.ErrGapAfterWriteOff
	case quorum.GapAfterReboots:
		return env.ErrGapAfterReboots
	case quorum.GapUntilCallUp:
		return errCallUp
	}
	return nil
}

// conclusive reports whether the voters know, between them, every key that was ever recorded here, but for the gaps.
// A keeper counts as silent once it has been asked, and all who were asked have had their time.
func (p *poll) conclusive() bool { return p.lull() && p.complete(p.calls.Asked) }
