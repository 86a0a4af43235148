// Package memo remembers answers for a while, within a bound on their total weight.
package memo

import (
	"sync"
	"time"

	"driftwood/internal/lru"
)

// Table is a cache that is safe for concurrent use. When it is full it forgets what was used least recently.
type Table[K comparable, V any] struct {
	capacity int
	lifetime time.Duration

	mu      sync.Mutex
	entries lru.Cache[K, entry[V]]
}

type entry[V any] struct {
	value   V
	expires time.Time
}

// New returns a table that keeps each value for lifetime at most.
func New[K comparable, V any](capacity int, lifetime time.Duration) *Table[K, V] {
	return &Table[K, V]{capacity: capacity, lifetime: lifetime}
}

// Get returns what Put was last given for key, if the table still has it.
func (t *Table[K, V]) Get(key K) (value V, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e, ok := t.entries.Get(key)
	if !ok || !time.Now().Before(e.expires) {
		return value, false
	}
	return e.value, true
}

// Put remembers value, unless it alone outweighs the table.
func (t *Table[K, V]) Put(key K, value V, weight int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries.PutWeighted(key, entry[V]{value, time.Now().Add(t.lifetime)}, weight, t.capacity)
}

// Forget drops what the table has for key.
func (t *Table[K, V]) Forget(key K) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries.Remove(key)
}
