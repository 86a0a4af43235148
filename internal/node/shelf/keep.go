package shelf

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/schedule"
	"driftwood/internal/disk/spool"
	"driftwood/internal/peer"
)

// Size implements env.Bodies.
func (s *Shelf) Size(key blob.Key) int64 {
	size, _ := s.Store.Size(key)
	return size
}

// Check implements env.Bodies.
func (s *Shelf) Check(key blob.Key, done func(now peer.Time, sound bool)) {
	s.check(key, schedule.Put, done)
}

// Scrub implements env.Bodies.
func (s *Shelf) Scrub(key blob.Key, done func(now peer.Time, sound bool)) {
	s.check(key, schedule.Scrub, done)
}

func (s *Shelf) check(key blob.Key, class schedule.Class, done func(now peer.Time, sound bool)) {
	deleted := s.deletion(key)
	s.work.Go(func() {
		_ = deleted() // or else keeps says no
		if size, cached := s.Cache.Size(key); cached {
			if body, err := s.read(s.ctx, schedule.Job{Class: class, Size: size}, func() (*spool.Body, error) { return s.Cache.Get(key) }); err == nil {
				body.Close()
			}
		}
		s.report(key, s.hasSoundCopy(key, class), done)
	})
}

// Touch implements env.Bodies.
func (s *Shelf) Touch(key blob.Key, done func(now peer.Time, there bool)) {
	s.work.Go(func() {
		err := s.Store.Touch(key)
		s.noteDamage(key, err)
		s.report(key, err == nil, done)
	})
}

func (s *Shelf) report(key blob.Key, found bool, done func(peer.Time, bool)) {
	s.Enter(func(now peer.Time) {
		if !s.keeps(key) {
			s.Changed(now, key, false)
		}
		done(now, found && s.keeps(key))
	})
}

func (s *Shelf) hasSoundCopy(key blob.Key, class schedule.Class) bool {
	size, stored := s.Store.Size(key)
	if !stored {
		return false
	}
	err := s.turns.run(s.ctx, schedule.Job{Class: class, Size: size}, func() error { return s.Store.Check(key) })
	s.noteDamage(key, err)
	return err == nil
}

// keeps reports whether the store has a copy that is not on its way out. Work on the disk ends a while
// before its outcome reaches the layers, so every outcome is checked against this as it does.
func (s *Shelf) keeps(key blob.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, stored := s.Store.Size(key)
	return stored && s.deleting[key] == nil
}

// IsAway is fetch.Fetcher.IsAway. The store has a copy back a while before the inventory does.
func (s *Shelf) IsAway(key blob.Key) bool {
	return s.IsListing() || s.Store.IsAway(key) || s.keeps(key)
}

// IsListing reports whether the layers have only the log's word for what is in the store.
func (s *Shelf) IsListing() bool { return !s.Store.IsListed() || s.listing.Load() }

type deletion struct {
	key  blob.Key
	gone chan struct{}
}

// Delete implements env.Bodies. One goroutine does them all, however long the disk takes.
func (s *Shelf) Delete(key blob.Key) {
	d := deletion{key, make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deleting[key] = d.gone
	if s.doomed = append(s.doomed, d); len(s.doomed) == 1 {
		s.work.Go(func() { s.deleteFrom(d) })
	}
}

func (s *Shelf) deleteFrom(d deletion) {
	for more := true; more; {
		if err := s.Store.Delete(d.key); err != nil {
			s.Log.Error("cannot delete a copy", "err", err)
		}
		s.mu.Lock()
		if close(d.gone); s.deleting[d.key] == d.gone {
			delete(s.deleting, d.key)
		}
		s.doomed = s.doomed[1:]
		if more = len(s.doomed) > 0; more {
			d = s.doomed[0]
		}
		s.mu.Unlock()
	}
}

// deletion returns a function that waits for the Deletes of key that have been asked for so far, unless the disk hangs.
func (s *Shelf) deletion(key blob.Key) (wait func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	gone := s.deleting[key]
	return func() error {
		if gone == nil {
			return nil
		}
		return s.disk.Wait(gone)
	}
}

// Space implements env.Bodies, as of the last MeasureSpace.
func (s *Shelf) Space() (used, limit int64) {
	_, used = s.Store.Usage()
	limit = s.space.Load()
	return used, limit - limit%disk.Footprint(0) // the rest of a block holds no copy
}

// Cached implements env.Bodies, likewise.
func (s *Shelf) Cached() int64 { return s.cached.Load() }

// MeasureSpace asks the disk how much is free, which Space may not wait for. A disk that hangs is no fuller for it.
func (s *Shelf) MeasureSpace() {
	if !s.disk.Hangs() {
		_ = s.disk.Do(func() error {
			s.Store.Probe()
			s.space.Store(s.Store.Capacity())
			s.cached.Store(s.Store.Lodged())
			return nil
		})
	}
}

// Writable implements env.Bodies.
func (s *Shelf) Writable() bool { return s.Store.Writable() }

// The store is audited after leastAuditGap, or auditGapPerCopy for each copy if that is longer.
// Listing a name takes about a thousandth of that.
const leastAuditGap, auditGapPerCopy = 20 * time.Second, time.Millisecond

// Audit has the store checked for files that are gone, if that is due or one has been missed. It does not block.
func (s *Shelf) Audit() {
	if !s.auditing.CompareAndSwap(false, true) {
		return
	}
	s.work.Go(func() {
		defer s.auditing.Store(false)
		copies, _ := s.Store.Usage()
		if !s.Store.Suspect() && time.Since(s.auditedAt) < max(leastAuditGap, time.Duration(copies)*auditGapPerCopy) {
			return
		}
		s.auditedAt = time.Now()
		s.listing.Store(!s.Store.IsListed())
		defer s.listing.Store(false)
		gone, back := s.Store.Audit()
		s.eraseBanned()
		if len(gone) > 0 {
			s.Log.Warn("files have gone from the store, and will be replaced: find out what deleted them", "copies", len(gone))
		}
		for _, key := range append(gone, back...) {
			s.Enter(func(now peer.Time) { s.Changed(now, key, s.keeps(key)) })
		}
	})
}

// IsAuditing reports whether the store may have found or lost copies of which the layers have yet to be told.
func (s *Shelf) IsAuditing() bool { return s.auditing.Load() }

// SaveSizes has the store prepare for a quick start. It does not block.
func (s *Shelf) SaveSizes() {
	if !s.saving.CompareAndSwap(false, true) {
		return
	}
	s.work.Go(func() {
		defer s.saving.Store(false)
		if time.Now().After(s.nextSaving) && s.Store.SaveSizes() != nil { // other writes will show what is wrong
			s.nextSaving = time.Now().Add(time.Minute)
		}
	})
}

// Rescue has the store fetch the copies that are stranded in a former folder, if that is due. It does not block.
func (s *Shelf) Rescue() {
	if !s.rescuing.CompareAndSwap(false, true) {
		return
	}
	s.work.Go(func() {
		defer s.rescuing.Store(false)
		if !time.Now().Before(s.nextRescue) {
			s.rescue()
		}
	})
}

func (s *Shelf) rescue() {
	began, copies := time.Now(), 0
	s.Store.Rescue(func(key blob.Key) {
		if copies++; s.IsBanned(key) {
			s.Delete(key)
		}
		s.Enter(func(now peer.Time) { s.Changed(now, key, s.keeps(key)) })
	})
	s.nextRescue = time.Now().Add(min(10*time.Since(began), time.Minute)) // so that a disk which is dead or full costs little
	if copies > 0 {
		s.Log.Info("took copies over from the former folder, where they still take room", "copies", copies)
	}
}
