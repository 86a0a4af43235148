package pinned

import (
	"errors"
	"testing"

	"driftwood/internal/disk/vfs"
)

func TestASetThatWasAbandonedIsNotCarriedAgain(t *testing.T) {
	beneath, disk := vfs.NewMem(1<<30), vfs.NewMem(1<<30)
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	carry := func() []*Set {
		must(Carry(beneath, disk, func(_, other []byte) bool { return other == nil }))
		_, sets, err := Open(disk)
		must(err)
		return sets
	}
	folder, _, err := Open(beneath)
	must(err)
	set, err := folder.Create("algebra")
	must(err, set.Save([]byte("state")))
	must(carry()[0].Abandon())
	if len(carry()) > 0 {
		t.Error("the set is back")
	}
}
