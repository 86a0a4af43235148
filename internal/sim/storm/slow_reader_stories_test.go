package storm

import (
	"testing"

	"driftwood/internal/sim/whole"
)

// The home offers the blob while it is still fetching it, but soon has all of it. The rest of the time is the reader's own link's.
func TestACampussFirstReaderOfALargeBlobIsServedOnASlowLink(t *testing.T) {
	h := hallReading(t, 24<<20, 2, 1, whole.Spec{})
	h.students[0].LimitDownload(10 * oneMegabit)
	waiting := 1
	h.students[0].Get(h.blob, func(a whole.Answer) {
		if waiting--; a.Err != nil {
			t.Errorf("the get is refused after %v: %v", a.Wait, a.Err)
		}
	})
	h.awaitAnswers(&waiting)
}
