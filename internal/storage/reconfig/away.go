package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// away lists the keepers for want of whom a proposal is not spread: see quorum.Config.Away. Nothing in reach tells
// a campus that has closed from one that is lost, so they stay until they answer or are written off.
func (l *leader) away(pieces []piece, next quorum.Config) (away []quorum.Member) {
	if next.Spread() || hangsOnLaptops(next, l.list) {
		return nil
	}
	for _, p := range pieces {
		c := p.history().Current()
		if !c.Spread() && len(c.Away) == 0 {
			continue
		}
		for _, m := range slices.Concat(c.Away, c.Members) {
			if !hasID(next.Members, m.ID) && !hasID(away, m.ID) && len(away) < peer.WindowSize && l.writeOffs.gone[m.ID] <= c.AsOf && !l.hasMovedOn(m) {
				away = append(away, quorum.Member{ID: m.ID, Campus: m.Campus})
			}
		}
	}
	if next.Members = slices.Concat(next.Members, away); !next.Spread() {
		return nil
	}
	return away
}

// hangsOnLaptops reports whether two laptops that go home could leave no second campus for a quorum.
func hangsOnLaptops(c quorum.Config, list []peer.Info) bool {
	const firm = 3
	weights, firmCampuses := map[peer.Campus]int{}, 0
	for _, m := range c.Members {
		before := weights[m.Campus]
		if weights[m.Campus]++; !slices.ContainsFunc(list, func(k peer.Info) bool { return k.ID == m.ID && !k.Stable }) {
			weights[m.Campus] += firm
		}
		if before < firm && weights[m.Campus] >= firm {
			firmCampuses++
		}
	}
	return len(weights) > 1 && firmCampuses < 2
}

// missesSome reports whether a proposal leaves out members that may only be restarting.
func (l *leader) missesSome(c, next quorum.Config) bool {
	return slices.ContainsFunc(c.Members, func(m quorum.Member) bool { return !hasID(next.Members, m.ID) && !l.hasMovedOn(m) })
}

// hasMovedOn reports whether a member is left out for another reason than a restart: it has resigned, or is pushed out.
func (l *leader) hasMovedOn(m quorum.Member) bool {
	if f := find(l.followers, m.ID); f != nil && f.report != nil && (f.report.member.Is(m) || f.report.draining) {
		return true
	}
	_, inView := l.Directory.InView(m.ID)
	return inView && !placement.Includes(l.list, m.ID)
}
