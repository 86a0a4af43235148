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
		b, alone := backing{write: write, in: c}, Tally{History: History{Active: []Config{c}}, votes: t.votes, lone: t.lone}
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
func (w *world) excuseFor(write int) (e excuse) {
	for _, b := range w.backings {
		if b.write != write {
			continue
		}
		if e = w.excuseOf(b); e == inexcusable {
			e = w.excuseFor(writeOf(b.in.ConfigID))
		}
		if e == inexcusable {
			break
		}
	}
	return e
}

// excuseOf tests whether one side went on without a quorum. The read is then on the other: had a voter heard of the
// write, it would have had its keys, or waited for them.
func (w *world) excuseOf(b backing) excuse {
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
	case rest.len() >= b.in.Quorum() && len(b.byOrder) == 0:
		return inexcusable
	case len(b.byOrder) > 0:
		return sideByOrder
	case naiveMargin(b.in) == 0 && slices.ContainsFunc(b.takers, isClone):
		return sideByClone
	}
	return inexcusable
}
