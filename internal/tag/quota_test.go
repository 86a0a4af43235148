package tag

import "testing"

func TestAShareComesBackAsItsBytes(t *testing.T) {
	for _, room := range []int64{1 << 20, 400e12 / 4} {
		for _, bytes := range []int64{0, 1, 1e6, room} {
			if got := ShareOf(bytes, room).Of(room); got != bytes {
				t.Errorf("%d of %d come back as %d", bytes, room, got)
			}
		}
	}
}

func TestAMemberAtItsQuotaHasRoomForNotes(t *testing.T) {
	const store = 100 << 30
	var quotas Quotas
	usual := quotas.Of(7, false)
	if !usual.Admits(store, store/10-4096, false) || usual.Admits(store, store/10, false) || !quotas.Of(7, true).Admits(store, store, false) {
		t.Errorf("with no order the quotas are %+v and %+v", usual, quotas.Of(7, true))
	}
	if !usual.Admits(store, store/101, true) || usual.Admits(store, store/100, true) {
		t.Error("notes do not have a tenth of that")
	}
	quotas.Take(Quota{Number: 1})
	if none := quotas.Of(7, true); none.Admits(store, 0, false) || !none.Admits(store, 0, true) {
		t.Error("a quota of nothing admits a blob, or no note")
	}
}
