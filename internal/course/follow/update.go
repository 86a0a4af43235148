package follow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
)

const (
	// patience rides out the loss of a holder. After it the course shows as stalled, until a later round succeeds.
	patience = 15 * time.Second
	// grace lets whoever is in the middle of an old edition's lecture finish it.
	grace = 2 * time.Hour
	// maxHistory bounds the earlier editions that are remembered: a daily one for three years.
	maxHistory = 1024
	// maxEarlier bounds those whose records are kept, for a player that was opened before an update.
	maxEarlier = 8
)

// update makes the wanted edition whole, and only then lets go of the old one.
func (c *followed) update(ctx context.Context, old, wanted edition) error {
	if wanted.is(old) {
		return c.complete(ctx, old, nil)
	}
	c.change(func() { c.size, c.have = 0, 0 })
	if wanted.hasTreeOf(old) { // only the paths differ, and with no network the earlier editions could not be listed again
		wanted.Kept, wanted.Proofs = old.Kept, old.Proofs
	}
	if !old.exists() {
		return c.complete(ctx, wanted, c.newPlan())
	}
	_ = c.snapshot().saveTo(c.shelf) // or else a restart looks the new edition up again
	kept := c.newPlan()
	if kept.addEdition(ctx, old) != nil { // what it needs is not known, so nothing may go yet
		return c.complete(ctx, wanted, nil)
	}
	c.keepNotes(ctx, old, kept) // the campus opens it by name until then
	err := c.complete(ctx, wanted, kept)
	if err != nil {
		_ = kept.fetch(ctx, func(int64) {}) // the old edition must last a while yet, so its holes are mended too
	}
	return err
}

// complete fetches what an edition lacks, and makes it the whole one. Given the plan of all else that must stay
// until then, it first clears away what an update that was overtaken has left.
func (c *followed) complete(ctx context.Context, e edition, kept *plan) error {
	if e.Record != nil && e.Histories[c.shelf.Name()] == nil {
		e.Histories = c.histories(ctx, e)
	}
	p := c.newPlan()
	if err := p.addEdition(ctx, e); err != nil {
		return err
	}
	if kept != nil {
		c.sweep(p, kept)
	}
	size, lacking := p.measure()
	c.change(func() {
		c.size, c.have = size, size-lacking
		if lacking > 0 && c.state == client.FollowWhole {
			c.state = client.FollowFetching
		}
	})
	if err := c.checkRoom(lacking); err != nil {
		return err
	}
	if err := p.fetch(ctx, c.advance); err != nil {
		return err
	}
	e.Proofs = c.keepNotes(ctx, e, p)
	return c.adopt(e, p)
}

// adopt makes an edition the whole one, now that all of its plan is on the shelf.
func (c *followed) adopt(e edition, p *plan) error {
	state := c.snapshot()
	isNews := !state.Whole.is(e)
	e.Earlier = state.Whole.Earlier
	if state.Whole.exists() && !state.Whole.hasTreeOf(e) {
		state.Replaced, state.Before = time.Now(), edition{Key: state.Whole.Key, Paths: state.Whole.Paths}
		e.Earlier = slices.Concat(e.Earlier[max(0, len(e.Earlier)+1-maxEarlier):], [][]byte{state.Whole.Record})
	}
	state.Whole = e
	if err := state.saveTo(c.shelf); err != nil && isNews { // or else a full disk takes nothing from it
		return err
	}
	takenDown, before := int(p.takenDown.Load()), c.takenDown
	c.change(func() {
		c.saved.Whole, c.saved.Replaced, c.saved.Before, c.takenDown, c.absent = e, state.Replaced, state.Before, takenDown, p.absent
	})
	if takenDown > before || time.Since(state.Replaced).Abs() > grace {
		c.sweep(p)
	}
	return nil
}

// trim frees the room of the parts that were given up, whatever else is stalled. Of the wanted edition, and of the one
// that is still in its grace, as much stays as can be told from those parts.
func (c *followed) trim(ctx context.Context, state saved) error {
	whole, wanted, before := c.newPlan(), c.newPlan(), c.newPlan()
	if state.Whole.exists() {
		if err := whole.addEdition(ctx, state.Whole); err != nil {
			return err
		}
	}
	if !state.Wanted.is(state.Whole) {
		_ = wanted.addEdition(ctx, state.Wanted)
	}
	if state.Before.exists() && time.Since(state.Replaced).Abs() <= grace {
		_ = before.addEdition(ctx, state.Before)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for _, key := range slices.DeleteFunc(c.shelf.Keys(), blob.Key.IsNote) {
		if !whole.needs(key) && !wanted.needs(key) && !before.needs(key) {
			_ = c.shelf.Delete(key) // else after the next recount
		}
	}
	return nil
}

func (c *followed) checkRoom(lacking int64) error {
	room, err := c.shelf.Room()
	if err == nil && lacking > room {
		err = fmt.Errorf("the course needs %s more, and the disk can spare %s", humanize.Bytes(uint64(lacking)), humanize.Bytes(uint64(room)))
	}
	return diskError(err)
}

// sweep deletes the blobs that none of the plans needs.
func (c *followed) sweep(plans ...*plan) {
	isNeeded := func(key blob.Key) bool {
		return slices.ContainsFunc(plans, func(p *plan) bool { return p.needs(key) })
	}
	for _, key := range slices.DeleteFunc(c.shelf.Keys(), isNeeded) {
		_ = c.shelf.Delete(key) // else after the next recount
	}
}

// histories asks for a course's earlier editions, under its title and its full name. A gateway needs them to
// answer a range that does not say which file it continues. All else works without.
func (c *followed) histories(ctx context.Context, e edition) map[string][]names.Edition {
	full, _ := names.Parse(c.shelf.Name()) // it has led to a record
	histories := map[string][]names.Edition{}
	for _, asked := range []names.Name{{Title: full.Title}, full} {
		found, _, err := c.Names.Peek(ctx, asked) // which also has the node remember whose title it is
		if err != nil || found.Name != full {
			continue
		}
		if !found.Confirmed {
			break
		}
		if editions, err := c.Names.History(ctx, asked, found.Edition); err == nil && len(editions) <= maxHistory {
			histories[asked.String()] = slices.DeleteFunc(slices.Clone(editions), func(other names.Edition) bool { return other.Number > e.Number })
		}
	}
	return histories
}

// advance counts bytes that have come. Only that ends a stall: another try may be in vain too.
func (c *followed) advance(bytes int64) {
	c.change(func() { c.have, c.state = c.have+bytes, client.FollowFetching })
}
