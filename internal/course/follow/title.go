package follow

import (
	"context"
	"errors"

	"driftwood/client"
	"driftwood/internal/course/names"
)

// A course is followed under its full name, but students open it by its title, which the operator can pass to another owner.
// The course then stays, since it may be the only copy in reach, and the other owner's is not fetched unasked. But it no longer
// counts as whole: that would promise that the title opens with no network.

// titleHold is where a followed course's bare title leads.
type titleHold struct {
	Had       bool   // it has led to this course since that was followed
	Lost      bool   // and no longer does
	Successor string // the full name of the course that it has led to since, if any
}

// Titled implements names.Follower.
func (f *Follower) Titled(holder names.Name) {
	for _, c := range f.all() {
		name, err := names.Parse(c.shelf.Name())
		switch {
		case err != nil, name.Title != holder.Title:
		case name == holder:
			c.change(func() { c.saved.Hold = titleHold{Had: true} })
		default:
			c.change(func() { c.saved.loseTitle(holder.String()) })
		}
	}
}

func (s *saved) loseTitle(successor string) {
	if s.Hold.Had {
		s.Hold.Lost, s.Hold.Successor = true, successor
	}
}

// lookUpTitle costs a listing, so between recounts it asks only if an order may have moved the title.
func (c *followed) lookUpTitle(ctx context.Context, work chore) {
	name, err := names.Parse(c.shelf.Name())
	if err != nil {
		return
	}
	title := names.Name{Title: name.Title}
	c.change(func() { c.saved.Hold.Had = c.saved.Hold.Had || c.saved.Whole.Histories[title.String()] != nil }) // v0.3.1 saved no Hold
	ruling := c.Names.RulingOn(ctx, name)
	if !c.snapshot().Hold.Had || ruling == names.TitleStands && work == glance {
		return
	}
	_, _, err = c.Names.Peek(ctx, title) // which tells Titled of any course that it finds
	if errors.Is(err, client.ErrNotFound) || ruling == names.TitleFreed {
		c.change(func() { c.saved.loseTitle(c.saved.Hold.Successor) })
	}
}
