package storage

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
)

// A node without them is no keeper of the label. And one that has them cannot tell, alone, that a title is free.
func TestOnlyANodeWithTheLabelsRecordsIsAWitness(t *testing.T) {
	b := newBench()
	founder, stranger, author := b.hosts[0], b.hosts[1], b.hosts[2]
	b.tap = func(from, _ *host, frame []byte) []byte {
		if from != author { // so that the founder alone has any history
			return nil
		}
		return frame
	}
	for i, label := range []string{"editions", blob.ExclusivePrefix + "title"} { // of which the founder signs only the first
		for _, to := range []*host{founder, stranger} {
			author.env.Calls.Tell(b.now, to.self.Contact, rpc.Attest, rpc.Key(blob.LabelFor(label).FirstKey(author.self.ID)))
		}
		if b.run([]time.Duration{budget.Beat, budget.Call}[i]); founder.signed != 1 || stranger.signed != 0 {
			t.Errorf("after %s the founder has signed %d times, and the stranger %d", label, founder.signed, stranger.signed)
		}
	}
}
