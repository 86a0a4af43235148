// Package campus has the readers of one campus share one fetch of a blob. docs/design/campus.md has the model.
//
// Each key has a home on each campus, which all its readers ask first (visit.go). The home lists them in a hall
// (hall.go), and gives each a source (home.go, choice.go): itself, or a node that came earlier. Only one for which
// there is none crosses to the ring. Whoever has the body, or is getting it, lends it (lend.go).
// A reader leaves a home that would make it late (hedge.go).
//
// All of this is hints. The host proves every block, and no word from here leads to a 404.
package campus

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/role"
	"driftwood/internal/uplink"
)

// Parts is what sharing works with.
type Parts struct {
	*env.Env
	Inventory *inventory.Inventory
	Fetcher   *fetch.Fetcher
	Directory *directory.Directory
	Role      *role.Role
	// Private keeps this node from being named, from lending, and from asking any member that may only read.
	Private bool
}

// Campus is one node's part, as a reader, a lender and a home.
type Campus struct {
	Parts
	// Get has this node get a blob for others, or go on doing so if its own clients leave. It may decline.
	// Release takes the request back. The node's assembler sets it.
	Get func(peer.Time, blob.Key) (release func(peer.Time))
	// Limit is the lower of the operator's limits on bodies, in bytes a second, or zero. The host sets it.
	Limit int64
	// Followed may be nil. It lists the bodies that this node keeps for its campus. The host sets it.
	Followed func() []blob.Key
	// FollowedNotes is the same for a page of those courses' notes, with their proofs.
	FollowedNotes func(from blob.Key) keyindex.Records
	// Transport, if the host sets it, shares the uplink with the campus's other labs.
	Transport Transport

	lab        uplink.Lab
	usher      uplink.Usher
	visits     map[blob.Key]*Visit
	errands    int       // those of them that were begun for others
	hedges     int       // and those that have asked the holders too
	slowUntil  peer.Time // see dropErrand
	flowsUntil peer.Time // see isInLine
	halls      halls
	notices    notices
	shunned    map[ring.ID]shunning
	inVain     map[blob.Key]failure
	followings map[ring.ID]following
	deserted   bool                          // all the homes of some key were silent while its holders were not, and no machine of the campus has answered since
	probes     map[ring.ID][]func(peer.Time) // under way, with who waits for each
}

// New begins to serve.
func New(parts Parts) *Campus {
	c := &Campus{
		Parts: parts, Get: func(peer.Time, blob.Key) func(peer.Time) { return nil },
		visits: map[blob.Key]*Visit{}, shunned: map[ring.ID]shunning{}, probes: map[ring.ID][]func(peer.Time){},
		inVain: map[blob.Key]failure{}, followings: map[ring.ID]following{},
	}
	rpc.Handle(c.Calls, rpc.Want, c.serveWant)
	rpc.Handle(c.Calls, rpc.Stock, c.serveStock)
	rpc.Handle(c.Calls, rpc.Have, c.serveHave)
	rpc.Handle(c.Calls, rpc.Claim, c.serveClaim)
	rpc.Handle(c.Calls, rpc.Allow, c.serveShare)
	c.Fetcher.Crossing = c.noteCrossing
	rpc.Handle(c.Calls, rpc.Hail, func(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) { respond(now, rpc.Raw{}) })
	return c
}

func (c *Campus) serveWant(now peer.Time, from peer.Identity, w want, respond rpc.Respond) {
	r := request{want: w, from: from, answer: func(now peer.Time, a answer) { respond(now, a) }}
	switch {
	case from.Campus != c.Self.Campus, !c.lends() && (w.part != asLender || !c.isLastResort()):
		r.answer(now, answer{verdict: declined})
	case c.Inventory.Banned(w.key):
		r.answer(now, answer{verdict: cross})
	case w.part == asHolder && c.Inventory.Has(w.key):
		c.admit(now, r)
	case w.part.seats():
		c.receive(now, r)
	case w.part == asDeputy && c.mayDeputise(w.key) && now >= c.slowUntil:
		c.relay(now, r)
	case w.part == asLender && w.pass == c.Fetcher.CampusPass(w.key), w.part == asLender && c.wired() && c.hasWhole(w.key):
		c.lend(now, r)
	default:
		r.answer(now, answer{verdict: declined})
	}
}

// A request is a want that has yet to be answered.
type request struct {
	want
	from   peer.Identity
	answer func(peer.Time, answer)
}

// lends reports whether others may be sent to this node.
func (c *Campus) lends() bool {
	throttled := c.Limit > 0 && c.Limit < readerRate/2 // it would hold them up
	return c.mayShare() && !throttled
}

func (c *Campus) mayShare() bool { return !c.Private && !c.Overlay.Guest() && !c.Role.Resting }

// isLastResort reports whether a reader that has found no other source may ask this node, however slow it is.
func (c *Campus) isLastResort() bool { return c.wired() && c.mayShare() }

// mayDeputise keeps a laptop from being asked about any key at all, which would show what it has read.
func (c *Campus) mayDeputise(key blob.Key) bool {
	isSelf := func(home peer.Info) bool { return home.ID == c.Self.ID }
	return c.wired() || slices.ContainsFunc(c.Overlay.Homes(key.Position()), isSelf)
}

func (c *Campus) hasWhole(key blob.Key) bool {
	own, ok := c.Bodies.Holds(key)
	return ok && own.Whole()
}

// wired takes a lab machine to have a cable, and any other to share an access point.
func (c *Campus) wired() bool { return c.Overlay.Self().Stable }

// readerRate is what one reader draws, in bytes a second. That is half of a laptop's link, for most read
// several blobs at once, or wait for the uplink.
const readerRate = 50e6 / 8

// slots is how many readers this node's link can serve at once. A laptop leaves half of that to its own user.
func (c *Campus) slots() int {
	slots := int(c.Bodies.UploadRate() / readerRate)
	if !c.wired() {
		slots /= 2
	}
	return min(max(1, slots), maxSlots)
}

// describe is what this node tells a home of itself.
func (c *Campus) describe() lender { return lender{wired: c.wired(), slots: c.slots()} }

// keepsToItself reports whether a body comes forwards, which it could not if it were passed on meanwhile. A laptop cannot serve
// a class alone, so that needs a lab machine for its home.
func (c *Campus) keepsToItself(key blob.Key) bool {
	if !c.Fetcher.IsForwards(key) || c.hasWhole(key) {
		return false
	}
	homes := c.Overlay.Homes(key.Position())
	return len(homes) > 0 && homes[0].Stable && homes[0].ID != c.Self.ID
}

// passToShare is zero if this node is not to be named.
func (c *Campus) passToShare(key blob.Key) fetch.Pass {
	if !c.lends() || c.keepsToItself(key) {
		return 0
	}
	return c.Fetcher.CampusPass(key)
}
