// Package names points a course's name at its newest edition, with signed notes.
//
// "title@publisher" leads to the highest-numbered edition that this member, or the second publisher that it names, has signed.
// A bare "title" belongs to the one member that won the bidding for it. A node remembers what it has served,
// and never goes back on that. docs/design/courses.md has the argument.
package names

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/memo"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/tag"
)

// checkedRecords is more than the courses that one node's users open.
const checkedRecords = 1 << 12

// Node is what the registry's own node knows without asking others.
type Node interface {
	// RevokedAt is when the authority expelled a member, or the zero time.
	RevokedAt(member ring.ID) time.Time
	// HasTakedownOf takes the stub of a key. It is not sure while the node is still fetching takedowns.
	HasTakedownOf(stub blob.Key) (has, isSure bool)
	// NetworkTime is the time by most other members' clocks.
	NetworkTime() time.Time
	// WasCutOff reports whether nobody has been in reach at some moment since then. Given the present, it says whether that is so now.
	WasCutOff(since time.Time) bool
}

// Config joins a Registry to its node.
type Config struct {
	Store course.Store
	Node  Node
	Self  member.Credential
	Disk  Disk

	Follower Follower // or nil
	// Eagerly, if it is set, has a listing tell of its first note as soon as any keeper has named that.
	Eagerly func(_ context.Context, rumoured func(note blob.Key)) context.Context
	// Envelopes is nil only where keys lead to no trees. It may be set after New, until the first call.
	Envelopes Envelopes
	Tag       Tagger // nil only where keys lead to no trees
	// Closed, if it is set, reports whether the operator has retired a course, and the number of the last order that did so or undid it.
	Closed func(context.Context, tag.Course) (isClosed bool, lastOrder uint32, _ error)
}

// Registry resolves names, and signs editions as one member. It is safe for concurrent use.
type Registry struct {
	Config
	memory    *memory
	lookups   singleflight.Group
	recent    *memo.Table[Name, Name] // what lookups that were not confirmed have lately led to
	lately    *memo.Table[Name, dated]
	histories *memo.Table[string, []Edition]
	checked   *memo.Table[string, record] // by proof, so that Own does not check every signature after each edition
	leads     *memo.Table[Name, lead]
	// retirements are those that were acknowledged to this process.
	retirements *memo.Table[retirementSlot, Resolved]
	signing     [256]*semaphore.Weighted // by title, so that two editions from this node get different numbers
}

// New returns a Registry that remembers what any earlier one on config.Disk has served.
func New(config Config) *Registry {
	g := &Registry{
		Config: config, memory: newMemory(config.Disk),
		recent:    memo.New[Name, Name](recentNames, recentLifetime),
		lately:    memo.New[Name, dated](recentNames, LatelyLifetime),
		histories: memo.New[string, []Edition](historyRoom, historyLifetime),
		leads:     memo.New[Name, lead](leadRoom, leadLifetime),
		checked:   memo.New[string, record](checkedRecords, historyLifetime),

		retirements: memo.New[retirementSlot, Resolved](retirementRoom, retirementLifetime),
	}
	if g.Follower == nil {
		g.Follower = noFollower{}
	}
	if g.Closed == nil {
		g.Closed = func(context.Context, tag.Course) (bool, uint32, error) { return false, 0, nil }
	}
	for i := range g.signing {
		g.signing[i] = semaphore.NewWeighted(1)
	}
	return g
}

// The slots of the memory. Each holds a record.
func servedSlot(name Name) string   { return "served " + name.String() } // the newest served
func ownerSlot(title string) string { return "owner " + title }          // any by the title's owner

// recall returns a slot's record, unless its note has been taken down since.
func (g *Registry) recall(ctx context.Context, slot string) (record, error) {
	proof, err := g.memory.get(ctx, slot)
	return g.stillStanding(ctx, parseProof(g.Self.Network, proof)), err
}

// stillStanding is what takedowns have left of a record and its grantor.
func (g *Registry) stillStanding(ctx context.Context, r record) record {
	switch {
	case !r.exists() || g.isTakenDown(ctx, r.owners().noteKey()):
		return record{}
	case r.Second != 0 && g.isTakenDown(ctx, r.noteKey()):
		return r.owners()
	}
	return r
}

// advance remembers that r was served unless a newer record has been, and returns the newer of the two.
func (g *Registry) advance(ctx context.Context, r record) (record, error) {
	own := r.proof()
	proof, err := g.memory.update(ctx, servedSlot(r.Name), func(held []byte) []byte {
		if bytes.Equal(held, own) {
			return held
		}
		return join(r, g.stillStanding(ctx, parseProof(g.Self.Network, held))).proof()
	})
	if bytes.Equal(proof, own) {
		return r, err
	}
	return parseProof(g.Self.Network, proof), err
}

// Own returns the newest edition that this node remembers of each course that its member may publish. It asks no other node.
func (g *Registry) Own(ctx context.Context) ([]Resolved, error) {
	proofs, err := g.memory.all(ctx)
	newest := map[Name]record{}
	for _, proof := range proofs {
		r, isChecked := g.checked.Get(string(proof))
		if !isChecked {
			r = parseProof(g.Self.Network, proof)
			g.checked.Put(string(proof), r, 1)
		}
		newest[r.Name] = join(newest[r.Name], r)
	}
	var own []Resolved
	for name, r := range newest {
		if name.Publisher == g.Self.ID || r.Grant.To == g.Self.ID {
			own = append(own, r.resolved(false))
		}
	}
	return own, err
}

// isTakenDown goes by the orders that this node has. In doubt, a note stands.
func (g *Registry) isTakenDown(ctx context.Context, key blob.Key) bool {
	ctx, cancel := context.WithTimeout(ctx, g.unlessCutOff(ordersLimit))
	defer cancel()
	gone, _ := g.Store.TakenDown(ctx, key)
	return gone
}
