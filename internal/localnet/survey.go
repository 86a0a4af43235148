package localnet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"driftwood/client"
)

const (
	// surveyTimeout keeps one stalled node from holding up the picture of the rest.
	surveyTimeout = 2 * time.Second
	// pollInterval is well under a gossip round.
	pollInterval = 200 * time.Millisecond
)

// Report is what one node said in a survey.
type Report struct {
	Node   *Node
	Status client.Status // zero if it did not answer
	Right  bool          // it is ready, and its first successor is the next running node, leaving aside those that joined from outside
}

// Survey asks every running node for its status, and returns the answers in ring order.
func (n *Network) Survey(ctx context.Context) []Report {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()

	nodes := n.Nodes()
	reports := make([]Report, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			status, _ := node.Client.Status(ctx)
			successor := node.ID // a node that is alone may list nobody
			if at := slices.IndexFunc(status.Successors, n.hasRun); at >= 0 {
				successor = status.Successors[at].ID
			}
			reports[i] = Report{node, status, status.Ready && successor == nodes[(i+1)%len(nodes)].ID}
		})
	}
	asking.Wait()
	return reports
}

func (n *Network) hasRun(peer client.Peer) bool {
	_, started := n.started.Load(peer.ID)
	_, err := os.Stat(filepath.Join(n.dir, destroyedDir, peer.ID)) // in an earlier run
	return started || err == nil
}

// AwaitRing returns once the running nodes are all ready and form one correct ring.
func (n *Network) AwaitRing(ctx context.Context) error {
	return Poll(ctx, func() error {
		for _, report := range n.Survey(ctx) {
			if !report.Right {
				return fmt.Errorf("%s is not ready, or has the wrong successor", report.Node.Name)
			}
		}
		return nil
	})
}

// Poll calls check until it returns nil. If ctx ends first, the error has check's last complaint.
func Poll(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-time.After(pollInterval):
		}
	}
}
