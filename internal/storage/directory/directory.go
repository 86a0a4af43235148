// Package directory finds keepers: those of a partition, and one by its id. Whatever it says is a hint.
// A wrong one costs time, and never an answer.
package directory

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
)

// Directory is one node's.
type Directory struct {
	*env.Env
	// Labs is the labs around this node.
	Labs presence.Labs

	atlas       atlas
	surveyAt    peer.Time   // before which it begins no survey
	exploreAt   peer.Time   // and no walk round the ring
	view        []peer.Info // as of the last Follow
	copied      bool        // that view
	whereabouts map[ring.ID]*whereabouts
	queue       []ring.ID // searches that wait for one of the running to end
	running     int
	told        []toldRange // the latest last
	stretches   []stretch   // the latest last
	board       []notice    // the latest last

	recalled      []peer.Info
	recalledUntil peer.Time
}

const (
	// maxOwners is how many nodes in a row are asked for a list.
	maxOwners = 3
	// Copies go beyond a preference list, to at most maxLists in all, if fewer of it than enoughRoom have room.
	enoughRoom, maxLists = 6, 4
)

// New returns a directory that has learnt nothing, and begins to serve.
func New(e *env.Env) *Directory {
	d := &Directory{Env: e, whereabouts: map[ring.ID]*whereabouts{}}
	rpc.Handle(e.Calls, rpc.Locate, d.serveLocate)
	rpc.Handle(e.Calls, rpc.Greet, d.serveGreeting)
	rpc.Handle(e.Calls, rpc.Post, d.servePost)
	rpc.Handle(e.Calls, rpc.Poster, d.servePoster)
	return d
}

// Located is a partition's preference list. It is empty if the lookup failed.
type Located struct {
	Keepers   []peer.Info
	Hops      int
	FirstHand bool // from this node's own view, and not from another's word
	Recalled  bool // from an earlier lookup
	hearsay   bool // from a member that may only read
}

// Locate finds a partition's preference list. It may call done before it returns.
func (d *Directory) Locate(now peer.Time, p partition.ID, done func(peer.Time, Located)) {
	if list, complete := placement.PreferenceList(d.Overlay.Keepers(), p); complete {
		done(now, Located{Keepers: list, FirstHand: true})
		return
	}
	d.lookUp(now, p, p.Start(), maxOwners, done)
}

// lookUp passes over an owner that has just joined, and has yet to copy the list. The node after it has the same keepers.
func (d *Directory) lookUp(now peer.Time, p partition.ID, target ring.ID, owners int, done func(peer.Time, Located)) {
	d.Overlay.Lookup(now, target, true, func(now peer.Time, found peer.Found) {
		if found.OK && len(found.Window) == 0 && owners > 1 {
			d.lookUp(now, p, found.Owner.ID+1, owners-1, done)
			return
		}
		d.learn(now, p.Start(), found.Window, found.Hearsay)
		done(now, Located{Keepers: found.Window, Hops: found.Hops, hearsay: found.Hearsay})
	})
}

// Leader is Locate for one who needs only the first keeper. A list that has just been looked up names those of the partitions after it too.
func (d *Directory) Leader(now peer.Time, p partition.ID, done func(peer.Time, Located)) {
	_, own := placement.PreferenceList(d.Overlay.Keepers(), p)
	if list := d.recall(now, p, 1); list != nil && !own {
		done(now, Located{Keepers: list, Recalled: true})
	} else {
		d.Locate(now, p, done)
	}
}

// Fresh finds a preference list to which copies and records can be sent: one that a keeper has just given.
// On a reader's word alone, all of a blob's copies could be steered to one campus.
func (d *Directory) Fresh(now peer.Time, p partition.ID, done func(peer.Time, []peer.Info)) {
	if _, own := placement.PreferenceList(d.Overlay.Keepers(), p); !own {
		if list := d.recall(now, p, peer.WindowSize); list != nil {
			done(now, list)
			return
		}
	}
	d.Locate(now, p, func(now peer.Time, found Located) {
		if found.hearsay {
			d.confirm(now, p, found.Keepers, done)
		} else {
			done(now, found.Keepers)
		}
	})
}

// Candidates finds the keepers that a partition's copies may go to: its preference list, and then the keepers
// after it for as long as too few have room. If too few stay on at night, those of the next list make up for them.
// It may call done before it returns.
func (d *Directory) Candidates(now peer.Time, p partition.ID, done func(peer.Time, []peer.Info)) {
	var all []peer.Info
	var take func(peer.Time, []peer.Info)
	lists, roomy := 0, 0
	take = func(now peer.Time, list []peer.Info) {
		known := len(all)
		for _, k := range list {
			if !placement.Includes(all, k.ID) {
				if all = append(all, k); k.Weight > 1 { // at the least weight, what is left may all be kept for third copies
					roomy++
				}
			}
		}
		lists++
		switch isLast := lists == maxLists || len(all) < known+peer.WindowSize; {
		case !isLast && roomy < enoughRoom:
			d.Fresh(now, partition.At(all[len(all)-1].ID)+1, take)
		case !isLast && placement.StayersLacking(all) > 0:
			d.Fresh(now, partition.At(all[len(all)-1].ID)+1, func(now peer.Time, next []peer.Info) { done(now, placement.WithStayers(all, next)) })
		default:
			done(now, all)
		}
	}
	d.Fresh(now, p, take)
}
