package enrol

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"driftwood/client"
)

const (
	// SampleSize is enough that a newcomer seldom falls back on the members that all credentials name,
	// and few enough that one whose sample has long gone soon does.
	SampleSize = 4
	// DrawPatience is how long a newcomer waits for its sample. It makes do with what has come by then.
	DrawPatience = time.Second
	// Newcomers share PoolSize draws for DrawLife, so no crowd costs more than 32 lookups a second.
	PoolSize, DrawLife = 256, 8 * time.Second
	// namingsPerMinute is how many newcomers may be sent to one IP address. A member that lies in answer to
	// a lookup can name any address, and must not be able to point a crowd at it.
	namingsPerMinute = 40
)

// DrawThrough makes a Server.Draw that asks a node for the owner of a random key.
func DrawThrough(node *client.Client) func(context.Context) (netip.AddrPort, error) {
	return func(ctx context.Context) (netip.AddrPort, error) {
		route, err := node.Lookup(ctx, client.KeyOf(fmt.Append(nil, rand.Uint64())))
		if err != nil {
			return netip.AddrPort{}, err
		}
		return netip.ParseAddrPort(route.Owner.Addr)
	}
}

// sample takes nothing from the newcomer, nor from those before it.
func (s *Server) sample(ctx context.Context) (sample []netip.AddrPort) {
	ctx, cancel := context.WithTimeout(ctx, DrawPatience)
	defer cancel()
	var picked [SampleSize]netip.AddrPort
	var failures [SampleSize]error
	var picking sync.WaitGroup
	for i := range picked {
		picking.Go(func() { picked[i], failures[i] = s.pick(ctx) })
	}
	picking.Wait()
	if !slices.Contains(failures[:], nil) {
		s.Log.Warn("found no members for a newcomer, so it starts from --join: check the node at --api", "error", failures[0])
	}
	for i, addr := range picked {
		if failures[i] == nil && !slices.Contains(sample, addr) && s.named.take(s.Now(), addr.Addr().Unmap(), namingsPerMinute) {
			sample = append(sample, addr)
		}
	}
	return sample
}

// A draw is a member that was up at some moment.
type draw struct {
	addr netip.AddrPort
	at   time.Time
}

// pick takes the member at a random place in the pool, and draws another for that place if it is stale.
func (s *Server) pick(ctx context.Context) (netip.AddrPort, error) {
	place := &s.pool[rand.IntN(PoolSize)]
	if d := place.Load(); d != nil && s.Now().Sub(d.at).Abs() < DrawLife {
		return d.addr, nil
	}
	addr, err := s.Draw(ctx)
	if err == nil {
		place.Store(&draw{addr, s.Now()})
	}
	return addr, err
}

// quota counts how often each of some things has been used in this minute.
type quota[K comparable] struct {
	mu     sync.Mutex
	minute time.Time
	counts map[K]int
}

func (q *quota[K]) take(now time.Time, k K, limit int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now.Sub(q.minute).Abs() >= time.Minute {
		q.minute, q.counts = now, map[K]int{}
	}
	q.counts[k]++
	return q.counts[k] <= limit
}
