package roster

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// This file is a node's dealings with its parent.

const (
	// parentTries is how many polls in a row a parent may leave unanswered.
	parentTries = 3
	// When so many parents in a row are silent the labs may all be off, and a node follows a stand-in for shunTime.
	silentParents, shunTime = 3, time.Minute
	// The stand-ins can take the followers of labsReplaced labs. On a larger campus the rest follow each other.
	labsReplaced = 40
	// A home has about followersEach at most. Where members are more than that, as while a campus starts, the rest follow each other.
	followersEach = 24
	// guestPause keeps a firewall open for the parent's news.
	guestPause = 25 * time.Second
	// slowestPace is that of a node that has no room.
	slowestPace = 3 * time.Second
	// A laptop whose parents have no room stays away ever longer, up to so many rounds.
	longestRest = 16
	// slowestRetry is the pace of a node that reaches nobody.
	slowestRetry = 10 * time.Second
)

type upstream struct {
	parent     peer.Contact
	silent     ring.ID // the last parent that was
	drawnAt    peer.Time
	lot        uint64 // is drawn again when the parent has no room
	bookmark   bookmark
	behind     bool // it has yet to have the parent's latest page
	informed   bool // the node has once had all of another's copy, or has found that nobody has one
	comparison comparison

	dueAt           peer.Time // of the next poll in a calm
	askedAt, nextAt peer.Time
	restUntil       peer.Time // news brings no request before

	asking gossip.Kind // in the request in flight
	tries  int
	sent   []word
	sentAt uint32 // this node's serial when it left

	refusals  int // parents in a row that had no room
	failures  int // and that were silent
	shunUntil peer.Time
}

// pollSoon brings the next poll forward, unless one is in flight.
func (r *Roster) pollSoon(now peer.Time) {
	if u := &r.upstream; u.tries == 0 {
		u.nextAt = min(u.nextAt, max(r.polls.next(now), u.restUntil))
		r.port.WakeAt(u.nextAt)
	}
}

// follow asks the parent, if it is time to.
func (r *Roster) follow(now peer.Time) {
	u := &r.upstream
	defer func() { r.port.WakeAt(u.nextAt) }()
	if now < u.nextAt {
		return
	}
	if u.tries == parentTries && r.awaitRestart(now, r.suspectedLabs(0), silentParents) {
		return
	}
	if u.tries == parentTries || u.tries > 0 && r.lonely() && len(r.strangers) > 0 {
		r.giveUpParent(now)
	}
	// Its followers may have used up its share, but it has nothing for them unless it polls.
	if !r.takeTurn(now, len(r.unsettled())) && now-u.askedAt < slowestPace {
		u.nextAt, u.restUntil = now+r.port.Round/2, now+r.port.Round/2
		return
	}
	if u.tries == 0 && (u.parent.ID == 0 || r.mayChangeParent(now)) {
		r.adopt(r.chooseParent(now))
		u.drawnAt = now
	}
	if u.parent.ID == 0 {
		r.beRoot(now)
		return
	}
	u.tries, u.askedAt = u.tries+1, now
	u.nextAt = now + min(r.port.Patience(r.port.Self.Campus)<<min(u.failures/silentParents, 8), slowestRetry)
	if u.comparison.underWay && !u.behind && now < u.dueAt {
		u.asking = gossip.Compare
		r.sendExcerpt(now)
	} else {
		u.asking = gossip.Roster
		r.sendPoll(now)
	}
}

// mayChangeParent has a laptop stay with any member while labs are coming or going in numbers. They have no room for it then.
func (r *Roster) mayChangeParent(now peer.Time) bool {
	u := &r.upstream
	if now-u.drawnAt > calmPause*3/4 { // however often it polls, or laptops that follow each other in a circle would stay so
		return true
	}
	if now >= u.dueAt {
		return now-r.urgentAt > calmPause/4 || r.list.has(r.port.Self.ID) || r.lonely()
	}
	return r.needsOtherParent() && !u.comparison.underWay
}

// isBranch reports whether others draw this node for their parent.
func (r *Roster) isBranch() bool {
	own := r.list.wordOn(r.port.Self.ID).post
	return own == lab || own == standIn && !r.hasEnoughLabs()
}

// needsOtherParent keeps the branches in a tree.
func (r *Roster) needsOtherParent() bool {
	if r.lonely() {
		return len(r.strangers) > 0
	}
	return r.isBranch() && r.list.rank(r.upstream.parent.ID) > r.list.rank(r.port.Self.ID)
}

func (r *Roster) adopt(parent peer.Contact) {
	if u := &r.upstream; parent != u.parent {
		u.parent, u.bookmark, u.behind = parent, bookmark{}, true
	}
}

func (r *Roster) giveUpParent(now peer.Time) {
	u := &r.upstream
	if s := r.suspect(now, u.parent.ID); s != nil {
		s.failedAsParent = true
	}
	u.silent = u.parent.ID
	u.parent, u.tries, u.failures = peer.Contact{}, 0, u.failures+1
	if u.failures%(2*silentParents) == silentParents {
		u.shunUntil = now + shunTime
	} else if u.failures%(2*silentParents) == 0 {
		u.shunUntil = now
	}
}

// beRoot is the turn of a node that has no parent, and so owes nobody any news.
func (r *Roster) beRoot(now peer.Time) {
	for e := range r.list.all() {
		e.accord = agreed
	}
	r.upstream.comparison, r.upstream.nextAt = comparison{}, now+calmPause
	if r.list.rank(r.port.Self.ID) > 0 { // those before it are only suspected
		r.upstream.nextAt = now + r.port.Round
	}
}

// chooseParent draws by lot among the homes that rank before this node (rendezvous hashing), so that followers are spread evenly
// and seldom move. A node that knows no home takes its first copy from any member of the campus.
func (r *Roster) chooseParent(now peer.Time) peer.Contact {
	if r.lonely() && r.upstream.refusals > 0 {
		return cmp.Or(r.anyLaptop(), r.nextStranger(now, peer.Never))
	}
	if r.lonely() {
		return r.nextStranger(now, peer.Never)
	}
	labs, before := len(r.list.byPost[lab]), r.list.rank(r.port.Self.ID)
	var parent peer.Contact
	switch {
	case r.upstream.refusals > 0 && !r.isBranch():
		parent = r.anyLaptop()
	case now < r.upstream.shunUntil && !r.list.has(r.port.Self.ID) && r.port.Rand.IntN(labs+1) > labsReplaced:
		parent = r.anyLaptop()
	case now < r.upstream.shunUntil:
		parent = r.drawParent(labs, before)
	case before >= labs && r.placesAt(labs) < 1:
		parent = r.spareTheLabs(labs, before)
	case r.hasEnoughLabs():
		parent = r.drawParent(0, min(labs, before))
	}
	if parent.ID == 0 {
		parent = r.drawParent(0, before)
	}
	return parent
}

// placesAt is the share of the campus that so many homes can take as followers.
func (r *Roster) placesAt(homes int) float64 {
	return float64(followersEach*homes) / max(1, r.host.CampusSize())
}

// spareTheLabs chooses for a node that is no lab, where labs are too few for all. Only the first stand-in needs one.
func (r *Roster) spareTheLabs(labs, before int) (parent peer.Contact) {
	if !r.list.has(r.port.Self.ID) {
		parent = r.laptopAbove()
	}
	if parent.ID == 0 && (r.list.has(r.port.Self.ID) || !r.hasEnoughLabs()) {
		parent = r.drawParent(labs, before)
	}
	return parent
}

// laptopAbove is the parent of a node for which the homes have no place, unless it knows no such laptop. All members stand in one order,
// by lot, and each follows the first that it knows, so that none follow each other in a circle. About a tenth know none before them.
func (r *Roster) laptopAbove() (parent peer.Contact) {
	place := func(id ring.ID) uint64 { return gossip.Mix(uint64(id)) }
	own := place(r.port.Self.ID)
	if r.placesAt(r.list.len()) >= 2 {
		return parent
	}
	if had := r.upstream.parent; had.ID != 0 && !r.list.has(had.ID) && place(had.ID) < own {
		return had
	}
	for _, m := range r.laptops() {
		if place(m.ID) < own && m.ID != r.upstream.silent && !r.list.has(m.ID) {
			parent, own = m.Contact, place(m.ID)
		}
	}
	return parent
}

func (r *Roster) laptops() []peer.Info {
	return slices.DeleteFunc(r.host.Everybody(), func(m peer.Info) bool { return m.Campus != r.port.Self.Campus || m.Keeper || m.Stable })
}

// anyLaptop is a parent for the while that the labs have no room.
func (r *Roster) anyLaptop() peer.Contact {
	laptops := r.laptops()
	if len(laptops) == 0 {
		return peer.Contact{}
	}
	return laptops[r.port.Rand.IntN(len(laptops))].Contact
}

func (r *Roster) drawParent(fromRank, toRank int) (parent peer.Contact) {
	var highest uint64
	salt := gossip.Mix(uint64(r.port.Self.ID) + r.upstream.lot)
	for rank := fromRank; rank < toRank; rank++ {
		e := r.list.at(rank)
		if lot := gossip.Mix(uint64(e.ID) ^ salt); lot >= highest && !r.failedAsParent(e.ID) {
			parent, highest = e.Contact, lot
		}
	}
	return parent
}

// lonely reports whether the node knows no home but itself.
func (r *Roster) lonely() bool {
	return r.list.len() == 0 || r.list.len() == 1 && r.list.has(r.port.Self.ID)
}

func (r *Roster) sendPoll(now peer.Time) {
	u := &r.upstream
	p := poll{bookmark: u.bookmark, suspects: r.reportSuspects()}
	if p.epoch == 0 {
		p.serial = r.list.digest
	}
	for _, e := range r.unsettled() {
		if e.accord == owed {
			p.words = append(p.words, e.word())
		} else {
			p.offers = append(p.offers, e.word())
		}
	}
	u.sent, u.sentAt = slices.Concat(p.words, p.offers), r.list.serial
	if len(u.sent) > 0 {
		r.polls.step(now)
	}
	r.port.Send(now, u.parent, gossip.Roster, p.write)
}

// unsettled lists the entries for the next poll.
func (r *Roster) unsettled() (entries []*entry) {
	for e := range r.list.all() {
		if e.accord != agreed && len(entries) < pollSize {
			entries = append(entries, e)
		}
	}
	return entries
}

// takePage handles the parent's answer to a poll, or its news.
func (r *Roster) takePage(now peer.Time, m *gossip.Message) {
	u := &r.upstream
	p, ok := readPage(m)
	if !ok || m.From.ID != u.parent.ID {
		return
	}
	if m.Kind == gossip.RosterReply && u.tries > 0 && u.asking == gossip.Roster {
		r.endRequest(now, p.busy)
		r.endPoll(now, p)
	}
	switch {
	case p.busy:
	case p.epoch != u.bookmark.epoch || p.from > u.bookmark.serial: // news before this was lost
		u.behind = true
	case p.serial >= u.bookmark.serial:
		r.takeWords(now, p.words)
		u.bookmark, u.behind = p.bookmark, p.more
		r.trim(now)
		if !p.more && len(r.unsettled()) == 0 {
			r.heedDigest(now, p.digest)
		}
	}
	r.planRequest(now)
}

// endRequest follows the parent's answer to the request in flight.
func (r *Roster) endRequest(now peer.Time, busy bool) {
	u := &r.upstream
	u.tries, u.failures = 0, 0
	if !busy {
		if u.asking == gossip.Compare || !u.comparison.underWay { // a poll is answered even by one that will refuse to compare
			u.refusals = 0
		}
		return
	}
	rounds := 1
	if !r.port.Self.Stable {
		rounds = min(1<<min(u.refusals, longestRest), longestRest)
	}
	u.restUntil = now + r.jitter(time.Duration(rounds)*r.port.Round)
	u.parent, u.lot, u.refusals = peer.Contact{}, u.lot+1, u.refusals+1
}

func (r *Roster) jitter(d time.Duration) time.Duration {
	return d - time.Duration(r.port.Rand.Int64N(int64(d/8)))
}

func (r *Roster) endPoll(now peer.Time, p page) {
	if p.busy {
		return
	}
	u, pause := &r.upstream, max(p.pause, r.port.Round)
	if pause == calmPause && r.port.Standing == gossip.Guest {
		pause = guestPause
	}
	if pause <= calmPause { // a newcomer's parent may be one too, and soon have no room to tell it the news
		pause = min(pause, max(now-r.port.Started, calmPause/8)/2)
	}
	u.dueAt = now + r.jitter(pause)
	for _, w := range u.sent {
		if e := r.list.find(w.ID); e != nil && e.serial <= u.sentAt {
			e.accord = agreed
		}
	}
	r.noteReported()
	if p.epoch != u.bookmark.epoch {
		u.bookmark = bookmark{p.epoch, p.from}
	}
}

func (r *Roster) takeWords(now peer.Time, words []word) {
	for _, w := range words {
		switch e := r.list.find(w.ID); {
		case e != nil && e.word() == w:
			e.accord = agreed
		case e == nil || e.accord != owed:
			r.change(now, w, agreed)
		}
	}
}

func (r *Roster) planRequest(now peer.Time) {
	u := &r.upstream
	if u.tries > 0 {
		return
	}
	u.nextAt = u.dueAt
	switch unsettled := len(r.unsettled()); {
	case u.parent.ID == 0 || u.behind || u.comparison.underWay || unsettled == pollSize:
		u.nextAt = max(now, u.restUntil)
	case unsettled > 0 || r.hasSuspectsToReport() || r.needsOtherParent():
		r.pollSoon(now)
	}
}
