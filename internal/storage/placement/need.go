package placement

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// State is what a holder's copy is worth just now.
type State uint8

const (
	// Out copies are forgotten: their machine is not expected back.
	Out State = iota
	// Down copies are on a lab machine that is silent. Down is not out (as in Ceph): it is waited for.
	Down
	// Away copies are on a lab that is silent for a reason that spares its disk: see package presence. They are Down in all but the haste of repair.
	Away
	// Leaving copies are in reach, but on a machine that drains or is a keeper no longer.
	Leaving
	// Asleep copies are on a machine in its usual nightly absence, with those that share its habit. Its loss looks just like that,
	// so a blob still needs three that are awake. It is urgent only if it relies on the sleeping copies of one campus.
	Asleep
	// Live copies are on a keeper that answers.
	Live
)

// Copy is one holder of a blob.
type Copy struct {
	peer.Info
	State State
}

// IsAway reports whether its State is Away.
func (c Copy) IsAway() bool { return c.State == Away }

func (c Copy) isAwaited() bool { return c.State == Down || c.State == Away }

// Reason is why a copy is made. The greater comes first.
type Reason uint8

const (
	// None means that there are copies enough.
	None Reason = iota
	// MakeRoom moves a copy off an overfull store.
	MakeRoom
	// Routine adds slack: the fourth copy, or one on a machine that stays on.
	Routine
	// Stranded adds a copy in reach to a blob that has enough, with those that are Away.
	Stranded
	// Night mends a blob that two crashes could destroy, if the campuses that seem asleep have been lost.
	Night
	// Drain moves a copy off a machine that is to be switched off.
	Drain
	// Spread mends a blob that the loss of two campuses could destroy.
	Spread
	// Urgent mends a blob that two crashes could destroy.
	Urgent
	// Critical mends a blob that is down to its last live copy.
	Critical
	// Put makes one of a new blob's first copies, while its publisher waits.
	Put
)

// Choice is what some keepers have to offer, so that a holder does not ask for what does not exist.
type Choice struct {
	campuses campusCount // that have a keeper with room
	stayOn   []peer.Info // a few that have room
}

// ChoiceAmong sums keepers up for Need.
func ChoiceAmong(keepers []peer.Info) (c Choice) {
	for _, k := range keepers {
		if k.Weight > 0 {
			c.campuses.add(k.Campus)
		}
		if k.Weight > 0 && len(c.stayOn) < stayOnCopies && StaysOn(k.Role) {
			c.stayOn = append(c.stayOn, k)
		}
	}
	return c
}

// After is the choice once a holder has deleted a copy, and its store is so full. What would then be asked of it is no surplus.
// Its campus is to be had at any fill, since even a full store takes a copy for that.
func (c Choice) After(holder peer.Info, fill float64) Choice {
	c.campuses = append(slices.Clip(c.campuses), holder.Campus)
	if holder.Keeper && StaysOn(holder.Role) && fill < Full {
		c.stayOn = append(slices.Clip(c.stayOn), holder)
	}
	return c
}

// Need is what a blob lacks.
type Need struct {
	Reason
	Last           bool // a Stranded blob has only one live copy
	campus, stayOn bool // only such a copy helps
}

// WantsCampus reports whether the blob has live copies enough, but on too few campuses.
func (n Need) WantsCampus() bool { return n.campus }

// NeedOf judges a blob's copies. Three live ones on three campuses can wait for a fourth that is down.
// What it lacks only because some copies are Away makes it Stranded.
func NeedOf(copies []Copy, choice Choice) Need {
	need := needInReach(copies, choice)
	if need.Reason < Night || !slices.ContainsFunc(copies, Copy.IsAway) {
		return need
	}
	back := slices.Clone(copies)
	for i, c := range back {
		if c.IsAway() {
			back[i].State = Live
		}
	}
	switch anyway := needInReach(back, choice); {
	case anyway.Reason >= Urgent, anyway.Reason == need.Reason:
		return need
	case anyway.Reason == Night:
		return anyway
	}
	need.Reason, need.Last = Stranded, need.Reason == Critical
	return need
}

func needInReach(copies []Copy, choice Choice) Need {
	var live, asleep, counted, stayOn int
	campuses := make(campusCount, 0, Campuses)
	for _, c := range copies {
		if c.State >= Leaving {
			live, asleep = live+1, asleep+count(c.State == Asleep)
		}
		if c.State >= Asleep {
			campuses.add(c.Campus)
		}
		if c.State >= Asleep || c.isAwaited() {
			counted++
			stayOn += count(StaysOn(c.Role))
		}
	}
	awake := live - asleep
	live -= mostAsleepOnOneCampus(copies)
	newCampus := func(c peer.Campus) bool { return !slices.Contains(campuses, c) }
	newHolder := func(k peer.Info) bool { return !slices.ContainsFunc(copies, func(c Copy) bool { return c.ID == k.ID }) }
	switch {
	case live < SafeCopies-1:
		return Need{Reason: Critical}
	case live < SafeCopies:
		return Need{Reason: Urgent}
	case len(campuses) < Campuses && slices.ContainsFunc(choice.campuses, newCampus):
		return Need{Reason: Spread, campus: counted >= Copies && awake >= SafeCopies}
	case awake < SafeCopies:
		return Need{Reason: Night}
	case counted < Copies:
		return Need{Reason: Routine}
	case stayOn < stayOnCopies && slices.ContainsFunc(choice.stayOn, newHolder):
		return Need{Reason: Routine, stayOn: true}
	}
	return Need{}
}

// PlacedAsWell reports whether some copies are on enough campuses, and on enough machines that stay on, for one more to add nothing but itself.
func PlacedAsWell(others []Copy, one Copy) bool {
	campuses, stayOn := make(campusCount, 0, Campuses), 0
	for _, c := range others {
		campuses.add(c.Campus)
		stayOn += count(StaysOn(c.Role))
	}
	return (len(campuses) >= Campuses || slices.Contains(campuses, one.Campus)) && (stayOn >= stayOnCopies || !StaysOn(one.Role))
}

// SafeUnlessLostAsleep reports whether a blob has enough copies if those that seem asleep are.
func SafeUnlessLostAsleep(copies []Copy) bool {
	present := 0
	for _, c := range copies {
		present += count(c.State >= Leaving)
	}
	return present >= SafeCopies
}

func mostAsleepOnOneCampus(copies []Copy) (most int) {
	for _, c := range copies {
		if c.State == Asleep {
			together := 0
			for _, other := range copies {
				together += count(other.State == Asleep && other.Campus == c.Campus)
			}
			most = max(most, together)
		}
	}
	return most
}

// Widen returns the keepers to choose a blob's next copy among. Until enough copies are on its preference list,
// where a get looks first, that is the list. Then those in view are added, for a list alone cannot even out the disks.
//
// The key's record does not name a put's fourth copy, so off the list no get finds that until its holder has missed the other three.
// It therefore leaves the list only for a store that has clearly more room than most there.
func Widen(list, view []peer.Info, copies []Copy) []peer.Info {
	listed, lasting := 0, 0
	for _, c := range copies {
		isListed := c.State >= Asleep && Includes(list, c.ID)
		listed, lasting = listed+count(isListed), lasting+count(isListed && StaysOn(c.Role))
	}
	if listed < listedCopies {
		return list
	}
	leastWeight := 0
	if lasting >= SafeCopies {
		leastWeight = int(highWeight(list)) + stepsPerDoubling
	}
	return slices.Concat(list, slices.DeleteFunc(slices.Clone(view), func(k peer.Info) bool { return int(k.Weight) < leastWeight || Includes(list, k.ID) }))
}

// highWeight is the weight that only a fifth of the keepers pass.
func highWeight(keepers []peer.Info) uint8 {
	weights := make([]uint8, len(keepers))
	for i, k := range keepers {
		weights[i] = k.Weight
	}
	slices.Sort(weights)
	return weights[(len(weights)-1)*4/5]
}

// Targets ranks the keepers at which one more copy would meet a need.
func Targets(key blob.Key, need Need, copies []Copy, keepers []peer.Info, limit int) []peer.Info {
	var holders []peer.Info
	var down []peer.Campus
	for _, c := range copies {
		if c.State >= Asleep {
			holders = append(holders, c.Info)
		} else if c.isAwaited() {
			down = append(down, c.Campus)
		}
	}
	useless := func(k peer.Info) bool {
		return k.Weight == 0 && need.Reason <= Routine || need.stayOn && !StaysOn(k.Role) ||
			need.campus && slices.ContainsFunc(holders, func(h peer.Info) bool { return h.Campus == k.Campus }) ||
			slices.ContainsFunc(copies, func(c Copy) bool { return c.ID == k.ID })
	}
	return Rank(key, slices.DeleteFunc(slices.Clone(keepers), useless), holders, limit, down...)
}

// Primary is the holder that acts for a blob, so that its others need not: one that is leaving, since it has
// the most to gain, or else a live one by lot. It is -1 if none is in reach.
func Primary(key blob.Key, copies []Copy) int {
	primary := -1
	for i, c := range copies {
		if c.State != Live && c.State != Leaving {
			continue
		}
		if primary < 0 || c.State < copies[primary].State ||
			c.State == copies[primary].State && Hash(key, c.ID) < Hash(key, copies[primary].ID) {
			primary = i
		}
	}
	return primary
}

// HasRoom reports whether any of the keepers has.
func (c Choice) HasRoom() bool { return len(c.campuses) > 0 }
