package operator

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/report"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// A holder has the records of its copies, which are a few among a keeper's many, and the keeper nearly always has them all.
// A pull would find that out at a cost that grows with the keeper's keys. So an offer cuts the holder's keys into lots, and the keeper
// proves that it has each: by its receipt for the lot's digest, or else by the prints of the lot's keys, which earn it a receipt.
// It pulls only if it does lack a key. Receipts are renewed at leisure, so that a vouch finds most of them in place.

// A lot is all the keys that a node has on a span.
type lot struct {
	partition.Span
	keys   keyset.Digest
	prints keyset.Prints // or none, where a receipt should do
}

const (
	// lotSize is the most keys of a lot that spans several partitions. One new key has its whole lot printed again.
	lotSize = 256
	// The prints of fewKeys cost less than the call that would ask for them. Such an offer always has them, and gets no receipt.
	fewKeys = 96
	// maxLots is twice what a full lab machine has for one block. Whoever has more has kept the span, and a pull suits it better.
	maxLots = 256
	// Receipts are renewed every renewalTime, a span in each renewalGap.
	renewalTime, renewalGap = 10 * time.Minute, 5 * time.Second
)

// An offer is the request of rpc.Bring. Its lots, if it has any, hold all the keys that its report stands for.
type offer struct {
	report.Report
	lots []lot
}

// Write puts the lots where a report has a list of ids, and so fills them up to whole ids.
func (m offer) Write(w *wire.Writer) {
	m.Report.Write(w)
	if len(m.lots) == 0 {
		return
	}
	start := len(*w)
	w.Uvarint(uint64(len(m.lots)))
	for _, l := range m.lots {
		l.Span.Write(w)
		l.keys.Write(w)
		l.prints.Write(w)
	}
	w.Raw(make([]byte, -(len(*w)-start)&7))
}

// readLots takes what follows a report in a body.
func readLots(body rpc.Raw, head report.Report) (lots []lot, ok bool) {
	var before wire.Writer
	head.Sought = nil
	head.Write(&before)
	r, printed := wire.NewReader(body[min(len(body), len(before)):]), 0
	if !r.More() {
		return nil, true
	}
	for range r.Count(maxLots) {
		l := lot{Span: partition.ReadSpan(r)}
		l.keys.Read(r)
		l.prints.Read(r)
		inOrder := len(lots) == 0 || lots[len(lots)-1].Last < l.First
		if printed += len(l.prints); printed > keyset.MaxPrints || !inOrder || !head.Span.Contains(l.First) || !head.Span.Contains(l.Last) {
			return nil, false
		}
		lots = append(lots, l)
	}
	return lots, r.OK()
}

// lotsOf cuts a span at its roundest partitions, so that a new key changes no lot but its own. It gives none if the keys are too many.
func lotsOf(index *keyindex.Index, span partition.Span) (lots []lot) {
	if index.Count(span.Arc()) > maxLots*lotSize/2 {
		return nil
	}
	for todo := []partition.Span{span}; len(todo) > 0; {
		s := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		switch count := index.Count(s.Arc()); {
		case count == 0:
		case count > lotSize && s.First < s.Last:
			cut := partition.Span{First: s.First + 1, Last: s.Last}.Roundest()
			todo = append(todo, partition.Span{First: cut, Last: s.Last}, partition.Span{First: s.First, Last: cut - 1})
		case count > keyset.MaxPrints || len(lots) == maxLots:
			return nil
		default:
			lots = append(lots, lot{Span: s, keys: index.Digest(s.Arc(), keyset.KeysAlone)})
		}
	}
	return lots
}

// withLots adds the lots to a report, and the prints of as many of the wanted ones as fit.
func (o *Operator) withLots(mine report.Report, wanted func(partition.Span) bool) offer {
	m, room := offer{mine, lotsOf(o.Index, mine.Span)}, uint32(keyset.MaxPrints)
	for i, l := range m.lots {
		if (o.Index.Count(mine.Span.Arc()) <= fewKeys || wanted(l.Span)) && l.keys.Count <= room {
			m.lots[i].prints, room = o.Index.Prints(l.Span), room-l.keys.Count
		}
	}
	return m
}

// bring offers the keys of a span to a keeper, again and again for as long as that wants prints. It calls done once.
// A renewal's report has no keys, so nothing is ever pulled for one.
func (o *Operator) bring(now peer.Time, to peer.Contact, span partition.Span, priority upkeep.Priority, done func(peer.Time, receipt, rpc.Reply)) {
	var call func(now peer.Time, wanted []lot, callsLeft int)
	call = func(now peer.Time, wanted []lot, callsLeft int) {
		mine := o.offerOf(span, priority)
		if priority == upkeep.Routine {
			mine = mine.AsQuestion()
		}
		m := o.withLots(mine, func(s partition.Span) bool {
			return slices.ContainsFunc(wanted, func(l lot) bool { return l.Overlaps(s) })
		})
		rpc.Call(o.Calls, now, to, rpc.Bring, m, func(now peer.Time, answer receipt, reply rpc.Reply) {
			var lacking []lot
			for i, l := range m.lots {
				if answer.wanted.Has(i) {
					lacking = append(lacking, l)
				}
			}
			// A keeper that never has enough is as good as one that refuses.
			if answer.refused = answer.refused || len(lacking) > 0 && callsLeft == 0; len(lacking) == 0 || answer.refused {
				done(now, answer, reply)
			} else if o.Calls.MayMaintain(now, to, priority, upkeep.MaxExchange) || priority != upkeep.Routine {
				call(now, lacking, callsLeft-1)
			} else {
				done(now, receipt{}, reply)
			}
		})
	}
	call(now, nil, maxLots/4)
}

// checkLots returns the lots of which this node needs the prints. It reports false if only a pull will do: it lacks a key,
// or the two have about the same keys, whose differences a pull finds for less.
func (o *Operator) checkLots(from ring.ID, span partition.Span, lots []lot) (wanted keyset.Bits, ok bool) {
	var offered uint32
	for _, l := range lots {
		offered += min(l.keys.Count, keyset.MaxPrints)
	}
	ok, lacking := len(lots) > 0 && (offered <= fewKeys || 2*offered <= o.Index.Count(span.Arc())), false
	wanted = keyset.BitsOf(lots, func(l lot) bool {
		switch {
		case !ok || o.Index.HasReceipt(from, l.Span, l.keys):
		case len(l.prints) == 0:
			lacking = true
			return true
		case offered <= fewKeys:
			ok = o.Index.Prove(l.Span, l.keys, l.prints)
		default:
			ok = o.Index.ProveForGood(from, l.Span, l.keys, l.prints)
		}
		return false
	})
	if !ok || !lacking {
		return nil, ok
	}
	return wanted, true
}

// A renewal is this node's walk round the takers of its unkept records.
type renewal struct {
	dueAt peer.Time // of its next step
	walk
	// signed is the offers for which a taker had receipts in this walk, and in the one before.
	signed, signedBefore []signature
}

type signature struct {
	taker ring.ID
	keys  keyset.Digest
}

// RenewReceipts takes the next step of that walk, if it is due and there is room.
func (o *Operator) RenewReceipts(now peer.Time) {
	w := &o.renewal
	if w.dueAt == 0 { // by its id, so that machines that start together do not renew together
		w.dueAt = now + budget.Refresh + time.Duration(uint64(o.Self.ID)%uint64(renewalTime))
		w.walk = o.newWalk()
	}
	if now < w.dueAt || !o.Ceiling.Fits(now, upkeep.Routine, upkeep.MaxExchange) {
		return
	}
	first, has := o.nextUnkept(w.walk)
	if !has || o.countUnkept() <= fewKeys {
		o.endRenewal(now)
		return
	}
	w.dueAt, w.walk = peer.Never, w.at(first)
	o.findTaker(now, first, 0, o.renewAt)
}

func (o *Operator) renewAt(now peer.Time, span partition.Span, taker peer.Contact) {
	w := &o.renewal
	if taker.ID == 0 {
		o.endRenewal(now)
		return
	}
	s := signature{taker.ID, o.Index.Digest(span.Arc(), keyset.KeysAlone)}
	if isSigned := slices.Contains(w.signedBefore, s); isSigned || s.keys.Count <= fewKeys || !o.Calls.MayMaintain(now, taker, upkeep.Routine, 0) {
		w.note(s, isSigned)
		w.pass(now, span.Last)
		return
	}
	o.bring(now, taker, span, upkeep.Routine, func(now peer.Time, answer receipt, _ rpc.Reply) {
		w.note(s, answer.taken)
		w.pass(now, span.Last)
	})
}

func (w *renewal) note(s signature, isSigned bool) {
	if isSigned {
		w.signed = append(w.signed, s)
	}
}

// pass moves the walk past a partition.
func (w *renewal) pass(now peer.Time, last partition.ID) {
	w.walk, w.dueAt = w.past(last), now+renewalGap
}

func (o *Operator) endRenewal(now peer.Time) {
	o.renewal = renewal{dueAt: now + renewalTime, walk: o.newWalk(), signedBefore: o.renewal.signed}
}

func (o *Operator) countUnkept() int {
	count := o.Index.Len()
	for _, own := range o.Role.Ranges() {
		count -= int(o.Index.Count(own.Arc()))
	}
	return count
}
