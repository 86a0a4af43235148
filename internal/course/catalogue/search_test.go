package catalogue

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/known"
)

func TestASearchForgivesHowPeopleType(t *testing.T) {
	inWorld(t, func(w world) {
		var tides string
		for name, about := range map[string]names.About{
			"tides-101": {Title: "Tides and Currents", Lecturer: "Søren Müller", Description: "An introduction to oceanography."},
			"tides-102": {Title: "Advanced tides and storm surges"},
			"coasts":    {Title: "Coasts", Description: "How tides shape them."},
			"thermo":    {Title: "Verbrennungskraftmaschinen"},
			"sql":       {Title: "SQL"},
			"la":        {Title: "线性代数入门"},
		} {
			by := w.member()
			to := names.Revision{Key: new(randomKey()), Title: &about.Title, Lecturer: &about.Lecturer, Description: &about.Description}
			if edition := w.change(by)(by.names.Revise(w.Context(), names.Name{Title: name}, to)); name == "tides-101" {
				tides = edition.Name.String()
			}
		}
		student := w.member()
		w.expect(student, "SQL course", "sql")
		w.expect(student, "an intro to sql", "sql")
		for _, text := range []string{"tides", "TIDES", "tid", "tdies", "tidez", "tiddes"} {
			w.expect(student, text, "tides-101", "tides-102", "coasts")
		}
		for _, text := range []string{
			"Tides-101", "tides101", " 101 tides ", "soren muller", "MU\u0308LLER", "oceanogrphay", "oceonogr", "curents", "the currents", tides,
			"a course about currents", "tides-110", "tides 011",
			"http://127.0.0.1:7470/#/course/tides-101/week%201", "https://courses.example.edu/files/tides-101/a.mp4?download",
			"courses.example.edu/#/course/tides-101%40" + tides[len("tides-101@"):], "localhost:7470/dav/tides-101/",
			"https://courses.example.edu/#/course/Tides-101.", "(https://courses.example.edu/files/tides-101/)",
			"https://filter.example.com/?url=https%3A%2F%2Fcourses.example.edu%2F%23%2Fcourse%2Ftides-101&data=05",
		} {
			w.expect(student, text, "tides-101")
		}
		w.expect(student, "maschinen", "thermo")
		w.expect(student, "代数", "la")
		for _, text := range []string{"tides-103", "geology", "geology of tides", "about", "?!", "https://example.edu/#/course/nothing"} {
			w.expect(student, text)
		}
	})
}

func TestWhatIsWithdrawnUnlistedOrTakenDownVanishes(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, bob, mallory, student := w.Context(), w.member(), w.member(), w.member(), w.member()
		editions := map[string]names.Resolved{}
		for _, name := range []string{"stays", "withdrawn", "unlisted", "folder", "folder", "record", "shared"} {
			editions[name] = w.publish(alice, name, "A course")
		}
		w.publish(mallory, "revoked", "A course")
		w.change(alice)(alice.names.Share(ctx, editions["shared"].Name, bob.names.Self.ID, nil))
		bobs := w.change(bob)(bob.names.Publish(ctx, editions["shared"].Name, randomKey()))
		w.expectCount(student, 7)

		w.change(alice)(alice.names.Withdraw(ctx, editions["withdrawn"].Name, nil))
		w.change(alice)(alice.names.Revise(ctx, editions["unlisted"].Name, names.Revision{Unlisted: new(true)}))
		w.TakeDown(editions["folder"].Key, editions["record"].Record, bobs.Key)
		w.Revoke(mallory.names.Self.ID)
		for _, at := range []*Catalogue{student, w.member()} {
			w.expect(at, "course", "stays")
			w.expect(at, "withdrawn")
			w.expect(at, "folder")
			w.expect(at, "unlisted", "unlisted")
		}
		w.DelayTakedowns()
		w.expect(student, "course", "stays")
	})
}

func TestARevokedOwnersCourseIsFoundWhileItsAssistantPublishesIt(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, owner, assistant := w.Context(), w.member(), w.member()
		taught, onlyShared := w.publish(owner, "taught", "A course"), w.publish(owner, "only-shared", "A course")
		w.change(owner)(owner.names.Share(ctx, taught.Name, assistant.names.Self.ID, nil))
		w.change(owner)(owner.names.Share(ctx, onlyShared.Name, assistant.names.Self.ID, nil))
		w.Revoke(owner.names.Self.ID)
		w.change(assistant)(assistant.names.Publish(ctx, taught.Name, randomKey()))
		w.expect(w.member(), "course", "taught")
		w.DelayTakedowns()
		w.expect(w.member(), "course", "taught")
		w.Revoke(assistant.names.Self.ID)
		w.expect(w.member(), "course")
	})
}

func TestOnePublisherCannotFloodIt(t *testing.T) {
	inWorld(t, func(w world) {
		alice, rogue := w.member(), w.as(1)
		w.publish(alice, "algebra-1", "Algebra for beginners")
		var cards []Card
		for i := range 2 * maxCards {
			cards = append(cards, madeUp(rogue.self, fmt.Sprint("spam", i), names.About{Title: "Algebra"}))
			cards[i].Time = time.Now().Add(time.Minute)
		}
		forged := madeUp(alice.names.Self.ID, "forged", names.About{})
		oversized := drawer{}.with(rogue.self, forged)
		for _, card := range cards {
			oversized = oversized.with(rogue.self, card)
		}
		text, _ := rogue.noteOf(w.Context(), oversized)
		for serial := range uint32(100) {
			for _, label := range []string{batchLabel(0), batchLabel(serial), placeOf(0, topLevel).label()} {
				rogue.store.PostNote(w.Context(), label, serial, text)
			}
		}
		for _, text := range []string{"algebra", ""} {
			found := w.search(w.member(), text)
			if slices.Index(namesOf(found), "algebra-1") != fairShare || found.Total != maxCards || found.Freshness != Complete {
				w.Errorf("%q finds %v of %d", text, namesOf(found), found.Total)
			}
		}
		w.expect(w.member(), "forged")
	})
}

func FuzzVolume(f *testing.F) {
	f.Add(volume{7: newDrawer(7, []Card{madeUp(7, "tides-101", names.About{Title: "Gezeiten für alle"})})}.encode(), "gezieten fur")
	f.Fuzz(func(_ *testing.T, text []byte, query string) {
		decodeCheckpoint(1, text)
		v, _ := decodeVolume(text)
		var c collection
		c.add(randomKey(), rank{}, newPiece(v))
		for _, h := range match(c.drawers(), query, time.Now()) {
			cardOf(c.drawers(), h)
		}
	})
}

func TestTheCourseThatAWordNamesIsFoundOnceOnASlowNetwork(t *testing.T) {
	for _, isUnlisted := range []bool{false, true} {
		inWorld(t, func(w world) {
			ann, student := w.member(), w.member()
			w.change(ann)(ann.names.Revise(w.Context(), names.Name{Title: "algebra"}, names.Revision{Key: new(randomKey()), Unlisted: &isUnlisted}))
			want := []string{"algebra"}
			for i := range 4 {
				want = append(want, w.publish(w.member(), fmt.Sprint("other-", i), "Algebra").Name.Title)
			}
			w.search(student, "")
			w.Before(func(coursetest.Call) error {
				time.Sleep(2 * glance)
				return nil
			})
			var got []string
			for skip := 0; skip <= 6; skip += 2 {
				page, _ := student.Search(w.Context(), Query{Text: "algebra", Limit: 2, Skip: skip})
				if got = append(got, namesOf(page)...); page.Total != len(want) {
					w.Errorf("from %d on it counts %d", skip, page.Total)
				}
			}
			if slices.Sort(got[1:]); !slices.Equal(got, want) {
				w.Errorf("unlisted %v: the pages have %v", isUnlisted, got)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestANewLaptopListsACourseThatWasNeverInTheCatalogue(t *testing.T) {
	inWorld(t, func(w world) {
		machine := w.member()
		for i, title := range []string{"exam", "resit"} {
			w.change(machine)(machine.names.Revise(w.Context(), names.Name{Title: title}, names.Revision{Key: new(randomKey()), Unlisted: new(true)}))
			laptop := machine.names.Config
			laptop.Disk = w.config().Disk
			machine = w.start(w.Context(), laptop)
			if cards, complete, _ := machine.Own(w.Context()); !complete || len(cards) != i+1 {
				w.Fatalf("after %s it lists %v, complete %v", title, cards, complete)
			}
		}
		stranger := w.member().announcer
		for _, own := range []cabinet{machine.announcer.open, machine.announcer.sealed} {
			notes, _ := own.versions(w.Context())
			for _, key := range notes {
				if text, err := stranger.store.ReadNote(w.Context(), key); err != nil || bytes.Contains(text, []byte("exam")) {
					w.Errorf("a stranger reads %q, %v", text, err)
				}
			}
		}
		w.Outage()
		if _, complete, _ := machine.Own(w.Context()); complete {
			w.Error("the list is complete in an outage")
		}
	})
}

func TestAPublisherAtItsQuotaWithdrawsACourseFromSearches(t *testing.T) {
	inWorld(t, func(w world) {
		const courses = 60 // which no note holds
		alice := w.member()
		var last names.Resolved
		for i := range courses {
			last = w.publish(alice, fmt.Sprint("course-", i), randomKey().String())
		}
		w.ReachQuota()
		w.change(alice)(alice.names.Withdraw(w.Context(), last.Name, nil))
		w.expectCount(w.member(), courses-1)
	})
}

// `health` counts each such note as a lost blob for ever.
func TestPublishingAgainLeavesNoNoteOfTheCatalogueLost(t *testing.T) {
	known.Issue(t, "is still lost")
	inWorld(t, func(w world) {
		alice := w.member()
		edition := w.publish(alice, "algebra", "A course")
		notes, err := alice.announcer.open.versions(w.Context())
		w.must(err)
		w.SetCopies(notes[0], 0)
		w.change(alice)(alice.names.Publish(w.Context(), edition.Name, edition.Key))
		if _, err := w.ReadNote(w.Context(), notes[0]); err != nil {
			w.Errorf("the note is still lost: %v", err)
		}
	})
}
