package lru

import "testing"

func held(c *Cache[rune, int]) (keys string) {
	for _, key := range "abcd" {
		if _, ok := c.Peek(key); ok {
			keys += string(key)
		}
	}
	return keys
}

func TestWhatWasUsedLeastRecentlyGoesFirst(t *testing.T) {
	var c Cache[rune, int]
	for i, key := range "abc" {
		c.Put(key, i, 3)
	}
	c.Get('a')
	c.Peek('b')
	c.Put('d', 3, 3)
	if value, _ := c.Get('c'); held(&c) != "acd" || value != 2 || c.Len() != 3 {
		t.Errorf("it holds %q, and c is %d", held(&c), value)
	}
}

func TestTheTotalWeightIsBounded(t *testing.T) {
	var c Cache[rune, int]
	for _, step := range []struct {
		key    rune
		weight int
		want   string
	}{
		{'a', 4, "a"}, {'a', 4, "a"}, {'b', 3, "ab"}, {'c', 3, "abc"}, // replacing does not count twice
		{'d', 6, "cd"}, {'c', 11, "d"}, {'a', 4, "ad"}, {'a', 5, "a"},
	} {
		if c.PutWeighted(step.key, 0, step.weight, 10); held(&c) != step.want {
			t.Fatalf("after %c of weight %d it holds %q, want %q", step.key, step.weight, held(&c), step.want)
		}
	}
}
