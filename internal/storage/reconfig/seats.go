package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/quorum"
)

// Any two members of a list of three or four are a quorum, so their loss leaves a gap for ever, however many other keepers return.
// A list of five therefore does not shrink for silence: lab machines that may only be cut off, or switched off, keep their seats.
// Any three of five are a quorum, and a put needs three machines anyway. The price is that fewer of those may reboot at once.
// No answer rests on this. To the quorum rule, a seat whose machine never returns is a member that died just after the change.

// seatKeptFor outlasts a reboot or a switch's restart. After it a lab is likelier to be dead than two others are to lose their disks.
const seatKeptFor = 10 * time.Minute

// keptSeats returns the silent members that bring a proposal up to five, or none.
//
// If the voters cannot retire their lists, the silent may be going on beyond a cut, and keep their seats until an order or their return.
// Otherwise one seat is kept, for a while. Two are not, since the reboot of any one of the other three would then stop all puts.
func (l *leader) keptSeats(now peer.Time, pieces []piece, answering []quorum.Member) (kept []quorum.Member) {
	lacking := quorum.BearsTwoCrashes - len(answering)
	if lacking <= 0 {
		return nil
	}
	labs := l.silentLabs(pieces)
	if !slices.ContainsFunc(pieces, piece.needsTheSilent) {
		isLongGone := func(m quorum.Member) bool { return now-max(l.StartedAt, l.Directory.LeftAt(m.ID)) >= seatKeptFor }
		if labs = slices.DeleteFunc(labs, isLongGone); lacking > 1 {
			return nil
		}
	}
	if len(labs) < lacking { // a list of four with a silent member would bear no loss at all
		return nil
	}
	for range lacking { // each from the campus with the fewest seats, so that no campus becomes a quorum by them
		seats := map[peer.Campus]int{}
		for _, m := range slices.Concat(answering, kept) {
			seats[m.Campus]++
		}
		best := slices.MinFunc(labs, func(a, b quorum.Member) int { return cmp.Or(seats[a.Campus]-seats[b.Campus], cmp.Compare(a.ID, b.ID)) })
		kept, labs = append(kept, best), slices.DeleteFunc(labs, best.Is)
	}
	return kept
}

// keeping fills a proposal up to five with those. Some of them may be in it already, as distant members.
func (p proposal) keeping(seats []quorum.Member) proposal {
	for _, m := range seats {
		if len(p.next.Members) < quorum.BearsTwoCrashes && !neighbours.HasID(p.next.Members, m.ID) {
			p.next.Members, p.kept = append(slices.Clip(p.next.Members), m), append(p.kept, m)
		}
	}
	return p
}

// needsTheSilent reports whether some configuration cannot be retired by the voters alone.
func (p piece) needsTheSilent() bool {
	voters := quorum.Voters(p.votes)
	return slices.ContainsFunc(p.history().Active, func(c quorum.Config) bool { return !c.RetirableBy(voters) })
}

// silentLabs lists the members of configurations of five or more that may come back as they left.
func (l *leader) silentLabs(pieces []piece) (labs []quorum.Member) {
	for _, p := range pieces {
		for _, c := range slices.Backward(p.history().Active) { // so that each machine is listed with its latest run
			if len(c.Members) < quorum.BearsTwoCrashes {
				continue
			}
			for _, m := range c.Pending() {
				isGivenUp := p.orders.Gone[m.ID] > c.AsOf || p.orders.Revoked[m.ID]
				if !isGivenUp && l.isSilentLab(m) && !neighbours.HasID(labs, m.ID) {
					labs = append(labs, m)
				}
			}
		}
	}
	return labs
}

// isSilentLab reports whether a lab machine has left the view without a drain. A laptop that has is not expected back.
func (l *leader) isSilentLab(m quorum.Member) bool {
	f := find(l.followers, m.ID)
	lab, known := l.Directory.Labs.Find(m.ID)
	return f != nil && f.isSilent() && !f.listed && known && !lab.Laptop && !l.Directory.Labs.IsLeaving(m.ID) && !l.hasLostDisk(m)
}

// shrinksTooFar reports whether a proposal would bear fewer crashes, only for want of keepers that are alive and
// do not answer, as when their disks are full. One death could then leave a doubt that their return would not end.
// It is no use to wait for one that is left out because it is not believed, since only the proposal can bring that one back.
func (l *leader) shrinksTooFar(p proposal) bool {
	next := without(p.next, p.kept)
	worthWaitingFor := slices.DeleteFunc(slices.Clone(l.list), func(k peer.Info) bool {
		f := find(l.followers, k.ID)
		return f != nil && f.disbelieved && !neighbours.HasID(next.Members, k.ID)
	})
	return slices.ContainsFunc(p.pieces, func(each piece) bool {
		return len(next.Members) < min(len(without(each.history().Current(), p.kept).Members), len(worthWaitingFor), quorum.BearsTwoCrashes)
	})
}

// without is a configuration as it would be without some members.
func without(c quorum.Config, members []quorum.Member) quorum.Config {
	c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool { return slices.Contains(members, m) })
	return c
}
