package names

import (
	"context"
	"time"

	"driftwood/internal/due"
	"driftwood/internal/member"
)

// keptPatience is how long a reader waits for the network when the course is whole on this machine.
const keptPatience = 1500 * time.Millisecond

// Kept is an edition that is whole on this machine, with what it takes to open it by name with no network.
type Kept struct {
	Record    []byte               // as Peek returned it
	Histories map[string][]Edition // what History returned, by the name that was asked for
	Earlier   [][]byte             // the records of the last few that were whole before it, which a player may be pinned to
}

// NotesOf returns the notes from which a node can resolve a kept edition's name. The claim is among them if a quorum has listed no rival.
func NotesOf(network member.Network, kept Kept) (notes [][]byte) {
	r := parseProof(network, kept.Record)
	if !r.exists() {
		return nil
	}
	if notes = append(notes, r.asNote()); r.Second != 0 {
		notes = append(notes, r.owners().asNote())
	}
	if kept.Histories[Name{Title: r.Name.Title}.String()] != nil {
		notes = append(notes, claimNote(r.Name.Title, r.Name.Publisher))
	}
	return notes
}

// A Follower keeps some courses whole on this machine. Its methods take full names, and must not wait.
type Follower interface {
	// Kept returns a course's whole edition, or the zero Kept.
	Kept(Name) Kept
	// Heard tells of an edition that a reader's lookup has found, or that this node has published.
	Heard(Edition)
	// Sighted tells of the newest record that any lookup has found, which says what is withdrawn.
	Sighted(Resolved)
	// Titled tells of the course to which a lookup of its bare title has led.
	Titled(Name)
}

type noFollower struct{}

func (noFollower) Kept(Name) Kept   { return Kept{} }
func (noFollower) Sighted(Resolved) {}
func (noFollower) Heard(Edition)    {}
func (noFollower) Titled(Name)      {}

// Peek is Resolve for a Follower, and also returns the signed record. The edition does not count as served,
// so the name may go on leading to an older one while this one is fetched.
func (g *Registry) Peek(ctx context.Context, asked Name) (Resolved, []byte, error) {
	ctx, online, cancel := lookupLimits(ctx, due.Limit)
	defer cancel()
	found, err := g.look(ctx, online, asked)
	switch {
	case err != nil:
	case found.newest.disowns(found.served), found.newest.disowns(g.kept(ctx, found.newest.Name)): // the name must stop leading there, also with no network
		_, err = g.serve(ctx, asked, found.newest)
	default:
		err = g.rememberOwner(ctx, asked, found.newest)
	}
	if err == nil && found.newest.IsWithdrawal() {
		err = found.withdrawn()
	} else if err == nil {
		err = g.checkReadable(ctx, found.newest.Name)
	}
	return found.resolved(found.newest), found.newest.proof(), err
}

// Remembered returns the newest record of a course that this node has served or kept. Every withdrawal that a lookup
// has found counts as served. It asks no other node, and returns the zero Resolved if the disk cannot tell.
func (g *Registry) Remembered(ctx context.Context, name Name) Resolved {
	served, err := g.recall(ctx, servedSlot(name))
	if err != nil {
		return Resolved{}
	}
	return join(served, g.kept(ctx, name)).resolved(false)
}

// kept returns the record of a course's whole edition, unless it has been taken down.
func (g *Registry) kept(ctx context.Context, name Name) record {
	r := parseProof(g.Self.Network, g.Follower.Kept(name).Record)
	if r.Name != name || g.stillStanding(ctx, r).Edition != r.Edition {
		return record{}
	}
	return r
}

// patienceFor is how long a reader should wait to have a name confirmed, given how long it would if the course is kept here.
func (g *Registry) patienceFor(ctx context.Context, asked Name, ifKept time.Duration) time.Duration {
	if g.Follower.Kept(g.lastMeant(ctx, asked)).Record == nil {
		return due.Limit
	}
	return g.unlessCutOff(ifKept)
}

// untilCutOff ends the lookup of a course that is kept here once the node finds that nobody is in reach, as it does a second after a start.
func (g *Registry) untilCutOff(ctx, online context.Context, asked Name) (context.Context, func()) {
	const lookAgain = 50 * time.Millisecond
	online, cancel := context.WithCancel(online)
	look := func() {
		for isKept := g.Follower.Kept(g.lastMeant(ctx, asked)).Record != nil; isKept && online.Err() == nil; {
			if g.Node.WasCutOff(time.Now()) {
				cancel()
			}
			select {
			case <-online.Done():
			case <-time.After(lookAgain):
			}
		}
	}
	timer := time.AfterFunc(ordersLimit, look) // by when most lookups have ended
	return online, func() {
		timer.Stop()
		cancel()
	}
}

// keptEarlier returns an owner's edition that was whole on this machine, unless its record has been taken down.
func (g *Registry) keptEarlier(ctx context.Context, name Name, id string) (Edition, bool) {
	for _, proof := range g.Follower.Kept(name).Earlier {
		if r := parseProof(g.Self.Network, proof); r.Name == name && r.Second == 0 && r.ID() == id {
			return r.Edition, g.stillStanding(ctx, r).exists()
		}
	}
	return Edition{}, false
}

// unlessCutOff is a wait for other nodes, or none if nobody is in reach.
func (g *Registry) unlessCutOff(wait time.Duration) time.Duration {
	if g.Node.WasCutOff(time.Now()) {
		return 0
	}
	return wait
}

// lastMeant returns the full name that a name has last led to on this node, or the zero Name.
func (g *Registry) lastMeant(ctx context.Context, asked Name) Name {
	if asked.Qualified {
		return asked
	}
	ctx, cancel := context.WithTimeout(ctx, ordersLimit)
	defer cancel()
	note, _ := g.memory.get(ctx, ownerSlot(asked.Title)) // the lookup will report a bad disk
	return parseRecord(g.Self.Network, note).Name
}
