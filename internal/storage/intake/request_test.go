package intake

import (
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// Earlier programs speak the same version of the link. To them 7 is a put, and anything above it is malformed.
func TestAnOlderKeeperCanReadTheReasonOfARequest(t *testing.T) {
	known.Issue(t, "an older keeper drops")
	const olderPut = 7
	for _, request := range []Request{{Reason: placement.Put}, {Reason: placement.Critical, Hurry: true}} {
		var w wire.Writer
		request.Write(&w)
		r := wire.NewReader(w)
		r.Raw(len(blob.Key{}))
		r.Uvarint() // the size
		if reason := r.U8(); reason > olderPut {
			t.Errorf("an older keeper drops a request with the reason %d", reason)
		}
	}
}
