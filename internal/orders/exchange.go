package orders

import (
	"slices"

	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// An exchange is a search for a span in which the asker has no orders and its partner has some.
//
// The asker sends a ladder. The partner names the first rung in which it has other orders, and no fewer. One of those
// must be new to the asker, and the same then holds for some part of that rung. So the asker splits it and asks again,
// and every search between honest nodes ends in a new order. A partner that has fewer asks in turn, until it has not.
// Nothing is begun that need not bring news, so nodes that agree are quiet.

const (
	// pageCost is the IP bytes of a full page and the ask for it, and as much again, so that a download leaves room for
	// the ring's gossip.
	pageCost = 2*peer.MaxDatagram + 1000
	// cheapRung is as many orders as are hashed in the time of one signature's check.
	cheapRung = 1024
)

type pendingAsk struct {
	nonce    uint32
	to       peer.Contact
	sentAt   peer.Time
	ladder   ladder
	whole    bool // the ladder is of the whole book
	follows  bool // as in ask
	promised bool // the partner has shown, or said, that it has more
	download bool // it is for the span that the node is fetching page by page
	probe    bool // it is for the holes below one that was just filled
	induced  bool // the partner began this exchange
	repeat   bool
	peek     bool // it is for the newest takedowns, amid other orders
}

// hasRoom reports whether the ceiling allows for a full page of a span. If not, orders go one at a time, and seldom:
// they never stop. Old takedowns leave room for news.
func (g *Gossip) hasRoom(now peer.Time, s span) bool {
	priority := upkeep.Ring
	if g.book.isOld(s) {
		priority = upkeep.Holders
	}
	listsAreComing := now < g.lists.newUntil && !s.ofTakedowns() // one's sheets must not hold up the order for the next
	return listsAreComing || g.config.Ceiling.FitsAnswer(now, priority, pageCost)
}

// mayHurry reports whether the node may ask more often than in a calm.
func (g *Gossip) mayHurry(now peer.Time) bool { return g.maySearch(now, span{bottom, top}) }

func (g *Gossip) maySearch(now peer.Time, s span) bool {
	forNews := !g.book.isOld(s) && g.config.Ceiling.Fits(now, upkeep.Ring, peer.MaxDatagram) // answers leave room for that
	return forNews || g.hasRoom(now, s) || g.pace.haste.Allows(now)
}

// charge counts bytes. Those that another node has caused cannot overdraw the ceiling.
func (g *Gossip) charge(now peer.Time, bytes int, induced bool) {
	if induced && !g.config.Ceiling.FitsAnswer(now, upkeep.Ring, bytes) {
		g.config.Ceiling.Shut(func() { g.config.Ceiling.Charge(now, bytes) })
	} else {
		g.config.Ceiling.Charge(now, bytes)
	}
}

// isLarge reports whether an order takes down many keys or expels many members, and so may fill a page by itself.
func isLarge(o member.Order) bool {
	return o.IsTakedown() && len(o.Keys()) > 1 || len(o.About()) > recent
}

// chargeAsk counts the bytes of an ask of this node's, or of its answer.
func (g *Gossip) chargeAsk(now peer.Time, a pendingAsk, bytes int) {
	if !g.hasRoom(now, a.ladder[0].span) && !a.download && g.pace.haste.Allows(now) {
		g.pace.haste.Spend(now, bytes)
	}
	g.charge(now, bytes, a.induced)
}

// ask sends a ladder, or that of the whole book if there is none.
func (g *Gossip) ask(now peer.Time, a pendingAsk) {
	if len(g.asks) == maxAsks {
		g.giveUpOn(max(0, slices.IndexFunc(g.asks, func(a pendingAsk) bool { return !a.promised })))
	}
	if a.whole = a.ladder == nil; a.whole {
		a.ladder, a.peek = g.book.ladder(), false
	}
	a.nonce, a.sentAt = g.config.Rand.Uint32(), now
	g.asks = append(g.asks, a)
	g.expect(a.to.ID)
	g.chargeAsk(now, a, g.config.Sender.Send(now, a.to, ask{nonce: a.nonce, follows: a.follows, tight: !g.hasRoom(now, a.ladder[0].span), ladder: a.ladder}.encode()))
}

// giveUpOn stops waiting for an ask. Its answer is taken all the same.
func (g *Gossip) giveUpOn(i int) {
	a := g.asks[i]
	a.download = false // which goes on without it
	g.asks, g.overdue = slices.Delete(g.asks, i, i+1), append(g.overdue[max(0, len(g.overdue)+1-maxOverdue):], a)
}

// expire gives up on the asks that got no answer. A search that is on the track of news outlives one lost datagram.
func (g *Gossip) expire(now peer.Time) {
	for len(g.asks) > 0 && now-g.asks[0].sentAt > g.stretch(askLife) {
		a := g.asks[0]
		if g.giveUpOn(0); a.promised && !a.repeat && !a.download && g.mayHurry(now) {
			if a.repeat = true; a.whole {
				a.ladder = nil
			}
			g.ask(now, a)
		}
	}
	g.overdue = slices.DeleteFunc(g.overdue, func(a pendingAsk) bool { return now-a.sentAt > staleAfter })
}

// askInTurn asks a node that has spoken first.
func (g *Gossip) askInTurn(now peer.Time, speaker peer.Contact) {
	if !g.awaits(speaker.ID) && len(g.asks) < maxAsks/2 && g.mayHurry(now) {
		g.ask(now, pendingAsk{to: speaker, follows: true, induced: true})
	}
}

func (g *Gossip) awaits(id ring.ID) bool { return awaits(g.asks, id) }

func awaits(asks []pendingAsk, id ring.ID) bool {
	return slices.ContainsFunc(asks, func(a pendingAsk) bool { return a.to.ID == id })
}

// Receive implements peer.Layer.
func (g *Gossip) Receive(now peer.Time, from peer.Identity, message []byte) {
	g.notice(now)
	defer g.vet(now)
	r := wire.NewReader(message)
	switch kind := r.U8(); kind {
	case kindAsk, kindShortAsk:
		if a := readAsk(r); r.OK() {
			a.isShort = kind == kindShortAsk
			g.answer(now, from.Contact, a)
		}
	case kindAbout:
		if q := readMemberQuery(r); r.OK() {
			g.answerAbout(now, from.Contact, q)
		}
	case kindQuery:
		if q := readQuery(r); r.OK() {
			g.clientBytes += int64(from.Cost + g.answerQuery(now, from.Contact, q))
			return
		}
	case kindPage:
		if p := readPage(r); r.OK() && (g.receivePage(now, from, p) || g.receiveShort(now, from, p) || g.receiveAbout(now, from, p) || g.receiveVerdict(now, from, p)) {
			return
		}
	case kindSheet:
		if g.receiveSheet(now, from, r.Rest()) {
			return
		}
	case kindWant:
		if key := readKey(r); r.OK() {
			g.answerWant(now, from.Contact, key)
		}
	case kindNotice:
		g.receiveNotice(now, r)
	case kindLater:
		g.lists.expectMore(now)
	case kindProof:
		if asked := g.receiveProof(now, r.Rest()); asked {
			g.clientBytes += int64(from.Cost)
			return
		}
	case kindIsWhole:
		if key := readKey(r); r.OK() {
			g.answerIsWhole(now, from.Contact, key)
		}
	case kindWhole:
		if key := readKey(r); r.OK() {
			g.receiveWhole(now, from.ID, key)
		}
	}
	g.charge(now, from.Cost, true)
}

func (g *Gossip) newPage(now peer.Time, nonce uint32, to ring.ID) page {
	return page{nonce: nonce, informed: g.Informed(now), lacking: g.downloading() || g.catchUp.members.isBehind, crowded: g.book.isCrowded() || g.catchUp.members.isBehind, has: g.book.takedowns(), lead: g.leadFor(to)}
}

func (g *Gossip) answer(now peer.Time, asker peer.Contact, a ask) {
	p, lacks := g.newPage(now, a.nonce, asker.ID), false
	if p.rung = len(a.ladder); a.isShort {
		p.informed, p.lacking = g.Briefed(now), !g.vouchesForTakedowns(now)
	}
	for i, theirs := range a.ladder {
		b := g.bookFor(theirs.span, a.isShort)
		mine := b.in(theirs.span)
		same, known := false, true
		if len(mine) == theirs.count {
			same, known = g.matches(now, b, theirs)
		}
		if same && p.agreed == i {
			p.agreed++
		}
		if !same && known && len(mine) >= theirs.count && i < p.rung {
			p.rung = i
		}
		_, hasCut := b.find(theirs.low)
		lacks = lacks || !same && len(mine) <= theirs.count || !hasCut && theirs.low != middle && theirs.low != bottom
	}
	if p.rung < len(a.ladder) && a.ladder[p.rung].count == 0 {
		most := maxPageOrders
		// One that is catching up keeps its room for that, or an eager asker could use it all up.
		if a.tight || !g.hasRoom(now, a.ladder[p.rung].span) || !g.isAt(informed) && g.downloading() {
			most = 1
		}
		p.orders, p.more = g.bookFor(a.ladder[p.rung].span, a.isShort).page(a.ladder[p.rung:], most)
		if most == 1 && slices.ContainsFunc(p.orders, isLarge) {
			if g.pace.trickle.Allows(now) {
				g.pace.trickle.Spend(now, len(p.orders[0].Marshal()))
			} else {
				p.orders, p.more = nil, true
			}
		}
	}
	g.charge(now, g.config.Sender.Send(now, asker, p.encode()), true)
	if lacks && !a.follows {
		g.askInTurn(now, asker)
	}
}

// matches reports whether this node has the very same rung, unless it has hashed too much for others to find out.
func (g *Gossip) matches(now peer.Time, b *book, theirs rung) (same, known bool) {
	if mine, ok := b.summed(theirs.span); ok {
		return mine == theirs, true
	}
	if theirs.count > cheapRung {
		if !g.pace.hashing.Allows(now) {
			return false, false
		}
		g.pace.hashing.Spend(now, theirs.count)
	}
	return b.rung(theirs.span) == theirs, true
}

// take submits a page's orders, and returns those that are new. It stops at a forgery.
func (g *Gossip) take(now peer.Time, orders []member.Order, tell bool) (news []member.Order, genuine bool) {
	for _, order := range orders {
		if g.book.has(order) {
			continue
		}
		if !g.learn(now, order, tell) {
			return news, false
		}
		if isLarge(order) { // A node that is handed such orders by the operator has no more to wait for.
			g.fetch.slowUntil = now + slowLife
		}
		news = append(news, order)
	}
	return news, true
}

// receivePage reports whether the page answers an ask.
func (g *Gossip) receivePage(now peer.Time, from peer.Identity, p page) bool {
	isAnswered := func(a pendingAsk) bool { return a.nonce == p.nonce && a.to.ID == from.ID }
	among := &g.asks
	if !slices.ContainsFunc(g.asks, isAnswered) {
		among = &g.overdue
	}
	i := slices.IndexFunc(*among, isAnswered)
	if i < 0 {
		return false
	}
	asked := (*among)[i]
	backlog := p.more || asked.download && asked.ladder[0].ofTakedowns() // which is no rumour
	learnt, genuine := g.take(now, p.orders, !backlog)
	news := 0
	for _, order := range learnt {
		news += len(order.Marshal())
		if order.Kind == member.TakedownList {
			g.askForMoreSheets(now, from.Contact, g.lists.all[order.Key()])
		}
	}
	if g.chargeAsk(now, asked, from.Cost); !genuine {
		// The ask stays open, and unanswerable, so that a forger is not soon asked again: each forgery costs a signature check.
		(*among)[i].nonce, (*among)[i].promised = g.config.Rand.Uint32(), false
		return true
	}
	*among = slices.Delete(*among, i, i+1)
	if news > 0 && p.more && p.has > g.book.takedowns()+recent { // it has shown that, and the next page may wait long for room
		g.fetch.backlogUntil = now + slowLife
	}
	g.noteLeads(now, from.Contact, p)
	g.noteAnswer(now, from, asked, p)
	g.noteBacklog(now, from.Contact, asked, p)
	// A download ends here unless this page shows that there is more. A partner that is itself behind is no judge of that.
	if asked.download && (p.informed && !p.lacking || p.rung < len(asked.ladder) || !g.isPatient(now)) {
		g.fetch.missing = span{}
		g.catchUp.all.reopen(now)
	}
	next := pendingAsk{to: asked.to, follows: true, promised: true, induced: asked.induced, peek: asked.peek}
	switch {
	case p.rung >= len(asked.ladder) && asked.probe && !g.downloading() && g.mayHurry(now):
		next.promised = false
		g.ask(now, next)
	case p.rung >= len(asked.ladder):
	case asked.ladder[p.rung].count > 0:
		s := asked.ladder[p.rung].span
		if asked.download {
			g.fetch.missing = s
		} else if asked.whole && s.low == bottom && (g.downloading() || g.canWait() && (!g.maySearch(now, s) || g.searching(now))) {
			break
		} else if asked.whole && s.low == middle && p.crowded && g.fetchesMembers() { // the search would end in the download's span
			break
		}
		// A partner that keeps saying so, and gives nothing, holds the node up only for a while.
		next.download, next.promised = asked.download, g.isPatient(now)
		next.ladder = g.book.split(s)
		g.ask(now, next)
	case p.more && len(p.orders) == 0: // the partner has no room for a large order
		if s := asked.ladder[p.rung].span; (s.ofTakedowns() || p.crowded) && g.believes(now) {
			g.download(now, next, s, 0)
		}
	case news > 0 && p.more && g.overtakes(asked) && g.mayHurry(now):
		g.ask(now, next)
	case news > 0 && p.more:
		g.download(now, next, span{asked.ladder[p.rung].low, placeOf(p.orders[0])}, news)
	case slices.ContainsFunc(learnt, isLarge) && asked.ladder[p.rung].ofTakedowns() && !g.downloading() && asked.ladder[p.rung].low != bottom && g.hasRoom(now, asked.ladder[p.rung].span):
		// Queries leave a large takedown full of holes. To look just below the last is far cheaper than a search for each.
		next.probe, next.ladder = true, g.book.gapsBelow(asked.ladder[p.rung].low)
		g.ask(now, next)
	case (news > 0 || !asked.follows) && (!g.downloading() && !g.canWait() || (!g.downloading() || news > 0 && g.overtakes(asked)) && g.mayHurry(now)):
		next.promised = news > 0
		g.ask(now, next)
	}
	g.peek(now, asked, p, news > 0)
	if asked.download && !g.downloading() && !g.isAt(informed) {
		g.pace.nextAsk = now
	}
	g.notice(now)
	return true
}

// noteAnswer takes what an answer shows of how far the node has caught up.
func (g *Gossip) noteAnswer(now peer.Time, from peer.Identity, asked pendingAsk, p page) {
	if asked.whole && p.rung >= len(asked.ladder) {
		g.reach.comparedAt = max(g.reach.comparedAt, asked.sentAt)
	}
	if asked.sentAt < g.reach.awakeSince {
		return
	}
	g.noteReach(now, asked)
	if asked.whole && p.informed && asked.agreesOnOthers(p) {
		g.catchUp.others.witness(now, from)
	}
	if asked.whole && p.informed && p.agreed >= len(asked.ladder) {
		g.catchUp.all.witness(now, from)
	}
}

func (g *Gossip) noteReach(now peer.Time, answered pendingAsk) {
	g.heard(now)
	g.noteTrip(now, now-answered.sentAt)
	if !g.isAt(informed) {
		g.catchUp.debts[answered.to.ID] = memberDebt{debt: settled}
	}
}

// agreesOnOthers reports whether the answer to a whole ladder shows just the same orders, but for the takedowns.
func (a pendingAsk) agreesOnOthers(p page) bool {
	return p.agreed >= len(a.ladder) || a.ladder[p.agreed].ofTakedowns()
}

// hidesTakedowns reports whether an answer shows other orders that take more than one exchange to fetch.
func (a pendingAsk) hidesTakedowns(p page) bool {
	return p.rung < len(a.ladder) && !a.ladder[p.rung].ofTakedowns() && (p.more || a.ladder[p.rung].count > 0)
}

// peek asks for the newest takedowns alone. A partner names only the first rung that differs, so a backlog of other orders hides them.
func (g *Gossip) peek(now peer.Time, asked pendingAsk, p page, hadNews bool) {
	short := p.has - g.book.takedowns()
	gap := calmPeriod // as many takedowns need not be the same ones
	if short > 0 {
		gap = pulse
	}
	if asked.hidesTakedowns(p) && p.has > 0 && now-g.pace.peekedAt >= gap || asked.peek && hadNews && short > 0 && short <= recent {
		g.pace.peekedAt = now
		newest := slices.DeleteFunc(slices.Clone(g.book.ladder()), func(r rung) bool { return !r.ofTakedowns() || r.count > 2*recent })
		g.ask(now, pendingAsk{to: asked.to, ladder: newest, follows: true, induced: asked.induced, peek: true})
	}
}

// download goes on with a span of which a page has come. The node fetches one at a time, the other kinds before takedowns.
// It keeps to a partner only while half of each page is new, or that could keep it from all others with one order at a time.
func (g *Gossip) download(now peer.Time, next pendingAsk, rest span, news int) {
	if g.downloading() && (rest.ofTakedowns() || !g.fetch.missing.ofTakedowns()) || rest.low.compare(rest.high) >= 0 {
		return
	}
	g.asks = slices.DeleteFunc(g.asks, func(a pendingAsk) bool { return a.download })
	g.fetch.missing, g.fetch.resumeAt, g.catchUp.all.witnesses = rest, now+g.stretch(resumeAfter), nil
	if news >= pageRoom/2 && g.hasRoom(now, rest) {
		next.download, next.ladder = true, g.book.split(rest)
		g.ask(now, next)
	}
}

// overtakes reports whether an ask was for orders that go before the download.
func (g *Gossip) overtakes(a pendingAsk) bool { return g.downloading() && !a.download }

// searching reports whether a search among the takedowns is under way, and likely to bring some. A second would find the same.
func (g *Gossip) searching(now peer.Time) bool {
	return g.isPatient(now) && slices.ContainsFunc(g.asks, func(a pendingAsk) bool {
		return a.ladder[0].ofTakedowns() && now-a.sentAt < eagerPeriod
	})
}

// downloading reports whether the node knows of a span in which it lacks orders.
func (g *Gossip) downloading() bool { return g.fetch.missing != span{} }

// resume has some other partner go on with a download that has paused, or whose page was lost.
func (g *Gossip) resume(now peer.Time) {
	if !g.downloading() || now < g.fetch.resumeAt {
		return
	}
	if partner, ok := g.partner(now); ok {
		g.asks = slices.DeleteFunc(g.asks, func(a pendingAsk) bool { return a.download })
		g.fetch.resumeAt = now + g.stretch(resumeAfter)
		g.ask(now, pendingAsk{to: partner, ladder: g.book.split(g.fetch.missing), follows: true, download: true})
	}
}
