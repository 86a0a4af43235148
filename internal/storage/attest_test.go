package storage

import (
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
)

// A node without them would sign a second claim, for it knows of no first.
func TestOnlyANodeWithTheLabelsRecordsIsAWitness(t *testing.T) {
	b := newBench()
	founder, stranger, author := b.hosts[0], b.hosts[1], b.hosts[2]
	b.tap = func(from, _ *host, frame []byte) []byte {
		if from != author { // so that the founder alone has any history
			return nil
		}
		return frame
	}
	claim := blob.LabelFor(blob.ExclusivePrefix + "title").FirstKey(author.self.ID)
	for _, to := range []*host{founder, stranger} {
		author.env.Calls.Tell(b.now, to.self.Contact, rpc.Attest, rpc.Key(claim))
	}
	if b.run(budget.Beat); founder.signed != 1 || stranger.signed != 0 {
		t.Errorf("the founder has signed %d times, and the stranger %d", founder.signed, stranger.signed)
	}
}
