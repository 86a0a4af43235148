package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
)

// awaitAbsent waits until every node gives one answer for a key that nobody has put, and lists notes to match.
// A 404 on the way is wrong, unless that is the answer.
func (f *fleet) awaitAbsent(want error) {
	f.Helper()
	for _, n := range f.nodes {
		f.eventually(func() error {
			err := explain(getOnce(n, blob.KeyOf(randomBlob(8))))
			if !errors.Is(err, want) && errors.Is(err, client.ErrNotFound) {
				f.Fatal("an absent key gets 404 in a gap")
			}
			page, _ := n.List(f.Context(), blob.LabelFor("unknown").FirstKey(0))
			if !errors.Is(err, want) || !errors.Is(page.Gap, want) && want != client.ErrNotFound || page.Complete != (want == client.ErrNotFound) {
				return fmt.Errorf("an absent key gets %v, and a listing is %+v", err, page)
			}
			return nil
		})
	}
}

func (f *fleet) sign(o member.Order) member.Order { return f.issuer.Order(o, time.Now()) }

// vouch is for a fleet that fits one page of the roll.
func (f *fleet) vouch(sign func(member.Order) member.Order) {
	f.Helper()
	var roll client.Roll
	err := f.retry(func() (err error) { roll, err = f.nodes[0].CallRoll(f.Context(), 0); return err }) // as the command does
	for _, order := range member.NamingRuns(member.Vouch, slices.Concat(roll.Running, roll.Unvouched)) {
		err = errors.Join(err, f.nodes[0].Submit(sign(order).Marshal()))
	}
	if err != nil {
		f.Fatal(err)
	}
}

func TestAPreparedFolderThatMayBeACopyTakesNoPutUntilAVouch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		age    time.Duration
		copied bool
	}{"late": {age: 11 * time.Minute}, "copied": {copied: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			f.founded = true
			first := f.config()
			if err := Prepare(first.Disk, f.issuer.Order(member.Order{Kind: member.Found}, time.Now().Add(-c.age))); err != nil {
				t.Fatal(err)
			}
			if c.copied {
				first.Disk = first.Disk.(*vfs.Mem).Crash(nil)
			}
			f.start(first)
			f.grow(4).awaitCallForAVouch()
			if _, err := putOnce(f.nodes[1], randomBlob(8)); !isRetryLater(err) {
				t.Fatalf("a put ends in: %v", err)
			}
			f.vouch(f.sign)
			f.put(f.nodes[1], randomBlob(8))
			f.awaitAbsent(client.ErrNotFound)
		})
	}
}
