package follow

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
)

// edition is a tree to keep. Where a key is followed it has nothing else, and the zero edition stands for none.
type edition struct {
	Key    blob.Key
	Number uint32
	Paths  paths
	names.About
	names.Kept
	Proofs    map[string][]byte // of its notes, by their keys, once it is whole
	confirmed bool              // by the lookup that found it
}

func (e edition) exists() bool { return e.Key != blob.Key{} }
func (e edition) is(other edition) bool {
	return e.hasTreeOf(other) && slices.Equal(e.Paths, other.Paths)
}
func (e edition) hasTreeOf(other edition) bool { return e.Key == other.Key && e.Number == other.Number }

// isKey reports whether it is followed by a key, which never leads elsewhere.
func (e edition) isKey() bool { return e.exists() && e.Record == nil }

func (e edition) describe() *client.FollowedEdition {
	if !e.exists() {
		return nil
	}
	return &client.FollowedEdition{Key: e.Key.String(), Number: e.Number}
}

// saved is what a restart remembers of a course.
type saved struct {
	Whole, Wanted edition   // the same, but for during an update
	Asked         time.Time // when the user last asked to follow it
	Replaced      time.Time // when Whole took an older edition's place
	Scrubbed      time.Time // when every byte was last checked
	Hold          titleHold
	Before        edition // the key and the paths of the one that was whole until Replaced
	Narrowed      bool    // a part was given up, and may still be on the shelf
}

// without gives a path up. What is whole never has a path that is not wanted.
func (s saved) without(path string) (_ saved, err error) {
	if s.Wanted.Paths, err = s.Wanted.Paths.without(path); err != nil {
		return s, err
	}
	s.Whole, s.Before, s.Narrowed = s.Whole.without(path), s.Before.without(path), true
	return s, nil
}

// without returns the zero edition if no other path is left.
func (e edition) without(path string) edition {
	if left, err := e.Paths.without(path); err == nil && len(left) == 0 {
		return edition{}
	} else if err == nil {
		e.Paths = left
	}
	return e
}

func newSaved(wanted edition) saved {
	return saved{Wanted: wanted, Asked: time.Now(), Scrubbed: time.Now()}
}

// load takes a state that is damaged or unreadable for an empty one, and each round tries again. The shelf's name and its blobs are enough to go on from.
func load(shelf Shelf) (s saved) {
	if text, err := shelf.State(); err != nil || json.Unmarshal(text, &s) != nil {
		return saved{}
	}
	return s
}

func (s saved) saveTo(shelf Shelf) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return diskError(shelf.Save(text))
}

// A chore is how closely a round looks at the shelf. Each includes those before it.
type chore int

const (
	glance  chore = iota // for takedowns
	recount              // for missing blobs
	scrub                // for rot
)

// followed is one course.
type followed struct {
	Config
	gate    *gate
	shelf   Shelf
	wake    chan struct{}
	stop    context.CancelFunc
	stopped chan struct{}

	mu         sync.Mutex
	saved      saved
	newest     names.Resolved // that this node remembers, or that a lookup has found
	confirmed  bool           // the last lookup has proved that Wanted is the newest
	requested  chore          // of the next round
	state      client.FollowState
	problem    error // while it is stalled
	size, have int64
	takenDown  int
	absent     []string // those of the paths that the whole edition lacks
}

func (c *followed) change(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *followed) snapshot() (s saved) {
	c.change(func() { s = c.saved })
	return s
}

// halt ends the rounds, and returns the state that they have left.
func (c *followed) halt() saved {
	c.stop()
	<-c.stopped
	return c.snapshot()
}

// request has a round begin at once. The course does not count as whole until that has ended.
func (c *followed) request(work chore) {
	c.change(func() { c.requested, c.state = max(c.requested, work), client.FollowFetching })
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *followed) askAgain(found edition) {
	c.want(found)
	c.change(func() { c.saved.Asked, c.saved.Scrubbed = time.Now(), time.Time{} }) // so that rounds scrub until one has got through
	c.request(recount)
}

// want aims at an edition. Only a quorum can lead back to an older one, as after the takedown of a record.
func (c *followed) want(found edition) {
	c.change(func() {
		c.confirmed, found.Paths = found.confirmed, c.saved.Wanted.Paths
		if found.confirmed || found.Number >= c.saved.Wanted.Number {
			c.saved.Wanted = found
		}
		if c.state == client.FollowWhole && !c.saved.Wanted.is(c.saved.Whole) {
			c.state = client.FollowFetching
		}
	})
}

func (c *followed) describe() client.Follow {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := client.Follow{
		Ref: c.shelf.Name(), Title: c.saved.Wanted.Title, Lecturer: c.saved.Wanted.Lecturer, Description: c.saved.Wanted.Description,
		State: c.state, Whole: c.saved.Whole.describe(),
		Size: c.size, Have: c.have, Disk: c.shelf.Used(), TakenDown: c.takenDown,
		Confirmed: c.confirmed || c.saved.Wanted.isKey(), Successor: c.saved.Hold.Successor,
		Paths: c.saved.Wanted.Paths, Absent: c.absent,
	}
	if c.saved.Hold.Lost && c.state == client.FollowWhole {
		f.State = client.FollowDisplaced
	}
	if !c.saved.Wanted.hasTreeOf(c.saved.Whole) {
		f.Coming = c.saved.Wanted.describe()
	}
	if c.state == client.FollowStalled {
		f.Problem, f.ProblemStatus, f.Freed = c.problem.Error(), client.StatusOf(c.problem), errors.Is(c.problem, client.ErrFreed)
	}
	return f
}
