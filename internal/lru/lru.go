// Package lru is the bounded cache of all packages: when it is full, what was used least recently is forgotten.
//
// It gives golang-lru a usable zero value and entries of different weights. It reads no clock and follows no map's
// order, so pure packages may use it. It is not safe for concurrent use.
package lru

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache maps keys to values. The zero Cache is empty. Its owner gives the limit with each put.
type Cache[K comparable, V any] struct {
	entries *simplelru.LRU[K, entry[V]]
	weight  int
}

type entry[V any] struct {
	value  V
	weight int
}

func (c *Cache[K, V]) all() *simplelru.LRU[K, entry[V]] {
	if c.entries == nil {
		c.entries, _ = simplelru.NewLRU[K, entry[V]](math.MaxInt, nil) // it fails only for a size below one
	}
	return c.entries
}

// Get returns a key's value, which counts as a use.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	e, ok := c.all().Get(key)
	return e.value, ok
}

// Peek is Get that does not count as a use.
func (c *Cache[K, V]) Peek(key K) (V, bool) {
	e, ok := c.all().Peek(key)
	return e.value, ok
}

// Put sets a key's value, and keeps up to limit entries.
func (c *Cache[K, V]) Put(key K, value V, limit int) { c.PutWeighted(key, value, 1, limit) }

// PutWeighted is Put with a limit on the total weight. A value that alone is over it displaces only the key's own.
func (c *Cache[K, V]) PutWeighted(key K, value V, weight, limit int) {
	if weight > limit {
		c.Remove(key)
		return
	}
	old, _ := c.all().Peek(key)
	c.entries.Add(key, entry[V]{value, weight})
	for c.weight += weight - old.weight; c.weight > limit; c.weight -= old.weight {
		_, old, _ = c.entries.RemoveOldest()
	}
}

// Remove forgets a key.
func (c *Cache[K, V]) Remove(key K) {
	old, _ := c.all().Peek(key)
	c.entries.Remove(key)
	c.weight -= old.weight
}

// Len is how many entries there are.
func (c *Cache[K, V]) Len() int { return c.all().Len() }
