package dev

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/internal/localnet"
)

const (
	// A trickle of gets keeps the waits current, and is summed up twice a minute.
	trickleGap   = 500 * time.Millisecond
	trickleReads = 60
)

// live runs until ctx ends or a promise is broken.
func (p *playground) live(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.trickle(ctx) })
	tasks.Go(func() error { return p.churn(ctx) })
	go p.serveControl(ctx)
	return tasks.Wait()
}

func (p *playground) trickle(ctx context.Context) error {
	for {
		batch, err := p.readFor(ctx, trickleReads, trickleGap)
		if err != nil {
			return err
		}
		if len(p.keys) > 0 {
			p.event("%d nodes; %v", len(p.network.Nodes()), batch)
		} else if err := pause(ctx, trickleReads*trickleGap); err != nil {
			return err
		}
		for _, node := range p.network.Crashed() {
			p.warn("%s exited by itself: see %s", node.Name, node.LogFile())
			p.network.Kill(node)
		}
	}
}

// churn replaces the tour's victims, and from then on laptops, evenly spaced in time.
func (p *playground) churn(ctx context.Context) error {
	for len(p.network.Nodes()) < p.Nodes {
		if err := p.welcome(ctx); err != nil {
			return err
		}
	}
	for p.Churn > 0 {
		if err := pause(ctx, time.Duration(float64(time.Minute)*100/(p.Churn*float64(p.Nodes)))); err != nil {
			return err
		}
		laptops := slices.DeleteFunc(p.network.Nodes(), func(node *localnet.Node) bool { return node.AlwaysOn })
		if len(laptops) == 0 {
			continue
		}
		if err := p.banish(laptops[rand.N(len(laptops))]); err != nil {
			return err
		}
		if err := p.welcome(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (p *playground) welcome(ctx context.Context) error {
	node, err := p.recruit(ctx)
	if err == nil {
		p.event("%s (%s) arrives", node.Name, node.Campus)
	}
	return err
}

func (p *playground) banish(node *localnet.Node) error {
	err := p.destroy(node)
	if err == nil {
		p.event("%s (%s) vanishes", node.Name, node.Campus)
	}
	return err
}
