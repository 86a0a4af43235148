package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// Restored keepers do not know who has kept their keys since the backup, and their epochs may have overtaken that one's.
// So under a vouch a former keeper brings them its records, whatever the histories say:
// at a call-up, and whenever it may have missed one.

// A receipt answers rpc.Bring. With neither flag, the keeper is still pulling.
type receipt struct{ taken, refused bool }

func (m receipt) Write(w *wire.Writer) { w.Flags(m.taken, m.refused) }
func (m *receipt) Read(r *wire.Reader) { r.Flags(&m.taken, &m.refused) }

// bringTries is how often a list may fail to take some records, before it counts as out of reach.
const bringTries = peer.WindowSize / 2

// bringForCallUp calls done after the next round of bringing, which is then vital: heirs have their votes once it is over.
func (r *Reconfigurer) bringForCallUp(now peer.Time, done func(peer.Time)) {
	r.vitalRound = r.join(now, &r.bringing, 0, done)
}

// bringFrom has the leaders pull this node's records of all that it does not keep, from a partition on.
func (r *Reconfigurer) bringFrom(now peer.Time, from partition.ID, tries int, done func(peer.Time)) {
	first, has := r.firstUnkept(from)
	if !has {
		done(now)
		return
	}
	span := partition.Span{First: first, Last: r.Index.In(partition.Span{First: first, Last: partition.Everything.Last})[0].Last}
	var to peer.Info
	next := func(now peer.Time, m receipt, reply rpc.Reply) {
		if m.taken {
			r.lastTaker = to.ID
		} else if !reply.OK || m.refused {
			tries++
		}
		if tries == bringTries {
			r.unsureUntil = now + budget.Refresh
		}
		switch {
		case !m.taken && tries < bringTries:
			r.Alarms.Set(now+budget.Call/2, func(now peer.Time) { r.bringFrom(now, first, tries, done) })
		case span.Last == partition.Everything.Last:
			done(now)
		default:
			r.bringFrom(now, span.Last+1, 0, done)
		}
	}
	take := func(now peer.Time, found directory.Located) {
		if len(found.Keepers) == 0 { // its lookups may all end behind a cut
			found.Keepers = r.membersInReach(now, first)
		}
		if len(found.Keepers) == 0 {
			next(now, receipt{}, rpc.Reply{})
			return
		}
		to = leaderOf(found.Keepers[tries%len(found.Keepers):]) // any will do, since it passes them on
		if i := slices.IndexFunc(found.Keepers, func(k peer.Info) bool { return k.ID == r.lastTaker }); i >= 0 && tries == 0 {
			to = found.Keepers[i]
		}
		priority := upkeep.Absence
		if r.bringing.ended < r.vitalRound {
			priority = upkeep.Vital
		}
		mine := r.offerOf(partition.LedFrom(first, found.Keepers[0].ID), priority)
		span = mine.span
		rpc.Call(r.Calls, now, to.Contact, rpc.Bring, mine, next)
	}
	r.Ceiling.Bill(func() { r.Directory.Leader(now, first, take) })
}

// offerOf is a report of keys alone.
func (r *Reconfigurer) offerOf(span partition.Span, priority upkeep.Priority) report {
	m := r.compose(span, nil)
	m.located, m.runs, m.priority = keyset.Digest{}, []run{{Span: m.span}}, priority
	return m
}

// passOn answers for records that this keeper has taken once their leader has them too, if that is in reach. It is the leader that counts the heirs.
func (r *Reconfigurer) passOn(now peer.Time, theirs *report, respond rpc.Respond) {
	own := r.Role.Ranges().At(theirs.span.First)
	if own == nil || leaderOf(own.Keepers).ID == r.Self.ID || placement.Includes(own.Keepers, theirs.member.ID) {
		respond(now, receipt{taken: true})
		return
	}
	rpc.Call(r.Calls, now, leaderOf(own.Keepers).Contact, rpc.Bring, r.offerOf(theirs.span, theirs.priority), func(now peer.Time, m receipt, reply rpc.Reply) {
		respond(now, receipt{taken: m.taken || m.refused || !reply.OK})
	})
}

// membersInReach lists the others of a partition's last configuration whose addresses this node has.
func (r *Reconfigurer) membersInReach(now peer.Time, p partition.ID) (keepers []peer.Info) {
	for _, m := range r.Index.Vote(p).History.Current().Members {
		if addr, _ := r.Directory.Address(now, m.ID); addr.IsValid() && m.ID != r.Self.ID {
			keepers = append(keepers, peer.Info{Contact: peer.Contact{ID: m.ID, Addr: addr}})
		}
	}
	return keepers
}

// firstUnkept finds the next partition that this node has records of, though it is not on the preference list.
func (r *Reconfigurer) firstUnkept(from partition.ID) (partition.ID, bool) {
	for record := range r.Index.From(keyset.FirstAt(from.Start()), ring.Whole.Last) {
		p := partition.Of(record.Key)
		own := r.Role.Ranges().At(p)
		if own == nil || own.Last == partition.Everything.Last {
			return p, own == nil
		}
		return r.firstUnkept(own.Last + 1)
	}
	return 0, false
}

// pulled stands for keys that this node has had since its index got that serial. To search for the difference again would be dear.
type pulled struct {
	keys   keyset.Digest
	serial uint32
}

// serveBring gives a member no more say than rpc.Publish does.
func (r *Reconfigurer) serveBring(now peer.Time, from peer.Identity, body rpc.Raw, respond rpc.Respond) {
	switch theirs, ok := readReport(body, from, r.knownNear, nil); {
	case !ok || r.Role.Ranges().At(theirs.span.First) == nil || r.Role.Ranges().At(theirs.span.Last) == nil:
		respond(now, receipt{refused: true})
	case r.pulled[pulled{theirs.keys, r.Index.Serial}]:
		r.passOn(now, &theirs, respond)
	case r.Puller.Pulling(from.Contact, theirs.span):
		r.Puller.Hasten(theirs.source(from.Contact))
		respond(now, receipt{})
	default:
		these := pulled{theirs.keys, r.Index.Serial}
		r.Puller.Pull(now, theirs.source(from.Contact), true, func(now peer.Time, ok bool) {
			if len(r.pulled) == maxFellows {
				clear(r.pulled)
			}
			if r.pulled[these] = ok; ok {
				r.passOn(now, &theirs, respond)
			} else {
				respond(now, receipt{refused: true})
			}
		})
	}
}

// bringIfMissed brings the records unasked for a minute after a sleep, a failure or a change of the keepers in view,
// since this node or those may have been away.
func (r *Reconfigurer) bringIfMissed(now peer.Time) {
	view := r.Overlay.Keepers().List
	if now-r.awakeAt > budget.Call || !slices.EqualFunc(view, r.lastView, func(a, b peer.Info) bool { return a.ID == b.ID }) {
		r.unsureUntil = now + budget.Refresh
	}
	r.lastView, r.awakeAt = append(r.lastView[:0], view...), now
	if now < r.unsureUntil && now >= r.bringAt {
		r.bringAt = now + budget.Refresh/2
		r.join(now, &r.bringing, 0, func(peer.Time) {})
	}
}
