package blobs

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

const (
	// chainAbove is the size from which a body leaves the publisher only once, and the other holders
	// take it from the first. Below it, the extra round trips would cost more than the uplink.
	chainAbove = 256 << 10
	// A keeper is overdue after slowKeeper plus its bytes' time at slowRate, and one more is asked.
	// So is the key's own partition, and the fallback is tried as well.
	slowKeeper, slowRate = 700 * time.Millisecond, 5 << 20 // bytes a second
	// maxStoring bounds the keepers that share the publisher's uplink when that is what is slow.
	maxStoring = 5
	// A put may take timeLimit beyond its bytes' time at crawlRate.
	crawlRate = 512 << 10
	// firstVoters is a full configuration's quorum and two to spare. Each costs a handshake and a sync,
	// so the rest hear of the key by relay.
	firstVoters = 9
)

// A put has three keepers sync the body, and then a quorum sync the key's record. In that order, a put that
// is refused leaves no record that no get can satisfy.
type put struct {
	*Service
	key   blob.Key
	size  int64
	note  bool
	began peer.Time
	done  func(peer.Time, []ring.ID, error)
	over  bool

	candidates []peer.Info // the preference list first
	unasked    []peer.Info
	storing    []*storing
	holders    []peer.Info
	refusals   [intake.Receipts]int
	pausing    bool
	misled     bool   // by its own lookup: the candidates are another node's
	proof      string // of a note
	own        *poll
	fallback   *poll
}

type storing struct {
	peer.Info
	overdue bool
}

// Put stores a blob that the host can Offer until done is called, which happens once. Without an error,
// the holders are at least three, and each has synced it. A note is a blob that Notes must list, so its
// record cannot go to the fallback partition.
func (s *Service) Put(now peer.Time, key blob.Key, size int64, note bool, done func(peer.Time, []ring.ID, error)) {
	p := &put{Service: s, key: key, size: size, note: note, began: now, done: done}
	if s.Inventory.Banned(key) {
		p.finish(now, env.ErrGone)
		return
	}
	s.Alarms.SetUnless(now+p.limit(), p.isOver, p.fail)
	s.Alarms.SetUnless(now+2*slowKeeper+p.timeAt(slowRate), p.isOver, p.doubtList)
	p.findKeepers(now)
}

func (p *put) isOver() bool { return p.over }

func (p *put) limit() time.Duration { return timeLimit + p.timeAt(crawlRate) }

func (p *put) timeAt(rate int64) time.Duration {
	return time.Duration(p.size * int64(time.Second) / rate)
}

func (p *put) findKeepers(now peer.Time) {
	if p.misled {
		p.turnTo(now, p.candidates)
		return
	}
	p.pausing = true
	p.Directory.Candidates(now, partition.Of(p.key), func(now peer.Time, keepers []peer.Info) {
		if !p.misled {
			p.turnTo(now, keepers)
		}
	})
}

// doubtList turns to another node's preference list if this one's has brought nothing, and is mostly different.
// A hostile member on the route may have made it up.
func (p *put) doubtList(now peer.Time) {
	if len(p.holders) > 0 || p.Peers.Congested(now) {
		return
	}
	p.Directory.SecondOpinions(now, partition.Of(p.key), func(now peer.Time, keepers []peer.Info) {
		news := slices.DeleteFunc(slices.Clone(keepers), func(k peer.Info) bool { return placement.Includes(p.candidates, k.ID) })
		if len(p.holders) == 0 && len(news) > peer.WindowSize/2 && !p.misled {
			p.misled = true
			p.turnTo(now, keepers)
		}
	})
}

func (p *put) turnTo(now peer.Time, keepers []peer.Info) {
	p.pausing, p.candidates, p.unasked, p.refusals = false, keepers, nil, [intake.Receipts]int{}
	if len(keepers) >= placement.SafeCopies { // else it would only leave copies of a blob that was refused
		p.unasked = slices.Clone(keepers)
	}
	p.place(now)
}

// place keeps as many keepers storing as copies are missing, not counting those that are overdue.
// Those still take up their campus's turn, since its machines may all keep their data on one volume that hangs.
func (p *put) place(now peer.Time) {
	if p.over || p.pausing || p.own != nil {
		return
	}
	if len(p.holders) >= placement.SafeCopies {
		if p.pausing = p.Settling(now); p.pausing {
			p.awaitRelief(now)
		} else {
			p.record(now)
		}
		return
	}
	for len(p.storing) < maxStoring {
		asked, expected, outbound := slices.Clone(p.holders), len(p.holders), false
		for _, s := range p.storing {
			if asked = append(asked, s.Info); !s.overdue {
				expected, outbound = expected+1, outbound || s.ID != p.Self.ID
			}
		}
		next := placement.Rank(p.key, p.unasked, asked, max(0, placement.SafeCopies-expected))
		if len(next) == 0 || outbound && p.mustChain() {
			break
		}
		p.store(now, p.nearest(next))
	}
	if len(p.storing) == 0 {
		p.again(now, p.findKeepers)
	}
}

// mustChain reports whether the publisher is still the only source of a large body.
func (p *put) mustChain() bool {
	return p.size > chainAbove && !slices.ContainsFunc(p.holders, func(h peer.Info) bool { return h.ID != p.Self.ID })
}

// nearest picks among keepers that will all be asked in the end.
func (p *put) nearest(keepers []peer.Info) peer.Info {
	i := slices.IndexFunc(keepers, func(k peer.Info) bool { return k.ID == p.Self.ID })
	if i < 0 {
		i = max(0, slices.IndexFunc(keepers, func(k peer.Info) bool { return k.Campus == p.Self.Campus }))
	}
	return keepers[i]
}

func (p *put) store(now peer.Time, keeper peer.Info) {
	s := &storing{Info: keeper}
	p.storing = append(p.storing, s)
	p.unasked = slices.DeleteFunc(p.unasked, func(k peer.Info) bool { return k.ID == keeper.ID })
	p.Alarms.SetUnless(now+slowKeeper+p.timeAt(slowRate), p.isOver, func(now peer.Time) {
		s.overdue = !p.Peers.Congested(now)
		p.place(now)
	})
	request := intake.Request{Key: p.key, Size: p.size, Reason: placement.Put, Pass: p.Fetcher.PassFor(p.key)}
	for _, h := range p.holders {
		if h.ID != p.Self.ID {
			request.Holders = append(request.Holders, fetch.Referral{Contact: h.Contact})
		}
	}
	rpc.Call(p.Calls, now, keeper.Contact, rpc.Store, request, func(now peer.Time, receipt intake.Receipt, _ rpc.Reply) {
		p.storing = slices.DeleteFunc(p.storing, func(other *storing) bool { return other == s })
		switch {
		case receipt != intake.Stored:
			p.refusals[receipt]++
		case !placement.Includes(p.holders, keeper.ID):
			p.holders = append(p.holders, keeper)
		}
		p.place(now)
	})
}

// awaitRelief holds a young network's first puts back until its founder is no more needed than any other node.
// This node may be the first to know that, so the others are then given time to hear.
func (p *put) awaitRelief(now peer.Time) {
	p.Alarms.SetUnless(now+budget.Answer, p.isOver, func(now peer.Time) {
		if p.Settling(now) && now-p.began < timeLimit-budget.Call {
			p.awaitRelief(now)
		} else {
			p.Alarms.SetUnless(now+budget.Answer, p.isOver, p.record)
		}
	})
}

// record asks the holders first, for the record also tells them of each other.
func (p *put) record(now peer.Time) {
	retry := p.own != nil
	list := p.candidates[:min(len(p.candidates), peer.WindowSize)]
	voters := rpc.ContactsOf(slices.Concat(p.holders, placement.Rank(p.key, list, p.holders, len(list))))
	first := min(len(voters), firstVoters)
	if p.note && p.proof == "" {
		p.attest(now, voters[:first], voters[first:])
		return
	}
	p.own = p.write(p.key, func(now peer.Time) {
		p.recordInFallback(now)
		p.again(now, p.record)
	})
	if retry {
		p.own.start(now)
		return
	}
	if i := slices.IndexFunc(voters, func(c peer.Contact) bool { return placement.Includes(list, c.ID) }); i >= 0 {
		request := p.own.request
		p.own.request = func(to peer.Contact) rpc.Message {
			w := request(to).(write)
			w.relay = to == voters[i]
			return w
		}
	}
	p.Alarms.SetUnless(now+slowKeeper, p.isOver, p.recordInFallback)
	p.own.startWith(now, voters[:first], voters[first:])
}

func (p *put) recordInFallback(now peer.Time) {
	if recorded, _ := p.own.tally.Recorded(); p.over || p.note || recorded || p.fallback != nil && !p.fallback.closed {
		return
	}
	p.fallback = p.write(partition.Fallback(p.key), func(peer.Time) {})
	p.fallback.start(now)
}

// write prepares a poll that ends the put if a quorum records a key. Where the keepers are not spread, a quorum may be
// all on one campus. That will do only once the rest have been found silent: its machines could all be rolled back together.
func (p *put) write(key blob.Key, refused func(peer.Time)) *poll {
	record := keyindex.Record{Key: key, Location: keyindex.NewLocation(firstVersion, p.holderIDs()), Proof: p.proof}
	poll := p.newPoll(key, rpc.Write, write{record: record})
	poll.progress = func(now peer.Time) {
		recorded, final := poll.tally.Recorded()
		if !recorded && len(poll.reserve) == 0 {
			recorded, final = poll.tally.Seconded().Recorded()
		}
		switch {
		case final, poll.exhausted() && recorded:
			p.finish(now, nil)
		case poll.exhausted():
			poll.closed = true
			refused(now)
		}
	}
	return poll
}

func (p *put) holderIDs() (ids []ring.ID) {
	for _, h := range p.holders {
		ids = append(ids, h.ID)
	}
	return ids
}

func (p *put) again(now peer.Time, try func(peer.Time)) {
	if now-p.began > timeLimit-budget.Call+p.timeAt(slowRate) {
		p.fail(now)
		return
	}
	p.pausing = true
	p.Alarms.SetUnless(now+budget.Answer, p.isOver, try)
}

func (p *put) fail(now peer.Time) {
	switch {
	case p.own != nil:
		p.finish(now, fmt.Errorf("the blob is stored but could not be recorded: %s", p.own.doubt()))
	case len(p.candidates) < placement.SafeCopies:
		p.finish(now, fmt.Errorf("a put needs %d machines that store, and %d can be reached", placement.SafeCopies, len(p.candidates)))
	default:
		p.finish(now, fmt.Errorf("only %d of %d copies could be stored: %s", len(p.holders), placement.SafeCopies, p.excuses()))
	}
}

func (p *put) excuses() string {
	var excuses []string
	if len(p.storing) > 0 {
		excuses = append(excuses, fmt.Sprint(len(p.storing), " too slow"))
	}
	for receipt, count := range p.refusals {
		if count > 0 {
			excuses = append(excuses, fmt.Sprint(count, " ", intake.Receipt(receipt)))
		}
	}
	return "of the other machines, " + strings.Join(excuses, ", ")
}

func (p *put) finish(now peer.Time, err error) {
	if p.over {
		return
	}
	p.over = true
	for _, poll := range []*poll{p.own, p.fallback} {
		if poll != nil {
			poll.closed = true
		}
	}
	if err != nil {
		p.done(now, nil, err)
		return
	}
	env.Assert(len(p.holders) >= placement.SafeCopies, "an acknowledged blob is on three disks")
	p.done(now, p.holderIDs(), nil)
}
