package catalogue

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
)

const (
	// batchAuthors is how many members must have posted to a batch before the next begins. So a few cannot lengthen the log.
	batchAuthors = 16
	// maxPostings bounds how often one announcement runs after a log that others keep moving on.
	maxPostings = 4
	// maxTail keeps whoever has missed the last checkpoint from reading years of the log.
	maxTail = 32
)

var errUnfolded = fmt.Errorf("%w: the catalogue has no recent checkpoint in reach", client.ErrRetryLater)

func batchLabel(number uint32) string { return fmt.Sprint("catalogue/log/", number) }

// A batch is one label of the log. Its Keys are the newest note of each author.
type batch struct {
	number uint32
	course.Listing
}

func (b batch) isFull() bool { return len(b.Keys) >= batchAuthors }

func (n network) batch(ctx context.Context, number uint32) batch {
	listing := course.ListAuthors(ctx, n.store, batchLabel(number))
	listing.Keys = slices.CompactFunc(listing.Keys, func(a, b blob.Key) bool { return a.Author() == b.Author() })
	return batch{number, listing}
}

// batchesFrom lists the log up to its first batch that is not full, or gives up after so many. Two follow a fresh checkpoint, so it goes by twos.
func (n network) batchesFrom(ctx context.Context, first uint32, limit int) (batches tail) {
	for number := first; len(batches) < limit; number += 2 {
		var pair [2]batch
		var beside sync.WaitGroup
		beside.Go(func() { pair[1] = n.batch(ctx, number+1) })
		pair[0] = n.batch(ctx, number)
		beside.Wait()
		for _, b := range pair {
			batches = append(batches, b)
			if !b.isFull() {
				return batches
			}
		}
	}
	return batches
}

// A tail is the batches that follow a checkpoint. It reaches the log's end unless its last is full.
type tail []batch

func (t tail) last() batch { return t[len(t)-1] }

// append posts a drawer's note to the end of the log, which is known to reach from.
//
// A batch is folded only after the next is full. So if the next is not full once the note is stored, every fold will list the note.
func (n network) append(ctx context.Context, from, version uint32, text []byte) error {
	for range maxPostings {
		open := n.batchesFrom(ctx, from, maxTail).last()
		switch {
		case open.isFull():
			return errUnfolded
		case !open.Final():
			return open.Err()
		}
		for _, own := range open.By(n.self) {
			version = max(version, own.Serial()+1)
		}
		if err := n.patient.PostNote(ctx, batchLabel(open.number), version, text); err != nil {
			return err
		}
		next := n.batch(ctx, open.number+1)
		switch {
		case !next.Final():
			return next.Err()
		case !next.isFull():
			return nil
		}
		from = next.number + 1
	}
	return fmt.Errorf("%w: too many others are adding to the catalogue", client.ErrRetryLater)
}
