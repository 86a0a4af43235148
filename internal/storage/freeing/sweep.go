package freeing

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/tag"
)

const (
	// looksPerBeat is under a millisecond's work, and a full store in two minutes.
	looksPerBeat = 512
	// rest is the pause between two passes through the store, unless the book changes.
	rest = 10 * budget.Refresh
)

// A sweep goes through the store, a step at a time, and keeps the charges true.
type sweep struct {
	next       blob.Key
	isUnderWay bool
	revision   uint64 // of the book, when it began
	nextAt     peer.Time
}

func (s *Service) advanceSweep(now peer.Time) {
	w := &s.sweep
	if !w.isUnderWay {
		if w.revision == s.revision && (now < w.nextAt || s.isEmpty()) {
			return
		}
		*w = sweep{isUnderWay: true, revision: s.revision}
	}
	keys := s.Inventory.Keys(w.next, looksPerBeat)
	for _, key := range keys {
		if !key.IsNote() {
			s.Inventory.Excuse(key, s.excused(s.Inventory.Tags(key)))
		}
		w.next = keyset.After(key)
	}
	if len(keys) < looksPerBeat || w.next == (blob.Key{}) {
		w.isUnderWay, w.nextAt = false, now+rest
	}
}

// excused has a bit for each tag that is not charged: the dead ones, if the copy would stay without them. A copy that only dead tags
// hold is charged until it goes, or a publisher could fill the stores under stamps that it has released.
// So is one that a single payer has made permanent, by giving it too many.
func (b *book) excused(set tag.Set) (dead uint8) {
	tags := set.AppendTags(make([]tag.Tag, 0, tag.MaxTags))
	for i, t := range tags {
		if b.judgeTag(t).isDead {
			dead |= 1 << i
		}
	}
	isSelfMade := len(tags) == tag.MaxTags && !slices.ContainsFunc(tags, func(t tag.Tag) bool { return t.Payer != tags[0].Payer })
	if dead == 1<<len(tags)-1 && (!set.IsPermanent() || isSelfMade) {
		return 0
	}
	return dead
}
