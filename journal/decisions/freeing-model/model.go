package main

import "math/bits"

// wants is what a key's record says, or a copy's tags.
type wants uint8

const (
	ann1      wants = 1 << iota // Ann's course, with the stamp that her release ends
	ann2                        // with a later stamp: an edition that stays, or a revert
	ben                         // a second course
	raw                         // a raw put
	permanent                   // a record without wants, or with a third wanter
)

// A set of keepers. The first list has 0, 1 and 2, and the second 1, 2 and 3. Two members are a quorum.
type set uint8

const firstList, secondList set = 0b0111, 0b1110

func isQuorum(s set) bool { return bits.OnesCount8(uint8(s)) >= 2 }

// enough forgets which members of a list they were, once the rest are no quorum. That only spares states.
func enough(heard, list set) set {
	if isQuorum(list &^ heard) {
		return heard
	}
	return list
}

type keeper struct {
	record    wants
	marked    bool // as freed
	stop      bool // it has the note that stops Ann's release
	knows     bool // of the second list
	handedOff set  // the members of the first whose hand-offs it has taken over
	// These two are for a world in which wants are handed off later than keys.
	hasKey  bool // with or without wants
	covered set  // the members of the first whose wants it has taken over
}

type proofPhase uint8

const (
	noProof proofPhase = iota
	polling
	proved
)

type holder struct {
	tags    wants // none if it has no copy
	proof   proofPhase
	faults  uint8 // of any holder's disk, since the proof began
	wrong   bool  // the proof began while a want was owed
	counted bool  // by the request that is under way
}

// A tally has the members of each list that have voted. A poll also counts hand-offs.
type tally struct {
	first, second set
	knows         bool
}

func (t tally) isCovered() bool {
	return !isQuorum(firstList&^t.first) && !(t.knows && isQuorum(secondList&^t.second))
}

// A request is made once, and one at a time. It may be given up at any step.
type request uint8

const (
	revert request = 1 << iota // moves no body. Before the release, it is the tagging of an edition that stays
	putBen
	putRaw
	stop     // an undo, a revocation, a new key or a longer wait
	putAgain // after a stop, with the stamp that the release had ended
)

var wantOf = [...]wants{revert: ann2, putBen: ben, putRaw: raw, putAgain: ann1}

const unsigned, waiting, over = 0, 1, 2

type state struct {
	keepers      [4]keeper
	holders      [4]holder
	lost1, lost2 set // the keepers that have no vote in each list
	opened       bool
	keeperFaults uint8
	poll         tally // one holder polls at a time. Any number may sit on a proof
	doing, begun request
	recorded     bool
	acks         tally
	release      uint8 // Ann's, or a thief's with her key
	benReleased  bool  // and that wait is over
	stopped      bool  // the command has exited 0
	owed         wants // acknowledged, and not released for a whole wait
	everProved   bool
	upgraded     bool // the old keeper
}

// A flaw drops one rule.
type flaw int

const (
	sound flaw = iota
	todaysRule
	ackWithoutQuorum
	pollWithoutCover
	noFallback
	heirsVote
	keysAlone
	thirdDropped
	wantlessIsEmpty
	oldVoterCounts
	oldHandOffTrusted
	noConfirm
	tagKeepsProof
	vouchKeepsProof
	proofOnDisk
	proofNeverEnds
	stopAtOneNode
	stopsUnread
	proofBeforeWaitEnds
	calendar
	deadNotRepaired
	markOutbids
	proofCountsKeys
	coverageNotAsItIs
	freezeKeepsWants
	upgradeIsWantless
	markCountsKeys
	ownHandOffEarly
)

// A world says what may happen.
type world struct {
	requests         request
	empties, restore bool // of holders' disks, any number of times
	keeperFaults     uint8
	handOver         bool
	fallback         bool
	marks            bool
	oldKeeper        bool // keeper 0 knows no wants
	oldRecord        bool // an earlier program has put the blob
	slowFaults       bool // a disk is lost only while repair has nothing to do
	stays, reverts   bool // the later stamp comes only before the release, or only after
	sameStampMark    bool // marks are also judged against putAgain
	noTags           bool // holders forget every tag that would keep the copy for good, so that only the record protects
	quietHolders     bool // no repair or trimming, and one proof at a time, so that the keepers can do more
	lateWants        bool // a hand-off of keys waits for no wants. Those follow, with a coverage of their own
	freezes          bool // a keeper may give up on that at any time, and make its records permanent
	recordAlone      bool // a want is owed once it is recorded, and one holder proves. So only the second and third checks apply
	flaw
}

func (w *world) isOld(s *full, i int) bool { return w.oldKeeper && i == 0 && !s.upgraded }

func (w *world) join(a, b wants) wants {
	all := a | b
	switch isThird := all&(ann1|ann2) != 0 && all&ben != 0 && all&raw != 0; {
	case isThird && w.flaw == thirdDropped:
		return a
	case isThird, all&permanent != 0:
		return permanent
	}
	return all
}

// learn merges a record. A mark stands only beside the very wants that were proved dead.
func (w *world) learn(k *keeper, record wants, marked bool) {
	all := w.join(k.record, record)
	if w.flaw == markOutbids {
		k.marked = k.marked || marked
	} else {
		k.marked = k.marked && k.record == all || marked && record == all
	}
	k.record = all
	k.hasKey = k.hasKey || w.lateWants && all != 0
}

func (w *world) firstRecord(i int) wants {
	switch {
	case i > 1: // the first put reached a bare quorum
		return 0
	case w.oldRecord && w.flaw == wantlessIsEmpty:
		return 0
	case w.oldRecord:
		return permanent
	}
	return ann1
}

func (w *world) start() (s full) {
	for i := range 4 {
		s.keepers[i].record, s.holders[i].tags = w.firstRecord(i), ann1
		s.keepers[i].hasKey = w.lateWants && i <= 1
	}
	if w.recordAlone {
		s.holders = [4]holder{{tags: ann1}}
	}
	if s.owed = ann1; w.oldRecord {
		s.owed |= raw
	}
	return s
}

// full adds the fallback partition, which is one register here.
type full struct {
	state
	alias wants
}

func (s *full) copies() (n int) {
	for _, h := range s.holders {
		if h.tags != 0 {
			n++
		}
	}
	return n
}

// dead is by a holder that has heard of every release at once, and of no stop by gossip. That is the worst case.
func (w *world) dead(s *full, early bool) (d wants) {
	if s.release == over || s.release == waiting && (early || w.flaw == calendar) {
		d |= ann1
	}
	if s.benReleased {
		d |= ben
	}
	return d
}

func (s *full) dropProof(i int) {
	h := &s.holders[i]
	if h.proof == polling {
		s.poll = tally{}
	}
	h.proof, h.faults, h.wrong = noProof, 0, false
}

func (w *world) tag(s *full, i int, tags wants, keepsProof bool) {
	if w.noTags {
		tags = tags&ben | ann1
	}
	if s.holders[i].tags |= tags; !keepsProof {
		s.dropProof(i)
	}
}

func (s *full) endRequest() {
	s.doing, s.recorded, s.acks = 0, false, tally{}
	for i := range s.holders {
		s.holders[i].counted = false
	}
}

// An emit takes a step's name, the machine that it is about, the next state, and what the step has broken.
type emit func(step string, who int, next full, broken string)

func (w *world) steps(s *full, to emit) {
	w.releases(s, to)
	w.requestSteps(s, to)
	w.keeperSteps(s, to)
	if !w.quietHolders {
		w.holderSteps(s, to)
	}
	if w.flaw == todaysRule {
		w.freeByConsent(s, to)
	} else {
		w.freeByProof(s, to)
	}
}

func (w *world) releases(s *full, to emit) {
	n := *s
	if s.release == unsigned && (!w.stays || s.owed&ann2 != 0) {
		n.release = waiting
		to("Ann's key signs a release", -1, n, "")
	} else if s.release == waiting {
		if n.release = over; !s.stopped {
			n.owed &^= ann1
		}
		to("the wait ends", -1, n, "")
	}
	if s.begun&putBen != 0 && s.doing != putBen && !s.benReleased {
		n = *s
		n.benReleased, n.owed = true, s.owed&^ben
		to("Ben releases, and his wait ends", -1, n, "")
	}
}

var requestNames = [...]string{revert: "Ann begins to give the later stamp", putBen: "Ben's put is stored on all holders but", putRaw: "a raw put is stored on all holders but",
	stop: "the operator begins a stop", putAgain: "Ann's put with the old stamp is stored on all holders but"}

func (w *world) requestSteps(s *full, to emit) {
	var n full
	if s.doing == 0 {
		for r := revert; r <= putAgain; r <<= 1 {
			switch {
			case w.requests&^s.begun&r == 0, r == putAgain && !s.stopped, r == revert && w.reverts && s.release != waiting:
			case r == revert || r == stop || w.recordAlone:
				n = *s
				n.doing, n.begun, n.recorded = r, s.begun|r, r == revert && w.flaw == todaysRule
				to(requestNames[r], -1, n, "")
			default:
				for but := range 4 {
					n = *s
					n.doing, n.begun = r, s.begun|r
					for i := range 4 {
						if i != but {
							w.tag(&n, i, wantOf[r], w.flaw == tagKeepsProof)
						}
					}
					to(requestNames[r], but, n, "")
				}
			}
		}
		return
	}
	n = *s
	n.endRequest()
	to("the request is given up", -1, n, "")
	if s.recorded {
		w.confirm(s, to)
	} else {
		w.record(s, to)
	}
}

func (w *world) record(s *full, to emit) {
	var n full
	isRecorded := func() {
		n.recorded, n.acks = true, tally{}
		if s.doing == stop {
			n.stopped = true
			n.endRequest()
		} else if w.recordAlone || s.doing != revert && (w.flaw == noConfirm || w.flaw == todaysRule) {
			n.owed |= wantOf[s.doing]
			n.endRequest()
		}
	}
	for i := range 4 {
		n = *s
		k, bit := &n.keepers[i], set(1)<<i
		if i == 3 && !k.knows {
			continue
		}
		if s.doing == stop {
			k.stop = true
		} else if w.isOld(s, i) {
			k.hasKey = w.lateWants
		} else {
			w.learn(k, wantOf[s.doing], false)
			k.marked = k.marked && w.flaw == markOutbids
		}
		if k.knows {
			n.acks.second |= bit & secondList &^ s.lost2
		} else {
			n.acks.first |= bit & firstList &^ s.lost1
		}
		oneWillDo := w.flaw == todaysRule || s.doing == stop && w.flaw == stopAtOneNode || s.doing != stop && w.flaw == ackWithoutQuorum
		if isQuorum(n.acks.first) || isQuorum(n.acks.second) || oneWillDo {
			isRecorded()
			to("it is recorded, with a sync by keeper", i, n, "")
		} else {
			to("it is synced by keeper", i, n, "")
		}
	}
	if w.fallback && s.doing != stop && s.doing != revert {
		n = *s
		n.alias = w.join(n.alias, wantOf[s.doing])
		isRecorded()
		to("it is recorded in the fallback partition", -1, n, "")
	}
}

// confirm asks three holders after the record. A put sends the body again to one that has none.
func (w *world) confirm(s *full, to emit) {
	count := 0
	for _, h := range s.holders {
		if h.counted {
			count++
		}
	}
	for i, h := range s.holders {
		if h.counted || h.tags == 0 && s.doing == revert {
			continue
		}
		n := *s
		w.tag(&n, i, wantOf[s.doing], w.flaw == tagKeepsProof)
		if n.holders[i].counted = true; count < 2 {
			to("it is confirmed by holder", i, n, "")
			continue
		}
		n.owed |= wantOf[s.doing]
		n.endRequest()
		to("it is acknowledged, on the word of holder", i, n, "")
	}
}

func (w *world) keeperSteps(s *full, to emit) {
	var n full
	handOff := func(i int) {
		n.keepers[i].knows = true
		n.keepers[i].handedOff = enough(n.keepers[i].handedOff|1<<i&firstList&^s.lost1, firstList)
		if w.lateWants && !w.isOld(s, i) {
			n.keepers[i].covered = enough(n.keepers[i].covered|1<<i&firstList&^s.lost1, firstList)
		}
	}
	if w.lateWants {
		w.wantSteps(s, to)
	}
	for but := range 3 {
		if !w.handOver || s.opened || firstList&^(1<<but)&s.lost1 != 0 {
			continue
		}
		n = *s
		n.opened = true
		for i := range 3 {
			if i != but {
				handOff(i)
			}
		}
		to("the second list is opened by all of the first but keeper", but, n, "")
	}
	for i, mine := range s.keepers {
		for j, theirs := range s.keepers {
			if !theirs.knows || mine.knows && theirs.handedOff&^mine.handedOff == 0 {
				continue
			}
			n = *s
			k := &n.keepers[i]
			switch isOld := w.isOld(s, j); {
			case w.lateWants && (k.hasKey || !theirs.hasKey): // the digests of the keys agree
			case w.isOld(s, i):
				k.hasKey = w.lateWants
			case w.lateWants && isOld:
				w.learn(k, permanent, false)
			case isOld && w.flaw != oldHandOffTrusted:
				w.learn(k, permanent, false)
			case (isOld || w.flaw == keysAlone) && k.record != 0: // the digests agree
			case isOld:
				w.learn(k, permanent, false)
			default:
				w.learn(k, theirs.record, theirs.marked)
			}
			k.hasKey = k.hasKey || theirs.hasKey
			k.stop, k.handedOff = k.stop || theirs.stop, k.handedOff|theirs.handedOff
			handOff(i)
			to(takesOver[j], i, n, "")
		}
		if s.keeperFaults == w.keeperFaults {
			continue
		}
		for _, record := range []wants{w.firstRecord(i), 0} {
			n = *s
			n.keepers[i] = keeper{record: record, hasKey: w.lateWants && record != 0}
			if n.keeperFaults++; w.flaw != heirsVote {
				if n.lost1 |= 1 << i & firstList; s.opened {
					n.lost2 |= 1 << i & secondList
				} else { // the second list will name its new run
					n.poll.second &^= 1 << i
				}
			}
			to("the disk is restored or emptied of keeper", i, n, "")
		}
	}
}

// wantSteps are those of the amendment. The hand-off of keys waits for none of them.
func (w *world) wantSteps(s *full, to emit) {
	var n full
	for i, mine := range s.keepers {
		n = *s
		k := &n.keepers[i]
		if isOld := w.isOld(s, i); isOld || w.freezes {
			if n.upgraded, k.covered = s.upgraded || isOld, enough(k.covered|k.handedOff, firstList); isOld && w.flaw == upgradeIsWantless {
				k.record = 0
			} else if k.hasKey && w.flaw != freezeKeepsWants {
				w.learn(k, permanent, false)
			}
			to("all records are made permanent, and so covered, by an upgrade or a freeze of keeper", i, n, "")
			if isOld {
				continue
			}
		}
		if !mine.hasKey {
			n = *s
			n.keepers[i].hasKey = true
			to("a new location, with no wants, brings the key to keeper", i, n, "")
		}
		for j, theirs := range s.keepers {
			tooEarly := theirs.knows && !mine.knows
			if i == j || w.isOld(s, j) || theirs.covered&^mine.covered == 0 || tooEarly && w.flaw != ownHandOffEarly {
				continue
			}
			n = *s
			k := &n.keepers[i]
			w.learn(k, theirs.record, theirs.marked)
			k.hasKey, k.stop, k.covered = k.hasKey || theirs.hasKey, k.stop || theirs.stop, k.covered|theirs.covered
			if w.flaw == coverageNotAsItIs {
				k.covered |= theirs.handedOff
			}
			if tooEarly {
				k.covered |= 1 << i & firstList &^ s.lost1
			}
			k.covered = enough(k.covered, firstList)
			to(takesWants[j], i, n, "")
		}
	}
}

var takesWants = [...]string{"keeper 0's wants are taken over by keeper", "keeper 1's wants are taken over by keeper",
	"keeper 2's wants are taken over by keeper", "keeper 3's wants are taken over by keeper"}

var takesOver = [...]string{"keeper 0's history is taken over by keeper", "keeper 1's history is taken over by keeper",
	"keeper 2's history is taken over by keeper", "keeper 3's history is taken over by keeper"}

func (w *world) holderSteps(s *full, to emit) {
	var n full
	mayRepair := false
	for i, h := range s.holders {
		for _, from := range s.holders {
			if h.tags == 0 && from.tags != 0 && !(w.flaw == deadNotRepaired && from.tags&^w.dead(s, true) == 0) {
				n, mayRepair = *s, true
				n.holders[i].tags = from.tags
				to("repair gives a copy to holder", i, n, "")
			}
		}
		if s.copies() == 4 && !w.slowFaults {
			n = *s
			for j := range 4 {
				w.tag(&n, j, h.tags, w.flaw == vouchKeepsProof && j != i)
			}
			n.holders[i].tags = 0
			to("three vouch, and the copy is trimmed of holder", i, n, "")
		}
	}
	fault := func(i int, tags wants) {
		n = *s
		n.dropProof(i)
		n.holders[i].tags = tags
		for j := range n.holders { // A proof lasts minutes. The one assumption on time is that three disks do not fail in those.
			if h := &n.holders[j]; h.proof != noProof && !h.wrong && w.flaw != proofNeverEnds {
				if h.faults++; h.faults == 3 {
					n.dropProof(j)
				}
			}
		}
	}
	for i := range s.holders {
		if w.empties && !(w.slowFaults && mayRepair) {
			broken := ""
			if fault(i, 0); w.slowFaults && n.copies() == 0 && s.release != over {
				broken = "lost within the wait, one disk at a time"
			}
			to("the disk is emptied of holder", i, n, broken)
		}
		if w.restore {
			if fault(i, ann1); w.flaw == proofOnDisk && s.everProved {
				n.holders[i].proof = proved
			}
			to("the disk is restored of holder", i, n, "")
		}
	}
}

const frees = "the copy is FREED of holder"

func (w *world) free(s *full, i int, to emit) {
	n, broken := *s, ""
	n.dropProof(i)
	if n.holders[i].tags = 0; n.copies() == 0 && n.owed != 0 && !w.recordAlone {
		broken = "the last copy of a wanted blob is freed"
	}
	to(frees, i, n, broken)
}

// freeByConsent is the rule of ff820281 at its best: all holders and three keepers agree in one instant.
func (w *world) freeByConsent(s *full, to emit) {
	agree := 0
	for _, k := range s.keepers {
		if !k.stop {
			agree++
		}
	}
	for _, h := range s.holders {
		if h.tags&^w.dead(s, false) != 0 {
			return
		}
	}
	for i, h := range s.holders {
		if h.tags != 0 && agree >= 3 {
			w.free(s, i, to)
		}
	}
}

func (w *world) vote(s *full, t *tally, i int, countsKeys bool) {
	k, bit := s.keepers[i], set(1)<<i
	if w.lateWants && !countsKeys {
		k.handedOff = k.covered
	}
	t.first = enough(t.first|bit&firstList&^s.lost1|k.handedOff, firstList)
	if t.knows = t.knows || k.knows; w.handOver {
		t.second |= bit & secondList &^ s.lost2
	}
}

func (w *world) freeByProof(s *full, to emit) {
	var n full
	isPolling := false
	for _, h := range s.holders {
		isPolling = isPolling || h.proof == polling || h.proof == proved && w.quietHolders
	}
	for i, h := range s.holders {
		switch {
		case h.tags == 0:
		case h.proof == noProof:
			if !isPolling && h.tags&^w.dead(s, w.flaw == proofBeforeWaitEnds) == 0 && (s.alias&^h.tags == 0 || w.flaw == noFallback) {
				n = *s
				n.holders[i].proof, n.holders[i].wrong = polling, s.owed != 0 && (w.flaw == sound || w.recordAlone)
				to("a proof is begun by holder", i, n, "")
			}
		case h.proof == polling:
			n = *s
			n.dropProof(i)
			to("the proof is given up by holder", i, n, "")
			w.ballots(s, i, to)
		case h.tags&^w.dead(s, false) == 0:
			w.free(s, i, to)
			for j := range 4 {
				if n = *s; w.marks {
					w.learn(&n.keepers[j], h.tags, true)
					to("a mark reaches keeper", j, n, "")
				}
			}
		}
	}
}

// ballots lets a poll go on only with a keeper that has no stop, and no want beyond the holder's dead tags.
func (w *world) ballots(s *full, i int, to emit) {
	for j, k := range s.keepers {
		if w.isOld(s, j) {
			if k.record = permanent; w.flaw == oldVoterCounts {
				k.record = 0
			}
		}
		if k.record&^s.holders[i].tags != 0 || k.stop && s.holders[i].tags&ann1 != 0 && w.flaw != stopsUnread {
			continue
		}
		n, broken := *s, ""
		if w.vote(s, &n.poll, j, w.flaw == proofCountsKeys); !n.poll.isCovered() && w.flaw != pollWithoutCover {
			to("nothing live is known to keeper", j, n, "")
			continue
		}
		if s.holders[i].wrong {
			broken = "a proof that began while a want was owed is complete"
		}
		n.poll, n.holders[i].proof, n.everProved = tally{}, proved, w.flaw == proofOnDisk
		to("the proof is complete, on the word of keeper", j, n, broken)
	}
}

// isCalledFreed reports whether some conclusive get would call a blob freed that has been put since.
func (w *world) isCalledFreed(s *full) bool {
	if !w.marks || s.owed == 0 || s.owed == ann1 && s.begun&putAgain != 0 && !w.sameStampMark {
		return false
	}
	for voters := range set(16) {
		var t tally
		all := keeper{record: s.alias}
		for i, k := range s.keepers {
			if voters&(1<<i) != 0 {
				w.vote(s, &t, i, w.flaw == markCountsKeys)
				w.learn(&all, k.record, k.marked)
			}
		}
		if t.isCovered() && all.marked {
			return true
		}
	}
	return false
}
