package vfs

import (
	"sync/atomic"
	"time"
)

const (
	// shortPatience takes the place of Patience once the disk is known to hang, since one call may need several files in turn.
	shortPatience = 300 * time.Millisecond
	// lookAgain is how often a caller who has waited that long looks at the disk.
	lookAgain = 100 * time.Millisecond
)

// Wait receives from done, or gives up once it has waited for Patience and the disk hangs. It gives up sooner on one that hung already.
func (w *Watchdog) Wait(done <-chan struct{}) error {
	began, timer := time.Now(), time.NewTimer(shortPatience)
	defer timer.Stop()
	for {
		select {
		case <-done:
			return nil
		case <-timer.C:
			if len(done) == 0 && (time.Since(began) >= Patience && w.Hangs() || w.reads.swallowsSince(began)) {
				return ErrHung
			}
			timer.Reset(lookAgain)
		}
	}
}

// Await does work for a caller who must not hang with the disk. After ErrHung the work may still be going on,
// so it must own all that it touches, and discard, if set, gets what it makes in the end.
func Await[T any](w *Watchdog, work func() (T, error), discard func(T)) (T, error) {
	if w.abandoned.Load() >= maxStuck {
		return *new(T), ErrHung
	}
	var result T
	var err error
	var settled atomic.Bool // by the work's end or the caller's leaving, whichever is first
	done := make(chan struct{})
	go func() {
		defer close(done)
		if result, err = work(); settled.Swap(true) {
			if w.abandoned.Add(-1); err == nil && discard != nil {
				discard(result)
			}
		}
	}()
	if w.Wait(done) != nil && !settled.Swap(true) {
		w.abandoned.Add(1)
		return *new(T), ErrHung
	}
	<-done
	return result, err
}

// Do is Await for work that makes nothing.
func (w *Watchdog) Do(work func() error) error {
	_, err := Await(w, func() (struct{}, error) { return struct{}{}, work() }, nil)
	return err
}

// Tidy does work that must be done some time, such as closing a file. It waits only for a disk that answers.
func (w *Watchdog) Tidy(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	if !w.Hangs() {
		_ = w.Wait(done)
	}
}

// A save is the latest that has been asked for of a file, and all who wait for it.
type save struct {
	write func() error
	done  chan struct{}
	err   error
}

// Save is Do for work that replaces all of a file. It begins only once the last such work has ended, whether or not that was waited for.
// Of those that wait meanwhile, the latest stands for all.
func (w *Watchdog) Save(name string, write func() error) error {
	w.mu.Lock()
	if w.saving == nil {
		w.saving = map[string]*save{}
	}
	next, isBehind := w.saving[name]
	if next == nil {
		next = &save{done: make(chan struct{})}
	}
	next.write, w.saving[name] = write, next
	w.mu.Unlock()
	if !isBehind {
		go w.saveInTurn(name)
	} else if w.Hangs() {
		return ErrHung
	}
	if err := w.Wait(next.done); err != nil {
		return err
	}
	return next.err
}

func (w *Watchdog) saveInTurn(name string) {
	for next := w.nextSave(name); next != nil; {
		ended := next
		ended.err = ended.write()
		next = w.nextSave(name) // first, so that a caller who saves again finds itself behind nobody
		close(ended.done)
	}
}

func (w *Watchdog) nextSave(name string) *save {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := w.saving[name]
	if w.saving[name] = nil; next == nil {
		delete(w.saving, name)
	}
	return next
}
