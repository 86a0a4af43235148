package model

import "slices"

const safeCopies = 3

// A model is the design, perhaps without one of its rules, in a world in which some things can happen.
// Always, a request may reach any keeper at any time, often or never, and its answer may be lost or be acted on much later.
// That covers splits, labs that are away, and keepers that refuse new bytes for want of room or of quota.
type model struct {
	keepers     int
	retirements uint8 // at most
	faults      uint8 // the disks that may be wiped or restored before repair has caught up
	world
	without rule
}

// A world is a set of the things that may happen besides publishing, retiring, freeing and repair.
type world uint8

const (
	moves      world = 1 << iota // copies are trimmed, are drained and make way
	rawPuts                      // and copies lose their tags, and publishers are in doubt
	assistants                   // a second member publishes too
	closing                      // the operator retires the course, and may undo that
	theft                        // a thief signs a release, and the owner may be revoked or get a new key
	wiping                       // the operator wipes three machines after a yes
	cuts                         // keepers miss an undo, and go on comparing orders with each other
)

func (m model) has(w world) bool { return m.world&w != 0 }

type step func(what string, next state)

func (m model) steps(s state, next step) {
	m.publish(s, owner, next)
	if m.has(assistants) {
		m.publish(s, assistant, next)
	}
	m.retire(s, next)
	m.free(s, next)
	m.repair(s, next)
	m.settle(s, next)
	m.fail(s, next)
	if m.has(moves) {
		m.move(s, next)
	}
	if m.has(closing | theft) {
		m.threaten(s, next)
	}
	if m.has(wiping) {
		m.wipe(s, next)
	}
}

// keep gives a keeper a copy with a tag.
func (m model) keep(s state, i int, tag level) state {
	k := s.keepers[i]
	if tag <= k.level() {
		return s
	}
	if s.keepers[i] = k.with(tag); m.without != aTagCancelsFreeing {
		s.keepers[i] &^= doomed
	}
	if k.is(leaving) && m.without != aTagCancelsAMove {
		s = s.unmark(leaving | vouched)
	}
	return s
}

// send delivers a sender's request to each keeper in turn. One that has the body can make a new copy.
func (m model) send(s state, who int, hasBody bool, next step) {
	if s.senders[who].phase != tagging {
		return
	}
	for i, k := range s.keepers[:m.keepers] {
		if !k.has() && !hasBody || k.is(draining) && m.without != aDrainAnswersForNoTag {
			continue
		}
		t := m.keep(s, i, s.senders[who].stamp)
		next("a keeper takes a tag, and its answer is lost", t)
		answer := func(what string, t state) {
			if t.keepers[i] |= answerTo(who); t.marked(answerTo(who)) == safeCopies {
				t = t.unmark(answerTo(who))
				t.senders[who].phase = tagged
			}
			next(what, t)
		}
		answer("a keeper takes a tag, and answers", t)
		if k.has() && (m.without == aStoredCopyIsTagged && who != retirer || m.without == quotasRefuseNoTag && who == retirer) {
			answer("a keeper answers for its copy, and leaves the tag out", s)
		}
	}
}

func (s state) end(who int) state {
	s.senders[who] = sender{}
	return s.unmark(answerTo(who))
}

// record is the acknowledgement of a sender's record, which any other that is under way has not seen.
func (s state) record(who int) state {
	s = s.end(who)
	for other := range retirer {
		s.senders[other].stale = s.senders[other].phase != idle
	}
	return s
}

func (m model) publish(s state, who int, next step) {
	begin := func(what string, p phase, stamp level) {
		t := s
		t.senders[who] = sender{phase: p, stamp: stamp}
		next(what, t)
	}
	switch me := s.senders[who]; me.phase {
	case idle:
		m.beginPublishing(s, who, begin)
	case tagging:
		m.send(s, who, true, next)
	case tagged:
		t := s.end(who)
		if t.rawPut = true; me.stamp == permanent {
			next("the raw put is ACKNOWLEDGED", t)
		} else if !me.stale || me.stamp == forEver || m.without == theNewestIsStillTheNewest {
			begin("a publisher reserves a number", reserved, 0)
		}
	case reserved:
		t := s.record(who)
		if t.live = true; me.stale {
			t = s.end(who)
			t.ghost = m.has(assistants)
			next("its record is refused, and turns up beneath a later one", t)
		} else {
			next("its edition is ACKNOWLEDGED", t)
		}
	}
	if s.senders[who].phase != idle {
		next("a publisher dies, or begins again", s.end(who))
	}
}

func (m model) beginPublishing(s state, who int, begin func(string, phase, level)) {
	begin("a publisher reads the newest record", tagging, stampAfter(int(s.retirements)))
	if m.has(rawPuts) && who == owner {
		begin("a raw put begins", tagging, permanent)
		begin("a publisher is in doubt of the newest record", tagging, forEver)
	}
	switch {
	case m.without == inDoubtTheStampIsForEver:
		begin("a publisher trusts the old record that a gap shows", tagging, firstStamp)
	case m.without == aRevertIsTagged && s.ghost:
		begin("a revert goes back to an edition that is listed, and tags nothing", tagged, firstStamp)
	case m.without == everyPublisherTags && s.count(keeper.has) >= safeCopies:
		begin("a program without tags names a tree that it finds stored", tagged, firstStamp)
	}
}

// retire commits a withdrawal, tags what the remaining editions have, and signs a release.
func (m model) retire(s state, next step) {
	me := s.senders[retirer]
	if me.phase == idle && s.retirements < m.retirements {
		t := s.record(retirer)
		t.retirements++
		t.senders[retirer] = sender{phase: tagging, stamp: stampAfter(int(t.retirements))}
		if s.live {
			next("retire commits a record that keeps an edition with the blob", t)
		}
		if t.senders[retirer].phase = tagged; m.without == retireListsAtItsRecord {
			next("retire commits a record, and goes by a list of editions from before the assistant's", t)
		}
		t.live = false
		next("retire commits a record that leaves no edition with the blob", t)
	}
	if me.phase == idle && m.without == onlyAnAcknowledgedRecordReleases {
		t := s
		t.senders[retirer] = sender{phase: tagged, stamp: stampAfter(int(s.retirements) + 1)}
		next("retire's record is refused, and it goes on", t)
	}
	m.send(s, retirer, false, next)
	t := s.end(retirer)
	if me.phase != idle {
		next("retire dies", t)
	}
	if t.floor = max(s.floor, me.stamp); me.phase == tagged || me.phase == tagging && m.without == retireTagsBeforeItReleases {
		next("retire signs its release", t)
	}
}

// isThreatened reports whether a threat would end a copy's tags. A thief can sign for any stamp that is not for ever.
func (m model) isThreatened(k keeper) bool {
	return k.level() < forEver || k.level() == forEver && m.has(closing)
}

// free needs no wait and no consent for an owner's release, so that is safe with any clocks.
func (m model) free(s state, next step) {
	for i, k := range s.keepers[:m.keepers] {
		consents := safeCopies
		if m.without == threeKeepersAgree && k.is(agreed) {
			consents = 1 // the other holders are away, so it has all that it asks
		}
		isDead := k.level() < s.floor || m.isThreatened(k) && s.marked(agreed) >= consents
		t := s
		if t.keepers[i] |= doomed; k.has() && isDead && !k.is(leaving) {
			next("a keeper marks its copy as dead", t)
		}
		t.recordFreed = m.without == aFreedRecordStopsNoLiveCopy
		if t.keepers[i] = k.emptied(); k.is(doomed) {
			next("a keeper frees its copy", t)
		}
	}
}

func (m model) threaten(s state, next step) {
	become := func(what string, to threat) {
		t := s
		t.threat = to
		next(what, t)
	}
	switch s.threat {
	case noThreat:
		become("the operator retires the course, or a thief releases it", pending)
		for i := range m.keepers {
			t := s
			if t.keepers[i] |= hasty; t.marked(hasty) < safeCopies {
				next("a keeper's clock jumps ahead", t)
			}
		}
	case pending:
		become("that is undone, or the owner is revoked or gets a new key: ACKNOWLEDGED", ended)
		become("the wait ends", final)
		for i := range m.keepers {
			t := s
			if t.keepers[i] |= cutOff; m.has(cuts) {
				next("a keeper is cut off", t)
			}
		}
	}
	m.agree(s, next)
}

func (m model) agree(s state, next step) {
	for i, k := range s.keepers[:m.keepers] {
		if k.is(cutOff) && m.without != aKeeperInDoubtAgreesToNothing {
			continue
		}
		t, overlooks := s, k.is(cutOff) || m.without == ordersAreFetchedAfterTheWait || m.without == aNewKeyVoidsReleases
		if t.keepers[i] |= agreed; s.threat == final || s.threat == pending && k.is(hasty) || s.threat == ended && overlooks {
			next("a keeper finds the wait over, and knows of no order against it", t)
		}
	}
}

// move takes three others' word, as a copy that makes way or is drained does. A trim takes four.
func (m model) move(s state, next step) {
	i := slices.IndexFunc(s.keepers[:], func(k keeper) bool { return k.is(leaving) })
	for j, k := range s.keepers[:m.keepers] {
		switch t := s; {
		case !k.has() || k.is(leaving) || k.is(doomed) && i < 0:
		case i < 0:
			t.keepers[j] |= leaving
			next("a keeper wants to trim, drain or give up its copy", t)
		case !k.is(draining):
			if m.without != aMoveHandsOverItsTags {
				t = m.keep(s, j, s.keepers[i].level())
			}
			t.keepers[j] |= vouched
			next("another holder vouches", t)
		}
	}
	if i >= 0 {
		t := s.unmark(vouched | leaving)
		next("the move is called off", t)
		if t.keepers[i] = t.keepers[i].emptied(); s.marked(vouched) >= safeCopies {
			next("the copy is given up", t)
		}
	}
}

func (m model) repair(s state, next step) {
	for i := range m.keepers {
		next("a very late repair brings a copy with the oldest tag", m.keep(s, i, firstStamp))
		for _, from := range s.keepers[:m.keepers] {
			next("repair passes on a copy, or its tags", m.keep(s, i, from.level()))
		}
		if m.has(rawPuts) && s.keepers[i].has() {
			next("a copy's tags cannot be read", m.keep(s, i, permanent))
		}
	}
}

// settle lets disks fail again, once each holder that wants its copy counts three, and no call is half done.
func (m model) settle(s state, next step) {
	isShort := func(k keeper) bool {
		stopsEarly := m.without == repairGoesOnDuringTheWait || m.without == aCalendarStopsNoRepair && k.is(hasty)
		isWanted := k.level() >= s.floor && !s.recordFreed && !(m.isThreatened(k) && (s.threat == final || s.threat == pending && stopsEarly))
		alike, others := s.count(func(o keeper) bool { return o.level() == k.level() }), s.count(keeper.has)
		switch m.without {
		case digestsCoverTags:
			alike = others
		case anAwayCopyCountsOnlyWithItsTags:
			alike = min(others, alike+1)
		case quotasRefuseNoRepair:
			alike++ // the keeper that would take the third copy says that its payer has too much
		}
		return isWanted && alike < safeCopies
	}
	t := s
	if t.faults = 0; s.count(isShort) == 0 && s.marked(vouched|anyAnswer) == 0 {
		next("repair sees nothing left to do", t)
	}
}

func (m model) fail(s state, next step) {
	for i, k := range s.keepers[:m.keepers] {
		t := s
		if t.faults++; t.faults > m.faults {
			return
		}
		if k.is(leaving) {
			t = t.unmark(vouched)
		}
		t.keepers[i] = t.keepers[i].emptied()
		next("FAULT: a disk is wiped", t)
		for old := firstStamp; old <= min(max(k.level(), firstStamp), stampAfter(int(s.retirements))); old++ {
			t.keepers[i] = t.keepers[i].with(old)
			next("FAULT: a disk is restored to an old image", t)
		}
	}
}

// wipe names three machines, of which one drains. Each says yes once a machine that stays has read its blob.
func (m model) wipe(s state, next step) {
	count := s.marked(named)
	for i, k := range s.keepers[:m.keepers] {
		t := s
		switch {
		case s.wiped:
		case count < safeCopies && !k.is(named):
			if t.keepers[i] |= named; count == 0 {
				t.keepers[i] |= draining
			}
			next("the operator names a machine", t)
		case count == safeCopies && k.is(named):
			m.sayYes(s, i, next)
		}
	}
	if s.marked(read) == safeCopies {
		for i, k := range s.keepers {
			if k.is(leaving) && k.is(named) {
				s = s.unmark(vouched)
			}
			if k.is(named) {
				s.keepers[i] = s.keepers[i].emptied() &^ (named | draining | read)
			}
		}
		s.wiped = true
		next("the operator wipes them", s)
	}
}

func (m model) sayYes(s state, i int, next step) {
	if s.keepers[i] |= read; !s.keepers[i].has() {
		next("a machine with no copy says yes", s)
		return
	}
	for j, stayer := range s.keepers[:m.keepers] {
		if t := s; stayer.has() && !stayer.is(named|leaving) {
			if m.without != aYesHandsOverItsTags {
				t = m.keep(s, j, s.keepers[i].level())
			}
			next("a machine that stays reads its copy, and the named one says yes", t)
		}
	}
}
