package restricted_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/publish"
	"driftwood/internal/known"
)

var asItIs client.Restriction

func TestGoingBackKeepsThePresentReaders(t *testing.T) {
	w := newWorld(t)
	first := w.lecturer.publish("one", listing(w.ada))
	w.lecturer.withdraw(w.lecturer.publish("two", listing(w.emmy)))
	w.expect("", "one")
	if readers := w.lecturer.class().Readers; !slices.Equal(readers, []string{keyOf(w.emmy)}) {
		t.Errorf("the list is %v", readers)
	}
	w.lecturer.publish("three", asItIs)
	w.done(settled(w, func() (client.Edition, error) { return w.lecturer.SetCourse(t.Context(), exam, first.Key) }))
	w.expect("", "one")
}

func TestAWithdrawalTakesTheSameFilesInEveryEnvelope(t *testing.T) {
	for name, pick := range map[string]int{"the first": 0, "the newest": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.lecturer.publish("notes", listing(w.ada))
			twins := []client.Edition{w.lecturer.publish("solutions", asItIs), w.lecturer.publish("", listing(w.ada, w.emmy))}
			plan, err := w.lecturer.PlanRetirement(t.Context(), exam, client.Retiring{Edition: twins[pick].Number})
			if w.must(err); len(plan.Going) != 2 {
				t.Errorf("a retirement would take %v", plan.Going)
			}
			w.lecturer.withdraw(twins[pick])
			w.expect("notes", "notes")
		})
	}
}

func TestAWithdrawnOpeningSealsAgainAndTheAssistantCanOpen(t *testing.T) {
	w := newWorld(t)
	w.lecturer.publish("draft", sealedFor(w.ada))
	w.share()
	w.assistant.publish("paper", listing(w.ada))
	w.expect("", "")
	opening := w.lecturer.open()
	w.lecturer.publish("", listing(w.ada, w.emmy))
	w.lecturer.withdraw(opening)
	w.expect("", "")
	w.assistant.open()
	w.expect("paper", "paper")
}

func TestNothingButOpeningOpens(t *testing.T) {
	for name, mishap := range map[string]func(w *world, sealed client.Edition){
		"its withdrawal": func(w *world, sealed client.Edition) { w.lecturer.withdraw(sealed) },
		"the course's withdrawal": func(w *world, _ client.Edition) {
			w.done(w.lecturer.WithdrawCourse(w.Context(), exam))
		},
		"its takedown": func(w *world, sealed client.Edition) { w.TakeDown(w.blobsOf(sealed)...) },
		"its record's takedown, and a new title": func(w *world, _ client.Edition) {
			w.TakeDown(w.newestRecord())
			w.done(w.lecturer.ReviseCourse(w.Context(), exam, client.Revision{Title: new("Exam")}))
		},
		"its record's takedown": func(w *world, _ client.Edition) { w.TakeDown(w.newestRecord()) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.lecturer.publish("last year's", listing(w.ada))
			mishap(w, w.lecturer.publish("draft", sealedFor(w.ada)))
			laptop := w.start(w.lecturer.self)
			laptop.publish("paper", listing(w.ada))
			w.expect("", "")
			laptop.open()
			w.expect("paper", "")
		})
	}
}

func TestAnOpenCourseStaysOpenWhenItsEnvelopeOrAnOldRecordIsLost(t *testing.T) {
	w := newWorld(t)
	w.lecturer.publish("paper", sealedFor(w.ada))
	w.lecturer.open()
	opening := w.newestRecord()
	newest := w.lecturer.publish("corrected", asItIs)
	w.SetCopies(opening, 0)
	w.SetCopies(w.blobsOf(newest)[0], 0)
	w.start(w.lecturer.self).publish("corrected", asItIs)
	w.expect("corrected", "")
}

func TestAnExamOpensInAGap(t *testing.T) {
	w := newWorld(t)
	w.lecturer.publish("paper", sealedFor(w.ada))
	w.LeaveGap()
	w.lecturer.open()
	w.expect("paper", "")
}

func TestAnExamOpensAfterAWithdrawnCorrectionIsTakenDown(t *testing.T) {
	w := newWorld(t)
	w.lecturer.publish("paper", sealedFor(w.ada))
	wrong := w.lecturer.publish("marks", asItIs)
	w.lecturer.withdraw(wrong)
	w.TakeDown(w.blobsOf(wrong)...)
	w.start(w.lecturer.self).open()
	w.expect("paper", "")
}

func TestAnOpeningWaitsForNoneOfTheFiles(t *testing.T) {
	w := newWorld(t)
	root, _ := blob.ParseKey(w.lecturer.publish("paper", sealedFor(w.ada)).Key)
	entry, err := w.lecturer.courses.Library.Root(t.Context(), root)
	w.must(err)
	index, err := w.lecturer.courses.Library.Descend(t.Context(), entry, manifest.RestrictedFolder)
	w.must(err)
	w.Before(func(call coursetest.Call) error {
		if call.Key == index.Key {
			return errors.New("the files were walked")
		}
		return nil
	})
	w.start(w.lecturer.self).open()
}

func TestFilesThatWereOpenedGetANewCodeWhenTheyAreSealedAgain(t *testing.T) {
	w := newWorld(t)
	sealed := w.lecturer.publish("paper", sealedFor(w.ada))
	code := w.lecturer.class().Code
	if again := w.lecturer.publish("paper", sealedFor(w.ada)); again.Number != sealed.Number {
		t.Errorf("a repeat gives %+v", again)
	}
	w.lecturer.open()
	w.lecturer.publish("", client.Restriction{FilesOf: sealed.Key})
	w.expect("", "")
	if w.lecturer.publish("paper", sealedFor(w.emmy)); w.lecturer.class().Code == code {
		t.Error("the resit has the first sitting's code")
	}
}

func TestTheLecturerOpensWhatHerAssistantPublishesAfterATakedown(t *testing.T) {
	w := newWorld(t)
	w.lecturer.publish("draft", sealedFor(w.ada))
	w.share()
	w.TakeDown(w.blobsOf(w.assistant.publish("marks", listing(w.ada)))...)
	w.start(w.assistant.self).publish("paper", listing(w.ada))
	w.lecturer.open()
	w.expect("paper", "")
}

func TestNothingNewIsEncryptedToAKeyThatWasReplaced(t *testing.T) {
	for name, pick := range map[string]func(*world) (robbed, other *machine){
		"the lecturer's":  func(w *world) (_, _ *machine) { return w.lecturer, w.assistant },
		"the assistant's": func(w *world) (_, _ *machine) { return w.assistant, w.lecturer },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			robbed, other := pick(w)
			w.lecturer.publish("draft", sealedFor(w.ada))
			w.share()
			w.assistant.publish("second draft", listing(w.ada))
			if other.publish("third draft", asItIs); w.reads(robbed.self) == "" {
				t.Error("the other publisher is left out")
			}
			w.ended.Store(robbed.self.Key, true)
			if other.publish("paper", asItIs); w.reads(robbed.self) != "" {
				t.Error("the thief reads the paper")
			}
		})
	}
}

func TestAQuotaRefusesNoOpeningListOrUndo(t *testing.T) {
	w := newWorld(t)
	first := w.lecturer.publish("one", listing(w.ada))
	w.lecturer.publish("two", sealedFor(w.ada))
	w.ReachQuota()
	w.lecturer.open()
	w.lecturer.publish("", listing(w.emmy))
	w.expect("", "two")
	for _, key := range w.Keys() { // so tagging puts each again
		w.SetCopies(key, 1)
	}
	reverted := w.lecturer.publish("", client.Restriction{FilesOf: first.Key})
	w.expect("", "one")
	w.lecturer.withdraw(reverted)
	w.expect("", "two")
}

func TestNewFilesGoByNoRecordThatAGapMayHaveSuperseded(t *testing.T) {
	for name, next := range map[string]func(*world) *machine{
		"the assistant": func(w *world) *machine { return w.assistant },
		"a new laptop":  func(w *world) *machine { return w.start(w.lecturer.self) },
		"a new laptop that has changed the title and the readers": func(w *world) *machine {
			laptop := w.start(w.lecturer.self)
			w.done(laptop.ReviseCourse(w.Context(), exam, client.Revision{Title: new("Exam")}))
			laptop.publish("", listing(w.ada))
			return laptop
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.lecturer.publish("notes", listing(w.ada, w.emmy))
			if name == "the assistant" {
				w.share()
				w.assistant.publish("more notes", listing(w.ada, w.emmy))
			}
			before := w.Keys()
			w.lecturer.publish("draft", sealedFor(w.ada))
			w.Outage(slices.DeleteFunc(w.Keys(), func(key blob.Key) bool { return slices.Contains(before, key) })...)
			w.LeaveGap()
			m := next(w)
			if _, err := m.issue("paper", asItIs); !errors.Is(err, client.ErrConflict) {
				t.Fatalf("with no readers it gives %v", err)
			}
			m.publish("paper", listing(w.ada))
			w.expect("", "")
			m.open()
			m.publish("corrected", asItIs)
			w.expect("corrected", "")
		})
	}
}

func TestTheOnlyPublisherGoesOnInAGap(t *testing.T) {
	w := newWorld(t)
	w.lecturer.publish("one", listing(w.ada))
	w.LeaveGap()
	w.lecturer.publish("two", asItIs)
	w.expect("two", "")
}

func TestAGapHidesNoSealingByASecondMachineWithTheSameCredential(t *testing.T) {
	known.Issue(t, "the paper is open")
	w := newWorld(t)
	w.lecturer.publish("notes", listing(w.ada))
	before := w.Keys()
	w.start(w.lecturer.self).publish("draft", sealedFor(w.ada))
	w.Outage(slices.DeleteFunc(w.Keys(), func(key blob.Key) bool { return slices.Contains(before, key) })...)
	w.LeaveGap()
	if _, err := w.lecturer.issue("paper", asItIs); err == nil && w.reads(w.ada) == "paper" {
		t.Error("the paper is open")
	}
}

func TestAWithdrawalTakesTheSameFilesAsTheOtherPublisherSentThem(t *testing.T) {
	w := newWorld(t)
	w.lecturer.publish("the notes", listing(w.ada)) // of the same size
	w.share()
	w.lecturer.publish("solutions", asItIs)
	w.lecturer.withdraw(w.assistant.publish("solutions", listing(w.ada)))
	w.expect("the notes", "")
}

func TestAnEditionThatIsNotEncryptedIsNotCalledSealed(t *testing.T) {
	w := newWorld(t)
	tree, err := publish.Stream(t.Context(), w.Store, "paper", strings.NewReader("public"), publish.Options{})
	w.must(err)
	w.done(settled(w, func() (client.Edition, error) { return w.lecturer.SetCourse(t.Context(), exam, tree.Root.Key.String()) }))
	sealed := w.lecturer.publish("draft", sealedFor(w.ada))
	w.lecturer.withdraw(sealed)
	if now := w.done(w.lecturer.Course(t.Context(), exam)); !sealed.Sealed || now.Sealed {
		t.Errorf("it has gone from %+v to %+v", sealed, now)
	}
	w.lecturer.publish("paper", asItIs)
	w.expect("", "")
}

func TestAWithdrawalWaitsForARecordThatTimesOut(t *testing.T) {
	w := newWorld(t)
	w.lecturer.publish("notes", listing(w.ada))
	solutions := w.lecturer.publish("solutions", asItIs)
	w.lecturer.publish("", listing(w.emmy))
	twin := w.newestRecord()
	w.lecturer.publish("more notes", asItIs)
	w.Before(func(call coursetest.Call) error {
		if call.Key == twin {
			return context.DeadlineExceeded
		}
		return nil
	})
	if _, err := w.lecturer.WithdrawEdition(t.Context(), exam, solutions.Number); !errors.Is(err, client.ErrRetryLater) {
		t.Errorf("it gives %v", err)
	}
}

func TestWithdrawingAnEditionThatWasPublicByMistakeLeavesItsRestrictedSuccessor(t *testing.T) {
	w := newWorld(t)
	var mistake client.Edition
	for _, text := range []string{"notes", "the book"} {
		tree, err := publish.Stream(t.Context(), w.Store, "paper", strings.NewReader(text), publish.Options{})
		w.must(err)
		mistake = w.done(settled(w, func() (client.Edition, error) { return w.lecturer.SetCourse(t.Context(), exam, tree.Root.Key.String()) }))
	}
	w.lecturer.publish("the book", listing(w.ada))
	w.lecturer.withdraw(mistake)
	w.expect("the book", "")
}
