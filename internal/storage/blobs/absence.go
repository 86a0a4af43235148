package blobs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/mark"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

var (
	errNoHolder = errors.New("no machine that holds the blob can be reached")
	errCallUp   = errors.New("this key's keepers have rebooted, and are still asking the other machines for records that they may lack")
)

// A search asks all of a key's keepers about it. It is the only way to a 404, and takes two proofs:
//
//  1. A quorum read of the key's partition is conclusive, and nobody who answered has a record of it, under either name.
//  2. The same then holds of its fallback partition, where a put may have recorded its alias instead.
//
// Anything less is "retry later", and so is a gap in either partition.
type search struct {
	*Service
	question  fetch.Question
	keepers   []peer.Info // if they have just been found
	mayRecall bool        // a remembered list will do to begin with
	counts    bool        // the holders are to read their copies
	heard     func(peer.Time, ballot, rpc.Reply)
	done      func(now peer.Time, verdict error)

	poll     *poll             // under way, or the last
	recorded bool              // somebody has the record
	holders  []ring.ID         // those that it names
	latest   keyindex.Location // of those records
	exists   bool              // somebody has a copy, if only out of reach
	aliased  bool              // the fallback partition has recorded a put of it
	isLost   bool              // nobody has, and no machine is awaited
	gap      quorum.Gap        // the worst of the partitions that it has read
	verdict  error             // nil until it is done: env.ErrNotFound, or why that cannot be said
}

func (s *search) start(now peer.Time) {
	s.read(now, s.question.Key, s.keepers, func(now peer.Time) {
		s.read(now, partition.Fallback(s.question.Key), nil, func(now peer.Time) {
			env.Assert(!s.recorded && s.poll.tally.Covered(), "a 404 rests on a quorum")
			if _, known := s.Index.Locate(s.question.Key); known || s.Inventory.Has(s.question.Key) { // this node once kept it, and was not asked
				mark.Hit("the asker alone knows the key")
				s.finish(now, errNoHolder)
				return
			}
			s.finish(now, cmp.Or(gapError(s.gap), env.ErrNotFound))
		})
	})
}

// read calls absent if the partition of one of the key's names proves not to have it, and else finishes the search. It never does once a record is known.
func (s *search) read(now peer.Time, name blob.Key, keepers []peer.Info, absent func(peer.Time)) {
	p := s.newPoll(name, rpc.Read, read{s.question, name != s.question.Key, s.counts})
	p.heard = func(now peer.Time, b ballot, reply rpc.Reply) {
		s.recorded = s.recorded || len(b.records) > 0
		s.aliased = s.aliased || b.rider == hasAlias
		s.exists = s.exists || b.answer.Has || b.answer.Withheld
		for _, record := range b.records {
			if s.holders = append(s.holders, record.Holders()...); record.Newer(s.latest) {
				s.latest = record.Location
			}
		}
		s.heard(now, b, reply)
	}
	p.progress = func(now peer.Time) {
		switch {
		case !s.recorded && p.conclusive():
			p.calls.Close()
			s.gap = max(s.gap, p.tally.Gap())
			absent(now)
		case p.exhausted():
			s.giveUp(now)
		}
	}
	if s.poll != nil { // they were asked about both names
		p.givenUp = s.poll.givenUp
	}
	if s.mayRecall {
		p.locate = s.Directory.Find
	}
	s.poll = p
	p.start(now, keepers)
}

// soFar is why the search has not proved the key absent.
func (s *search) soFar() error {
	if s.recorded {
		return errNoHolder
	}
	if s.poll.tally.Gap() == quorum.GapAfterReboots { // whoever else answers
		return gapError(max(s.gap, quorum.GapAfterReboots))
	}
	return fmt.Errorf("cannot tell whether the blob exists: %s", s.poll.doubt())
}

// giveUp ends a search that has nobody left to ask. If all who should have the blob are without it, others may still have a copy that the record does not name.
func (s *search) giveUp(now peer.Time) {
	isSilent := func(id ring.ID) bool { return !s.poll.tally.Has(id) && !s.Index.IsGivenUp(id) }
	if s.latest.IsFreed() && !s.exists && !s.aliased && s.poll.conclusive() { // or else the record of a later put might be among the silent
		if s.close(); s.poll.key == s.question.Key { // or in the fallback partition, where it has not met the mark
			s.read(now, partition.Fallback(s.question.Key), nil, nil)
		} else {
			s.finish(now, env.ErrFreed)
		}
		return
	}
	if !s.recorded || s.exists || s.latest.IsFreed() || slices.ContainsFunc(s.holders, isSilent) || slices.ContainsFunc(s.poll.named, func(k peer.Contact) bool { return isSilent(k.ID) }) {
		s.finish(now, s.soFar())
		return
	}
	s.close()
	s.IsFinal(now, s.question.Key, func(now peer.Time, isFinal bool) {
		if s.isLost = isFinal; s.verdict == nil {
			s.finish(now, errNoHolder)
		}
	})
}

func (s *search) finish(now peer.Time, verdict error) {
	s.close()
	s.verdict = verdict
	s.done(now, verdict)
}

func (s *search) close() {
	if s.poll != nil {
		s.poll.calls.Close()
	}
}

// Holder is a node that has just read its durable copy, and found it sound.
type Holder struct {
	peer.Identity
	Size                int64
	ForCourses, Retired bool // see fetch.Answer
}

// Where finds the nodes that have a sound copy of a blob: among its keepers, and those that its record names.
// It calls done once.
func (s *Service) Where(now peer.Time, key blob.Key, done func(peer.Time, []Holder, error)) {
	var holders []Holder
	var named, lacking []ring.ID
	over := false
	look := &search{Service: s, question: fetch.Question{Key: key}, counts: true}
	look.heard = func(now peer.Time, b ballot, reply rpc.Reply) {
		if b.answer.Durable && !slices.ContainsFunc(holders, func(h Holder) bool { return h.ID == reply.From.ID }) {
			holders, look.recorded = append(holders, Holder{reply.From, b.answer.Offer.Size, b.answer.ForCourses, b.answer.Retired}), true
		}
		if reply.OK && !b.answer.Withheld {
			lacking = append(lacking, reply.From.ID)
		}
		for _, record := range b.records {
			named = append(named, record.Holders()...)
			for _, id := range record.Holders() {
				look.poll.searchFor(now, id)
			}
		}
	}
	look.done = func(now peer.Time, verdict error) {
		switch over = true; {
		case s.Inventory.Banned(key):
			done(now, nil, env.ErrGone)
		case len(holders) > 0:
			done(now, holders, nil)
		case len(named) > 0 && look.isLost && !slices.ContainsFunc(named, func(id ring.ID) bool { return !slices.Contains(lacking, id) }):
			done(now, nil, env.ErrLost)
		default:
			done(now, nil, verdict)
		}
	}
	s.Alarms.SetUnless(now+timeLimit, func() bool { return over }, func(now peer.Time) { look.finish(now, look.soFar()) })
	look.start(now)
}
