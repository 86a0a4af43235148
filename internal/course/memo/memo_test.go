package memo

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWeightIsBounded(t *testing.T) {
	table := New[int, int](10, time.Hour)
	for key := range 100 {
		table.Put(key, -key, 3)
		table.Put(key, key, 3) // replacing must not count twice
	}
	table.Put(100, 100, 11)
	if value, _ := table.Get(99); value != 99 || table.entries.Len() != 3 {
		t.Errorf("the last value is %d, among %d", value, table.entries.Len())
	}
}

func TestValuesExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New[string, bool](1, time.Minute)
		table.Put("a", true, 1)
		time.Sleep(time.Minute - time.Nanosecond)
		_, before := table.Get("a")
		time.Sleep(time.Nanosecond)
		if _, after := table.Get("a"); !before || after {
			t.Errorf("known before its time: %v, and after: %v", before, after)
		}
	})
}
