package quorum

import "slices"

// excuse is the operator's untrue word on which a 404 for an acknowledged key rests. The model has no untrue vouch.
type excuse string

const (
	inexcusable excuse = ""
	sideByOrder excuse = "two live sides: a write-off let one go on without a quorum"
)

// backing is the voters of one configuration on whose word a key was acknowledged or a proposal opened.
type backing struct {
	write   int
	in      Config
	takers  []Member
	byOrder []Member // the written off, if it took them as well
}

// noteBackings finds the configurations that would each have been enough, by themselves.
func (w *world) noteBackings(write int, t *Tally, proposal Config) {
	for _, c := range t.History.Active {
		b, alone := backing{write: write, in: c}, Tally{History: History{Active: []Config{c}}, votes: t.votes, Orders: t.Orders}
		enough := alone.Recorded()
		if write >= maxKeys {
			alone.History.Active = append(alone.History.Active, proposal)
			unaided := alone
			unaided.Orders.Gone = nil
			enough = unaided.MayOpen(proposal.ConfigID)
			if !enough && alone.MayOpen(proposal.ConfigID) {
				enough, b.byOrder = true, c.list(c.pending()&t.Orders.Gone.Among(c))
			}
		}
		for _, v := range t.votes {
			if member, _ := v.place(c, t.Orders); member != 0 && v.serves(c) {
				b.takers = append(b.takers, v.Member)
			}
		}
		if enough {
			w.backings = plus(w.backings, b)
		}
	}
}

// excuseFor looks at a key's voters, then at those who opened the configuration that recorded it, and so on back.
// A write that several configurations took needs an excuse in each.
func (w *world) excuseFor(write int, read []Vote) (e excuse) {
	for _, b := range w.backings {
		if b.write != write {
			continue
		}
		if e = w.excuseOf(b, read); e == inexcusable {
			e = w.excuseFor(writeOf(b.in.ConfigID), read)
		}
		if e == inexcusable {
			break
		}
	}
	return e
}

// excuseOf tests whether one side went on without a quorum, another lives, and the read is on that other.
func (w *world) excuseOf(b backing, read []Vote) excuse {
	knowsOfWrite := func(v Vote) bool {
		return slices.ContainsFunc(v.History.Active, func(c Config) bool { return c.Open && writeOf(c.ConfigID) == b.write })
	}
	hasASide := func(m Member) bool { // it lives on, or ran on for long enough to hand off to a rival
		return slices.ContainsFunc(w.runs, func(r run) bool {
			return r.ActsFor(m) && (!r.stopped || r.defiant && r.left.has(writeOf(b.in.ConfigID)) && !r.took.has(b.write))
		})
	}
	wasOverlooked := func(v Vote) bool { return w.overlooked>>v.ID&1 != 0 } // it was named while it ran, or is the clone of one that answered
	switch {
	case slices.ContainsFunc(read, knowsOfWrite):
		return inexcusable
	case slices.ContainsFunc(b.byOrder, hasASide), len(b.byOrder) > 0 && slices.ContainsFunc(read, wasOverlooked):
		return sideByOrder
	}
	return inexcusable
}
