package repair

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/placement"
)

// Storms 2347 and 11846: each sweep tried the only keeper with the same large blob, just before it came to a small one.
func TestABlobThatWillNeverFitKeepsOutNoneThatDoes(t *testing.T) {
	all, keeper := stores{}, peer.Info{Role: peer.Role{Weight: 1}}
	large, small := intake.Request{Size: 400 << 10, Reason: placement.Urgent}, intake.Request{Size: 200 << 10, Reason: placement.Urgent}
	all.promise(keeper, large)
	all.learn(0, keeper, intake.Requests{large}, intake.Outcome{Used: 1800 << 10, Limit: 2048 << 10})

	if !all.mayTake(time.Minute, keeper, large) {
		t.Fatal("the keeper is not tried again")
	}
	if all.promise(keeper, large); !all.mayTake(time.Minute, keeper, small) {
		t.Fatal("the trial has taken the room of a blob that fits")
	}
	if all.promise(keeper, small); all.mayTake(time.Minute, keeper, small) {
		t.Error("the room is promised twice")
	}
}

func TestATrialThatIsRefusedMayStillShowRoomForOthers(t *testing.T) {
	all, keeper := stores{}, peer.Info{}
	large := intake.Request{Size: 400 << 10, Reason: placement.Urgent}
	for _, reply := range []struct {
		used   int64
		opened bool
	}{{2000 << 10, false}, {2000 << 10, false}, {1800 << 10, true}} {
		all.promise(keeper, large)
		if all.learn(0, keeper, intake.Requests{large}, intake.Outcome{Used: reply.used, Limit: 2048 << 10}) != reply.opened {
			t.Errorf("with %d bytes in use, opened is not %t", reply.used, reply.opened)
		}
	}
}

func TestAStoresLastRoomIsOfferedLast(t *testing.T) {
	all := stores{}
	var targets []peer.Info
	for i, used := range []int64{97, 85, 50, 10} { // each still gossips a weight
		k := peer.Info{Contact: peer.Contact{ID: ring.ID(i)}, Role: peer.Role{Weight: 1}}
		targets, all[k.ID] = append(targets, k), &store{known: true, used: used, limit: 100, reserve: 30}
	}
	all.tightestLast(targets, 1)
	for place, want := range []ring.ID{2, 3, 1, 0} {
		if targets[place].ID != want {
			t.Errorf("place %d has %v, not %v", place, targets[place].ID, want)
		}
	}
}
