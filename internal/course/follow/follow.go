// Package follow keeps chosen courses whole on this machine, so that they open with no network.
//
// Each course has a shelf of its own, and one goroutine that changes it. An edition's blobs leave the shelf only
// once the next edition is whole and saved. docs/guide/students.md says what is promised.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/due"
)

// maxCourses is a whole degree's worth, and bounds what one machine asks of the keepers of names.
const maxCourses = 256

// Config joins a Follower to its node.
type Config struct {
	Store    course.Store // whose gets try Follower.Open first
	Names    *names.Registry
	NewShelf func(name string) (Shelf, error)
	// Prove returns a note's countersignatures. If it is nil, no notes are kept for the campus.
	Prove func(context.Context, blob.Key) ([]byte, error)
	// Unlock is needed only to follow a part of a restricted course. The whole is followed as ciphertext.
	Unlock course.Unlock
}

// Follower is safe for concurrent use once it has been started.
type Follower struct {
	config  Config
	ctx     context.Context
	window  course.SharedWindow // all courses together take no more of the link than one fetch
	gate    *gate
	turn    *semaphore.Weighted // to add or remove a course
	running sync.WaitGroup

	mu      sync.RWMutex
	courses map[string]*followed // by their shelves' names
}

// New returns a Follower that can be given to a names.Registry before it is started.
func New() *Follower {
	return &Follower{window: course.NewSharedWindow(), gate: newGate(), turn: semaphore.NewWeighted(1), courses: map[string]*followed{}}
}

// Start takes up the shelves of an earlier run, and keeps all courses whole until ctx ends.
func (f *Follower) Start(ctx context.Context, config Config, shelves []Shelf) {
	f.ctx, f.config = context.WithValue(f.window.Share(ctx), followersKey{}, true), config
	for _, shelf := range shelves {
		f.add(shelf, load(shelf))
	}
}

// Wait returns once all work has stopped, after the end of Start's context.
func (f *Follower) Wait() { f.running.Wait() }

func (f *Follower) add(shelf Shelf, state saved) *followed {
	c := &followed{Config: f.config, gate: f.gate, shelf: shelf, saved: state, confirmed: state.Wanted.confirmed, state: client.FollowFetching, wake: make(chan struct{}, 1), stopped: make(chan struct{})}
	if state.Whole.exists() && state.Whole.is(state.Wanted) {
		c.state = client.FollowWhole
	}
	ctx, stop := context.WithCancel(f.ctx)
	c.stop = stop
	f.mu.Lock()
	defer f.mu.Unlock()
	f.courses[shelf.Name()] = c
	f.running.Go(func() { c.watch(ctx) })
	return c
}

// Follow begins to keep a course whole, or with REF/PATH one more of its files or folders. If it does so already, it checks every byte again.
func (f *Follower) Follow(ctx context.Context, ref string) (client.Follow, error) {
	ref, path, err := splitRef(ref)
	if err != nil {
		return client.Follow{}, err
	}
	name, wanted, err := f.config.find(ctx, ref)
	if err == nil {
		err = f.config.check(ctx, wanted, path)
	}
	if err != nil {
		return client.Follow{}, err
	}
	return f.inTurn(ctx, func() (client.Follow, error) { return f.follow(name, path, wanted, !strings.Contains(ref, "@")) })
}

// inTurn makes a change to the courses, and waits for it no longer than a call may take. One that has begun goes on,
// and keeps the turn, so a disk that hangs holds one goroutine and sees the changes in order.
func (f *Follower) inTurn(ctx context.Context, change func() (client.Follow, error)) (client.Follow, error) {
	ctx, cancel := context.WithTimeout(ctx, due.Step(ctx))
	defer cancel()
	if f.turn.Acquire(ctx, 1) != nil {
		return client.Follow{}, fmt.Errorf("%w: this node is still writing an earlier change: check its disk", client.ErrRetryLater)
	}
	var course client.Follow
	done := make(chan error, 1)
	f.running.Go(func() {
		defer f.turn.Release(1)
		var err error
		course, err = change()
		done <- err
	})
	select {
	case err := <-done:
		return course, err
	case <-ctx.Done():
		return client.Follow{}, fmt.Errorf("%w: this node's disk has yet to take the change: `driftwood following` shows when it has", client.ErrRetryLater)
	}
}

// follow needs the turn.
func (f *Follower) follow(name, path string, wanted edition, byTitle bool) (client.Follow, error) {
	if c := f.named(name); c != nil {
		c, err := f.widen(c, path)
		if err != nil {
			return client.Follow{}, err
		}
		c.askAgain(wanted)
		return c.describe(), nil
	}
	if len(f.all()) >= maxCourses {
		return client.Follow{}, fmt.Errorf("%w: a node follows %d courses at most: stop following one", client.ErrTooLarge, maxCourses)
	}
	wanted.Paths = only(path)
	state := newSaved(wanted)
	state.Hold.Had = !wanted.isKey() && byTitle
	shelf, err := f.config.NewShelf(name)
	if err != nil {
		return client.Follow{}, diskError(err)
	}
	if err := state.saveTo(shelf); err != nil {
		shelf.Erase()
		return client.Follow{}, err
	}
	return f.add(shelf, state).describe(), nil
}

// widen has one more path of a course followed, and returns what takes its place. It needs the turn.
func (f *Follower) widen(c *followed, path string) (*followed, error) {
	chosen := c.snapshot().Wanted.Paths.with(path)
	if slices.Equal(chosen, c.snapshot().Wanted.Paths) {
		return c, nil
	}
	if len(chosen) > maxPaths {
		return nil, fmt.Errorf("%w: a node follows %d files and folders of a course at most: follow a folder that holds them", client.ErrTooLarge, maxPaths)
	}
	state := c.halt()
	state.Wanted.Paths = chosen
	if err := state.saveTo(c.shelf); err != nil {
		f.add(c.shelf, c.snapshot())
		return nil, err
	}
	return f.add(c.shelf, state), nil
}

// narrow gives up one of several paths of a course. It needs the turn.
func (f *Follower) narrow(c *followed, path string) error {
	state, err := c.halt().without(path)
	if err == nil {
		err = state.saveTo(c.shelf)
	}
	if errors.Is(err, client.ErrNoRoom) && c.trim(f.ctx, state) == nil { // the part's own room may be all that there is
		err = state.saveTo(c.shelf)
	}
	if err != nil {
		state = c.snapshot()
	}
	f.add(c.shelf, state)
	return err
}

// Unfollow stops following a course, or with REF/PATH that part of it, and returns the course as it was. The room is freed soon after.
func (f *Follower) Unfollow(ctx context.Context, ref string) (client.Follow, error) {
	ref, path, err := splitRef(ref)
	if err != nil {
		return client.Follow{}, err
	}
	return f.inTurn(ctx, func() (client.Follow, error) { return f.unfollow(ref, path) })
}

// unfollow needs the turn.
func (f *Follower) unfollow(ref, path string) (client.Follow, error) {
	c, err := f.meant(ref)
	if err != nil {
		return client.Follow{}, err
	}
	last := c.describe()
	left, err := c.snapshot().Wanted.Paths.without(path)
	if err == nil && len(left) > 0 {
		err = f.narrow(c, path)
	}
	if err != nil || len(left) > 0 {
		return last, err
	}
	c.halt()
	if err := c.shelf.Abandon(); err != nil {
		f.add(c.shelf, c.snapshot())
		return client.Follow{}, fmt.Errorf("this node cannot write to its disk, so it still follows %s: %w", last.Ref, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.courses, last.Ref)
	f.running.Go(c.shelf.Erase)
	return last, nil
}

// Describe tells how one course is doing. Like List, it asks no other node.
func (f *Follower) Describe(ref string) (client.Follow, error) {
	ref, _, _ = strings.Cut(ref, "/")
	c, err := f.meant(ref)
	if err != nil {
		return client.Follow{}, err
	}
	return c.describe(), nil
}

// List describes every course, in the order of their names.
func (f *Follower) List() []client.Follow {
	list := []client.Follow{}
	for _, c := range f.all() {
		list = append(list, c.describe())
	}
	slices.SortFunc(list, func(a, b client.Follow) int { return strings.Compare(a.Ref, b.Ref) })
	return list
}

// Open returns a checked blob of a followed course. With no such copy it returns nil, and the network must be asked.
func (f *Follower) Open(ctx context.Context, key blob.Key) (io.ReadSeekCloser, error) {
	for _, c := range f.all() {
		if !c.shelf.Has(key) || key.IsNote() {
			continue
		}
		if err := course.CheckKey(ctx, f.config.Store, key); err != nil {
			return nil, err
		}
		if body, err := c.shelf.Open(ctx, key); err == nil {
			return body, nil
		}
		if !c.shelf.Has(key) {
			c.request(recount)
		}
	}
	return nil, nil
}

// Keeps reports whether a followed course has this blob, or is the file with this sha256sum.
func (f *Follower) Keeps(key blob.Key) bool {
	root := f.RootOf(key)
	return slices.ContainsFunc(f.all(), func(c *followed) bool { return c.shelf.Has(root) })
}

// RootOf returns the key of the file that is followed by this sha256sum, and any other key as it is.
func (f *Follower) RootOf(key blob.Key) blob.Key {
	if c := f.named(key.String()); c != nil {
		return cmp.Or(c.snapshot().Whole.Key, key)
	}
	return key
}

// Ban erases blobs that have just been taken down, whatever their courses' rounds are waiting for. It does not block.
func (f *Follower) Ban(keys []blob.Key) {
	for _, c := range f.all() {
		go func() {
			isAffected := c.describe().State == client.FollowFetching // one may be on its way
			for _, key := range keys {
				isAffected = isAffected || c.shelf.Has(key)
				_ = c.shelf.Delete(key) // or else the recount finds it
			}
			if isAffected {
				c.request(recount)
			}
		}()
	}
}

// Kept implements names.Follower.
func (f *Follower) Kept(name names.Name) names.Kept {
	if c := f.named(name.String()); c != nil {
		return c.snapshot().Whole.Kept
	}
	return names.Kept{}
}

// Heard implements names.Follower.
func (f *Follower) Heard(e names.Edition) {
	if c := f.named(e.Name.String()); c != nil && e.Number > c.snapshot().Wanted.Number {
		c.request(recount)
	}
}

func (f *Follower) named(name string) *followed {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.courses[name]
}

func (f *Follower) all() []*followed {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.Collect(maps.Values(f.courses))
}

// meant finds a followed course by its key, its full name or its title.
func (f *Follower) meant(ref string) (*followed, error) {
	ref = strings.ToLower(ref)
	matches := slices.DeleteFunc(f.all(), func(c *followed) bool {
		return c.shelf.Name() != ref && !strings.HasPrefix(c.shelf.Name(), ref+"@")
	})
	switch len(matches) {
	case 0:
		return nil, fmt.Errorf("%w: this node does not follow %.90q: `driftwood following` lists what it does", client.ErrNotFound, ref)
	case 1:
		return matches[0], nil
	}
	return nil, fmt.Errorf("%w: several followed courses are called %s: give a full name from `driftwood following`", client.ErrInvalid, ref)
}

// find asks the network what ref stands for now, and under which name it is followed.
func (c Config) find(ctx context.Context, ref string) (string, edition, error) {
	if key, err := blob.ParseKey(ref); err == nil {
		root, err := course.NewLibrary(c.Store).Open(ctx, key)
		return key.String(), edition{Key: root.Key}, err
	}
	name, err := names.Parse(ref)
	if err != nil {
		return "", edition{}, err
	}
	found, record, err := c.Names.Peek(ctx, name)
	return found.Name.String(), edition{Key: found.Key, Number: found.Number, About: found.About, Kept: names.Kept{Record: record}, confirmed: found.Confirmed}, err
}
