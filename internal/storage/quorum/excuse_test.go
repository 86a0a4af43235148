package quorum

import "slices"

// excuse is why a 404 for an acknowledged key is among the README's known issues. The model has only two live sides:
// old disks on two campuses and vouches are not in it.
type excuse string

const (
	inexcusable excuse = ""
	sideByOrder excuse = "two live sides: a write-off let one go on without a quorum"
	sideByClone excuse = "two live sides: clones of running keepers let one go on without a quorum"
)

// backing is the voters of one configuration on whose word a key was acknowledged or a proposal opened.
type backing struct {
	write   int
	in      Config
	takers  []Member
	byOrder []Member // the written off, if it took them as well
}

// noteBackings finds the configurations that would each have been enough, by themselves.
func (w *world) noteBackings(write int, t *Tally, proposal Config, gone WriteOffs) {
	for _, c := range t.History.Active {
		b, alone := backing{write: write, in: c}, Tally{History: History{Active: []Config{c}}, votes: t.votes}
		enough, _ := alone.Recorded()
		if write >= maxKeys {
			alone.History.Active = append(alone.History.Active, proposal)
			if enough = alone.MayOpen(proposal.ConfigID, nil); !enough && alone.MayOpen(proposal.ConfigID, gone) {
				enough, b.byOrder = true, slices.DeleteFunc(c.Pending(), func(m Member) bool { return gone[m.ID] == 0 })
			}
		}
		for _, v := range t.votes {
			if members, heirs := v.places(c); members|heirs != 0 && v.serves(c) {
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
	hasASide := func(m Member) bool { // it lives on, or has handed off to a rival that may
		return slices.ContainsFunc(w.runs, func(r run) bool {
			return r.actsFor(m) && (!r.stopped || r.left.has(writeOf(b.in.ConfigID)) && !r.took.has(b.write))
		})
	}
	isClone := func(taker Member) bool { // of a member that runs on, and never heard of the write
		return slices.ContainsFunc(w.runs, func(r run) bool {
			return slices.ContainsFunc(b.in.Members, func(m Member) bool { return r.actsFor(m) && taker.HeirOf(m) }) &&
				!r.took.has(b.write) && (r.left.has(writeOf(b.in.ConfigID)) || slices.Contains(b.in.Members, r.Member))
		})
	}
	rest := b.in.where(func(m Member) bool {
		return slices.ContainsFunc(b.takers, func(taker Member) bool { return taker.actsFor(m) && !isClone(taker) })
	})
	switch {
	case slices.ContainsFunc(read, knowsOfWrite):
		return inexcusable
	case slices.ContainsFunc(b.byOrder, hasASide):
		return sideByOrder
	case rest.len() < b.in.Quorum() && naiveMargin(b.in) == 0 && slices.ContainsFunc(b.takers, isClone):
		return sideByClone
	}
	return inexcusable
}
