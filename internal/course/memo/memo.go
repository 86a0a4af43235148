// Package memo remembers answers for a while, within a bound on their total weight.
package memo

import (
	"sync"
	"time"
)

// Table is a cache that is safe for concurrent use. When it is full it forgets entries at random:
// a miss costs only a get, which the node's own cache is likely to answer.
type Table[K comparable, V any] struct {
	capacity int
	lifetime time.Duration

	mu      sync.Mutex
	entries map[K]entry[V]
	weight  int
}

type entry[V any] struct {
	value   V
	weight  int
	expires time.Time
}

// New returns a table that keeps each value for lifetime at most.
func New[K comparable, V any](capacity int, lifetime time.Duration) *Table[K, V] {
	return &Table[K, V]{capacity: capacity, lifetime: lifetime, entries: map[K]entry[V]{}}
}

// Get returns what Put was last given for key, if the table still has it.
func (t *Table[K, V]) Get(key K) (value V, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e, ok := t.entries[key]
	if !ok || !time.Now().Before(e.expires) {
		return value, false
	}
	return e.value, true
}

// Put remembers value, unless it alone outweighs the table.
func (t *Table[K, V]) Put(key K, value V, weight int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forget(key)
	if weight > t.capacity {
		return
	}
	for victim := range t.entries {
		if t.weight+weight <= t.capacity {
			break
		}
		t.forget(victim)
	}
	t.entries[key] = entry[V]{value, weight, time.Now().Add(t.lifetime)}
	t.weight += weight
}

// Forget drops what the table has for key.
func (t *Table[K, V]) Forget(key K) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forget(key)
}

func (t *Table[K, V]) forget(key K) {
	t.weight -= t.entries[key].weight
	delete(t.entries, key)
}
