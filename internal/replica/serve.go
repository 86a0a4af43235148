package replica

import (
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
	"errors"
)

const (
	// maxStoring and maxChecking bound the disk work that other nodes can have this one do at once.
	maxStoring  = 64
	maxChecking = 4
	// maxStandingIn is the part of maxStoring that goes to orders which any member may give, and which
	// run at a repair's pace. The rest is kept for puts.
	maxStandingIn = 8
)

// replier answers a call. A request that is malformed, or that cannot be answered truthfully, gets no reply.
type replier func(peer.Time, message)

func (n *Node) serve(now peer.Time, from peer.Identity, kind call.Kind, body []byte, respond call.Respond) {
	reply := func(now peer.Time, m message) { respond(now, encode(m)) }
	switch kind {
	case kindAsk:
		handle(now, from, body, reply, n.serveAsk)
	case kindInquire:
		handle(now, from, body, reply, n.serveInquire)
	case kindName:
		handle(now, from, body, reply, n.serveName)
	case kindNotes:
		handle(now, from, body, reply, n.serveNotes)
	case kindLocate:
		handle(now, from, body, reply, n.serveLocate)
	case kindStore:
		handle(now, from, body, reply, n.serveStore)
	case kindSuspect:
		handle(now, from, body, reply, n.serveSuspect)
	case kindReport:
		handle(now, from, body, reply, n.serveReport)
	case kindSplit:
		handle(now, from, body, reply, n.serveSplit)
	case kindList:
		handle(now, from, body, reply, n.serveList)
	case kindCensus:
		handle(now, from, body, reply, n.serveCensus)
	case kindVouch:
		handle(now, from, body, reply, n.serveVouch)
	case kindRelay:
		handle(now, from, body, reply, n.serveRelay)
	}
}

func handle[M any, P readable[M]](now peer.Time, from peer.Identity, body []byte, reply replier,
	serve func(peer.Time, peer.Identity, M, replier),
) {
	if m, ok := decode[M, P](body); ok {
		serve(now, from, m, reply)
	}
}

func (n *Node) serveAsk(now peer.Time, from peer.Identity, q question, reply replier) {
	reply(now, n.answer(now, from, q))
}

func (n *Node) answer(now peer.Time, from peer.Identity, q question) (a answer) {
	if n.banned[q.key] {
		return a
	}
	a.offer, a.has = n.Bodies.Offer(q.key, from)
	if a.durable = a.has && n.held.Has(q.key); a.durable {
		a.others = n.readers.suggest(now, q.key, from, n.Rand)
		if q.shares {
			n.readers.note(now, q.key, from)
		}
	} else {
		a.others = n.repair.StandIns(q.key)
	}
	return a
}

// testify adds this node's standing to t, as it is at the same instant as the names in t.
func (n *Node) testify(now peer.Time, key blob.Key, t testimony, reply replier) {
	t.tag, t.standing = n.tag, n.standings.At(placement.SliceOf(key))
	n.durably(now, func(now peer.Time, synced bool) {
		if !synced { // its disk is failing: it may still offer a body, but is no witness
			t.tag, t.standing = 0, ledger.Standing{}
		}
		reply(now, t)
	})
}

func (n *Node) serveInquire(now peer.Time, from peer.Identity, q question, reply replier) {
	t := testimony{answer: n.answer(now, from, q), leads: n.leads(now, q.key)}
	if n.names.Has(q.key) {
		t.names = []blob.Key{q.key}
	}
	n.testify(now, q.key, t, reply)
}

func (n *Node) serveName(now peer.Time, from peer.Identity, q question, reply replier) {
	if !from.MayPublish || !n.mayFile(q.key, from) || !n.learnNames(now, q.key) {
		reply(now, testimony{})
		return
	}
	n.relayLater(q.key)
	n.testify(now, q.key, testimony{}, reply)
}

// mayFile keeps a putter out of other members' notes. Both halves of a put must ask it.
func (n *Node) mayFile(key blob.Key, putter peer.Identity) bool {
	return blob.MayFile(key, putter.ID, func(from blob.Key) blob.Key {
		return append(n.names.Page(from, from.Position(), 1), blob.Key{})[0]
	})
}

func (n *Node) serveNotes(now peer.Time, _ peer.Identity, q question, reply replier) {
	keys := blob.NotesPage(q.key, n.names.Page(q.key, q.key.Position(), blob.NotesPerPage))
	n.testify(now, q.key, testimony{names: keys, leads: n.leads(now, q.key)}, reply)
}

// leads are the other nodes that may know of a key, in case the asker was misled about its window.
func (n *Node) leads(now peer.Time, key blob.Key) contacts {
	slice := placement.SliceOf(key)
	window, _ := placement.Window(n.Overlay.Keepers(), slice)
	return append(n.straysFor(now, maxStraysNamed, key), contactsOf(window)...)
}

// serveLocate aims a little before the key, so that its lookup ends at another node than the asker's did.
func (n *Node) serveLocate(now peer.Time, _ peer.Identity, q question, reply replier) {
	const maxLead = 6 // nodes; most of the window is still the key's
	gap := float64(1<<64) / max(n.Overlay.Population(), peer.WindowSize)
	target := placement.SliceOf(q.key).Start() - ring.ID(n.Rand.Float64()*maxLead*gap)
	n.Overlay.Lookup(now, target, true, func(now peer.Time, found peer.Found) {
		reply(now, contactsOf(found.Window))
	})
}

// serveStore is a holder's side of a put.
func (n *Node) serveStore(now peer.Time, from peer.Identity, o order, reply replier) {
	switch {
	case !o.standIn && !(from.MayPublish && n.mayFile(o.key, from)):
		reply(now, refusedNoRight)
	case n.banned[o.key]:
		reply(now, refusedBanned)
	case !n.duty.role.Keeper:
		reply(now, refusedNotKeeper)
	case n.storing >= maxStoring, o.standIn && n.storing >= maxStandingIn:
		reply(now, refusedBusy)
	default:
		store := n.store
		if o.standIn && !n.names.Has(o.key) {
			store = n.storeIfNamed
		}
		n.storing++
		store(now, o, from.Contact, func(now peer.Time, result receipt) {
			n.storing--
			reply(now, result)
		})
	}
}

// storeIfNamed stands in from beyond a blob's window. Any member may ask that, so another must know the name.
func (n *Node) storeIfNamed(now peer.Time, o order, asker peer.Contact, done func(peer.Time, receipt)) {
	if n.crowded() { // its room is for its own windows
		done(now, refusedNoRoom)
		return
	}
	named := false
	n.survey(now, now+searchLimit, kindInquire, o.key, func(_ peer.Time, t testimony, reply call.Reply) {
		named = named || len(t.names) > 0 && reply.From.ID != asker.ID
	}, func(now peer.Time, _ error) {
		if named {
			n.store(now, o, asker, done)
		} else {
			done(now, refusedNoRight)
		}
	})
}

func (n *Node) store(now peer.Time, o order, publisher peer.Contact, done func(peer.Time, receipt)) {
	if n.held.Has(o.key) {
		n.repair.Keep(o.key)
		n.check(o.key, func(now peer.Time, sound bool) {
			if sound {
				done(now, granted)
			} else {
				n.store(now, o, publisher, done)
			}
		})
		return
	}
	// An offer goes down a whole line of full keepers, and each would call all the sources, dead ones too.
	if used, limit := n.Bodies.Space(); o.standIn && o.size > limit-used {
		done(now, refusedNoRoom)
		return
	}
	purpose, sources := ForRepair, o.sources
	if !o.standIn {
		purpose, sources = ForPut, append(sources, publisher)
	}
	n.fetchCopy(now, o.key, purpose, sources, func(now peer.Time, _ int64, err error) {
		switch {
		case err == nil:
			done(now, granted)
		case errors.Is(err, ErrNoRoom):
			done(now, refusedNoRoom)
		default:
			done(now, refusedNoBody)
		}
	})
}

// check hashes a copy again. After an unsound verdict the copy no longer counts as held.
func (n *Node) check(key blob.Key, done func(now peer.Time, sound bool)) {
	n.Bodies.Check(key, func(now peer.Time, sound bool) {
		if !sound {
			n.Lost(now, key)
		}
		done(now, sound && n.held.Has(key))
	})
}

// checkForPeer is check, unless too many are running.
func (n *Node) checkForPeer(now peer.Time, key blob.Key, done func(now peer.Time, sound bool)) {
	if n.checking >= maxChecking {
		done(now, false)
		return
	}
	n.checking++
	n.check(key, func(now peer.Time, sound bool) {
		n.checking--
		done(now, sound)
	})
}

func (n *Node) serveSuspect(now peer.Time, _ peer.Identity, q question, reply replier) {
	n.checkForPeer(now, q.key, func(now peer.Time, _ bool) { reply(now, granted) })
}
