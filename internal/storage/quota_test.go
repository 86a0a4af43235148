package storage

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/usage"
	"driftwood/internal/tag"
)

const block = 4 << 10

// lecturer makes a host one that may publish, and not store.
func (b *bench) lecturer(i int) *host {
	h := b.hosts[i]
	h.self.MayStore, h.role, h.journal = false, peer.Role{}, nil
	h.start(Boot{})
	return h
}

func (b *bench) setQuota(of ring.ID, number uint32, share tag.Share) {
	each(b.hosts, func(h *host) { h.Quotas.Take(tag.Quota{Member: of, Number: number, Share: share}) })
}

// putAtOnce returns how many new blobs were taken, and the last refusal.
func (b *bench) putAtOnce(by *host, count int) (taken int, refusal error) {
	for i := range count {
		by.Blobs.Put(b.now, blob.KeyOf(fmt.Append(nil, b.now, i)), 1, false, func(_ peer.Time, _ []ring.ID, err error) {
			if err == nil {
				taken++
			} else {
				refusal = err
			}
		})
	}
	b.run(20 * time.Second)
	return taken, refusal
}

func TestAQuotaBindsAPublisherThatStoresOnceItIsSet(t *testing.T) {
	b := benchOf(8, 4)
	each(b.hosts, func(h *host) { h.env.Bodies = smallStore{h} })
	b.run(20 * time.Second)
	greedy, other, shared := b.hosts[0], b.hosts[1], blob.KeyOf(nil)
	if err := b.putFor(other, shared, algebra(1)); err != nil {
		t.Fatal(err)
	}
	const quota = 8 * 100 / 4 / 20 // blobs
	b.setQuota(0, 1, tag.Whole/20)
	taken, refusal := b.putAtOnce(greedy, 40)
	if taken < quota*3/4 || taken > quota*4/3+len(b.hosts)/3 || !errors.Is(refusal, env.ErrOverQuota) {
		t.Fatalf("with a quota of %d blobs, %d were taken at once, and then: %v", quota, taken, refusal)
	}
	if err := b.putFor(greedy, shared, algebra(2)); err != nil {
		t.Errorf("its tag on a stored blob is refused: %v", err)
	}
	if taken, refusal := b.putAtOnce(other, 3); taken != 3 {
		t.Errorf("another publisher is refused: %v", refusal)
	}
	b.switchOff(1)
	b.run(2 * time.Minute)
	if _, refusal := b.putAtOnce(b.hosts[0], 40); !errors.Is(refusal, env.ErrOverQuota) {
		t.Errorf("after a death the refusal is: %v", refusal)
	}
	b.setQuota(b.hosts[0].self.ID, 3, tag.Whole)
	b.setQuota(b.hosts[0].self.ID, 2, 0) // which comes late
	if taken, refusal := b.putAtOnce(b.hosts[0], 20); taken != 20 {
		t.Errorf("once its own quota is lifted: %v", refusal)
	}
}

func TestAQuotaRefusesNoUndoWithinTheAllowance(t *testing.T) {
	b := benchOf(8, 4)
	b.run(20 * time.Second)
	b.setQuota(0, 1, 0)
	by := b.hosts[0]
	put := func(aim blobs.Aim) (err error) {
		err = errors.New("no answer")
		by.Blobs.PutAs(b.now, blob.KeyOf(fmt.Append(nil, b.now)), 1, false, aim, func(_ peer.Time, _ []ring.ID, e error) { err = e })
		b.run(10 * time.Second)
		return err
	}
	for _, claim := range []tag.Claim{{}, algebra(1)} {
		if plain, undo := put(blobs.Aim{Claim: claim}), put(blobs.Aim{Claim: claim, BeyondQuota: true}); !errors.Is(plain, env.ErrOverQuota) || undo != nil {
			t.Errorf("for %v a new blob gets %v, and an undo's %v", claim, plain, undo)
		}
	}
	each(b.hosts, func(h *host) { h.env.Budget.Charge(b.now, by.self.ID, budget.Allowance, 65<<20) })
	if err := put(blobs.Aim{BeyondQuota: true}); !errors.Is(err, env.ErrOverQuota) {
		t.Errorf("beyond the allowance it gets %v", err)
	}
}

func TestAQuotaRefusesNoRepair(t *testing.T) {
	b := benchOf(8, 4)
	keys := b.putSome(t, 30)
	b.setQuota(0, 1, 0)
	b.switchOff(2)
	b.run(3 * time.Minute)
	for _, key := range keys {
		if copies := len(b.holding(key)); copies < 3 {
			t.Fatalf("a blob has %d copies", copies)
		}
	}
}

func (b *bench) survey(t *testing.T, by *host, scope usage.Scope) (report usage.Report, err error) {
	t.Helper()
	by.Usage.Survey(b.now, usage.Question{Scope: scope}, func(_ peer.Time, r usage.Report, e error) { report, err = r, e })
	b.run(5 * time.Second)
	return report, err
}

func TestUsageCountsEachBlobOnceForEachPayerAndCourse(t *testing.T) {
	b := newBench()
	b.run(20 * time.Second)
	ann, ben := b.hosts[0], b.hosts[1]
	tides := tag.Claim{Course: tag.Course{Owner: 8, Title: "tides"}, Stamp: 1}
	for i, put := range []struct {
		by    *host
		blob  byte
		claim tag.Claim
	}{{ann, 1, algebra(1)}, {ann, 1, algebra(2)}, {ann, 2, algebra(2)}, {ann, 2, tides}, {ann, 3, tag.Claim{}}, {ben, 1, algebra(3)}} {
		if err := b.putFor(put.by, blob.KeyOf([]byte{put.blob}), put.claim); err != nil {
			t.Fatal(i, err)
		}
	}
	old := blob.KeyOf(nil)
	ben.store[old] = true
	ben.Found(b.now, old)
	b.run(2 * time.Minute)

	total := func(h *host) usage.Row { return usage.Row{Payer: h.self.ID, IsTotal: true} }
	for scope, want := range map[usage.Scope]map[usage.Row]int64{
		usage.Own: {
			total(ann): 3 * block, {Payer: ann.self.ID}: block,
			{Payer: ann.self.ID, Course: algebra(1).Course}: 2 * block, {Payer: ann.self.ID, Course: tides.Course}: block,
		},
		usage.Publishers: {total(ann): 3 * block, total(ben): block, {IsTotal: true}: block},
	} {
		if report, err := b.survey(t, ann, scope); fmt.Sprint(report.Bytes) != fmt.Sprint(want) || !report.Exact || report.Room != 5<<30/4 {
			t.Errorf("scope %d: %+v, %v", scope, report, err)
		}
	}
	if report, err := b.survey(t, ben, usage.Courses); err == nil {
		t.Errorf("with no warrant, keepers name these: %v", report)
	}
}

func TestTheOperatorFindsEveryCourseThoughUsageIsASample(t *testing.T) {
	const courses = 2000
	b := benchOf(4, 4)
	for i := range courses {
		claim := tag.Claim{Course: tag.Course{Owner: 7, Title: fmt.Sprint("course-", i)}, Stamp: tag.ForEver}
		key := blob.NoteKey(blob.NewNote(blob.LabelFor(claim.Title), 7, 1, nil))
		for _, h := range b.hosts {
			h.store[key] = true
			h.Inventory.Arrive(key, tag.Of(7, claim))
			for _, other := range b.hosts {
				h.partners.Note(key, other.self.ID, other != h)
			}
			h.Health.Warranted = func(peer.Time, ring.ID, []byte) bool { return true }
		}
	}
	b.run(20 * time.Second)
	report, err := b.survey(t, b.hosts[0], usage.Courses)
	if got := report.Bytes[usage.Row{Payer: 7, IsTotal: true}]; err != nil || report.Exact || got != courses*block || len(report.Bytes) >= courses {
		t.Errorf("%d rows of %d bytes in all, exact %t: %v", len(report.Bytes), got, report.Exact, err)
	}
	named := map[string]bool{}
	for from, pages := (blob.Key{}), 0; pages == 0 || from != (blob.Key{}); pages++ {
		b.hosts[0].Usage.ListNames(b.now, b.hosts[1].self.Contact, nil, from, func(_ peer.Time, page usage.Page, err error) {
			rows, next := page.Rows, page.Next
			for _, row := range rows {
				named[row.Title] = true
			}
			from = next
		})
		b.run(time.Second)
	}
	if len(named) != courses {
		t.Errorf("a keeper names %d", len(named))
	}
}
