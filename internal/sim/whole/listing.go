package whole

import (
	"errors"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// List has a running node list a label, which has no notes here. It fails unless a quorum proves that.
func (m *Machine) List(label string, done func(Answer)) {
	first := blob.LabelFor(label).FirstKey(0)
	p, answer := m.Process, m.call("listing", &Blob{Key: first}, done)
	p.accept(func(now peer.Time) {
		p.Storage.Blobs.Notes(now, first, func(_ peer.Time, _ []blob.Key, complete bool, err error) {
			if err == nil && !complete {
				err = errors.New("no quorum has answered")
			}
			answer(Answer{Err: err})
		})
	})
}
