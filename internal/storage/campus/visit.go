package campus

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A Visit is one get's dealings with its campus. It asks one home at a time, and gives the offers to the get's fetch.
type Visit struct {
	*Campus
	key     blob.Key
	fetch   *fetch.Fetch
	stage   stage
	crossed func(peer.Time)

	askHolders  func(peer.Time)
	hedged      bool      // it has called that
	askedAt     peer.Time // when it turned to its present home
	inLineUntil peer.Time // that has said to wait

	home    peer.Contact // the last one asked
	seated  bool         // it waits to hear of the end
	trusted bool         // it may store
	served  bool         // the source that it named has made an offer
	pace    pace

	wellServed bool // the last call has brought an offer that will do alone
	complained bool // of one that would not

	calling     bool
	fellBehind  bool // during that call, which a slow home is slow to answer too
	calls       int  // made so far. Only the answer to the last counts
	setbacks    int
	late, bad   []ring.ID // as in a want
	retried     ring.ID   // the last machine that was asked although it had been late
	found       ring.ID   // the home that answered findAny
	adopted     bool      // it has asked anew because it was taken for the home
	forgiven    bool      // a home has taken back its offer, and was asked again
	triedHolder bool
	swept       bool // see Missed

	darkness darkness

	askedLabs bool
	labsLeft  int // that have yet to answer

	errand    ring.ID         // the member for whom it was begun, or zero
	owed      bool            // it goes on for others, even if this node's clients leave
	release   func(peer.Time) // takes that back
	lent      bool
	borrowers []request // that wait for the transfer to begin
	miss      verdict   // what they are told if it never does
}

type stage uint8

const (
	unbegun stage = iota // the get has yet to be admitted
	away                 // it asks the holders before its campus
	onCampus
	onRing
	ended
)

// maxSetbacks is how often a get may be sent on or let down, before it turns to the ring.
const maxSetbacks = 12

func (c *Campus) newVisit(key blob.Key) *Visit {
	v := &Visit{Campus: c, key: key, miss: cross}
	c.visits[key] = v
	return v
}

// Begin returns the visit of a new get, which must End it. It calls crossed, once, if the get is to go on with its other sources.
// Before that it may call askHolders, whose offers the fetch holds back.
func (c *Campus) Begin(now peer.Time, key blob.Key, f *fetch.Fetch, askHolders, crossed func(peer.Time)) *Visit {
	v := c.visits[key]
	if v == nil || v.stage != unbegun {
		v = c.newVisit(key)
	}
	v.fetch, v.askHolders, v.crossed, v.stage, v.miss = f, askHolders, crossed, onCampus, missed
	v.swept = c.hasSwept(now, key)
	f.Since, f.Began, f.Failed, f.Hedge = now, v.began, v.failed, v.hedge
	f.ForOthers = v.errand != 0
	if v.isNearerToHolders(now) {
		v.stage, f.Hedge, f.Crowded = away, nil, v.turnToCampus
	}
	v.watch(now)
	return v
}

// Try is for a get that has no offer. It reports whether the campus has taken the turn.
func (v *Visit) Try(now peer.Time) bool {
	if v.stage == away && v.fetch.HasAsked() && !v.fetch.Denied() {
		v.turnToCampus(now)
		return true
	}
	if v.stage != onCampus {
		return false
	}
	if !v.calling {
		v.askHome(now, false)
	}
	return true
}

// Denied reports whether a home has found that the key's likely holders do not know it.
func (v *Visit) Denied() bool { return v.miss == denied }

// Missed reports whether this node, or a member that may store, has lately made the whole search in vain.
func (v *Visit) Missed() bool { return v.swept }

// TriedHolder reports whether the likely holder on this campus has been asked in vain.
func (v *Visit) TriedHolder() bool { return v.triedHolder }

// Lends reports whether the body is passed on to others as it arrives.
func (v *Visit) Lends() bool { return v.lent }

// Deny notes that this node has found so, for those who wait for it.
func (v *Visit) Deny() { v.miss = denied }

// IsForOneOther reports whether the get should end short of a quorum read. A reader takes no word for a 404,
// and can as well make that read itself. For a crowd it is worth making, since it may find the blob.
func (v *Visit) IsForOneOther() bool { return v.errand != 0 && len(v.borrowers) <= 1 && !v.lent }

// End tells the home, and those who wait for this node, how the get has ended. In between it calls done,
// after which another get of the key may begin.
func (v *Visit) End(now peer.Time, whole bool, done func()) {
	v.noteIfInVain(now)
	v.stage = ended
	if v.hedged {
		v.hedges--
	}
	if v.errand != 0 {
		v.errands--
	}
	if whole {
		v.wake(now)
	} else if v.lent {
		v.Bodies.Discard(v.key)
	}
	if v.visits[v.key] == v {
		delete(v.visits, v.key)
	}
	v.halls.leave(v.key, v.Self.ID)
	// A seat lapses by itself, so a home that lags is told only of a body that is worth lending.
	if v.seated && v.home.ID != v.Self.ID && (whole && v.fetch.Size > env.MaxEnclosed || !v.Peers.Lagging(now)) {
		body := held{key: v.key}
		if whole {
			body.pass = v.passToShare(v.key)
			v.notices.noteRead(read{v.key, v.home.ID, now})
		}
		v.Calls.Tell(now, v.home, rpc.Have, have{lender: v.describe(), bodies: []held{body}})
	}
	done()
	for _, r := range v.borrowers {
		r.answer(now, answer{verdict: v.miss})
	}
}

// began lends a body as it arrives. A small one is about to be whole, and then travels in the answer.
func (v *Visit) began(now peer.Time) {
	if v.fetch.Size > env.MaxEnclosed {
		v.wake(now)
	}
}

func (v *Visit) wake(now peer.Time) {
	waiting := v.borrowers
	v.borrowers = nil
	for _, r := range waiting {
		v.lend(now, r)
	}
}

// failed is told of each source that a transfer has given up.
func (v *Visit) failed(now peer.Time, id ring.ID, fault env.Fault) {
	if fault == env.Lied {
		v.shun(now, id, shunning{until: now + liarFor, liar: true})
	}
	v.calling = false // a report may be under way, to the very machine
	switch {
	case v.stage != onCampus:
	case fault == env.Silent:
		v.noteLate(now, id)
	case fault == env.Refused && id == v.home.ID && !v.forgiven:
		// It has found its copy rotten, or has just evicted it. It is still the one that knows of the campus's others.
		v.forgiven = true
	default:
		v.noteBad(id)
	}
}

// noteLate gives a machine one more chance, if a home finds that it is there.
func (v *Visit) noteLate(now peer.Time, id ring.ID) {
	v.noteSilent(now, id)
	if id == v.retried {
		v.noteBad(id)
		return
	}
	v.late = append(v.late, id)
	v.setbacks++
}

func (v *Visit) noteBad(id ring.ID) {
	v.bad = append(v.bad, id)
	v.setbacks++
}

// adopt passes over the homes that a reader has found to be of no use, or this node would only ask them again for it.
// A node that has become the key's home while it was reading takes a source from its own hall.
// It asks again only on news, or two nodes that each take the other for the home would ask each other without end.
func (v *Visit) adopt(now peer.Time, w want) {
	v.triedHolder = v.triedHolder || w.triedHolder && w.part == asHome && len(w.late) == 0
	known := len(v.bad)
	for _, id := range w.bad {
		if id != v.Self.ID && !slices.Contains(v.bad, id) && len(v.bad) < maxBlamed {
			v.bad = append(v.bad, id)
		}
	}
	if v.stage == onCampus && w.part.seats() && v.home.ID != v.Self.ID && (!v.adopted || len(v.bad) > known) {
		v.adopted = true
		v.askHome(now, false)
	}
}

// want describes the get as it stands.
func (v *Visit) want(as part, pass fetch.Pass) want {
	own, _ := v.Bodies.Holds(v.key)
	return want{
		key: v.key, part: as, pass: pass, lender: v.describe(), private: v.Private, helping: v.owed, triedHolder: v.triedHolder,
		proven: own.Proven, served: v.served && v.fetch.Transferring(), late: v.late, bad: slices.Clip(v.bad),
	}
}

// askHome asks the best home that is left, or before those a holder on the campus, which needs no home.
// Silent machines are waited for one at a time only until that has taken maxSolitaryWait, however many there are.
func (v *Visit) askHome(now peer.Time, crawling bool) {
	ask := func(now peer.Time, to peer.Contact, as part) {
		w := v.want(as, v.passToShare(v.key))
		w.crawling, w.behind = crawling, v.isBehind(now)
		v.call(now, to, w)
	}
	if holder, ok := v.holder(now); ok {
		v.triedHolder = true
		ask(now, holder, asHolder)
		return
	}
	homes := v.homesLeft(now)
	manySilent := v.deserted || time.Duration(len(v.late))*v.patience(now) > maxSolitaryWait
	switch {
	case len(homes) == 0, v.calls > 0 && len(v.late) > 0 && v.Peers.Lagging(now): // the next would be as late
		v.cross(now)
	case !manySilent:
		ask(now, homes[0], asHome)
	case v.seated && slices.Contains(homes, v.home):
		ask(now, v.home, asHome)
	case slices.Contains(homes, v.Self.Contact): // as a home it probes all the better ones at once
		ask(now, v.Self.Contact, asHome)
	case v.darkness != dawned && !v.deserted && !v.isHelped():
		v.grope(now)
	case v.Peers.Afford(now, len(homes)) || !v.Peers.Troubled(now):
		v.findAny(now, homes, func(now peer.Time, home peer.Contact) { ask(now, home, asHome) })
	default:
		v.cross(now)
	}
}

// holder is a lab machine of the campus that is likely to have a durable copy. Only one is tried.
func (v *Visit) holder(now peer.Time) (peer.Contact, bool) {
	keepers, known := placement.PreferenceList(v.Overlay.Keepers(), partition.Of(v.key))
	if !known || v.deserted || v.setbacks > 0 || v.errand != 0 {
		return peer.Contact{}, false
	}
	for _, k := range v.holders(v.key, keepers) {
		if !v.shuns(now, k.ID) && (v.calls == 0 || v.home == k.Contact) {
			return k.Contact, true
		}
	}
	return peer.Contact{}, false
}

// homesLeft lists those that may be of use, the best first. It notes the silent ones before them as late.
func (v *Visit) homesLeft(now peer.Time) (left []peer.Contact) {
	for _, home := range v.Overlay.Homes(v.key.Position()) {
		switch {
		case slices.Contains(v.bad, home.ID), home.ID == v.Self.ID && !v.lends():
		case v.knowsLiar(now, home.ID):
			v.bad = append(v.bad, home.ID)
		case !v.shuns(now, home.ID):
			left = append(left, home.Contact)
		case len(left) == 0 && !slices.Contains(v.late, home.ID):
			v.late = append(v.late, home.ID)
		}
	}
	return left
}

func (v *Visit) call(now peer.Time, to peer.Contact, w want) {
	if v.setbacks > maxSetbacks {
		v.cross(now)
		return
	}
	if slices.Contains(v.late, to.ID) {
		v.retried = to.ID
	}
	isCurrent := v.beginCall()
	heard := func(now peer.Time, a answer, reply rpc.Reply) {
		if isCurrent() {
			v.calling = false
			v.hear(now, to, w.part, a, reply)
		}
	}
	if w.part.seats() && v.home != to {
		v.home, v.seated, v.askedAt = to, false, now
	}
	if to.ID == v.Self.ID && w.part == asHome {
		v.receive(now, request{w, v.Self, func(now peer.Time, a answer) { heard(now, a, rpc.Reply{OK: true, From: v.Self}) }})
		return
	}
	if v.Private {
		v.confide(now, to, w, heard)
	} else {
		rpc.CallNearAndLinger(v.Calls, now, to, rpc.Want, v.patienceWith(now, to.ID), w, heard, v.hearLate)
	}
}

// beginCall returns a test of whether the call's answers still count.
func (v *Visit) beginCall() (isCurrent func() bool) {
	v.calls++
	v.calling, v.wellServed, v.fellBehind = true, false, false
	number := v.calls
	return func() bool { return v.stage == onCampus && v.calls == number }
}

// confide tells a key only to a member whose certificate lets it store, and so might have been asked for the blob anyway.
func (v *Visit) confide(now peer.Time, to peer.Contact, w want, heard func(peer.Time, answer, rpc.Reply)) {
	patience := v.patienceWith(now, to.ID)
	rpc.CallNear(v.Calls, now, to, rpc.Hail, patience, rpc.Raw{}, func(now peer.Time, _ rpc.Raw, reply rpc.Reply) {
		if reply.OK && reply.From.MayStore {
			rpc.CallNear(v.Calls, now, to, rpc.Want, patience, w, heard)
		} else {
			heard(now, answer{verdict: declined}, reply)
		}
	})
}

// patienceWith is full where the fault may be this node's own: the machine was late but is there, or has answered where others were late.
func (v *Visit) patienceWith(now peer.Time, id ring.ID) time.Duration {
	if slices.Contains(v.late, id) || id == v.found {
		return fullPatience
	}
	return v.patience(now)
}

func (v *Visit) hear(now peer.Time, from peer.Contact, as part, a answer, reply rpc.Reply) {
	switch {
	case reply.Stalled: // it has looked for as long as a get should take
		v.cross(now)
		return
	case !reply.OK:
		if as.seats() {
			v.Peers.NoteSilentHome(now)
		}
		v.noteLate(now, from.ID)
		v.askHome(now, false)
		return
	case reply.From.Campus != v.Self.Campus:
		a.verdict = declined
	}
	v.noteHeard(from.ID)
	if a.verdict != declined { // as from a lab that is still starting
		v.darkness = dawned
		v.Peers.NoteHelp()
	}
	v.swept = v.swept || (a.verdict == missed || a.swept) && reply.From.MayStore
	if as.seats() {
		v.trusted = reply.From.MayStore
		v.seated = a.keepsSeat()
	}
	v.obey(now, reply.From.Contact, a, reply.RTT)
}

// hearLate takes the offer of a machine that was given up, if the get has found nothing better. It was busy, and not dead.
func (v *Visit) hearLate(now peer.Time, a answer, reply rpc.Reply) {
	if !reply.OK || reply.From.Campus != v.Self.Campus {
		return
	}
	v.noteHeard(reply.From.ID)
	v.Peers.NoteHelp()
	if a.verdict == offered && !v.fetch.Over() && !v.fetch.Transferring() && (v.stage == onCampus || isEnclosed(a.offer)) {
		v.take(now, reply.From.Contact, a, reply.RTT)
	}
}

func (v *Visit) obey(now peer.Time, from peer.Contact, a answer, took time.Duration) {
	switch a.verdict {
	case offered:
		v.take(now, from, a, took)
		v.review(now)
	case referred:
		v.follow(now, a)
	case elsewhere:
		v.setbacks++
		v.call(now, a.next.Contact, v.want(asHome, v.passToShare(v.key)))
	case stay, raceAlone, raceForAll, leave:
		waits := v.waitsInLine(now, a, took)
		switch {
		case !v.fetch.Transferring(): // that source has failed meanwhile
			v.setbacks++
			v.askHome(now, false)
		case waits:
		case a.verdict == leave:
			v.leave(now, false)
		case a.verdict != stay:
			v.race(now, a.verdict == raceAlone)
		case v.fellBehind:
			w := v.want(asHome, v.passToShare(v.key))
			w.behind = true
			v.call(now, from, w)
		}
	case declined:
		v.noteBad(from.ID)
		v.askHome(now, false)
	case denied:
		v.Deny()
		v.cross(now)
	default:
		v.cross(now)
	}
}

// cross leaves the get to its other sources, with the bytes that it has.
func (v *Visit) cross(now peer.Time) {
	v.stage, v.fetch.Hedge = onRing, nil
	v.crossed(now)
}
