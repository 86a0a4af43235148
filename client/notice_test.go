package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALongWaitIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for patience, want := range map[time.Duration]error{10 * time.Second: nil, time.Minute: ErrLost} {
			var got error
			ctx := WithWaitNotice(t.Context(), func(refusal error) { got = refusal })
			Retry(ctx, patience, func() (int, error) { return 0, ErrLost })
			if got != want {
				t.Errorf("in %v it reports %v", patience, got)
			}
		}
	})
}
