package cache

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

const size = 4096

func open(t *testing.T, fsys vfs.FS, limits disk.Limits) *Cache {
	t.Helper()
	bodies, _ := spool.Open(fsys, 1<<20, disk.Limits{})
	c, err := Open(fsys, bodies, limits)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// A test's blob is one letter, repeated.
func bytesOf(letter byte) []byte { return bytes.Repeat([]byte{letter}, size) }

func add(c *Cache, letters string) (err error) {
	for _, letter := range []byte(letters) {
		w, _ := c.spool.Create(size)
		w.Write(bytesOf(letter))
		body, _ := w.Finish()
		err = errors.Join(err, c.Add(body.Sum(), body), body.Close())
	}
	return err
}

// read returns those of the letters that the cache serves, and fails the test for wrong bytes.
func read(t *testing.T, c *Cache, letters string) (found string) {
	for _, letter := range []byte(letters) {
		if body, err := c.Get(blob.KeyOf(bytesOf(letter))); err == nil {
			var data bytes.Buffer
			if body.WriteTo(&data); !bytes.Equal(data.Bytes(), bytesOf(letter)) {
				t.Fatalf("wrong bytes for %c", letter)
			}
			body.Close()
			found += string(letter)
		}
	}
	return found
}

func TestTheLeastRecentlyReadGoesFirst(t *testing.T) {
	c := open(t, vfs.NewMem(1<<20), disk.Limits{Size: 3 * size})
	add(c, "abc")
	read(t, c, "a")
	add(c, "d")
	if found := read(t, c, "abcd"); found != "acd" {
		t.Errorf("kept %q", found)
	}
}

func TestACacheTooSmallRefuses(t *testing.T) {
	if err := add(open(t, vfs.NewMem(1<<20), disk.Limits{}), "a"); !errors.Is(err, disk.ErrFull) {
		t.Errorf("add = %v", err)
	}
}

func TestItShrinksToALowerLimitAndToTheFloor(t *testing.T) {
	mem := vfs.NewMem(10 * size)
	add(open(t, mem, disk.Limits{Size: 6 * size}), "abcdef")
	c := open(t, mem, disk.Limits{Size: 4 * size, Floor: 4 * size})
	if free, _ := mem.Free(dir); free != 6*size || len(read(t, c, "abcdef")) != 4 {
		t.Errorf("under a lower limit it kept %q, with %d bytes free", read(t, c, "abcdef"), free)
	}
	vfs.WriteFile(mem, "the owner's", make([]byte, 4*size))
	add(c, "g")
	if free, _ := mem.Free(dir); free != 4*size || read(t, c, "g") != "g" {
		t.Errorf("on a crowded disk it left %d bytes free", free)
	}
}

func TestAnIdleCacheGivesACrowdedDiskItsFloorBack(t *testing.T) {
	mem := vfs.NewMem(10 * size)
	c := open(t, mem, disk.Limits{Size: 6 * size, Floor: 4 * size})
	add(c, "abcdef")
	vfs.WriteFile(mem, "the owner's", make([]byte, 3*size))
	if err := c.Resize(c.Limit()); err != nil {
		t.Fatal(err)
	}
	if found := read(t, c, "abcdef"); found != "def" {
		t.Errorf("kept %q", found)
	}
}

func TestAFaultAtEveryOperationCostsOnlyCopies(t *testing.T) {
	for at, reached := 0, true; reached; at++ {
		mem := vfs.NewMem(1 << 20)
		c := open(t, mem, disk.Limits{Size: 2 * size})
		mem.SyncDir(".")
		reached = false
		mem.Inject(vfs.FailAt(at, false, &reached))
		add(c, "abc")
		read(t, c, "abc")
		for seed := range uint64(10) {
			after := open(t, mem.Crash(rand.New(rand.NewPCG(seed, 0))), disk.Limits{Size: c.Limit()})
			found := read(t, after, "abc")
			if copies, _ := after.Usage(); copies != len(found) {
				t.Fatalf("fault at %d: %d copies are listed after reading, but only %q are sound", at, copies, found)
			}
		}
	}
}

func TestOnlyAFullCacheTurnsAFloodOfSmallCopiesAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := open(t, vfs.NewMem(1<<30), disk.Limits{Size: 2 * size})
		welcomed := func(size int64) (count int) {
			for range 2 * turnoverBurst {
				if c.Welcomes(size) {
					count++
				}
			}
			return count
		}
		withRoom := welcomed(size)
		if err := add(c, "ab"); err != nil {
			t.Fatal(err)
		}
		if full, large := welcomed(size), welcomed(smallCopy+1); withRoom != 2*turnoverBurst || full != turnoverBurst || large != 2*turnoverBurst {
			t.Errorf("it welcomed %d with room, %d when full, and then %d large ones", withRoom, full, large)
		}
	})
}

func TestAFullCacheReusesOnlyFilesThatNobodyReads(t *testing.T) {
	const large = 2 << 20 // more than the spool's memory, so a body stays in its file
	mem := vfs.NewMem(1 << 30)
	c := open(t, mem, disk.Limits{Size: large + size})
	source := spool.ForLoading(mem, blob.MaxSize)
	check := func(body *spool.Body) {
		t.Helper()
		hasher := blob.NewHasher()
		if _, err := body.WriteTo(hasher); err != nil || hasher.Key() != body.Sum() {
			t.Fatalf("a copy has changed: %v", err)
		}
	}
	swap := func(letter byte, size int) *spool.Body {
		t.Helper()
		w, _ := source.Create(int64(size))
		w.Write(bytes.Repeat([]byte{letter}, size))
		fresh, _ := w.Finish()
		defer fresh.Close()
		added := c.Add(fresh.Sum(), fresh)
		body, err := c.Get(fresh.Sum())
		if err = errors.Join(added, err); err != nil {
			t.Fatalf("%c: %v", letter, err)
		}
		check(body)
		return body
	}
	held := swap('a', large)
	swap('b', large).Close()
	check(held)
	held.Close()

	mem.Inject(vfs.FailEvery(vfs.OpRemove))
	swap('c', large+100).Close()
	swap('d', large-size).Close()
	if free, _ := mem.Free(dir); free != 1<<30-(large-size) {
		t.Errorf("%d bytes are on the disk", 1<<30-free)
	}
}

// slowListing takes a spinning disk's time over each name.
type slowListing struct{ vfs.FS }

func (s slowListing) List(dir string, visit func(string)) error {
	return s.FS.List(dir, func(name string) {
		time.Sleep(300 * time.Microsecond)
		visit(name)
	})
}

func TestALargeCacheOnASlowDiskIsListedAfterTheStartAndLosesNothingMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copies = 10_000
		mem := vfs.NewMem(1 << 30)
		_ = mem.Mkdir(dir)
		for i := range copies {
			_, _ = mem.Create(entry{blob.Key{byte(i), byte(i >> 8)}, size}.fileName())
		}
		began := time.Now()
		c := open(t, slowListing{mem}, disk.Limits{Size: copies * size})
		if took := time.Since(began); took > time.Second {
			t.Errorf("it has held the start up for %v", took)
		}
		_, seen := c.Usage()
		if c.Resize(seen/2) != nil || !errors.Is(add(c, "a"), disk.ErrFull) {
			t.Error("it has taken a copy without knowing its own size")
		}
		c.ListRest()
		time.Sleep(time.Minute)
		if err := add(c, "a"); err != nil || read(t, c, "a") != "a" {
			t.Errorf("once it is listed: %v", err)
		}
		if found, _ := c.Usage(); found != copies {
			t.Errorf("it has %d copies", found)
		}
	})
}
