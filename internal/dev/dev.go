// Package dev is `driftwood dev`: a whole network on one machine, which shows the main job once and then
// stays up, under churn, to be played with.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"driftwood/client"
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

	mu    sync.Mutex
	named int // the number in the last name that was given out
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
	if err := p.found(ctx); err != nil {
		return err
	}
	if err := p.tour(ctx); err != nil {
		return err
	}
	p.invite()
	return p.live(ctx)
}

// found starts the nodes that Dir has from an earlier run, and as many new ones as are missing.
func (p *playground) found(ctx context.Context) error {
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
	specs[first].API = p.API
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
	return nil
}

// newSpec describes a node under a name that none of taken has.
func (p *playground) newSpec(taken []localnet.Spec) localnet.Spec {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		p.named++
		spec := localnet.Spec{Name: fmt.Sprint("laptop-", p.named), Campus: campuses[(p.named+p.named/labEvery)%len(campuses)]}
		if p.named%labEvery == 1 {
			spec.Name, spec.AlwaysOn = fmt.Sprint("lab-", p.named), true
		}
		if !slices.ContainsFunc(taken, func(other localnet.Spec) bool { return other.Name == spec.Name }) {
			return spec
		}
	}
}

// recruit starts a node that the network has never seen.
func (p *playground) recruit(ctx context.Context) (*localnet.Node, error) {
	taken, err := p.network.Saved()
	if err != nil {
		return nil, err
	}
	return p.network.Add(ctx, p.newSpec(taken))
}

// destroy kills a node for good, disk and all.
func (p *playground) destroy(node *localnet.Node) error {
	if node == p.anchor {
		return fmt.Errorf("%w: %s serves the API, so choose another node", client.ErrForbidden, node.Name)
	}
	p.network.Kill(node)
	return os.RemoveAll(node.Dir)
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
	p.command("curl %s", p.anchor.Client.URL("/v1/status"))
	p.line("")
}
