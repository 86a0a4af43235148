package catalogue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/names"
)

const (
	// After a failure an announcement is tried again, at first soon and then seldom.
	shortestPause, longestPause = 5 * time.Second, 10 * time.Minute
	// markerFile has a sum of what was last announced.
	markerFile = "announced"
)

// announcer keeps the catalogue's drawer of this member in step with the editions that its node remembers.
// Those are on the disk before a change is acknowledged, so an announcement that a crash has cut short is made at the next start.
type announcer struct {
	network
	names     *names.Registry
	announced func()
	// open has the drawer that the catalogue has. sealed has the courses that were never in it, which are nobody else's business.
	open, sealed cabinet

	wake, mayFold chan struct{}
	mu            sync.Mutex
	next          *attempt // the first that has yet to begin
}

type attempt struct {
	ended chan struct{}
	err   error
}

func newAnnouncer(net network, registry *names.Registry, announced func()) *announcer {
	return &announcer{
		network: net, names: registry, announced: announced,
		open:   cabinet{net, "catalogue/drawer/" + net.self.String(), nil},
		sealed: cabinet{net, "catalogue/sealed/" + net.self.String(), registry.Self.Lock("sealed drawer 1")},
		wake:   make(chan struct{}, 1), mayFold: make(chan struct{}, 1), next: &attempt{ended: make(chan struct{})},
	}
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// Announce brings the catalogue up to date with this member's courses. If it fails or ctx ends, the node goes on trying.
func (c *Catalogue) Announce(ctx context.Context) error {
	a := c.announcer
	a.mu.Lock()
	next := a.next
	a.mu.Unlock()
	signal(a.wake)
	select {
	case <-next.ended:
		return next.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (a *announcer) run(ctx context.Context) {
	if a.isUpToDate(ctx) {
		a.rest(ctx, nil)
	}
	for failures := 0; ctx.Err() == nil; {
		a.mu.Lock()
		this := a.next
		a.next = &attempt{ended: make(chan struct{})}
		a.mu.Unlock()
		this.err = a.announce(ctx)
		close(this.ended)

		var again <-chan time.Time
		if this.err == nil {
			failures = 0
		} else {
			pause := min(shortestPause<<min(failures, 10), longestPause)
			again, failures = time.After(pause/2+rand.N(pause/2)), failures+1
		}
		a.rest(ctx, again)
	}
}

func (a *announcer) rest(ctx context.Context, until <-chan time.Time) {
	select {
	case <-ctx.Done():
	case <-a.wake:
	case <-until:
	}
}

// isUpToDate reports whether an earlier process has left nothing to announce.
func (a *announcer) isUpToDate(ctx context.Context) bool {
	remembered, _ := a.remembered(ctx) // a bad disk is for the next edition to report
	marked, _ := a.names.Disk.Read(markerFile)
	return len(remembered) == 0 || bytes.Equal(marked, a.markOf(remembered))
}

func (a *announcer) markOf(cards []Card) []byte {
	return fmt.Append(nil, "filed ", blob.KeyOf(volume{a.self: newDrawer(a.self, cards)}.encode()))
}

// runFolds takes this member's turn at folding after each announcement. If that fails, the next publisher has a turn.
func (a *announcer) runFolds(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.mayFold:
			_ = a.fold(ctx)
		}
	}
}

func (a *announcer) announce(ctx context.Context) error {
	remembered, err := a.remembered(ctx)
	if err != nil {
		return err
	}
	mark := a.markOf(remembered)
	var last checkpoint
	var beside sync.WaitGroup
	beside.Go(func() { last = a.newDescent().newest(ctx) })
	next, hidden, err := a.fileOpenly(ctx, remembered)
	beside.Wait()
	if err == nil {
		err = a.append(ctx, last.end, next.version, next.text)
	}
	if err == nil {
		err = a.open.checkAlone(ctx, next)
	}
	if err == nil || errors.Is(err, errUnfolded) {
		signal(a.mayFold)
	}
	if err != nil {
		return err
	}
	a.announced()
	if err := a.fileSealed(ctx, hidden); err != nil {
		return err
	}
	_ = a.names.Disk.Write(markerFile, mark) // or else it is announced again
	return nil
}

// fileOpenly files the cards that the catalogue may have, and returns those of this member's that it may not.
func (a *announcer) fileOpenly(ctx context.Context, remembered []Card) (next filing, hidden []Card, err error) {
	filed, notes, err := a.open.filed(ctx)
	if err != nil {
		return filing{}, nil, err
	}
	var shown []Card
	for _, card := range remembered {
		switch _, wasFiled := filed[card.Name]; {
		case card.Name.Publisher != a.self && card.Second != a.self:
		case card.Unlisted && !wasFiled:
			hidden = append(hidden, card)
		default:
			shown = append(shown, card)
		}
	}
	next, err = a.open.file(ctx, merge(filed, shown), notes)
	return next, hidden, err
}

func (a *announcer) fileSealed(ctx context.Context, hidden []Card) error {
	if len(hidden) == 0 {
		return nil
	}
	filed, notes, err := a.sealed.filed(ctx)
	if err != nil {
		return err
	}
	next, err := a.sealed.file(ctx, merge(filed, hidden), notes)
	if err != nil {
		return err
	}
	return a.sealed.checkAlone(ctx, next)
}

func (a *announcer) remembered(ctx context.Context) (cards []Card, _ error) {
	own, err := a.names.Own(ctx)
	for _, edition := range own {
		cards = append(cards, CardOf(edition))
	}
	return cards, err
}

// Own returns the courses that this member has published, and those that this node knows to be shared with it: each as
// it last knew it, and the withdrawn ones too. complete is false if those from another machine are out of reach.
func (c *Catalogue) Own(ctx context.Context) (cards []Card, complete bool, err error) {
	remembered, err := c.announcer.remembered(ctx)
	var hidden map[names.Name]Card
	var unopened error
	var beside sync.WaitGroup
	beside.Go(func() { hidden, _, unopened = c.announcer.sealed.filed(ctx) })
	filed, _, unread := c.announcer.open.filed(ctx)
	beside.Wait()
	return merge(filed, merge(hidden, remembered)), unread == nil && unopened == nil, err
}
