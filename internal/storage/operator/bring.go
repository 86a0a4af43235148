package operator

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// Restored keepers do not know who has kept their keys since the backup, and their epochs may have overtaken that one's.
// So under a vouch a former keeper brings them its records, whatever the histories say:
// at a call-up, and whenever it may have missed one.

// A receipt answers rpc.Bring. With neither flag, the keeper is still pulling, or wants the prints of some lots.
type receipt struct {
	taken, refused bool
	wanted         keyset.Bits
}

func (m receipt) Write(w *wire.Writer) {
	w.Flags(m.taken, m.refused)
	w.Raw(m.wanted)
}

func (m *receipt) Read(r *wire.Reader) {
	r.Flags(&m.taken, &m.refused)
	m.wanted = r.Rest()
}

const (
	// bringTries is how often a list may fail to take some records, before it counts as out of reach.
	bringTries   = peer.WindowSize / 2
	pullPatience = budget.Settle / 2
	// maxPulled is the former keepers of twenty views.
	maxPulled = 1024
)

// bringForCallUp calls done after the next round of bringing, which is then vital: heirs have their votes once it is over.
func (o *Operator) bringForCallUp(now peer.Time, done func(peer.Time)) {
	o.vitalRound = o.join(now, &o.bringing, 0, done)
}

// A walk is what is left of a node's way round the ring. Each begins at its own id, or all would look up the same partition.
type walk struct {
	from partition.ID
	left int // partitions
}

func (o *Operator) newWalk() walk { return walk{partition.At(o.Self.ID), partition.Everything.Len()} }

// at leaves out all before a partition.
func (w walk) at(first partition.ID) walk { return walk{first, w.left - int(first-w.from)} }

// past leaves out all up to a partition.
func (w walk) past(last partition.ID) walk { return walk{last + 1, w.left - int(last-w.from) - 1} }

// nextUnkept finds a walk's next partition that this node has records of, though it is not on the list.
func (o *Operator) nextUnkept(w walk) (first partition.ID, has bool) {
	if first, has = o.firstUnkept(w.from); !has {
		first, has = o.firstUnkept(0)
	}
	return first, has && int(first-w.from) < w.left
}

// bringOn has the keepers pull this node's records of all that it does not keep, on the rest of a walk.
func (o *Operator) bringOn(now peer.Time, w walk, tries int, done func(peer.Time)) {
	first, has := o.nextUnkept(w)
	if !has {
		done(now)
		return
	}
	o.findTaker(now, first, tries, func(now peer.Time, span partition.Span, to peer.Contact) {
		next := func(now peer.Time, m receipt, reply rpc.Reply) {
			if m.taken {
				o.lastTaker = to.ID
			} else if !reply.OK || m.refused {
				o.Directory.Mistrust(to.ID)
				tries++
			}
			if tries == bringTries {
				o.unsureUntil = now + budget.Refresh
			}
			if rest := w.at(first); !m.taken && tries < bringTries {
				o.Alarms.Set(now+budget.Call/2, func(now peer.Time) { o.bringOn(now, rest, tries, done) })
			} else {
				o.bringOn(now, rest.past(span.Last), 0, done)
			}
		}
		switch {
		case to.ID == 0:
			next(now, receipt{}, rpc.Reply{})
		case o.bringing.ended < o.vitalRound:
			o.bring(now, to, span, upkeep.Vital, next)
		default:
			o.bring(now, to, span, upkeep.Absence, next)
		}
	})
}

// findTaker picks a keeper for the records of a span that begins at a partition, or nobody. Any will do, since it passes on what it lacked.
// A keeper's first try is the cheapest. A laptop may reach only a few keepers, so it always asks for the whole list.
// So does a call-up, since each leader must have its records before that ends, and a remembered span may have two leaders by now.
// Under a standing vouch it is therefore the leaders that need the receipts.
func (o *Operator) findTaker(now peer.Time, first partition.ID, tries int, done func(peer.Time, partition.Span, peer.Contact)) {
	fromList := func(now peer.Time, span partition.Span, keepers []peer.Info) {
		if len(keepers) == 0 { // its lookups may all end behind a cut
			keepers, span = o.membersInReach(now, first), o.Index.In(partition.Span{First: first, Last: partition.Everything.Last})[0].Span
		}
		switch last := slices.IndexFunc(keepers, func(k peer.Info) bool { return k.ID == o.lastTaker }); {
		case len(keepers) == 0:
			done(now, span, peer.Contact{})
		case last >= 0 && tries == 0:
			done(now, span, keepers[last].Contact)
		default:
			done(now, span, neighbours.LeaderOf(keepers[tries%len(keepers):]).Contact)
		}
	}
	askForList := func(now peer.Time) { o.Ceiling.Bill(func() { o.Directory.Range(now, first, fromList) }) }
	if tries > 0 || !o.Role.Current().Keeper || o.bringing.ended < o.vitalRound || o.Index.Orders.Standing {
		askForList(now)
		return
	}
	o.Directory.SomeKeeper(now, first, func(now peer.Time, span partition.Span, keeper peer.Contact, found bool) {
		if found {
			done(now, span, keeper)
		} else {
			askForList(now)
		}
	})
}

// offerOf is a report of keys alone.
func (o *Operator) offerOf(span partition.Span, priority upkeep.Priority) report.Report {
	m := report.Of(o.Index, o.Role, span, nil)
	if m.Priority = priority; m.Span != span { // its histories were too many, and it is to have none
		m.Span, m.Keys = span, o.Index.Digest(span.Arc(), keyset.KeysAlone)
	}
	return m.OfKeysAlone()
}

// passOn answers for records that this keeper has taken once their leader has them too, if that is in reach. It is the leader that counts the heirs.
func (o *Operator) passOn(now peer.Time, theirs *report.Report, respond rpc.Respond) {
	own := o.Role.Ranges().At(theirs.Span.First)
	if own == nil || neighbours.LeaderOf(own.Keepers).ID == o.Self.ID || placement.Includes(own.Keepers, theirs.Member.ID) {
		respond(now, receipt{taken: true})
		return
	}
	rpc.Call(o.Calls, now, neighbours.LeaderOf(own.Keepers).Contact, rpc.Bring, o.offerOf(theirs.Span, theirs.Priority), func(now peer.Time, m receipt, reply rpc.Reply) {
		respond(now, receipt{taken: m.taken || m.refused || !reply.OK})
	})
}

// membersInReach lists the others of a partition's last configuration whose addresses this node has.
func (o *Operator) membersInReach(now peer.Time, p partition.ID) (keepers []peer.Info) {
	for _, m := range o.Index.Vote(p).History.Current().Members {
		if addr, _ := o.Directory.Address(now, m.ID); addr.IsValid() && m.ID != o.Self.ID {
			keepers = append(keepers, peer.Info{Contact: peer.Contact{ID: m.ID, Addr: addr}})
		}
	}
	return keepers
}

// firstUnkept finds the next partition that this node has records of, though it is not on the preference list.
func (o *Operator) firstUnkept(from partition.ID) (partition.ID, bool) {
	for record := range o.Index.From(keyset.FirstAt(from.Start()), ring.Whole.Last) {
		p := partition.Of(record.Key)
		own := o.Role.Ranges().At(p)
		if own == nil || own.Last == partition.Everything.Last {
			return p, own == nil
		}
		return o.firstUnkept(own.Last + 1)
	}
	return 0, false
}

// pulled stands for keys that this node has had since its index got that serial. To search for the difference again would be dear.
type pulled struct {
	keys   keyset.Digest
	serial uint32
}

// serveBring gives a member no more say than rpc.Publish does.
func (o *Operator) serveBring(now peer.Time, from peer.Identity, body rpc.Raw, respond rpc.Respond) {
	namesNobody := func(partition.ID) *quorum.Known { return new(quorum.Known) } // an offer has no histories
	theirs, ok := report.Read(body, from, namesNobody, nil)
	lots, lotsOK := readLots(body, theirs)
	if !ok || !lotsOK || !o.Keeps(theirs.Span.First) || !o.Keeps(theirs.Span.Last) {
		respond(now, receipt{refused: true})
		return
	}
	switch wanted, sufficient := o.checkLots(from.ID, theirs.Span, lots); {
	case wanted != nil:
		respond(now, receipt{wanted: wanted})
	case theirs.Priority == upkeep.Routine: // a renewal
		respond(now, receipt{taken: true})
	case sufficient && theirs.Priority != upkeep.Vital: // this keeper had them all, and its own reports take them to its leader. Only a call-up cannot wait for those
		respond(now, receipt{taken: true})
	case sufficient:
		o.passOn(now, &theirs, respond)
	default:
		o.serveByPull(now, from, theirs, respond)
	}
}

func (o *Operator) serveByPull(now peer.Time, from peer.Identity, theirs report.Report, respond rpc.Respond) {
	these := pulled{theirs.Keys, o.Index.Serial}
	switch has, tried := o.pulled[these]; {
	case has:
		o.passOn(now, &theirs, respond)
	case o.puller.Pulling(from.Contact, theirs.Span):
		o.puller.Hasten(theirs.Source(from.Contact))
		respond(now, receipt{})
	case tried: // the bringer has yet to hear that the pull failed
		delete(o.pulled, these)
		respond(now, receipt{refused: true})
	default:
		o.pullBrought(now, from.Contact, &theirs, respond)
	}
}

// pullBrought answers within pullPatience. A pull may be waiting for room, and only the bringer's next call can say that a call-up now waits for it.
func (o *Operator) pullBrought(now peer.Time, from peer.Contact, theirs *report.Report, respond rpc.Respond) {
	these, answered := pulled{theirs.Keys, o.Index.Serial}, false
	o.Alarms.SetUnless(now+pullPatience, func() bool { return answered }, func(now peer.Time) {
		answered = true
		respond(now, receipt{})
	})
	o.puller.Pull(now, theirs.Source(from), true, func(now peer.Time, ok bool) {
		if len(o.pulled) == maxPulled {
			clear(o.pulled)
		}
		if ok || answered {
			o.pulled[these] = ok
		}
		if answered {
			return
		}
		if answered = true; ok {
			o.passOn(now, theirs, respond)
		} else {
			respond(now, receipt{refused: true})
		}
	})
}

// bringIfMissed brings the records unasked for a minute after a sleep, a failure or a change of the keepers in view,
// since this node or those may have been away. It brings what has been taken too, for the one keeper that took it may have died.
func (o *Operator) bringIfMissed(now peer.Time) {
	view := o.Overlay.Keepers().List
	if now-o.awakeAt > budget.Call || !slices.EqualFunc(view, o.lastView, func(a, b peer.Info) bool { return a.ID == b.ID }) {
		o.unsureUntil = now + budget.Refresh
	}
	o.lastView, o.awakeAt = append(o.lastView[:0], view...), now
	if now < o.unsureUntil && now >= o.bringAt {
		o.bringAt = now + budget.Refresh/2
		o.join(now, &o.bringing, 0, func(peer.Time) {})
	}
}
