package quorum

import (
	"math"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Gap is why a history, though it goes on recording keys, cannot prove one absent. The later kinds are the worse.
type Gap uint8

const (
	// NoGap leaves a 404 to wait only for machines.
	NoGap Gap = iota
	// GapUntilCallUp is a GapAfterReboots under a standing vouch. The leader ends it by itself.
	GapUntilCallUp
	// GapAfterReboots says that some configuration's heirs could have been a quorum, with any members that are written off.
	// Had their disks been restored they would say the same. The configuration stays active until a vouch retires it.
	GapAfterReboots
	// GapAfterWriteOff says that the operator has given up a quorum, or the whole history, or has founded the network twice. It is for ever.
	GapAfterWriteOff
)

// gap is what a configuration leaves even if all who are pending hand off.
func (c Config) gap(o Orders) Gap {
	named := (o.Gone.Among(c) | c.GivenUp) &^ c.HandedOff
	switch {
	case named|c.Inherited == 0 || !c.rule().quorum(named|c.Inherited):
		return NoGap
	case c.rule().quorum(named):
		return GapAfterWriteOff
	}
	return GapAfterReboots
}

// Gap is the worst that the history has, or will have once the voters have handed off.
// A key that no voter knows is absent only if the tally is Covered, and has none.
func (t *Tally) Gap() (worst Gap) {
	if t.History.WrittenOff {
		return GapAfterWriteOff
	}
	for _, c := range t.History.Active {
		worst = max(worst, t.heard(c).gap(t.Orders))
	}
	if worst == GapAfterReboots && t.Orders.Standing {
		return GapUntilCallUp
	}
	return worst
}

// afterVouch is the tally as it would be if the operator vouched for every reboot.
func (t *Tally) afterVouch() *Tally {
	after := *t
	after.Orders.allVouched = true
	return &after
}

// PutsAwaitVouch reports whether the voters can record nothing, and a vouch would let them, or let them open a successor.
func (t *Tally) PutsAwaitVouch() bool {
	if t.Recorded() || !t.HasUnvouched() {
		return false
	}
	next := Config{ConfigID: ConfigID{Epoch: t.History.Newest().Epoch + 1}, Members: []Member{{}}}
	return t.afterVouch().Recorded() || t.afterVouch().Told(next).MayOpen(next.ConfigID)
}

// HasUnvouched reports whether some heir has voted or handed off, and needs the operator's vouch to count.
func (t *Tally) HasUnvouched() bool {
	return !t.Orders.Standing && slices.ContainsFunc(t.History.Active, func(c Config) bool { return t.heard(c).HandedOff != t.afterVouch().heard(c).HandedOff })
}

// Reboot is a run that a vouch could name.
type Reboot struct {
	ID          ring.ID
	Incarnation uint32
	AsOf        int64 // a later write-off of the machine says that the run may have started on a restored disk
	StandsFor   uint8 // in a Nameless configuration, the size of its quorum
}

// Reboots lists the runs that have left a gap in the history, or may yet.
func (h History) Reboots() (runs []Reboot) {
	for _, c := range h.Active {
		var standsFor uint8
		if c.Nameless {
			standsFor = uint8(c.Quorum())
		}
		for i, m := range c.Members {
			if c.Inherited.has(i) && !c.GivenUp.has(i) {
				runs = append(runs, Reboot{m.ID, c.heir(i), c.AsOf, standsFor})
			}
		}
	}
	return runs
}

// Each gap after reboots costs a ballot about 300 bytes. A history tells maxKinds of them apart, and bears maxRepeats more that rest on the same machines as one of those.
const maxKinds, maxRepeats = 8, 3

// Folded keeps a history small though nobody vouches. Once it has too many settled configurations, a stand-in takes the place of all
// that rest on the same machines, or if those are still too many, of all. The caller draws their name at random.
// A vouch that has this name came after all their reboots.
func (h History) Folded(name uint32) History { return h.foldedBeyond(maxKinds, maxRepeats, name) }

func (h History) foldedBeyond(mostKinds, mostRepeats int, name uint32) History {
	if len(h.Active) == h.Unsettled() {
		return h
	}
	settled := slices.DeleteFunc(slices.Clone(h.Active), func(c Config) bool { return !c.Settled() })
	var kinds [][]Config
	for _, c := range settled {
		i := slices.IndexFunc(kinds, func(kind []Config) bool { return slices.Equal(kind[0].restsOn(), c.restsOn()) })
		if i < 0 {
			i, kinds = len(kinds), append(kinds, nil)
		}
		kinds[i] = append(kinds[i], c)
	}
	if len(kinds) > mostKinds {
		kinds = [][]Config{settled}
	} else if len(settled)-len(kinds) <= mostRepeats {
		return h
	}
	for i, kind := range kinds { // all get the latest epoch, so that none holds the floor down
		s := standIn(kind, name+uint32(i)<<20)
		s.Epoch = settled[len(settled)-1].Epoch
		h = h.With(s)
	}
	h.Active, h.Retired = slices.Clone(h.Active), slices.Clone(h.Retired)
	for _, c := range settled {
		h.Retired = append(h.Retired, c.ConfigID)
	}
	return h.tidy()
}

// restsOn lists in order the machines whose own word a settled configuration lacks.
func (c Config) restsOn() (ids []ring.ID) {
	for _, m := range c.list(c.Inherited | c.GivenUp) {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return ids
}

// standIn has the machines that some settled configurations rest on, and the least of their quorums.
// If those are too many to list, it is Nameless.
func standIn(settled []Config, name uint32) Config {
	s := Config{AsOf: math.MaxInt64, Fixed: Threshold{peer.WindowSize, MaxMargin}}
	for _, c := range settled {
		r := c.rule()
		s.Fixed = Threshold{min(s.Fixed.Size, uint8(r.size)), min(s.Fixed.Margin, uint8(r.margin))}
		s.AsOf, s.Nameless = min(s.AsOf, c.AsOf), s.Nameless || c.Nameless
		for _, m := range c.list(c.Inherited | c.GivenUp) {
			if s.where(func(had Member) bool { return had.ID == m.ID }) == 0 && len(s.Members) <= peer.WindowSize {
				s.Members = append(s.Members, m)
			}
		}
	}
	if s.Nameless || len(s.Members) > peer.WindowSize {
		s.Nameless, s.Fixed.Margin, s.Members = true, 0, nil
		for id := range ring.ID(s.Fixed.Size) {
			s.Members = append(s.Members, Member{ID: ^id})
		}
	}
	return s.asGap(name)
}

// asGap makes a settled configuration, the oldest of its epoch, for whose members no run can speak. Their heirs are numbered from name.
func (c Config) asGap(name uint32) Config {
	const noDisk = 2 // those of nodes are odd
	c.Line, c.Open, c.Inherited = name, true, c.all()
	for i := range c.Members {
		c.Members[i].Disk, c.Members[i].Incarnation = noDisk, ^name
		c.Heirs = append(c.Heirs, name+uint32(i))
	}
	return c
}

// WithStandIn adds a gap after the reboots of unknown machines. A vouch for the name ends it, unless any write-off after asOf comes first.
func (h History) WithStandIn(name uint32, asOf int64) History {
	c := Config{ConfigID: ConfigID{Epoch: h.Floor}, Members: []Member{{}}, AsOf: asOf, Nameless: true}
	return h.With(c.asGap(name))
}
