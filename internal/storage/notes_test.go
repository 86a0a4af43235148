package storage

import (
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
)

// list has a host list a label, and returns the page and when it came.
func (b *bench) list(t *testing.T, h *host, label blob.Label, patience time.Duration) (page blobs.Page, at peer.Time) {
	t.Helper()
	h.Blobs.List(b.now, label.FirstKey(0), patience, func(now peer.Time, p blobs.Page, _ error) { page, at = p, now })
	if b.run(patience); at == 0 {
		t.Fatalf("no page within %v", patience)
	}
	return page, at
}

func TestAListingWithoutAQuorumEndsInTimeAndSaysWhy(t *testing.T) {
	b := newBench()
	b.run(time.Minute)
	b.tap = func(*host, *host, []byte) []byte { return nil }
	if page, _ := b.list(t, b.hosts[0], blob.LabelFor("label"), time.Second); page.Complete || page.Gap != nil || page.Doubt == "" {
		t.Errorf("the page is %+v", page)
	}
}

// lag has all hosts but the first say that their messages wait so long, until the result is called.
func (b *bench) lag(waited time.Duration) (stop func()) {
	var note func(peer.Time)
	note = func(now peer.Time) {
		for _, h := range b.hosts[1:] {
			h.env.Peers.NoteLag(now, waited)
		}
		b.after(100*time.Millisecond, note)
	}
	note(b.now)
	b.run(time.Second)
	return func() { waited = 0 }
}

// throng has a crowd of other nodes list a label from now on.
func (b *bench) throng(label blob.Label) {
	for _, h := range b.hosts {
		for i := range ring.ID(1000) {
			h.Blobs.Door.Readers.Add(b.now, label, i<<54)
		}
	}
	b.after(10*time.Second, func(peer.Time) { b.throng(label) })
}

// listAgainAndAgain is a student who waits for an exam. It returns how many of her listings were complete.
func (b *bench) listAgainAndAgain(label blob.Label, span time.Duration) (complete int) {
	var ask func(peer.Time)
	until := b.now + span
	ask = func(now peer.Time) {
		b.hosts[0].Blobs.List(now, label.FirstKey(0), 8*time.Second, func(now peer.Time, page blobs.Page, _ error) {
			if page.Complete {
				complete++
			}
			if now < until {
				b.after(500*time.Millisecond, ask)
			}
		})
	}
	ask(b.now)
	b.run(span + 10*time.Second)
	return complete
}

func TestTheReadersOfABusyNameBackOffUntilItsKeepersHaveCaughtUp(t *testing.T) {
	b, exam := benchOf(12, 4), blob.LabelFor("exam")
	b.run(time.Minute)
	stop := b.lag(400 * time.Millisecond)
	if listings := b.listAgainAndAgain(exam, time.Minute); listings < 90 {
		t.Errorf("a lone reader, who is not the cause of the lag, got only %d listings in a minute", listings)
	}
	b.throng(exam)
	if listings := b.listAgainAndAgain(exam, time.Minute); listings < 4 || listings > 12 {
		t.Errorf("keepers that were behind for a minute were asked %d times", listings)
	}
	if page, _ := b.list(t, b.hosts[0], blob.LabelFor("another"), time.Second); !page.Complete {
		t.Errorf("another name has to wait too: %+v", page)
	}
	stop()
	b.listAgainAndAgain(exam, 2*time.Minute)
	if listings := b.listAgainAndAgain(exam, time.Minute); listings < 90 {
		t.Errorf("keepers that had caught up were asked only %d times in a minute", listings)
	}
}

func TestAChangeOfACourseGoesBeforeItsReadersButItsFilesDoNot(t *testing.T) {
	b, exam := benchOf(12, 4), blob.LabelFor("exam")
	b.run(time.Minute)
	lecturer := b.hosts[0]
	b.lag(400 * time.Millisecond)
	b.throng(exam)
	b.listAgainAndAgain(exam, 30*time.Second)
	b.list(t, lecturer, blob.LabelFor("another"), time.Second) // so that it has just heard of the lag
	if taken, _ := b.putAtOnce(lecturer, 1); taken > 0 {
		t.Fatal("the door is open anyway")
	}
	lecturer.Blobs.Door.Precedence.Begin(b.now)
	for range 3 {
		if page, _ := b.list(t, lecturer, exam, time.Second); !page.Complete {
			t.Fatalf("the lecturer's listing gives %+v", page)
		}
	}
	if taken, _ := b.putAtOnce(lecturer, 100); taken < 8 || taken > 50 {
		t.Errorf("%d of 100 puts were taken", taken)
	}
}

func TestNobodyIsAdvisedToWriteOffKeepersThatAreBusy(t *testing.T) {
	b := benchOf(9, 3)
	b.run(time.Minute)
	b.lag(400 * time.Millisecond)
	b.list(t, b.hosts[0], blob.LabelFor("another"), time.Second)
	b.tap = func(from, _ *host, frame []byte) []byte {
		if slices.Contains(b.hosts[4:], from) {
			return nil
		}
		return frame
	}
	if page, _ := b.list(t, b.hosts[0], blob.LabelFor("exam"), 3*time.Second); page.Complete || !strings.Contains(page.Doubt, "busy") || strings.Contains(page.Doubt, "write-off") {
		t.Errorf("the page is %+v", page)
	}
}
