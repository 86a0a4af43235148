package roster

import (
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
	// guestPause keeps a firewall open for the parent's news.
	guestPause = 25 * time.Second
	// slowestPace is that of a node that has no room.
	slowestPace = 3 * time.Second
	// slowestRetry is the pace of a node that reaches nobody.
	slowestRetry = 10 * time.Second
)

type upstream struct {
	parent     peer.Contact
	lot        uint64  // is drawn again when the parent has no room
	copiedFrom ring.ID // whose the bookmark is
	bookmark   bookmark
	copying    bool // the parent has more pages
	informed   bool // the node has once had all of another's copy, or has found that nobody has one

	polledAt, pollAt peer.Time
	restUntil        peer.Time // news brings no poll before
	tries            int       // of the poll in flight
	sent             []word    // in that poll
	sentAt           uint32    // this node's serial when it left

	failures  int // parents in a row that were silent
	shunUntil peer.Time
}

// pollSoon brings the next poll forward, unless one is in flight.
func (r *Roster) pollSoon(now peer.Time) {
	if u := &r.upstream; u.tries == 0 {
		u.pollAt = min(u.pollAt, max(r.polls.next(now), u.restUntil))
		r.port.WakeAt(u.pollAt)
	}
}

// follow polls, if it is time to.
func (r *Roster) follow(now peer.Time) {
	u := &r.upstream
	defer func() { r.port.WakeAt(u.pollAt) }()
	if now < u.pollAt {
		return
	}
	if u.tries == parentTries || u.tries > 0 && r.lonely() && len(r.strangers) > 0 {
		r.giveUpParent(now)
	}
	// Its followers may have used up its share, but it has nothing for them unless it polls.
	if !r.takeTurn(now, len(r.owedWords())) && now-u.polledAt < slowestPace {
		u.pollAt, u.restUntil = now+r.port.Round/2, now+r.port.Round/2
		return
	}
	if u.tries == 0 && !u.copying {
		u.parent = r.chooseParent(now)
	}
	if u.parent.ID == 0 {
		r.beRoot(now)
		return
	}
	r.sendPoll(now)
}

func (r *Roster) giveUpParent(now peer.Time) {
	u := &r.upstream
	if s := r.suspect(now, u.parent.ID); s != nil {
		s.failedAsParent = true
	}
	u.tries, u.copying, u.failures = 0, false, u.failures+1
	if u.failures%(2*silentParents) == silentParents {
		u.shunUntil = now + shunTime
	} else if u.failures%(2*silentParents) == 0 {
		u.shunUntil = now
	}
}

// beRoot is the turn of a node that has no parent, and so owes nobody any news.
func (r *Roster) beRoot(now peer.Time) {
	r.settle(r.list.serial, ^buckets(0))
	r.upstream.bookmark, r.upstream.copiedFrom, r.upstream.pollAt = bookmark{}, 0, now+calmPause
	if r.list.rank(r.port.Self.ID) > 0 { // those before it are only suspected
		r.upstream.pollAt = now + r.port.Round
	}
}

// settle has some buckets' entries up to a serial count as agreed.
func (r *Roster) settle(serial uint32, in buckets) {
	for e := range r.list.all() {
		if e.serial <= serial && in.has(e.ID) {
			e.accord = agreed
		}
	}
}

// chooseParent draws by lot among the homes that rank before this node (rendezvous hashing), so that followers are spread evenly
// and seldom move. A node that knows no home takes its first copy from any member of the campus.
func (r *Roster) chooseParent(now peer.Time) peer.Contact {
	if r.lonely() {
		return r.nextStranger(now, peer.Never)
	}
	labs, before := len(r.list.byPost[lab]), r.list.rank(r.port.Self.ID)
	var parent peer.Contact
	if now < r.upstream.shunUntil {
		parent = r.drawParent(labs, before)
	} else if r.hasEnoughLabs() {
		parent = r.drawParent(0, min(labs, before))
	}
	if parent.ID == 0 {
		parent = r.drawParent(0, before)
	}
	return parent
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
	p := poll{bookmark: u.bookmark, words: r.owedWords(), suspects: r.reportSuspects()}
	if u.copying || u.parent.ID != u.copiedFrom {
		p.digest = &r.list.digest
	}
	u.tries, u.sent, u.sentAt = u.tries+1, p.words, r.list.serial
	u.pollAt = now + min(r.port.Patience(r.port.Self.Campus)<<min(u.failures/silentParents, 8), slowestRetry)
	u.polledAt = now
	if len(p.words) > 0 {
		r.polls.step(now)
	}
	r.port.Send(now, u.parent, gossip.Roster, p.write)
}

func (r *Roster) owedWords() (words []word) {
	for e := range r.list.all() {
		if e.accord == owed && len(words) < pollSize {
			words = append(words, e.word())
		}
	}
	return words
}

// takePage handles the parent's answer to a poll, or its news.
func (r *Roster) takePage(now peer.Time, m *gossip.Message) {
	u := &r.upstream
	p, ok := readPage(m)
	answers := m.Kind == gossip.RosterReply
	if !ok || m.From.ID != u.parent.ID || answers && u.tries == 0 {
		return
	}
	if answers {
		r.takeAnswer(now, p)
	}
	switch {
	case p.busy:
		return
	case p.epoch != u.bookmark.epoch || p.from > u.bookmark.serial: // news before this was lost
		r.pollSoon(now)
		return
	case p.serial >= u.bookmark.serial:
		r.takeWords(now, p)
	}
	switch owed := len(r.owedWords()); {
	case u.tries > 0:
	case u.copying || owed == pollSize:
		u.pollAt = max(now, u.restUntil)
	case owed > 0 || r.hasSuspectsToReport() || r.needsOtherParent():
		r.pollSoon(now)
	}
}

// takeAnswer ends the poll in flight.
func (r *Roster) takeAnswer(now peer.Time, p page) {
	u := &r.upstream
	u.tries, u.failures = 0, 0
	pause := max(p.pause, r.port.Round)
	if pause == calmPause && r.port.Standing == gossip.Guest {
		pause = guestPause
	}
	u.pollAt = now + pause - time.Duration(r.port.Rand.Int64N(int64(pause/8)))
	if p.busy {
		u.restUntil, u.copying, u.lot = u.pollAt, false, u.lot+1
		return
	}
	for _, w := range u.sent {
		if e := r.list.find(w.ID); e != nil && e.serial <= u.sentAt {
			e.accord = agreed
		}
	}
	r.noteReported()
	if p.epoch != u.bookmark.epoch {
		u.bookmark, u.copiedFrom = bookmark{epoch: p.epoch}, u.parent.ID
		r.regard(agreed, unconfirmed)
	}
	if p.same != 0 {
		r.settle(u.sentAt, p.same)
	}
}

func (r *Roster) takeWords(now peer.Time, p page) {
	u := &r.upstream
	for _, w := range p.words {
		switch e := r.list.find(w.ID); {
		case e != nil && e.word() == w:
			e.accord = agreed
		case e == nil || e.accord != owed:
			r.change(now, w, agreed)
		}
	}
	u.bookmark, u.copying = p.bookmark, p.more
	if u.copying {
		return
	}
	u.informed = true
	r.regard(unconfirmed, owed) // the parent has never heard of these
	r.trim(now)
}

// needsOtherParent reports whether the latest changes have shown that the node cannot stay with its parent until the next poll.
func (r *Roster) needsOtherParent() bool {
	if r.lonely() {
		return len(r.strangers) > 0
	}
	return r.list.rank(r.upstream.parent.ID) >= r.list.rank(r.port.Self.ID)
}

// regard changes how the homes of one accord stand with the parent.
func (r *Roster) regard(was, is accord) {
	for rank := range r.list.len() {
		if e := r.list.at(rank); e.accord == was {
			e.accord = is
		}
	}
}
