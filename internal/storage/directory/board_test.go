package directory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/upkeep"
)

// boardsOf lists the places on the ring that some work looks up.
func boardsOf(work func(*Directory)) (places []ring.ID) {
	o := viewless{overlay{answer: func(target ring.ID) []peer.Info {
		places = append(places, target)
		return nil
	}}}
	work(&Directory{Env: &env.Env{Overlay: o, Calls: rpc.NewEndpoint(rpc.Config{Ceiling: new(upkeep.Ceiling)})}})
	return slices.DeleteFunc(places, func(place ring.ID) bool { return partition.At(place).Start() != place })
}

type viewless struct{ overlay }

func (viewless) Keepers() peer.Keepers { return peer.Keepers{} }

func TestAReaderAsksABoardThatEachPosterOfItsPartitionUses(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		length := 1 + dice.IntN(1<<dice.IntN(17))
		first := dice.IntN(partition.Everything.Len() - length + 1)
		span, p := partition.Span{First: partition.ID(first), Last: partition.ID(first + length - 1)}, partition.ID(first+dice.IntN(length))
		posted := boardsOf(func(d *Directory) { d.Post(0, []partition.Span{span}) })
		read := boardsOf(func(d *Directory) { d.Posters(0, p, partition.Everything.Len(), dice.IntN(10), nil) })
		if len(posted) > maxBlocks*boardsEach || !slices.ContainsFunc(posted, func(place ring.ID) bool { return slices.Contains(read, place) }) {
			t.Fatalf("%v is posted at %v, and %v is sought at %v", span, posted, p, read)
		}
	}
}

func TestABoardNamesOnlyThoseWhoLatelyPostedThePartition(t *testing.T) {
	d := &Directory{Env: &env.Env{Rand: rand.New(rand.NewPCG(1, 2))}}
	post := func(now peer.Time, id ring.ID, first, last partition.ID) {
		d.servePost(now, peer.Identity{Contact: peer.Contact{ID: id}}, spanMessage{partition.Span{First: first, Last: last}}, func(peer.Time, rpc.Message) {})
	}
	post(0, 1, 0, 100)
	post(noticeLife, 2, 0, 100)
	for range 2 * maxNotices { // one poster has one place
		post(noticeLife, 3, 101, 200)
	}
	for range 20 {
		d.servePoster(noticeLife, peer.Identity{}, spanMessage{partition.Span{First: 50, Last: 50}}, func(_ peer.Time, reply rpc.Message) {
			if named := reply.(rpc.Contacts); len(named) != 1 || named[0].ID != 2 {
				t.Fatalf("it names %v", named)
			}
		})
	}
}
