package dev

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/localnet"
)

// inTime is the promised wait for 99% of gets.
const inTime = 2 * time.Second

// reads sums up a batch of gets, each of one attempt.
type reads struct {
	waits  []time.Duration // of those that brought the right bytes, shortest first
	missed int
}

// readFor makes count gets through random nodes, one every gap whether or not the last has returned, as
// a class of students would. It fails if an answer breaks a promise.
func (p *playground) readFor(ctx context.Context, count int, gap time.Duration) (batch reads, broken error) {
	var (
		reading sync.WaitGroup
		mu      sync.Mutex
	)
	for i := 0; i < count && pause(ctx, gap) == nil && len(p.keys) > 0; i++ {
		reading.Go(func() {
			node, key, start := p.anyNode(), p.keys[i%len(p.keys)], time.Now()
			got, err := node.Client.Get(ctx, key)
			wait := time.Since(start)
			if err != nil && node.HasExited() {
				return // a reader whose own machine dies was promised nothing
			}
			p.waits.Add(api.NewWait(start, got.Hops, err))
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				batch.waits = append(batch.waits, wait)
			case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrWrongHash):
				broken = fmt.Errorf("%s gave a wrong answer for %s, which is a bug: %v", node.Name, key, err)
			default:
				batch.missed++
			}
		})
	}
	reading.Wait()
	slices.Sort(batch.waits)
	return batch, errors.Join(broken, context.Cause(ctx))
}

func (p *playground) anyNode() *localnet.Node {
	nodes := p.network.Nodes()
	if len(nodes) == 0 {
		return p.anchor
	}
	return nodes[rand.N(len(nodes))]
}

// within counts the waits of at most limit.
func (r reads) within(limit time.Duration) int {
	count, _ := slices.BinarySearch(r.waits, limit+1)
	return count
}

func (r reads) allInTime() bool { return r.missed == 0 && r.within(inTime) == len(r.waits) }

func (r reads) String() string {
	text := fmt.Sprintf("%d of %d gets verified within %v", r.within(inTime), len(r.waits)+r.missed, inTime)
	if len(r.waits) > 0 {
		text += fmt.Sprintf(": median %s, slowest %s", brief(r.waits[len(r.waits)/2]), brief(r.waits[len(r.waits)-1]))
	}
	if r.missed > 0 {
		text += fmt.Sprintf(", and %d told to retry", r.missed)
	}
	return text
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
