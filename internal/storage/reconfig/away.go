package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// Nothing in reach tells a campus that has closed from one that is lost. So keepers that were spread stay so: a list names
// the silent ones that it needs for that, and no campus goes on alone. See quorum.Config.Away and Standbys.

// labsOfAFullList is how many closed labs a list names once laptops have filled it. In a large network all lists are so at night.
const labsOfAFullList = 6

// absences is a leader's reckoning of who is away.
type absences struct {
	*leader
	leaving []quorum.Member // those of the away that have said, since the last proposal, that they drain
}

// withAway marks a proposal's lab machines, and names the keepers for want of whom it is not spread.
func (a *absences) withAway(pieces []piece, next quorum.Config) quorum.Config {
	next.Away, next.Standbys = nil, nil
	next = next.WithLabs(func(m quorum.Member) bool { return a.isLab(pieces, m.ID) })
	labsHere := slices.DeleteFunc(slices.Clone(next.Members), func(m quorum.Member) bool { return !next.HasLab(m.ID) })
	if next.Spread() && a.firmCampuses(labsHere) > 1 {
		return next
	}
	away := a.silentKeepers(pieces, next)
	labs := slices.DeleteFunc(slices.Clone(away), isLaptop)
	hasSecondLab := a.firmCampuses(slices.Concat(labsHere, labs)) > 1
	spreadWith := func(away []quorum.Member) bool {
		all := quorum.Config{Members: slices.Concat(next.Members, away)}
		return all.Spread() || hasSecondLab && couldBeSpread(all.Members) // visitors of the largest campus must not outweigh the labs
	}
	if !spreadWith(away) { // nor must laptops that have gone home
		away = slices.Clone(labs)
	}
	switch {
	case next.Spread(): // by laptops, which will go home
		if hasSecondLab && len(next.Members) == peer.WindowSize {
			next.Away = mostNeeded(labs, labsOfAFullList)
		} else if hasSecondLab {
			next.Away = labs
		}
	case !spreadWith(away):
	case next.OnOneCampus() || a.firmCampuses(next.Members) > 1:
		next.Away = away
	case a.firmCampuses(slices.Concat(next.Members, labs)) > 1: // or the labs could all be back, and wait for a laptop
		next.Standbys = labs[:min(len(labs), quorum.MaxSeats-len(next.Members))]
		next.Away = slices.DeleteFunc(away, func(m quorum.Member) bool { return hasID(next.Standbys, m.ID) })
	}
	return next
}

// couldBeSpread reports whether some of the keepers would be spread without the rest. Four on three campuses are.
func couldBeSpread(keepers []quorum.Member) bool {
	campuses := map[peer.Campus]bool{}
	for _, m := range keepers {
		campuses[m.Campus] = true
	}
	return len(keepers) > quorum.MinMembers && len(campuses) > 2
}

// silentKeepers lists those of spread keepers that a proposal leaves out, and that may return. Only a lab machine keeps its Disk.
func (a *absences) silentKeepers(pieces []piece, next quorum.Config) (away []quorum.Member) {
	for _, p := range pieces {
		c := p.history().Current()
		if !c.Spread() && !c.NamesAway() {
			continue
		}
		for _, m := range slices.Concat(c.Standbys, c.Members, c.Away) {
			gone := a.writeOffs.givenUp(m.ID, c) || a.hasMovedOn(m) || hasID(c.Away, m.ID) && hasID(a.leaving, m.ID)
			if gone || hasID(next.Members, m.ID) || hasID(away, m.ID) {
				continue
			}
			if hasID(c.Members, m.ID) && !a.isLab(pieces, m.ID) {
				m.Disk = 0
			}
			away = append(away, quorum.Member{ID: m.ID, Campus: m.Campus, Disk: m.Disk})
		}
	}
	return mostNeeded(away, peer.WindowSize)
}

// mostNeeded cuts the away down to some number. One of each campus comes first, so that none is forgotten, and labs come before laptops.
func mostNeeded(away []quorum.Member, room int) []quorum.Member {
	if len(away) <= room {
		return away
	}
	var firsts, rest []quorum.Member
	labs := slices.DeleteFunc(slices.Clone(away), isLaptop)
	laptops := slices.DeleteFunc(slices.Clone(away), func(m quorum.Member) bool { return !isLaptop(m) })
	for _, m := range slices.Concat(labs, laptops) {
		if slices.ContainsFunc(firsts, func(first quorum.Member) bool { return first.Campus == m.Campus }) {
			rest = append(rest, m)
		} else {
			firsts = append(firsts, m)
		}
	}
	return slices.Concat(firsts, rest)[:room]
}

func isLaptop(away quorum.Member) bool { return away.Disk == 0 }

// isLab reports whether a keeper is a lab machine. For one that is out of view, a list must say so, or the leader must have seen it.
func (a *absences) isLab(pieces []piece, id ring.ID) bool {
	if k, inView := a.Directory.InView(id); inView {
		return k.Stable
	}
	return slices.Contains(a.writeOffs.seen, id) || slices.ContainsFunc(pieces, func(p piece) bool {
		return slices.ContainsFunc(p.history().Active, func(c quorum.Config) bool { return c.HasLab(id) })
	})
}

// firmCampuses counts those that two laptops cannot take away by going home. Those that are not on the list count as lab machines.
func (a *absences) firmCampuses(keepers []quorum.Member) (count int) {
	const firm = 3
	weights := map[peer.Campus]int{}
	for _, m := range keepers {
		before := weights[m.Campus]
		if weights[m.Campus]++; !slices.ContainsFunc(a.list, func(k peer.Info) bool { return k.ID == m.ID && !k.Stable }) {
			weights[m.Campus] += firm
		}
		if before < firm && weights[m.Campus] >= firm {
			count++
		}
	}
	return count
}

// strandsLabs reports whether a proposal would let one campus go on alone, while the labs of another are only closed.
func (a *absences) strandsLabs(pieces []piece, next quorum.Config) bool {
	return next.OnOneCampus() && slices.ContainsFunc(pieces, func(p piece) bool {
		c := p.history().Current()
		return slices.ContainsFunc(slices.Concat(next.Away, c.Standbys), func(m quorum.Member) bool {
			f := find(a.followers, m.ID)
			return !isLaptop(m) && m.Campus != next.Members[0].Campus && !a.writeOffs.givenUp(m.ID, c) && (f == nil || f.report == nil)
		})
	})
}

// noteLeaving takes the word of a keeper that is away, and so is no follower, that it drains.
func (a *absences) noteLeaving(theirs *report) {
	m := theirs.member
	if theirs.draining && !hasID(a.leaving, m.ID) && a.anyHistory(a.span, func(h quorum.History) bool { return hasID(h.Current().Away, m.ID) }) {
		a.leaving, a.reviewAt = append(a.leaving, m), 0
	}
}

// expects reports whether a history has a node in some configuration, or names it as away.
func expects(h quorum.History, m quorum.Member) bool {
	return h.Includes(m) || hasID(h.Current().Away, m.ID)
}

// missesSome reports whether a proposal leaves out members that may only be restarting.
func (a *absences) missesSome(c, next quorum.Config) bool {
	return slices.ContainsFunc(c.Members, func(m quorum.Member) bool { return !hasID(next.Members, m.ID) && !a.hasMovedOn(m) })
}

// hasMovedOn reports whether a member is left out for another reason than a restart: it has resigned, or is pushed out.
func (a *absences) hasMovedOn(m quorum.Member) bool {
	if f := find(a.followers, m.ID); f != nil && f.report != nil && (f.report.member.Is(m) || f.report.draining) {
		return true
	}
	_, inView := a.Directory.InView(m.ID)
	return inView && !placement.Includes(a.list, m.ID)
}
