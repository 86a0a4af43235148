package catalogue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/ring"
)

const (
	// After a failure an announcement is tried again, at first soon and then seldom.
	shortestPause, longestPause = 5 * time.Second, 10 * time.Minute
	// markerFile has a sum of what was last announced.
	markerFile = "announced"
)

func drawerLabel(author ring.ID) string { return "catalogue/drawer/" + author.String() }

// announcer keeps the catalogue's drawer of this member in step with the editions that its node remembers.
// Those are on the disk before a change is acknowledged, so an announcement that a crash has cut short is made at the next start.
type announcer struct {
	network
	names     *names.Registry
	announced func()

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
		wake: make(chan struct{}, 1), mayFold: make(chan struct{}, 1), next: &attempt{ended: make(chan struct{})},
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
	return []byte(blob.KeyOf(volume{a.self: newDrawer(a.self, cards)}.encode()).String())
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
	next, err := a.file(ctx, remembered)
	beside.Wait()
	if err == nil {
		err = a.append(ctx, last.end, next.version, next.text)
	}
	if err == nil {
		err = a.checkAlone(ctx, next)
	}
	if err == nil || errors.Is(err, errUnfolded) {
		signal(a.mayFold)
	}
	if err != nil {
		return err
	}
	_ = a.names.Disk.Write(markerFile, mark) // or else it is announced again
	a.announced()
	return nil
}

// A filing is a version of this member's drawer, and the notes of the versions that it has taken in.
type filing struct {
	version uint32
	text    []byte
	from    []blob.Key
}

// file stores the next version of this member's drawer under its own label, where its other machines find it.
func (a *announcer) file(ctx context.Context, remembered []Card) (filing, error) {
	filed, notes, err := a.filed(ctx)
	if err != nil {
		return filing{}, err
	}
	isNobodysBusiness := func(c Card) bool {
		_, wasFiled := filed[c.Name]
		isOthers := c.Name.Publisher != a.self && c.Second != a.self
		return isOthers || c.Unlisted && !wasFiled
	}
	next := filing{version: 1, from: notes}
	if len(notes) > 0 {
		next.version += notes[0].Serial()
	}
	next.text, err = a.noteOf(ctx, newDrawer(a.self, merge(filed, slices.DeleteFunc(remembered, isNobodysBusiness))))
	if err != nil {
		return filing{}, err
	}
	return next, a.patient.PostNote(ctx, drawerLabel(a.self), next.version, next.text)
}

// checkAlone fails if another of this member's machines has filed a drawer meanwhile. The next try takes that in.
func (a *announcer) checkAlone(ctx context.Context, own filing) error {
	known := append(own.from, blob.NoteKey(blob.NewNote(blob.LabelFor(drawerLabel(a.self)), a.self, own.version, own.text)))
	notes, err := a.versions(ctx)
	if slices.ContainsFunc(notes, func(key blob.Key) bool { return key.Serial()+1 >= own.version && !slices.Contains(known, key) }) {
		return fmt.Errorf("%w: another machine is announcing this member's courses too", client.ErrRetryLater)
	}
	return err
}

// versions lists the notes of this member's last drawers, the newest first.
func (a *announcer) versions(ctx context.Context) ([]blob.Key, error) {
	listing, _ := a.store.Notes(ctx, drawerLabel(a.self), a.self)
	if !listing.Final() {
		return nil, listing.Err()
	}
	return listing.By(a.self), nil
}

// filed returns the cards of this member's last drawer, or drawers if two machines have filed one version.
// An earlier one will do only if those are proved lost.
func (a *announcer) filed(ctx context.Context) (cards map[names.Name]Card, notes []blob.Key, err error) {
	cards = map[names.Name]Card{}
	notes, err = a.versions(ctx)
	var read uint32
	for _, key := range notes {
		if key.Serial() < read {
			break
		}
		v, err := a.readDrawer(ctx, key)
		if err != nil && !errors.Is(err, client.ErrLost) {
			return cards, nil, err
		}
		if d, found := v[a.self]; found {
			read = key.Serial()
			d.each(a.self, func(c Card, _ drawer) {
				if c.Number >= cards[c.Name].Number {
					cards[c.Name] = c.whole()
				}
			})
		}
	}
	return cards, notes, err
}

func (a *announcer) remembered(ctx context.Context) (cards []Card, _ error) {
	own, err := a.names.Own(ctx)
	for _, edition := range own {
		cards = append(cards, CardOf(edition))
	}
	return cards, err
}

// merge returns the newer card of each course. It changes filed.
func merge(filed map[names.Name]Card, remembered []Card) []Card {
	for _, card := range remembered {
		if card.Number >= filed[card.Name].Number {
			filed[card.Name] = card
		}
	}
	return slices.SortedFunc(maps.Values(filed), newestFirst)
}

// Own returns the courses that this member may publish, each as it last knew it, and the withdrawn ones too.
// complete is false if those that it has published from another machine are out of reach.
func (c *Catalogue) Own(ctx context.Context) (cards []Card, complete bool, err error) {
	remembered, err := c.announcer.remembered(ctx)
	filed, _, unread := c.announcer.filed(ctx)
	return merge(filed, remembered), unread == nil, err
}
