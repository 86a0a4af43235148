package freeing

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/tag"
)

// A disk that is restored from before a retirement has lost the tags that saved the editions which stay. Its node then hears of
// the release again. Other holders mend that, but they may all have been restored or emptied too. So a restore must not free what its backup has.
//
// A node cannot tell a restore from a reboot until the operator writes it off. A blob that is on record as freed needs no such care.

const (
	// noticeTime is how long an operator has to write off the machines that were restored.
	noticeTime = 24 * time.Hour
	// mendTime is for a node that was written off to get the tags and the records that it has missed.
	mendTime = time.Hour
)

// mayBeRestored reports whether this node has rebooted, and has only just started or heard of what ends a copy's tags.
// A backup from within the wait has the release, and lacks a revert. That gets less time, or a lab that is off each night would free nothing.
func (s *Service) mayBeRestored(key blob.Key, f fate) bool {
	isEarly := f.age < min(s.wait.Length, noticeTime) || s.beatAt-s.startedAt < min(s.wait.Length, mendTime)
	return f.isDead && s.Index.HasRebooted() && isEarly && !s.isRecordedFreed(key)
}

// wasRestored reports whether this node was written off after the release that ends a copy's tags. A later release needs no doubt,
// since its owner has tagged the editions again.
func (s *Service) wasRestored(key blob.Key, f fate) bool {
	return f.isDead && s.Index.Obeyed() != 0 && f.released <= s.Index.Obeyed() && !s.isRecordedFreed(key)
}

// keepIfRestored makes such a copy permanent in the end, so that it is safe on other machines too.
func (s *Service) keepIfRestored(now peer.Time, key blob.Key) {
	if s.Index.Obeyed() != 0 && now-s.startedAt >= mendTime && !key.IsNote() && s.wasRestored(key, s.judge(s.Inventory.Tags(key))) {
		s.Partners.TellOthers(s.Inventory.Keep(now, keyset.Keys{key}, tag.Sets{tag.Untagged}.At, func(peer.Time, keyset.Bits) {}))
	}
}
