package fetch

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
)

// asking is a fetch's search for offers. To ask a stranger costs a handshake, so it asks one or two at first.
// Others are asked if those bring no offer from an idle source, or if the body is slow to come.
type asking struct {
	asks      rpc.Canvass[Answer, *Answer]
	ranked    []peer.Info // are asked a few at a time, until one answers
	guesses   []Referral  // may hold it by their rank, even if its record is too old to say so
	leads     []Referral  // hold it by another's word, and have yet to be asked
	answered  []ring.ID
	named     []ring.ID // as holders, by a key's record
	awaited   []ring.ID // those of them that somebody has not given up
	referrals int       // all the leads that there have been
	unplaced  []ring.ID // holders that were named without an address
	placed    bool      // one was named with an address
	onLaptops bool      // its likeliest holder is no lab machine
	searching bool
	exists    bool // somebody has the body
	swamped   bool // and a disk that would be late with it
	late      bool // it has had its usualTime
	narrow    bool // see narrowFor
	deserted  bool // and has had no answer in as long again
	passes    map[ring.ID]Pass
}

const (
	// maxReferrals is how many are asked on the word of a key's record.
	maxReferrals = 16
	// usualTime is enough to meet a holder across the country, and to take 2 MB from it over a laptop's link.
	usualTime = 350 * time.Millisecond
)

func (f *Fetch) prepareAsks() {
	f.passes = map[ring.ID]Pass{}
	f.asks = rpc.Canvass[Answer, *Answer]{
		Endpoint: f.n.Calls, Changed: f.advance,
		KindFor: func(to peer.Contact) rpc.Kind {
			if f.passes[to.ID] != 0 {
				return rpc.Borrow
			}
			return rpc.Ask
		},
		Request: func(to peer.Contact) rpc.Message {
			return ask{Question{Key: f.key, pass: f.passes[to.ID], hasRoom: f.HasRoom && f.asks.Count() < 2}, f.purpose.IsRepair()}
		},
		Heard:  func(now peer.Time, _ peer.Info, a Answer, reply rpc.Reply) { f.Consider(now, a, reply) },
		Ranked: func(peer.Time) []peer.Info { return f.ranked },
		Width:  f.width,
	}
}

// width is one for a lab machine, which is nearly always there, and else two. Once the likeliest keepers have all
// been silent, most may be dead, and any one that is not names the holders.
func (f *Fetch) width() int {
	switch {
	case f.deserted:
		return 2 * placement.Copies
	case f.narrow && f.ForOthers:
		return placement.Copies
	case len(f.ranked) > 0 && f.ranked[0].Stable && !f.late && !f.narrow:
		return 1
	}
	return 2
}

// Denied reports whether those who have answered contradict the key's record, or have none. The body may then be with
// any of the key's keepers, or not exist. If not, its holders are known, and are only out of reach.
func (f *Fetch) Denied() bool {
	return len(f.answered) > 0 && len(f.named) == 0 || slices.ContainsFunc(f.named, func(id ring.ID) bool { return slices.Contains(f.answered, id) })
}

// Disowned reports whether all the holders that the key's record names have answered or been given up, and nobody has the body.
func (f *Fetch) Disowned() bool {
	return f.Recorded() && !f.exists && !slices.ContainsFunc(f.awaited, func(id ring.ID) bool { return !slices.Contains(f.answered, id) })
}

// Missing reports whether nobody knows an address of any holder that the record names. It may be old, or forged.
func (f *Fetch) Missing() bool { return !f.placed }

// Expecting reports whether somebody has been asked, and is not yet overdue.
func (f *Fetch) Expecting() bool { return len(f.asks.Expected()) > 0 || f.searching }

// HasOthers reports whether there is an offer that no transfer has used, or a holder that has yet to be asked.
func (f *Fetch) HasOthers() bool {
	isUnasked := func(r Referral) bool { return !f.asks.Asked(r.Contact) }
	return len(f.offers) > 0 || slices.ContainsFunc(f.leads, isUnasked) || slices.ContainsFunc(f.guesses, isUnasked)
}

// HasAsked reports whether anybody has been asked.
func (f *Fetch) HasAsked() bool { return f.asks.Count() > 0 }

// Recorded reports whether anybody has named the key's holders.
func (f *Fetch) Recorded() bool { return len(f.named) > 0 }

// Guess takes the key's keepers, of which those that rank first are likeliest to hold the body. The nearest of
// those are asked first. The caller then calls Advance.
func (f *Fetch) Guess(now peer.Time, keepers []peer.Info) {
	f.n.Alarms.SetUnless(now+usualTime+f.n.Peers.Slack(now), f.Over, func(now peer.Time) { f.late = true; f.Advance(now) })
	f.n.Alarms.SetUnless(now+2*usualTime, f.Over, func(now peer.Time) {
		if len(f.answered) == 0 && f.ranked != nil && !f.Hopeless && !f.n.Peers.Troubled(now) {
			f.deserted, f.ranked = true, slices.Concat(f.ranked, keepers)
			f.Advance(now)
		}
	})
	f.late = f.late || f.Hedge != nil
	f.ranked = placement.Rank(f.key, keepers, nil, 2*placement.Copies)
	likely := f.ranked[:min(len(f.ranked), placement.Copies)]
	distance := func(k peer.Info) time.Duration {
		if k.Campus == f.n.Self.Campus && f.OffCampus {
			return peer.Never
		}
		if k.Campus == f.n.Self.Campus {
			return 0
		}
		if f.n.Peers.Met(now, k.Contact) { // the question and the first pull
			return 2 * f.n.Peers.Timeout(k.Campus)
		}
		return 3 * f.n.Peers.Timeout(k.Campus)
	}
	slices.SortStableFunc(likely, func(a, b peer.Info) int { return cmp.Compare(distance(a), distance(b)) })
	f.narrow = f.purpose == env.ForClient && now < f.n.narrowUntil && len(likely) > 0 && likely[0].Campus != f.n.Self.Campus
	f.onLaptops = len(likely) > 0 && !likely[0].Stable
	if f.placed && (f.Hedge != nil || f.Hopeless) { // a home asks those, or has asked them
		f.ranked = nil
	}
	for _, k := range likely {
		f.guesses = append(f.guesses, Referral{Contact: k.Contact})
	}
}

// Ask asks a node for an offer, unless it has been asked. The caller then calls Advance.
func (f *Fetch) Ask(now peer.Time, to Referral) {
	if !f.asks.Asked(to.Contact) {
		f.passes[to.ID] = to.Pass
		if f.asks.Ask(now, peer.Info{Contact: to.Contact}) && to.Gone {
			f.asks.Doubt(to.Contact)
		}
	}
}

// Consider notes a node's answer. The caller then calls Advance.
func (f *Fetch) Consider(now peer.Time, a Answer, reply rpc.Reply) {
	if !reply.OK {
		return
	}
	f.answered, f.ranked = append(f.answered, reply.From.ID), nil
	if f.purpose == env.ForClient && reply.From.MayStore {
		f.Follow(a.Others)
	}
	if a.Has || len(a.Others) == 0 {
		f.n.Peers.NoteHelp()
	}
	f.exists = f.exists || a.Has || a.Withheld
	if a.Has && a.Offer.Swamped && f.purpose == env.ForClient && reply.From.MayStore {
		f.swamped, f.FirstOffer = true, cmp.Or(f.FirstOffer, now)
	} else if a.Has {
		f.take(now, env.Source{Contact: reply.From.Contact, Offer: a.Offer, RTT: reply.RTT, UsualRTT: 2 * f.n.Peers.OneWay(reply.From.Campus), Campus: reply.From.Campus, Near: reply.From.Campus == f.n.Self.Campus})
	}
}

// Follow notes the holders that a key's record names. The caller then calls Advance.
func (f *Fetch) Follow(holders []Referral) {
	for _, holder := range holders {
		known := slices.Contains(f.named, holder.ID)
		if !known && len(f.named) < maxReferrals {
			f.named = append(f.named, holder.ID)
		}
		if !holder.GivenUp && slices.Contains(f.named, holder.ID) && !slices.Contains(f.awaited, holder.ID) {
			f.awaited = append(f.awaited, holder.ID)
		}
		if holder.Addr.IsValid() {
			f.unplaced = slices.DeleteFunc(f.unplaced, func(id ring.ID) bool { return id == holder.ID })
			f.placed = true
			f.refer(holder)
		} else if !known && len(f.unplaced) < maxReferrals {
			f.unplaced = append(f.unplaced, holder.ID)
		}
	}
}

func (f *Fetch) refer(to Referral) {
	known := f.asks.Asked(to.Contact) || slices.ContainsFunc(f.leads, func(lead Referral) bool { return lead.Contact == to.Contact })
	if !known && f.referrals < maxReferrals {
		f.referrals, f.leads = f.referrals+1, append(f.leads, to)
	}
}

// widen asks the leads and the guesses, if those who were asked first will not do.
func (f *Fetch) widen(now peer.Time) {
	for _, k := range f.asks.Waiting() { // the budget for extra work is better spent on others than on repeats to the unlikely
		if f.Hopeless || slices.IndexFunc(f.ranked, func(r peer.Info) bool { return r.ID == k.ID }) >= placement.Copies {
			f.asks.Doubt(k.Contact)
		}
	}
	if f.Hopeless && f.placed {
		f.guesses = nil
	}
	if f.purpose == env.ForClient && len(f.answered) == 0 && len(f.asks.Waiting()) > 1 && f.n.Peers.Swamped(now) { // two are silent only because they are late
		return
	}
	isIdle := func(c candidate) bool { return f.rank(now, c) == idle }
	hopeful := len(f.asks.Expected()) > 0 && len(f.offers) == 0
	if f.onLaptops && len(f.leads) > 0 { // those who have yet to answer may well have left
		hopeful = false
	}
	// Under congestion every body is slow, and more sources would only add to the work. A transfer that stalls still ends.
	slow := f.late && (f.transfer == nil || !f.n.Peers.Congested(now) && !f.awaitsDisk(now))
	if slow || !hopeful && !slices.ContainsFunc(f.offers, isIdle) && !slices.ContainsFunc(f.sources, isIdle) {
		if !slow && f.askNearestLead(now) {
			return
		}
		// While a home searches too, guesses are only for when those who were asked first have brought nothing.
		if f.Hedge == nil || !hopeful && !f.placed {
			f.leads, f.guesses = append(f.leads, f.guesses...), nil
		}
		for _, to := range f.leads {
			f.Ask(now, to)
		}
		f.leads = nil
	}
}

// askNearestLead is for when the one node that was asked has only named the holders. It reports whether it has asked one.
func (f *Fetch) askNearestLead(now peer.Time) bool {
	if f.asks.Count() != 1 || len(f.answered) != 1 || f.FirstOffer != 0 {
		return false
	}
	for _, guess := range f.guesses { // the nearest come first
		if slices.Contains(f.leads, guess) && !f.asks.Asked(guess.Contact) {
			f.Ask(now, guess)
			return true
		}
	}
	return false
}

// search looks up one of the holders whose address nobody has given. It is the last resort, for it is dear.
func (f *Fetch) search(now peer.Time) {
	for !f.searching && len(f.unplaced) > 0 {
		id := f.unplaced[0]
		f.unplaced = f.unplaced[1:]
		f.searching = !slices.Contains(f.answered, id) && f.n.Directory.SearchForClient(now, id, func(now peer.Time, at peer.Contact, found bool) {
			if f.searching = false; found {
				f.Ask(now, Referral{Contact: at})
			}
			f.Advance(now)
		})
	}
}
