package blobs

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/mark"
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
	"driftwood/internal/tag"
)

const (
	// chainAbove is the size from which a body leaves the publisher only once, and the other holders
	// take it from the first. Below it, the extra round trips would cost more than the uplink.
	chainAbove = 256 << 10
	// maxStoring bounds the keepers that have been asked for one blob and may yet store it.
	maxStoring = 5
	// A put may take timeLimit beyond its bytes' time at crawlRate, and longer while they keep flowing at slowestRate.
	crawlRate, slowestRate = 512 << 10, 16 << 10 // bytes a second
	// lastCall is when a small put ends at the latest, beyond its bytes' time at crawlRate, unless its link is seen to be the cause.
	lastCall = timeLimit + budget.Call
	// slowStep is when a step that should be over is doubted: the list of keepers, or the key's own partition.
	slowStep = 700 * time.Millisecond
	// A put has so many draws at the door, so far apart.
	mostKnocks, knockGap = 4, 600 * time.Millisecond
	// firstVoters is a full configuration's quorum and two to spare. Each costs a handshake and a sync,
	// so the rest hear of the key by relay.
	firstVoters = 9
)

// A put takes these steps. One that fails is tried again, ever later, until the put's time is up.
//
//  1. It finds the key's keepers, and has the three that rank first sync the body.
//  2. For a note, two keepers sign its key (attest.go).
//  3. A quorum syncs the key's record, with the put's want: in its own partition, or else in its fallback.
//
// In that order, a put that is refused leaves no record that no get can satisfy.
// After steps 1 and 3 it makes sure that its holders are still there (confirm.go).
// In a network that is seconds old, it waits before step 2 (relief.go).
// One that could not be recorded seldom gets as far as moving its body (refusal.go).
type put struct {
	*Service
	key   blob.Key
	size  int64
	note  bool
	aim   Aim
	began peer.Time
	done  func(peer.Time, []ring.ID, error)
	over  bool
	until peer.Time // its deadline, if its bytes keep moving
	moved peer.Time // when they last did
	due   peer.Time // the latest deadline of a small put, whatever moves
	stage int       // counts the steps that have succeeded
	tries int       // of a step that has failed

	knocks   int
	admitted bool // it has passed the door
	chained  bool // its body leaves this node once, before the other holders are asked
	crowded  bool // as the uplink last said
	slow     bool // its body was still on its way after some seconds
	turn     turn
	enclosed int64 // the bytes that its requests have carried
	held     bool  // as the window last said

	doubters []peer.Info // keepers that will store it only if it insists
	insists  bool
	metQuota []ring.ID     // keepers that are asked again, on the allowance. Earlier programs could not read that request
	delayed  time.Duration // before it joined the line
	obstacle env.Obstacle  // as the leaders last said

	candidates []peer.Info // the preference list first
	stores     *rpc.Canvass[intake.Receipt, *intake.Receipt]
	askedAt    peer.Time // when the first of them were
	holders    []peer.Info
	lentAt     map[ring.ID]peer.Time // when each keeper last asked this node for the body
	heardAt    map[ring.ID]peer.Time // when each last said that it has the body
	refusals   [intake.Receipts]int
	proof      string // of a note
	own        *poll
	fallback   *poll
}

// Put stores a blob that the host can Offer until done is called, which happens once. Without an error,
// the holders are at least three, and each has synced it. A note is a blob that Notes must list, so its
// record cannot go to the fallback partition.
func (s *Service) Put(now peer.Time, key blob.Key, size int64, note bool, done func(peer.Time, []ring.ID, error)) {
	s.PutFor(now, key, size, note, tag.Claim{}, done)
}

// PutFor is Put for a blob that may be wanted for a course, and not for ever. Each of the holders has the claim among its tags.
func (s *Service) PutFor(now peer.Time, key blob.Key, size int64, note bool, claim tag.Claim, done func(peer.Time, []ring.ID, error)) {
	s.PutAs(now, key, size, note, Aim{Claim: claim}, done)
}

// PutAs is PutFor for a put that may be beyond its publisher's quota.
func (s *Service) PutAs(now peer.Time, key blob.Key, size int64, note bool, aim Aim, done func(peer.Time, []ring.ID, error)) {
	p := &put{Service: s, key: key, size: size, note: note, aim: aim, began: now, moved: now, done: done, heardAt: map[ring.ID]peer.Time{}, lentAt: map[ring.ID]peer.Time{}}
	if s.Inventory.Banned(key) {
		p.finish(now, env.ErrGone)
		return
	}
	s.Alarms.SetUnless(now+budget.Call, p.isOver, p.watch)
	p.due = now + lastCall + p.timeAt(crawlRate)
	if s.Peers.Swamped(now) { // the door refuses it sooner than a lab could
		p.knock(now)
	} else {
		s.awaitTurn(now, turnRequest{forPut: true}, p.takeTurn)
	}
}

// takeTurn refuses a put at once in a flood, so that it ties up none of its client's connections.
func (p *put) takeTurn(now peer.Time, granted bool) {
	if !granted && !p.goesFirst(now) {
		p.finish(now, admission.ErrOverloaded)
	} else if !p.over {
		p.knock(now)
	}
}

// knock waits at the door for a moment, so that a busy spell delays a put and only an overload refuses it.
func (p *put) knock(now peer.Time) {
	switch p.knocks++; {
	case p.Door.Admit(now, admission.Put), p.goesFirst(now):
		p.admitted = true
		if p.puts++; now < p.wary.until {
			p.inquire(now, p.joinLine)
		} else {
			p.joinLine(now)
		}
	case p.knocks < mostKnocks && !p.Door.Overloaded(now):
		p.Alarms.SetUnless(now+knockGap, p.isOver, p.knock)
	default:
		p.finish(now, admission.ErrOverloaded)
	}
}

// goesFirst reports whether a put that would be turned away may be part of a change of a course.
func (p *put) goesFirst(now peer.Time) bool {
	return p.size <= chainAbove && p.Door.Precedence.Take(now)
}

func (p *put) joinLine(now peer.Time) {
	p.delayed = now - p.began
	if p.isSmall() {
		p.window.waiting = append(p.window.waiting, p)
		p.window.advance(now)
		return
	}
	if p.size <= chainAbove {
		p.start(now)
		return
	}
	p.uplink.waiting = append(p.uplink.waiting, p)
	if p.uplink.advance(now); p.stores == nil {
		p.Alarms.SetUnless(now+budget.Answer, p.isOver, p.uplink.advance)
	}
}

// start ends the wait for the uplink.
func (p *put) start(now peer.Time) {
	p.followLine(now)
	p.chained = p.size > chainAbove && !p.uplink.isAmple(now)
	p.began, p.until = now, now+timeLimit+p.timeAt(crawlRate)-p.delayed
	p.findKeepers(now)
}

// followLine gives a put that waits the time of those ahead of it, unless it is processors that they wait for.
func (p *put) followLine(now peer.Time) {
	switch {
	case p.obstacle != env.NoObstacle: // it waits for a quorum, and not for them
	case p.Peers.Lagging(now):
	case p.isSmall():
		p.moved = max(p.moved, p.window.movedAt)
	default:
		p.moved = max(p.moved, p.uplink.movedAt)
	}
}

// followWindow gives a small put the time of those beside it, while bodies are seen to be slow. It then asks the keepers that it has held back.
func (p *put) followWindow(now peer.Time) {
	if p.partway(now) > 0 && p.stores.Flowing() >= quickBody && !p.turn.quick {
		p.window.movedAt, p.window.crawledAt, p.window.fullAt = now, now, now
	}
	if p.turn.share() > 0 && p.window.crawledAt > p.began && !p.turn.quick {
		p.followLine(now)
		p.until = max(p.until, p.began+timeLimit+p.crawlTime())
	}
	if p.held && !p.window.holds(now, p) {
		p.held = false
		p.stores.Advance(now)
	}
}

func (p *put) isOver() bool { return p.over }

// movedOn returns a test of whether the put has left its present step.
func (p *put) movedOn() func() bool {
	stage := p.stage
	return func() bool { return p.over || p.stage != stage }
}

func (p *put) timeAt(rate int64) time.Duration {
	return time.Duration(p.size * int64(time.Second) / rate)
}

// watch ends a put whose time is up. Once its bytes have flowed for seconds, its time counts from when they last did.
func (p *put) watch(now peer.Time) {
	if p.uplink.advance(now); p.isSmall() {
		if p.window.advance(now); p.stores != nil && !p.over {
			p.followWindow(now)
		}
		if p.window.isFull(now) && (p.stores == nil || p.unsent() > 0) {
			p.due, p.until = max(p.due, now+timeLimit), max(p.until, now+timeLimit) // it still ends if its own bytes stand still
		}
	}
	if p.over {
		return
	}
	crawls := p.size > chainAbove && p.uplink.crawls(now) && p.uplink.full(now)
	p.slow = p.slow || p.stores != nil && now-p.began >= budget.Call && (p.partway(now) > 0 || crawls && p.fetching() > 0)
	if p.crowded && !p.uplink.crowded(now, p) {
		p.crowded = false
		if p.stores.Advance(now); p.over {
			return
		}
	}
	if p.stores == nil || crawls {
		p.followLine(now)
	}
	if p.stores != nil && (p.stores.Flowing() > quickBody || p.slow && p.size > chainAbove) {
		p.until = max(p.until, min(max(p.moved, p.stores.Moved()), p.began+p.timeAt(slowestRate))+timeLimit)
	}
	if deadline := p.deadline(); now >= deadline {
		p.fail(now)
	} else {
		p.Alarms.SetUnless(min(now+budget.Call/2, deadline), p.isOver, p.watch)
	}
}

// deadline gives a large body its time on the wire only while it is there.
func (p *put) deadline() peer.Time {
	last := peer.Never
	if p.isSmall() {
		last = p.due
	}
	if p.stores == nil {
		return min(last, p.moved+timeLimit)
	}
	p.moved, p.uplink.movedAt = max(p.moved, p.stores.Moved()), max(p.uplink.movedAt, p.stores.Moved())
	return min(last, p.until, p.moved+timeLimit)
}

func (p *put) findKeepers(now peer.Time) {
	p.candidates, p.doubters, p.refusals = nil, nil, [intake.Receipts]int{}
	stores, looking := p.newStores(), 1
	stores.Changed = func(now peer.Time) {
		switch {
		case len(p.holders) >= placement.SafeCopies:
			stores.Close()
			p.confirm(now, p.awaitRelief)
		case p.overflowed():
			stores.Close()
			p.window.narrow(now, p)
		case len(p.doubters) >= placement.SafeCopies, len(p.doubters) > 0 && len(stores.Waiting()) == 0:
			stores.Close()
			p.inquire(now, p.findKeepers)
		case len(stores.Waiting())+looking == 0 && p.isOverQuota():
			p.finish(now, env.ErrOverQuota)
		case len(stores.Waiting())+looking == 0:
			stores.Close()
			p.uplink.leave(now, p)
			p.again(now, p.findKeepers)
		}
	}
	take := func(now peer.Time, keepers []peer.Info) {
		news := slices.DeleteFunc(slices.Clone(keepers), func(k peer.Info) bool { return placement.Includes(p.candidates, k.ID) })
		if looking--; !stores.Closed() && (p.candidates == nil || len(p.holders) == 0 && len(news) > peer.WindowSize/2) {
			p.candidates = keepers
		}
		p.askedAt = now
		stores.Advance(now)
	}
	// If this node's own list has brought nothing, a hostile member on the route may have made it up.
	p.Alarms.SetUnless(now+2*slowStep, stores.Closed, func(now peer.Time) {
		if len(p.holders) == 0 && stores.Flowing() == 0 && !p.Peers.Troubled(now) {
			looking += p.Directory.SecondOpinions(now, partition.Of(p.key), take)
		}
	})
	p.Directory.Candidates(now, partition.Of(p.key), take)
}

// newStores keeps as many keepers storing as copies are missing, not counting those that are overdue.
func (p *put) newStores() *rpc.Canvass[intake.Receipt, *intake.Receipt] {
	p.stores = &rpc.Canvass[intake.Receipt, *intake.Receipt]{
		Endpoint: p.Calls, Kind: rpc.Store, Request: p.storeRequest, Ranked: p.ranked, Width: p.width,
		Overdue: func(now peer.Time, _ peer.Info) {
			p.crowded, p.held = p.size > chainAbove && p.uplink.crowded(now, p), p.window.holds(now, p)
		},
		Heard: func(now peer.Time, keeper peer.Info, receipt intake.Receipt, _ rpc.Reply) {
			p.crowded = false
			if receipt == intake.Busy {
				p.stores.Overloaded()
			}
			switch {
			case receipt == intake.Doubtful && p.insists: // it was asked before that, unless it only pretends
				p.refusals[receipt]++
				if p.refusals[receipt] <= maxStoring {
					p.stores.Again(keeper.Contact)
				}
			case receipt == intake.Doubtful:
				p.doubters = append(p.doubters, keeper)
			case receipt == intake.OverQuota && p.aim.BeyondQuota && !slices.Contains(p.metQuota, keeper.ID):
				p.metQuota = append(p.metQuota, keeper.ID)
				p.stores.Again(keeper.Contact)
			case receipt != intake.Stored:
				p.refusals[receipt]++
			case !placement.Includes(p.holders, keeper.ID):
				p.overruleDoubters()
				p.holders, p.heardAt[keeper.ID] = append(p.holders, keeper), now
				if keeper.ID == p.Self.ID && p.size > chainAbove { // that does not make up for a wait in line
					p.moved = min(now, p.moved+now-p.began)
				} else {
					p.moved = now
				}
				p.arrived(now, keeper.ID)
			}
		},
	}
	if p.size > chainAbove {
		p.stores.Sharing = p.uplink.sharing
	}
	return p.stores
}

// lent notes a keeper that is about to fetch the body of a put.
func (s *Service) lent(now peer.Time, key blob.Key, to ring.ID) {
	for _, sending := range [][]*put{s.uplink.sending, s.window.sending, s.enclosures.puts} {
		for _, p := range sending {
			if p.key == key && p.stores != nil && placement.Includes(p.stores.Waiting(), to) {
				p.lentAt[to] = now
			}
		}
	}
}

// arrived tells the line of a new holder. One that had the body already says nothing of the link.
func (p *put) arrived(now peer.Time, at ring.ID) {
	lentAt, sent := p.lentAt[at]
	if sent && at != p.Self.ID {
		p.enclosures.stored(now, p, now-lentAt)
	}
	switch {
	case at == p.Self.ID:
	case p.isSmall() && sent:
		p.window.stored(now, p, now-lentAt)
	case p.isSmall():
		p.window.movedAt = now
	case sent:
		p.uplink.sent(now, p)
	case slices.Contains(p.uplink.sending, p):
		p.uplink.movedAt = now
		p.uplink.leave(now, p)
	}
}

func (p *put) width() int {
	other := func(k peer.Info) bool { return k.ID != p.Self.ID }
	missing := placement.SafeCopies - len(p.holders) - len(p.doubters)
	switch {
	case len(p.candidates) < placement.SafeCopies: // it would only leave copies of a blob that was refused
		return 0
	case len(p.stores.Waiting()) >= maxStoring, p.crowded, p.overflowed(), p.metACrowd():
		return 0
	case p.chained && !slices.ContainsFunc(p.holders, other) && slices.ContainsFunc(p.stores.Expected(), other):
		return 0
	case p.held:
		return missing - len(p.stores.Waiting()) + len(p.stores.Expected())
	}
	return missing
}

// isOverQuota reports whether the keepers that refused for that would have made three copies, and those that may yet be willing would not.
func (p *put) isOverQuota() bool {
	mayYet := p.refusals[intake.Silent] + p.refusals[intake.Busy] + p.refusals[intake.NoBody] + p.refusals[intake.Doubtful]
	missing := placement.SafeCopies - len(p.holders)
	over := p.refusals[intake.OverQuota]
	return over >= missing && (mayYet < missing || over > 2*mayYet) // or else a few dead keepers would hide the cause for ever
}

// metACrowd reports whether a tiny put, which has waited in no line, had better pause than go round busy keepers.
// It does so only once, since a few keepers may always say that they are busy.
func (p *put) metACrowd() bool {
	return p.size <= tinySize && p.tries == 0 && p.refusals[intake.Busy] > 1
}

// ranked puts the nearest first among the keepers that will all be asked in the end. Those that are overdue still take
// up their campus's turn, since its machines may all keep their data on one volume that hangs.
func (p *put) ranked(peer.Time) []peer.Info {
	unasked := slices.DeleteFunc(slices.Clone(p.candidates), func(k peer.Info) bool { return p.stores.Asked(k.Contact) })
	ranked := placement.Rank(p.key, unasked, slices.Concat(p.holders, p.doubters, p.stores.Waiting()), peer.WindowSize)
	distance := func(k peer.Info) int {
		return slices.Index([]bool{k.ID == p.Self.ID, k.Campus == p.Self.Campus, true}, true)
	}
	missing := placement.SafeCopies - len(p.holders) - len(p.stores.Expected())
	slices.SortStableFunc(ranked[:min(len(ranked), missing)], func(a, b peer.Info) int { return distance(a) - distance(b) })
	return ranked
}

func (p *put) storeRequest(to peer.Contact) rpc.Message {
	request := intake.Request{Key: p.key, Size: p.size, Reason: placement.Put, IfRecordable: !p.insists, Pass: p.Fetcher.PassFor(p.key)}
	request.Body = p.enclosedBody(to)
	for _, h := range p.holders {
		if h.ID != p.Self.ID {
			request.Holders = append(request.Holders, fetch.Referral{Contact: h.Contact})
		}
	}
	return intake.Put{Request: request, Claim: p.aim.Claim, BeyondQuota: slices.Contains(p.metQuota, to.ID)}
}

// record asks the holders first, for the record also tells them of each other.
func (p *put) record(now peer.Time) {
	retry := p.own != nil
	list := p.candidates[:min(len(p.candidates), peer.WindowSize)]
	ranked := placement.Voters(p.key, list, p.holders)
	p.Peers.SilentLast(now, ranked[len(p.holders):])
	voters := rpc.ContactsOf(ranked)
	first := min(len(voters), firstVoters)
	if p.note && p.proof == "" {
		p.attest(now, voters[:first], voters[first:])
		return
	}
	if p.note { // its author may wait until it pervades
		first = len(voters)
	}
	p.own = p.write(p.key, func(now peer.Time) {
		p.recordInFallback(now)
		p.again(now, p.record)
	})
	if retry {
		p.own.start(now, nil)
		return
	}
	if i := slices.IndexFunc(voters, func(c peer.Contact) bool { return placement.Includes(placement.Core(list), c.ID) }); i >= 0 {
		request := p.own.calls.Request
		p.own.calls.Request = func(to peer.Contact) rpc.Message {
			w := request(to).(write)
			w.relay = to == voters[i]
			return w
		}
	}
	if !p.Peers.Congested(now) {
		p.Alarms.SetUnless(now+slowStep, p.movedOn(), p.recordInFallback)
	}
	p.own.startWith(now, voters[:first], voters[first:])
}

func (p *put) recordInFallback(now peer.Time) {
	if p.over || p.note || p.own.tally.Recorded() || p.fallback != nil && !p.fallback.calls.Closed() {
		return
	}
	mark.Hit("a put turned to its fallback partition")
	p.fallback = p.write(partition.Fallback(p.key), func(peer.Time) {})
	p.fallback.start(now, nil)
}

// write prepares a poll that ends the put if a quorum records a key.
func (p *put) write(key blob.Key, refused func(peer.Time)) *poll {
	record := keyindex.Record{Key: key, Location: keyindex.NewLocation(firstVersion, p.holderIDs()), Proof: p.proof}
	poll := p.newPoll(key, rpc.Write, write{record: record, claim: &p.aim.Claim})
	// A holder that missed the record would take its copy for the only one, and make more.
	poll.calls.MustReach = func(id ring.ID) bool { return placement.Includes(p.holders, id) }
	poll.progress = func(now peer.Time) {
		switch {
		case poll.tally.Recorded(), len(poll.reserve) == 0 && poll.tally.Seconded().Recorded():
			if p.note {
				p.own, poll.progress = nil, poll.pervade
			}
			p.closePolls()
			p.confirm(now, func(now peer.Time) { p.finish(now, nil) })
		case poll.exhausted():
			poll.calls.Close()
			refused(now)
		}
	}
	return poll
}

// pervade lets the write of a note go on until it has reached all that a listing would.
func (p *poll) pervade(peer.Time) {
	if p.exhausted() || p.conclusive() {
		p.calls.Close()
	}
}

func (p *put) holderIDs() (ids []ring.ID) {
	for _, h := range p.holders {
		ids = append(ids, h.ID)
	}
	return ids
}

// again tries a step once more after a pause. All but the first such try are extra work, and are skipped if that cannot be afforded.
func (p *put) again(now peer.Time, step func(peer.Time)) {
	pause := budget.Answer << min(p.tries/2, 2)
	if p.tries++; now+pause+slowStep > p.deadline() {
		p.fail(now)
		return
	}
	p.Alarms.SetUnless(now+pause, p.movedOn(), func(now peer.Time) {
		if p.tries == 1 || p.Peers.Afford(now, rpc.LookupCalls) {
			step(now)
		} else {
			p.again(now, step)
		}
	})
}

func (p *put) fail(now peer.Time) {
	if p.obstacle != env.NoObstacle {
		p.wary.until = now + waryFor
		p.finish(now, fmt.Errorf("the blob cannot be recorded: %v", p.obstacle))
		return
	}
	switch p.uplink.failed(p); {
	case p.stores == nil:
		p.finish(now, errors.New("this node's earlier puts have not left it yet"))
	case p.own != nil:
		p.finish(now, fmt.Errorf("the blob is stored but could not be recorded: %s", p.own.refusal()))
	case len(p.candidates) < placement.SafeCopies:
		p.finish(now, fmt.Errorf("a put needs %d machines that store, and %d can be reached", placement.SafeCopies, len(p.candidates)))
	case len(p.holders) >= placement.SafeCopies:
		p.finish(now, errUnconfirmed)
	default:
		p.finish(now, fmt.Errorf("only %d of %d copies could be stored: %s", len(p.holders), placement.SafeCopies, p.excuses()))
	}
}

func (p *put) excuses() string {
	var excuses []string
	if storing := len(p.stores.Waiting()); storing > 0 {
		excuses = append(excuses, fmt.Sprint(storing, " too slow"))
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
	if p.over = true; p.admitted {
		p.puts--
	}
	if p.size > chainAbove {
		defer p.uplink.leave(now, p)
	} else if p.isSmall() {
		defer p.window.leave(now, p)
	}
	if p.stores != nil {
		p.stores.Close()
	}
	p.closePolls()
	if err != nil {
		p.done(now, nil, err)
		return
	}
	env.Assert(len(p.holders) >= placement.SafeCopies, "an acknowledged blob is on three disks")
	p.done(now, p.holderIDs(), nil)
}

func (p *put) closePolls() {
	for _, poll := range []*poll{p.own, p.fallback} {
		if poll != nil {
			poll.calls.Close()
		}
	}
	p.own, p.fallback = nil, nil
}
