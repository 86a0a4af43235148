package storage

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/placement"
)

// hold gives some hosts a blob, and tells them of each other.
func (b *bench) hold(key blob.Key, holders ...*host) {
	for _, h := range holders {
		h.store[key] = true
		h.Inventory.Add(key)
		for _, other := range holders {
			h.partners.Add(b.now, key, other.Self())
		}
	}
}

// silence cuts some more hosts off.
func (b *bench) silence(dead ...*host) {
	tap := b.tap
	b.tap = func(from, to *host, frame []byte) []byte {
		if slices.Contains(dead, from) || slices.Contains(dead, to) {
			return nil
		}
		return tap(from, to, frame)
	}
}

// fullLink is a host whose clients leave spare copies next to nothing.
type fullLink struct {
	*host
	begun *[]env.Purpose
}

func (l fullLink) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	*l.begun = append(*l.begun, purpose)
	if purpose == env.ForSpareCopy {
		return l
	}
	return l.host.Fetch(key, size, purpose, first, done)
}

func (l fullLink) Size(blob.Key) int64 { return blob.MaxSize }
func (l fullLink) Received() int64     { return int64(l.now / time.Second) }

func (b *bench) fillLinks() (begun *[]env.Purpose) {
	begun = new([]env.Purpose)
	for _, h := range b.hosts {
		h.env.Bodies = fullLink{h, begun}
	}
	return begun
}

func TestTheTransportIsToldHowUrgentEachCopyIs(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	begun := b.fillLinks()
	b.hold(blob.KeyOf(nil), b.hosts[0])
	b.run(10 * time.Second)
	if want := []env.Purpose{env.ForLastCopy, env.ForThirdCopy, env.ForSpareCopy}; !slices.Equal(*begun, want) {
		t.Errorf("the copies were fetched for %v, want %v", *begun, want)
	}
}

// Among four machines, the one that is fetching the spare copy is also the only one that can take the third.
func TestABlobThatComesToBeAtRiskDoesNotWaitForItsSpareCopy(t *testing.T) {
	for _, machines := range []int{4, 5} {
		for dead := range placement.SafeCopies {
			b, key := benchOf(machines, machines), blob.KeyOf(nil)
			b.run(10 * time.Second)
			begun := b.fillLinks()
			b.hold(key, b.hosts[:placement.SafeCopies]...)
			b.run(5 * time.Second)
			if len(*begun) != 1 {
				t.Fatalf("%d copies are under way", len(*begun))
			}
			b.silence(b.hosts[dead])
			b.run(40 * time.Second) // a heartbeat's gap, and a little more
			if live := copiesOn(b.hosts, key) - 1; live < placement.SafeCopies {
				t.Errorf("after the death of holder %d among %d machines, the blob has %d copies", dead, machines, live)
			}
		}
	}
}

func TestThirdCopiesDoNotGoOneByOneAfterFiveCrashes(t *testing.T) { loseAllButThree(t, benchOf(8, 8)) }

// flowing is a link that brings a body 256 KiB each second, until some time.
type flowing struct {
	fullLink
	until peer.Time
}

func (l flowing) Received() int64 { return int64(min(l.now, l.until)/time.Second) << 18 }

func (l flowing) Fetch(_ blob.Key, _ int64, purpose env.Purpose, _ env.Source, _ func(peer.Time, env.Fetched)) env.Transfer {
	*l.begun = append(*l.begun, purpose)
	return l
}

func TestAKeeperFetchesNoLectureTwiceWhileItFlows(t *testing.T) {
	const flowsUntil = 3 * time.Minute
	b := newBench()
	b.run(10 * time.Second)
	keeper, begun := b.hosts[0], new([]env.Purpose)
	keeper.env.Bodies = flowing{fullLink{keeper, begun}, flowsUntil}
	for _, holder := range b.hosts[1:3] {
		r := intake.Request{Key: blob.KeyOf(nil), Size: blob.MaxSize, Reason: placement.Urgent, Ticket: []byte{1}}
		holder.env.Calls.Tell(b.now, keeper.self.Contact, rpc.Copy, intake.Requests{r})
	}
	b.run(flowsUntil - b.now)
	if len(*begun) != 1 {
		t.Errorf("%d transfers began while the first was flowing", len(*begun))
	}
	b.run(time.Minute)
	if len(*begun) != 2 {
		t.Errorf("%d transfers have begun a minute after the first has stalled", len(*begun))
	}
}
