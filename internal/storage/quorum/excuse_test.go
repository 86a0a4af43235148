package quorum

import "slices"

// excuse is why a 404 for an acknowledged key is outside the promise. The numbers are those of its three excuses.
// The second needs rollbacks on two campuses, and the model has them on one.
type excuse string

const (
	inexcusable    excuse = ""
	recorderNamed  excuse = "1: a write-off names a recorder"
	confirmerNamed excuse = "1: a write-off names a confirmer of a change that was only cut off"
	cutOffNamed    excuse = "1: a write-off names keepers that were only cut off"
	oneCampusPut   excuse = "3: one campus confirmed the put"
	oneCampusMove  excuse = "3: one campus confirmed a change"
	mostWereCloned excuse = "3: all are on one campus, and most were cloned"
	// No rule can avoid these three, and they are counted apart. journal/quorum-check.md has the arguments.
	confirmersGone   excuse = "apart: a write-off names all who confirmed a change, and have not forgotten it"
	confirmedByOrder excuse = "apart: a write-off confirmed a change for the dead"
	answeredByOrder  excuse = "apart: one campus confirmed, and a write-off answered for the dead"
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
func (w *world) excuseFor(write int, read []Vote) (e excuse) {
	for _, b := range w.backings {
		if b.write != write {
			continue
		}
		if e = w.excuseOf(b, read); e == inexcusable || e == confirmedByOrder || e == answeredByOrder || e == confirmersGone {
			if earlier := w.excuseFor(writeOf(b.in.ConfigID), read); earlier != inexcusable {
				e = earlier
			}
		}
		if e == inexcusable {
			break
		}
	}
	return e
}

func every(members []Member, test func(Member) bool) bool {
	return !slices.ContainsFunc(members, func(m Member) bool { return !test(m) })
}

func (w *world) excuseOf(b backing, read []Vote) excuse {
	someRun := func(m Member, test func(run) bool) bool {
		return slices.ContainsFunc(w.runs, func(r run) bool { return r.actsFor(m) && test(r) })
	}
	named := func(m Member) bool { return w.gone[m.ID] > 0 }
	livesOn := func(m Member) bool { return someRun(m, func(r run) bool { return !r.stopped }) }
	restored := func(m Member) bool { return w.campuses[m.ID] == restoring }
	forgot := func(m Member) bool { // some old copy of its disk has run
		return restored(m) && someRun(m, func(r run) bool { return !r.took.has(b.write) })
	}
	confirmed := func(m Member) bool { return slices.ContainsFunc(b.takers, m.actsFor) }
	handedOff := func(m Member) bool {
		return someRun(m, func(r run) bool { return r.left.has(writeOf(b.in.ConfigID)) })
	}
	answered := func(m Member) bool {
		return confirmed(m) || slices.ContainsFunc(read, func(v Vote) bool { return v.actsFor(m) }) || handedOff(m)
	}
	put, spread, members := b.write < maxKeys, naiveMargin(b.in) > 0, b.in.Members
	switch {
	case slices.ContainsFunc(b.takers, named) && put:
		return recorderNamed
	case slices.ContainsFunc(b.takers, func(m Member) bool { return named(m) && livesOn(m) }):
		return confirmerNamed
	case slices.ContainsFunc(b.byOrder, livesOn):
		return cutOffNamed
	case !spread && len(b.takers) > 0 && every(b.takers, forgot) && every(members, answered) && put:
		return oneCampusPut
	case !spread && len(b.takers) > 0 && every(b.takers, forgot) && every(members, answered):
		return oneCampusMove
	case !put && every(members, restored) && every(members, confirmed) && (b.in.all()&^b.in.where(forgot)).len() < b.in.Quorum():
		return mostWereCloned
	case !spread && len(b.takers) > 0 && every(b.takers, forgot) && every(members, func(m Member) bool { return answered(m) || named(m) }):
		return answeredByOrder
	case slices.ContainsFunc(b.byOrder, handedOff): // to a rival, of which nobody alive on the order's side has heard
		return confirmedByOrder
	case slices.ContainsFunc(b.takers, named) && every(b.takers, func(m Member) bool { return named(m) || forgot(m) }):
		return confirmersGone
	}
	return inexcusable
}
