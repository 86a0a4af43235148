package model

import "slices"

// A level is the best of a copy's tags. A stamp matters only by which retirements came before it, so it is counted in those.
type level uint8

const (
	noCopy level = iota
	// firstStamp is from before any retirement. The two levels above it are from after the first and the second.
	firstStamp
	_
	_
	forEver   // the course's, in doubt. Only the operator's order ends it
	permanent // somebody else's raw put, or no tag at all
)

// A keeper is a level, and these marks.
type keeper uint16

const (
	levelBits keeper = 7

	doomed   keeper = 1 << (iota + 2) // it has decided to free its copy
	leaving                           // it has decided to trim it, to drain it or to have it make way
	vouched                           // it has told the one that is leaving that it keeps its own
	agreed                            // it has said that the wait is over, and that no order has ended the threat
	hasty                             // its clock is far ahead
	cutOff                            // it fetches orders only from others that have missed the last
	named                             // the operator asks whether it may be wiped
	draining                          // so it answers for no tag, and vouches for nothing
	read                              // it has said yes to that
	answered                          // and the next two bits: it has answered that sender

	anyAnswer = answered | answered<<1 | answered<<2
)

func (k keeper) level() level          { return level(k & levelBits) }
func (k keeper) has() bool             { return k.level() != noCopy }
func (k keeper) is(marks keeper) bool  { return k&marks != 0 }
func (k keeper) with(l level) keeper   { return k&^levelBits | keeper(l) }
func (k keeper) emptied() keeper       { return k &^ (levelBits | doomed | leaving) }
func answerTo(sender int) keeper       { return answered << sender }
func stampAfter(retirements int) level { return firstStamp + level(retirements) }

// The senders of tags.
const (
	owner = iota
	assistant
	retirer

	senders
)

type phase uint8

const (
	idle phase = iota
	tagging
	tagged
	reserved // its record's number
)

type sender struct {
	phase
	stamp level
	stale bool // another record has come since it read the newest
}

// A threat is a release that the owner never meant: the operator's order, or a thief's.
type threat uint8

const (
	noThreat threat = iota
	pending
	ended // within the wait: by the undo, a revocation or a new key
	final
)

const maxKeepers = 5

type state struct {
	keepers [maxKeepers]keeper
	senders [senders]sender

	retirements uint8 // the acknowledged records that withdraw editions
	floor       level // stamps below it are released
	live        bool  // an acknowledged edition that is not withdrawn has the blob
	ghost       bool  // a record that was refused, and has turned up all the same, names it
	rawPut      bool  // one was acknowledged
	threat      threat
	faults      uint8 // since repair last had nothing to do
	recordFreed bool  // it is noted only where that could matter
	wiped       bool  // after a yes
}

func (s *state) isReliedOn() bool { return s.rawPut || s.live && s.threat != final }

func (s *state) count(test func(keeper) bool) (n int) {
	for _, k := range s.keepers {
		if test(k) {
			n++
		}
	}
	return n
}

func (s *state) marked(marks keeper) int { return s.count(func(k keeper) bool { return k.is(marks) }) }

func (s state) unmark(marks keeper) state {
	for i := range s.keepers {
		s.keepers[i] &^= marks
	}
	return s
}

// A result is what a search has found.
type result struct {
	states int
	freed  int      // the states in which no copy is left, and no disk has failed
	loss   []string // a shortest way to lose the blob, if there is any
}

// search goes breadth first, from a live edition on three keepers. Keepers differ only by their state, so they are kept sorted.
func (m model) search() (r result) {
	first := state{live: true, floor: firstStamp}
	for i := range safeCopies {
		first.keepers[m.keepers-1-i] = keeper(firstStamp)
	}
	steps := func(s state, visit step) {
		m.steps(s, func(what string, t state) {
			if slices.Sort(t.keepers[:m.keepers]); t != s {
				visit(what, t)
			}
		})
	}
	states, parents, seen := []state{first}, []int32{0}, map[state]struct{}{first: {}}
	for at := 0; at < len(states); at++ {
		s := states[at]
		isGone := s.count(keeper.has) == 0
		if r.states = len(states); isGone && s.isReliedOn() {
			for ; at > 0; at = int(parents[at]) {
				name := ""
				steps(states[parents[at]], func(what string, t state) {
					if t == states[at] && name == "" {
						name = what
					}
				})
				r.loss = slices.Insert(r.loss, 0, name)
			}
			return r
		}
		if isGone && s.faults == 0 && !s.wiped {
			r.freed++
		}
		steps(s, func(_ string, t state) {
			if _, known := seen[t]; !known {
				seen[t], states, parents = struct{}{}, append(states, t), append(parents, int32(at))
			}
		})
	}
	return r
}
