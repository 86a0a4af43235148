package names

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/wire"
)

func (w world) expectListed(numbers ...uint32) {
	w.Helper()
	student := w.member(false)
	editions, complete := student.Listed(w.Context(), w.ok(student.Resolve(w.Context(), algebra)))
	if !complete || !slices.EqualFunc(editions, numbers, func(e Edition, n uint32) bool { return e.Number == n }) {
		w.Fatalf("listed are %+v, complete %v; want %v", editions, complete, numbers)
	}
}

func TestADescriptionLastsUntilItIsChanged(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		w.refused(client.ErrNotFound)(alice.Revise(w.Context(), algebra, Revision{Title: new("Too soon")}))
		for _, bad := range []string{"a\x1b[2Jb", "\xff", strings.Repeat("é", maxTitle+1)} {
			w.refused(client.ErrInvalid)(alice.Revise(w.Context(), algebra, Revision{Key: &blob.Key{1}, Title: &bad}))
		}
		if len(w.Keys()) > 0 {
			w.Fatal("a refusal has left notes")
		}
		w.ok(alice.Revise(w.Context(), algebra, Revision{Key: &blob.Key{1}, Title: new("Algebra"), Description: new(" Groups\r\nand rings ")}))
		w.publish(w.machine(alice.Self), algebra, 2)
		w.ok(alice.Revise(w.Context(), algebra, Revision{Lecturer: new("Noe\u0308ther")}))
		got := w.ok(w.member(false).Resolve(w.Context(), algebra))
		if got.About != (About{"Algebra", "Noëther", "Groups and rings"}) || got.Key != (blob.Key{2}) || !got.Confirmed {
			w.Errorf("it is %+v", got)
		}
	})
}

func TestAWithdrawnEditionIsNeitherListedNorOpened(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice := w.Context(), w.member(true)
		w.publish(alice, algebra, 1)
		w.refused(client.ErrInvalid)(alice.WithdrawEdition(ctx, algebra, 1, nil))
		answers := w.publish(alice, algebra, 2)
		sameFiles := w.ok(alice.Revise(ctx, algebra, Revision{Title: new("Algebra")}))
		w.refused(ErrNoSuchEdition)(alice.WithdrawEdition(ctx, algebra, 9, nil))

		newest := w.ok(alice.WithdrawEdition(ctx, algebra, answers.Number, nil))
		w.ok(alice.WithdrawEdition(ctx, algebra, answers.Number, nil))
		w.expect(algebra, 1)
		w.expectListed(4, 1)
		for _, gone := range []Resolved{answers, sameFiles} {
			if _, err := w.member(false).Edition(ctx, newest, gone.ID()); !errors.Is(err, ErrWithdrawn) {
				w.Errorf("edition %d: %v", gone.Number, err)
			}
		}
		if all, err := alice.History(ctx, algebra, newest.Edition); len(all) != 4 {
			w.Errorf("a range could join editions, for the history is %+v, %v", all, err)
		}
		w.publish(alice, algebra, 2)
		w.expectListed(5, 4, 3, 2, 1)
	})
}

func TestAWithdrawnCourseStaysItsOwnersAndBeginsAfresh(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, student := w.Context(), w.member(true), w.member(false)
		hers := w.publish(alice, algebra, 1).Name
		w.expectAt(student, algebra, 1, true)
		w.ok(alice.Withdraw(ctx, algebra, nil))
		w.expectError(hers, client.ErrGone)
		w.refused(ErrWithdrawn)(student.Resolve(ctx, algebra))
		w.refused(client.ErrConflict)(w.member(true).Publish(ctx, algebra, blob.Key{66}))

		again := w.notesOf(func() { w.publish(alice, algebra, 2) })
		w.Outage(again...)
		w.refused(client.ErrRetryLater)(student.Recent(ctx, algebra))
		w.Return()
		w.expectAt(student, algebra, 2, true)
		w.expectListed(3)
	})
}

type keeps struct {
	noFollower
	record []byte
}

func (k keeps) Kept(Name) Kept { return Kept{Record: k.record} }

func TestAFollowerThatHasHeardOfAWithdrawalHeedsItWithNoNetwork(t *testing.T) {
	inWorld(t, func(w world) {
		alice, student := w.member(true), w.member(false)
		w.publish(alice, algebra, 1)
		answers := w.publish(alice, algebra, 2)
		_, record, _ := student.Peek(w.Context(), algebra)
		student.Follower = keeps{record: record}
		w.ok(alice.WithdrawEdition(w.Context(), algebra, answers.Number, nil))
		student.Peek(w.Context(), algebra)
		w.Outage(w.Keys()...)
		w.expectAt(student, algebra, 1, false)
	})
}

func TestTheLargestRecordFitsANote(t *testing.T) {
	self := member.NewIssuer().Issue(member.Terms{Campus: strings.Repeat("n", 32), MayPublish: true})
	wide := func(count int) string { return strings.Repeat("𝔸", count) }
	terms := Terms{About: About{wide(maxTitle), wide(maxLecturer), wide(maxDescription)}}
	for n := 0; terms.withdraw(blob.Key{byte(n), byte(n >> 8)}) == nil; n++ {
	}
	terms.Restricted, terms.retirement = true, 1
	access := Access{Resealed, true, blob.Key{1}, blob.Key{2}, PublisherOf(self), Publisher{Signs: member.PublicKey{3}}}
	note := newRecord(self, Edition{Name: Name{Title: strings.Repeat("a", 63)}, Number: 1}, terms, access, blob.Key{}).note
	if r := parseRecord(self.Network, note); len(note) > blob.MaxNoteText || r.Terms != terms || r.access != access {
		t.Errorf("it has %d bytes", len(note))
	}
}

func FuzzSignedStatement(f *testing.F) {
	self := member.NewIssuer().Issue(member.Terms{Campus: "north", MayPublish: true})
	for _, e := range []Edition{{Name: algebra, Number: 1}, {Name: algebra, Number: 1, Second: 7}} {
		f.Add(wire.NewReader(newRecord(self, e, Terms{Unlisted: true, withdrawn: "abcdef"}, Access{}, blob.Key{}).note).Bytes())
	}
	f.Fuzz(func(_ *testing.T, statement []byte) {
		var note wire.Writer
		note.Bytes(statement)
		note.Raw(self.Sign(purpose, statement))
		r := parseProof(self.Network, note)
		r.disowns(r)
		parseProof(self.Network, statement)
	})
}
