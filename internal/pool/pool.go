// Package pool reuses the buffers that bodies pass through.
//
// A sync.Pool may drop what it is given, and keeps a stock for each processor. At gigabytes a second that is
// much garbage. These pools drop nothing that is still in demand, so a process has no more buffers than it has lately
// used at once, and their users bound that.
package pool

import (
	"slices"
	"sync"
	"time"
)

// keepFor is how long a buffer may lie unused.
const keepFor = 5 * time.Second

// Of holds spare values of one type. The zero value is ready, and safe for concurrent use.
type Of[T any] struct {
	mu       sync.Mutex
	spare    []*T // the last is the likeliest to be in a processor's cache
	unused   int  // how many of the first have lain there since the last trim
	trimming bool
}

// Get returns a value as it was Put, or a new one.
func (p *Of[T]) Get() *T {
	if value := p.pop(); value != nil {
		return value
	}
	return new(T)
}

func (p *Of[T]) pop() (value *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.spare) - 1; last >= 0 {
		value, p.spare[last] = p.spare[last], nil
		p.spare, p.unused = p.spare[:last], min(p.unused, last)
	}
	return value
}

// Put hands a value on to the next user.
func (p *Of[T]) Put(value *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spare = append(p.spare, value)
	if !p.trimming {
		p.trimming = true
		time.AfterFunc(keepFor, p.trim)
	}
}

func (p *Of[T]) trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spare = slices.Delete(p.spare, 0, p.unused)
	p.unused, p.trimming = len(p.spare), len(p.spare) > 0
	if p.trimming {
		time.AfterFunc(keepFor, p.trim)
	}
}
