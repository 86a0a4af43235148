// Command freeingmodel searches all orders of the events that bear on the freeing of one blob. See README.md.
package main

import (
	"flag"
	"fmt"
	"hash/maphash"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"unsafe"
)

type check struct {
	name string
	world
}

func (c check) mustHold() bool { return strings.HasPrefix(c.name, "holds") }

// calm changes the list of keepers. Nothing but the record protects a copy.
func calm(w world) world {
	w.handOver, w.quietHolders, w.noTags = true, true, true
	return w
}

// late is calm under the amendment.
func late(w world) world {
	w.lateWants, w.recordAlone = true, true
	return calm(w)
}

// faulty empties and restores the holders' disks.
func faulty(w world) world {
	w.empties, w.restore = true, true
	return w
}

var checks = []check{
	{"holds (holders): revert; new list", faulty(world{requests: revert, handOver: true})},
	{"holds (holders): two courses, raw put, revert; fallback", faulty(world{requests: revert | putBen | putRaw, fallback: true, noTags: true})},
	{"holds (holders): revert, stop, put again", faulty(world{requests: revert | stop | putAgain, noTags: true})},
	{"holds (holders): revert; two keepers' disks", faulty(world{requests: revert, keeperFaults: 2})},
	{"holds (holders): disks lost one at a time", world{requests: revert, empties: true, slowFaults: true}},
	{"holds (keepers): revert; new list; a disk", calm(world{requests: revert, keeperFaults: 1})},
	{"holds (keepers): stop, put again; new list; a disk", calm(world{requests: stop | putAgain, keeperFaults: 1})},
	{"holds (keepers): second course; new list; a disk", calm(world{requests: putBen, keeperFaults: 1})},
	{"holds (keepers): an old keeper; new list; a disk", calm(world{requests: revert, oldKeeper: true, keeperFaults: 1})},
	{"holds (keepers): an old record; new list; a disk", calm(world{requests: revert, oldRecord: true, keeperFaults: 1})},
	{"holds (keepers): marks; new list; fallback", calm(world{requests: putRaw, marks: true, fallback: true})},

	{"holds (late wants): revert; new list", late(world{requests: revert})},
	{"holds (late wants): second course; new list", late(world{requests: putBen})},
	{"holds (late wants): stop, put again; new list", late(world{requests: stop | putAgain})},
	{"holds (late wants): revert; freezes; new list", late(world{requests: revert, freezes: true})},
	{"holds (late wants): an old keeper is upgraded; new list", late(world{requests: revert, oldKeeper: true})},
	{"holds (late wants): an old record; new list; a disk", late(world{requests: revert, oldRecord: true, keeperFaults: 1})},
	{"holds (late wants): marks; new list", late(world{requests: revert, marks: true})},

	{"drop (late wants): a proof counts coverage, and not hand-offs of keys", late(world{flaw: proofCountsKeys, requests: revert})},
	{"drop (late wants): coverage is inherited as it is", late(world{flaw: coverageNotAsItIs, requests: revert})},
	{"drop (late wants): a freeze makes the records permanent", late(world{flaw: freezeKeepsWants, requests: revert, freezes: true})},
	{"drop (late wants): so does an upgrade", late(world{flaw: upgradeIsWantless, requests: revert, oldKeeper: true})},
	{"drop (late wants): a mark counts only under coverage", late(world{flaw: markCountsKeys, requests: putRaw, marks: true})},
	{"drop (late wants): wants are not handed off before keys", late(world{flaw: ownHandOffEarly, requests: revert})},
	{"holds (late wants): revert; new list; a disk", late(world{requests: revert, keeperFaults: 1})},

	{"today: K2", world{flaw: todaysRule, requests: revert, stays: true, empties: true}},
	{"today: K3", world{flaw: todaysRule, requests: revert, reverts: true, restore: true}},
	{"today: K4", world{flaw: todaysRule, requests: stop}},

	{"drop: a want needs a quorum", faulty(world{flaw: ackWithoutQuorum, requests: revert})},
	{"drop: a poll must be covered", faulty(world{flaw: pollWithoutCover, requests: revert})},
	{"drop: the fallback is read", faulty(world{flaw: noFallback, requests: putRaw, fallback: true})},
	{"drop: a restored keeper has no vote", faulty(world{flaw: heirsVote, requests: revert, keeperFaults: 1})},
	{"drop: hand-offs compare wants", calm(world{flaw: keysAlone, requests: revert})},
	{"drop: a third wanter makes it permanent", faulty(world{flaw: thirdDropped, requests: putBen | putRaw})},
	{"drop: a record without wants is permanent", world{flaw: wantlessIsEmpty, oldRecord: true}},
	{"drop: an old voter means no", faulty(world{flaw: oldVoterCounts, requests: revert, oldKeeper: true})},
	{"drop: an old keeper's hand-off makes it permanent", calm(world{flaw: oldHandOffTrusted, requests: revert, oldKeeper: true})},
	{"drop: holders confirm after the record", faulty(world{flaw: noConfirm, requests: putRaw})},
	{"drop: any claim ends a proof", world{flaw: tagKeepsProof, requests: stop | putAgain}},
	{"drop: vouching for a copy ends a proof", faulty(world{flaw: vouchKeepsProof, requests: stop | putAgain})},
	{"drop: a proof is never saved", faulty(world{flaw: proofOnDisk, requests: revert})},
	{"drop: a proof expires", faulty(world{flaw: proofNeverEnds, requests: revert})},
	{"drop: a stop needs a quorum", world{flaw: stopAtOneNode, requests: stop}},
	{"drop: each proof lists the stops", world{flaw: stopsUnread, requests: stop}},
	{"drop: it lists them after the wait", world{flaw: proofBeforeWaitEnds, requests: stop}},
	{"drop: no calendar", world{flaw: calendar}},
	{"drop: a dead blob is repaired", world{flaw: deadNotRepaired, empties: true, slowFaults: true}},
	{"drop: a new want ends a mark", world{flaw: markOutbids, requests: putRaw, marks: true}},

	{"limit: a late mark beside a put with the same stamp", world{requests: stop | putAgain, marks: true, sameStampMark: true}},
}

// bytesOf is for states and their parts. All their fields are single bytes, so there is no padding.
func bytesOf[T any](v *T) string { return unsafe.String((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

// canonical sorts the holders, which are alike.
func canonical(s full) full {
	for i := 1; i < len(s.holders); i++ {
		for j := i; j > 0 && bytesOf(&s.holders[j]) < bytesOf(&s.holders[j-1]); j-- {
			s.holders[j], s.holders[j-1] = s.holders[j-1], s.holders[j]
		}
	}
	return s
}

// A search is breadth first, and keeps whole states, so no collision hides one.
type search struct {
	states  []full
	parents []uint32
	slots   []uint32 // places in states, from 1
}

var seed = maphash.MakeSeed()

func (x *search) slot(s *full) *uint32 {
	for i := maphash.String(seed, bytesOf(s)); ; i++ {
		if at := &x.slots[i&uint64(len(x.slots)-1)]; *at == 0 || bytesOf(&x.states[*at-1]) == bytesOf(s) {
			return at
		}
	}
}

func (x *search) add(s full, parent int) {
	if 2*len(x.states) >= len(x.slots) {
		x.slots = make([]uint32, max(1024, 4*len(x.slots)))
		for i := range x.states {
			*x.slot(&x.states[i]) = uint32(i + 1)
		}
	}
	if at := x.slot(&s); *at == 0 {
		x.states, x.parents = append(x.states, s), append(x.parents, uint32(parent))
		*at = uint32(len(x.states))
	}
}

// trace plays the way to a state again, so that each holder keeps its number.
func (x *search) trace(w *world, last int, lastStep string, end full) (text string) {
	path := []full{end}
	for i := last; i != 0; i = int(x.parents[i]) {
		path = append(path, x.states[i])
	}
	s := w.start()
	for left, goal := range slices.Backward(path) {
		from, found := s, false
		w.steps(&from, func(step string, who int, next full, _ string) {
			if !found && canonical(next) == goal && (left > 0 || step == lastStep) {
				if s, found = next, true; who >= 0 {
					step += fmt.Sprint(" ", who)
				}
				text += "      " + step + "\n"
			}
		})
	}
	return text
}

const mostStates = 50_000_000

type result struct {
	report     string
	isExpected bool
}

func (c check) run() result {
	var x search
	var s full
	w, broken, freed := &c.world, "", 0
	x.add(canonical(w.start()), 0)
	for i := 0; i < len(x.states) && broken == ""; i++ {
		if len(x.states) > mostStates {
			return result{fmt.Sprintf("%s\n    UNFINISHED: no harm in the first %d states\n", c.name, i), false}
		}
		s = x.states[i]
		w.steps(&s, func(step string, _ int, next full, harm string) {
			if harm == "" && w.isCalledFreed(&next) {
				harm = "an acknowledged put is called freed"
			}
			if harm != "" && broken == "" {
				broken = harm + "\n" + x.trace(w, i, step, canonical(next))
			}
			if step == frees && next.copies() == 0 {
				freed++
			}
			if bytesOf(&next) != bytesOf(&s) {
				x.add(canonical(next), i)
			}
		})
	}
	if broken != "" {
		return result{fmt.Sprintf("%s\n    BROKEN: %s", c.name, broken), !c.mustHold()}
	}
	return result{fmt.Sprintf("%s\n    safe in %d states; %d steps free the last copy\n", c.name, len(x.states), freed), c.mustHold() && (freed > 0) != c.oldRecord}
}

func main() {
	only := flag.String("only", "", "run the checks whose names have this; $ stands for the end")
	flag.Parse()
	debug.SetGCPercent(50)
	turns, status := make(chan bool, runtime.GOMAXPROCS(0)), 0
	var results []chan result
	for _, c := range checks {
		if done := make(chan result, 1); strings.Contains(c.name+"$", *only) {
			results = append(results, done)
			go func() {
				turns <- true
				done <- c.run()
				<-turns
			}()
		}
	}
	for _, done := range results {
		r := <-done
		if fmt.Print(r.report); !r.isExpected {
			status = 1
			fmt.Println("    NOT AS EXPECTED")
		}
	}
	os.Exit(status)
}
