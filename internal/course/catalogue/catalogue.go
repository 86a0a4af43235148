// Package catalogue lists the network's courses, so that they can be browsed and searched. It is made of blobs and
// notes, and moves no byte unless somebody publishes or searches.
//
// A publisher keeps the cards of its courses in a drawer, and posts each new version of that to a log. The log is a
// row of batches, each a label of notes. Publishers also fold its settled batches into the volumes of a checkpoint,
// which counts once two of them have made the same. A reader takes the last checkpoint and the log since, and
// searches those in its own memory. docs/design/courses.md has the argument.
package catalogue

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/ring"
)

// patience rides out the loss of a holder, or a passing lack of quorum.
const patience = 5 * time.Second

// Catalogue is one node's. It is safe for concurrent use.
type Catalogue struct {
	names     *names.Registry
	reader    *reader
	announcer *announcer
	matching  *semaphore.Weighted
	running   *sync.WaitGroup
}

// Start returns a Catalogue that works until ctx ends. It notes in the registry's folder what it has announced.
func Start(ctx context.Context, registry *names.Registry) *Catalogue {
	running := new(sync.WaitGroup)
	net := network{store: registry.Store, patient: course.Patient(registry.Store, patience), node: registry.Node, self: registry.Self.ID}
	c := &Catalogue{names: registry, reader: newReader(ctx, net, running), matching: semaphore.NewWeighted(1), running: running}
	c.announcer = newAnnouncer(net, registry, c.reader.outdate)
	if registry.Self.MayPublish {
		running.Go(func() { c.announcer.run(ctx) })
		running.Go(func() { c.announcer.runFolds(ctx) })
	}
	return c
}

// Wait returns once all work has stopped, after the end of Start's context.
func (c *Catalogue) Wait() { c.running.Wait() }

// network is where the catalogue lies, as one member sees it.
type network struct {
	store, patient course.Store
	node           names.Node
	self           ring.ID
}

func (n network) isMember(id ring.ID) bool { return n.node.RevokedAt(id).IsZero() }
