package room

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"driftwood/client"
	"driftwood/internal/login"
)

func TestRequestsShareOneBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Room
		for range Limit / large {
			ctx, leave := r.Enter(context.Background())
			time.AfterFunc(10*time.Second, leave)
			if err := Take(ctx, large); err != nil {
				t.Fatal(err)
			}
		}
		late, _ := r.Enter(context.Background())
		if err := Take(late, slight); err != nil {
			t.Fatal("any request may be slight:", err)
		}
		if err := Take(late, 1); !errors.Is(err, client.ErrRetryLater) {
			t.Error("beyond the bound:", err)
		}
		if err := Take(late, 1); err != nil {
			t.Error("when the others end in time:", err)
		}
	})
}

func TestAHugeRequestHoldsUpOnlyLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Room
		huge, leave := r.Enter(context.Background())
		other, _ := r.Enter(context.Background())
		if err := errors.Join(Take(huge, 4*Limit), Take(other, large)); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			giveBack, err := Borrow(other, Limit)
			if err != nil {
				t.Fatal("a brief loan:", err)
			}
			giveBack()
		}
		if Take(other, large+1) == nil {
			t.Error("two are large at once")
		}
		if leave(); Take(other, large+1) != nil {
			t.Error("the room was not given back")
		}
	})
}

func TestOtherLoginsLeaveRoomForTheOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Room
		other, _ := r.Enter(login.With(t.Context(), func() bool { return false }))
		for Take(other, large) == nil {
		}
		owner, _ := r.Enter(t.Context())
		var taken int64
		for ; Take(owner, large) == nil; taken += large {
		}
		if taken != Limit/4 {
			t.Errorf("the owner could take %d bytes", taken)
		}
	})
}

func TestAListThatWaitsForRoomIsNotKeptMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Room
		hog, leave := r.Enter(context.Background())
		late, _ := r.Enter(context.Background())
		if err := Take(hog, Limit); err != nil {
			t.Fatal(err)
		}
		var loaded weak.Pointer[byte]
		time.AfterFunc(time.Second, func() {
			if runtime.GC(); loaded.Value() != nil {
				t.Error("it is held outside the bound")
			}
			leave()
		})
		list, _, err := Keep(late, 1, func() ([]byte, error) {
			list := make([]byte, 2*large)
			loaded = weak.Make(&list[0])
			return list, nil
		})
		if len(list) != 2*large || r.held[takenLarge] != 2*large {
			t.Errorf("%d bytes, room for %d, %v", len(list), r.held[takenLarge], err)
		}
	})
}

func TestARequestThatHasRoomNeverWaitsForMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Room
		var class []context.Context
		for range Limit / large {
			ctx, _ := r.Enter(login.With(t.Context(), func() bool { return false }))
			class = append(class, ctx)
			if err := Take(ctx, large); err != nil {
				t.Fatal(err)
			}
		}
		began := time.Now()
		for _, ctx := range class {
			if err := Take(ctx, large/4); err != nil {
				t.Fatal("it cannot finish:", err)
			}
		}
		for Take(class[0], large) == nil || Take(class[0], Limit) == nil {
		}
		if err := Take(class[1], slight); err != nil {
			t.Error("a slight take, with no room to spare:", err)
		}
		if Take(class[1], Limit) == nil || r.held[takenSmall] > 2*Limit || time.Since(began) > 0 {
			t.Errorf("%v bytes are held, after %v", r.held, time.Since(began))
		}
	})
}
