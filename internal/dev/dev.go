// Package dev is `driftwood dev`: a whole network on one machine, which shows the main job once and then
// stays up, under churn, to be played with.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet"
)

const (
	// labEvery makes one node in four an always-on lab machine; the rest are laptops.
	labEvery = 4
	// patience bounds each wait of the tour. The promise for the ring is 40 rounds of at most 2 s.
	patience = 2 * time.Minute
	// anchorName is the node that serves Config.API, and is never killed.
	anchorName = "lab-1"
)

// campuses are few enough that nodes share them, and enough that four copies need not.
var campuses = []string{"harbour", "dunes", "estuary", "headland", "lagoon", "reef"}

// Config describes the network.
type Config struct {
	Program string  // the driftwood executable
	Nodes   int     // how many to keep running
	API     string  // where the first node serves clients
	Dir     string  // empty for a temporary folder
	Churn   float64 // the percentage of nodes that is replaced each minute
	Out     io.Writer
	Colour  bool
}

type playground struct {
	Config
	*printer
	network *localnet.Network
	anchor  *localnet.Node
	keys    []string // of the blobs that the tour has put
	waits   api.Waits

	control net.Listener
	secret  string

	// changing keeps the churn and the web page from making and removing folders at once.
	changing sync.Mutex
	named    int // the number in the last name that was given out
}

// Run starts the network and runs it until ctx ends, which is no error.
func Run(ctx context.Context, config Config) (err error) {
	p := &playground{Config: config, printer: &printer{out: config.Out, colour: config.Colour}}
	if p.Dir == "" {
		if p.Dir, err = os.MkdirTemp("", "driftwood-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(p.Dir)
	}
	if p.network, err = localnet.Open(ctx, p.Program, p.Dir); err != nil {
		return err
	}
	err = p.run(ctx)
	p.network.Close()
	if ctx.Err() == nil {
		return err
	}
	p.line("\nEvery node has stopped.")
	return nil
}

func (p *playground) run(ctx context.Context) error {
	controlURL, err := p.listenForControl()
	if err != nil {
		return err
	}
	defer p.control.Close()
	if err := p.found(ctx, controlURL); err != nil {
		return err
	}
	if err := p.tour(ctx); err != nil {
		return err
	}
	if err := p.showRestricted(ctx); err != nil && ctx.Err() == nil {
		p.warn("That has failed: %v", err)
	}
	p.invite()
	return p.live(ctx)
}

// found starts the nodes that Dir has from an earlier run, and as many new ones as are missing.
func (p *playground) found(ctx context.Context, controlURL string) error {
	specs, err := p.network.Saved()
	if err != nil {
		return fmt.Errorf("%s is not as `driftwood dev` left it, so name an empty --dir: %w", p.Dir, err)
	}
	for len(specs) < p.Nodes {
		specs = append(specs, p.newSpec(specs))
	}
	first := slices.IndexFunc(specs, func(spec localnet.Spec) bool { return spec.Name == anchorName })
	if first < 0 {
		return fmt.Errorf("%s has lost its node %s, so name an empty --dir", p.Dir, anchorName)
	}
	p.heading("Starting %d nodes, each a process of its own, in %s", len(specs), p.Dir)

	start := time.Now()
	specs[first].API, specs[first].Env = p.API, []string{"DRIFTWOOD_DEV_CONTROL=" + controlURL}
	if p.anchor, err = p.network.Add(ctx, specs[first]); err != nil {
		return err
	}
	for _, spec := range slices.Delete(specs, first, first+1) {
		if _, err := p.network.Add(ctx, spec); err != nil {
			return err
		}
	}
	if err := p.awaitRing(ctx); err != nil {
		return err
	}
	p.done("Gossip alone sorted them into one ring in %s.", since(start))
	status, err := p.anchor.Client.Status(ctx)
	if err != nil {
		return err
	}
	if len(status.StandingVouches) == 0 { // it keeps the disks itself, and restores none
		if err := p.network.Vouch(ctx, p.anchor, "--standing"); err != nil {
			return err
		}
	}
	return p.network.WriteOffDestroyed(ctx, p.anchor)
}

// newSpec describes a node to join taken: a lab machine if they are short, under a name that none has.
func (p *playground) newSpec(taken []localnet.Spec) localnet.Spec {
	labs := slices.DeleteFunc(slices.Clone(taken), func(spec localnet.Spec) bool { return !spec.AlwaysOn })
	kind, spec := "laptop", localnet.Spec{AlwaysOn: len(labs)*labEvery <= len(taken)}
	if spec.AlwaysOn {
		kind = "lab"
	}
	for spec.Name == "" || slices.ContainsFunc(taken, func(other localnet.Spec) bool { return other.Name == spec.Name }) {
		p.named++
		spec.Name = fmt.Sprint(kind, "-", p.named)
	}
	crowd := map[string]int{} // the survivors of two crashes are no quorum if they are all on one campus
	for _, other := range taken {
		if crowd[other.Campus]++; spec.AlwaysOn && other.AlwaysOn {
			crowd[other.Campus] += len(taken)
		}
	}
	spec.Campus = slices.MinFunc(campuses[:], func(a, b string) int { return crowd[a] - crowd[b] })
	return spec
}

// recruit starts a node that the network has never seen.
func (p *playground) recruit(ctx context.Context) (*localnet.Node, error) {
	p.changing.Lock()
	defer p.changing.Unlock()
	taken, err := p.network.Saved()
	if err != nil {
		return nil, err
	}
	return p.network.Add(ctx, p.newSpec(taken))
}

// destroy kills a node for good, disk and all.
func (p *playground) destroy(node *localnet.Node) error {
	if node == p.anchor {
		return api.Errorf(client.ErrForbidden, "%s serves the API, so choose another node", node.Name)
	}
	p.changing.Lock()
	defer p.changing.Unlock()
	return p.network.Destroy(node)
}

func (p *playground) awaitRing(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("no correct ring formed: try fewer --nodes"))
	defer cancel()
	return p.network.AwaitRing(ctx)
}

func (p *playground) invite() {
	p.heading("The network is yours until Ctrl-C. Try:")
	if len(p.keys) > 0 {
		p.command("curl %s", p.anchor.Client.URL("/v1/blobs/"+p.keys[0]))
	}
	p.command("curl --data-binary 'my first blob' %s", p.anchor.Client.URL("/v1/blobs"))
	p.heading("Watch the ring, kill nodes and publish files at")
	p.command("%s", p.anchor.Client.URL("/#/network"))
	p.line("")
}
