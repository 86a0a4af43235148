package dev

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/localnet"
)

const (
	// quorum is how many nodes must have a blob before a put is acknowledged.
	quorum = 3
	// tourBlobs of tourBlobSize are enough for a slowest 1% to mean something, and quick on any disk.
	tourBlobs    = 20
	tourBlobSize = 250_000
	tourReads    = 100
	// tourReadGap spreads the reads over the first seconds, while views still list the dead.
	tourReadGap = 30 * time.Millisecond

	greeting = "Hello from Driftwood. These bytes are found by their SHA-256, and outlive the machines that hold them.\n"
)

// tour does the main job in front of the user: put, crash, get, heal.
func (p *playground) tour(ctx context.Context) error {
	size := len(p.network.Nodes())
	if size < quorum {
		p.warn("A put needs %d nodes, so this network will refuse every one.", quorum)
		return nil
	}
	holders, err := p.putBlobs(ctx)
	if err != nil {
		return err
	}
	// Two crashes are the promise, but the survivors must still be enough to take puts.
	victims := slices.DeleteFunc(holders, func(node *localnet.Node) bool { return node == p.anchor })
	victims = victims[:min(quorum-1, size-quorum, len(victims))]
	if err := awaitStrength(ctx, p.network.Nodes()); err != nil && ctx.Err() == nil {
		p.warn("Killing nobody, since %v.", err)
		victims = nil
	}
	if len(victims) == 0 {
		p.heading("Reading the blobs back through random nodes")
		return p.readBlobs(ctx)
	}

	p.heading("Killing %s, disks and all, and reading at once through random nodes", names(victims))
	crash := time.Now()
	for _, victim := range victims {
		if err := p.destroy(victim); err != nil {
			return err
		}
	}
	if err := p.readBlobs(ctx); err != nil {
		return err
	}
	if err := p.watchHealing(ctx, crash); err != nil {
		return err
	}
	if err := p.network.WriteOffDestroyed(ctx, p.anchor); err != nil { // or else the next run does
		p.warn("The dead could not be written off, so `driftwood health` will go on missing them: %v", err)
		return ctx.Err()
	}
	p.done("They will not be back, so they are written off.")
	return nil
}

// awaitStrength waits until a network can afford two crashes. One that is taken up again may be mending those of its last run, with the user's blobs.
func awaitStrength(ctx context.Context, nodes []*localnet.Node) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("the network has not recovered from its last run"))
	defer cancel()
	return localnet.Poll(ctx, func() error {
		var all []client.Status
		for _, node := range nodes {
			status, err := node.Client.Status(ctx)
			if err != nil {
				return err
			}
			all = append(all, status)
		}
		return checkStrength(all)
	})
}

// checkStrength does not wait for the last newcomers' votes, since lists that have plenty of members take them in only after a minute.
func checkStrength(all []client.Status) error {
	const plenty = 16
	voters := len(slices.DeleteFunc(slices.Clone(all), func(s client.Status) bool { return !s.Voting }))
	for _, status := range all {
		isSpare := status.Start == "first" && voters >= max(plenty, len(all)/2)
		isMending := slices.Contains(status.Troubles, "at-risk") || slices.Contains(status.Troubles, "doubt")
		if isMending || !status.Voting && !isSpare {
			return fmt.Errorf("%s is still catching up", status.ID)
		}
	}
	return nil
}

// putBlobs returns the holders of the first blob.
func (p *playground) putBlobs(ctx context.Context) (holders []*localnet.Node, err error) {
	p.heading("Putting %d blobs through random nodes", tourBlobs)
	start := time.Now()
	for i := range tourBlobs {
		data := []byte(greeting)
		if i > 0 {
			data = make([]byte, tourBlobSize)
			rand.Read(data)
		}
		receipt, err := client.Retry(ctx, patience, func() (client.Receipt, error) { return p.anyNode().Client.Put(ctx, data) })
		if err != nil {
			return nil, fmt.Errorf("a put failed: %w", err)
		}
		if p.keys = append(p.keys, receipt.Key); i == 0 {
			holders = p.running(receipt.Holders)
		}
	}
	p.done("Each was synced to three disks before it was acknowledged; all took %s.", since(start))
	p.done("The first, %.8s…, is on %s.", p.keys[0], names(holders))
	return holders, nil
}

func (p *playground) readBlobs(ctx context.Context) error {
	reads, err := p.readFor(ctx, tourReads, tourReadGap)
	if err != nil {
		return err
	}
	p.histogram(reads)
	p.report(reads.allInTime(), "%v.", reads)
	return nil
}

func (p *playground) watchHealing(ctx context.Context, crash time.Time) error {
	p.heading("Waiting for the network to heal itself")
	if err := p.awaitRing(ctx); err != nil {
		return err
	}
	p.done("%s after the crash, every successor is right again.", since(crash))

	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("the lost copies were not replaced"))
	defer cancel()
	var holders []*localnet.Node
	err := localnet.Poll(ctx, func() error {
		if holders = p.holdersOf(ctx, p.keys[0]); len(holders) < quorum {
			return fmt.Errorf("%s has %d", p.keys[0], len(holders))
		}
		return nil
	})
	if err == nil {
		p.done("%s after the crash, %.8s… is on %s.", since(crash), p.keys[0], names(holders))
	}
	return err
}

// holdersOf looks at every disk, and takes no node's word for another's.
func (p *playground) holdersOf(ctx context.Context, key string) []*localnet.Node {
	return slices.DeleteFunc(p.network.Nodes(), func(node *localnet.Node) bool {
		_, err := node.Client.GetLocal(ctx, key)
		return err != nil
	})
}

func (p *playground) running(ids []string) []*localnet.Node {
	return slices.DeleteFunc(p.network.Nodes(), func(node *localnet.Node) bool { return !slices.Contains(ids, node.ID) })
}

// names lists nodes as a sentence does.
func names(nodes []*localnet.Node) string {
	var list strings.Builder
	for i, node := range nodes {
		switch {
		case i == 0:
		case i == len(nodes)-1:
			list.WriteString(" and ")
		default:
			list.WriteString(", ")
		}
		fmt.Fprintf(&list, "%s (%s)", node.Name, node.Campus)
	}
	return list.String()
}
